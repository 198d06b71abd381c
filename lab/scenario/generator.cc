#include "lab/scenario/generator.h"

#include <algorithm>
#include <numeric>

#include "common/files.h"
#include "lab/scenario/topology.h"
#include "lab/scenario/variations.h"

namespace bifrost::lab {
namespace {

constexpr double kFloodStartSeconds = 5;
constexpr double kAlertSeconds = 8;
// Probes record normal traffic for longer than the 10 s that signatures and ceilings need.
constexpr double kWarmUpSeconds = 8;
constexpr double kMaxSkewMs = 2000;
constexpr size_t kLegitimateEntryCount = 4;
constexpr double kSharedClientFraction = 0.8;
constexpr std::array kFloodVectors = {"tcp_syn",     "udp",      "dns_response",
                                      "tcp_ack",     "tcp_syn",  "icmp",
                                      "tcp_syn_ack", "fragment", "tcp_rst"};
constexpr size_t kReflectorLinkCount = 3;
constexpr double kOwnQueryPps = 100;

struct ServiceTraffic {
  uint16_t port = 0;
  int forged_payload_size = 0;
  int min_query_size = 0;  // Of the payload of the victim's own queries.
  int max_query_size = 0;
};

constexpr std::array<ServiceTraffic, 3> kServiceTraffic = {
    {{53, 36, 28, 60}, {123, 8, 48, 48}, {389, 52, 70, 120}}};

// The private 16-bit range ends at 65534; larger alliances continue in the 32-bit one.
uint32_t get_asn(int network) {
  return network < 1023 ? 64512U + network : 4200000000U + network;
}

// Returns the first three bytes of one of the four /24s in a network's /22.
std::string format_ipv4_subnet(int network, int subnet) {
  const bool is_benchmark_range = network < 128;  // 198.18.0.0/15
  return fmt::format("{}.{}.{}", is_benchmark_range ? 198 : 10,
                     (is_benchmark_range ? 18 : 0) + network / 64, network % 64 * 4 + subnet);
}

std::string format_member_link(int first, int second) {
  return fmt::format("{}-{}", get_asn(std::min(first, second)), get_asn(std::max(first, second)));
}

class ScenarioGenerator {
 public:
  ScenarioGenerator(const GeneratorOptions& options, Topology topology, Random random)
      : options_(options),
        topology_(std::move(topology)),
        neighbors_(topology_.list_neighbors()),
        random_(random),
        flood_stop_s_(options.duration_s - 5) {}

  Json generate(int probe_count) {
    add_networks();
    add_links(probe_count);
    std::vector<int> victims = draw_permutation(topology_.node_count);
    for (int rank = 0; rank < options_.incident_count; ++rank) {
      add_incident(rank, victims[rank % victims.size()]);
    }
    const int trace_count = alerts_.empty() || options_.has_reflections ? 0 : options_.trace_count;
    for (int index = 0; index < trace_count; ++index) add_trace();
    for (int index = 0; index < options_.fault_count; ++index) add_random_fault();
    add_manager_failures();
    Json query_loads = Json::array();
    if (options_.query_packets_per_s > 0) {
      query_loads.push_back({{"asn", get_asn(victims.back())},
                             {"start_s", kFloodStartSeconds},
                             {"stop_s", flood_stop_s_},
                             {"packets_per_s", options_.query_packets_per_s}});
    }
    Json usage_samples = Json::array();
    for (const double time_s :
         std::set(options_.usage_times_s.begin(), options_.usage_times_s.end())) {
      usage_samples.push_back({{"at_s", time_s}});
    }
    return {{"seed", options_.seed},
            {"duration_s", options_.duration_s},
            {"rate_scale", 1000},
            {"round_trip_ms", options_.round_trip_ms},
            {"warm_up_s", kWarmUpSeconds},
            {"background",
             {{"mean_pps", options_.background_pps},
              {"zipf_exponent", 0.8},
              {"destination_count", options_.background_destination_count}}},
            {"networks", networks_},
            {"links", links_},
            {"flows", flows_},
            {"alerts", alerts_},
            {"traces", traces_},
            {"query_loads", query_loads},
            {"usage_samples", usage_samples},
            {"faults", faults_}};
  }

