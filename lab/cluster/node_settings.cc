#include "lab/cluster/node_settings.h"

#include <algorithm>
#include <cmath>

#include "lab/cluster/budget.h"
#include "lab/scenario/link_rates.h"
#include "probe/flood_detector.h"

namespace bifrost::lab {
namespace {

bool is_single_homed_victim(const Scenario& scenario, Asn asn, const Prefix& prefix) {
  const auto is_owned = [&](const Prefix& source) { return prefix.contains(source); };
  const auto is_remote = [&](const PathSpec& path) { return path.hops.front().asn != asn; };
  bool is_victim = false;
  for (const FlowSpec& flow : scenario.flows) {
    if (!flow.reflection || std::ranges::none_of(flow.source_prefixes, is_owned)) continue;
    if (!flow.is_attack && std::ranges::any_of(flow.paths, is_remote)) return false;
    is_victim |= flow.is_attack;
  }
  return is_victim;
}

bool has_shared_prefix(const Scenario& scenario) {
  std::set<std::pair<Prefix, Asn>> claims;
  for (const NetworkSpec& network : scenario.networks) {
    for (const Prefix& prefix : network.prefixes) claims.emplace(prefix, network.asn);
  }
  const std::pair<Prefix, Asn>* enclosing = nullptr;
  for (const auto& claim : claims) {
    if (enclosing == nullptr || !enclosing->first.contains(claim.first)) enclosing = &claim;
    if (enclosing->second != claim.second) return true;
  }
  return false;
}

// Leaves room for packets that a user feeds to a probe.
constexpr double kMinLinkRatePps = 10'000;
// A real probe has its own disk. Those of a lab host share one, and a sync takes 0.3 ms of CPU.
constexpr double kMaxSyncsPerSecond = 1250;
constexpr double kMaxSyncsPerCoreSecond = 40;
constexpr double kMaxSyncIntervalSeconds = 5;

// JSON scalars and arrays have the same syntax in TOML.
std::string format_toml_value(const Json& value) {
  if (!value.is_structured()) return value.dump();
  std::vector<std::string> items;
  for (const auto& [key, item] : value.items()) {
    items.push_back((value.is_object() ? key + " = " : "") + format_toml_value(item));
  }
  return value.is_object() ? fmt::format("{{{}}}", fmt::join(items, ", "))
                           : fmt::format("[{}]", fmt::join(items, ", "));
}

std::string format_toml_table(const Json& table) {
  std::string text;
  for (const auto& [key, value] : table.items()) {
    text += fmt::format("{} = {}\n", key, format_toml_value(value));
  }
  return text;
}

void add_manager_settings(const Scenario& scenario, const NetworkLayout& network,
                          const NodeLayout& node, Json& config) {
  config["roster"] = {{"file", "../../roster.toml"},
                      {"trust_file", "../../alliance.toml"},
                      {"signing_key_file", "../signing.key"}};
  config["api"] = {{"listen", to_string(node.api)},
                   {"tokens",
                    {{{"name", "lab"}, {"role", "operator"}, {"file", "../api.token"}},
                     {{"name", "viewer"}, {"role", "read_only"}, {"file", "../read-only.token"}}}}};
  config["enforcers"].push_back(
      {{"name", network.enforcer.id.name}, {"address", to_string(network.enforcer.tls)}});
  for (const LinkSpec* link : network.links) {
    Json entry = {{"id", link->id}, {"kind", to_string(link->kind)}};
    if (!link->is_edge()) {
      entry["peer_asn"] = link->get_far_asn(network.asn).value;
      entry["circuit_id"] = link->id;
    }
    if (network.probes.contains(link->id)) {
      const NodeLayout& probe = network.probes.at(link->id);
      if (!scenario.has_shared_probes) {
        entry["probe"] = to_string(probe.tls);
      } else {
        entry["probes"] = Json::array({probe.process_name});
        if (probe.process_name == link->id)
          config["probes"].push_back({{"name", link->id}, {"address", to_string(probe.tls)}});
      }
    }
    config["links"].push_back(entry);
  }
  // The gate is the default, and commit 3ceab89 rejects the setting.
  if (!scenario.is_gated) config["verdict_policy"] = "strict";
  config["prefixes"] = list_prefix_settings(scenario, scenario.get_network(network.asn));
  config["policy"]["min_rate_pps"] = scenario.get_min_rate_pps();
  // The lab's members trust each other. Commit 3ceab89 rejects this setting too.
  if (has_shared_prefix(scenario)) config["policy"]["shared_prefix_mode"] = "automatic";
  config["policy"].merge_patch(scenario.get_network(network.asn).policy);
}

// `table` is the root of a probe with one link, or else an entry of its [[links]].
void add_link_sizing(const Scenario& scenario, const NodeId& probe, const ProbeSizing& sizing,
                     Json& table) {
  const double peak_pps = sizing.peak_rates[scenario.link_indexes.at(probe.name)];
  table["link_rate_pps"] = std::llround(std::max(kMinLinkRatePps, peak_pps));
  const LinkEnd& end = *scenario.get_link(probe.name).find_end(probe.asn);
  if (end.memory_limit_bytes) table["memory_limit_bytes"] = *end.memory_limit_bytes;
}

Json make_feed_input(const NodeLayout& probe, Direction direction) {
  return {{"type", "pcap_stream"},
          {"direction", to_string(direction)},
          {"listen", to_string(probe.feeds[direction])}};
}

void add_shared_link(const Scenario& scenario, const NodeLayout& probe, const ProbeSizing& sizing,
                     Json& config) {
  Json link = {{"id", probe.id.name}};
  add_link_sizing(scenario, probe.id, sizing, link);
  for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
    Json input = make_feed_input(probe, direction);
    input["name"] = fmt::format("feed-{}", probe.feeds[direction].port);
    link["inputs"].push_back(input["name"]);
    config["inputs"].push_back(std::move(input));
  }
  config["links"].push_back(std::move(link));
}

void add_probe_settings(const Scenario& scenario, const NetworkLayout& network,
                        const NodeLayout& node, const ProbeSizing& sizing, Json& config) {
  if (sizing.sync_interval_s > 1) config["sync_interval_s"] = sizing.sync_interval_s;
  if (scenario.has_shared_probes) {
    for (const NodeLayout* probe : network.list_served_probes(node))
      add_shared_link(scenario, *probe, sizing, config);
  } else {
    add_link_sizing(scenario, node.id, sizing, config);
    config["inputs"] = {make_feed_input(node, wire::DIRECTION_IN),
                        make_feed_input(node, wire::DIRECTION_OUT)};
  }
  const Json& detector = scenario.get_network(node.id.asn).detector;
  config["detector"]["enabled"] = detector.is_object();
  config["detector"]["threshold_pps"] =
      std::max(1.0, DetectorOptions().default_threshold.pps / scenario.rate_scale);
  if (detector.is_object()) config["detector"].update(detector);
}

}  // namespace

