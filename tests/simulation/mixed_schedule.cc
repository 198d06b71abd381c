#include "tests/simulation/mixed_schedule.h"

#include <algorithm>

#include "tests/simulation/focused_faults.h"
#include "tests/simulation/random_alliance.h"

namespace bifrost::simulation {
namespace {

using lab::Json;

constexpr double kOtherAspectProbability = 0.2;
constexpr std::array<std::string_view, 6> kDegradedActions = {
    "slow", "slow", "full_disk", "full_disk", "hold_mirror", "kill"};

class MixedScheduleGenerator {
  using enum ScheduleFamily;

 public:
  MixedScheduleGenerator(uint64_t seed, ScheduleFamily family)
      : family_(family),
        random_(lab::derive_seed(seed, static_cast<uint64_t>(family))),
        alliance_(random_, family == kLong ? 2 : 4),
        routing_order_(
            alliance_.draw_routing_order(random_.draw_index(alliance_.get_networks().size()))),
        destination_(alliance_.draw_destination(routing_order_[0], 0)),
        scenario_({{"seed", seed},
                   {"duration_s", 0},
                   {"warm_up_s", 10},
                   {"round_trip_ms", random_.draw_choice({0, 20, 20, 70, 150})},
                   {"victim_answer_pps", random_.draw_choice({200, 200, 400, 5000})},
                   {"networks", alliance_.get_networks()},
                   {"links", alliance_.get_links()},
                   {"flows", Json::array()},
                   {"alerts", Json::array()}}) {}

  Json generate() {
    add_clients();
    add_flow("flood", draw_syn_flood());
    if (has_aspect(kFloods)) vary_flood();
    add_alert(alert_s_);
    if (has_aspect(kClients)) vary_clients();
    if (has_aspect(kVisibility)) vary_visibility();
    if (family_ == kBacklog) add_backlog();
    if (family_ == kOperator) add_operator_actions();
    if (family_ == kLong) add_long_period();
    if (family_ == kOverrides) add_overrides();
    scenario_["duration_s"] = std::ceil(std::max(last_change_s_, alert_s_ + 20));
    if (family_ == kClients && random_.draw_chance(0.2)) {
      std::erase_if(get_flows(), [](const Json& flow) { return flow["attack"]; });
    }
    if (predates_probes_) get_flood()["start_s"] = -scenario_["warm_up_s"].get<double>();
    remove_unused_victim_links(scenario_);
    if (family_ == kDegraded) {
      scenario_["faults"] =
          draw_focused_faults(lab::parse_scenario(scenario_).value(), /*min_count=*/1,
                              /*max_count=*/3, random_, kDegradedActions);
    }
    return scenario_;
  }

 private:
  bool has_aspect(ScheduleFamily aspect) {
    return family_ == aspect || (family_ < kLong && random_.draw_chance(kOtherAspectProbability));
  }

  Json::array_t& get_flows() { return scenario_["flows"].get_ref<Json::array_t&>(); }

  // Returns the first flood. Adding a flow invalidates the reference.
  Json& get_flood() {
    return *std::ranges::find_if(get_flows(), [](const Json& flow) { return flow["attack"]; });
  }

  // Adds `flow` under a unique id, with the fields of `overrides` replaced.
  void add_flow(std::string_view name, Json flow, const Json& overrides = Json::object()) {
    flow["id"] = fmt::format("{}{}", name, get_flows().size());
    flow.update(overrides);
    get_flows().push_back(std::move(flow));
  }

  static Json make_paths(const Json& links) { return Json::array({{{"links", links}}}); }

  Json draw_path() { return alliance_.draw_path(routing_order_, random_.draw_chance(0.05)); }

