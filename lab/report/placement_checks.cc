// P2: only links on which a flood enters are named or limited, on enough evidence, for a member
// that may protect the destination, and at a rate that follows from the link's baseline.
#include <algorithm>

#include "lab/report/checks.h"
#include "lab/report/flood_entries.h"

namespace bifrost::lab {
namespace {

// After this long, a fault has left the evidence window and another round has run.
constexpr double kMaxFaultAgeSeconds =
    kRecoverySeconds + kEvidenceSeconds + kMaxRoundIntervalSeconds;

// What a link side is to a flood. A later value justifies more than an earlier one.
enum class Position { kInnocent, kTransit, kReentry, kEntry };

// True if, shortly before `time_s`, something may have kept the packets from being followed through
// `hops` or limited at the first one.
bool may_be_obscured(const GroundTruth& truth, std::span<const Hop> hops, Asn victim,
                     double time_s) {
  const Scenario& scenario = truth.get_scenario();
  const FaultTimeline& faults = truth.get_faults();
  TimeSet times = faults.get_all_managers_uptime(victim) - truth.find_full_table_times(hops[0].asn);
  for (const Hop& hop : hops) {
    times &= faults.find_order_times(victim, hop.asn) & faults.get_all_managers_uptime(hop.asn);
    for (const LinkSide& side : list_link_sides(hop)) {
      if (!scenario.has_probe(side.asn, side.link)) return true;
      times &= faults.get_uptime(side.get_probe());
    }
  }
  return has_restrictive_policy(scenario.get_network(hops[0].asn)) ||
         !covers_interval(times, time_s - kMaxFaultAgeSeconds, time_s);
}

Position find_position(const GroundTruth& truth, const PathSpec& path, const LinkSide& side,
                       double time_s) {
  const Scenario& scenario = truth.get_scenario();
  Position position = Position::kInnocent;
  for (size_t index = 0; index < path.hops.size(); ++index) {
    const Hop& hop = path.hops[index];
    if (hop.asn != side.asn) continue;
    if (index > 0 && !scenario.get_link(hop.inbound_link).is_edge()) {
      if (side == list_link_sides(hop)[0]) position = std::max(position, Position::kTransit);
    } else if (find_entry_side(scenario, hop) == side) {
      const auto upstream_hops = std::span(path.hops).first(index);
      if (index == 0 || may_be_obscured(truth, upstream_hops, path.hops.back().asn, time_s)) {
        return Position::kEntry;
      }
      position = Position::kReentry;
    }
  }
  return position;
}

// Considers the floods that have started by `time_s`.
Position find_position(const GroundTruth& truth, const LinkSide& side, const Prefix& destination,
                       Vector vector, double time_s) {
  Position position = Position::kInnocent;
  for (const FlowSpec& flow : truth.get_scenario().flows) {
    if (!flow.is_attack || flow.start_s > time_s) continue;
    if (!does_flow_overlap(flow, destination, vector)) continue;
    for (const PathSpec& path : flow.paths) {
      position = std::max(position, find_position(truth, path, side, time_s));
    }
    if (position == Position::kReentry && has_ambiguous_reentry(truth.get_scenario(), flow)) {
      return Position::kEntry;
    }
  }
  return position;
}

const char* describe_position(Position position) {
  return position == Position::kReentry   ? "only reenters"
         : position == Position::kTransit ? "is only in transit"
                                          : "does not enter";
}

// True if a flood reaches `rule` from an unlimited first entry that the flood test may spare.
bool has_minor_first_entry(const GroundTruth& truth, const RuleInterval& rule) {
  constexpr double kDecisionSeconds = 1;  // From the requester's decision to the installation.
  const double decided_s = rule.begin_s - kDecisionSeconds;
  const Scenario& scenario = truth.get_scenario();
  for (const FlowSpec& flood : scenario.flows) {
    if (!flood.is_attack || !does_flow_overlap(flood, rule.destination, rule.vector)) continue;
    const auto is_limited = [&](const LinkSide& side) {
      return covers_interval(truth.find_limited_times(side, flood, rule.destination), decided_s,
                             rule.begin_s);
    };
    const double flooded_s = std::min(decided_s, std::nextafter(flood.stop_s, 0));
    for (const AlertSpec& alert : scenario.alerts) {
      for (const FloodEntry& entry : list_flood_entries(truth, alert, flooded_s)) {
        if (entry.is_minor && entry.floods.contains(&flood) &&
            entry.downstream_sides.contains(rule.side) &&
            std::ranges::none_of(entry.sides, is_limited)) {
          return true;
        }
      }
    }
  }
  return false;
}

void check_rule_position(const GroundTruth& truth, const RuleInterval& rule, Report& report) {
  const Position position =
      find_position(truth, rule.side, rule.destination, rule.vector, rule.begin_s);
  const Json& policy = truth.get_scenario().get_network(rule.side.asn).policy;
  if (position == Position::kEntry ||
      (position == Position::kTransit && has_policy_value(policy, "allow_fallback", true)) ||
      (position == Position::kReentry && has_minor_first_entry(truth, rule))) {
    return;
  }
  ++report.innocent_limit_count;
  add_violation(report, "P2", "{} was limited at {:.2f} s, but the flood to {} {} there",
                format_link_side(rule.side), rule.begin_s, rule.destination,
                describe_position(position));
}

void check_rule_authority(const Scenario& scenario, const RuleInterval& rule, Report& report) {
  const auto is_requested_by_alert = [&](const AlertSpec& alert) {
    return alert.at_s <= rule.begin_s && alert.destination.overlaps(rule.destination) &&
           may_protect(scenario.get_network(alert.asn), rule.destination);
  };
  const auto is_requested_by_detector = [&](const NetworkSpec& network) {
    return !network.detector.is_null() && may_protect(network, rule.destination);
  };
  if (std::ranges::none_of(scenario.alerts, is_requested_by_alert) &&
      std::ranges::none_of(scenario.networks, is_requested_by_detector)) {
    add_violation(report, "authority", "{} limited {} without an alert from its member",
                  format_link_side(rule.side), rule.destination);
  }
}

// The baseline and the peak are estimates, so each counts twice.
double compute_max_rate(const GroundTruth& truth, const RuleInterval& rule) {
  const Scenario& scenario = truth.get_scenario();
  constexpr double kToleratedShare = 0.005;
  constexpr double kCountingErrorPps = 10;
  double pps = 0;
  for (const FlowSpec& flow : scenario.flows) {
    if (!does_flow_overlap(flow, rule.destination, rule.vector)) continue;
    pps += kToleratedShare * flow.pps;
    if (flow.is_attack && !resembles_baseline(truth, flow)) continue;
    for (const PathSpec& path : flow.paths) {
      for (const Hop& hop : path.hops) {
        pps += std::ranges::count(list_link_sides(hop), rule.side) * path.share * flow.pps;
      }
    }
  }
  for (const AlertSpec& alert : scenario.alerts) {
    if (!alert.destination.overlaps(rule.destination)) continue;
    pps += alert.request_body.value("tolerated_pps", 0.0);
  }
  return std::max(2 * pps + kCountingErrorPps, scenario.get_min_rate_pps());
}

void check_rule_rate(const GroundTruth& truth, const RuleInterval& rule, Report& report) {
  const Scenario& scenario = truth.get_scenario();
  const auto [lowest, highest] = std::ranges::minmax(rule.updates, {}, &RuleUpdate::rate_pps);
  const double max_pps = has_restrictive_policy(scenario.get_network(rule.side.asn))
                             ? highest.rate_pps
                             : compute_max_rate(truth, rule);
  for (const RuleUpdate& update : {lowest, highest}) {
    if (update.rate_pps >= 1 && update.rate_pps <= max_pps) continue;
    add_violation(report, "rate", "{} was limited to {} pps at {:.2f} s; expected 1 to {:.0f} pps",
                  format_link_side(rule.side), update.rate_pps, update.time_s, max_pps);
  }
}

// Returns the time after which the incident of `event` got no more samples of a flood through
// `side`: its close, or the end of the last such flood.
double find_last_sample_time(const Scenario& scenario, const Json& event, const LinkSide& side) {
  const Json& incident = event.at("body");
  double time_s = -kNever;
  for (const FlowSpec& flow : scenario.flows) {
    if (flow.is_attack && flow.destination.overlaps(get_destination(incident)) &&
        list_path_probes(scenario, flow).contains(side.get_probe())) {
      time_s = std::max(time_s, flow.stop_s);
    }
  }
  const auto alert = std::ranges::find(scenario.alerts, event.value("alert", ""), &AlertSpec::id);
  if (alert == scenario.alerts.end() || incident.value("state", "") != "closed") return time_s;
  return std::min(time_s, alert->close_s.value_or(kNever));
}

void check_named_entry(const GroundTruth& truth, const Json& event, const Json& ingress,
                       Report& report) {
  const Json& incident = event.at("body");
  const LinkSide side = get_link_side(ingress);
  const Prefix destination = get_destination(incident);
  const Vector vector = parse_vector(incident.at("vector").get<std::string>()).value();
  Position position = find_position(truth, side, destination, vector, event.at("t_s"));
  if (position == Position::kReentry) {
    // Without new samples, an entry keeps the kind that the last ones gave it.
    const double sampled_s = std::min(event.at("t_s").get<double>(),
                                      find_last_sample_time(truth.get_scenario(), event, side));
    position = std::max(position, find_position(truth, side, destination, vector, sampled_s));
  }
  if (position != Position::kEntry) {
    add_violation(report, "P2", "{} was named, but the flood to {} {} there",
                  format_link_side(side), destination, describe_position(position));
  }
  if (ingress.at("match_count") < kMinEvidenceCount ||
      ingress.at("false_match_bound") > kMaxFalseMatchBound) {
    add_violation(report, "P2", "an entry was named on too little evidence: {}", ingress.dump());
  }
}

}  // namespace

void check_placement(const GroundTruth& truth, Report& report) {
  for (const RuleInterval& rule : truth.get_rules()) {
    check_rule_position(truth, rule, report);
    check_rule_authority(truth.get_scenario(), rule, report);
    check_rule_rate(truth, rule, report);
  }
  for (const Json& event : truth.list_events("incident")) {
    for (const Json& ingress : event.at("body").at("ingress")) {
      check_named_entry(truth, event, ingress, report);
    }
  }
}

}  // namespace bifrost::lab
