// The conditions that narrow a filter to a flood's signature. A packet must meet all that are set.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/address.h"
#include "packet/digest_input.h"
#include "packet/value_set.h"
#include "proto/traffic.pb.h"

namespace bifrost {

struct HeaderPattern {
  static constexpr size_t kMaxSourceCount = 16;     // For each of the two lists.
  static constexpr size_t kMaxPortRangeCount = 16;  // For each of the two sets.
  static constexpr size_t kMaxExcludedProtocolCount = 8;

  // Both lists are sorted, hold disjoint prefixes and have the destination's address family.
  std::vector<Prefix> sources;  // The source is in one of them. Empty: no condition.
  std::vector<Prefix> excluded_sources;
  std::optional<uint8_t> protocol;  // Only with a vector that implies none.
  std::optional<FieldRange> upper_layer_lengths;
  // These two need TCP as the vector's or the pattern's protocol, and fail for a fragment whose
  // offset is not 0.
  std::optional<uint8_t> tcp_flags;  // The whole byte.
  std::optional<uint16_t> tcp_window;
  std::optional<FieldRange> ttls;  // The hop limit for IPv6.
  // Normalized. Empty: no condition. complement_ranges() gives an exclusion. These two need TCP or
  // UDP as the vector's or the pattern's protocol, and fail for a fragment whose offset is not 0.
  FieldSet source_ports;
  FieldSet destination_ports;
  std::vector<uint8_t> excluded_protocols;  // Ascending. Only without a protocol.
  std::optional<bool> is_fragment;          // Not with the vector fragment.

  bool is_empty() const { return *this == HeaderPattern{}; }
  // True if it has a condition of protocol revision 2.
  bool is_extended() const {
    return !source_ports.empty() || !destination_ports.empty() || !excluded_protocols.empty() ||
           is_fragment;
  }
  bool matches(const DigestInput& input) const;  // Ignores `ttls`.
  bool matches_ttl(uint8_t ttl) const { return !ttls || ttls->contains(ttl); }
  auto operator<=>(const HeaderPattern&) const = default;
};

// Checks the requirements above. `vector_protocol` is the protocol that the filter's vector
// implies.
Result<> validate_pattern(const HeaderPattern& pattern, bool is_ipv6,
                          std::optional<uint8_t> vector_protocol);

// Sorts `prefixes` and removes those that another one contains.
std::vector<Prefix> normalize_prefixes(std::vector<Prefix> prefixes);

// These leave the message's destination to the filter's functions.
wire::HeaderPattern to_wire(const HeaderPattern& pattern);
Result<HeaderPattern> from_wire(const wire::HeaderPattern& message);

// "from 192.0.2.0/24, window 512, TTL 129-255, destination port not 51820"
std::string to_string(const HeaderPattern& pattern);

// Returns the /24 or /48 of `address`.
Prefix get_source_network(const IpAddress& address);
// Requires prefixes from get_source_network(), all of one address family.
wire::SourceNetworks encode_source_networks(std::span<const Prefix> networks);
// Rejects more than kMaxVerifiedSourceCount.
Result<std::vector<Prefix>> decode_source_networks(const wire::SourceNetworks& message);

}  // namespace bifrost
