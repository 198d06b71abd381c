#include "app/enforcer_config.h"

#include <algorithm>

#include "common/files.h"
#include "common/text.h"
#include "lease/policy.h"

namespace bifrost {
namespace {

// Changes wait for the periodic listing, whose duration grows with the table.
constexpr uint32_t kMaxNftablesRuleCount = 1000;
constexpr int kMaxVlanId = 4094;
constexpr uint16_t kBgpPort = 179;
// A router with TTL security (RFC 5082) expects it, and the others ignore it.
constexpr int kBgpTtl = 255;
constexpr size_t kMaxPasswordFileBytes = 4096;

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

Result<uint32_t> parse_router_id(std::string_view text) {
  BIFROST_ASSIGN(const IpAddress address, parse_address(text));
  const uint32_t router_id = load_big_u32(address.bytes.data());
  if (address.is_ipv6 || router_id == 0) {
    return make_input_error("expected an IPv4 address other than 0.0.0.0");
  }
  return router_id;
}

Result<Endpoint> parse_router_address(std::string_view text) {
  const Result<IpAddress> address = parse_address(text);
  return address ? Endpoint{to_string(*address), kBgpPort} : parse_endpoint(text);
}

Result<std::string> read_bgp_password(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const std::string content, read_file(path, kMaxPasswordFileBytes));
  const std::string_view password = trim_file_text(content);
  if (password.empty() || password.size() > kMaxTcpPasswordLength ||
      password.find_first_of("\r\n") != std::string_view::npos) {
    return make_input_error("{} must hold one line of 1 to {} bytes", path.string(),
                            kMaxTcpPasswordLength);
  }
  return std::string(password);
}

TcpConnectOptions read_bgp_tcp_options(const TomlTable& entry) {
  TcpConnectOptions options{entry.get_optional("source_address", parse_address), kBgpTtl};
  if (entry.get_bool("ttl_security", false)) options.min_received_ttl = kBgpTtl;
  if (!entry.contains("password_file")) return options;
  const Result<std::string> password = read_bgp_password(entry.get_path("password_file"));
  if (!password) entry.reject_value("password_file", password.error().message);
  options.md5_password = password.value_or("");
  return options;
}

FlowSpecConfig read_flowspec_config(const TomlTable& table, Asn member_asn, size_t max_rules) {
  FlowSpecConfig config{.routes = {.max_route_count = max_rules}};
  config.local_asn = table.get_optional("local_asn", parse_asn).value_or(member_asn);
  config.router_id = table.get("router_id", parse_router_id);
  config.hold_time = std::chrono::seconds(
      table.get_integer("hold_time_s", 3, config.max_hold_time.count(), config.hold_time.count()));
  if (table.contains("hold_time_s")) config.max_hold_time = config.hold_time;
  config.routes.uses_packet_rate =
      table.get_choice("rate_unit", {"bytes", "packets"}, "bytes") == "packets";
  config.routes.packet_size_bytes =
      table.get_integer("packet_size_bytes", 20, UINT16_MAX, config.routes.packet_size_bytes);
  for (const TomlTable& entry : table.get_tables("routers")) {
    BgpRouter router{entry.get("address", parse_router_address),
                     entry.get_optional("asn", parse_asn).value_or(member_asn),
                     read_bgp_tcp_options(entry)};
    if (std::ranges::count(config.routers, router.address, &BgpRouter::address) > 0) {
      entry.reject_value("address", fmt::format("router {} is listed twice", router.address));
    }
    config.routers.push_back(std::move(router));
  }
  if (config.routers.empty()) table.reject_value("routers", "at least one router is required");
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
