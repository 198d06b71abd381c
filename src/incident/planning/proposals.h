// Separates the rules that need an operator's order from those that are ordered at once.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// Sorted by link and rule.
using Proposals = std::map<LimitKey, wire::IncidentFindings::Proposal>;

// Moves those of `limits` that the requester's mode or their harm withholds to the result, which
// also has the rules for the traffic within its budget. In observe mode, the others are dry runs.
Proposals withhold_limits(const PlanInput& input, const Verdicts& verdicts, DesiredLimits& limits);

}  // namespace bifrost
