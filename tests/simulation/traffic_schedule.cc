#include "tests/simulation/traffic_schedule.h"

#include <algorithm>

#include "tests/simulation/focused_faults.h"
#include "tests/simulation/random_alliance.h"

namespace bifrost::simulation {
namespace {

using lab::Json;

constexpr std::array kAttackVectors = {"tcp_syn",  "tcp_syn", "tcp_syn", "udp",    "dns_response",
                                       "fragment", "icmp",    "tcp_ack", "tcp_rst"};

// The parameters that the flows, alerts and traces of one destination share.
struct Attack {
  RandomAlliance::RoutingOrder routing_order;
  std::string destination;
  std::string vector;
  double pps = 0;
  double start_s = 0;
  double stop_s = 0;
};

class TrafficScheduleGenerator {
 public:
  // `stream` makes the draws of different families independent for the same `seed`.
  TrafficScheduleGenerator(uint64_t seed, uint64_t stream)
      : random_(lab::Random{seed}() + lab::Random{stream}()),
        scenario_({{"seed", seed},
                   {"duration_s", 0},
                   {"rate_scale", random_.draw_choice({1000, 1000, 100, 10000})},
                   {"round_trip_ms", random_.draw_choice({0, 20, 20, 70, 150, 300})},
                   {"networks", alliance_.get_networks()},
                   {"links", alliance_.get_links()},
                   {"flows", Json::array()},
                   {"alerts", Json::array()},
                   {"traces", Json::array()}}) {}

  Json generate_early_scenario() {
    const double pps = random_.draw_choice({300, 1000, 3000});
    Attack attack = draw_attack(draw_victim(), 0, pps);
    const auto [min_delay_s, max_delay_s] =
        random_.draw_choice<std::pair<double, double>>({{0, 0.6}, {-1.5, 3}, {-1.5, 6}});
    const double alert_s = random_.draw_time(std::max(0.0, attack.start_s + min_delay_s),
                                             attack.start_s + max_delay_s);
    attack.stop_s = std::ceil(std::max(alert_s, attack.start_s)) + random_.draw_choice({4, 6, 12});
    scenario_["duration_s"] = attack.stop_s;
    add_flow(draw_flood(attack));
    add_legitimate_flows(attack, random_.draw_choice({1, 2}), {0.05, 0.1, 0.3});
    add_alerts(attack, alert_s, /*has_vector=*/random_.draw_chance(0.4));
    remove_unused_victim_links(scenario_);
    return scenario_;
  }

  Json generate_varied_scenario() {
    scenario_["duration_s"] = random_.draw_choice({25, 40, 40, 100, 160});
    size_t victim = draw_victim();
    const size_t attack_count = random_.draw_choice({1, 1, 1, 1, 2, 3});
    for (size_t index = 0; index < attack_count; ++index) {
      add_varied_attack(victim, index);
      if (random_.draw_chance(0.5)) victim = draw_victim();
    }
    remove_unused_victim_links(scenario_);
    if (random_.draw_chance(0.2)) add_policies();
    if (random_.draw_chance(1.0 / 3)) {
      scenario_["faults"] = draw_focused_faults(lab::parse_scenario(scenario_).value(),
                                                /*min_count=*/1, /*max_count=*/3, random_);
    }
    return scenario_;
  }

 private:
  double get_duration_s() const { return scenario_["duration_s"]; }

  size_t draw_victim() { return random_.draw_index(alliance_.get_networks().size()); }

  Attack draw_attack(size_t victim, size_t subnet_index, double pps) {
    Attack attack{.routing_order = alliance_.draw_routing_order(victim),
                  .destination = alliance_.draw_destination(victim, subnet_index),
                  .vector = random_.draw_element(kAttackVectors),
                  .pps = pps,
                  .start_s = random_.draw_choice<double>({0, 1, 2, 5, 12})};
    if (random_.draw_chance(0.5)) attack.start_s += random_.draw_time(0, 1);
    return attack;
  }

