#include "roster/prefix_lists.h"

#include <set>

namespace bifrost {

const Prefix* find_longest_match(std::span<const Prefix> prefixes, const Prefix& destination) {
  // A prefix that contains `candidate` sorts before it, and contains all prefixes between the two.
  for (Prefix candidate = destination;;) {
    const auto next = std::ranges::upper_bound(prefixes, candidate);
    if (next == prefixes.begin()) return nullptr;
    const Prefix& previous = *std::prev(next);
    if (previous.address.is_ipv6 != candidate.address.is_ipv6) return nullptr;
    if (previous.contains(candidate)) return &previous;
    candidate = find_common_prefix(previous, candidate);
  }
}

bool has_overlap(std::span<const Prefix> prefixes, const Prefix& destination, int min_length) {
  const auto inner = std::ranges::upper_bound(prefixes, destination);
  if (inner != prefixes.end() && destination.contains(*inner)) return true;
  const Prefix* outer = find_longest_match(prefixes, destination);
  return outer != nullptr && outer->length >= min_length;
}

std::vector<PrefixOverlap> find_overlaps(std::span<const PrefixListing> listings) {
  std::vector<PrefixOverlap> overlaps;
  std::set<Asn> outer_asns;
  std::set<Asn> inner_asns;
  std::vector<PrefixListing> enclosing;
  for (const auto& [prefix, asn] : listings) {
    while (!enclosing.empty() && !enclosing.back().first.contains(prefix)) enclosing.pop_back();
    if (!enclosing.empty() && enclosing.back().second != asn) {
      const bool is_new_outer = outer_asns.insert(enclosing.back().second).second;
      const bool is_new_inner = inner_asns.insert(asn).second;
      if (is_new_outer || is_new_inner) overlaps.push_back({enclosing.back().second, asn, prefix});
    }
    enclosing.emplace_back(prefix, asn);
  }
  return overlaps;
}

}  // namespace bifrost
