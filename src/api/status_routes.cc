#include <ranges>

#include "api/membership_routes.h"
#include "api/resources.h"
#include "api/route.h"
#include "api/versions.h"
#include "common/metrics.h"
#include "common/recent_warnings.h"
#include "manager/manager.h"
#include "publication/publication_service.h"

namespace bifrost {
namespace {

double to_fractional_milliseconds(Duration duration) {
  return std::chrono::round<std::chrono::microseconds>(duration).count() / 1e3;
}

Json convert_probe(const ProbeView& probe) {
  Json json = {
      {"link", probe.link.id.value},
      {"kind", to_string(probe.link.kind)},
      {"has_enforcer", !probe.link.enforcer_name.empty()},
      {"probes", probe.link.list_probe_names()},
      {"disconnected_probes", probe.disconnected_probe_names},
      {"connected", probe.is_connected},
      {"recording", probe.is_connected && probe.status.is_recording()},
      {"sealed_through_unix_s",
       probe.sealed_through ? to_unix_seconds(*probe.sealed_through) : 0.0},
      {"clock_offset_ms", to_fractional_milliseconds(probe.clock_offset)},
      {"round_trip_ms", to_fractional_milliseconds(probe.round_trip)},
      {"coverage_fraction", probe.status.coverage_fraction()},
      {"errors", probe.status.input_errors()},
      {"warnings", probe.status.input_warnings()},
      {"inbound_pps", probe.status.inbound_pps()},
      {"outbound_pps", probe.status.outbound_pps()},
      {"inbound_bps", to_bps_json(probe.status.inbound_bps(), probe.status.inbound_pps())},
      {"outbound_bps", to_bps_json(probe.status.outbound_bps(), probe.status.outbound_pps())}};
  if (probe.link.is_member_link()) json["peer_asn"] = probe.link.peer_asn.value;
  return json;
}

Json list_sampled_links(const ProbeClient& probes) {
  Json links = Json::array();
  const FlowSource* flows = probes.get_flow_source();
  for (const Link& link : probes.get_links()) {
    if (!link.is_sampled) continue;
    links.push_back({{"link", link.id.value},
                     {"kind", to_string(link.kind)},
                     {"has_enforcer", !link.enforcer_name.empty()},
                     {"receiving", flows != nullptr && flows->is_receiving(link.id)}});
  }
  return links;
}

Json convert_enforcer(const EnforcerView& enforcer) {
  std::vector<std::string> warnings = enforcer.warnings;
  if (enforcer.is_connected && enforcer.may_lack_decisions) {
    warnings.emplace_back(
        "it may have lost a revocation with its disk, so new leases need approval until a manager "
        "has the complete history");
  }
  return {{"name", enforcer.name},
          {"connected", enforcer.is_connected},
          {"data_plane_ready", enforcer.is_data_plane_ready},
          {"warnings", warnings},
          {"router_wide", enforcer.is_router_wide},
          {"rule_count", enforcer.rule_count},
          {"max_rule_count", enforcer.max_rule_count}};
}

Json convert_peer(const std::optional<PeerStatus>& status) {
  if (!status || !status->is_responsive) return {{"connected", false}};
  return {{"connected", true},
          {"round_trip_ms", to_fractional_milliseconds(status->round_trip)},
          {"clock_offset_ms", to_fractional_milliseconds(status->wall_clock_offset)}};
}

Json convert_prefix_settings(const PrefixSettings& settings) {
  return {{"prefix", to_string(settings.prefix)},
          {"capacity_pps", to_pps_json(settings.capacity)},
          {"capacity_bps", to_bps_json(settings.link_capacity)},
          {"never_limit_sources", convert_prefixes(settings.exempt_sources)}};
}

// Adds to each disconnected node of `status` when it last answered, and what its absence costs.
void explain_disconnections(Manager& manager, Json& status) {
  const EventLoop& loop = manager.get_loop();
  std::map<NodeId, WallTime> reply_times;
  for (const PeerReport& peer : manager.get_transport().list_peers()) {
    if (!peer.last_reply_time) continue;
    reply_times[peer.node] = loop.wall_now() - (loop.now() - *peer.last_reply_time);
  }
  const auto explain = [&](const char* list, Role role, const char* name_field,
                           const char* consequence) {
    for (Json& json : status.at(list)) {
      if (json.at("connected")) continue;
      const Asn asn{json.value("asn", status.at("asn").get<uint32_t>())};
      const Json& name = json.at(name_field);
      const auto time = reply_times.find({asn, role, name.is_array() ? name.at(0) : name});
      json["last_seen_unix_s"] =
          time == reply_times.end() ? Json() : Json(to_unix_seconds(time->second));
      json["consequence"] = consequence;
    }
  };
  explain("probes", Role::kProbe, "disconnected_probes",
          "This manager answers \"unknown\" for the link and can place no new limit on it.");
  explain("enforcers", Role::kEnforcer, "name",
          "This manager cannot place, renew or revoke limits on its links. Rules that are not "
          "renewed expire within 120 s.");
  explain("replicas", Role::kManager, "name",
          "Incidents and decisions are not copied to it, and it cannot take over.");
  explain("neighbors", Role::kManager, "manager",
          "Queries use another manager or route; without one, members behind it are unreached.");
}

void add_peer_managers(Manager& manager, const Member& local_member, Json& status) {
  const Transport& transport = manager.get_transport();
  for (const ManagerAddress& replica : local_member.managers) {
    if (replica.name == transport.get_local_node().name) continue;
    Json json =
        convert_peer(transport.get_peer_status({local_member.asn, Role::kManager, replica.name}));
    json["name"] = replica.name;
    add_peer_versions(manager, {local_member.asn, Role::kManager, replica.name}, json);
    status["replicas"].push_back(std::move(json));
  }
  for (const Asn asn : local_member.neighbors) {
    const Member& neighbor = *manager.get_roster()->find_member(asn);
    for (const ManagerAddress& peer : neighbor.managers) {
      Json json = convert_peer(transport.get_peer_status({asn, Role::kManager, peer.name}));
      json.update(convert_member(neighbor));
      json["manager"] = peer.name;
      add_peer_versions(manager, {asn, Role::kManager, peer.name}, json);
      status["neighbors"].push_back(std::move(json));
    }
  }
}

bool are_all_connected(const Json& status) {
  for (const char* list : {"neighbors", "replicas", "probes", "enforcers"}) {
    for (const Json& node : status.at(list)) {
      if (!node.at("connected")) return false;
    }
  }
  return true;
}

// Returns the reasons for which this replica acknowledges no change, or cannot act for its member.
std::vector<std::string> list_errors(Manager& manager) {
  std::vector<std::string> errors;
  const NodeId& node = manager.get_transport().get_local_node();
  if (const Result<> result = manager.get_roster()->check_membership(node); !result) {
    errors.push_back(result.error().message);
  }
  if (const auto service = manager.get_publications()) {
    if (const Result<> result = (*service)->get_environment().loader.check_signing_key(); !result)
      errors.push_back(result.error().message);
  }
  const std::optional<Error>& log_error = manager.get_log().get_write_error();
  if (const auto& error = log_error ? log_error : manager.get_registers().get_write_error()) {
    errors.push_back("this replica cannot store changes: " + error->message);
  }
  return errors;
}

// A member without an RPKI cache refuses limits that the other members accept.
std::vector<std::string> list_status_warnings(Manager& manager) {
  std::vector<std::string> warnings = list_recent_warnings();
  const auto service = manager.get_publications();
  if (!service || (*service)->get_rpki_status() != nullptr) return warnings;
  const auto& members = manager.get_roster()->get_members();
  const auto publisher = std::ranges::find_if(members, [](const Member& member) {
    return member.published && member.published->has_invalid_prefixes;
  });
  if (publisher == members.end()) return warnings;
  warnings.push_back(fmt::format(
      "no [rpki] cache is configured, so this member refuses traces and limits for published "
      "prefixes that need a ROA; see `bifrost prefix list --state invalid --asn {}`",
      publisher->asn));
  return warnings;
}

// GET /v1/prefixes has the remaining published ones.
std::vector<Prefix> list_first_prefixes(const Member& member) {
  constexpr size_t kMaxPublishedCount = 16;
  std::vector<Prefix> prefixes = member.prefixes;
  if (!member.published) return prefixes;
  for (const auto* list : {&member.published->own, &member.published->delegated})
    std::ranges::copy(*list | std::views::take(kMaxPublishedCount), std::back_inserter(prefixes));
  return prefixes;
}

Result<> get_status(Manager& manager, const ApiCall& call) {
  const NodeId& node = manager.get_transport().get_local_node();
  const Member* member = manager.get_roster()->find_member(node.asn);
  const HistoryState history = manager.get_log().get_state();
  Json status = {
      {"asn", node.asn.value},
      {"name", node.name},
      {"member_name", member ? member->name : ""},
      {"version", BIFROST_VERSION},
      {"unix_s", to_unix_seconds(manager.get_loop().wall_now())},
      {"roster_version", manager.get_roster()->get_version()},
      {"member_count", manager.get_roster()->get_members().size()},
      {"history", to_string(history)},
      {"has_quorum", manager.get_registers().has_quorum()},
      {"token", {{"name", call.token.name}, {"role", to_string(call.token.role)}}},
      {"errors", list_errors(manager)},
      {"warnings", list_status_warnings(manager)},
      {"prefixes", Json::array()},
      {"prefix_settings",
       convert_all(manager.get_incidents().get_prefix_settings(), convert_prefix_settings)},
      {"neighbors", Json::array()},
      {"replicas", Json::array()},
      {"probes", convert_all(manager.get_probes().get_probes(), convert_probe)},
      {"sampled_links", list_sampled_links(manager.get_probes())},
      {"has_unprobed_edge_links",
       std::ranges::any_of(manager.get_probes().get_links(),
                           [](const Link& link) { return link.is_edge() && !link.probe; })},
      {"enforcers", convert_all(manager.get_orders().list_enforcers(), convert_enforcer)}};
  if (member) {
    status["prefixes"] = convert_prefixes(list_first_prefixes(*member));
    add_peer_managers(manager, *member, status);
  }
  explain_disconnections(manager, status);
  status["ready"] = status.at("errors").empty() && history == HistoryState::kCurrent &&
                    manager.get_registers().has_quorum() && are_all_connected(status);
  call.reply.send_json(std::move(status));
  return {};
}

Result<> list_probes(Manager& manager, const ApiCall& call) {
  call.reply.send_json({{"probes", convert_all(manager.get_probes().get_probes(), convert_probe)}});
  return {};
}

Result<> list_members(Manager& manager, const ApiCall& call) {
  call.reply.send([roster = manager.get_roster()] {
    return make_json_response({{"members", convert_all(roster->get_members(), convert_member)},
                               {"roster_version", roster->get_version()}});
  });
  return {};
}

Result<> get_change_version(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const auto consistency, call.get_choice("consistency", {"quorum", "local"}));
  const auto send_version = [&manager, reply = call.reply](bool has_quorum) {
    reply.send([tag = format_entity_tag(manager.get_registers().create_version()), has_quorum] {
      HttpResponse response = make_json_response({{"etag", tag}, {"quorum", has_quorum}});
      response.headers["ETag"] = tag;
      return response;
    });
  };
  consistency == "local" ? send_version(false) : manager.get_registers().refresh(send_version);
  return {};
}

// Passes through the manager's loop like every call, so a blocked loop fails the check.
Result<> get_health(Manager&, const ApiCall& call) {
  call.reply.send_json({{"status", "ok"}});
  return {};
}

Result<> get_metrics(Manager&, const ApiCall& call) {
  call.reply.send(
      [] { return HttpResponse{200, serialize_metrics(), "text/plain; version=0.0.4"}; });
  return {};
}

}  // namespace

void add_status_routes(std::vector<Route>& routes) {
  routes.push_back({"GET", "/v1/status", get_status, Access::kReadOnly});
  routes.push_back({"GET", "/v1/probes", list_probes, Access::kReadOnly});
  routes.push_back({"GET", "/v1/members", list_members, Access::kReadOnly});
  routes.push_back({.method = "GET",
                    .path = "/v1/version",
                    .handle = get_change_version,
                    .access = Access::kReadOnly,
                    .query_names = {"consistency"},
                    .scoped_access = ScopedAccess::kByHandler});
  routes.push_back({"GET", "/metrics", get_metrics, Access::kReadOnly});
  routes.push_back({"GET", "/healthz", get_health, Access::kPublic});
}

}  // namespace bifrost
