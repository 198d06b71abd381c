// The decision of release 0.3.0: limit an entry whose rate exceeds twice its rate before the onset.
// It gets what that release had to estimate: exact counts, each packet's true entry and the true
// start of the flood. Its rules are never narrowed. See journal/decision-baseline.md.
#pragma once

#include "lab/scenario/scenario.h"

namespace bifrost::bench {

// Plays the scenario's traffic through the lab's routers, with that rule in place of the daemons.
// Returns the "traffic" and "rule" events of the history.
std::vector<lab::Json> play_onset_rule(const lab::Scenario& scenario);

}  // namespace bifrost::bench
