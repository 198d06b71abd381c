// The main job: each reachable entry with 1% of a flood or more is named and limited in time, also
// if it starts after the alert, and stays limited while its flood lasts.
#include <algorithm>

#include "lab/report/checks.h"
#include "lab/report/flood_entries.h"
#include "lab/report/stored_change.h"

namespace bifrost::lab {
namespace {

constexpr double kPollIntervalSeconds = 1;
// A restarted probe needs this long to start and to record a whole second on its disk.
constexpr double kMinHistorySeconds = 3;

// An acknowledged alert.
struct OpenIncident {
  const AlertSpec& alert;
  double sent_s = 0;
  double end_s = 0;      // The first close that may apply to it, or the scenario's end.
  TimeSet driven_times;  // When some replica of the victim can work on it.
};

class EntryChecker {
 public:
  EntryChecker(const GroundTruth& truth, const OpenIncident& incident, const FloodEntry& entry,
               Report& report)
      : truth_(truth), incident_(incident), entry_(entry), report_(report) {
    for (const LinkSide& side : entry.sides) {
      for (const FlowSpec* flood : entry.floods) {
        limited_times_ += truth.find_limited_times(side, *flood, alert_.destination);
      }
    }
    limited_times_ &= make_time_set(start_s_);
  }

  EntryReport check_entry() const {
    EntryReport result{entry_.asn, entry_.link, entry_.share, entry_.pps};
    measure_times(result);
    const bool is_handled = result.named_s && result.limited_s;
    if (entry_.is_minor) {
      result.exemption = "minor";
    } else if (entry_.sides.empty() || entry_.is_ambiguous) {
      result.exemption = "unprobed";
    } else {
      check_continuity();
      check_hold();
      if (check_deadlines(result) && !is_handled) result.exemption = explain_miss();
    }
    return result;
  }

 private:
  EventList list_named_entries(const Json& incident) const {
    EventList entries(incident.at("ingress").begin(), incident.at("ingress").end());
    if (entry_.may_appear_as_reentry) {
      entries.insert(entries.end(), incident.at("reentries").begin(),
                     incident.at("reentries").end());
    }
    return entries;
  }

  void measure_times(EntryReport& result) const {
    if (!limited_times_.empty()) result.limited_s = limited_times_.begin()->lower() - start_s_;
    for (const Json& event : truth_.list_events("incident", alert_)) {
      for (const Json& ingress : list_named_entries(event.at("body"))) {
        if (get_asn(ingress) != entry_.asn || !entry_.sides.contains(get_link_side(ingress)))
          continue;
        result.named_s = event.at("t_s").get<double>() - start_s_;
        result.reported_share = ingress.at("share");
        return;
      }
    }
  }

  // Returns the times at which `probe` can report a rate from before `flood` started.
  TimeSet find_history_times(const NodeId& probe, const FlowSpec& flood) const {
    const TimeSet disk_losses = faults_.get_fault_times(probe, FaultEffect::kDiskLost);
    TimeSet times;
    for (const auto& part : make_time_set(-scenario_.warm_up_s, flood.start_s) -
                                faults_.get_fault_times(probe, FaultEffect::kNotRunning)) {
      const bool follows_fault = part.lower() > -scenario_.warm_up_s;
      if (follows_fault && part.upper() - part.lower() < kMinHistorySeconds) continue;
      times += make_time_set(part.upper(), find_next_start(disk_losses, part.lower()));
    }
    return times & faults_.get_uptime(probe) & faults_.find_route_times(alert_.asn, probe.asn);
  }

  // Returns the times at which the flood can be told from steady legitimate traffic under a false
  // alert. That takes the alert's observed_pps or an earlier rate from a probe on the entry's
  // paths.
  TimeSet find_recognizable_times() const {
    if (alert_.request_body.contains("observed_pps")) return make_time_set();
    TimeSet times;
    for (const FlowSpec* flood : entry_.floods) {
      // An entry that carries most of the flood is due once any entry shows that there is one.
      const bool is_dominant = entry_.share > 0.5;
      for (const NodeId& probe :
           is_dominant ? list_path_probes(scenario_, *flood) : entry_.path_probes)
        times += find_history_times(probe, *flood);
    }
    const auto contact_s = find_window(times & incident_.driven_times, kRecoverySeconds);
    return times + make_time_set(contact_s.value_or(kNever));
  }

