// The fast path of parse_packets(). It takes only common frames: Ethernet with at most one VLAN tag
// and one MPLS label, no IPv4 options or IPv6 extension headers, and a full upper layer.
#pragma once

#include "packet/packet_parser.h"

namespace bifrost {

inline constexpr size_t kMinFrameGroupSize = 8;

// Appends the leading groups of frames that are all common, and returns the number of frames.
// `instruction_set` must be at least kAvx2.
size_t parse_common_frames(std::span<const ByteSpan> frames, PacketBatch& batch,
                           InstructionSet instruction_set);

// Sets the quoted flows of the inputs from `start` on, which are those of the Ethernet `frames`.
[[gnu::noinline]] void add_quoted_flows(std::span<const ByteSpan> frames, size_t start,
                                        PacketBatch& batch);

}  // namespace bifrost