  // The first flows are the clients of one path each, busiest first.
  void add_clients() {
    const double pps = family_ == kLong ? 10 : random_.draw_choice({30, 60, 120});
    client_flow_count_ = random_.draw_choice({2, 3, 4});
    Json paths = Json::array();
    for (const double share : lab::compute_zipf_shares(client_flow_count_, 1)) {
      paths.push_back({{"share", share}, {"links", draw_path()}});
      add_flow("clients", {{"attack", false},
                           {"destination", destination_},
                           {"pps", pps * share},
                           {"source_pool", {{"seed", paths.size()}, {"prefix_count", 50}}},
                           {"client_round_trip_ms", random_.draw_choice({10, 40, 150})},
                           {"paths", make_paths(paths.back()["links"])}});
    }
    if (family_ == kLong || random_.draw_chance(0.5)) return;
    const auto [vector, port, payload_size] =
        random_.draw_choice<std::tuple<const char*, int, int>>(
            {{"udp", 443, 1200}, {"dns_response", 33000, 120}, {"tcp_ack", 443, 600}});
    add_flow("service", get_flows()[0],
             {{"vector", vector},
              {"destination_port", port},
              {"headers", {{"payload_size", payload_size}}},
              {"pps", pps},
              {"paths", paths}});
  }

  // The flood's largest entry is the busiest link, except in a few schedules.
  Json draw_flood_paths() {
    const bool avoids_clients = random_.draw_chance(0.15);
    Json paths = Json::array();
    for (size_t count = 1 + random_.draw_index(client_flow_count_ - 1); paths.size() < count;) {
      paths.push_back({{"share", paths.empty() ? 1.0 : random_.draw_choice({1.0, 0.3, 0.05})},
                       {"links", avoids_clients ? draw_path()
                                                : get_flows()[paths.size()]["paths"][0]["links"]}});
    }
    return paths;
  }

  // Returns SYNs from random sources with the clients' headers.
  Json draw_plain_flood() {
    return {{"attack", true},
            {"destination", destination_},
            {"vector", "tcp_syn"},
            {"pps", family_ == kLong ? 150 : random_.draw_choice({400, 800, 1500})},
            {"start_s", flood_start_s_},
            {"paths", draw_flood_paths()}};
  }

  Json draw_fingerprint() {
    return random_.draw_choice<Json>({{{"ttl", 244}, {"tcp_window", 512}, {"tcp_mss", 0}},
                                      {{"tcp_window", 1024}},
                                      {{"tcp_mss", 0}},
                                      {{"ttl", 250}}});
  }

  Json draw_syn_flood() {
    Json flood = draw_plain_flood();
    if (const size_t choice = random_.draw_index(3); choice == 0) {
      flood["headers"] = draw_fingerprint();
    } else if (choice == 1) {
      const bool is_ipv6 = destination_.find(':') != std::string::npos;
      flood["source_prefixes"].push_back(get_victim_network()["prefixes"][is_ipv6 ? 1 : 0]);
    }
    return flood;
  }

  Json draw_reflection_flood() {
    Json flood = draw_plain_flood();
    const int port = random_.draw_choice({53, 123, 389, 1900, 11211, 37810});
    flood.update({{"vector", port == 53 ? "dns_response" : "udp"},
                  {"source_port", port},
                  {"destination_port", random_.draw_choice({80, 443})},
                  {"headers", {{"payload_size", random_.draw_choice({440, 1400})}}},
                  {"source_pool", {{"seed", 1000}, {"unseen_fraction", 0}}}});
    return flood;
  }

  void vary_flood() {
    switch (random_.draw_index(8)) {
      case 0:
        get_flood()["ramp_s"] = random_.draw_choice({5, 20, 60});
        alert_s_ += random_.draw_time(0, get_flood()["ramp_s"]);
        break;
      case 1:
        get_flood()["pulse"] = {{"on_s", random_.draw_choice({2, 5, 12})},
                                {"off_s", random_.draw_choice({2, 10, 25})}};
        alert_s_ += random_.draw_time(0, 15);
        break;
      case 2:
        predates_probes_ = family_ != kClients;
        alert_s_ += random_.draw_choice({0, 10, 60});
        break;
      case 3:
        copy_clients();
        get_flood()["retransmits"] = random_.draw_chance(0.4);
        break;
      case 4:
        copy_clients();
        add_flow("decoy", get_flood(),
                 {{"headers", draw_fingerprint()}, {"source_pool", nullptr}, {"pps", 2000}});
        break;
      case 5:
        get_flood() = draw_reflection_flood();
        get_flood()["id"] = "reflection";
        names_vector_ = random_.draw_chance(0.3);
        break;
      case 6:
        add_flow("reflection", draw_reflection_flood());
        if (random_.draw_chance(0.5)) {
          const char* vector = random_.draw_choice({"icmp", "fragment", "tcp_rst"});
          add_flow("side", draw_plain_flood(), {{"vector", vector}, {"pps", 300}});
        }
        names_vector_ = false;
        break;
      default:
        change_fingerprint();
    }
    const char* features = random_.draw_choice({"all", "all", "flowspec", "none"});
    for (Json& network : scenario_["networks"]) network["rule_features"] = features;
  }

