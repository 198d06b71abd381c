// The routes about forged sources: on this member's links, and of this member's prefixes.
#include <ranges>

#include "api/drop_total.h"
#include "api/reflection_resources.h"
#include "api/resources.h"
#include "api/route.h"
#include "common/peer_table.h"
#include "manager/manager.h"
#include "reflection/reflection_text.h"
#include "reflection/request_tracer.h"

namespace bifrost {
namespace {

constexpr size_t kMaxSpoofingRecordCount = 10'000;
constexpr size_t kMaxListedSourceCount = 16;

// The requester has proven the forgery, and this member's probe has confirmed the link.
bool shows_spoofing(const wire::LeaseStatus& status) {
  return status.limit().is_forgery_proven() && status.state() != wire::LEASE_STATE_REFUSED &&
         status.match_count() > 0;
}

class SpoofingLink {
 public:
  // Call in the order of time.
  void add_status(const wire::LeaseStatus& status, double unix_s) {
    first_unix_s_ = std::min(first_unix_s_, unix_s);
    last_unix_s_ = std::max(last_unix_s_, unix_s);
    lease_id_ = status.lease_id();
    incidents_.emplace(status.requester_asn(), status.incident_id());
    requester_asns_.insert(status.requester_asn());
    ports_.insert(status.limit().filter().destination_port());
    if (const auto source = from_wire(status.limit().filter().source());
        source && sources_.size() < kMaxListedSourceCount) {
      sources_.insert(*source);
    }
    for (const wire::Peer& peer : status.peers()) merge_peer(peer, peers_);
    drop_total_.add_status(status);
  }
  void mark_active() { is_active_ = true; }

  Json convert(const std::string& link, Direction direction) const {
    Json json = {{"link", link},
                 {"direction", to_string(direction)},
                 {"active", is_active_},
                 {"first_unix_s", first_unix_s_},
                 {"last_unix_s", last_unix_s_},
                 {"incident_count", incidents_.size()},
                 {"requester_asns", requester_asns_},
                 {"sources", convert_prefixes({sources_.begin(), sources_.end()})},
                 {"ports", ports_},
                 {"dropped_packet_count", drop_total_.sum_counts().value_or(0)},
                 {"lease_id", lease_id_}};
    if (!peers_.empty()) json["peers"] = convert_all(peers_, convert_peer);
    return json;
  }

 private:
  double first_unix_s_ = INFINITY;
  double last_unix_s_ = 0;
  bool is_active_ = false;
  std::string lease_id_;
  std::set<std::pair<uint32_t, std::string>> incidents_;
  std::set<uint32_t> requester_asns_;
  std::set<uint32_t> ports_;
  std::set<Prefix> sources_;
  Peers peers_;
  DropTotal drop_total_;
};

// `events` are newest first.
Json build_spoofing_links(const std::vector<wire::Event>& events,
                          const std::vector<wire::LeaseStatus>& live_leases, WallTime now) {
  std::map<std::pair<std::string, Direction>, SpoofingLink> links;
  const auto get_link = [&](const wire::LeaseStatus& status) -> SpoofingLink& {
    return links[{status.limit().link(), status.limit().direction()}];
  };
  std::set<std::string> proven_lease_ids;
  for (const wire::Event& event : std::views::reverse(events)) {
    for (const wire::LeaseStatus& status :
         event.lease().leases() | std::views::filter(shows_spoofing)) {
      get_link(status).add_status(status, double(get_record_unix_ms(event)) / 1e3);
      proven_lease_ids.insert(status.lease_id());
    }
  }
  for (const wire::LeaseStatus& status : live_leases) {
    // A lease that an enforcer has restored from its rule lacks the proof until its renewal.
    if (!shows_spoofing(status) && !proven_lease_ids.contains(status.lease_id())) continue;
    get_link(status).add_status(status, to_unix_seconds(now));
    get_link(status).mark_active();
  }
  Json list = Json::array();
  for (const auto& [key, link] : links) list.push_back(link.convert(key.first, key.second));
  std::ranges::stable_sort(list.get_ref<Json::array_t&>(), std::greater{},
                           [](const Json& link) { return link.at("last_unix_s").get<double>(); });
  return list;
}

Result<> list_spoofing_links(Manager& manager, const ApiCall& call) {
  const auto is_selected = [](const wire::Event& event) {
    return std::ranges::any_of(event.lease().leases(), shows_spoofing);
  };
  manager.get_log().read_backward(
      {}, kMaxSpoofingRecordCount, is_selected,
      [&manager, reply = call.reply](Result<std::vector<wire::Event>> result) {
        if (!result) return reply.send_error(result.error());
        reply.send([events = std::move(*result), leases = manager.get_orders().list_leases(),
                    now = manager.get_loop().wall_now(), history = manager.get_log().get_state()] {
          return make_json_response({{"links", build_spoofing_links(events, leases, now)},
                                     {"history", to_string(history)}});
        });
      });
  return {};
}

Result<TrafficFilter> parse_source_trace_request(std::string_view body) {
  BIFROST_ASSIGN(Json object, parse_json_object(body));
  BIFROST_TRY(reject_unknown_fields(object, {"source", "destination_port"}));
  BIFROST_ASSIGN(const auto source, read_text_field(object, "source", parse_prefix));
  const Json& port = object["destination_port"];
  if (!source || !port.is_number_unsigned() || port > UINT16_MAX)
    return make_input_error("source and a destination_port from 0 to {} are required", UINT16_MAX);
  return make_source_filter(*source, port.get<uint16_t>());
}

Result<> trace_source(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const TrafficFilter filter, parse_source_trace_request(call.body));
  const DriverEnvironment environment = manager.get_driver_environment();
  const Prefix& source = get_owned_prefix(filter);
  if (!manager.get_roster()->owns_source(environment.local_asn, source)) {
    return make_error(ErrorCode::kForbidden, "the roster does not let {} trace packets from {}",
                      environment.local_asn, source);
  }
  const std::optional<bool> is_multihomed =
      resolve_prefix_settings(manager.get_incidents().get_prefix_settings(), source).is_multihomed;
  const wire::RequestRisk risk = add_undeclared_site_risk(
      find_exit_risk(environment, source, is_multihomed == true), is_multihomed);
  run_source_trace(
      environment, filter, [=, &manager, reply = call.reply](const SourceTrace& trace) {
        Json json = convert_source_trace(trace);
        json["match"] = to_string(filter);
        json["risk"] = risk == wire::REQUEST_RISK_NONE ? Json() : Json(get_risk_name(risk));
        json["explanation"] = explain_risk(risk);
        std::set<uint32_t> asns;
        for (const char* list : {"entries", "unreached"}) {
          for (const Json& element : json.at(list))
            asns.insert({element.value("asn", 0U), element.value("boundary_asn", 0U)});
        }
        json["members"] = Json::array();
        for (const uint32_t asn : asns) {
          if (const Member* member = manager.get_roster()->find_member({asn}))
            json["members"].push_back(convert_member(*member));
        }
        reply.send_json(std::move(json));
      });
  return {};
}

}  // namespace

void add_spoofing_routes(std::vector<Route>& routes) {
  routes.push_back({.method = "GET",
                    .path = "/v1/spoofing",
                    .handle = list_spoofing_links,
                    .access = Access::kReadOnly,
                    .needs_history = true});
  routes.push_back(
      {.method = "POST", .path = "/v1/source-traces", .handle = trace_source, .is_bulk = true});
}

}  // namespace bifrost
