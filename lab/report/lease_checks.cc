// P3 and the other ways in which a limit ends: no rule outlives its requester, its flood, its
// incident or its revocation, and none returns after a close.
#include <algorithm>

#include "lab/report/checks.h"
#include "lab/report/distinctions.h"
#include "lab/report/innocence.h"
#include "lab/report/overrides.h"
#include "lab/report/stored_change.h"

namespace bifrost::lab {
namespace {

// True if the "attempt" event is an unacknowledged alert at the member that received `close`.
bool is_alert_attempt(const Json& close, const Json& attempt) {
  return attempt.at("path") == "/v1/incidents" && get_asn(attempt) == get_asn(close);
}

class RuleChecker {
 public:
  RuleChecker(const GroundTruth& truth, const RuleInterval& rule, Report& report)
      : truth_(truth), rule_(rule), report_(report) {
    for (const AlertSpec& alert : scenario_.alerts) {
      if (!alert.destination.overlaps(get_owned_prefix(rule.filter))) continue;
      alerts_.push_back(&alert);
      requesters_.insert(alert.asn);
    }
  }

  void check_rule() const {
    check_lifetime();
    check_release_after_flood();
    // A history does not show which of several members' leases keeps a shared rule in force.
    if (requesters_.size() != 1) return;
    const Asn requester = *requesters_.begin();
    check_extensions(requester);
    if (!scenario_.get_network(requester).detector.is_null()) return;
    for (const AlertSpec* alert : alerts_) {
      const Json* close = truth_.find_acknowledgment("close", *alert);
      if (close == nullptr || may_have_late_alert(*close)) continue;
      const TimeSet closed_times = find_closed_times(*close);
      check_release_after_close(requester, *close, closed_times);
      if (contains_time(closed_times, rule_.begin_s)) check_revival(*close);
    }
  }

 private:
  // An attempt that waited at a paused replica may open a new incident after the close.
  bool may_have_late_alert(const Json& close) const {
    return std::ranges::any_of(truth_.list_events("attempt"), [&](const Json& attempt) {
      if (!is_alert_attempt(close, attempt)) return false;
      const double closed_s = close.at("request_s");
      if (attempt.at("status") != 0) return attempt.at("response_s") >= closed_s;
      return faults_.has_fault(truth_.get_manager(attempt), FaultEffect::kNotRunning,
                               closed_s - kRecoverySeconds, closed_s);
    });
  }

  void check_lifetime() const {
    const auto is_too_long = [](const RuleUpdate& update) {
      return update.expiry_s > update.time_s + kMaxRuleSeconds;
    };
    if (std::ranges::any_of(rule_.updates, is_too_long) ||
        overlaps_interval(times_, rule_.updates.back().time_s + kMaxRuleSeconds, kNever)) {
      add_violation(report_, "P3", "{} outlives a renewal by over {} s", name_, kMaxRuleSeconds);
    }
  }

  // A lease starts at its nonce's time, and the requester must use the nonce within kNonceSeconds.
  void check_extensions(Asn requester) const {
    TimeSet stopped_times = make_time_set();
    for (const NodeId& manager : list_managers(scenario_, requester)) {
      stopped_times &= faults_.get_fault_times(manager, FaultEffect::kNotRunning);
    }
    for (const RuleUpdate& update : rule_.updates) {
      constexpr double kFaultDelaySeconds = 1;  // A fault's event precedes its effect.
      const double nonce_s = update.expiry_s - kLeaseSeconds;
      if (covers_interval(stopped_times, nonce_s - kFaultDelaySeconds, nonce_s + kNonceSeconds)) {
        add_violation(report_, "P3", "{} was extended at {:.2f} s while no requester was running",
                      name_, update.time_s);
      }
    }
  }

  // Returns the times at which the rule matched legitimate `parts` that resemble a flood, or more
  // than its rate of traffic that handshakes do not show to be legitimate.
  TimeSet find_suspect_times(const Selection& parts) const {
    const Selection legitimate_parts = select_legitimate(parts);
    TimeSet times = merge_active_times(filter_parts(legitimate_parts, [&](const StreamPart& part) {
      return resembles_flood(truth_, part, rule_.filter.destination);
    }));
    const bool has_only_clients =
        rule_.filter.pattern.is_empty() &&
        faults_.get_fault_times(FaultEffect::kDisconnected).empty() &&
        std::ranges::all_of(legitimate_parts, [&](const StreamPart& part) {
          const FlowSpec& flow = part.get_flow();
          const Stream& stream = *part.stream;
          return flow.has_clients() && flow.has_visible_answers && flow.ack_loss_fraction == 0 &&
                 !list_probes(scenario_, stream, stream.path->hops.back().asn).empty();
        });
    return has_only_clients ? times : times + find_exceeded_times(parts);
  }

