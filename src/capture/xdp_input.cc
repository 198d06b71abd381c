#include "capture/xdp_input.h"

#include <net/if_arp.h>

#include <random>

#include "capture/packet_ring_group.h"
#include "capture/ring_input.h"
#include "capture/xdp_capture_program.h"
#include "xdp/interface_ports.h"

namespace bifrost {
namespace {

constexpr size_t kMinSentRingBytes = 1 << 20;
constexpr Duration kVlanTagCheckInterval = 100ms;  // A check lists the ports over netlink.

// What the threads of one input share.
class XdpCapture {
 public:
  XdpCapture(const XdpInputOptions& options, const Clock& clock, std::shared_ptr<XdpRingSet> rings,
             size_t thread_count)
      : options_(options),
        clock_(clock),
        rings_(std::move(rings)),
        program_(rings_, options.pin_directory, options.frames.tunnel.has_value(),
                 options.discards_frames),
        sent_rings_({.ring_bytes = std::clamp(options.ring_bytes / thread_count, kMinSentRingBytes,
                                              AfPacketOptions().ring_bytes),
                     .ignores_received_frames = true},
                    thread_count, options.queue_count) {}

  Result<std::unique_ptr<RingSource>> open_rings(size_t thread_index,
                                                 const FileDescriptor& poll_set) {
    const bool is_router = options_.frames.direction_rule == DirectionRule::kHost;
    BIFROST_ASSIGN(auto interface, CaptureInterface::open(options_.interface_name, !is_router));
    if (interface->get_hardware_type() != ARPHRD_ETHER) {
      return make_input_error("interface {} is not an Ethernet interface; set type = \"af_packet\"",
                              options_.interface_name);
    }
    BIFROST_TRY(check_vlan_tags(*interface));
    const auto attachment = program_.attach_program(interface->get_index());
    if (!attachment) {
      return make_error(attachment.error().code, "interface {}: {}", options_.interface_name,
                        attachment.error().message);
    }
    if (thread_index == 0) BIFROST_TRY(interface->monitor_drops());
    if (is_router) BIFROST_TRY(sent_rings_.open_rings(thread_index, *interface, poll_set));
    for (auto& ring : rings_->create_views(thread_index)) interface->add_ring(std::move(ring));
    interface->set_check([this, attachment = *attachment, &checked = *interface,
                          tag_check_time = clock_.now()]() mutable -> Result<> {
      if (!attachment->is_current(checked.get_xdp_program_id()))
        return make_error(ErrorCode::kUnavailable, "the XDP program was detached");
      if (clock_.now() < tag_check_time + kVlanTagCheckInterval) return {};
      tag_check_time = clock_.now();
      return check_vlan_tags(checked);
    });
    return interface;
  }

 private:
  // A tunnel's VLAN is that of the inner frame.
  Result<> check_vlan_tags(const CaptureInterface& interface) const {
    const FrameOptions& frames = options_.frames;
    const bool needs_tags = !frames.tunnel && (frames.direction_rule == DirectionRule::kVlan ||
                                               frames.split_rule == SplitRule::kVlan);
    return needs_tags ? check_vlan_tags_reach_xdp(interface.get_index()) : Result<>();
  }

  const XdpInputOptions options_;
  const Clock& clock_;
  const std::shared_ptr<XdpRingSet> rings_;
  XdpCaptureProgram program_;
  PacketRingGroup sent_rings_;
};

}  // namespace

Result<std::vector<std::unique_ptr<CaptureInput>>> create_xdp_inputs(
    const XdpInputOptions& options, const Clock& clock, std::span<PacketSink* const> sinks) {
  BIFROST_ASSIGN(auto rings, XdpRingSet::create(options.ring_bytes, sinks.size()));
  const auto capture = std::make_shared<XdpCapture>(options, clock, std::move(rings), sinks.size());
  FrameOptions frames = options.frames;
  if (frames.tunnel) frames.sequence_merger = std::make_shared<SequenceMerger>();
  std::vector<std::unique_ptr<CaptureInput>> inputs;
  for (PacketSink* sink : sinks) {
    const auto open_rings = std::bind_front(&XdpCapture::open_rings, capture, inputs.size());
    BIFROST_ASSIGN(inputs.emplace_back(),
                   create_ring_input(options.interface_name, frames, open_rings, clock, *sink,
                                     std::random_device()()));
  }
  return inputs;
}

}  // namespace bifrost
