// The latest acknowledged override of a link is listed by every replica and governs the link's
// rules, whichever alerts are merged before or after it.
#include "lab/report/overrides.h"

#include <algorithm>

#include "lab/report/checks.h"
#include "lab/report/stored_change.h"

namespace bifrost::lab {
namespace {

struct OverrideRequest {
  const AlertSpec& alert;
  const Json& event;
  const Json& choice = event.at("request");
  LinkSide side = get_link_side(choice);
  TrafficFilter filter = get_alert_filter(alert);
  double sent_s = event.at("t_s");
  double response_s = event.at("response_s");
  bool is_acknowledged = event.at("status") == 200;
};

// Omits the requests whose only attempt was rejected.
std::vector<OverrideRequest> list_override_requests(const GroundTruth& truth) {
  std::vector<OverrideRequest> requests;
  if (truth.list_events("override").empty()) return requests;
  for (const AlertSpec& alert : truth.get_scenario().alerts) {
    for (const Json& event : truth.list_events("override", alert)) {
      if (event.at("status").get<int>() / 100 == 4 && event.at("request_s") == event.at("t_s"))
        continue;
      requests.push_back({alert, event});
    }
  }
  return requests;
}

// Replicas that cannot reach each other order their changes by wall clocks.
bool precedes_change(const GroundTruth& truth, const OverrideRequest& first, double sent_s) {
  const bool are_connected =
      covers_interval(truth.get_faults().get_all_managers_uptime(first.alert.asn),
                      first.sent_s - kRecoverySeconds, first.response_s);
  return first.response_s + (are_connected ? 0 : kMaxSkewSeconds) < sent_s;
}

// Returns the times at which a replica that can order on the link of `request` has held the
// acknowledged `change` for kOrderSeconds.
TimeSet find_applied_times(const GroundTruth& truth, const Json& change,
                           const OverrideRequest& request) {
  const FaultTimeline& faults = truth.get_faults();
  TimeSet times;
  for (const auto& part : StoredChange(truth, change).find_effective_times(faults) &
                              faults.find_order_times(request.alert.asn, request.side.asn)) {
    times += make_time_set(part.lower() + kOrderSeconds, part.upper());
  }
  return times;
}

class OverrideChecker {
 public:
  // Requires an acknowledged `request`.
  OverrideChecker(const GroundTruth& truth, const OverrideRequest& request, Report& report)
      : truth_(truth), request_(request), report_(report) {
    for (const OverrideRequest& other : list_override_requests(truth)) {
      if (&other.event != &request.event && other.side == request.side &&
          other.alert.asn == request.alert.asn && !precedes_change(truth, other, request.sent_s)) {
        latest_times_ -= make_time_set(other.sent_s);
      }
    }
  }

  void check_reads() const {
    const StoredChange change(truth_, request_.event);
    const auto is_listed = [&](const Json& listed) {
      return get_link_side(listed) == request_.side && listed.at("mode") == mode_ &&
             listed.at("rate_pps") == request_.choice.value("rate_pps", Json());
    };
    for (const Json& read : truth_.list_events("read", request_.alert)) {
      if (read.at("status") != 200 || !contains_time(latest_times_, read.at("response_s")) ||
          !change.must_be_visible(read) ||
          std::ranges::any_of(read.at("body").at("overrides"), is_listed)) {
        continue;
      }
      return add_violation(report_, "override", "{}, but {} did not list that at {:.2f} s", name_,
                           read.value("manager", ""), read.value("t_s", 0.0));
    }
  }

  void check_rules() const {
    const TimeSet times = latest_times_ & find_applied_times(truth_, request_.event, request_);
    const Selection parts = truth_.get_traffic().select_packets(request_.filter, request_.side);
    for (const RuleInterval* rule : truth_.list_rules(parts, request_.filter.destination)) {
      for (auto update = rule->updates.begin(); update != rule->updates.end(); ++update) {
        const double end_s = update + 1 == rule->updates.end() ? rule->end_s : update[1].time_s;
        const TimeSet overlap = times & make_time_set(update->time_s, end_s);
        if (overlap.empty() || allows_rate(*rule, update->rate_pps)) continue;
        add_violation(report_, "override", "{}, but {} passed {:.0f} pps at {:.2f} s", name_,
                      format_rule(*rule), update->rate_pps, overlap.begin()->lower());
        break;
      }
    }
  }