  TimeSet find_exceeded_times(const Selection& parts) const {
    TimeSet times;
    const CountSeries all_counts = sum_arrivals(parts);
    const double rate_pps =
        std::ranges::min(rule_.updates, {}, &RuleUpdate::own_rate_pps).own_rate_pps;
    for (int second = rule_.begin_s; second < std::min(rule_.end_s, scenario_.duration_s);
         ++second) {
      const double count = all_counts.get_count(second);
      if (count > 0 && count + compute_counting_error(count) > rate_pps) {
        times += TimeInterval(second, second + 1);
      }
    }
    return times;
  }

  // Legitimate traffic may keep a rule only in the band, where it could also get a new one.
  TimeSet find_needed_times() const {
    const Selection parts = truth_.get_traffic().select_packets(rule_.filter, rule_.side);
    TimeSet times = merge_active_times(select_floods(parts));
    if (is_source_keyed(rule_.filter)) return times;
    for (const auto& part : (find_suspect_times(parts) & times_) - times) {
      for (int second = std::floor(part.lower()); second < part.upper(); ++second) {
        const double to_s = std::min<double>(second + 1, part.upper());
        if (find_protection(truth_, rule_.side, rule_.filter, to_s) == nullptr) {
          times += make_time_set(second, to_s) & part;
        }
      }
    }
    const Prefix& destination = rule_.filter.destination;
    return times + find_override_times(truth_, rule_.side, destination, {"pinned"}) +
           (find_override_times(truth_, rule_.side, destination, {"ordered"}) &
            find_exceeded_times(parts));
  }

  void check_release_after_flood() const {
    TimeSet idle_times =
        (times_ - find_needed_times()) & faults_.get_uptime(rule_.side.get_probe());
    for (const Asn requester : requesters_) {
      idle_times &= faults_.find_order_times(requester, rule_.side.asn);
    }
    check_release(idle_times, kHoldSeconds + kOrderSeconds, "without a flood");
  }

  // The rule must not last for `deadline_s` of `times` in a row.
  void check_release(const TimeSet& times, double deadline_s, const char* condition) const {
    if (const auto start_s = find_window(times, deadline_s)) {
      add_violation(report_, "release", "{} stayed for {} s {}, from {:.2f} s", name_, deadline_s,
                    condition, *start_s);
    } else if (!times.empty() && times.rbegin()->upper() == scenario_.duration_s) {
      report_.unchecked.push_back({"release", fmt::format("{} is in force {}, from {:.2f} s", name_,
                                                          condition, times.rbegin()->lower())});
    }
  }

  // Returns the times after `close` at which no alert for the rule's destination is open.
  TimeSet find_closed_times(const Json& close) const {
    const double closed_s = close.at("response_s");
    const auto get_incident_id = [](const Json& event) { return event.at("body").value("id", ""); };
    TimeSet times = make_time_set(closed_s);
    for (const AlertSpec* alert : alerts_) {
      const Json* opening = truth_.find_acknowledgment("alert", *alert);
      const bool is_closed =
          opening != nullptr &&
          std::ranges::any_of(truth_.list_events("close"), [&](const Json& other) {
            return other.at("status") == 200 && other.at("response_s") <= closed_s &&
                   other.at("request_s") >= opening->at("response_s") &&
                   get_incident_id(other) == get_incident_id(*opening);
          });
      if (!is_closed) times -= make_time_set(alert->at_s);
    }
    return times;
  }

  void check_release_after_close(Asn requester, const Json& close,
                                 const TimeSet& closed_times) const {
    const double closed_s = close.at("response_s");
    check_release(times_ & closed_times & make_time_set(closed_s, closed_s + kCloseRetrySeconds) &
                      StoredChange(truth_, close).find_effective_times(faults_) &
                      faults_.find_order_times(requester, rule_.side.asn),
                  kOrderSeconds, "after its close");
  }

  // True if every replica lost `close` before the rule began, and the enforcer lost the tombstone
  // of the withdrawal at `withdrawn_s`. A tombstone does not cover a second incident that an
  // unacknowledged alert opened.
  bool is_close_lost(const Json& close, double withdrawn_s) const {
    if (StoredChange(truth_, close).has_copy(rule_.begin_s)) return false;
    return faults_.has_fault(get_enforcer(rule_.side.asn), FaultEffect::kDiskLost, withdrawn_s,
                             rule_.begin_s) ||
           std::ranges::any_of(truth_.list_events("attempt"),
                               std::bind_front(is_alert_attempt, std::cref(close)));
  }

  // A rule that replaces another one is installed before or together with that one's removal.
  void check_revival(const Json& close) const {
    constexpr double kReplacementSeconds = 0.1;
    for (const RuleInterval& earlier :
         is_source_keyed(rule_.filter) ? truth_.get_source_rules() : truth_.get_rules()) {
      if (earlier.is_removed && earlier.side == rule_.side &&
          get_owned_prefix(earlier.filter) == get_owned_prefix(rule_.filter) &&
          earlier.end_s >= close.at("request_s") &&
          earlier.end_s + kReplacementSeconds < rule_.begin_s &&
          !is_close_lost(close, earlier.end_s)) {
        add_violation(report_, "revival", "{} follows the close and a withdrawal at {:.2f} s",
                      name_, earlier.end_s);
      }
    }
  }

