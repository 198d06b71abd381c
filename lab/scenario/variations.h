// The generator's scenarios are uniform, which suits benchmarks. Fault schedules also need the
// rarer cases: unprobed links, other replica counts, closes, long and well-timed faults, expired
// packets, and floods that move, reenter, repeat one packet or cover a prefix.
#pragma once

#include "lab/scenario/random.h"
#include "lab/scenario/scenario.h"

namespace bifrost::lab {

inline constexpr double kMinVariedDurationSeconds = 30;

// The probability of each variation, per scenario or per incident.
struct VariationProbabilities {
  double unprobed_links = 0.25;
  double close = 0.25;
  double reentry = 0.08;
  double moved_flood = 0.15;
};

// `scenario` is a generated one with at least one incident and kMinVariedDurationSeconds.
void vary_scenario(Json& scenario, Random& random,
                   const VariationProbabilities& probabilities = {});

}  // namespace bifrost::lab