 private:
  struct EdgeLink {
    std::string id;
    int network = 0;
  };

  std::vector<int> draw_permutation(size_t count) {
    std::vector<int> indexes(count);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, random_);
    return indexes;
  }

  int draw_skew_ms() { return static_cast<int>(random_.draw_uniform(-kMaxSkewMs, kMaxSkewMs)); }

  void add_networks() {
    for (int network = 0; network < topology_.node_count; ++network) {
      networks_.push_back({{"asn", get_asn(network)},
                           {"prefixes", Json::array({format_ipv4_subnet(network, 0) + ".0/22",
                                                     fmt::format("2001:db8:{:x}::/48", network)})},
                           {"manager_count", kDefaultManagerCount},
                           {"clock_skew_ms", draw_skew_ms()}});
    }
  }

  // Gives the link's ends probes while `probe_budget` lasts.
  void add_link(const std::string& id, const char* kind, std::initializer_list<int> networks,
                int& probe_budget) {
    Json ends = Json::array();
    for (const int network : networks) {
      Json& end = ends.emplace_back(Json{{"asn", get_asn(network)}});
      if (probe_budget == 0) {
        end["probe"] = false;
        continue;
      }
      --probe_budget;
      end["clock_skew_ms"] = draw_skew_ms();
      probes_.push_back({Asn{get_asn(network)}, Role::kProbe, id});
      probes_by_link_[id].push_back(probes_.back());
    }
    links_.push_back({{"id", id}, {"kind", kind}, {"ends", ends}});
  }

  // Every network gets one customer link. Further edge links favor well-connected networks.
  void add_links(int probe_count) {
    int probe_budget = probe_count - topology_.node_count;
    for (const auto& [first, second] : topology_.edges) {
      add_link(format_member_link(first, second), "member", {first, second}, probe_budget);
    }
    probe_budget += topology_.node_count;
    std::vector<int> link_counts(topology_.node_count);
    for (int index = 0; probe_budget > 0; ++index) {
      int network = index % topology_.node_count;
      if (index >= topology_.node_count && !topology_.edges.empty()) {
        const auto& edge = random_.draw_element(topology_.edges);
        network = random_.draw_index(2) == 0 ? edge.first : edge.second;
      }
      const int link_index = link_counts[network]++;
      const char* kind = link_index % 2 == 0 ? "customer" : "external";
      edge_links_.push_back(
          {fmt::format("{}-{}-{}", get_asn(network), kind, link_index / 2), network});
      add_link(edge_links_.back().id, kind, {network}, probe_budget);
    }
  }

  // Follows a random shortest path to `exit`. A detour may first move sideways by one hop.
  std::vector<std::string> draw_path(const EdgeLink& entry, const EdgeLink& exit,
                                     const std::vector<int>& distances, bool allows_detour) {
    std::vector<std::string> links = {entry.id};
    for (int network = entry.network; network != exit.network; allows_detour = false) {
      std::vector<int> candidates = neighbors_[network];
      std::erase_if(candidates, [&](int neighbor) {
        return distances[neighbor] >= distances[network] + (allows_detour ? 1 : 0);
      });
      const int next = random_.draw_element(candidates);
      links.push_back(format_member_link(network, next));
      network = next;
    }
    links.push_back(exit.id);
    return links;
  }

  // Both parameters are indexes of `edge_links_`.
  Json draw_paths(std::span<const int> entries, int exit_index) {
    const EdgeLink& exit = edge_links_[exit_index];
    const std::vector<int> distances = compute_distances(neighbors_, exit.network);
    const std::vector<double> shares = compute_zipf_shares(entries.size(), 1);
    Json paths = Json::array();
    for (size_t rank = 0; rank < entries.size(); ++rank) {
      const EdgeLink& entry = edge_links_[entries[rank]];
      std::map<std::vector<std::string>, double> path_shares;
      path_shares[draw_path(entry, exit, distances, false)] += 0.6 * shares[rank];
      path_shares[draw_path(entry, exit, distances, true)] += 0.4 * shares[rank];
      for (const auto& [links, share] : path_shares) {
        paths.push_back({{"share", share}, {"links", links}});
        for (const std::string& link : links) {
          std::ranges::copy(probes_by_link_[link], std::back_inserter(path_probes_));
        }
      }
    }
    return paths;
  }

