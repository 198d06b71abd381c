// L4: each entry that is due is named and limited in time, by rules that remove its flood, and
// stays limited while the flood lasts.
#include <algorithm>

#include "lab/report/allowance.h"
#include "lab/report/checks.h"
#include "lab/report/distinctions.h"
#include "lab/report/overrides.h"

namespace bifrost::lab {
namespace {

constexpr double kPollIntervalSeconds = 1;
// A flood lasts through a pause that its limit must outlast.
constexpr double kMaxPauseSeconds = kHoldSeconds - kOrderSeconds;

class ProgressChecker {
 public:
  // Requires `entry.side`.
  ProgressChecker(const GroundTruth& truth, const OpenIncident& incident, const FloodEntry& entry,
                  Report& report)
      : truth_(truth), incident_(incident), entry_(entry), report_(report) {
    for (const RuleInterval* rule : rules_) limited_times_ += rule->get_times();
  }

  void check_entry(EntryReport& result) const {
    const double start_s = std::max(incident_.sent_s, active_times_.begin()->lower());
    const double named_s = find_naming_time(result);
    if (named_s < kNever) {
      result.named_s = std::max(0.0, named_s - start_s);
      result.timeline_named_s =
          std::max(0.0, std::min(named_s, find_timeline_naming_time()) - start_s);
    }
    if (const TimeSet times = limited_times_ & make_time_set(start_s, incident_.end_s);
        !times.empty()) {
      result.limited_s = times.begin()->lower() - start_s;
    }
    if (entry_.is_ambiguous) return;
    const bool is_due = boost::icl::intersects(due_times_.retained, open_times_);
    result.is_in_band = !is_due && boost::icl::intersects(due_times_.sized, open_times_);
    if (!is_due) {
      result.exemption = result.is_in_band ? "band" : "minor";
      return;
    }
    const Outcome naming = check_naming(named_s);
    const Outcome limiting = check_limiting();
    check_rate();
    for (const auto& part : limited_times_) check_lapse(part.upper());
    const Outcome outcome = std::max(naming, limiting);
    const bool is_handled = result.named_s && result.limited_s;
    result.exemption = is_handled || outcome == Outcome::kBroken ? ""
                       : outcome == Outcome::kUnchecked          ? "unchecked"
                                                                 : explain_miss();
  }

 private:
  enum class Outcome { kMet, kUnchecked, kBroken };

  double find_naming_time(EntryReport& result) const {
    double named_s = kNever;
    for (const Json& event : truth_.list_events("incident", alert_)) {
      visit_listed_entries(event, [&](const Json& listed) {
        if (named_s < kNever || !is_named(listed) || get_link_side(listed) != side_) return;
        named_s = event.at("t_s");
        result.reported_share = listed.at("share");
      });
      if (named_s < kNever) break;
    }
    return named_s;
  }

  double find_timeline_naming_time() const {
    for (const Json& event : truth_.list_events("timeline", alert_)) {
      for (const Json& entry : event.at("entries")) {
        if (get_link_side(entry) == side_) return entry.at("named_s");
      }
    }
    return kNever;
  }

  // Returns the times at which the victim can sample the entry's packets and ask its probes.
  TimeSet find_reachable_times() const {
    const FaultTimeline& faults = truth_.get_outages();
    TimeSet times =
        open_times_ & incident_.driven_times & faults.get_any_manager_uptime(alert_.asn);
    for (const StreamPart& part : entry_.floods) {
      TimeSet sampled_times;
      if (alert_.samples) sampled_times = make_time_set(-kNever, alert_.samples->stop_s);
      for (const NodeId& probe : list_probes(scenario_, *part.stream, alert_.asn)) {
        sampled_times += faults.get_uptime(probe);
      }
      // A path that the victim never observes adds nothing to the evidence.
      if (!sampled_times.empty()) times &= sampled_times;
      for (const Hop& hop : part.stream->path->hops) times &= faults.get_router_uptime(hop.asn);
    }
    for (const NodeId& probe : entry_.required_probes) {
      times &= faults.get_uptime(probe) & faults.find_route_times(alert_.asn, probe.asn);
    }
    return times;
  }

