// An answer that lists every member as unreached would satisfy P1. So each listed member, and each
// of its gaps, needs a cause in the history.
#include <algorithm>

#include "lab/report/checks.h"

namespace bifrost::lab {
namespace {

// A step widens the search for uploaded packets by an amount that the history does not show.
bool has_clock_step(const FaultTimeline& faults, double until_s) {
  // The step may have affected a packet at the end of retention, in an incident's previous round.
  constexpr double kMaxStepAgeSeconds = 110;
  return overlaps_interval(faults.find_apparent_step_times(), until_s - kMaxStepAgeSeconds,
                           until_s);
}

// Finds causes for the `unreached` list of one "trace" or "query" event.
class CauseFinder {
 public:
  CauseFinder(const GroundTruth& truth, const Json& event)
      : scenario_(truth.get_scenario()),
        faults_(truth.get_faults()),
        from_s_(event.at("request_s").get<double>() - kRecoverySeconds),
        to_s_(event.at("response_s")),
        oldest_packet_s_(event.at("request_s")),
        reachable_(faults_.list_reachable_networks(truth.get_manager(event), from_s_, to_s_)) {
    for (const Json& packet : event.value("packets", Json::array())) {
      oldest_packet_s_ = std::min(oldest_packet_s_, packet.at("sent_s").get<double>());
    }
  }

  bool has_cause(const Json& member) const {
    const Asn asn = get_asn(member);
    if (!reachable_.contains(asn)) return true;
    const Json gaps = member.value("gaps", Json::array());
    if (gaps.empty()) return has_common_cause(member.at("reason"));
    return !covers_interval(faults_.get_all_managers_uptime(asn), from_s_, to_s_) ||
           std::ranges::all_of(gaps, [&](const Json& gap) { return has_gap_cause(asn, gap); });
  }

 private:
  bool has_common_cause(const std::string& reason) const {
    if (reason == "expired")
      return to_s_ - oldest_packet_s_ > kRetentionSeconds || has_clock_step(faults_, to_s_);
    return reason == "busy" && std::ranges::any_of(scenario_.query_loads, [&](const auto& load) {
             return load.start_s <= to_s_ && load.stop_s >= from_s_;
           });
  }

  bool has_gap_cause(Asn asn, const Json& gap) const {
    const std::string reason = gap.at("reason");
    double searched_from_s = oldest_packet_s_ - kSearchRadiusSeconds - 3 * kMaxSkewSeconds;
    if (has_clock_step(faults_, to_s_)) searched_from_s = -kNever;
    const bool is_probe_down = reason == "probe_down";
    return has_common_cause(reason) || (!is_probe_down && searched_from_s < -scenario_.warm_up_s) ||
           faults_.has_fault({asn, Role::kProbe, gap.at("link")}, FaultEffect::kDisconnected,
                             is_probe_down ? from_s_ : searched_from_s - kRecoverySeconds, to_s_);
  }

  const Scenario& scenario_;
  const FaultTimeline& faults_;
  double from_s_;
  double to_s_;
  double oldest_packet_s_;
  std::set<Asn> reachable_;
};

void check_results(const GroundTruth& truth, const std::string& type, Report& report) {
  for (const Json& event : truth.list_events(type)) {
    if (event.at("status") != 200) continue;
    const Json& unreached = event.at("body").at("unreached");
    if (event.at("body").at("complete") != unreached.empty()) {
      add_violation(report, "P1", "a {} has a `complete` that contradicts its `unreached`", type);
    }
    if (unreached.empty()) continue;
    const CauseFinder finder(truth, event);
    for (const Json& member : unreached) {
      if (finder.has_cause(member)) continue;
      return add_violation(report, "unreached", "the {} of {:.2f} s lists a healthy member: {}",
                           type, event.value("request_s", 0.0), member.dump().substr(0, 300));
    }
  }
}

// An incident's list comes from its latest round, so it may lag behind a recovery.
void check_incident_reads(const GroundTruth& truth, const AlertSpec& alert, Report& report) {
  constexpr double kMaxLagSeconds = kMaxRoundIntervalSeconds + kRecoverySeconds;
  const TimeSet& fault_times = truth.get_faults().get_fault_times(FaultEffect::kDisconnected);
  std::map<std::string, std::map<Asn, double>> listed_since_s;  // By replica and member.
  for (const Json& read : truth.list_events("read", alert)) {
    auto& listed = listed_since_s[read.at("manager")];
    const auto previous = std::exchange(listed, {});
    if (read.at("body").value("state", "") != "open") continue;
    const double time_s = read.at("t_s");
    for (const Json& member : read.at("body").at("unreached")) {
      const std::string reason = member.value("reason", "");
      if ((reason == "coverage_gap" || reason == "expired") &&
          has_clock_step(truth.get_faults(), time_s)) {
        continue;
      }
      const Asn asn = get_asn(member);
      listed[asn] = previous.contains(asn) ? previous.at(asn) : time_s;
      // Uploaded samples may be as old as the retention window.
      const double lag_s =
          kMaxLagSeconds + (reason == "coverage_gap" && alert.samples ? kRetentionSeconds : 0);
      if (time_s - listed[asn] > kMaxLagSeconds &&
          !overlaps_interval(fault_times, time_s - lag_s, time_s)) {
        return add_violation(report, "unreached",
                             "alert {}: the healthy {} is listed from {:.2f} s to {:.2f} s",
                             alert.id, asn, listed[asn], time_s);
      }
    }
  }
}

}  // namespace

void check_unreached(const GroundTruth& truth, Report& report) {
  check_results(truth, "trace", report);
  check_results(truth, "query", report);
  for (const AlertSpec& alert : truth.get_scenario().alerts) {
    check_incident_reads(truth, alert, report);
  }
}

}  // namespace bifrost::lab
