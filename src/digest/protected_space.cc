#include "digest/protected_space.h"

#include <algorithm>

#include "packet/network_slot.h"

namespace bifrost {

ProtectedSpace::ProtectedSpace(uint64_t id, std::span<const Prefix> prefixes) : id_(id) {
  std::vector<Range> ranges;
  for (const Prefix& prefix : prefixes) {
    const int host_bit_count = std::max((prefix.address.is_ipv6 ? 64 : 32) - prefix.length, 0);
    const uint64_t mask = host_bit_count == 64 ? UINT64_MAX : (uint64_t{1} << host_bit_count) - 1;
    const uint64_t bits = get_address_bits(prefix.address);
    insert_networks(ranges.emplace_back(Range{bits & ~mask, bits | mask}), prefix.address.is_ipv6);
  }
  std::ranges::sort(ranges, {}, &Range::first);
  for (const Range& range : ranges) {
    if (ranges_.empty() || range.first > ranges_.back().last) {
      ranges_.push_back(range);
    } else {
      ranges_.back().last = std::max(ranges_.back().last, range.last);
    }
  }
}

void ProtectedSpace::insert_networks(const Range& range, bool is_ipv6) {
  // The reserved ::/32 has the slots of IPv4.
  const int shift = is_ipv6 && range.first > UINT32_MAX ? 32 : 16;
  if ((range.last - range.first) >> shift >= kDestinationSlotCount) return networks_.saturate_at(0);
  for (uint64_t network = range.first >> shift; network <= range.last >> shift; ++network) {
    networks_.insert(hash_network(network << shift));
  }
}

void ProtectedSpace::insert_if_protected(uint64_t address_bits,
                                         DestinationBitmap& destinations) const {
  const DestinationSlot slot = hash_destination(address_bits);
  const DestinationSlot second_slot = hash_second_slot(address_bits);
  if (destinations.contains(slot) && destinations.contains(second_slot)) return;
  const auto range = std::ranges::lower_bound(ranges_, address_bits, {}, &Range::last);
  if (range == ranges_.end() || range->first > address_bits) return;
  destinations.insert(slot);
  destinations.insert(second_slot);
}

}  // namespace bifrost
