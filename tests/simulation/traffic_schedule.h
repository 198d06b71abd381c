// The lab's generator keeps the traffic uniform: a steady flood, light legitimate traffic and an
// alert 3 s after its start. Verdicts and attribution fail on other traffic without any fault.
#pragma once

#include "lab/scenario/scenario.h"

namespace bifrost::simulation {

// Returns a short scenario without faults. It has one steady flood, heavy legitimate traffic and an
// alert between 1.5 s before and 6 s after the flood's start.
lab::Json generate_early_schedule(uint64_t seed);

// Returns a scenario of 25 to 160 s with up to three victims. Floods may pulse, ramp up, move or
// have two vectors. Members may have policies, and a third of the scenarios have 1 to 3 faults.
lab::Json generate_varied_schedule(uint64_t seed);

}  // namespace bifrost::simulation
