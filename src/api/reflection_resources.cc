#include "api/reflection_resources.h"

#include "api/resources.h"
#include "api/sample_header.h"
#include "incident/planning/desired_limit.h"
#include "incident/sampling/unreached_encoding.h"
#include "reflection/reflected_replies.h"
#include "reflection/reflection_text.h"

namespace bifrost {
namespace {

using RequestLease = wire::IncidentFindings::Lease;
using ReflectionEntry = wire::Reflection::Entry;

std::string_view get_origin_name(const ReflectionEntry& entry) {
  if (entry.boundary_asn() != 0) return "boundary";
  if (entry.direction() == wire::DIRECTION_OUT) return "unprobed";
  return entry.kind() == wire::LINK_KIND_CUSTOMER ? "customer" : "outside";
}

Json convert_request_link(const ReflectionEntry& entry) {
  Json json = {{"asn", entry.asn()},
               {"link", entry.link()},
               {"direction", to_string(entry.direction())},
               {"origin", get_origin_name(entry)},
               {"match_count", entry.match_count()},
               {"false_match_bound", entry.false_match_bound()},
               {"offered_pps", entry.offered_pps()}};
  if (entry.boundary_asn() != 0) json["boundary_asn"] = entry.boundary_asn();
  for (const wire::Peer& peer : entry.peers())
    json["peers"].emplace_back(convert_peer(peer))["share"] = peer.share();
  return json;
}

const RequestLease* find_request_lease(const IncidentView& incident, const ReflectionEntry& entry) {
  const Result<TrafficFilter> rule = from_wire(entry.rule());
  if (!rule) return nullptr;
  const auto& leases = incident.findings.request_limits();
  const auto lease =
      std::ranges::find(leases, LimitKey{get_directed_link(entry), *rule}, parse_limit_key);
  return lease == leases.end() ? nullptr : &*lease;
}

std::string_view get_request_state(const IncidentView& incident, const ReflectionEntry& entry,
                                   const RequestLease* lease) {
  if (!incident.is_open()) return "ended";
  if (entry.boundary_asn() != 0) return "unlimited";
  if (entry.action() == wire::Reflection::ACTION_NONE) return "ended";
  if (entry.action() != wire::Reflection::ACTION_ORDERED) return get_action_name(entry.action());
  const bool is_in_force =
      lease != nullptr && (lease->status().state() == wire::LEASE_STATE_ACTIVE ||
                           lease->status().state() == wire::LEASE_STATE_ANNOUNCED);
  return is_in_force ? "limited" : "unlimited";
}

std::string_view explain_reflection(const wire::Reflection& reflection) {
  if (reflection.entries().empty()) {
    if (reflection.round_count() == 0) return "The members are sampling the requests.";
    return reflection.unreached().empty()
               ? "No member has shown requests from the victim's address. They reach the "
                 "reflectors outside the alliance, or the replies are forged themselves."
               : "No member that answered has shown requests from the victim's address.";
  }
  if (std::ranges::all_of(reflection.entries(), &ReflectionEntry::boundary_asn))
    return "The requests cross these links. Their entry is unknown, because a member is unreached.";
  const auto is_outside = [](const ReflectionEntry& entry) {
    return get_origin_name(entry) == "outside";
  };
  if (std::ranges::all_of(reflection.entries(), is_outside))
    return "The requests are sent from outside the alliance, and enter it on these links.";
  return std::ranges::any_of(reflection.entries(), is_outside)
             ? "The requests enter on these links, some of them from outside the alliance."
             : "The requests enter on these links.";
}

}  // namespace

Json convert_request_entry(const IncidentView& incident, const ReflectionEntry& entry) {
  Json json = convert_request_link(entry);
  const RequestLease* lease = find_request_lease(incident, entry);
  const bool has_risk = entry.risk() != wire::REQUEST_RISK_NONE;
  json["match"] = convert_wire_filter(entry.rule()).at("match");
  json["peak_pps"] = entry.peak_pps();
  json["forgery_proven"] = entry.is_forgery_proven();
  json["risk"] = has_risk ? Json(get_risk_name(entry.risk())) : Json();
  json["explanation"] = has_risk ? explain_risk(entry.risk())
                                 : "No probe on the victim's way out has seen these requests.";
  json["state"] = get_request_state(incident, entry, lease);
  json["limit"] = lease != nullptr ? convert_lease(lease->status()) : Json();
  json["command"] = nullptr;
  if (json["state"] == "proposed" &&
      incident.findings.requester_mode() != wire::REQUESTER_MODE_OBSERVE) {
    json["command"] = fmt::format(
        "bifrost limit order {} {} {} --requests{}", incident.id, entry.asn(), entry.link(),
        entry.direction() == wire::DIRECTION_OUT ? " --direction out" : "");
  }
  return json;
}

Json convert_reflections(const IncidentView& incident, bool includes_details) {
  return convert_all(incident.findings.reflections(), [&](const wire::Reflection& reflection) {
    const auto port = static_cast<uint16_t>(reflection.filter().destination_port());
    const std::string_view service = get_service_name(port);
    Json json = {
        {"port", port},
        {"service", service.empty() ? Json() : Json(service)},
        {"source", to_string(from_wire(reflection.filter().source()).value_or(Prefix{}))},
        {"explanation", explain_reflection(reflection)},
        {"reflector_count", reflection.reflector_count()},
        {"round_count", reflection.round_count()},
        {"entries", convert_all(reflection.entries(),
                                std::bind_front(convert_request_entry, std::cref(incident)))},
        {"unreached", decode_unreached(reflection.unreached())}};
    if (!includes_details) return json;
    json["path"] = convert_all(reflection.path(), convert_path_link);
    json["sample_headers"] = convert_sample_headers(reflection.sample_inputs());
    return json;
  });
}

Json convert_source_trace(const SourceTrace& trace) {
  const auto convert_source_entry = [](const SourceTraceEntry& entry) {
    Json json = convert_request_link(entry.link);
    json["unsent_count"] = entry.unsent_count;
    json["sent_count"] = entry.sent_count;
    json["unknown_count"] = entry.unknown_count;
    json["sample_headers"] = convert_sample_headers(entry.sample_inputs);
    return json;
  };
  return {{"sample_count", trace.sample_count},
          {"entries", convert_all(trace.entries, convert_source_entry)},
          {"unreached", trace.unreached}};
}

}  // namespace bifrost