  const GroundTruth& truth_;
  const RuleInterval& rule_;
  Report& report_;
  const Scenario& scenario_ = truth_.get_scenario();
  const FaultTimeline& faults_ = truth_.get_faults();
  const TimeSet times_ = make_time_set(rule_.begin_s, std::min(rule_.end_s, scenario_.duration_s));
  const std::string name_ = format_rule(rule_);
  std::vector<const AlertSpec*> alerts_;  // Those that may have caused the rule.
  std::set<Asn> requesters_;
};

// Returns the times at which `revocation` must keep rules off its link.
TimeSet find_revocation_times(const GroundTruth& truth, const Json& revocation) {
  constexpr double kReportDelaySeconds = 1;  // The router's event may follow the response.
  const FaultTimeline& faults = truth.get_faults();
  const Asn asn = get_asn(revocation);
  const double revoked_s = revocation.at("response_s");
  const NetworkSpec& network = truth.get_scenario().get_network(asn);
  const TimeSet stored_times = StoredChange(truth, revocation).find_effective_times(faults);
  std::optional<double> start_s = revoked_s + kReportDelaySeconds;
  if (!revocation.at("body").value("applied", false)) {
    start_s = find_window(stored_times & faults.get_uptime(get_enforcer(asn)), kOrderSeconds);
    if (!start_s) return {};
    *start_s += kOrderSeconds;
  }
  double end_s =
      std::min(truth.find_approval_time(revocation),
               revoked_s + network.policy.value("revocation_hold_s", kRevocationHoldSeconds) -
                   kOrderSeconds);
  // After the enforcer lost its copy, the revocation holds while a replica has one. An incomplete
  // set of copies may be on the replica that is down.
  const double lost_s =
      find_next_start(faults.get_fault_times(get_enforcer(asn), FaultEffect::kDiskLost),
                      revocation.at("request_s"));
  if (lost_s < end_s) {
    const bool has_all_copies =
        revocation.at("body").value("copy_count", 0) >= network.manager_count;
    const bool has_copy = StoredChange(truth, revocation).has_copy(truth.get_scenario().duration_s);
    if (!has_all_copies || !has_copy) end_s = lost_s;
  }
  return make_time_set(*start_s, end_s);
}

void check_revocations(const GroundTruth& truth, Report& report) {
  for (const Json& event : truth.list_events("action")) {
    if (event.at("action") != "revoke" || event.at("status") != 200) continue;
    const TimeSet revoked_times = find_revocation_times(truth, event);
    for (const RuleInterval& rule : truth.get_rules()) {
      const TimeSet times = rule.get_times() & revoked_times;
      if (rule.side.asn != get_asn(event) || event.at("link") != rule.side.link ||
          !rule.filter.destination.overlaps(get_destination(event)) || times.empty() ||
          times.begin()->lower() > truth.get_scenario().duration_s) {
        continue;
      }
      add_violation(report, "revocation", "{} was in force at {:.2f} s, after its revocation",
                    format_rule(rule), times.begin()->lower());
    }
  }
}

void check_active_limits(const GroundTruth& truth, Report& report) {
  // The router and the client may be on hosts whose clocks differ slightly.
  constexpr double kHostSkewSeconds = 0.25;
  std::map<std::pair<LinkSide, Prefix>, double> install_times_s;
  for (const RuleInterval& rule : truth.get_rules()) {
    install_times_s.try_emplace({rule.side, rule.filter.destination}, rule.begin_s);
  }
  for (const Json& event : truth.list_events("incident")) {
    for (const Json& limit : event.at("body").at("limits")) {
      if (limit.at("state") != "active") continue;
      const auto entry = install_times_s.find({get_link_side(limit), get_destination(limit)});
      if (entry == install_times_s.end() || entry->second - kHostSkewSeconds > event.at("t_s")) {
        add_violation(report, "active", "a limit on {} was shown as active before its rule existed",
                      format_link_side(get_link_side(limit)));
      }
    }
  }
}

}  // namespace

void check_leases(const GroundTruth& truth, Report& report) {
  for (const RuleInterval& rule : truth.get_rules()) RuleChecker(truth, rule, report).check_rule();
  for (const RuleInterval& rule : truth.get_source_rules()) {
    // check_reflections() reports the others.
    if (is_source_keyed(rule.filter)) RuleChecker(truth, rule, report).check_rule();
  }
  check_revocations(truth, report);
  check_active_limits(truth, report);
}

}  // namespace bifrost::lab
