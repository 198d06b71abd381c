// Most violations need several faults that overlap on one incident's nodes at a state change of
// that incident. Independently drawn faults rarely coincide like that.
#pragma once

#include "lab/scenario/random.h"
#include "lab/scenario/scenario.h"

namespace bifrost::simulation {

// Returns a `faults` array for `scenario`, which has at least one alert. All targets are on the
// flood paths of one alert. Each fault begins or ends near the alert, the close, a flood's start or
// end, or the beginning or end of another fault.
lab::Json draw_focused_faults(
    const lab::Scenario& scenario, size_t min_count, size_t max_count, lab::Random& random,
    std::span<const std::string_view> actions = lab::kDefaultFaultActionNames);

// Returns 1 to 3 short faults that interrupt the rate histories on which the first alert depends.
// Each begins up to 1 s after that alert, at a probe on the first or last link of some flow.
lab::Json draw_early_probe_faults(const lab::Scenario& scenario, lab::Random& random);

}  // namespace bifrost::simulation
