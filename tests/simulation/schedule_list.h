// The schedules that have ever broken a promise, and those that are known to break one still.
#pragma once

#include "lab/report/report.h"
#include "tests/simulation/simulation.h"

namespace bifrost::simulation {

// The family and the seed determine the scenario. Each timing plays it with other delays and packet
// contents.
struct RunId {
  ScheduleFamily family = ScheduleFamily::kDefault;
  uint64_t seed = 0;
  uint64_t timing = 0;
  bool is_gated = true;

  auto operator<=>(const RunId&) const = default;
};

struct ExpectedFailure {
  std::string cause = "not diagnosed";
  std::set<std::string> messages;  // Of its violations, with their times and rates.
};

// Maps each listed run to its expected failures by promise, usually none. A schedule that is listed
// has a run for each policy.
using ScheduleList = std::map<RunId, std::map<std::string, ExpectedFailure>>;

// See failed_schedules.json for the format.
Result<ScheduleList> parse_schedule_list(const lab::Json& document);
std::string format_schedule_list(const ScheduleList& list);

// Replaces the expected failures of `run`, and keeps the causes of those that remain.
void record_violations(const RunId& run, const std::vector<lab::Violation>& violations,
                       ScheduleList& list);

// Returns a line for each violation that `list` does not expect, and for each expected one that is
// missing, so that a fixed failure cannot stay listed.
std::vector<std::string> list_unexpected_results(const ScheduleList& list, const RunId& run,
                                                 const std::vector<lab::Violation>& violations);

}  // namespace bifrost::simulation
