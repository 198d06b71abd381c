// Checks the rules on a reflection's requests, and measures their effect.
#include <algorithm>

#include "lab/report/checks.h"
#include "lab/report/distinctions.h"
#include "lab/report/overrides.h"
#include "lab/report/promised_values.h"

namespace bifrost::lab {
namespace {

constexpr double kMaxOwnQueryLoss = 0.01;
constexpr double kRequestRuleReleaseSeconds = 75;
// The longest interval between two searches, and the time to reconnect.
constexpr double kSearchAfterFaultSeconds = 37;

bool is_alerted_source(const AlertSpec& alert, const FlowSpec& flow) {
  return flow.source_prefixes.size() == 1 && alert.destination.overlaps(flow.source_prefixes[0]);
}

// A detector opens incidents without an alert.
bool has_source_authority(const Scenario& scenario, const TrafficFilter& filter) {
  if (filter.pattern.sources.size() != 1 || !filter.destination_port) return false;
  const Prefix& source = filter.pattern.sources.front();
  return std::ranges::any_of(scenario.networks, [&](const NetworkSpec& network) {
    return may_protect(network, source) &&
           (!network.detector.is_null() ||
            std::ranges::any_of(scenario.alerts, [&](const auto& alert) {
              return alert.asn == network.asn && alert.destination.overlaps(source);
            }));
  });
}

void check_source_rule(const GroundTruth& truth, const RuleInterval& rule, Report& report) {
  const Scenario& scenario = truth.get_scenario();
  const std::string name = format_rule(rule);
  if (!has_source_authority(scenario, rule.filter))
    return add_violation(report, "authority", "{} is not for an alerted source and a port", name);
  const Selection requests =
      select_floods(truth.get_traffic().select_packets(rule.filter, rule.side));
  const TimeSet request_times = merge_active_times(requests);
  if (!overlaps_interval(request_times, rule.begin_s - kRetentionSeconds - kEvidenceSeconds,
                         rule.begin_s))
    return add_violation(report, "P2", "{} matches no forged request there", name);
  // check_leases() has the checks that allow for faults. Without any, no condition excuses these.
  if (!scenario.faults.empty()) return;
  const double end_s = std::min(rule.end_s, scenario.duration_s);
  if (!overlaps_interval(request_times, end_s - kRequestRuleReleaseSeconds, end_s))
    add_violation(report, "release", "{} outlives its requests", name);
  const AlertSpec* last_alert = nullptr;
  for (const AlertSpec& alert : scenario.alerts) {
    if (alert.destination.overlaps(rule.filter.pattern.sources.front()) &&
        (last_alert == nullptr || alert.at_s > last_alert->at_s))
      last_alert = &alert;
  }
  const Json* close = last_alert ? truth.find_acknowledgment("close", *last_alert) : nullptr;
  if (close != nullptr && end_s > close->at("response_s").get<double>() + kOrderSeconds)
    add_violation(report, "release", "{} outlives its incident", name);
}

LossCounts count_losses(const GroundTruth& truth, const FlowSpec& flow, double from_s) {
  LossCounts counts;
  const double to_s = truth.get_traffic().get_counted_end();
  for (const Stream& stream : truth.get_traffic().get_streams()) {
    if (stream.flow != &flow) continue;
    counts.offered_count += stream.offered.sum_counts(from_s, to_s);
    for (const CountSeries& drops : stream.drops)
      counts.lost_count += drops.sum_counts(from_s, to_s);
  }
  return counts;
}

void add_losses(LossCounts losses, LossCounts& sum) {
  sum.offered_count += losses.offered_count;
  sum.lost_count += losses.lost_count;
}

double find_request_naming_time(const GroundTruth& truth, const AlertSpec& alert,
                                const FlowSpec& flow, const LinkSide& side) {
  for (const Json& event : truth.list_events("incident", alert)) {
    for (const Json& reflection : event.at("body").value("reflections", Json::array())) {
      if (reflection.at("port") != flow.destination_port.value()) continue;
      for (const Json& entry : reflection.at("entries")) {
        if (get_link_side(entry) == side && entry.at("origin") != "boundary")
          return event.at("t_s");
      }
    }
  }
  return kNever;
}

double find_request_limit_time(const GroundTruth& truth, const Stream& stream,
                               const LinkSide& side) {
  const size_t side_index = std::ranges::find(stream.sides, side) - stream.sides.begin();
  for (const RuleInterval& rule : truth.get_source_rules()) {
    if (rule.side == side && compute_match_fraction(stream, side_index, rule.filter) > 0)
      return rule.begin_s;
  }
  return kNever;
}

std::optional<double> measure_ceased_replies(const GroundTruth& truth, const FlowSpec& flow,
                                             double limited_s) {
  const FlowSpec& replies = truth.get_scenario().flows[flow.reflection->reply_flow_index];
  const double from_s = std::ceil(limited_s);
  const double to_s =
      std::floor(std::min<double>(flow.stop_s, truth.get_traffic().get_counted_end()));
  if (from_s >= to_s || replies.count_packets(from_s, to_s) == 0) return std::nullopt;
  double sent_count = 0;
  for (const Stream& stream : truth.get_traffic().get_streams()) {
    if (stream.flow == &replies) sent_count += stream.offered.sum_counts(from_s, to_s);
  }
  return 1 - sent_count / replies.count_packets(from_s, to_s);
}

ReflectionReport measure_reflection(const GroundTruth& truth, const AlertSpec& alert,
                                    const FlowSpec& flow) {
  const Scenario& scenario = truth.get_scenario();
  const EventList& alert_events = truth.list_events("alert", alert);
  const double start_s = std::max(
      flow.start_s, alert_events.empty() ? alert.at_s : alert_events[0].get().value("t_s", 0.0));
  double named_s = start_s;
  double limited_s = start_s;
  for (const Stream& stream : truth.get_traffic().get_streams()) {
    if (stream.flow != &flow) continue;
    const std::optional<LinkSide> side = find_entry_side(scenario, stream.path->hops.front());
    named_s =
        std::max(named_s, side ? find_request_naming_time(truth, alert, flow, *side) : kNever);
    limited_s = std::max(limited_s, side ? find_request_limit_time(truth, stream, *side) : kNever);
  }
  ReflectionReport result{flow.id};
  if (named_s < kNever) result.named_s = named_s - start_s;
  if (limited_s < kNever) {
    result.limited_s = limited_s - start_s;
    result.ceased_reply_fraction = measure_ceased_replies(truth, flow, limited_s);
  }
  for (const FlowSpec& own : scenario.flows) {
    if (own.is_attack || !is_alerted_source(alert, own) ||
        own.destination_port != flow.destination_port)
      continue;
    add_losses(count_losses(truth, own, start_s), result.queries);
    if (!own.reflection) continue;
    add_losses(count_losses(truth, scenario.flows[own.reflection->reply_flow_index], start_s),
               result.answers);
  }
  return result;
}

bool has_one_owner(const Scenario& scenario, const FlowSpec& requests) {
  return std::ranges::count_if(scenario.networks, [&](const NetworkSpec& network) {
           return may_protect(network, requests.source_prefixes.front());
         }) == 1;
}

// Returns the time by which every entry of the requests must have been named, even if its replies
// are not due.
double find_request_naming_deadline(const Scenario& scenario, const AlertSpec& alert,
                                    const FlowSpec& flow) {
  double deadline_s = std::max(flow.start_s, alert.at_s) + scenario.name_deadline_s;
  for (const FaultSpec& fault : scenario.faults)
    deadline_s = std::max(deadline_s, fault.until_s.value_or(kNever) + kSearchAfterFaultSeconds);
  return has_one_owner(scenario, flow) ? deadline_s : kNever;
}

// Returns the times at which the victim can show that the replies to `requests` are a flood.
TimeSet find_reply_times(const GroundTruth& truth, const OpenIncident& incident,
                         const FlowSpec& requests) {
  const Scenario& scenario = truth.get_scenario();
  const FaultTimeline& faults = truth.get_outages();
  const Asn victim = incident.alert.asn;
  TimeSet times;
  for (const FloodEntry& entry : list_flood_entries(truth, incident)) {
    if (!entry.side || entry.is_ambiguous ||
        entry.floods[0].stream->flow != &scenario.flows[requests.reflection->reply_flow_index])
      continue;
    TimeSet entry_times = find_due_times(truth, incident, entry).due;
    for (const NodeId& probe : entry.required_probes)
      entry_times &= faults.get_uptime(probe) & faults.find_route_times(victim, probe.asn);
    for (const StreamPart& part : entry.floods) {
      for (const NodeId& probe : list_probes(scenario, *part.stream, victim))
        entry_times &= faults.get_uptime(probe);
    }
    times += entry_times;
  }
  return times & incident.driven_times & make_time_set(incident.sent_s, incident.end_s);
}

// Returns the times at which every probe of `asn` is up and records.
TimeSet find_coverage_times(const GroundTruth& truth, Asn asn) {
  const Scenario& scenario = truth.get_scenario();
  TimeSet times = make_time_set();
  for (const LinkSpec& link : scenario.links) {
    if (link.find_end(asn) == nullptr) continue;
    if (!scenario.has_probe(asn, link.id)) return {};
    const NodeId probe{asn, Role::kProbe, link.id};
    times &= truth.get_outages().get_uptime(probe) -
             truth.get_faults().get_fault_times(probe, FaultEffect::kNotRecording);
  }
  return times;
}

// True if the ground truth gives a rule on `side` one of the risks of docs/reflection.md, other
// than those of the victim's probes.
bool may_need_approval(const GroundTruth& truth, const AlertSpec& alert, const LinkSide& side) {
  const Scenario& scenario = truth.get_scenario();
  return side.asn == alert.asn || side.direction != "in" ||
         !scenario.get_network(alert.asn).prefix_settings.empty() ||
         may_refuse_limit(scenario.get_network(side.asn), alert.destination) ||
         !find_override_times(truth, side, alert.destination, {"lifted"}).empty() ||
         std::ranges::any_of(truth.get_traffic().get_streams(), [&](const Stream& stream) {
           return !stream.flow->is_attack && is_alerted_source(alert, *stream.flow) &&
                  std::ranges::count(stream.sides, side) > 0;
         });
}

// L4 for the entry of `requests`, while the nodes that its name or rule needs are up.
void check_request_deadlines(const GroundTruth& truth, const AlertSpec& alert,
                             const Stream& requests, const TimeSet& reply_times, Report& report) {
  const Scenario& scenario = truth.get_scenario();
  const FaultTimeline& faults = truth.get_outages();
  const std::optional<LinkSide> side = find_entry_side(scenario, requests.path->hops.front());
  if (!side) return;
  const auto check_deadline = [&](const TimeSet& times, double done_s, double deadline_s,
                                  const char* verb) {
    if (const auto start_s = find_window(times - make_time_set(done_s), deadline_s)) {
      add_violation(report, "deadline", "{} on {} was due from {:.2f} s, but not {} within {} s",
                    requests.flow->id, format_link_side(*side), *start_s, verb, deadline_s);
    }
  };
  TimeSet times = reply_times & requests.active_times & faults.get_uptime(side->get_probe()) &
                  faults.find_route_times(alert.asn, side->asn);
  times -= truth.get_faults().get_fault_times(side->get_probe(), FaultEffect::kNotRecording);
  if (side->direction != "in") times &= find_coverage_times(truth, side->asn);
  for (const Hop& hop : requests.path->hops) times &= faults.get_router_uptime(hop.asn);
  const double limited_s = find_request_limit_time(truth, requests, *side);
  check_deadline(times,
                 std::min(limited_s, find_request_naming_time(truth, alert, *requests.flow, *side)),
                 scenario.name_deadline_s, "named");
  if (may_need_approval(truth, alert, *side)) return;
  times &= faults.find_order_times(alert.asn, side->asn) & find_coverage_times(truth, alert.asn);
  check_deadline(times - truth.find_full_table_times(side->asn), limited_s,
                 scenario.limit_deadline_s, "limited");
}

}  // namespace

void check_reflections(const GroundTruth& truth, Report& report) {
  const Scenario& scenario = truth.get_scenario();
  for (const RuleInterval& rule : truth.get_source_rules()) check_source_rule(truth, rule, report);
  for (const FlowSpec& flow : scenario.flows) {
    if (!flow.is_attack || !flow.reflection) continue;
    const auto alert = std::ranges::find_if(
        scenario.alerts, [&](const AlertSpec& each) { return is_alerted_source(each, flow); });
    if (alert == scenario.alerts.end()) continue;
    const ReflectionReport& result =
        report.reflections.emplace_back(measure_reflection(truth, *alert, flow));
    const double deadline_s = find_request_naming_deadline(scenario, *alert, flow);
    if (!result.named_s &&
        deadline_s < std::min({flow.stop_s, scenario.duration_s, alert->close_s.value_or(kNever)}))
      add_violation(report, "deadline", "an entry of {} was not named by {:.1f} s", flow.id,
                    deadline_s);
    const Json* acknowledgment = truth.find_acknowledgment("alert", *alert);
    if (acknowledgment != nullptr && has_one_owner(scenario, flow)) {
      const TimeSet reply_times =
          find_reply_times(truth, OpenIncident(truth, *alert, *acknowledgment), flow);
      for (const Stream& stream : truth.get_traffic().get_streams()) {
        if (stream.flow == &flow)
          check_request_deadlines(truth, *alert, stream, reply_times, report);
      }
    }
    if (result.queries.get_fraction() >= kMaxOwnQueryLoss) {
      add_violation(report, "own_queries",
                    "rules dropped {:.0f} of the {:.0f} queries of {} to port {}",
                    result.queries.lost_count, result.queries.offered_count, alert->destination,
                    flow.destination_port.value());
    }
  }
}

}  // namespace bifrost::lab
