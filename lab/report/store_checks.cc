// Acknowledged alerts and closes are copied to every reachable replica and are never lost, and an
// incident never goes from closed to open.
#include "lab/report/checks.h"
#include "lab/report/stored_change.h"

namespace bifrost::lab {
namespace {

void check_copy_count(const GroundTruth& truth, const Json& acknowledgment, Report& report) {
  constexpr double kSlowReplicaSeconds = 2;  // A slower replica is not waited for.
  const Asn asn = get_asn(acknowledgment);
  const double request_s = acknowledgment.at("request_s");
  const double response_s = acknowledgment.at("response_s");
  const int replica_count = truth.get_scenario().get_network(asn).manager_count;
  const int copy_count = acknowledgment.at("body").value("copy_count", replica_count);
  // A merged alert and a repeated close store nothing.
  if (copy_count == 0 && acknowledgment.at("status") == 200) return;
  if (copy_count < replica_count && response_s - request_s < kSlowReplicaSeconds &&
      covers_interval(truth.get_faults().get_all_managers_uptime(asn), request_s - kRecoverySeconds,
                      response_s)) {
    add_violation(report, "stored", "{} acknowledged a change at {:.2f} s with {} of {} copies",
                  asn, response_s, copy_count, replica_count);
  }
}

// `is_missing` tells whether a "read" event lacks the change that the event `type` acknowledged.
void check_change(const GroundTruth& truth, const AlertSpec& alert, const std::string& type,
                  bool (*is_missing)(const Json&), Report& report) {
  const Json* acknowledgment = truth.find_acknowledgment(type, alert);
  if (acknowledgment == nullptr) return;
  check_copy_count(truth, *acknowledgment, report);
  const StoredChange change(truth, *acknowledgment);
  for (const Json& read : truth.list_events("read", alert)) {
    if (!is_missing(read) || !change.must_be_visible(read)) continue;
    return add_violation(report, "stored", "alert {}: {} lacked the acknowledged {} at {:.2f} s",
                         alert.id, read.value("manager", ""), type, read.value("t_s", 0.0));
  }
}

bool shows_no_incident(const Json& read) {
  return read.at("status") == 404 ||
         (read.at("status") == 503 &&
          read.at("body").dump().find("knows no incident") != std::string::npos);
}

bool shows_open_incident(const Json& read) {
  return read.at("body").value("state", "") == "open";
}

void check_reopening(const GroundTruth& truth, const AlertSpec& alert, Report& report) {
  std::map<std::string, double> closed_times_s;  // By replica.
  for (const Json& read : truth.list_events("read", alert)) {
    const std::string replica = read.at("manager");
    if (read.at("body").value("state", "") == "closed") closed_times_s[replica] = read.at("t_s");
    const auto closed = closed_times_s.find(replica);
    if (shows_open_incident(read) && closed != closed_times_s.end() &&
        closed->second < read.at("request_s") &&
        !truth.get_faults().has_fault(truth.get_manager(read), FaultEffect::kDiskLost,
                                      closed->second, read.at("t_s"))) {
      add_violation(report, "stored", "alert {}: {} reopened the incident", alert.id, replica);
    }
  }
}

}  // namespace

void check_stored_changes(const GroundTruth& truth, Report& report) {
  for (const AlertSpec& alert : truth.get_scenario().alerts) {
    check_change(truth, alert, "alert", shows_no_incident, report);
    check_change(truth, alert, "close", shows_open_incident, report);
    check_reopening(truth, alert, report);
  }
}

}  // namespace bifrost::lab
