// Exchanges a rule for another without a gap: after a change of the exempt sources, a plain rule
// for a signature, and host rules for their aggregate's.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// A wider rule is equivalent to `host_limit` if it passes at most this much of the host's
// `host_pps`. The flood may have grown since `host_limit` was set.
double get_max_equivalent_pps(const IncidentSettings& settings, const wire::Limit& host_limit,
                              double host_pps);

// A rule with other exempt sources stays until its replacement is in force. It ends earlier if it
// keeps dropping packets that are now exempt. Removing an exemption needs the probe's evidence.
void replace_outdated_limit(const PlanInput& input, const Verdicts& verdicts, DesiredLimits& limits,
                            const LimitKey& key, const TrackedLease& lease);

// A plain rule from before the signature was known must not keep the capacity that it needs.
bool blocks_signature(const PlanInput& input, const Verdicts& verdicts, const LimitKey& key,
                      const DesiredLimit& desired);

// A host's rule stays until a rule of its aggregate that limits its flood as well is in force.
bool is_replaced(const PlanInput& input, const Verdicts& verdicts, const LimitKey& key);

// The rules that `key` includes come first. None of them drops more than `desired` would.
void list_replaceable_leases(const PlanInput& input, const Verdicts& verdicts,
                             const LeaseIndex& lease_index, const LimitKey& key,
                             DesiredLimit& desired);

}  // namespace bifrost
