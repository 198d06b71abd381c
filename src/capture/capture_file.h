// Reads an uploaded pcap or pcapng file. Any bytes are safe input.
#pragma once

#include <functional>
#include <optional>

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

struct CaptureSummary {
  size_t packet_count = 0;
  bool is_truncated = false;  // The file ends inside a record, as when its writer was killed.
};

using PacketVisitor = std::function<void(const CapturedPacket& packet)>;

// Visits each complete frame, in file order. Fails, before it visits any, with kInvalidArgument for
// a malformed file and with kTooLarge for more than `max_packet_count` frames.
Result<CaptureSummary> read_capture_file(ByteSpan bytes, const PacketVisitor& visit,
                                         size_t max_packet_count = 1 << 20);

}  // namespace bifrost