  // `waiting` is an interval in which the entry is reachable and lacks its name or limit, and the
  // deadline runs from `start_s` within it.
  Outcome check_deadline(const TimeInterval& waiting, double start_s, double deadline_s,
                         const char* verb) const {
    if (start_s + deadline_s <= waiting.upper()) {
      add_violation(report_, "deadline", "{} was due from {:.2f} s, but not {} within {} s", name_,
                    start_s, verb, deadline_s);
      return Outcome::kBroken;
    }
    if (waiting.upper() < scenario_.duration_s) return Outcome::kMet;
    report_.unchecked.push_back(
        {"deadline", fmt::format("{} was due from {:.2f} s and is not {}; the deadline is {:.2f} s",
                                 name_, start_s, verb, start_s + deadline_s)});
    return Outcome::kUnchecked;
  }

  Outcome check_naming(double read_s) const {
    // The client sees a name up to a poll interval late. A rule that the router got within that
    // interval dates it better, because only a named entry is limited.
    const double named_s =
        std::min(read_s, find_next_start(limited_times_, read_s - kPollIntervalSeconds));
    for (const auto& waiting : find_reachable_times() - make_time_set(named_s)) {
      const TimeSet due_times = due_times_.retained & waiting;
      if (due_times.empty()) continue;
      const Outcome outcome =
          check_deadline(waiting, due_times.begin()->lower(), scenario_.name_deadline_s, "named");
      if (outcome != Outcome::kMet) return outcome;
    }
    return Outcome::kMet;
  }

  // True if a limit that is ordered from `time_s` on has a flood to remove.
  bool needs_limit(double time_s, const TimeInterval& waiting) const {
    const double named_s = time_s + scenario_.name_deadline_s;
    const bool lasts =
        named_s < waiting.upper()
            ? boost::icl::intersects(
                  active_times_,
                  make_time_set(named_s, std::min(waiting.upper(), time_s + kMaxPauseSeconds)))
            : overlaps_interval(active_times_, waiting.upper() - 1, waiting.upper());
    if (!lasts || allowance_.is_tolerated(time_s, time_s + scenario_.limit_deadline_s))
      return false;
    // A rule that had nothing to drop ends, and need not return.
    return !overlaps_interval(limited_times_, incident_.sent_s, time_s) ||
           offered_counts_.get_count(std::floor(time_s)) > allowance_.compute_max_pps(time_s);
  }

  // Of the managers and the enforcer of the entry's member.
  TimeSet find_disk_losses() const {
    const FaultTimeline& faults = truth_.get_faults();
    TimeSet times = faults.get_fault_times(get_enforcer(entry_.asn), FaultEffect::kDiskLost);
    for (const NodeId& manager : list_managers(scenario_, entry_.asn)) {
      times += faults.get_fault_times(manager, FaultEffect::kDiskLost);
    }
    return times;
  }

  // False if the `approval` event installed a rule that matches only another flood on the link.
  // This entry's deadline then runs only until a further lease awaits approval.
  bool approves_flood(const Json& approval) const {
    const auto is_approved = [&](const RuleInterval* rule) {
      return approval.at("request_s") <= rule->begin_s &&
             rule->begin_s <= approval.at("response_s");
    };
    const Selection floods =
        select_floods(truth_.get_traffic().select_packets(entry_.filter, side_));
    return std::ranges::any_of(truth_.list_rules(entry_.floods, alert_.destination), is_approved) ||
           std::ranges::none_of(truth_.list_rules(floods, alert_.destination), is_approved);
  }

  // Returns the first time from `approval` on at which the incident lists another lease for that
  // link and vector as `awaiting_approval`, or kNever.
  double find_further_request_time(const Json& approval) const {
    const auto is_further_request = [&](const Json& limit) {
      return limit.at("state") == "awaiting_approval" && get_link_side(limit) == side_ &&
             limit.at("vector") == approval.at("vector") && limit.at("id") != approval.at("lease");
    };
    for (const Json& event : truth_.list_events("incident", alert_)) {
      if (event.at("t_s") >= approval.at("request_s") &&
          std::ranges::any_of(event.at("body").at("limits"), is_further_request)) {
        return event.at("t_s");
      }
    }
    return kNever;
  }

