// The values that every stage of planning reads.
#pragma once

#include "incident/incident_settings.h"
#include "incident/planning/capacity_shares.h"
#include "incident/planning/lease_set.h"
#include "incident/sampling/history_queue.h"
#include "incident/sampling/sample_stream.h"

namespace bifrost {

// Counts of different filters can be subtracted once they cover the same time.
inline constexpr Duration kMinComparableDuration = 2s;
// A fallback waits this long for the real entry to be found or limited.
inline constexpr Duration kFallbackDelay = 5s;
// The victim receiving this multiple of a rule's rate shows that the flood evades the rule.
inline constexpr double kMinEvasionFactor = 4;

struct PlanInput {
  const IncidentSettings& settings;
  std::span<SampleStream* const> streams;  // The victim's own is first.
  const LinkCounts& counts;
  const LeaseSet& leases;
  FloodFigures figures;
  TimePoint now;
  std::set<LimitKey> narrowed_rules;  // These replace no host rule.
  VictimCapacity capacity;
  TrafficRate delivered;                        // The victim's latest count.
  VictimLoad load;                              // plan_limits() derives it from the rest.
  const SampleStream* logged_stream = nullptr;  // Its round has just ended.
  // The victim's probes now see all the traffic that its budget was learned from.
  bool has_complete_load = false;
  std::set<LimitKey> ordered_rules;  // Of the previous plan. See LimitPlan.
};

// A member can report thousands of entries, so no step for one entry iterates over all leases.
struct LeaseIndex {
  using LeaseList = std::vector<std::pair<const LeaseKey&, const TrackedLease&>>;

  std::set<TrafficFilter> rules;
  LeaseList host_leases;       // Only held ones.
  LeaseList uncounted_leases;  // In force.
};

}  // namespace bifrost
