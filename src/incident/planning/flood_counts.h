// Removes the other groups and the proven traffic from the count that keeps a lease.
#pragma once

#include "incident/planning/plan_input.h"

namespace bifrost {

// Returns the part of the count of `group` that can be its flood. `count` is that of its
// assessment.
LinkCount bound_flood_count(const PlanInput& input, const DirectedLink& link,
                            const TrackedLease& lease, const TrafficGroup& group, LinkCount count);

// A rule hides most of a transfer that starts under it, so its counts come before the samples
// that prove it. `flood_count` lacks the proven traffic, and `rule_count` has it.
bool has_proven_rise(const PlanInput& input, const LimitKey& key, const FloodPause& pause,
                     const LinkCount& rule_count, const LinkCount& flood_count,
                     double threshold_pps);

}  // namespace bifrost
