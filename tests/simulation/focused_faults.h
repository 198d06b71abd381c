// Most violations need several faults that overlap on one incident's nodes at a state change of
// that incident. Independently drawn faults rarely coincide like that.
#pragma once

#include "lab/scenario/random.h"
#include "lab/scenario/scenario.h"

namespace bifrost::simulation {

// Returns a `faults` array for `scenario`, which has at least one alert. All targets are on the
// flood paths of one alert. Each fault begins or ends near the alert, the close, a flood's start or
// end, or the beginning or end of another fault.
lab::Json draw_focused_faults(const lab::Scenario& scenario, size_t min_count, size_t max_count,
                              lab::Random& random);

}  // namespace bifrost::simulation