  // True if the victim may ask the entry's own probe for samples.
  bool can_sample_entry() const {
    const auto shares_destination = [&](const NetworkSpec& network) {
      return network.asn != alert_.asn &&
             std::ranges::any_of(network.prefixes, [&](const Prefix& prefix) {
               return prefix.overlaps(alert_.destination);
             });
    };
    return !has_policy_value(scenario_.get_network(entry_.asn).policy, "share_samples", false) &&
           (entry_.asn == alert_.asn ||
            std::ranges::none_of(scenario_.networks, shares_destination));
  }

  // Returns the times at which a limit further downstream leaves too few samples of the entry.
  TimeSet find_hidden_times() const {
    TimeSet times;
    if (can_sample_entry()) return times;
    for (const LinkSide& side : entry_.downstream_sides) {
      const bool is_fallback =
          side.direction == "in" && !side.link.empty() && !scenario_.get_link(side.link).is_edge();
      if (is_fallback) continue;  // It must give way to a limit at the entry.
      times += truth_.find_limited_times(side, **entry_.floods.begin(), alert_.destination);
    }
    return times;
  }

  // Returns the times at which the victim can sample the entry's packets and ask its probes.
  TimeSet find_traceable_times() const {
    TimeSet times;
    if (alert_.samples) times = make_time_set(-kNever, alert_.samples->stop_s);
    for (const NodeId& probe : entry_.victim_probes) times += faults_.get_uptime(probe);
    for (const NodeId& probe : entry_.required_probes) {
      times &= faults_.get_uptime(probe) & faults_.find_route_times(alert_.asn, probe.asn);
    }
    for (const LinkSide& side : entry_.sides) {
      if (!entry_.needs_baseline) continue;
      for (const FlowSpec* flood : entry_.floods)
        times &= find_history_times(side.get_probe(), *flood);
    }
    times -= find_hidden_times();
    for (const Asn asn : entry_.path_networks) times &= faults_.get_router_uptime(asn);
    return times & make_time_set(start_s_, stop_s_) & incident_.driven_times &
           find_recognizable_times();
  }

  // The client sees a name up to a poll interval late. A rule that the router got within that
  // interval dates it better, because only a named entry is limited.
  double find_naming_time(const EntryReport& result) const {
    if (!result.named_s) return kNever;
    const double read_s = start_s_ + *result.named_s;
    return std::min(read_s, find_next_start(limited_times_, read_s - kPollIntervalSeconds));
  }

  // A deadline is missed if the entry is reachable for that long without interruption. Where the
  // flood ends before limit_deadline_s, a limit is still due after name_deadline_s.
  bool check_deadlines(const EntryReport& result) const {
    const TimeSet traceable_times = find_traceable_times();
    const auto unnamed_s = find_window(traceable_times - make_time_set(find_naming_time(result)),
                                       scenario_.name_deadline_s);
    const TimeSet unlimited_times =
        (traceable_times & order_times_) - full_table_times_ - limited_times_;
    auto unlimited_s = find_window(unlimited_times, scenario_.limit_deadline_s);
    if (const double last_s = stop_s_ - scenario_.name_deadline_s;
        !unlimited_s && !overlaps_interval(limited_times_, stop_s_, kNever) &&
        boost::icl::contains(unlimited_times, make_time_set(last_s, stop_s_))) {
      unlimited_s = last_s;
    }
    if (may_refuse_) unlimited_s.reset();
    for (const auto& [verb, from_s] : {std::pair("named", unnamed_s), {"limited", unlimited_s}}) {
      if (!from_s) continue;
      add_violation(report_, "deadline", "{} was reachable from {:.2f} s, but not {} in time",
                    name_, *from_s, verb);
    }
    return !unnamed_s && !unlimited_s;
  }

  const char* explain_miss() const {
    if (may_refuse_) return "policy";
    if (stop_s_ - start_s_ < scenario_.name_deadline_s) return "short_flood";
    return overlaps_interval(full_table_times_, start_s_, stop_s_) ? "capacity" : "unreachable";
  }