  // The flood takes its sources from the prefixes of the busiest link's clients.
  void copy_clients() {
    Json& flood = get_flood();
    flood.update({{"headers", nullptr},
                  {"source_prefixes", nullptr},
                  {"source_pool", get_flows()[0]["source_pool"]}});
    flood["source_pool"]["unseen_fraction"] = random_.draw_choice({0.0, 0.5});
  }

  void change_fingerprint() {
    const double change_s = alert_s_ + random_.draw_time(2, 15);
    get_flood()["headers"] = {{"tcp_window", 512}};
    add_flow("changed", get_flood(),
             {{"start_s", change_s},
              {"headers", {{"tcp_window", random_.draw_choice<Json>({1024, nullptr})}}}});
    get_flood()["stop_s"] = change_s;
    last_change_s_ = change_s + 10;
  }

  const Json& get_victim_network() const { return alliance_.get_networks()[routing_order_[0]]; }

  Json& add_alert(double at_s) {
    last_change_s_ = std::max(last_change_s_, at_s);
    Json& alert = scenario_["alerts"].emplace_back(
        Json{{"at_s", at_s}, {"asn", get_victim_network()["asn"]}, {"destination", destination_}});
    if (names_vector_) alert["vector"] = get_flood()["vector"];
    if (random_.draw_chance(0.4)) alert["observed_pps"] = get_flood()["pps"];
    return alert;
  }

  void vary_clients() {
    const size_t index = random_.draw_index(client_flow_count_);
    const Json clients = get_flows()[index];
    const double pps = clients["pps"];
    const double start_s = std::max(0.1, alert_s_ + random_.draw_time(-4, 12));
    switch (random_.draw_index(4)) {
      case 0:
        add_flow(
            "burst", clients,
            {{"pps", pps * random_.draw_choice({2, 4, 10})},
             {"start_s", start_s},
             {"pulse",
              {{"on_s", random_.draw_choice({1, 3})}, {"off_s", random_.draw_choice({5, 1000})}}}});
        break;
      case 1:  // Applications open further connections while the flood makes theirs fail.
        add_flow("retries", clients, {{"pps", pps * 2}, {"start_s", flood_start_s_ + 2}});
        break;
      case 2:
        add_crowd(start_s);
        break;
      default:
        get_flows()[index]["stop_s"] = start_s;
        add_flow("rerouted", clients, {{"start_s", start_s}, {"paths", make_paths(draw_path())}});
    }
  }

  // Most of a crowd has never been seen, and it uses all client links.
  void add_crowd(double start_s) {
    const double factor = random_.draw_choice({2, 5, 12});
    const double ramp_s = random_.draw_choice({0, 10});
    for (size_t index = 0; index < client_flow_count_; ++index) {
      Json crowd = get_flows()[index];
      crowd["source_pool"]["unseen_fraction"] = 0.9;
      add_flow(
          "crowd", crowd,
          {{"pps", crowd["pps"].get<double>() * factor}, {"start_s", start_s}, {"ramp_s", ramp_s}});
    }
  }

