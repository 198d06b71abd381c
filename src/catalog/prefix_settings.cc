#include "catalog/prefix_settings.h"

#include <algorithm>

#include "packet/header_pattern.h"

namespace bifrost {
namespace {

std::vector<Prefix> unite_prefixes(std::vector<Prefix> left, const std::vector<Prefix>& right) {
  left.insert(left.end(), right.begin(), right.end());
  return normalize_prefixes(std::move(left));
}

// `prefixes` is sorted and disjoint, so the closest pair is adjacent.
void widen_prefixes(std::vector<Prefix>& prefixes, size_t max_count) {
  while (prefixes.size() > max_count) {
    Prefix closest = find_common_prefix(prefixes[0], prefixes[1]);
    for (size_t index = 2; index < prefixes.size(); ++index) {
      const Prefix common = find_common_prefix(prefixes[index - 1], prefixes[index]);
      if (common.length > closest.length) closest = common;
    }
    prefixes = unite_prefixes(std::move(prefixes), {closest});
  }
}

PrefixSettings collect_prefix_settings(std::span<const PrefixSettings> entries,
                                       const Prefix& destination) {
  PrefixSettings result{destination};
  int capacity_length = -1;
  int link_capacity_length = -1;
  int sources_length = -1;
  for (const PrefixSettings& entry : entries) {
    if (!entry.prefix.contains(destination)) continue;
    if (entry.capacity && entry.prefix.length > capacity_length) {
      capacity_length = entry.prefix.length;
      result.capacity = entry.capacity;
    }
    if (entry.link_capacity && entry.prefix.length > link_capacity_length) {
      link_capacity_length = entry.prefix.length;
      result.link_capacity = entry.link_capacity;
    }
    if ((!entry.exempt_sources.empty() || entry.clears_exempt_sources) &&
        entry.prefix.length > sources_length) {
      sources_length = entry.prefix.length;
      result.exempt_sources = entry.exempt_sources;
    }
  }
  for (const PrefixSettings& entry : entries) {
    if (!destination.contains(entry.prefix)) continue;
    result.exempt_sources = unite_prefixes(std::move(result.exempt_sources), entry.exempt_sources);
  }
  return result;
}

}  // namespace

PrefixSettings resolve_prefix_settings(std::span<const PrefixSettings> entries,
                                       const Prefix& destination) {
  PrefixSettings result = collect_prefix_settings(entries, destination);
  widen_prefixes(result.exempt_sources, HeaderPattern::kMaxSourceCount);
  return result;
}

bool keeps_exempt_sources(std::span<const PrefixSettings> entries, const Prefix& destination) {
  return collect_prefix_settings(entries, destination).exempt_sources.size() <=
         HeaderPattern::kMaxSourceCount;
}

}  // namespace bifrost
