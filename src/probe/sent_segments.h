// The flow keys and sequence numbers of the IPv4 TCP segments in a batch, which are most of what a
// member's hosts send.
#pragma once

#include "packet/flow_key.h"
#include "probe/packet_columns.h"

namespace bifrost {

// The sequence number that follows a segment with `flags`.
uint32_t get_next_sequence(const DigestInput& segment, uint8_t flags);

inline bool is_ipv4_segment(const DigestInput& input) {
  return !input.is_ipv6() && input.get_tcp_flags().has_value();
}

struct SentSegments {
  // Takes those of `candidates` that are IPv4 TCP segments.
  SentSegments(const PacketBatch& batch, const InputBits& candidates,
               InstructionSet instruction_set = detect_instruction_set());

  InputBits inputs{};
  size_t count = 0;  // Of `inputs`. The columns have one value for each, in their order.
  PacketColumn<FlowKey> keys;
  PacketColumn<uint32_t> next_sequences;
};

}  // namespace bifrost
