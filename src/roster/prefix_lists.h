// Searches in sorted lists of prefixes, which may be nested.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "common/address.h"
#include "roster/published_state.h"

namespace bifrost {

template <typename T>
void sort_and_deduplicate(std::vector<T>& values) {
  if (!std::ranges::is_sorted(values)) std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

// Returns the longest of `prefixes` that contains `destination`, or null.
const Prefix* find_longest_match(std::span<const Prefix> prefixes, const Prefix& destination);

// True if one of `prefixes` overlaps `destination` and has at least `min_length`, which exceeds the
// length of `destination` by at most 1.
bool has_overlap(std::span<const Prefix> prefixes, const Prefix& destination, int min_length = 0);

using PrefixListing = std::pair<Prefix, Asn>;

// Returns each member's first overlap as the outer member, and its first as the inner one.
std::vector<PrefixOverlap> find_overlaps(std::span<const PrefixListing> listings);

}  // namespace bifrost
