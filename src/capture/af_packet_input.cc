#include "capture/af_packet_input.h"

#include <random>

#include "capture/packet_ring_group.h"
#include "capture/ring_input.h"

namespace bifrost {

Result<std::vector<std::unique_ptr<CaptureInput>>> create_af_packet_inputs(
    const AfPacketOptions& options, const Clock& clock, std::span<PacketSink* const> sinks) {
  const auto group = std::make_shared<PacketRingGroup>(
      PacketRing::Options{options.ring_bytes, options.frames.tunnel.has_value()}, sinks.size(),
      options.queue_count);
  FrameOptions frames = options.frames;
  if (group->get_ring_count() > 1 && frames.tunnel)
    frames.sequence_merger = std::make_shared<SequenceMerger>();
  std::vector<std::unique_ptr<CaptureInput>> inputs;
  for (PacketSink* sink : sinks) {
    const auto open_rings =
        [options, group, index = inputs.size()](
            const FileDescriptor& poll_set) -> Result<std::unique_ptr<RingSource>> {
      BIFROST_ASSIGN(auto interface,
                     CaptureInterface::open(options.interface_name,
                                            options.frames.direction_rule != DirectionRule::kHost));
      if (index == 0) BIFROST_TRY(interface->monitor_drops());
      BIFROST_TRY(group->open_rings(index, *interface, poll_set));
      return interface;
    };
    BIFROST_ASSIGN(inputs.emplace_back(),
                   create_ring_input(options.interface_name, frames, open_rings, clock, *sink,
                                     std::random_device()()));
  }
  return inputs;
}

}  // namespace bifrost