  void vary_visibility() {
    const size_t choice = random_.draw_index(4);
    if (choice == 0) scenario_["handshakes"] = false;
    // The other choices affect all flows of one link, or of each link.
    const Json link = get_flows()[random_.draw_index(client_flow_count_)]["paths"][0]["links"][0];
    const double loss_fraction = random_.draw_choice({0.05, 0.2, 0.5});
    for (Json& flow : get_flows()) {
      const bool is_on_link = flow["paths"][0]["links"][0] == link;
      if (choice == 1 && is_on_link) flow["handshakes"] = false;
      if (choice == 2 || (choice == 3 && is_on_link)) flow["ack_loss_fraction"] = loss_fraction;
    }
    const double history_s =
        random_.draw_chance(0.03) ? 600 : random_.draw_choice({5, 5, 12, 12, 30, 90});
    scenario_["warm_up_s"] = std::max(0.0, history_s - flood_start_s_);
  }

  // One network is cut off. Its packets and its probes' mirror streams all arrive afterward.
  void add_backlog() {
    const double at_s = std::max(1.0, alert_s_ + random_.draw_time(-6, 10));
    const double until_s = at_s + random_.draw_choice({0.5, 2.0, 5.0, 12.0});
    last_change_s_ = std::max(last_change_s_, until_s);
    const lab::Scenario scenario = lab::parse_scenario(scenario_).value();
    const Asn asn = random_.draw_element(random_.draw_element(scenario.flows).paths[0].hops).asn;
    const auto add_fault = [&](const char* action, const std::string& target) {
      scenario_["faults"].push_back(
          {{"at_s", at_s}, {"until_s", until_s}, {"action", action}, {"target", target}});
    };
    add_fault("partition", fmt::format("manager:{}", asn.value));
    const bool holds_mirrors = random_.draw_chance(0.5);
    const bool holds_traffic = !holds_mirrors || random_.draw_chance(0.5);
    std::set<std::string> links;
    for (size_t index = 0; index < scenario.flows.size(); ++index) {
      for (const lab::Hop& hop : scenario.flows[index].paths[0].hops) {
        if (hop.asn != asn) continue;
        links.insert({hop.inbound_link, hop.outbound_link});
        if (holds_traffic) get_flows()[index]["backlog"] = {{"start_s", at_s}, {"stop_s", until_s}};
      }
    }
    for (const std::string& link : links) {
      if (holds_mirrors && scenario.has_probe(asn, link))
        add_fault("hold_mirror", lab::format_target({asn, Role::kProbe, link}));
    }
  }

  void add_operator_actions() {
    const lab::Scenario scenario = lab::parse_scenario(scenario_).value();
    const lab::FlowSpec& flood = *std::ranges::find_if(scenario.flows, &lab::FlowSpec::is_attack);
    const lab::Hop& entry = random_.draw_element(flood.paths).hops[0];
    const double first_s = alert_s_ + random_.draw_time(3, 12);
    const double second_s = first_s + random_.draw_time(1, 25);
    const auto add_action = [&](double at_s, const char* action) {
      last_change_s_ = std::max(last_change_s_, at_s);
      scenario_["actions"].push_back({{"at_s", at_s},
                                      {"action", action},
                                      {"asn", entry.asn.value},
                                      {"link", entry.inbound_link}});
    };
    switch (random_.draw_index(4)) {
      case 0:
        add_alert(first_s)["tolerated_pps"] = flood.pps * random_.draw_choice({0.5, 0.9, 1.2});
        add_alert(second_s)["tolerated_pps"] = random_.draw_choice({0, 10, 50});
        break;
      case 1:
        add_action(first_s, "revoke");
        if (random_.draw_chance(0.6)) add_action(second_s, "approve");
        break;
      case 2:
        scenario_["networks"][scenario.network_indexes.at(entry.asn)]["policy"]["mode"] = "manual";
        add_action(first_s, "approve");
        if (random_.draw_chance(0.3)) add_action(second_s, "revoke");
        break;
      default:
        scenario_["alerts"][0]["close_s"] = first_s;
        add_alert(second_s);
    }
  }

