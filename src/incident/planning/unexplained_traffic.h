// Measures the suspect traffic whose entries further rounds must find.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// Returns, for each group, the part of the rate of `samples` that may be a flood.
std::vector<double> measure_suspect_rates(const WeightedSamples& samples,
                                          std::span<const TrafficGroup> groups);

// Returns the rate of the victim's suspect traffic that is from no limited or legitimate entry.
double measure_unexplained_traffic(const PlanInput& input, const Verdicts& verdicts,
                                   const DesiredLimits& limits);

}  // namespace bifrost
