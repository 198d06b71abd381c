// The victim's traffic before the limits, from the entries' samples and counts.
#pragma once

#include "incident/planning/plan_input.h"

namespace bifrost {

// The result has a StreamLoad for each of `input.streams`. `input.load` is not read.
VictimLoad measure_victim_load(const PlanInput& input);

// The lease has shown no flood for an evidence window, so the other links can use its share.
bool is_idle(const TrackedLease& lease, TimePoint now);

// Returns get_budget_fraction() for `group`, which is one of the found groups of `stream`.
std::optional<double> find_budget_fraction(const PlanInput& input, const SampleStream& stream,
                                           const TrafficGroup& group);

// Returns the rate of one group of `entry` at the victim.
TrafficRate get_delivered_rate(const ConfirmedEntry& entry, size_t group_index);

double measure_mean_size(const SampleSet& set);  // Of the IP packets, in bytes. 0 for none.

}  // namespace bifrost