  // Further alerts repeat, enclose or widen the first one, before or after an override.
  void add_overrides() {
    const lab::Scenario scenario = lab::parse_scenario(scenario_).value();
    const lab::FlowSpec& flood = *std::ranges::find_if(scenario.flows, &lab::FlowSpec::is_attack);
    const Prefix wider = make_prefix(flood.destination.address, flood.destination.length - 2);
    if (random_.draw_chance(0.3)) scenario_["alerts"][0]["destination"] = to_string(wider);
    double time_s = alert_s_ + 3;
    for (size_t count = 3 + random_.draw_index(4); count > 0; --count) {
      time_s += random_.draw_time(0.1, random_.draw_choice({1, 5, 25}));
      last_change_s_ = std::max(last_change_s_, time_s);
      if (random_.draw_chance(0.3)) add_replica_fault(time_s);
      if (random_.draw_chance(0.4)) {
        names_vector_ = random_.draw_chance(0.6);
        add_alert(time_s)["destination"] =
            random_.draw_chance(0.5) ? to_string(wider) : destination_;
        continue;
      }
      const lab::Hop& entry = random_.draw_element(flood.paths).hops[0];
      Json choice = {
          {"at_s", time_s},
          {"asn", entry.asn.value},
          {"link", entry.inbound_link},
          {"mode", random_.draw_choice({"lifted", "lifted", "pinned", "ordered", "automatic"})}};
      if (choice["mode"] == "pinned" || choice["mode"] == "ordered") {
        choice["rate_pps"] = random_.draw_choice({5, 30, 150});
      }
      scenario_["alerts"][random_.draw_index(scenario_["alerts"].size())]["overrides"].push_back(
          choice);
    }
  }

  // One of the victim's replicas fails around `time_s`, unless an earlier fault lasts until then.
  void add_replica_fault(double time_s) {
    const double at_s = time_s + random_.draw_time(-2, 0.2);
    const double until_s = at_s + random_.draw_choice({1, 5, 12, 30});
    Json& faults = scenario_["faults"];
    if (!faults.empty() && faults.back()["until_s"] >= at_s) return;
    last_change_s_ = std::max(last_change_s_, until_s);
    const Json& network = get_victim_network();
    const NodeId replica{
        Asn{network["asn"].get<uint32_t>()}, Role::kManager,
        std::to_string(random_.draw_index(network["manager_count"].get<size_t>()))};
    faults.push_back(
        {{"at_s", at_s},
         {"until_s", until_s},
         {"action", random_.draw_choice({"partition", "partition", "kill", "power_loss"})},
         {"target", lab::format_target(replica)}});
  }

  // The CPU time of a schedule grows with its length, so the longest ones are the rarest.
  void add_long_period() {
    scenario_["handshakes"] = random_.draw_chance(0.5);
    if (random_.draw_chance(0.5)) {
      const double close_s = alert_s_ + random_.draw_choice({300, 1000, 1000, 3600});
      scenario_["alerts"][0]["close_s"] = close_s;
      add_alert(close_s + random_.draw_choice({1, 30, 120}));
      return;
    }
    const double history_s =
        random_.draw_chance(0.01) ? 86400 : random_.draw_choice({600, 600, 1800, 3600});
    scenario_["warm_up_s"] = history_s;
    // A busy period early in the history sets the links' peaks.
    const Json clients = get_flows()[random_.draw_index(client_flow_count_)];
    const double start_s = -random_.draw_time(130, history_s - 10);
    add_flow("busy", clients, {{"pps", 20}, {"start_s", start_s}, {"stop_s", start_s + 120}});
    if (random_.draw_chance(0.5)) vary_clients();
  }

  const ScheduleFamily family_;
  lab::Random random_;
  RandomAlliance alliance_;
  const RandomAlliance::RoutingOrder routing_order_;
  const std::string destination_;
  Json scenario_;
  const double flood_start_s_ = random_.draw_time(2, 5);
  double alert_s_ = flood_start_s_ + random_.draw_choice({0.3, 1.0, 3.0, 3.0, 8.0});
  double last_change_s_ = 0;
  bool names_vector_ = random_.draw_chance(0.6);
  bool predates_probes_ = false;
  size_t client_flow_count_ = 0;
};

}  // namespace

lab::Json generate_mixed_schedule(uint64_t seed, ScheduleFamily family) {
  return MixedScheduleGenerator(seed, family).generate();
}

}  // namespace bifrost::simulation
