#include "lab/report/report.h"

#include <algorithm>
#include <csignal>

#include "lab/report/checks.h"

namespace bifrost::lab {
namespace {

void check_processes(const GroundTruth& truth, Report& report) {
  for (const Json& event : truth.list_events("exit")) {
    const int signal_number = event.value("signal", 0);
    const bool is_requested =
        signal_number == SIGKILL || signal_number == SIGTERM || event.value("exit_code", 1) == 0;
    if (!is_requested) add_violation(report, "crash", "a process failed: {}", event.dump());
  }
  for (const Json& event : truth.list_events("fault")) {
    if (!event.contains("error")) continue;
    add_violation(report, "lab", "a fault could not be applied: {}", event.dump());
  }
  if (truth.list_events("end").empty()) {
    add_violation(report, "lab", "the history stops before the scenario's end");
  }
}

}  // namespace

Result<Report> check_history(const Scenario& scenario, const std::vector<Json>& events) {
  try {
    const GroundTruth truth(scenario, events);
    Report report;
    check_processes(truth, report);
    check_placement(truth, report);
    check_leases(truth, report);
    check_overrides(truth, report);
    check_requests(truth, report);
    check_traces(truth, report);
    check_unreached(truth, report);
    check_stored_changes(truth, report);
    check_incidents(truth, report);
    check_reflections(truth, report);
    summarize_links(truth, report);
    summarize_timing(truth, report);
    summarize_usage(truth, report);
    return report;
  } catch (const std::exception& error) {
    return make_input_error("the history does not fit the scenario: {}", error.what());
  }
}

void BandReport::add_report(const BandReport& other) {
  due_count += other.due_count;
  protected_count += other.protected_count;
  for (const auto kind : {&BandReport::flooded, &BandReport::floodless}) {
    (this->*kind).entry_count += (other.*kind).entry_count;
    (this->*kind).limited_count += (other.*kind).limited_count;
    (this->*kind).packets.offered_count += (other.*kind).packets.offered_count;
    (this->*kind).packets.lost_count += (other.*kind).packets.lost_count;
  }
}

bool Report::is_inconclusive() const {
  return std::ranges::count(unchecked, "deadline", &Violation::promise) > 0;
}

std::optional<double> compute_quantile(std::vector<double> values, double fraction) {
  if (values.empty()) return std::nullopt;
  std::ranges::sort(values);
  return values[std::max<size_t>(1, std::ceil(fraction * values.size())) - 1];
}

std::optional<double> compute_quantile(const std::vector<IncidentReport>& incidents,
                                       std::optional<double> IncidentReport::* field,
                                       double fraction) {
  std::vector<double> values;
  for (const IncidentReport& incident : incidents) {
    if (incident.*field) values.push_back(*(incident.*field));
  }
  return compute_quantile(std::move(values), fraction);
}

}  // namespace bifrost::lab
