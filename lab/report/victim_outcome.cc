#include "lab/report/victim_outcome.h"

#include "lab/router/forwarder.h"

namespace bifrost::lab {
namespace {

constexpr double kMaxUnsaturatedLoss = 0.05;
constexpr double kMinSaturationSampleSize = 100;
constexpr double kMaxGoalLoss = 0.01;
constexpr double kMaxSaturatedTime = 0.5;

double get_measurement_start_s(const Scenario& scenario) {
  return std::ceil(scenario.alerts.at(0).at_s + kSettlingSeconds);
}

// Returns the "traffic" events of the measured interval if no router has a rule.
std::vector<Json> play_without_rules(const Scenario& scenario) {
  constexpr int kTicksPerSecond = 20;
  constexpr Duration kTick = Duration(1s) / kTicksPerSecond;
  double now_s = get_measurement_start_s(scenario) - kConnectTimeoutSeconds - 1;
  TimePoint now;
  RuleTable no_rules(scenario.networks[0], nullptr);
  std::map<Asn, std::optional<Forwarder>> forwarders;
  const auto make_next_hop_handler = [&](Asn asn) -> Forwarder::PacketHandler {
    return [&, asn](const Packet& packet) { forwarders[asn]->forward_packet(packet, now_s, now); };
  };
  for (const NetworkSpec& network : scenario.networks) {
    forwarders[network.asn].emplace(scenario, network.asn, no_rules, kTick,
                                    Forwarder::Outputs{[](const auto&...) { return nullptr; },
                                                       make_next_hop_handler, [](const auto&) {}});
  }
  Random random(scenario.seed);
  std::vector<Json> events;
  std::vector<Packet> packets;
  for (double start_s = now_s; start_s < scenario.duration_s; ++start_s) {
    for (int tick = 1; tick <= kTicksPerSecond; ++tick) {
      const double previous_s = std::exchange(now_s, start_s + double(tick) / kTicksPerSecond);
      now += kTick;
      packets.clear();
      for (auto& [asn, forwarder] : forwarders) {
        forwarder->generate_packets(previous_s, now_s, now, packets);
      }
      std::ranges::shuffle(packets, random);
      for (const Packet& packet : packets) {
        const Asn asn = scenario.flows[packet.flow_index].paths[packet.path_index].hops[0].asn;
        forwarders[asn]->forward_packet(packet, now_s, now);
      }
    }
    for (auto& [asn, forwarder] : forwarders) {
      events.push_back(
          {{"event", "traffic"}, {"start_s", start_s}, {"flows", forwarder->take_counts()}});
    }
  }
  return events;
}

const FlowSpec& get_counted_flow(const Scenario& scenario, const Json& counts) {
  return *std::ranges::find(scenario.flows, counts.value("flow", ""), &FlowSpec::id);
}

// Calls visit(second, flow, counts) for the counts of each path, router and measured second.
void visit_measured_counts(const Scenario& scenario, const std::vector<Json>& events,
                           const auto& visit) {
  for (const Json& event : events) {
    if (event.value("event", "") != "traffic") continue;
    const double second = std::floor(event.value("start_s", 0.0));
    // The last second's counts may be missing.
    if (second < get_measurement_start_s(scenario) || second + 1 >= scenario.duration_s) continue;
    for (const Json& counts : event["flows"]) {
      visit(second, get_counted_flow(scenario, counts), counts);
    }
  }
}

VictimLosses sum_victim_losses(const Scenario& scenario, const std::vector<Json>& events) {
  LossCounts flood;
  LossCounts limited;
  LossCounts lost;
  LossCounts connections;
  std::map<double, std::map<std::string, LossCounts>> overloads;  // By second and flow.
  visit_measured_counts(
      scenario, events, [&](double second, const FlowSpec& flow, const Json& counts) {
        const auto get = [&](const char* key) { return counts.value(key, 0.0); };
        const auto add = [](LossCounts& sum, double offered_count, double lost_count) {
          sum = {sum.offered_count + offered_count, sum.lost_count + lost_count};
        };
        const double shed_count = get("congested_count") + get("unserved_count");
        add(overloads[second][flow.id], get("congested_count") + get("delivered_count"),
            shed_count);
        add(flow.is_attack ? flood : limited, get("offered_count"), get("dropped_count"));
        if (flow.is_attack) return;
        add(lost, get("offered_count"), get("dropped_count") + shed_count);
        add(connections, get("connection_count"), get("connection_count") - get("completed_count"));
      });
  LossCounts seconds;
  for (const auto& [second, flows] : overloads) {
    ++seconds.offered_count;
    seconds.lost_count += std::ranges::any_of(flows, [](const auto& entry) {
      return entry.second.offered_count >= kMinSaturationSampleSize &&
             entry.second.get_fraction() > kMaxUnsaturatedLoss;
    });
  }
  return {flood.get_fraction().value_or(0), limited.get_fraction().value_or(0),
          lost.get_fraction().value_or(0), connections.get_fraction().value_or(0),
          seconds.get_fraction().value_or(0)};
}

}  // namespace

VictimOutcome measure_victim_outcome(const Scenario& scenario, const std::vector<Json>& events) {
  VictimOutcome outcome{sum_victim_losses(scenario, events)};
  std::set<std::string> crossed_links;
  for (const FlowSpec& flow : scenario.flows) {
    for (const PathSpec& path : flow.paths) {
      (flow.is_attack ? outcome.flooded_links : outcome.floodless_links)
          .insert(path.hops[0].inbound_link);
      if (!flow.is_attack) continue;
      for (const Hop& hop : path.hops) crossed_links.insert({hop.inbound_link, hop.outbound_link});
    }
  }
  for (const std::string& link : crossed_links) outcome.floodless_links.erase(link);

  bool has_rules = false;
  for (const Json& event : events) {
    if (event.value("event", "") != "rule") continue;
    has_rules = true;
    const std::string link = event.value("link", "");
    if (!crossed_links.contains(link)) outcome.innocent_links.insert(link);
  }
  outcome.without_limits =
      has_rules ? sum_victim_losses(scenario, play_without_rules(scenario)) : outcome.with_limits;

  outcome.missed_links = outcome.flooded_links;
  visit_measured_counts(scenario, events, [&](double, const FlowSpec& flow, const Json& counts) {
    if (!flow.is_attack) return;
    for (const Json& drops : counts.value("drops", Json::array())) {
      outcome.missed_links.erase(drops.value("link", ""));
    }
  });
  return outcome;
}

std::map<std::string_view, bool> check_victim_goals(const VictimCase& victim_case,
                                                    const VictimOutcome& outcome) {
  const VictimLosses& with = outcome.with_limits;
  const VictimLosses& without = outcome.without_limits;
  std::map<std::string_view, bool> goals;
  goals["no_harm"] = with.legitimate_lost <= without.legitimate_lost + kMaxGoalLoss &&
                     with.connections_failed <= without.connections_failed + kMaxGoalLoss;
  if (victim_case.is_within_budget()) goals["no_innocent_limit"] = outcome.innocent_links.empty();
  if (victim_case.floods.empty()) return goals;
  if (victim_case.is_separable()) goals["clients_spared"] = with.legitimate_limited < kMaxGoalLoss;
  if (without.saturated_time <= kMaxSaturatedTime) return goals;
  goals["not_saturated"] = with.saturated_time <= kMaxSaturatedTime;
  if (victim_case.is_separable()) goals["flood_removed"] = with.flood_removed >= 1 - kMaxGoalLoss;
  return goals;
}

}  // namespace bifrost::lab
