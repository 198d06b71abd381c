// Decides when a limit is needed downstream of an entry that is unknown or has no rule in force.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// A lease whose probe is down still limits its flood, and what it passes needs no fallback.
void record_boundary_flood(const LeaseIndex& lease_index, Verdicts& verdicts,
                           const SampleStream& stream, const ConfirmedEntry& entry,
                           size_t group_index);

// True if `entry` is a first entry or a reentry, or needs a fallback for `rule`.
bool may_limit(const PlanInput& input, const Verdicts& verdicts, const ConfirmedEntry& entry,
               const TrafficFilter& rule);

// The link's samples lead to entries of the next member, whose limits now remove the flood.
bool is_superseded_fallback(const PlanInput& input, const Verdicts& verdicts,
                            const DirectedLink& link, const TrackedLease& lease);

// An IXP port is the entry of a member's flood while that member is silent. Removes the automatic
// `limits` on ports whose flood has ended with that member's own limits, and returns those ports.
std::set<DirectedLink> remove_superseded_port_limits(const PlanInput& input, DesiredLimits& limits);

// The fallback faces a flood entry that an operator has lifted, and no entry that needs it.
bool is_lifted_fallback(const PlanInput& input, const Verdicts& verdicts, const LimitKey& key,
                        const TrackedLease& lease);

}  // namespace bifrost
