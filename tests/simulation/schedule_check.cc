#include "tests/simulation/schedule_check.h"

#include "tests/simulation/simulation.h"

namespace bifrost::simulation {
namespace {

Result<CheckedSchedule> play_document(lab::Json document, std::optional<Mutant> mutant) {
  BIFROST_ASSIGN(const lab::Scenario scenario, lab::parse_scenario(document));
  std::vector<lab::Json> history = run_simulation(scenario);
  if (mutant) apply_mutant(*mutant, scenario, history);
  BIFROST_ASSIGN(lab::Report report, lab::check_history(scenario, history));
  return CheckedSchedule{std::move(document), std::move(history), std::move(report)};
}

// Whatever would stop at the end keeps running, since `stop_s` defaults to `duration_s`.
void extend_document(lab::Json& document) {
  const double end_s = document.at("duration_s");
  const auto extend_interval = [&](lab::Json& object) {
    if (object.value("stop_s", lab::Json()) == end_s) object.erase("stop_s");
  };
  for (lab::Json& flow : document["flows"]) extend_interval(flow);
  for (lab::Json& alert : document["alerts"]) {
    if (alert.value("samples", lab::Json()).is_object()) extend_interval(alert["samples"]);
  }
  document["duration_s"] = end_s + lab::parse_scenario(document)->limit_deadline_s + 1;
}

}  // namespace

Result<CheckedSchedule> check_schedule(lab::Json document, std::optional<Mutant> mutant) {
  BIFROST_ASSIGN(CheckedSchedule schedule, play_document(std::move(document), mutant));
  if (!schedule.report.violations.empty() || !schedule.report.is_inconclusive()) return schedule;
  extend_document(schedule.document);
  return play_document(std::move(schedule.document), mutant);
}

}  // namespace bifrost::simulation
