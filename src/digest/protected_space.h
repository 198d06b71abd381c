// A transit link has so many destinations that they occupy every slot, but a query can only be
// about the alliance's protected prefixes. Each bucket therefore also records the slots of the
// destinations in those prefixes alone. See journal/pruning.md.
#pragma once

#include <span>
#include <vector>

#include "common/address.h"
#include "digest/destination_summary.h"

namespace bifrost {

// A protected destination sets this slot as well as hash_destination(), as in a Bloom filter. That
// about squares the rate of needless lookups. The hash is part of the wire format.
constexpr DestinationSlot hash_second_slot(uint64_t address_bits) {
  const uint64_t product = address_bits * kDestinationMultiplier;
  return hash_destination(product ^ (product >> 32));
}

// Immutable, so threads may share it.
class ProtectedSpace {
 public:
  // `id` identifies the set of `prefixes` in summary requests.
  ProtectedSpace(uint64_t id, std::span<const Prefix> prefixes);

  uint64_t get_id() const { return id_; }
  // One bit test that excludes most other destinations.
  bool has_network(size_t network_slot) const { return networks_.contains(network_slot); }
  // Inserts both slots of a protected destination. `address_bits` is as for hash_destination().
  void insert_if_protected(uint64_t address_bits, DestinationBitmap& destinations) const;

 private:
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
  };

  void insert_networks(const Range& range, bool is_ipv6);

  uint64_t id_;
  DestinationBitmap networks_;
  std::vector<Range> ranges_;  // Disjoint and increasing.
};

}  // namespace bifrost
