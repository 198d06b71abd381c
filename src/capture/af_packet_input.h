// Live capture from a Linux interface through AF_PACKET TPACKET_V3 rings. Needs CAP_NET_RAW. Kernel
// drops, packets merged by an offload, and time in which the interface is down or absent are gaps.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "capture/capture_input.h"
#include "capture/frame_dispatcher.h"

namespace bifrost {

struct AfPacketOptions {
  FrameOptions frames;
  std::string interface_name;
  size_t ring_bytes = 64 << 20;  // For each sink.
  size_t queue_count = 1;        // See count_receive_queues().

  bool operator==(const AfPacketOptions&) const = default;
};

// Returns one input per sink. They may run on different threads, and form one fanout group.
Result<std::vector<std::unique_ptr<CaptureInput>>> create_af_packet_inputs(
    const AfPacketOptions& options, const Clock& clock, std::span<PacketSink* const> sinks);

}  // namespace bifrost
