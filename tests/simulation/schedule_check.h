// Plays a schedule and checks its history.
#pragma once

#include "lab/report/report.h"
#include "tests/simulation/mutants.h"

namespace bifrost::simulation {

struct CheckedSchedule {
  lab::Json document;  // As played.
  std::vector<lab::Json> history;
  lab::Report report;
};

// If the schedule ends while an entry waits for its name or limit, plays it again with the running
// flows continued past that deadline.
Result<CheckedSchedule> check_schedule(lab::Json document, std::optional<Mutant> mutant = {});

}  // namespace bifrost::simulation
