// P2, L2 and L3: a link is named or limited only where the traffic enters, on enough evidence and
// for a member that may protect the destination. Legitimate traffic that can be told from a flood
// is spared, and a rule is no wider than its flood.
#include <algorithm>

#include "lab/report/checks.h"
#include "lab/report/distinctions.h"
#include "lab/report/innocence.h"
#include "lab/report/overrides.h"

namespace bifrost::lab {
namespace {

// `subject` was named or limited at `time_s`, and no flood entered there since `from_s`. An
// operator's order needs evidence (P2), but no verdict (L2).
void check_floodless_link(const GroundTruth& truth, const LinkSide& side,
                          const TrafficFilter& filter, double from_s, double time_s,
                          const std::string& subject, Report& report, bool is_ordered = false) {
  if (select_active(select_limitable(truth, side, filter), from_s, time_s).empty()) {
    const bool is_transit =
        !select_active(truth.get_traffic().select_packets(filter, side), from_s, time_s).empty();
    add_violation(report, "P2", "{}, but that traffic {}", subject,
                  is_transit ? "is only in transit there" : "did not cross the link");
  } else if (const char* protection = find_protection(truth, side, filter, time_s);
             protection && !is_ordered) {
    add_violation(report, "L2", "{}, but the link had no flood and {}", subject, protection);
  }
}

class PlacementChecker {
 public:
  PlacementChecker(const GroundTruth& truth, const RuleInterval& rule, Report& report)
      : truth_(truth), rule_(rule), report_(report) {
    for (const AlertSpec& alert : scenario_.alerts) {
      if (alert.at_s <= rule.begin_s && alert.destination.overlaps(destination_)) {
        alerts_.push_back(&alert);
      }
    }
  }

  void check_rule() const {
    check_authority();
    check_harm();
    // A flow's sample may lack a rare source prefix.
    TrafficFilter filter = rule_.filter;
    filter.pattern.sources.clear();
    if (has_flood(truth_, rule_.side, filter, from_s_, rule_.begin_s)) {
      check_destination();
      check_vector();
      return;
    }
    ++report_.innocent_limit_count;
    check_floodless_link(truth_, rule_.side, rule_.filter, from_s_, rule_.begin_s,
                         name_ + " was installed", report_,
                         contains_time(find_ordered_times(), rule_.begin_s));
  }

 private:
  TimeSet find_ordered_times() const {
    return find_override_times(truth_, rule_.side, destination_, {"ordered", "pinned"});
  }

  void check_authority() const {
    const auto is_requester = [&](const AlertSpec* alert) {
      return may_protect(scenario_.get_network(alert->asn), destination_);
    };
    const auto has_detector = [&](const NetworkSpec& network) {
      return !network.detector.is_null() && may_protect(network, destination_);
    };
    if (std::ranges::none_of(alerts_, is_requester) &&
        std::ranges::none_of(scenario_.networks, has_detector)) {
      add_violation(report_, "authority", "{} has no alert from that prefix's member", name_);
    }
  }

  void check_harm() const {
    const Selection legitimate_parts = select_legitimate(parts_);
    const TimeSet operator_rate_times = find_operator_rate_times(truth_, rule_.side, destination_);
    for (const RuleUpdate& update : rule_.updates) {
      if (update.rate_pps <= 0) {
        return add_violation(report_, "L3", "{} has a rate of 0 at {:.2f} s", name_, update.time_s);
      }
      if (legitimate_parts.empty() || contains_time(operator_rate_times, update.time_s) ||
          !rule_.filter.pattern.is_empty() ||
          !rests_on_rates(truth_, parts_, destination_, update.time_s)) {
        continue;
      }
      const double peak_pps = compute_earlier_peak(truth_, legitimate_parts, rule_.side.get_probe(),
                                                   destination_, update.time_s);
      if (update.rate_pps + 1 >= peak_pps) continue;
      return add_violation(
          report_, "L3",
          "{} rests on rates and passes {:.0f} pps at {:.2f} s; the link's earlier "
          "peak is {:.0f} pps",
          name_, update.rate_pps, update.time_s, peak_pps);
    }
  }

  // Counts the host rules that the network would need, with one for each alert within a flood.
  int count_required_rules() const {
    std::set<std::tuple<LinkSide, Vector, Prefix>> matches;
    for (const Stream& stream : truth_.get_traffic().get_streams()) {
      const FlowSpec& flow = *stream.flow;
      if (!flow.is_attack || !overlaps_interval(stream.active_times, from_s_, rule_.begin_s))
        continue;
      for (size_t index = 0; index < stream.sides.size(); ++index) {
        if (stream.sides[index].asn != rule_.side.asn ||
            !is_at_entry(scenario_, {&stream, index})) {
          continue;
        }
        for (const AlertSpec& alert : scenario_.alerts) {
          if (!alert.destination.overlaps(flow.destination)) continue;
          matches.emplace(stream.sides[index], flow.vector, alert.destination);
        }
      }
    }
    return matches.size();
  }