  // Returns the times at which the member's policy may refuse the limit, or await its approval.
  TimeSet find_refused_times() const {
    const NetworkSpec& network = scenario_.get_network(entry_.asn);
    if (!may_refuse_limit(network, alert_.destination)) return {};
    TimeSet times = make_time_set();
    if (network.policy != Json{{"mode", "manual"}}) return times;
    for (const Json& event : truth_.list_events("action")) {
      if (event.at("action") == "approve" && event.at("status") == 200 &&
          event.at("request_s") >= incident_.sent_s && get_asn(event) == entry_.asn &&
          event.at("link") == side_.link && event.at("vector") == to_string(entry_.filter.vector) &&
          get_destination(event).contains(alert_.destination)) {
        double end_s = find_next_start(find_disk_losses(), event.at("request_s"));
        if (!approves_flood(event)) end_s = std::min(end_s, find_further_request_time(event));
        times -= make_time_set(event.at("response_s"), end_s);
      }
    }
    return times;
  }

  // A member grants no lease while a replica is down that may hold the only copy of a revocation:
  // one of the other disks was lost, and its enforcer has restarted, or has lost all managers since
  // that loss.
  TimeSet find_catch_up_times() const {
    const FaultTimeline& faults = truth_.get_faults();
    const TimeSet isolated_times = make_time_set() - (faults.get_uptime(get_enforcer(entry_.asn)) &
                                                      faults.get_any_manager_uptime(entry_.asn));
    const TimeSet disk_losses = find_disk_losses();
    TimeSet times;
    for (const auto& outage : make_time_set() - faults.get_all_managers_uptime(entry_.asn)) {
      const auto find_first_time = [&](const TimeSet& fault_times) {
        return find_next_start(
            fault_times & make_time_set(outage.lower() - kRecoverySeconds, outage.upper()),
            -kNever);
      };
      const double lost_s = find_first_time(disk_losses);
      const double restart_s = find_first_time(
          faults.get_fault_times(get_enforcer(entry_.asn), FaultEffect::kMemoryLost));
      const double start_s = std::min(std::max(lost_s, restart_s),
                                      find_first_time(isolated_times & make_time_set(lost_s)));
      times += make_time_set(start_s, outage.upper());
    }
    return times;
  }

  Outcome check_limiting() const {
    const TimeSet waiting_times = (find_reachable_times() & order_times_) - full_table_times_ -
                                  revoked_times_ - refused_times_ - find_catch_up_times() -
                                  limited_times_;
    for (const auto& waiting : waiting_times) {
      const auto start_s =
          find_first_second(due_times_.due & active_times_ & waiting,
                            [&](double time_s) { return needs_limit(time_s, waiting); });
      if (!start_s) continue;
      const Outcome outcome =
          check_deadline(waiting, *start_s, scenario_.limit_deadline_s, "limited");
      if (outcome != Outcome::kMet) return outcome;
    }
    return Outcome::kMet;
  }

  const char* explain_miss() const {
    if (!refused_times_.empty() || !revoked_times_.empty()) return "policy";
    if (boost::icl::intersects(full_table_times_, open_times_)) return "capacity";
    if (allowance_.is_tolerated(incident_.sent_s, incident_.end_s)) return "tolerated";
    return boost::icl::contains(find_reachable_times() & order_times_, open_times_) ? "short_flood"
                                                                                    : "unreachable";
  }

  // Returns the part of a mixed flood that copies legitimate traffic beside its other vectors, and
  // is not due because it does not raise the destination's traffic of that vector tenfold.
  double compute_copied_fraction() const {
    const StreamPart& flood = entry_.floods[0];
    std::map<Vector, CountSeries> legitimate_counts;
    for (const StreamPart& part : select_legitimate(incident_.packets)) {
      legitimate_counts[part.get_flow().vector].add_series(part.stream->scheduled, part.fraction);
    }
    // The history does not show the vectors of a few repeated packets.
    if (flood.get_flow().distinct_packet_count) return legitimate_counts.empty() ? 0 : 1;
    double sum = 0;
    for (const auto& [vector, counts] : legitimate_counts) {
      const double fraction =
          compute_match_fraction(*flood.stream, 0, {flood.get_flow().destination, vector});
      const double min_due_pps = kFloodPeakFactor * std::max(kMinPeakPps, counts.find_peak());
      if (fraction * offered_counts_.find_peak() < min_due_pps) sum += fraction;
    }
    return sum;
  }

