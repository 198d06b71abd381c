// Decides whether a held lease continues, and at which rates. Samples create limits, and counts
// keep them.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// Returns the limit to which the held `lease` is renewed. Absent if it must end.
std::optional<DesiredLimit> keep_limit(const PlanInput& input, const Verdicts& verdicts,
                                       const LimitKey& key, const TrackedLease& lease);

}  // namespace bifrost