  // A limit may end during its flood only to free capacity, or because no renewal could reach it.
  void check_continuity() const {
    for (const RuleInterval& rule : truth_.get_rules()) {
      const auto is_ended_by_rule = [&](const auto& part) { return part.upper() == rule.end_s; };
      if (rule.end_s >= stop_s_ || !entry_.sides.contains(rule.side) ||
          !rule.destination.overlaps(alert_.destination) ||
          std::ranges::none_of(limited_times_, is_ended_by_rule)) {
        continue;
      }
      const TimeSet renewable_times =
          make_time_set(rule.end_s - kLeaseSeconds + kRenewalSeconds, rule.end_s) & order_times_ &
          incident_.driven_times;
      if (rule.is_removed ? !overlaps_interval(full_table_times_, start_s_, rule.end_s)
                          : find_window(renewable_times, kOrderSeconds).has_value()) {
        add_violation(report_, "gap", "{} lost its limit by {} at {:.2f} s, during the flood",
                      name_, rule.is_removed ? "removal" : "expiry", rule.end_s);
      }
    }
  }

  // A limit outlasts its flood, so that it covers the next pulse.
  void check_hold() const {
    if (!boost::icl::contains(limited_times_, stop_s_)) return;
    const double end_s = limited_times_.find(stop_s_)->upper();
    const bool is_removed = std::ranges::any_of(truth_.get_rules(), [&](const RuleInterval& rule) {
      return rule.is_removed && rule.end_s == end_s && entry_.sides.contains(rule.side);
    });
    if (is_removed && end_s < std::min(incident_.end_s, stop_s_ + kHoldSeconds - kOrderSeconds) &&
        !overlaps_interval(full_table_times_, start_s_, end_s)) {
      add_violation(report_, "gap", "{} lost its limit at {:.2f} s, only {:.2f} s after the flood",
                    name_, end_s, end_s - stop_s_);
    }
  }

  const GroundTruth& truth_;
  const OpenIncident& incident_;
  const FloodEntry& entry_;
  Report& report_;
  const Scenario& scenario_ = truth_.get_scenario();
  const FaultTimeline& faults_ = truth_.get_faults();
  const AlertSpec& alert_ = incident_.alert;
  const std::string name_ = fmt::format("alert {}: {} link {}", alert_.id, entry_.asn, entry_.link);
  const double start_s_ = std::max(incident_.sent_s, entry_.start_s);
  const double stop_s_ = std::min(incident_.end_s, entry_.stop_s);
  const TimeSet order_times_ = faults_.find_order_times(alert_.asn, entry_.asn);
  const TimeSet full_table_times_ = truth_.find_full_table_times(entry_.asn);
  const bool may_refuse_ = may_refuse_limit(scenario_.get_network(entry_.asn), alert_.destination);
  TimeSet limited_times_;
};

class IncidentChecker {
 public:
  IncidentChecker(const GroundTruth& truth, const AlertSpec& alert, const Json& event,
                  Report& report)
      : truth_(truth),
        alert_(alert),
        event_(event),
        report_(report),
        result_{alert.id, alert.asn, alert.destination, event.at("status"), event.at("t_s")} {}

  IncidentReport check_incident() {
    check_status();
    if (result_.status / 100 != 2) return result_;
    const OpenIncident incident = describe_incident();
    const std::map<Asn, int> hop_counts = scenario_.count_hops(alert_.asn);
    for (const FloodEntry& entry : list_flood_entries(truth_, alert_, result_.sent_s)) {
      result_.entries.push_back(EntryChecker(truth_, incident, entry, report_).check_entry());
      if (!result_.entries.back().exemption.empty()) continue;
      result_.propagation_delay_s = std::max(
          result_.propagation_delay_s, hop_counts.at(entry.asn) * scenario_.round_trip_ms / 2000);
    }
    check_later_entries(incident);
    std::ranges::stable_sort(result_.entries, std::greater(), &EntryReport::share);
    result_.named_s = find_last_time(&EntryReport::named_s);
    result_.limited_s = find_last_time(&EntryReport::limited_s);
    measure_rates(incident.end_s);
    return result_;
  }

 private:
  // Returns the times from the first attempt until `to_s` at which a replica was up.
  TimeSet find_available_times(double to_s) const {
    return make_time_set(result_.sent_s, to_s) &
           truth_.get_faults().get_any_manager_uptime(alert_.asn);
  }

  void check_status() const {
    const bool is_excused =
        (result_.status == 0 || result_.status == 503) &&
        !covers_interval(find_available_times(kNever), result_.sent_s, event_.at("response_s")) &&
        !find_window(find_available_times(event_.at("response_s")), kOrderSeconds);
    const bool is_expected = may_protect(scenario_.get_network(alert_.asn), alert_.destination)
                                 ? result_.status / 100 == 2
                                 : result_.status == 403;
    if (!is_expected && !is_excused) {
      add_violation(report_, "alert", "alert {}: unexpected status {}", alert_.id, result_.status);
    }
  }

