#include "lab/scenario/scenario.h"

#include <algorithm>

#include "common/text.h"
#include "lease/policy.h"

namespace bifrost::lab {
namespace {

Result<std::vector<NodeId>> parse_manager_target(const Scenario& scenario, std::string_view text) {
  const size_t slash = text.find('/');
  BIFROST_ASSIGN(const Asn asn, parse_known_asn(scenario, text.substr(0, slash)));
  std::vector<NodeId> nodes;
  for (int index = 0; index < scenario.get_network(asn).manager_count; ++index) {
    const std::string name = std::to_string(index);
    if (slash == std::string_view::npos || text.substr(slash + 1) == name) {
      nodes.push_back({asn, Role::kManager, name});
    }
  }
  if (nodes.empty()) return make_input_error("unknown manager {}", quote_text(text));
  return nodes;
}

}  // namespace

const LinkEnd* LinkSpec::find_end(Asn asn) const {
  const auto end = std::ranges::find(ends, asn, &LinkEnd::asn);
  return end == ends.end() ? nullptr : &*end;
}

double Scenario::get_min_rate_pps() const {
  return std::max(kMinRuleRate.pps, RequesterPolicy().min_rate.pps / rate_scale);
}

std::vector<Prefix> Scenario::list_destinations() const {
  std::set<Prefix> destinations;
  for (const FlowSpec& flow : flows) destinations.insert(flow.destination);
  for (const AlertSpec& alert : alerts) destinations.insert(alert.destination);
  return {destinations.begin(), destinations.end()};
}

bool Scenario::has_probe(Asn asn, const std::string& link) const {
  if (!link_indexes.contains(link)) return false;
  const LinkEnd* end = get_link(link).find_end(asn);
  return end != nullptr && end->has_probe;
}

std::map<Asn, int> Scenario::count_hops(Asn origin, const std::set<Asn>& excluded) const {
  if (excluded.contains(origin)) return {};
  std::map<Asn, int> hop_counts = {{origin, 0}};
  std::vector<Asn> queue = {origin};
  for (size_t index = 0; index < queue.size(); ++index) {
    const int hop_count = hop_counts[queue[index]] + 1;
    for (const Asn neighbor : get_network(queue[index]).neighbors) {
      if (excluded.contains(neighbor)) continue;
      if (hop_counts.emplace(neighbor, hop_count).second) queue.push_back(neighbor);
    }
  }
  return hop_counts;
}

void Scenario::connect_networks() {
  const auto add_neighbors = [&](Asn first, Asn second) {
    networks[network_indexes.at(first)].neighbors.insert(second);
    networks[network_indexes.at(second)].neighbors.insert(first);
  };
  for (const LinkSpec& link : links) {
    if (!link.is_edge()) add_neighbors(link.ends[0].asn, link.ends[1].asn);
  }
  std::map<Asn, int> connected = count_hops(networks[0].asn);
  for (const NetworkSpec& network : networks) {
    if (connected.contains(network.asn)) continue;
    connected.merge(count_hops(network.asn));
    add_neighbors(networks[0].asn, network.asn);
  }
}

Result<size_t> find_name(std::string_view kind, std::span<const std::string_view> names,
                         std::string_view text) {
  std::string name = normalize_text(text);
  std::ranges::replace(name, '-', '_');
  const auto match = std::ranges::find(names, name);
  if (match == names.end()) {
    return make_input_error("unknown {} {}; expected one of {}", kind, quote_text(text),
                            fmt::join(names, ", "));
  }
  return match - names.begin();
}

Result<FaultAction> parse_fault_action(std::string_view text) {
  BIFROST_ASSIGN(const size_t index, find_name("fault action", kFaultActionNames, text));
  return static_cast<FaultAction>(index);
}

Result<OperatorAction> parse_operator_action(std::string_view text) {
  BIFROST_ASSIGN(const size_t index, find_name("action", kOperatorActionNames, text));
  return static_cast<OperatorAction>(index);
}

std::string to_string(OperatorAction action) {
  return std::string(kOperatorActionNames.at(static_cast<size_t>(action)));
}

Result<RuleFeatures> parse_rule_features(std::string_view text) {
  constexpr std::array<std::string_view, 3> kNames = {"all", "flowspec", "none"};
  constexpr std::array<RuleFeatures, 3> kFeatures = {
      kAllRuleFeatures,
      kFeatureSources | kFeatureProtocol | kFeatureLengthRange | kFeatureTcpFlags |
          kFeatureVerifiedClass | kFeaturePortRanges | kFeatureExcludedProtocols |
          kFeatureIsFragment | kFeatureBitRate,
      0};
  BIFROST_ASSIGN(const size_t index, find_name("feature set", kNames, text));
  return kFeatures.at(index);
}

std::string to_string(FaultAction action) {
  return std::string(kFaultActionNames.at(static_cast<size_t>(action)));
}

Result<Asn> parse_known_asn(const Scenario& scenario, std::string_view text) {
  BIFROST_ASSIGN(const Asn asn, parse_asn(text));
  if (!scenario.network_indexes.contains(asn)) return make_input_error("unknown network {}", asn);
  return asn;
}

Result<std::vector<NodeId>> parse_target(const Scenario& scenario, std::string_view text) {
  const size_t colon = text.find(':');
  const auto role = parse_role(text.substr(0, colon));
  if (!role || colon == std::string_view::npos) {
    return make_input_error(
        "expected manager:ASN, manager:ASN/INDEX, probe:LINK@ASN or enforcer:ASN, got {}",
        quote_text(text));
  }
  text.remove_prefix(colon + 1);
  if (*role == Role::kManager) return parse_manager_target(scenario, text);
  const size_t separator = *role == Role::kProbe ? text.find('@') : std::string_view::npos;
  BIFROST_ASSIGN(const Asn asn, parse_known_asn(scenario, text.substr(separator + 1)));
  if (*role == Role::kEnforcer) return std::vector<NodeId>{{asn, *role, "0"}};
  const std::string link(text.substr(0, separator));
  if (!scenario.has_probe(asn, link)) {
    return make_input_error("{} has no probe on link {}", asn, quote_text(link));
  }
  return std::vector<NodeId>{{asn, *role, link}};
}

std::string format_target(const NodeId& node) {
  if (node.role == Role::kProbe) return fmt::format("probe:{}@{}", node.name, node.asn.value);
  if (node.role == Role::kEnforcer) return fmt::format("enforcer:{}", node.asn.value);
  return fmt::format("manager:{}/{}", node.asn.value, node.name);
}

}  // namespace bifrost::lab
