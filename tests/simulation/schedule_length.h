// A schedule that ends before a deadline passes whatever the product does.
#pragma once

#include "lab/scenario/random.h"
#include "lab/scenario/scenario.h"

namespace bifrost::simulation {

// Lengthens `scenario`, and the flows that reach its end, so that the limit deadline passes after
// the last alert, action, fault and flood start. Some schedules go on until a lease must have been
// renewed, and some until the limits of the ended floods must have been withdrawn.
void extend_schedule(lab::Json& scenario, lab::Random& random);

}  // namespace bifrost::simulation
