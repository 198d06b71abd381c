// Measures the suspect traffic whose entries further rounds must find.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// Returns the part of the rate of `traffic` that may be a flood.
double get_suspect_pps(const LinkTraffic& traffic, const TrafficGroup& group);

// Returns the rate of the victim's suspect traffic that is from no limited or legitimate entry.
double measure_unexplained_traffic(const PlanInput& input, const Verdicts& verdicts,
                                   const DesiredLimits& limits);

}  // namespace bifrost
