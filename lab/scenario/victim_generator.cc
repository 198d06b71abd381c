#include "lab/scenario/victim_generator.h"

#include <numeric>

#include "common/bit_rate.h"
#include "lab/scenario/random.h"

namespace bifrost::lab {
namespace {

constexpr uint32_t kVictimAsn = 64512;
constexpr double kLearningSeconds = 30;
constexpr double kOnsetSeconds = 1;
constexpr double kVictimScenarioSeconds = 21;
constexpr double kCrowdRampSeconds = 2;
constexpr double kMinFloodPps = 100'000;
constexpr double kMaxFloodPps = 2'000'000;
constexpr double kMinSynCapacityPps = 5000;
constexpr double kEntryZipfExponent = 0.7;

struct Capacities {
  double link_bps = 0;
  double udp_pps = 0;
  double syn_pps = 0;
};

bool is_syn_flow(const Json& flow) {
  return !flow.contains("vector");
}

double compute_line_bits_per_packet(const Json& flow, bool is_ipv6) {
  double size_sum = 0;
  double share_sum = 0;
  for (const Json& sizes : flow.value("payload_sizes", Json::array())) {
    size_sum += sizes.value("share", 1.0) * (sizes.value("min", 0.0) + sizes.value("max", 0.0)) / 2;
    share_sum += sizes.value("share", 1.0);
  }
  const double header_size =
      (is_ipv6 ? 40 : 20) + (flow.value("vector", "tcp").starts_with("tcp") ? 20 : 8);
  return kBitsPerByte * (kFramingSize + header_size + size_sum / std::max(share_sum, 1.0));
}

Capacities compute_capacities(const VictimCase& victim_case) {
  const VictimTraffic traffic = get_victim_traffic(victim_case.victim);
  Capacities capacities{.syn_pps = kMinSynCapacityPps};
  for (const Json& flow : traffic.flows) {
    const double pps = victim_case.normal_pps * flow.value("pps", 0.0);
    capacities.link_bps +=
        victim_case.link_headroom * pps * compute_line_bits_per_packet(flow, victim_case.is_ipv6);
    if (is_syn_flow(flow)) {
      capacities.syn_pps = std::max(capacities.syn_pps, victim_case.syn_headroom * pps);
    }
  }
  capacities.udp_pps =
      victim_case.udp_headroom * victim_case.normal_pps * traffic.flows[0].value("pps", 0.0);
  return capacities;
}

// Returns the capacity of the service that `flood` loads, if any.
std::optional<double> find_service_capacity(const VictimCase& victim_case, FloodKind flood) {
  if (is_syn_flow(build_flood(flood, victim_case.victim))) {
    return compute_capacities(victim_case).syn_pps;
  }
  const bool is_to_udp_service = get_victim_traffic(victim_case.victim).udp_port &&
                                 (flood == FloodKind::kCopiedUdp || flood == FloodKind::kLargeUdp);
  return is_to_udp_service ? std::optional(compute_capacities(victim_case).udp_pps) : std::nullopt;
}

double draw_log_uniform(Random& random, double min, double max) {
  return std::exp(random.draw_uniform(std::log(min), std::log(max)));
}

VictimFlood draw_victim_flood(const VictimCase& victim_case, Random& random) {
  using enum FloodKind;
  VictimFlood flood{
      random.draw_choice({kPlainSyn, kCopiedSyn, kAck, kReflection, kDnsReflection, kRandomUdp,
                          kRandomUdp, kLargeUdp, kCopiedUdp, kCopiedUdp, kFragment, kIcmp})};
  const double saturating_pps =
      std::min(find_service_capacity(victim_case, flood.kind).value_or(INFINITY),
               compute_capacities(victim_case).link_bps /
                   compute_line_bits_per_packet(build_flood(flood.kind, victim_case.victim),
                                                victim_case.is_ipv6));
  // One flood in ten is too small to overload the victim.
  const double load_factor = random.draw_chance(0.1) ? 0.2 : draw_log_uniform(random, 1.2, 5);
  flood.pps = std::clamp(load_factor * saturating_pps, kMinFloodPps, kMaxFloodPps);
  for (size_t count = 1 + random.draw_index(3); flood.entry_shares.size() < count;) {
    flood.entry_shares[int(random.draw_index(kVictimEntryCount))] = draw_log_uniform(random, 1, 10);
  }
  return flood;
}

double draw_crowd_factor(const VictimCase& victim_case, Random& random) {
  return random.draw_uniform(1.2,
                             0.85 * std::min(victim_case.link_headroom, victim_case.udp_headroom));
}

// Two entries are in the victim's network, and two in each of its neighbors.
Json build_entry_path(int index, double share) {
  Json links = {fmt::format("edge-{}", index)};
  if (index % 3 != 0) links.push_back(fmt::format("peer-{}", index % 3));
  links.push_back("victim");
  return {{"links", links}, {"share", share}};
}

class VictimScenarioBuilder {
 public:
  VictimScenarioBuilder(const VictimCase& victim_case, double rate_scale)
      : case_(victim_case), rate_scale_(rate_scale) {}

