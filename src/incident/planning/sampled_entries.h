// To digests, a sampled link is unprobed. Its flood therefore also shows further downstream, as an
// outbound entry of its member or as a boundary. A limit there would drop other links' clients.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// Removes the downstream limits for floods that sampled links limit or are about to limit. Returns
// the downstream links that have no other flood.
std::set<DirectedLink> remove_downstream_limits(const PlanInput& input, const Verdicts& verdicts,
                                                DesiredLimits& limits);

}  // namespace bifrost
