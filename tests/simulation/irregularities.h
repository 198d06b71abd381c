// In the other families a victim has one link, legitimate rates are constant, and each alert
// describes its flood exactly. Real networks and alerts are less regular.
#pragma once

#include "lab/scenario/random.h"
#include "lab/scenario/scenario.h"

namespace bifrost::simulation {

// Randomly changes the victim's links, the legitimate traffic, the flood's packets and the alerts.
// `scenario` has one destination, and its first flow is its only flood.
void add_irregularities(lab::Json& scenario, lab::Random& random);

}  // namespace bifrost::simulation
