// The manager's [[prefixes]] settings: what the operator knows about the protected hosts.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/address.h"
#include "common/bit_rate.h"
#include "common/identifiers.h"
#include "common/packet_rate.h"
#include "proto/incident.pb.h"

namespace bifrost {

// The scrubber to which the member redirects a flooded destination. It has at least one capacity.
struct ScrubberSettings {
  LinkId link;
  std::optional<PacketRate> packet_rate;
  std::optional<BitRate> line_rate;  // Compare it with compute_line_rate().
  bool operator==(const ScrubberSettings&) const = default;
};

// The prefix whose hosts share a declared capacity.
struct CapacityScope {
  Prefix prefix;
  bool has_other_targets = false;
  // What their rules drop.
  PacketRate dropped_rate;
  BitRate dropped_line_rate;
  // The part of the targets with an overlapping destination and a disjoint filter.
  PacketRate destination_dropped_rate;
  BitRate destination_dropped_line_rate;
};

struct PrefixSettings {
  Prefix prefix;
  std::optional<PacketRate> capacity;
  std::vector<Prefix> exempt_sources;    // Sorted, disjoint, and of the family of `prefix`.
  bool clears_exempt_sources = false;    // The entry has an empty list instead of none.
  std::optional<BitRate> link_capacity;  // Compare it with compute_line_rate().
  std::optional<wire::RequesterMode> mode;
  std::optional<wire::VerdictPolicy> verdict_policy;
  std::optional<ScrubberSettings> scrubber;
  std::optional<bool> is_multihomed;  // Packets from it may bypass this member's probes.
  // Set by resolve_prefix_settings(): the entries that have `capacity` and `link_capacity`.
  std::optional<Prefix> capacity_prefix;
  std::optional<Prefix> link_capacity_prefix;
};

// Takes each setting from the longest entry that contains `destination` and sets it. A rule for
// `destination` also matches the entries inside it, so their exempt sources are added. Beyond
// HeaderPattern::kMaxSourceCount, the closest ones are replaced by their common prefix. If one of
// those entries is not automatic, the mode is at least manual.
PrefixSettings resolve_prefix_settings(std::span<const PrefixSettings> entries,
                                       const Prefix& destination);

// False if resolve_prefix_settings() must widen the exempt sources for `destination`.
bool keeps_exempt_sources(std::span<const PrefixSettings> entries, const Prefix& destination);

// False if an entry inside `destination` has another mode than the entries around it.
bool has_uniform_mode(std::span<const PrefixSettings> entries, const Prefix& destination);

// Likewise for the scrubber.
bool has_uniform_scrubber(std::span<const PrefixSettings> entries, const Prefix& destination);

// Likewise for `is_multihomed`, where an unset value equals true.
bool has_uniform_multihoming(std::span<const PrefixSettings> entries, const Prefix& destination);

// False if a longer entry inside `destination` has a capacity or its own verdict policy.
bool has_uniform_budget(std::span<const PrefixSettings> entries, const Prefix& destination);

}  // namespace bifrost
