#include "app/flowspec_settings.h"

#include <algorithm>
#include <ranges>

#include "common/files.h"
#include "common/protocol_limits.h"
#include "common/text.h"
#include "lease/lease_table.h"

namespace bifrost {
namespace {

constexpr uint16_t kBgpPort = 179;
// A router with TTL security (RFC 5082) expects it, and the others ignore it.
constexpr int kBgpTtl = 255;
constexpr size_t kMaxPasswordFileBytes = 4096;
// Leaves room in a message of 4,096 bytes for the longest filter and a reflector's attributes.
constexpr size_t kMaxCommunityBytes = 3072;
// A shorter lease would not outlast a lost renewal and its retry.
constexpr Duration kMinFlowSpecLeaseLifetime = 2 * kNonceLifetime;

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

Result<IpAddress> parse_next_hop(std::string_view text) {
  BIFROST_ASSIGN(const IpAddress address, parse_address(text));
  // IPv4 has only multicast, reserved and broadcast addresses from 224.0.0.0.
  if (address.bytes == IpAddress().bytes || address.bytes[0] >= (address.is_ipv6 ? 0xff : 224))
    return make_input_error("{} is no unicast address", address);
  return address;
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

Result<LinkId> parse_link_id(std::string_view text) {
  return validate_name(text).map([&] { return LinkId{std::string(text)}; });
}

template <typename Parser>
auto read_set(const TomlTable& table, std::string_view key, Parser parse) {
  const auto values = table.get_list(key, parse);
  return std::set(values.begin(), values.end());
}

BgpCommunities read_communities(const TomlTable& table) {
  return {.standard = read_set(table, "communities", parse_community),
          .extended = read_set(table, "route_targets", parse_route_target),
          .large = read_set(table, "large_communities", parse_large_community)};
}

// By default, graceful restart is off where it would lengthen the time that routes can linger.
BgpTimers read_bgp_timers(const TomlTable& table) {
  const BgpTimers defaults;
  const auto read_seconds = [&](const char* key, int min_s, std::chrono::seconds default_value) {
    return std::chrono::seconds(
        table.get_integer(key, min_s, defaults.max_hold_time.count(), default_value.count()));
  };
  BgpTimers timers{.hold_time = read_seconds("hold_time_s", 3, defaults.hold_time)};
  if (table.contains("hold_time_s")) timers.max_hold_time = timers.hold_time;
  const bool has_room = timers.get_max_retention() <= defaults.get_max_retention();
  timers.restart_time = read_seconds("restart_time_s", 0, has_room ? defaults.restart_time : 0s);
  return timers;
}

// Scopes that share a route must not change each other's reach. An interface set would restrict a
// scope without one, and a common group would select another scope's interfaces.
void read_scopes(const TomlTable& table, FlowSpecConfig& config, std::set<LinkId>& links) {
  const std::vector<TomlTable> entries = table.get_tables("scopes");
  if (!entries.empty()) config.scopes.clear();
  std::set<InterfaceSet> interface_sets;
  for (const TomlTable& entry : entries) {
    const LinkId name{entry.get_name("name")};
    const FlowSpecScope scope{read_set(entry, "links", parse_link_id), read_communities(entry),
                              entry.get_optional("interface_set", parse_interface_set)};
    if (scope.links.empty()) entry.reject_value("links", "at least one link is required");
    for (const LinkId& link : scope.links) {
      if (!links.insert(link).second)
        entry.reject_value("links", fmt::format("link {} is in two scopes", link));
    }
    if (entry.contains("interface_set") != entries.front().contains("interface_set")) {
      entry.reject_value("interface_set", "either every scope or none must have an interface_set");
    } else if (scope.interface_set && !interface_sets.insert(*scope.interface_set).second) {
      entry.reject_value("interface_set", "another scope has the same interface_set");
    }
    if (!config.scopes.emplace(name, scope).second)
      entry.reject_value("name", fmt::format("scope {} is listed twice", name));
  }
}

FlowSpecRedirect read_redirect(const TomlTable& entry) {
  FlowSpecRedirect redirect;
  if (entry.contains("route_target") == entry.contains("next_hops")) {
    entry.reject_value("route_target", "a redirect needs either route_target or next_hops");
  }
  if (const auto target = entry.get_optional("route_target", parse_route_target))
    redirect.ipv4_action = redirect.ipv6_action = encode_vrf_redirect(*target);
  for (const IpAddress& next_hop : entry.get_list("next_hops", parse_next_hop)) {
    auto& action = next_hop.is_ipv6 ? redirect.ipv6_action : redirect.ipv4_action;
    if (std::exchange(action, encode_next_hop_redirect(next_hop)))
      entry.reject_value("next_hops", "at most one address of each family is allowed");
  }
  if (!redirect.ipv4_action && !redirect.ipv6_action)
    entry.reject_value("next_hops", "at least one address is required");
  return redirect;
}

bool has_other_community(const BgpCommunities& own, const BgpCommunities& others) {
  return !std::ranges::includes(others.standard, own.standard) ||
         !std::ranges::includes(others.extended, own.extended) ||
         !std::ranges::includes(others.large, own.large);
}

// A router that gets several scopes selects their routes by an interface set or a community. Scopes
// can share a route, which then has all of their communities, so each needs one of its own.
void check_distinct_scopes(const TomlTable& entry, const FlowSpecRouter& router,
                           const FlowSpecConfig& config) {
  const size_t count =
      router.scope_names.empty() ? config.scopes.size() : router.scope_names.size();
  for (const auto& [name, scope] : config.scopes) {
    if (count == 1 || !router.has_scope(name) || scope.interface_set) continue;
    BgpCommunities others = config.communities;
    for (const auto& [other_name, other] : config.scopes) {
      if (other_name != name && router.has_scope(other_name)) others += other.communities;
    }
    if (has_other_community(scope.communities, others)) continue;
    entry.reject_value(
        "address",
        fmt::format("this router or its clients cannot recognize scope {} among the others; give "
                    "the scope an interface_set, or a value in route_targets, communities or "
                    "large_communities that no other route has, or give the router one scope",
                    name));
  }
}

FlowSpecRouter read_router(const TomlTable& entry, Asn member_asn, const FlowSpecConfig& config) {
  FlowSpecRouter router{.peer = {entry.get("address", parse_router_address),
                                 entry.get_optional("asn", parse_asn).value_or(member_asn),
                                 read_bgp_tcp_options(entry), entry.get_bool("add_path", false)},
                        .scope_names = read_set(entry, "scopes", parse_link_id)};
  for (const LinkId& name : router.scope_names) {
    if (!config.scopes.contains(name))
      entry.reject_value("scopes", fmt::format("dataplane.scopes has no scope {}", name));
  }
  if (entry.get_bool("reflector", false)) {
    router.client_retention =
        std::chrono::seconds(entry.get_integer("client_retention_s", 1, UINT16_MAX));
  } else if (entry.get_integer("client_retention_s", 1, UINT16_MAX, 0) != 0) {
    entry.reject_value("client_retention_s", "is valid only with reflector = true");
  }
  check_distinct_scopes(entry, router, config);
  return router;
}

void check_lease_lifetime(const TomlTable& entry, const FlowSpecConfig& config) {
  const Duration shortfall =
      kMinFlowSpecLeaseLifetime - get_max_lease_lifetime(config.get_removal_delay());
  if (shortfall <= 0s) return;
  entry.reject_value(
      "client_retention_s",
      fmt::format("a route could outlast its last renewal by over {} s; lower client_retention_s, "
                  "hold_time_s or restart_time_s by {} s in all, and the routers' timers likewise",
                  to_seconds(kMaxRuleLifetime), std::ceil(to_seconds(shortfall))));
}

void check_scopes(const TomlTable& table, const FlowSpecConfig& config) {
  BgpCommunities all = config.communities;
  for (const auto& [name, scope] : config.scopes) {
    all += scope.communities;
    for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
      if (scope.interface_set)
        all.extended.insert(encode_interface_set(*scope.interface_set, direction));
    }
    if (std::ranges::none_of(config.routers,
                             [&name = name](const auto& router) { return router.has_scope(name); }))
      table.reject_value("routers", fmt::format("no router has the scope {}", name));
  }
  if (all.get_byte_count() > kMaxCommunityBytes) {
    table.reject_value(
        "scopes",
        fmt::format("the communities of all scopes take {} bytes, but a route has room for {}",
                    all.get_byte_count(), kMaxCommunityBytes));
  }
}

}  // namespace

FlowSpecConfig read_flowspec_config(const TomlTable& table, Asn member_asn, size_t max_rules) {
  FlowSpecConfig config{
      .local_asn = table.get_optional("local_asn", parse_asn).value_or(member_asn),
      .router_id = table.get("router_id", parse_router_id),
      .timers = read_bgp_timers(table),
      .routes = {.max_route_count = max_rules},
      .communities = read_communities(table)};
  config.routes.uses_packet_rate =
      table.get_choice("rate_unit", {"bytes", "packets"}, "bytes") == "packets";
  config.routes.packet_size_bytes =
      table.get_integer("packet_size_bytes", 20, UINT16_MAX, config.routes.packet_size_bytes);
  std::set<LinkId> links;
  read_scopes(table, config, links);
  for (const TomlTable& entry : table.get_tables("redirects")) {
    const LinkId link{entry.get_name("link")};
    if (!links.insert(link).second || config.scopes.contains(link)) {
      entry.reject_value(
          "link", fmt::format("{} is already a redirect's link, or a scope's link or name", link));
    }
    config.redirects.emplace(link, read_redirect(entry));
  }
  std::set<Endpoint> addresses;
  for (const TomlTable& entry : table.get_tables("routers")) {
    const Endpoint& address =
        config.routers.emplace_back(read_router(entry, member_asn, config)).peer.address;
    if (!addresses.insert(address).second)
      entry.reject_value("address", fmt::format("router {} is listed twice", address));
    check_lease_lifetime(entry, config);
  }
  if (config.routers.empty()) table.reject_value("routers", "at least one router is required");
  check_scopes(table, config);
  return config;
}

}  // namespace bifrost