  // Most clients use the flood's entries, in the flood's proportions. `paths` has the others.
  static Json add_shared_paths(Json paths, const Json& flood_paths) {
    for (Json& path : paths)
      path["share"] = path["share"].get<double>() * (1 - kSharedClientFraction);
    Json entry;
    for (const Json& path : flood_paths) {
      // One path per entry keeps a large lab's path count low.
      if (std::exchange(entry, path["links"][0]) != path["links"][0]) {
        paths.push_back({{"share", 0.0}, {"links", path["links"]}});
      }
      Json& share = paths.back()["share"];
      share = share.get<double>() + kSharedClientFraction * path["share"].get<double>();
    }
    return paths;
  }

  void add_flood_flows(int rank, int victim, const std::string& destination, const char* vector,
                       double pps) {
    std::vector<int> entries = draw_permutation(edge_links_.size());
    std::erase(entries, victim);
    const size_t entry_count =
        std::clamp<size_t>(entries.size() * 3 / 4, 1, static_cast<size_t>(options_.entry_count));
    entries.resize(std::min(entries.size(), entry_count + kLegitimateEntryCount));
    Json flow = {
        {"id", fmt::format("flood-{}", rank)},
        {"attack", true},
        {"destination", destination},
        {"vector", vector},
        {"pps", pps},
        {"start_s", kFloodStartSeconds},
        {"stop_s", flood_stop_s_},
        {"source_prefixes",
         Json::array({networks_[victim]["prefixes"][destination.ends_with("/128") ? 1 : 0]})},
        {"paths", draw_paths(std::span(entries).first(entry_count), victim)}};
    flows_.push_back(flow);
    const std::vector<int> legitimate_entries(entries.rbegin(), entries.rend() - entry_count + 1);
    flow.erase("source_prefixes");
    flow.update(
        {{"id", fmt::format("legitimate-{}", rank)},
         {"attack", false},
         {"pps", std::max(50.0, std::round(pps / 225))},
         {"start_s", 0},
         {"stop_s", options_.duration_s},
         {"source_pool", {{"seed", rank}}},
         {"paths", add_shared_paths(draw_paths(legitimate_entries, victim), flow["paths"])}});
    flows_.push_back(flow);
  }

  // Requests, replies, the victim's own queries and their answers each draw their own paths.
  void add_reflection_flows(int rank, int victim, const std::string& address, double pps) {
    std::vector<int> spoofers = draw_permutation(edge_links_.size());
    std::erase(spoofers, victim);
    const size_t reflector_count = std::min(kReflectorLinkCount, spoofers.size() / 2);
    const std::vector<int> reflectors(spoofers.end() - reflector_count, spoofers.end());
    spoofers.resize(spoofers.size() - reflector_count);
    // Requests from the victim's own network would need an operator's approval.
    std::erase_if(spoofers, [&](int index) { return edge_links_[index].network == victim; });
    spoofers.resize(std::min<size_t>(spoofers.size(), options_.entry_count));
    if (reflectors.empty() || spoofers.empty()) return;
    Json request_paths = Json::array();
    for (const int reflector : reflectors)
      std::ranges::copy(draw_paths(spoofers, reflector), std::back_inserter(request_paths));

    const ServiceTraffic& service = kServiceTraffic[rank % kServiceTraffic.size()];
    const bool is_ipv6 = address.ends_with("/128");
    Json flow = {{"id", fmt::format("flood-{}", rank)},
                 {"attack", true},
                 {"destination", is_ipv6 ? "2001:db8:ffff::/120" : "203.0.113.0/24"},
                 {"vector", "udp"},
                 {"destination_port", service.port},
                 {"headers", {{"payload_size", service.forged_payload_size}}},
                 {"pps", pps},
                 {"start_s", kFloodStartSeconds},
                 {"stop_s", flood_stop_s_},
                 {"source_prefixes", Json::array({address})},
                 {"paths", request_paths},
                 {"reflection", {{"paths", draw_paths(reflectors, victim)}}}};
    flows_.push_back(flow);
    flow.erase("headers");
    flow.update(
        {{"id", fmt::format("legitimate-{}", rank)},
         {"attack", false},
         {"destination", is_ipv6 ? "2001:db8:ffff::/126" : "203.0.113.0/30"},
         {"payload_sizes",
          Json::array({{{"min", service.min_query_size}, {"max", service.max_query_size}}})},
         {"pps", kOwnQueryPps},
         {"start_s", 0},
         {"stop_s", options_.duration_s},
         {"paths", draw_paths(std::array{victim}, reflectors.front())},
         {"reflection",
          {{"payload_size", 200}, {"paths", draw_paths(std::span(reflectors).first(1), victim)}}}});
    flows_.push_back(flow);
  }

