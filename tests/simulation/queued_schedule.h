// Packets that wait for seconds are outside the usual search windows of the probes before them.
#pragma once

#include "lab/scenario/random.h"
#include "lab/scenario/scenario.h"

namespace bifrost::simulation {

// Adds one or two standing, draining or bursty queues of 0.5 to 5 s on the paths of the first flow
// of `scenario`, each inside a member or on a member link.
void add_path_queues(lab::Json& scenario, lab::Random& random);

}  // namespace bifrost::simulation
