// Destination slots fill up on a link with many destinations, and a short prefix covers most of
// them. Each bucket therefore also records its destinations' networks: IPv4 /16s, which have one
// slot each, and hashed IPv6 /32s. The mapping is part of the wire format.
#pragma once

#include "packet/destination_slot.h"

namespace bifrost {

inline constexpr uint32_t kNetworkMultiplier = 0x9e3779b1;

constexpr int get_network_prefix_length(bool is_ipv6) {
  return is_ipv6 ? 32 : 16;
}

// `address_bits` is as for hash_destination(). The reserved ::/32 shares the slots of all of IPv4.
constexpr DestinationSlot hash_network(uint64_t address_bits) {
  const uint64_t ipv6_bits = address_bits >> 32;
  return (ipv6_bits == 0 ? address_bits : ipv6_bits * kNetworkMultiplier) >> 16;
}

inline DestinationSlot get_network_slot(const DigestInput& input) {
  return hash_network(get_destination_bits(input));
}

}  // namespace bifrost
