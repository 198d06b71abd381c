// While the victim's member diverts a destination to its scrubber, the alliance is asked to drop
// only what exceeds the scrubber's capacity. See journal/scrubber-redirects.md.
#pragma once

#include "incident/planning/limit_planner.h"

namespace bifrost {

// All functions require `input.settings.scrubber`, and take the plan for a victim without it.

// Returns what the scrubber would receive of this incident without any limit.
TrafficRate measure_scrubber_load(const PlanInput& input, const LimitPlan& plan);

// Returns the part of the scrubber's capacity for an incident with `load`. Infinite where the
// operator has stated none.
TrafficRate share_scrubber_capacity(const IncidentSettings& settings, TrafficRate load);

// True if counts since `start_time` show a flood on `victim_links` that its limits would not pass.
// The routers then ignore the redirect, or the scrubber does not remove the flood.
bool passes_scrubber(const PlanInput& input, const LimitPlan& plan,
                     std::span<const DirectedLink> victim_links, TimePoint start_time);

// Takes the excess from the rules that cost the least legitimate traffic, raises the rate of the
// last one that is needed, and removes the others. An operator's limits stay as they are.
void limit_only_excess(const PlanInput& input, LimitPlan& plan);

}  // namespace bifrost
