// Each bucket records which destination slots it saw. A slot that is absent proves that the bucket
// holds no packet toward any address in that slot. The hash is public and part of the wire and disk
// formats: a collision only costs a lookup.
#pragma once

#include <cstdint>

#include "packet/digest_input.h"

namespace bifrost {

using DestinationSlot = uint16_t;
inline constexpr size_t kDestinationSlotCount = 65536;
inline constexpr uint64_t kDestinationMultiplier = 0x9e3779b97f4a7c15;

// `address_bits` is an IPv4 address or the first 64 bits of an IPv6 address.
constexpr DestinationSlot hash_destination(uint64_t address_bits) {
  return (address_bits * kDestinationMultiplier) >> 48;
}

inline uint64_t get_address_bits(const IpAddress& address) {
  const uint8_t* bytes = address.bytes.data();
  return address.is_ipv6 ? load_big_u64(bytes) : load_big_u32(bytes);
}

inline uint64_t get_destination_bits(const DigestInput& input) {
  // The other family's field is zero, which avoids a branch that mixed traffic would mispredict.
  return load_big_u32(&input.bytes[DigestInput::kIpv4DestinationOffset]) |
         load_big_u64(&input.bytes[DigestInput::kIpv6DestinationOffset]);
}

inline DestinationSlot get_destination_slot(const IpAddress& address) {
  return hash_destination(get_address_bits(address));
}

inline DestinationSlot get_destination_slot(const DigestInput& input) {
  return hash_destination(get_destination_bits(input));
}

}  // namespace bifrost
