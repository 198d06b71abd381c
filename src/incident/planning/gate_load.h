// The load that the gate compares with the budget: what the victim receives in one interval, plus
// what the rules drop in it. Each packet counts once, and rates of different times are never added.
// See journal/gate-load.md.
#pragma once

#include "incident/planning/plan_input.h"

namespace bifrost {

struct LoadSnapshot {
  TimePoint time;
  std::vector<TrafficRate> rates;  // By found group. Each is a lower bound.
};

// Returns the loads that the samples and counts of `stream` prove, the newest first.
std::vector<LoadSnapshot> measure_load_snapshots(const PlanInput& input,
                                                 const SampleStream& stream);

// Returns the time of the newest of `snapshots` at which the group at `index` is not within its
// budget, or TimePoint::min(). `scope` and `client_growth` are those of get_budget_fraction().
TimePoint find_overload_time(const VictimCapacity& capacity, std::span<const TrafficGroup> groups,
                             std::span<const LoadSnapshot> snapshots, size_t index, LoadScope scope,
                             double client_growth = 1);

// Returns `fallback_ceilings_pps` of `input.capacity`, completed with the entries' ceilings.
std::map<Vector, double> find_fallback_ceilings(const PlanInput& input);

// True if a probe of the victim has counted for less time than an entry's. It may have lost its
// ceilings in a restart, and learned the flood since.
bool has_restarted_victim_probe(const PlanInput& input, const Measurement& victim);

}  // namespace bifrost