  // A further flood may have other headers than the rules, so it counts from its own deadline.
  CountSeries sum_passed_counts(double due_fraction) const {
    CountSeries counts;
    for (const StreamPart& part : entry_.floods) {
      CountSeries part_counts;
      part_counts.add_series(sum_series({part}, &Stream::offered), due_fraction);
      part_counts.add_series(sum_drops({part}), -1);
      if (const double start_s = part.get_flow().start_s;
          overlaps_interval(limited_times_, -kNever, start_s)) {
        for (int second = std::floor(start_s); second < start_s + scenario_.limit_deadline_s + 1;
             ++second) {
          part_counts.add_count(second, -part_counts.get_count(second));
        }
      }
      counts.add_series(part_counts);
    }
    return counts;
  }

  size_t count_limited_vectors(double from_s, double to_s) const {
    std::set<Vector> vectors;
    for (const RuleInterval* rule : rules_) {
      if (rule->begin_s < to_s && rule->end_s > from_s) vectors.insert(rule->filter.vector);
    }
    return vectors.size();
  }

  // Measures what the router passed, so that patterns and classes count by their effect.
  void check_rate() const {
    if (has_restrictive_policy(scenario_.get_network(entry_.asn))) return;
    // Handshakes show only the SYNs of a flood that mixes all vectors.
    const bool is_mixed = entry_.filter.vector == wire::VECTOR_ANY;
    const TimeSet due_times = (is_mixed ? due_times_.rated : due_times_.due) & open_times_;
    if (due_times.empty()) return;
    const CountSeries passed_counts =
        sum_passed_counts(is_mixed ? 1 - compute_copied_fraction() : 1);
    const TimeSet times =
        (limited_times_ & find_reachable_times() & order_times_ &
         make_time_set(due_times.begin()->lower(), truth_.get_traffic().get_counted_end())) -
        full_table_times_ - revoked_times_ -
        find_operator_rate_times(truth_, side_, alert_.destination);
    for (const auto& part : times) {
      for (double from_s = std::ceil(part.lower()) + 1; from_s + kEvidenceSeconds <= part.upper();
           from_s += kEvidenceSeconds / 2) {
        const double to_s = from_s + kEvidenceSeconds;
        const double passed_pps = passed_counts.sum_counts(from_s, to_s) / kEvidenceSeconds;
        const size_t vector_count = is_mixed ? count_limited_vectors(from_s, to_s) : 1;
        const double max_pps = std::max(allowance_.compute_max_pps(from_s, vector_count),
                                        allowance_.compute_max_pps(to_s, vector_count));
        if (passed_pps <= max_pps) continue;
        return add_violation(
            report_, "rate",
            "{} passed {:.0f} pps of its flood from {:.2f} s; expected at most {:.0f}", name_,
            passed_pps, from_s, max_pps);
      }
    }
  }

  // True if the flood runs at `end_s`, or resumes after a short pause and before the next limit.
  bool is_flood_exposed(double end_s) const {
    const TimeSet earlier_times = active_times_ & make_time_set(-kNever, end_s);
    if (earlier_times.empty()) return false;
    const double until_s = std::min({earlier_times.rbegin()->upper() + kMaxPauseSeconds,
                                     find_next_start(limited_times_, end_s), incident_.end_s});
    return boost::icl::intersects(active_times_, make_time_set(end_s, until_s));
  }

  // A rule on the requests leaves so few replies that they need no rule of their own. The seconds
  // that no router has counted have the rate without that rule.
  bool has_only_few_replies(double from_s, double to_s) const {
    to_s = std::min<double>(to_s, truth_.get_traffic().get_counted_end());
    if (offered_counts_.sum_counts(from_s, to_s) >= kMinEntryPacketCount) return false;
    return std::ranges::all_of(entry_.floods, [&](const StreamPart& part) {
      return covers_interval(find_request_rule_times(part.get_flow()), from_s, to_s);
    });
  }

  // Returns the times at which a rule limited the requests that cause `replies`, if any do.
  TimeSet find_request_rule_times(const FlowSpec& replies) const {
    TimeSet times;
    for (const RuleInterval& rule : truth_.get_source_rules()) {
      for (const StreamPart& part : truth_.get_traffic().select_packets(rule.filter, rule.side)) {
        const auto& reflection = part.get_flow().reflection;
        if (reflection && &scenario_.flows[reflection->reply_flow_index] == &replies)
          times += rule.get_times();
      }
    }
    return times;
  }