  void add_incident(int rank, int victim) {
    const int ordinal = rank / topology_.node_count;  // Among the incidents of this victim.
    const bool is_ipv6 = rank % 4 == 3;
    const std::string destination =
        is_ipv6 ? fmt::format("2001:db8:{:x}:{:x}::1/128", victim, ordinal)
                : fmt::format("{}.{}/32", format_ipv4_subnet(victim, ordinal % 4), ordinal / 4 + 1);
    const char* vector =
        options_.has_reflections ? "any" : kFloodVectors[rank % kFloodVectors.size()];
    const double pps = std::round(std::max(options_.flood_pps / (rank + 1),
                                           std::min(options_.min_flood_pps, options_.flood_pps)));

    if (options_.has_reflections) {
      add_reflection_flows(rank, victim, destination, pps);
    } else {
      add_flood_flows(rank, victim, destination, vector, pps);
    }

    Json& alert = alerts_.emplace_back(Json{
        {"id", fmt::format("alert-{}", rank)},
        {"at_s", rank == 0
                     ? kAlertSeconds
                     : random_.draw_time(kAlertSeconds, kAlertSeconds + options_.alert_spread_s)},
        {"asn", get_asn(victim)},
        {"destination", destination},
        {"vector", vector},
        {"observed_pps", pps}});
    if (options_.samples_per_s > 0) {
      alert["samples"] = {{"per_s", options_.samples_per_s / options_.incident_count},
                          {"start_s", kAlertSeconds - 1},
                          {"stop_s", flood_stop_s_}};
    }
  }

  void add_trace() {
    const size_t rank = random_.draw_index(alerts_.size());
    const double sent_s = random_.draw_time(kFloodStartSeconds, flood_stop_s_ - 1);
    traces_.push_back(
        {{"at_s", random_.draw_time(sent_s + 0.1, std::min(sent_s + 60, flood_stop_s_ + 2))},
         {"asn", alerts_[rank]["asn"]},
         {"flow", fmt::format("flood-{}", rank)},
         {"sent_s", sent_s},
         {"packet_count", 100}});
  }

  // Three of four targets are on a flow's path, where a fault can change an answer.
  std::string draw_fault_target() {
    const bool is_on_path = !path_probes_.empty() && random_.draw_index(4) != 0;
    const NodeId& probe = random_.draw_element(is_on_path ? path_probes_ : probes_);
    const size_t choice = random_.draw_index(10);
    if (choice < 3) return format_target(probe);
    if (choice < 5) return format_target({probe.asn, Role::kEnforcer});
    if (choice < 6) return fmt::format("manager:{}", probe.asn.value);
    return format_target(
        {probe.asn, Role::kManager, std::to_string(random_.draw_index(kDefaultManagerCount))});
  }

  void add_random_fault() {
    const std::string action = options_.fault_actions.empty()
                                   ? std::string(random_.draw_element(kDefaultFaultActionNames))
                                   : random_.draw_element(options_.fault_actions);
    const double at_s = random_.draw_time(kFloodStartSeconds, flood_stop_s_ - 1);
    Json& fault = faults_.emplace_back(
        Json{{"at_s", at_s},
             {"until_s", random_.draw_time(at_s + 0.1, std::min(at_s + 10, flood_stop_s_))},
             {"action", action},
             {"target", draw_fault_target()}});
    const FaultAction parsed_action = parse_fault_action(action).value();
    if (parsed_action == FaultAction::kStepClock) fault["value"] = 30 * draw_skew_ms();
    if (parsed_action == FaultAction::kSlow) fault["value"] = random_.draw_choice({5, 50, 300});
    if (parsed_action == FaultAction::kHoldMirror) {
      fault["target"] =
          format_target(random_.draw_element(path_probes_.empty() ? probes_ : path_probes_));
    }
  }