  void add_varied_attack(size_t victim, size_t subnet_index) {
    const double duration_s = get_duration_s();
    // The CPU time of a simulation grows with its packet count, so the highest rate is rare.
    const double pps = random_.draw_chance(0.05) ? 10000 : random_.draw_choice({300, 1000, 3000});
    Attack attack = draw_attack(victim, subnet_index, pps);
    if (duration_s >= 100 && random_.draw_chance(0.15)) attack.start_s += 60;
    attack.stop_s = random_.draw_choice(
        {duration_s, duration_s, duration_s - 2, attack.start_s + std::max(12.0, duration_s / 4)});
    const size_t first_flow_index = scenario_["flows"].size();
    const double alert_s = attack.start_s + random_.draw_choice<double>({0, 0.1, 1, 3, 3, 8});
    const bool has_vector = random_.draw_chance(0.65);
    add_alerts(attack, alert_s, has_vector);
    if (random_.draw_chance(0.1)) {
      Json& alert = scenario_["alerts"].back();
      alert["close_s"] = alert["at_s"].get<double>() + random_.draw_time(0, duration_s / 2);
    }
    switch (random_.draw_index(8)) {
      case 0:
        add_pulsed_flood(attack);
        break;
      case 1:
        add_ramped_flood(attack);
        break;
      case 2:
        add_moving_flood(attack);
        break;
      case 3:
        add_two_vector_flood(attack, alert_s, has_vector);
        break;
      default:
        add_flow(draw_flood(attack));
    }
    add_legitimate_flows(attack, random_.draw_index(3), {0.005, 0.02, 0.1, 0.3});
    if (random_.draw_chance(0.5)) add_traces(scenario_["flows"][first_flow_index]);
  }

  Json draw_flood(const Attack& attack) {
    Json flood = {
        {"attack", true},    {"destination", attack.destination}, {"vector", attack.vector},
        {"pps", attack.pps}, {"start_s", attack.start_s},         {"stop_s", attack.stop_s}};
    if (random_.draw_chance(0.3))
      flood["distinct_packet_count"] = random_.draw_choice({1, 10, 1000});
    for (size_t count = 1 + random_.draw_index(4); count > 0; --count) {
      flood["paths"].push_back(
          {{"share", random_.draw_choice({1.0, 1.0, 0.3, 0.05})},
           {"links", alliance_.draw_path(attack.routing_order, random_.draw_chance(0.12))}});
    }
    return flood;
  }

  // Adds `flow` under a unique id, with the fields of `overrides` replaced.
  void add_flow(const Json& flow, const Json& overrides = Json::object()) {
    Json& flows = scenario_["flows"];
    const std::string id =
        fmt::format("{}{}", flow["attack"] ? "flood" : "legitimate", flows.size());
    flows.push_back({{"id", id}});
    flows.back().update(flow);
    flows.back().update(overrides);
  }

  void add_pulsed_flood(const Attack& attack) {
    const Json flood = draw_flood(attack);
    const double pulse_s = random_.draw_choice({2, 5, 12, 20});
    const double period_s = pulse_s + random_.draw_choice({2, 5, 15, 45});
    for (int index = 0; attack.start_s + index * period_s < attack.stop_s; ++index) {
      const double start_s = attack.start_s + index * period_s;
      add_flow(flood,
               {{"start_s", start_s}, {"stop_s", std::min(start_s + pulse_s, attack.stop_s)}});
    }
  }

  // The rate rises linearly, by one flow per step.
  void add_ramped_flood(const Attack& attack) {
    const Json flood = draw_flood(attack);
    const int step_count = random_.draw_choice({2, 4, 10});
    const double step_s = random_.draw_choice({1.0, 4.0, 10.0}) / step_count;
    for (int index = 0; index < step_count; ++index) {
      add_flow(flood,
               {{"start_s", attack.start_s + index * step_s}, {"pps", attack.pps / step_count}});
    }
  }

  // New paths replace the first ones or join them.
  void add_moving_flood(const Attack& attack) {
    const double move_s = random_.draw_time(attack.start_s + 1, attack.stop_s - 5);
    const double first_stop_s = random_.draw_choice({move_s, attack.stop_s});
    add_flow(draw_flood(attack), {{"stop_s", first_stop_s}});
    add_flow(draw_flood(attack), {{"start_s", move_s}});
  }

