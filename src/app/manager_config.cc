#include "app/manager_config.h"

#include <algorithm>
#include <set>

#include "app/detector_config.h"
#include "app/flow_config.h"
#include "app/peer_config.h"
#include "app/policy_config.h"
#include "app/prefix_config.h"
#include "common/enum_names.h"
#include "common/text.h"
#include "evidence/false_match_bound.h"

namespace bifrost {
namespace {

constexpr size_t kMaxLagProbeCount = 16;

// Adds the [[key]] entries to config.own_nodes and returns their names.
std::vector<std::string> read_own_nodes(const TomlTable& root, std::string_view key, Role role,
                                        ManagerConfig& config) {
  std::vector<std::string> names;
  for (const TomlTable& table : root.get_tables(key)) {
    const NodeId node{config.node.id.asn, role, table.get_name("name")};
    if (!config.own_nodes.emplace(node, table.get("address", parse_endpoint)).second) {
      table.reject_value("name", fmt::format("{} is listed twice", node.name));
    }
    names.push_back(node.name);
  }
  return names;
}

std::string read_enforcer_name(const TomlTable& table,
                               const std::vector<std::string>& enforcer_names) {
  if (!table.contains("enforcer") && enforcer_names.size() <= 1) {
    return enforcer_names.empty() ? "" : enforcer_names.front();
  }
  std::string name =
      table.get("enforcer", [](std::string_view text) { return Result<std::string>(text); });
  if (!name.empty() && std::ranges::count(enforcer_names, name) == 0) {
    table.reject_value(
        "enforcer",
        "expected the name of an [[enforcers]] entry, or \"\" for a link that cannot be limited");
  }
  return name;
}

Link read_link(const TomlTable& table, Asn local_asn,
               const std::vector<std::string>& enforcer_names, IxfFileCache* ixf_cache) {
  Link link{.id = {table.get_name("id")},
            .kind = table.get("kind", parse_link_kind),
            .probe = table.get_optional("probe", parse_endpoint),
            .enforcer_name = read_enforcer_name(table, enforcer_names)};
  if (link.is_member_link()) link.peer_asn = table.get("peer_asn", parse_asn);
  link.peer_table = read_peer_table(table, link.kind, local_asn, ixf_cache);
  if (table.contains("circuit_id")) {
    link.circuit_id = normalize_text(table.get_name("circuit_id"));
    if (!link.is_member_link()) {
      table.reject_value("circuit_id", "only a link with kind = \"member\" has a circuit_id");
    }
  }
  if (link.peer_asn == local_asn)
    table.reject_value("peer_asn", "must differ from this member's asn");
  return link;
}

// Sets the probes of `link` from the names of [[probes]] entries.
void read_link_probes(const TomlTable& table, const PeerAddresses& own_nodes, Asn local_asn,
                      const std::vector<std::string>& known_names, Link& link) {
  link.probe_names = table.get_list("probes", [&](std::string_view name) -> Result<std::string> {
    if (std::ranges::count(known_names, name) > 0) return std::string(name);
    return make_input_error("no [[probes]] entry has the name {}", quote_text(name));
  });
  const std::vector<std::string>& names = link.probe_names;
  if (link.probe && std::ranges::count(known_names, link.id.value) > 0) {
    table.reject_value(
        "probe", fmt::format("[[probes]] has the name {0} too; set probes = [\"{0}\"]", link.id));
  }
  if (names.empty()) return;
  if (link.probe) table.reject_value("probes", "a link has either probe or probes");
  if (std::set(names.begin(), names.end()).size() < names.size() ||
      names.size() > kMaxLagProbeCount) {
    table.reject_value("probes",
                       fmt::format("expected at most {} distinct names", kMaxLagProbeCount));
  }
  link.probe = own_nodes.at({local_asn, Role::kProbe, names.front()});
}

Result<ManagerConfig> read_manager_tables(const TomlTable& root, IxfFileCache* ixf_cache) {
  ManagerConfig config{.node = read_node_config(root, Role::kManager),
                       .roster = read_roster_config(root),
                       .rpki = read_rpki_config(root),
                       .bmp = read_bmp_config(root),
                       .api = read_api_config(root),
                       .policy = read_policy(root.get_table("policy"))};
  config.verdict_policy =
      root.get_optional("verdict_policy", parse_verdict_policy).value_or(config.verdict_policy);
  const Asn local_asn = config.node.id.asn;
  read_own_nodes(root, "replicas", Role::kManager, config);
  const auto enforcer_names = read_own_nodes(root, "enforcers", Role::kEnforcer, config);

  const auto probe_names = read_own_nodes(root, "probes", Role::kProbe, config);
  std::set<LinkId> link_ids;
  size_t probed_link_count = 0;
  std::set<std::pair<Asn, std::string>> circuits;
  for (const TomlTable& table : root.get_tables("links")) {
    Link& link = config.links.emplace_back(read_link(table, local_asn, enforcer_names, ixf_cache));
    if (!link.circuit_id.empty() && !circuits.emplace(link.peer_asn, link.circuit_id).second) {
      table.reject_value("circuit_id", "another link with this peer_asn has the same circuit_id");
    }
    if (link.probe && ++probed_link_count == kMaxMemberLinkCount + 1) {
      table.reject_value("id", fmt::format("a member may have at most {} links with a probe",
                                           kMaxMemberLinkCount));
    }
    if (!link_ids.insert(link.id).second) {
      table.reject_value("id", fmt::format("link {} is listed twice", link.id));
    }
    if (link.probe) config.own_nodes[{local_asn, Role::kProbe, link.id.value}] = *link.probe;
    read_link_probes(table, config.own_nodes, local_asn, probe_names, link);
  }
  config.flows = read_flow_config(root, config.links);
  config.detector = read_detector(root.get_table("detector"));
  config.webhook = read_webhook_config(root);
  config.prefixes = read_prefixes(root, config.links);
  BIFROST_TRY(root.finish());
  return config;
}

}  // namespace

Result<ManagerConfig> parse_manager_config(const TomlTable& root) {
  return read_manager_tables(root, nullptr);
}

Result<ManagerConfig> read_manager_config(const std::filesystem::path& path,
                                          IxfFileCache& ixf_cache) {
  BIFROST_ASSIGN(const TomlTable root, read_toml_file(path));
  Result<ManagerConfig> config = read_manager_tables(root, &ixf_cache);
  ixf_cache.report_errors();
  return config;
}

}  // namespace bifrost
