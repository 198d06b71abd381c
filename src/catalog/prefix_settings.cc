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

// Returns the longest entry that contains `destination` and has `setting`, or null.
template <typename T>
const PrefixSettings* find_entry(std::span<const PrefixSettings> entries, const Prefix& destination,
                                 std::optional<T> PrefixSettings::* setting) {
  const PrefixSettings* longest = nullptr;
  for (const PrefixSettings& entry : entries) {
    if (entry.*setting && entry.prefix.contains(destination) &&
        (longest == nullptr || entry.prefix.length > longest->prefix.length)) {
      longest = &entry;
    }
  }
  return longest;
}

template <typename T>
std::optional<T> find_setting(std::span<const PrefixSettings> entries, const Prefix& destination,
                              std::optional<T> PrefixSettings::* setting) {
  const PrefixSettings* entry = find_entry(entries, destination, setting);
  return entry == nullptr ? std::nullopt : entry->*setting;
}

PrefixSettings collect_prefix_settings(std::span<const PrefixSettings> entries,
                                       const Prefix& destination) {
  PrefixSettings result{
      .prefix = destination,
      .capacity = find_setting(entries, destination, &PrefixSettings::capacity),
      .link_capacity = find_setting(entries, destination, &PrefixSettings::link_capacity),
      .mode = find_setting(entries, destination, &PrefixSettings::mode),
      .verdict_policy = find_setting(entries, destination, &PrefixSettings::verdict_policy),
      .scrubber = find_setting(entries, destination, &PrefixSettings::scrubber),
      .is_multihomed = find_setting(entries, destination, &PrefixSettings::is_multihomed)};
  if (const auto* entry = find_entry(entries, destination, &PrefixSettings::capacity))
    result.capacity_prefix = entry->prefix;
  if (const auto* entry = find_entry(entries, destination, &PrefixSettings::link_capacity))
    result.link_capacity_prefix = entry->prefix;
  int sources_length = -1;
  for (const PrefixSettings& entry : entries) {
    if (entry.prefix.contains(destination) &&
        (!entry.exempt_sources.empty() || entry.clears_exempt_sources) &&
        entry.prefix.length > sources_length) {
      sources_length = entry.prefix.length;
      result.exempt_sources = entry.exempt_sources;
    }
  }
  for (const PrefixSettings& entry : entries) {
    if (!destination.contains(entry.prefix)) continue;
    if (entry.is_multihomed == true) result.is_multihomed = true;
    result.exempt_sources = unite_prefixes(std::move(result.exempt_sources), entry.exempt_sources);
  }
  return result;
}

}  // namespace

PrefixSettings resolve_prefix_settings(std::span<const PrefixSettings> entries,
                                       const Prefix& destination) {
  PrefixSettings result = collect_prefix_settings(entries, destination);
  widen_prefixes(result.exempt_sources, HeaderPattern::kMaxSourceCount);
  if (!has_uniform_mode(entries, destination) && result.mode != wire::REQUESTER_MODE_OBSERVE)
    result.mode = wire::REQUESTER_MODE_MANUAL;
  return result;
}

bool keeps_exempt_sources(std::span<const PrefixSettings> entries, const Prefix& destination) {
  return collect_prefix_settings(entries, destination).exempt_sources.size() <=
         HeaderPattern::kMaxSourceCount;
}

bool has_uniform_mode(std::span<const PrefixSettings> entries, const Prefix& destination) {
  const wire::RequesterMode mode = find_setting(entries, destination, &PrefixSettings::mode)
                                       .value_or(wire::REQUESTER_MODE_AUTOMATIC);
  return std::ranges::all_of(entries, [&](const PrefixSettings& entry) {
    return !destination.contains(entry.prefix) || entry.mode.value_or(mode) == mode;
  });
}

bool has_uniform_scrubber(std::span<const PrefixSettings> entries, const Prefix& destination) {
  const auto scrubber = find_setting(entries, destination, &PrefixSettings::scrubber);
  return std::ranges::all_of(entries, [&](const PrefixSettings& entry) {
    return !destination.contains(entry.prefix) || !entry.scrubber || entry.scrubber == scrubber;
  });
}

bool has_uniform_multihoming(std::span<const PrefixSettings> entries, const Prefix& destination) {
  const bool is_multihomed =
      find_setting(entries, destination, &PrefixSettings::is_multihomed).value_or(true);
  return std::ranges::all_of(entries, [&](const PrefixSettings& entry) {
    return !destination.contains(entry.prefix) ||
           entry.is_multihomed.value_or(is_multihomed) == is_multihomed;
  });
}

bool has_uniform_budget(std::span<const PrefixSettings> entries, const Prefix& destination) {
  const auto policy = find_setting(entries, destination, &PrefixSettings::verdict_policy);
  return std::ranges::none_of(entries, [&](const PrefixSettings& entry) {
    return entry.prefix != destination && destination.contains(entry.prefix) &&
           (entry.capacity || entry.link_capacity ||
            (entry.verdict_policy && entry.verdict_policy != policy));
  });
}

}  // namespace bifrost
