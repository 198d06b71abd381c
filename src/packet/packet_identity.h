// A router that inserts or removes a TCP option, as MSS clamping does, changes the segment's length
// and data offset. Filters and signatures need those fields, so a DigestInput has them, but digests
// ignore them. Samples with one identity match the same buckets, and so are not independent.
#pragma once

#include "packet/digest_input.h"

namespace bifrost {

inline constexpr size_t kTcpDataOffsetIndex = DigestInput::kUpperLayerOffset + 12;
inline constexpr uint8_t kTcpDataOffsetMask = 0xf0;

inline DigestInput get_packet_identity(DigestInput input) {
  if (input.get_protocol() != kProtocolTcp) return input;
  store_big_u16(&input.bytes[DigestInput::kLengthOffset], 0);
  input.bytes[kTcpDataOffsetIndex] &= ~kTcpDataOffsetMask;
  return input;
}

}  // namespace bifrost