  OpenIncident describe_incident() const {
    OpenIncident incident{alert_, result_.sent_s, scenario_.duration_s,
                          find_available_times(event_.at("request_s")) +
                              StoredChange(truth_, event_).find_effective_times()};
    for (const AlertSpec& other : scenario_.alerts) {
      if (other.close_s && other.asn == alert_.asn &&
          other.destination.overlaps(alert_.destination) &&
          (&other == &alert_ || *other.close_s >= alert_.at_s)) {
        incident.end_s = std::min(incident.end_s, *other.close_s);
      }
    }
    return incident;
  }

  // Checks each entry that starts after the alert, or that grows until it is no longer minor.
  void check_later_entries(const OpenIncident& incident) const {
    for (const FlowSpec& flow : scenario_.flows) {
      if (flow.start_s <= incident.sent_s || !flow.destination.overlaps(alert_.destination))
        continue;
      std::set<std::string> minor_links;
      for (const FloodEntry& entry :
           list_flood_entries(truth_, alert_, std::nextafter(flow.start_s, 0))) {
        if (entry.is_minor) minor_links.insert(entry.link);
      }
      for (FloodEntry& entry : list_flood_entries(truth_, alert_, flow.start_s)) {
        if (entry.start_s != flow.start_s && !minor_links.contains(entry.link)) continue;
        entry.start_s = flow.start_s;
        EntryChecker(truth_, incident, entry, report_).check_entry();
      }
    }
  }

  std::optional<double> find_last_time(std::optional<double> EntryReport::* field) const {
    std::optional<double> last_s;
    for (const EntryReport& entry : result_.entries) {
      if (!entry.exemption.empty()) continue;
      if (!(entry.*field)) return std::nullopt;
      last_s = std::max(last_s, entry.*field);
    }
    return last_s;
  }

  // Returns the delivered rate, and the lost fraction if any traffic was offered.
  std::pair<std::optional<double>, std::optional<double>> measure_flows(
      const std::vector<const FlowSpec*>& flows, double from_s, double to_s) const {
    double offered_pps = 0;
    double delivered_pps = 0;
    for (const FlowSpec* flow : flows) {
      const auto pps = truth_.measure_delivered_pps(*flow, from_s, std::min(to_s, flow->stop_s));
      if (!pps) continue;
      offered_pps += flow->pps;
      delivered_pps += *pps;
    }
    if (offered_pps == 0) return {};
    return {delivered_pps, std::max(0.0, 1 - delivered_pps / offered_pps)};
  }

  void measure_rates(double stop_s) {
    const auto floods = list_flows(truth_, alert_, /*is_attack=*/true, result_.sent_s);
    const auto legitimate_flows = list_flows(truth_, alert_, /*is_attack=*/false, result_.sent_s);
    for (const FlowSpec* flood : floods) stop_s = std::min(stop_s, flood->stop_s);
    std::vector<const FlowSpec*> flows = floods;
    flows.insert(flows.end(), legitimate_flows.begin(), legitimate_flows.end());
    const double before_s = std::floor(result_.sent_s);
    result_.delivered_before_pps = measure_flows(flows, before_s - 1, before_s).first;
    if (!result_.limited_s) return;
    const double after_s = result_.sent_s + *result_.limited_s + 1;
    result_.delivered_after_pps = measure_flows(flows, after_s, stop_s).first;
    result_.flood_removed_fraction = measure_flows(floods, after_s, stop_s).second;
    result_.legitimate_lost_fraction = measure_flows(legitimate_flows, after_s, stop_s).second;
  }

  const GroundTruth& truth_;
  const AlertSpec& alert_;
  const Json& event_;
  Report& report_;
  const Scenario& scenario_ = truth_.get_scenario();
  IncidentReport result_;
};

}  // namespace

void check_incidents(const GroundTruth& truth, Report& report) {
  for (const AlertSpec& alert : truth.get_scenario().alerts) {
    if (const EventList& events = truth.list_events("alert", alert); !events.empty()) {
      report.incidents.push_back(IncidentChecker(truth, alert, events[0], report).check_incident());
    } else if (alert.at_s <= truth.get_scenario().duration_s) {
      add_violation(report, "lab", "the history lacks alert {}", alert.id);
    }
  }
}

}  // namespace bifrost::lab