  Json build() const {
    Json alert = {{"at_s", kOnsetSeconds + case_.alert_delay_s},
                  {"asn", kVictimAsn},
                  {"destination", get_destination()}};
    if (case_.alert_names_vector && case_.floods.size() == 1) {
      alert["vector"] = build_flood(case_.floods[0].kind, case_.victim).value("vector", "tcp_syn");
    }
    return {{"seed", case_.seed},
            {"duration_s", kVictimScenarioSeconds},
            {"warm_up_s", kLearningSeconds},
            {"rate_scale", rate_scale_},
            {"victim_answer_pps", 1e9},
            {"verdict_policy", "gated"},
            {"handshakes", !case_.is_asymmetric},
            {"networks", build_networks()},
            {"links", build_links()},
            {"services", build_services()},
            {"flows", build_flows()},
            {"alerts", Json::array({alert})}};
  }

 private:
  std::string get_destination() const {
    if (traffic_.is_prefix) return case_.is_ipv6 ? "2001:db8:1::/48" : "198.18.1.0/24";
    return case_.is_ipv6 ? "2001:db8:1::10/128" : "198.18.1.10/32";
  }

  double scale_rate(double rate) const { return std::ceil(rate / rate_scale_); }

  Json build_networks() const {
    Json networks = Json::array();
    for (uint32_t index = 0; index < 3; ++index) {
      networks.push_back({{"asn", kVictimAsn + index},
                          {"rule_features", case_.uses_flowspec ? "flowspec" : "all"}});
    }
    Json settings = {{"prefix", get_destination()}};
    if (case_.has_configured_capacities) {
      settings["capacity_bps"] = scale_rate(capacities_.link_bps);
      // The setting has no vector, so it describes the service that the first flood loads.
      const std::optional<double> service_pps =
          case_.floods.empty() ? std::nullopt : find_service_capacity(case_, case_.floods[0].kind);
      if (service_pps) settings["capacity_pps"] = scale_rate(*service_pps);
    }
    networks[0]["prefixes"] = {"198.18.0.0/22", "2001:db8::/44"};
    networks[0]["prefix_settings"] = Json::array({settings});
    return networks;
  }

  Json build_links() const {
    const auto make_end = [](int index) { return Json{{"asn", kVictimAsn + index}}; };
    Json links = Json::array();
    links.push_back({{"id", "victim"},
                     {"kind", "customer"},
                     {"ends", Json::array({make_end(0)})},
                     {"capacity_bps", scale_rate(capacities_.link_bps)},
                     {"tap", case_.is_tapped}});
    for (const int index : {1, 2}) {
      links.push_back({{"id", fmt::format("peer-{}", index)},
                       {"ends", Json::array({make_end(0), make_end(index)})}});
    }
    for (int index = 0; index < kVictimEntryCount; ++index) {
      links.push_back(
          {{"id", fmt::format("edge-{}", index)}, {"ends", Json::array({make_end(index % 3)})}});
    }
    return links;
  }