  bool may_end(const RuleInterval& rule) const {
    const double end_s = rule.end_s;
    const double held_s = end_s - kMaxPauseSeconds;
    const double flood_count = offered_counts_.sum_counts(held_s, end_s);
    // It may belong to an incident that was closed before this alert.
    if (rule.begin_s < incident_.sent_s && has_earlier_close(rule)) return true;
    if (!overlaps_interval(due_times_.due, -kNever, end_s) ||
        flood_count < kMinEntryShare * incident_.flood_counts.sum_counts(held_s, end_s) ||
        offered_counts_.find_peak(held_s, end_s) <= rule.updates.back().rate_pps ||
        has_only_few_replies(held_s, end_s) ||
        overlaps_interval(revoked_times_, rule.begin_s, end_s) ||
        allowance_.is_tolerated(held_s, end_s)) {
      return true;
    }
    if (rule.is_removed) return overlaps_interval(full_table_times_, rule.begin_s, end_s);
    const TimeSet renewable_times = make_time_set(end_s - kLeaseSeconds + kRenewalSeconds, end_s) &
                                    order_times_ & incident_.driven_times;
    return !find_window(renewable_times, kOrderSeconds);
  }

  bool has_earlier_close(const RuleInterval& rule) const {
    return std::ranges::any_of(scenario_.alerts, [&](const AlertSpec& other) {
      return other.destination.overlaps(rule.filter.destination) && other.close_s &&
             *other.close_s <= rule.end_s && *other.close_s + kLeaseSeconds >= rule.end_s;
    });
  }

  void check_lapse(double end_s) const {
    if (!contains_time(open_times_, end_s) || !is_flood_exposed(end_s)) return;
    const RuleInterval& rule = **std::ranges::find(rules_, end_s, &RuleInterval::end_s);
    if (may_end(rule)) return;
    add_violation(report_, "gap", "{} lost its limit by {} at {:.2f} s, while the flood lasted",
                  name_, rule.is_removed ? "removal" : "expiry", end_s);
  }

  const GroundTruth& truth_;
  const OpenIncident& incident_;
  const FloodEntry& entry_;
  Report& report_;
  const Scenario& scenario_ = truth_.get_scenario();
  const AlertSpec& alert_ = incident_.alert;
  const LinkSide& side_ = *entry_.side;
  const std::string name_ = fmt::format("alert {}: {} on {} link {}", alert_.id,
                                        to_string(entry_.filter.vector), entry_.asn, entry_.link);
  const TimeSet open_times_ = make_time_set(incident_.sent_s, incident_.end_s);
  const TimeSet active_times_ = merge_active_times(entry_.floods);
  const CountSeries offered_counts_ = sum_series(entry_.floods, &Stream::offered);
  const DueTimes due_times_ = find_due_times(truth_, incident_, entry_);
  const TimeSet order_times_ = truth_.get_outages().find_order_times(alert_.asn, entry_.asn);
  const TimeSet full_table_times_ = truth_.find_full_table_times(entry_.asn);
  const TimeSet revoked_times_ = truth_.find_revoked_times(side_, alert_.destination) +
                                 find_override_times(truth_, side_, alert_.destination, {"lifted"});
  const TimeSet refused_times_ = find_refused_times();
  const Allowance allowance_{truth_, incident_, entry_, due_times_, order_times_};
  const std::vector<const RuleInterval*> rules_ =
      truth_.list_rules(entry_.floods, alert_.destination);
  TimeSet limited_times_;
};

}  // namespace

EntryReport check_progress(const GroundTruth& truth, const OpenIncident& incident,
                           const FloodEntry& entry, Report& report) {
  const double from_s = incident.sent_s - kRetentionSeconds;
  const CountSeries counts = sum_series(entry.floods, &Stream::scheduled);
  const double flood_count = incident.flood_counts.sum_counts(from_s, incident.end_s);
  EntryReport result{
      .asn = entry.asn,
      .link = entry.link,
      .vector = entry.filter.vector,
      .share = counts.sum_counts(from_s, incident.end_s) / std::max(1.0, flood_count),
      .pps = counts.find_peak(from_s, incident.end_s),
      .exemption = "unprobed"};
  if (entry.side) ProgressChecker(truth, incident, entry, report).check_entry(result);
  return result;
}

}  // namespace bifrost::lab
