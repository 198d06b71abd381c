#include "catalog/prefix_settings.h"

#include <algorithm>

#include "packet/header_pattern.h"

namespace bifrost {
namespace {

std::vector<Prefix> unite_prefixes(std::vector<Prefix> left, const std::vector<Prefix>& right) {
  left.insert(left.end(), right.begin(), right.end());
  return normalize_prefixes(std::move(left));
}

}  // namespace

PrefixSettings resolve_prefix_settings(std::span<const PrefixSettings> entries,
                                       const Prefix& destination) {
  PrefixSettings result{destination};
  int capacity_length = -1;
  int sources_length = -1;
  for (const PrefixSettings& entry : entries) {
    if (!entry.prefix.contains(destination)) continue;
    if (entry.capacity && entry.prefix.length > capacity_length) {
      capacity_length = entry.prefix.length;
      result.capacity = entry.capacity;
    }
    if (!entry.exempt_sources.empty() && entry.prefix.length > sources_length) {
      sources_length = entry.prefix.length;
      result.exempt_sources = entry.exempt_sources;
    }
  }
  for (const PrefixSettings& entry : entries) {
    if (!destination.contains(entry.prefix)) continue;
    std::vector<Prefix> sources = unite_prefixes(result.exempt_sources, entry.exempt_sources);
    if (sources.size() <= HeaderPattern::kMaxSourceCount) result.exempt_sources = sources;
  }
  return result;
}

bool keeps_exempt_sources(std::span<const PrefixSettings> entries, const Prefix& destination) {
  const std::vector<Prefix> sources = resolve_prefix_settings(entries, destination).exempt_sources;
  return std::ranges::all_of(entries, [&](const PrefixSettings& entry) {
    return !destination.contains(entry.prefix) ||
           unite_prefixes(sources, entry.exempt_sources) == sources;
  });
}

}  // namespace bifrost
