#include "app/manager_config.h"

#include <algorithm>
#include <set>

#include "app/peer_config.h"
#include "app/policy_config.h"
#include "app/prefix_config.h"
#include "common/text.h"

namespace bifrost {
namespace {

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
               const std::vector<std::string>& enforcer_names) {
  Link link{.id = {table.get_name("id")},
            .kind = table.get("kind", parse_link_kind),
            .probe = table.get_optional("probe", parse_endpoint),
            .enforcer_name = read_enforcer_name(table, enforcer_names)};
  if (link.is_member_link()) link.peer_asn = table.get("peer_asn", parse_asn);
  link.peer_table = read_peer_table(table, link.kind, local_asn);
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

}  // namespace

Result<ManagerConfig> parse_manager_config(const TomlTable& root) {
  ManagerConfig config{.node = read_node_config(root, Role::kManager),
                       .roster = read_roster_config(root),
                       .api = read_api_config(root),
                       .policy = read_policy(root.get_table("policy")),
                       .prefixes = read_prefixes(root)};
  const Asn local_asn = config.node.id.asn;
  read_own_nodes(root, "replicas", Role::kManager, config);
  const auto enforcer_names = read_own_nodes(root, "enforcers", Role::kEnforcer, config);

  std::set<LinkId> link_ids;
  std::set<std::pair<Asn, std::string>> circuits;
  for (const TomlTable& table : root.get_tables("links")) {
    const Link& link = config.links.emplace_back(read_link(table, local_asn, enforcer_names));
    if (!link.circuit_id.empty() && !circuits.emplace(link.peer_asn, link.circuit_id).second) {
      table.reject_value("circuit_id", "another link with this peer_asn has the same circuit_id");
    }
    if (!link_ids.insert(link.id).second) {
      table.reject_value("id", fmt::format("link {} is listed twice", link.id));
    }
    if (link.probe) config.own_nodes[{local_asn, Role::kProbe, link.id.value}] = *link.probe;
  }
  config.sflow = read_sflow_config(root);
  config.webhook = read_webhook_config(root);
  BIFROST_TRY(root.finish());
  return config;
}

Result<ManagerConfig> read_manager_config(const std::filesystem::path& path) {
  return read_toml_file(path).and_then(parse_manager_config);
}

}  // namespace bifrost