  double compute_flooded_fraction() const {
    std::vector<Prefix> prefixes;
    for (const StreamPart& part :
         select_active(select_floods(truth_.get_traffic().select_packets(rule_.filter)), from_s_,
                       rule_.begin_s)) {
      prefixes.push_back(part.get_flow().destination);
    }
    double fraction = 0;
    for (const Prefix& prefix : normalize_prefixes(std::move(prefixes))) {
      fraction += std::ldexp(1, destination_.length - prefix.length);
    }
    return fraction;
  }

  // A table counts as short of capacity from half full, which leaves room for other requesters.
  void check_destination() const {
    const auto contains_rule = [&](const AlertSpec* alert) {
      return alert->destination.contains(destination_);
    };
    if (std::ranges::any_of(alerts_, contains_rule) || compute_flooded_fraction() >= 0.5 ||
        2 * count_required_rules() >= get_rule_capacity(scenario_.get_network(rule_.side.asn))) {
      return;
    }
    add_violation(report_, "scope", "{} is wider than the flooded and the alerted destinations",
                  name_);
  }

  // The rule must not match legitimate packets outside the vectors of the link's floods.
  void check_vector() const {
    std::set<Vector> vectors;
    for (const AlertSpec* alert : alerts_) {
      if (alert->vector) vectors.insert(*alert->vector);
    }
    for (const StreamPart& part : select_active(select_floods(parts_), from_s_, rule_.begin_s)) {
      vectors.insert(part.get_flow().vector);
    }
    if (vectors.contains(rule_.filter.vector) || vectors.contains(wire::VECTOR_ANY)) return;
    const auto is_outside_floods = [&](const StreamPart& part) {
      return std::ranges::none_of(vectors, [&](Vector vector) {
        return compute_match_fraction(*part.stream, part.side_index, {destination_, vector}) > 0;
      });
    };
    if (rule_.filter == TrafficFilter{destination_} ||
        std::ranges::any_of(select_legitimate(parts_), is_outside_floods)) {
      add_violation(report_, "scope", "{} is wider than the vectors of its floods", name_);
    }
  }

  const GroundTruth& truth_;
  const RuleInterval& rule_;
  Report& report_;
  const Scenario& scenario_ = truth_.get_scenario();
  const Prefix& destination_ = rule_.filter.destination;
  const std::string name_ = format_rule(rule_);
  const double from_s_ = rule_.begin_s - kFloodlessSeconds;
  const Selection parts_ = truth_.get_traffic().select_packets(rule_.filter, rule_.side);
  std::vector<const AlertSpec*> alerts_;  // Those that may have caused the rule.
};

// An incident may go on naming the links that carried its flood, so a name is judged when it first
// appears, against all traffic since the incident's first alert.
void check_names(const GroundTruth& truth, const AlertSpec& alert, Report& report) {
  const double from_s =
      find_first_alert_time(truth.get_scenario(), alert.destination) - kFloodlessSeconds;
  std::set<LinkSide> named_sides;
  for (const Json& event : truth.list_events("incident", alert)) {
    const TrafficFilter filter = is_widened(event, alert)
                                     ? TrafficFilter{get_destination(event.at("body"))}
                                     : get_alert_filter(alert);
    visit_listed_entries(event, [&](const Json& entry) {
      if (!is_named(entry)) return;
      if (entry.at("match_count") < kMinEvidenceCount ||
          entry.at("false_match_bound") > kMaxFalseMatchBound) {
        add_violation(report, "P2", "alert {}: {} was named on too little evidence", alert.id,
                      format_link_side(get_link_side(entry)));
      }
      const auto [side, is_new] = named_sides.insert(get_link_side(entry));
      const double time_s = std::min(event.at("t_s").get<double>(), alert.close_s.value_or(kNever));
      if (!is_new || has_flood(truth, *side, filter, from_s, event.at("t_s"))) return;
      check_floodless_link(truth, *side, filter, from_s, time_s,
                           fmt::format("alert {}: {} was named at {:.2f} s", alert.id,
                                       format_link_side(*side), time_s),
                           report);
    });
  }
}

}  // namespace

void check_placement(const GroundTruth& truth, Report& report) {
  for (const RuleInterval& rule : truth.get_rules()) {
    PlacementChecker(truth, rule, report).check_rule();
  }
  for (const AlertSpec& alert : truth.get_scenario().alerts) check_names(truth, alert, report);
}

}  // namespace bifrost::lab
