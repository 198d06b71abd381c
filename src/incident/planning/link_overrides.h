// Applies the operator's choices for single links to the rules on them.
#pragma once

#include "incident/planning/plan_input.h"

namespace bifrost {

using LinkOverride = wire::IncidentEvent::LinkOverride;

bool matches_override(const LimitKey& key, const LinkOverride& choice);

// A lift precedes a choice for the rule's vector, and that one a choice for all vectors.
const LinkOverride* find_override(const PlanInput& input, const LimitKey& key);

LinkOverride::Mode get_override_mode(const PlanInput& input, const LimitKey& key);

void apply_operator_rate(const PlanInput& input, const LimitKey& key, wire::Limit& limit);

}  // namespace bifrost
