// Faulty products that the checker must reject. A mutant is a recorded history, altered to what
// such a product would have done, so the daemons need no test switch.
#pragma once

#include <array>

#include "lab/scenario/scenario.h"

namespace bifrost::simulation {

enum class Mutant {
  kInstallsNothing,
  kLimitsEveryLink,   // Each probed link that carries an alert's traffic, in transit too.
  kLimitsEveryEntry,  // Each link on which that traffic enters, legitimate or not.
  kNeverWithdraws,
};

// Indexed by Mutant.
inline constexpr std::array<std::string_view, 4> kMutantNames = {
    "installs-nothing", "limits-every-link", "limits-every-entry", "never-withdraws"};

void apply_mutant(Mutant mutant, const lab::Scenario& scenario, std::vector<lab::Json>& history);

}  // namespace bifrost::simulation