  void add_manager_failures() {
    std::vector<int> managers = draw_permutation(networks_.size() * kDefaultManagerCount);
    managers.resize(std::ceil(managers.size() * options_.failed_manager_fraction));
    for (const int manager : managers) {
      const NodeId node{Asn{get_asn(manager / kDefaultManagerCount)}, Role::kManager,
                        std::to_string(manager % kDefaultManagerCount)};
      faults_.push_back({{"at_s", random_.draw_time(kAlertSeconds - 0.5, kAlertSeconds + 0.5)},
                         {"until_s", nullptr},
                         {"action", random_.draw_index(2) == 0 ? "kill" : "pause"},
                         {"target", format_target(node)}});
    }
  }

  const GeneratorOptions& options_;
  const Topology topology_;
  const std::vector<std::vector<int>> neighbors_;
  Random random_;
  const double flood_stop_s_;
  std::vector<EdgeLink> edge_links_;  // Starts with each network's first customer link, in order.
  std::vector<NodeId> probes_;
  std::vector<NodeId> path_probes_;
  std::map<std::string, std::vector<NodeId>> probes_by_link_;
  Json networks_ = Json::array();
  Json links_ = Json::array();
  Json flows_ = Json::array();
  Json alerts_ = Json::array();
  Json traces_ = Json::array();
  Json faults_ = Json::array();
};

Result<Topology> load_topology(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const std::string text, read_file(path));
  Result<Topology> topology = parse_gml(text);
  if (!topology) return make_input_error("{}:{}", path.string(), topology.error().message);
  if (topology->node_count > kMaxNetworkCount) {
    return make_input_error("{}: more than {} nodes", path.string(), kMaxNetworkCount);
  }
  return topology;
}

}  // namespace

Result<Json> generate_scenario(const GeneratorOptions& options) {
  constexpr int kMaxIncidentsPerNetwork = 1000;
  for (const std::string& action : options.fault_actions) BIFROST_TRY(parse_fault_action(action));
  Topology topology{options.network_count};
  if (!options.topology_file.empty()) {
    BIFROST_ASSIGN(topology, load_topology(options.topology_file));
  }
  const int network_count = topology.node_count;
  const int probe_count = options.probe_count.value_or(15 * network_count);
  if (const int min_count = std::max(2, network_count); probe_count < min_count) {
    return make_input_error("{} networks need at least {} probes", network_count, min_count);
  }
  if (options.incident_count > kMaxIncidentsPerNetwork * network_count) {
    return make_input_error("at most {} incidents fit in one network", kMaxIncidentsPerNetwork);
  }
  if (options.is_varied &&
      (options.incident_count == 0 || options.duration_s < kMinVariedDurationSeconds)) {
    return make_input_error("a varied scenario needs an incident and a duration of {} s",
                            kMinVariedDurationSeconds);
  }
  if (options.is_varied && options.has_reflections)
    return make_input_error("a varied scenario cannot have reflections");
  Random random(options.seed);
  if (options.topology_file.empty()) {
    topology = generate_tiered_topology(network_count, (probe_count - network_count) / 2, random);
  }
  Json scenario = ScenarioGenerator(options, std::move(topology), random).generate(probe_count);
  if (Random variation_random(~options.seed); options.is_varied) {
    vary_scenario(scenario, variation_random);
  }
  return Result<Json>(tl::in_place, std::move(scenario));
}

std::string format_scenario(const Json& scenario) {
  std::vector<std::string> members;
  for (const auto& [key, value] : scenario.items()) {
    if (!value.is_array() || value.empty()) {
      members.push_back(fmt::format("\"{}\": {}", key, value.dump()));
      continue;
    }
    std::vector<std::string> elements;
    for (const Json& element : value) elements.push_back(element.dump());
    members.push_back(fmt::format("\"{}\": [\n    {}\n  ]", key, fmt::join(elements, ",\n    ")));
  }
  return fmt::format("{{\n  {}\n}}\n", fmt::join(members, ",\n  "));
}

}  // namespace bifrost::lab
