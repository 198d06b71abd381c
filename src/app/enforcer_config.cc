#include "app/enforcer_config.h"

#include "app/flowspec_settings.h"
#include "lease/policy.h"

namespace bifrost {
namespace {

// Changes wait for the periodic listing, whose duration grows with the table.
constexpr uint32_t kMaxNftablesRuleCount = 1000;
constexpr int kMaxVlanId = 4094;

SocketDataPlaneConfig read_socket_config(const TomlTable& table) {
  const Endpoint address = table.get("address", parse_endpoint);
  if (!table.get_bool("allow_plaintext", false) && table.contains("address") &&
      !is_loopback(address.host)) {
    table.reject_value("address",
                       "rules would cross the network without authentication; use a loopback "
                       "address, or set allow_plaintext = true on a protected network");
  }
  return {address};
}

std::string read_interface(const TomlTable& entry) {
  return entry.get("interface", parse_interface_name);
}

template <typename Reader, typename Value = std::invoke_result_t<Reader, const TomlTable&>>
std::map<LinkId, Value> read_links(const TomlTable& table, Reader read_link) {
  std::map<LinkId, Value> links;
  table.require_key("links");
  for (const TomlTable& entry : table.get_tables("links")) {
    const LinkId link{entry.get_name("id")};
    if (!links.emplace(link, read_link(entry)).second) {
      entry.reject_value("id", fmt::format("link {} is listed twice", link));
    }
  }
  return links;
}

NftablesConfig read_nftables_config(const TomlTable& table) {
  NftablesConfig config;
  config.table = table.get_optional("table", parse_table_name).value_or(config.table);
  config.interfaces = read_links(table, read_interface);
  config.max_tracked_syns =
      table.get_integer("max_tracked_syns", 1000, 100'000'000, config.max_tracked_syns);
  return config;
}

XdpConfig read_xdp_config(const TomlTable& table) {
  XdpConfig config;
  config.links = read_links(table, [](const TomlTable& entry) {
    return XdpLink{read_interface(entry),
                   static_cast<uint16_t>(entry.get_integer("vlan_id", 1, kMaxVlanId, 0))};
  });
  config.uses_tc_ingress = table.get_choice("hook", {"xdp", "tc"}, "xdp") == "tc";
  config.pin_directory = table.get_path("pin_directory", config.pin_directory);
  config.retransmission_table_bytes = table.get_integer(
      "retransmission_table_bytes", 1 << 16, int64_t{16} << 30, config.retransmission_table_bytes);
  return config;
}

}  // namespace

Result<EnforcerConfig> read_enforcer_config(const TomlTable& root) {
  EnforcerConfig config{.node = read_node_config(root, Role::kEnforcer)};
  const TomlTable table = root.get_table("dataplane");
  const std::string type = table.get_choice("type", {"socket", "nftables", "flowspec", "xdp"});
  const uint32_t rule_limit = type == "nftables" ? kMaxNftablesRuleCount
                              : type == "xdp"    ? kMaxXdpRuleCount
                                                 : kMaxRuleCount;
  config.max_rules = table.get_integer("max_rules", 0, rule_limit, config.max_rules);
  if (type == "xdp") {
    config.data_plane.emplace<XdpConfig>(read_xdp_config(table)).max_rules = config.max_rules;
  } else if (type == "nftables") {
    config.data_plane = read_nftables_config(table);
  } else if (type == "flowspec") {
    config.data_plane = read_flowspec_config(table, config.node.id.asn, config.max_rules);
  } else {
    config.data_plane = read_socket_config(table);
  }
  BIFROST_TRY(root.finish());
  return config;
}

}  // namespace bifrost
