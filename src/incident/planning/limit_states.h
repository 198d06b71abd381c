// What the rules in force achieve, for operators. No decision reads it.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// A link that is absent has LIMIT_STATE_NO_FLOOD.
using LimitStates = std::map<DirectedLink, wire::LimitState>;

// Tests each flood's samples against the rules on its link, also those of the requester's other
// targets. A link has the state of its least limited flood.
LimitStates find_limit_states(const PlanInput& input, const LeaseIndex& lease_index,
                              const Verdicts& verdicts, const DesiredLimits& limits);

}  // namespace bifrost
