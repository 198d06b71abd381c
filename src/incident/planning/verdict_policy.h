// Turns the flood verdicts that the destination's policy does not act on into proposals.
#pragma once

#include "incident/planning/plan_input.h"

namespace bifrost {

// Returns the verdict and reason of `decision` under the policy. `decision` is on the traffic of
// `group` on `link`, and `group` is one of the found groups of `stream`.
LimitDecision apply_verdict_policy(const PlanInput& input, const SampleStream& stream,
                                   const TrafficGroup& group, const DirectedLink& link,
                                   LimitDecision decision);

// Absent unless a verdict with `reason` comes with a proposed rule.
std::optional<wire::ProposalReason> find_proposal_reason(wire::VerdictReason reason);

}  // namespace bifrost