  Json build_services() const {
    Json services = Json::array();
    services.push_back({{"destination", get_destination()},
                        {"vector", "tcp_syn"},
                        {"capacity_pps", scale_rate(capacities_.syn_pps)}});
    if (!traffic_.udp_port) return services;
    services.push_back({{"destination", get_destination()},
                        {"vector", "udp"},
                        {"destination_port", *traffic_.udp_port},
                        {"capacity_pps", scale_rate(capacities_.udp_pps)}});
    return services;
  }

  Json build_flows() const {
    std::vector<double> shares = compute_zipf_shares(kVictimEntryCount, kEntryZipfExponent);
    std::ranges::shuffle(shares, Random(case_.seed));
    Json flows = Json::array();
    Json legitimate_flows = traffic_.flows;
    if (case_.new_service_fraction > 0) {
      legitimate_flows.push_back(build_new_service());
      legitimate_flows.back().update(
          {{"pps", case_.new_service_fraction}, {"start_s", kOnsetSeconds}});
    }
    for (Json flow : legitimate_flows) {
      const double pps = case_.normal_pps * flow.value("pps", 0.0) / rate_scale_;
      flow.update({{"destination", get_destination()},
                   {"pps", pps},
                   {"source_pool", {{"prefix_count", 5000}, {"unseen_fraction", 0.2}}}});
      if (flow.contains("sessions")) {
        flow["sessions"]["count"] = std::llround(scale_rate(flow["sessions"].value("count", 0.0)));
      }
      for (int index = 0; index < kVictimEntryCount; ++index) {
        flow["paths"].push_back(build_entry_path(index, shares[index]));
      }
      flows.push_back(flow);
      if (case_.crowd_factor == 1) continue;
      flow.update({{"id", flow.value("id", "") + "-crowd"},
                   {"pps", pps * (case_.crowd_factor - 1)},
                   {"start_s", kOnsetSeconds},
                   {"ramp_s", kCrowdRampSeconds}});
      flows.push_back(flow);
    }
    for (const VictimFlood& flood : case_.floods) {
      Json flow = build_flood(flood.kind, case_.victim);
      flow.update({{"destination", get_destination()},
                   {"pps", scale_rate(flood.pps)},
                   {"start_s", kOnsetSeconds}});
      if (flood.retransmits) flow["retransmits"] = true;
      for (const auto& [index, share] : flood.entry_shares) {
        flow["paths"].push_back(build_entry_path(index, share));
      }
      flows.push_back(flow);
    }
    return flows;
  }

