// Reads an uploaded pcap or pcapng file. Any bytes are safe input.
#pragma once

#include <optional>
#include <vector>

#include "common/clock.h"
#include "common/result.h"
#include "packet/packet_parser.h"

namespace bifrost {

struct CapturedPacket {
  tl::expected<DigestInput, SkipReason> input;
  std::optional<WallTime> time;  // Absent for a pcapng Simple Packet Block.
  // An offload may have changed the packet. If no probe matches it, that does not mean "not seen".
  bool may_be_merged = false;
};

// Returns one element per frame, in file order. Fails with kInvalidArgument for a malformed or
// truncated file, and with kTooLarge for more than `max_packet_count` frames.
Result<std::vector<CapturedPacket>> parse_capture_file(ByteSpan bytes,
                                                       size_t max_packet_count = 1 << 20);

}  // namespace bifrost
