// P3 and the other ways in which a limit ends: no rule outlives its requester, its flood or its
// incident, and none returns after a close.
#include <algorithm>

#include "lab/report/checks.h"
#include "lab/report/stored_change.h"

namespace bifrost::lab {
namespace {

// True if the "attempt" event is an unacknowledged alert at the member that received `close`.
bool is_alert_attempt(const Json& close, const Json& attempt) {
  return attempt.at("path") == "/v1/incidents" && get_asn(attempt) == get_asn(close);
}

bool has_unprobed_exit(const Scenario& scenario, std::span<const Hop> hops) {
  return std::ranges::any_of(hops, [&](const Hop& hop) {
    return scenario.get_link(hop.outbound_link).is_edge() &&
           !scenario.has_probe(hop.asn, hop.outbound_link);
  });
}

class RuleChecker {
 public:
  RuleChecker(const GroundTruth& truth, const RuleInterval& rule, Report& report)
      : truth_(truth), rule_(rule), report_(report) {
    for (const AlertSpec& alert : scenario_.alerts) {
      if (!alert.destination.overlaps(rule.destination)) continue;
      alerts_.push_back(&alert);
      requesters_.insert(alert.asn);
    }
  }

  void check_rule() const {
    check_lifetime();
    // A history does not show which of several members' leases keeps a shared rule in force.
    if (requesters_.size() != 1) return;
    const Asn requester = *requesters_.begin();
    check_extensions(requester);
    check_release_after_flood(requester);
    if (alerts_.size() > 1 || !scenario_.get_network(requester).detector.is_null()) return;
    if (const Json* close = truth_.find_acknowledgment("close", *alerts_[0]);
        close != nullptr && !may_have_late_alert(*close)) {
      check_release_after_close(requester, *close);
      check_revival(*close);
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

  // Returns the times at which a flood reached the rule without passing a limit at another entry.
  TimeSet find_flooded_times() const {
    TimeSet times;
    for (const FlowSpec& flow : scenario_.flows) {
      if (!flow.is_attack || !does_flow_overlap(flow, rule_.destination, rule_.vector)) continue;
      for (const PathSpec& path : flow.paths) {
        const auto has_rule = [&](const Hop& hop) {
          return hop.asn == rule_.side.asn && std::ranges::count(list_link_sides(hop), rule_.side);
        };
        const auto rule_hop = std::ranges::find_if(path.hops, has_rule);
        if (rule_hop == path.hops.end()) continue;
        // Nothing tells repeated packets that left unobserved from copies that enter here first.
        const bool resembles_entry = flow.distinct_packet_count &&
                                     has_unprobed_exit(scenario_, {path.hops.begin(), rule_hop});
        TimeSet path_times = make_time_set(flow.start_s, flow.stop_s);
        const auto entry = find_entry_side(scenario_, path.hops[0]);
        if (entry && entry != rule_.side && !resembles_entry) {
          path_times -= truth_.find_limited_times(*entry, flow, rule_.destination);
        }
        times += path_times;
      }
    }
    return times;
  }

  // A takeover restarts the hold time: the new driver cannot rule out a pulse just before it.
  void check_release_after_flood(Asn requester) const {
    const TimeSet idle_times =
        (times_ - find_flooded_times() - faults_.find_takeover_times(requester)) &
        faults_.find_order_times(requester, rule_.side.asn) &
        faults_.get_uptime(rule_.side.get_probe());
    if (const auto start_s = find_window(idle_times, kHoldSeconds + kOrderSeconds)) {
      add_violation(report_, "release", "{} stayed for {} s without a flood, from {:.2f} s", name_,
                    kHoldSeconds + kOrderSeconds, *start_s);
    }
  }

  void check_release_after_close(Asn requester, const Json& close) const {
    const double closed_s = close.at("response_s");
    const TimeSet closed_times = times_ & make_time_set(closed_s, closed_s + kCloseRetrySeconds) &
                                 StoredChange(truth_, close).find_effective_times() &
                                 faults_.find_order_times(requester, rule_.side.asn);
    if (const auto start_s = find_window(closed_times, kOrderSeconds)) {
      add_violation(report_, "release", "{} stayed for {} s after its close, from {:.2f} s", name_,
                    kOrderSeconds, *start_s);
    }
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
    for (const RuleInterval& earlier : truth_.get_rules()) {
      if (earlier.is_removed && earlier.side == rule_.side &&
          earlier.destination == rule_.destination && earlier.end_s >= close.at("request_s") &&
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
  const std::string name_ = fmt::format("the rule of {:.2f} s for {} on {}", rule_.begin_s,
                                        rule_.destination, format_link_side(rule_.side));
  std::vector<const AlertSpec*> alerts_;  // Those that may have caused the rule.
  std::set<Asn> requesters_;
};

void check_active_limits(const GroundTruth& truth, Report& report) {
  // The router and the client may be on hosts whose clocks differ slightly.
  constexpr double kHostSkewSeconds = 0.25;
  std::map<std::pair<LinkSide, Prefix>, double> install_times_s;
  for (const RuleInterval& rule : truth.get_rules()) {
    install_times_s.try_emplace({rule.side, rule.destination}, rule.begin_s);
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
  check_active_limits(truth, report);
}

}  // namespace bifrost::lab
