// Most of a generated scenario has nothing to do with its violation, and hides the cause.
#pragma once

#include <functional>

#include "lab/report/report.h"

namespace bifrost::simulation {

// True if the violations differ only in numbers, such as times, rates and indexes.
bool is_same_violation(const lab::Violation& first, const lab::Violation& second);

// Removes faults, clients, flows, paths, networks, links and optional settings from `document`,
// until no single removal gives a valid scenario for which `is_failing` holds. The remaining paths
// keep their rates. `document` is valid.
void shrink_scenario(lab::Json& document,
                     const std::function<bool(const lab::Scenario&)>& is_failing);

}  // namespace bifrost::simulation
