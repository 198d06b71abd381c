#include "tests/simulation/mutants.h"

#include "lab/router/rule_table.h"
#include "tests/support/fluid_traffic.h"

namespace bifrost::simulation {
namespace {

using lab::Json;
using RuleKey = std::pair<lab::LinkSide, TrafficFilter>;

bool is_rule_event(const Json& event) {
  return event.at("event") == "rule";
}

void remove_rules(std::vector<Json>& history) {
  std::erase_if(history, is_rule_event);
  for (Json& event : history) {
    if (event.at("event") == "incident") event["body"]["limits"] = Json::array();
  }
}

// Appends renewals of `rule`, a "rule" event, until the end of the scenario.
void add_renewals(const lab::Scenario& scenario, Json rule, std::vector<Json>& history) {
  rule.update({{"action", "renew"}, {"ttl_s", lab::kLeaseSeconds}});
  const double start_s = rule.at("t_s");
  for (int index = 1; start_s + index * lab::kRenewalSeconds < scenario.duration_s; ++index) {
    rule["t_s"] = start_s + index * lab::kRenewalSeconds;
    history.push_back(rule);
  }
}

void keep_rules(const lab::Scenario& scenario, std::vector<Json>& history) {
  std::map<RuleKey, Json> last_updates;
  std::vector<Json> events;
  for (Json& event : history) {
    if (is_rule_event(event)) {
      if (event.at("action") == "remove" || event.at("action") == "expire") continue;
      const RuleKey key(lab::get_link_side(event), lab::parse_rule_filter(event).value());
      if (last_updates.contains(key)) event["action"] = "renew";
      last_updates[key] = event;
    }
    events.push_back(std::move(event));
  }
  for (const auto& [key, event] : last_updates) add_renewals(scenario, event, events);
  history = std::move(events);
}

// Replaces the rules by a plain one on each side whose probe matches an alert's traffic.
void limit_confirmed_links(const lab::Scenario& scenario, bool includes_transit,
                           std::vector<Json>& history) {
  constexpr double kDecisionSeconds = 1;
  remove_rules(history);
  std::vector<Json> rule_events;
  std::set<RuleKey> keys;
  const lab::GroundTruth truth(scenario, history);
  for (const lab::AlertSpec& alert : scenario.alerts) {
    const Json* acknowledgment = truth.find_acknowledgment("alert", alert);
    if (acknowledgment == nullptr) continue;
    const double time_s = acknowledgment->at("response_s").get<double>() + kDecisionSeconds;
    const TrafficFilter filter{alert.destination, alert.vector.value_or(wire::VECTOR_ANY)};
    for (lab::StreamPart part : truth.get_traffic().select_packets(filter)) {
      const double count =
          part.fraction * part.stream->offered.sum_counts(time_s - lab::kEvidenceSeconds, time_s);
      for (const lab::LinkSide& side : part.stream->sides) {
        const bool is_selected = includes_transit || lab::is_at_entry(scenario, part);
        ++part.side_index;
        if (count < lab::kMinEvidenceCount || !is_selected ||
            !scenario.has_probe(side.asn, side.link) || !keys.emplace(side, filter).second) {
          continue;
        }
        rule_events.push_back({{"event", "rule"},
                               {"t_s", time_s},
                               {"action", "install"},
                               {"asn", side.asn.value},
                               {"link", side.link},
                               {"direction", side.direction},
                               {"destination", to_string(filter.destination)},
                               {"vector", to_string(filter.vector)},
                               {"rate_pps", scenario.get_min_rate_pps()},
                               {"ttl_s", lab::kLeaseSeconds}});
        add_renewals(scenario, rule_events.back(), rule_events);
      }
    }
  }
  std::ranges::move(rule_events, std::back_inserter(history));
}

}  // namespace

void apply_mutant(Mutant mutant, const lab::Scenario& scenario, std::vector<Json>& history) {
  switch (mutant) {
    case Mutant::kInstallsNothing:
      remove_rules(history);
      break;
    case Mutant::kLimitsEveryLink:
    case Mutant::kLimitsEveryEntry:
      limit_confirmed_links(scenario, mutant == Mutant::kLimitsEveryLink, history);
      break;
    case Mutant::kNeverWithdraws:
      keep_rules(scenario, history);
      break;
  }
  lab::recompute_traffic(scenario, history);
}

}  // namespace bifrost::simulation
