// Removes the replies to the victim's own requests from the count that keeps a lease.
#pragma once

#include "incident/planning/plan_input.h"

namespace bifrost {

// Returns the part of `count` that can be the flood of the judged group.
LinkCount remove_solicited_traffic(const PlanInput& input, const DirectedLink& link,
                                   const TrackedLease& lease, const TrafficGroup& group,
                                   LinkCount count);

// A rule hides most of a transfer that starts under it, so its counts come before the samples
// that show it to be solicited. `flood_count` lacks the solicited traffic, and `rule_count` has
// it.
bool has_solicited_rise(const PlanInput& input, const LimitKey& key, const FloodPause& pause,
                        const LinkCount& rule_count, const LinkCount& flood_count,
                        double threshold_pps);

}  // namespace bifrost