  // The second vector gets its own alert if the first alert names a vector.
  void add_two_vector_flood(Attack attack, double alert_s, bool has_vector) {
    add_flow(draw_flood(attack));
    const double delay_s = random_.draw_choice({0, 0, 2, 8});
    attack.start_s += delay_s;
    attack.vector = attack.vector == "tcp_syn" ? random_.draw_choice({"udp", "icmp"}) : "tcp_syn";
    add_flow(draw_flood(attack));
    if (has_vector) add_alerts(attack, alert_s + delay_s, has_vector);
  }

  // Each flow's rate is one of `shares` times the flood's.
  void add_legitimate_flows(const Attack& attack, size_t flow_count,
                            std::initializer_list<double> shares) {
    for (; flow_count > 0; --flow_count) {
      Json flow = {{"attack", false},
                   {"destination", attack.destination},
                   {"vector", random_.draw_chance(2.0 / 3) ? attack.vector : "tcp_ack"},
                   {"pps", attack.pps * random_.draw_choice(shares)}};
      for (int count = random_.draw_choice({1, 2}); count > 0; --count) {
        flow["paths"].push_back(
            {{"links", alliance_.draw_path(attack.routing_order, random_.draw_chance(0.03))}});
      }
      add_flow(flow);
    }
  }

  // Adds an alert and, sometimes, a duplicate of it.
  void add_alerts(const Attack& attack, double at_s, bool has_vector) {
    Json alert = {{"id", ""},
                  {"at_s", at_s},
                  {"asn", alliance_.get_networks()[attack.routing_order[0]]["asn"]},
                  {"destination", attack.destination}};
    if (has_vector) alert["vector"] = attack.vector;
    if (random_.draw_chance(0.5)) alert["observed_pps"] = attack.pps;
    if (random_.draw_chance(0.2)) alert["tolerated_pps"] = random_.draw_choice({0, 10, 50});
    if (random_.draw_chance(0.4)) {
      alert["samples"] = {
          {"per_s", random_.draw_choice({50, 500, 5000})},
          {"start_s", std::min(attack.stop_s, random_.draw_choice({0.0, attack.start_s, at_s}))},
          {"stop_s", attack.stop_s}};
    }
    for (int count = random_.draw_chance(0.2) ? 2 : 1; count > 0; --count) {
      alert["id"] = fmt::format("alert{}", scenario_["alerts"].size());
      scenario_["alerts"].push_back(alert);
      alert["at_s"] = at_s + random_.draw_choice({0, 1, 2, 4});
    }
  }

  // Traces the first packets of `flow` while they are fresh, about to expire and expired.
  void add_traces(const Json& flow) {
    const double start_s = flow["start_s"];
    for (const double age_s : {0.6, 60.0, 72.0, 90.0}) {
      if (start_s + age_s >= get_duration_s()) break;
      scenario_["traces"].push_back({{"at_s", start_s + age_s},
                                     {"flow", flow["id"]},
                                     {"sent_s", start_s + random_.draw_choice({0.0, 0.5})},
                                     {"packet_count", random_.draw_choice({1, 100, 100, 2000})}});
    }
  }

  void add_policies() {
    for (Json& network : scenario_["networks"]) {
      if (random_.draw_chance(0.5)) network["policy"]["allow_fallback"] = true;
      if (!random_.draw_chance(0.3)) continue;
      const auto [key, value] =
          random_.draw_choice<std::pair<const char*, Json>>({{"mode", "manual"},
                                                             {"mode", "dry_run"},
                                                             {"max_rules", 0},
                                                             {"max_rules", 1},
                                                             {"min_rate_pps", 100},
                                                             {"share_samples", false}});
      network["policy"][key] = value;
    }
  }

  lab::Random random_;
  RandomAlliance alliance_{random_};
  Json scenario_;
};

}  // namespace

lab::Json generate_early_schedule(uint64_t seed) {
  return TrafficScheduleGenerator(seed, /*stream=*/1).generate_early_scenario();
}

lab::Json generate_varied_schedule(uint64_t seed) {
  return TrafficScheduleGenerator(seed, /*stream=*/2).generate_varied_scenario();
}

}  // namespace bifrost::simulation
