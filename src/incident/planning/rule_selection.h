// Selects the layers of a rule: the group's signature, classes, or a plain limit.
#pragma once

#include "incident/planning/plan_input.h"

namespace bifrost {

// Returns what the link's back end can enforce for `group`, without a signature that the flood
// evades.
RuleLayers select_rule_layers(const PlanInput& input, const DirectedLink& link,
                              std::span<const TrafficGroup> groups, const TrafficGroup& group,
                              const LinkTraffic& traffic);

}  // namespace bifrost
