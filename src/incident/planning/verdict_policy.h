// Turns the flood verdicts that the destination's policy does not act on into proposals.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// Returns the verdict and reason of `decision` under the policy. `decision` is on the traffic of
// `group` on `link`, and `group` is one of the found groups of `stream`. Its oldest sample is from
// `sample_time`.
LimitDecision apply_verdict_policy(const PlanInput& input, const SampleStream& stream,
                                   const TrafficGroup& group, const DirectedLink& link,
                                   TimePoint sample_time, LimitDecision decision);

// Returns the latest time at which the gate allowed a rule for `group` on `link`. A sign of a flood
// after it renews no lease. TimePoint::max() if the gate does not apply, or the load is unknown.
TimePoint find_renewable_time(const PlanInput& input, const TrafficGroup& group,
                              const DirectedLink& link);

// Absent unless a verdict with `reason` comes with a proposed rule.
std::optional<wire::ProposalReason> find_proposal_reason(wire::VerdictReason reason);

// Also proposes the victim's largest group if no probe knows its normal rate.
std::optional<wire::ProposalReason> find_proposal_reason(const PlanInput& input,
                                                         const Assessment& assessment);

}  // namespace bifrost
