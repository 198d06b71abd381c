// The second stage of planning: a verdict and a rule for each group on each entry.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// The assessments point to groups and samples in `input.streams`.
Verdicts assess_entries(const PlanInput& input, const LeaseIndex& lease_index);

// Adds the link's counts to `traffic`, and decides on its verdict, rule and rates. `own_fraction`
// is the part of the counts that is not transit.
Assessment assess_group(const PlanInput& input, const DirectedLink& link,
                        std::span<const TrafficGroup> groups, const TrafficGroup& group,
                        LinkTraffic traffic, double own_fraction, bool is_current);

}  // namespace bifrost