 private:
  bool allows_rate(const RuleInterval& rule, double rate_pps) const {
    if (!belongs_to_incident(rule)) return true;
    if (mode_ == "lifted") return false;
    if (!request_.choice.contains("rate_pps")) return true;
    const double expected_pps = request_.choice.at("rate_pps");
    const bool may_pass_more =
        !request_.filter.destination.contains(rule.filter.destination) ||
        has_restrictive_policy(truth_.get_scenario().get_network(request_.side.asn));
    return may_pass_more
               ? rate_pps >= expected_pps
               : rate_pps <= std::max(expected_pps, truth_.get_scenario().get_min_rate_pps()) &&
                     rate_pps >= expected_pps;
  }

  // Two alerts that overlap stay separate incidents unless one covers both.
  bool belongs_to_incident(const RuleInterval& rule) const {
    const auto& alerts = truth_.get_scenario().alerts;
    const auto is_separate = [&](const AlertSpec& inner) {
      return std::ranges::any_of(alerts, [&](const AlertSpec& outer) {
        return outer.destination != inner.destination &&
               outer.destination.contains(inner.destination) && outer.vector &&
               outer.vector != inner.vector;
      });
    };
    return rule.filter.destination == request_.filter.destination ||
           std::ranges::none_of(alerts, is_separate);
  }

  const GroundTruth& truth_;
  const OverrideRequest& request_;
  Report& report_;
  const std::string mode_ = request_.choice.at("mode");
  const std::string name_ = fmt::format("alert {}: {} was {} at {:.2f} s", request_.alert.id,
                                        format_link_side(request_.side), mode_, request_.sent_s);
  // Until a close or another override may have ended it.
  TimeSet latest_times_ = make_time_set(
      request_.response_s,
      OpenIncident(truth_, request_.alert, *truth_.find_acknowledgment("alert", request_.alert))
          .end_s);
};

// Returns the times at which a close must have ended the incident of `request`.
TimeSet find_closed_times(const GroundTruth& truth, const OverrideRequest& request) {
  const Json* opening = truth.find_acknowledgment("alert", request.alert);
  const std::string id = opening == nullptr ? "" : opening->at("body").value("id", "");
  TimeSet times;
  for (const AlertSpec& alert : truth.get_scenario().alerts) {
    const Json* close = truth.find_acknowledgment("close", alert);
    if (close != nullptr && precedes_change(truth, request, close->at("t_s")) &&
        (&alert == &request.alert || (!id.empty() && close->at("body").value("id", "") == id))) {
      times += find_applied_times(truth, *close, request);
    }
  }
  return times;
}

TimeSet find_choice_times(const GroundTruth& truth, const LinkSide& side, const Prefix& destination,
                          const std::function<bool(const Json&)>& is_selected) {
  const std::vector<OverrideRequest> requests = list_override_requests(truth);
  TimeSet times;
  for (const OverrideRequest& request : requests) {
    if (request.side != side || !request.filter.destination.overlaps(destination) ||
        !is_selected(request.choice)) {
      continue;
    }
    TimeSet request_times = make_time_set(request.sent_s) - find_closed_times(truth, request);
    for (const OverrideRequest& later : requests) {
      if (later.is_acknowledged && later.side == side &&
          precedes_change(truth, request, later.sent_s) &&
          later.filter.destination == destination) {
        request_times -= find_applied_times(truth, later.event, later);
      }
    }
    times += request_times;
  }
  return times;
}

}  // namespace

TimeSet find_override_times(const GroundTruth& truth, const LinkSide& side,
                            const Prefix& destination, const std::set<std::string>& modes) {
  return find_choice_times(truth, side, destination,
                           [&](const Json& choice) { return modes.contains(choice.at("mode")); });
}

TimeSet find_operator_rate_times(const GroundTruth& truth, const LinkSide& side,
                                 const Prefix& destination) {
  return find_choice_times(truth, side, destination, [](const Json& choice) {
    return choice.contains("rate_pps") &&
           (choice.at("mode") == "ordered" || choice.at("mode") == "pinned");
  });
}

void check_overrides(const GroundTruth& truth, Report& report) {
  for (const OverrideRequest& request : list_override_requests(truth)) {
    // After `automatic`, the checks of a link without an override apply again.
    if (!request.is_acknowledged || request.choice.at("mode") == "automatic") continue;
    const OverrideChecker checker(truth, request, report);
    checker.check_reads();
    checker.check_rules();
  }
}

}  // namespace bifrost::lab