  const VictimCase& case_;
  double rate_scale_;
  const VictimTraffic traffic_ = get_victim_traffic(case_.victim);
  const Capacities capacities_ = compute_capacities(case_);
};

}  // namespace

bool VictimCase::is_separable() const {
  return std::ranges::all_of(
      floods, [&](const VictimFlood& flood) { return lab::is_separable(flood.kind, victim); });
}

std::string VictimCase::describe() const {
  std::string text = fmt::format("{} {:.0f}k", kVictimKindNames.at(static_cast<size_t>(victim)),
                                 normal_pps / 1000);
  if (crowd_factor > 1) text += fmt::format(", crowd x{:.1f}", crowd_factor);
  if (new_service_fraction > 0)
    text += fmt::format(", new service {:.0f}k", new_service_fraction * normal_pps / 1000);
  for (const VictimFlood& flood : floods) {
    text += fmt::format(", {} {:.0f}k", kFloodKindNames.at(static_cast<size_t>(flood.kind)),
                        flood.pps / 1000);
  }
  for (const auto& [is_set, flag] : {std::pair{has_configured_capacities, "capacities"},
                                     {is_ipv6, "ipv6"},
                                     {is_asymmetric, "asymmetric"},
                                     {is_tapped, "tap"},
                                     {uses_flowspec, "flowspec"},
                                     {alert_names_vector, "named vector"}}) {
    if (is_set) text += fmt::format(", {}", flag);
  }
  return text;
}

VictimCase generate_victim_case(uint64_t seed) {
  Random random(derive_seed(seed, 0));
  VictimCase victim_case{.name = std::to_string(seed),
                         .seed = seed,
                         .victim = static_cast<VictimKind>(seed % kVictimKindNames.size()),
                         .normal_pps = draw_log_uniform(random, 60'000, 350'000),
                         .link_headroom = random.draw_uniform(2, 5),
                         .udp_headroom = random.draw_uniform(2.5, 5),
                         .syn_headroom = random.draw_uniform(8, 20),
                         .has_configured_capacities = random.draw_chance(0.5),
                         .is_ipv6 = random.draw_chance(0.25),
                         .is_asymmetric = random.draw_chance(0.25),
                         .is_tapped = random.draw_chance(0.25),
                         .uses_flowspec = random.draw_chance(0.25),
                         .alert_names_vector = random.draw_chance(0.5),
                         .alert_delay_s = random.draw_time(0.5, 3)};
  if (random.draw_chance(0.3)) victim_case.crowd_factor = draw_crowd_factor(victim_case, random);
  const bool is_false_alert = random.draw_chance(victim_case.crowd_factor > 1 ? 0.5 : 0.05);
  const size_t flood_count = is_false_alert ? 0 : random.draw_choice({1, 1, 1, 1, 1, 2});
  while (victim_case.floods.size() < flood_count) {
    VictimFlood flood = draw_victim_flood(victim_case, random);
    flood.pps = std::min(flood.pps, kMaxFloodPps / double(flood_count));
    if (std::ranges::count(victim_case.floods, flood.kind, &VictimFlood::kind) == 0) {
      victim_case.floods.push_back(flood);
    }
  }
  return victim_case;
}

VictimCase generate_mixed_victim_case(uint64_t seed) {
  enum Event : uint8_t { kFlood, kFloodAndCrowd, kCrowd, kNewService, kNothing, kEventCount };
  const auto event = static_cast<Event>(seed % kEventCount);
  Random random(derive_seed(seed, 1));
  VictimCase victim_case = generate_victim_case(seed);
  victim_case.crowd_factor =
      event == kFloodAndCrowd || event == kCrowd ? draw_crowd_factor(victim_case, random) : 1;
  if (event == kNewService) victim_case.new_service_fraction = draw_log_uniform(random, 0.02, 0.6);
  if (event > kFloodAndCrowd) {
    victim_case.floods.clear();
  } else if (victim_case.floods.empty()) {
    victim_case.floods.push_back(draw_victim_flood(victim_case, random));
  }
  return victim_case;
}

std::vector<VictimCase> list_named_victim_cases() {
  const std::map<int, double> entry_shares = {{0, 2}, {1, 5}, {5, 3}};
  return {{.name = "cgnat-random-udp",
           .victim = VictimKind::kCgnat,
           .normal_pps = 262'000,
           .link_headroom = 2,
           .floods = {{FloodKind::kRandomUdp, 900'000, entry_shares}}},
          {.name = "dns-queries",
           .victim = VictimKind::kDns,
           .link_headroom = 20,
           .floods = {{FloodKind::kCopiedUdp, 800'000, {{0, 1}, {1, 1}, {2, 1}, {3, 1}, {4, 1}}}}},
          {.name = "vpn-random-ports",
           .victim = VictimKind::kVpn,
           .floods = {{FloodKind::kRandomUdp, 600'000, entry_shares}}},
          {.name = "web-crowd", .link_headroom = 5, .udp_headroom = 5, .crowd_factor = 3},
          {.name = "copied-syns",
           .link_headroom = 10,
           .floods = {{FloodKind::kCopiedSyn, 250'000, entry_shares, /*retransmits=*/true}}}};
}

Json build_victim_scenario(const VictimCase& victim_case, double rate_scale) {
  return VictimScenarioBuilder(victim_case, rate_scale).build();
}

}  // namespace bifrost::lab