std::string format_toml_document(const Json& root) {
  Json scalars = Json::object();
  std::string tables;
  for (const auto& [key, value] : root.items()) {
    if (value.is_object()) {
      tables += fmt::format("\n[{}]\n{}", key, format_toml_table(value));
    } else if (value.is_array()) {
      for (const Json& item : value) {
        tables += fmt::format("\n[[{}]]\n{}", key, format_toml_table(item));
      }
    } else {
      scalars[key] = value;
    }
  }
  return format_toml_table(scalars) + tables;
}

ProbeSizing compute_probe_sizing(const Scenario& scenario, const Layout& layout) {
  int64_t probe_count = 0;
  for (const NetworkLayout* network : layout.list_local_networks()) {
    probe_count += std::ranges::count(network->list_nodes(), Role::kProbe,
                                      [](const NodeLayout* node) { return node->id.role; });
  }
  const double sync_rate =
      std::min(kMaxSyncsPerSecond, kMaxSyncsPerCoreSecond * count_available_cores());
  const double interval_s =
      std::clamp(std::ceil(probe_count / sync_rate), 1.0, kMaxSyncIntervalSeconds);
  return {compute_peak_rates(scenario), std::llround(interval_s)};
}

std::string format_node_config(const Scenario& scenario, const NetworkLayout& network,
                               const NodeLayout& node, const ProbeSizing& sizing) {
  Json config = {
      {"asn", network.asn.value},
      {"name", node.id.name},
      {"listen", to_string(node.tls)},
      {"metrics_listen", to_string(node.metrics)},
      {"data_directory", "data"},
      {"tls",
       {{"ca_file", "../ca.crt"}, {"certificate_file", "node.crt"}, {"key_file", "node.key"}}}};
  switch (node.id.role) {
    case Role::kManager:
      add_manager_settings(scenario, network, node, config);
      break;
    case Role::kProbe:
      add_probe_settings(scenario, network, node, sizing, config);
      break;
    case Role::kEnforcer:
      config["dataplane"] = {{"type", "socket"},
                             {"address", to_string(network.dataplane)},
                             {"max_rules", scenario.get_network(network.asn).max_rules}};
      break;
  }
  return format_toml_document(config);
}

Json list_prefix_settings(const Scenario& scenario, const NetworkSpec& network) {
  Json entries = network.prefix_settings;
  const auto get_prefix = [](const Json& entry) { return parse_prefix(entry.value("prefix", "")); };
  for (const Prefix& prefix : network.prefixes) {
    const auto is_declared = [&](const Json& entry) {
      return entry.contains("multihomed") && get_prefix(entry) &&
             get_prefix(entry)->contains(prefix);
    };
    if (std::any_of(entries.begin(), entries.end(), is_declared) ||
        !is_single_homed_victim(scenario, network.asn, prefix)) {
      continue;
    }
    const auto known = std::find_if(entries.begin(), entries.end(),
                                    [&](const Json& entry) { return get_prefix(entry) == prefix; });
    Json& entry = known != entries.end() ? *known : entries.emplace_back();
    entry["prefix"] = to_string(prefix);
    entry["multihomed"] = false;
  }
  return entries;
}

}  // namespace bifrost::lab
