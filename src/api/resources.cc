#include "api/resources.h"

#include <set>

#include "api/override_request.h"
#include "api/reflection_resources.h"
#include "api/sample_header.h"
#include "api/verdict_text.h"
#include "common/peer_table.h"
#include "incident/findings/limit_state.h"
#include "incident/planning/limit_harm.h"
#include "lease/lease.h"
#include "lease/order_service.h"

namespace bifrost {
namespace {

using Findings = wire::IncidentFindings;

Json convert_optional(bool has_value, double value) {
  return has_value ? Json(value) : Json();
}

Json convert_range(const FieldRange& range) {
  return {{"min", range.min}, {"max", range.max}};
}

Json convert_pattern(const HeaderPattern& pattern) {
  Json json = Json::object();
  if (!pattern.sources.empty()) json["sources"] = convert_prefixes(pattern.sources);
  if (!pattern.excluded_sources.empty()) {
    json["excluded_sources"] = convert_prefixes(pattern.excluded_sources);
  }
  if (pattern.protocol) json["protocol"] = *pattern.protocol;
  if (pattern.upper_layer_lengths) {
    json["upper_layer_lengths"] = convert_range(*pattern.upper_layer_lengths);
  }
  if (pattern.tcp_flags) json["tcp_flags"] = *pattern.tcp_flags;
  if (pattern.tcp_window) json["tcp_window"] = *pattern.tcp_window;
  if (pattern.ttls) json["ttls"] = convert_range(*pattern.ttls);
  for (const FieldRange ports : pattern.source_ports) {
    json["source_ports"].push_back(convert_range(ports));
  }
  for (const FieldRange ports : pattern.destination_ports) {
    json["destination_ports"].push_back(convert_range(ports));
  }
  if (!pattern.excluded_protocols.empty()) json["excluded_protocols"] = pattern.excluded_protocols;
  if (pattern.is_fragment) json["is_fragment"] = *pattern.is_fragment;
  return json;
}

Json convert_filter(const TrafficFilter& filter) {
  Json json = {{"destination", to_string(filter.destination)},
               {"vector", to_string(filter.vector)},
               {"match", to_string(filter)}};
  if (!filter.pattern.is_empty()) json["pattern"] = convert_pattern(filter.pattern);
  if (filter.source_port) json["source_port"] = *filter.source_port;
  if (filter.destination_port) json["destination_port"] = *filter.destination_port;
  if (filter.upper_layer_length) json["upper_layer_length"] = *filter.upper_layer_length;
  return json;
}

Json convert_entries(const IncidentView& incident,
                     const google::protobuf::RepeatedPtrField<Findings::Entry>& entries,
                     wire::Verdict implied_verdict) {
  return convert_all(entries, [&](const Findings::Entry& entry) {
    return convert_entry(incident, entry, implied_verdict);
  });
}

Json convert_limit(const Findings::Lease& limit) {
  Json json = convert_lease(limit.status());
  json["asn"] = limit.asn();
  json["matched_pps"] = convert_optional(limit.has_matched_pps(), limit.matched_pps());
  json["legitimate_loss_fraction"] =
      convert_optional(has_loss_estimate(limit), limit.legitimate_loss_fraction());
  json["harmful"] = is_harmful(limit);
  return json;
}

Json convert_redirect(const Findings::Redirect& redirect) {
  Json json = convert_lease(redirect.lease().status());
  json["ineffective"] = redirect.lease().is_ineffective();
  json["offered_pps"] = redirect.offered_pps();
  json["offered_bps"] = redirect.offered_bps();
  json["capacity_pps"] = convert_optional(redirect.has_capacity_pps(), redirect.capacity_pps());
  json["capacity_bps"] = convert_optional(redirect.has_capacity_bps(), redirect.capacity_bps());
  return json;
}

Json convert_rate_point(const RatePoint& point) {
  return {{"unix_s", to_unix_seconds(point.time)},
          {"offered_pps", point.offered.pps},
          {"delivered_pps", point.delivered.pps},
          {"offered_bps", to_bps_json(point.offered_bits.bps, point.offered.pps)},
          {"delivered_bps", to_bps_json(point.delivered_bits.bps, point.delivered.pps)},
          {"offered_unknown", point.is_offered_unknown},
          {"delivered_unknown", point.is_delivered_unknown}};
}

Json list_mentioned_members(const Json& incident, const Roster& roster) {
  std::set<uint32_t> asns = {incident.at("asn").get<uint32_t>()};
  const auto add_members = [&](const Json& list) {
    for (const Json& element : list) {
      for (const char* field : {"asn", "peer_asn", "boundary_asn"})
        asns.insert(element.value(field, 0U));
    }
  };
  for (const char* list : {"ingress", "reentries", "boundaries", "minor", "undecided", "overrides",
                           "limits", "path", "unreached"}) {
    add_members(incident.at(list));
  }
  for (const Json& reflection : incident.at("reflections")) {
    for (const char* list : {"entries", "path", "unreached"}) add_members(reflection.at(list));
  }
  Json members = Json::array();
  for (const uint32_t asn : asns) {
    if (const Member* member = roster.find_member({asn}))
      members.push_back(convert_member(*member));
  }
  return members;
}

Json convert_incident_event(const wire::IncidentEvent& event) {
  switch (event.change_case()) {
    case wire::IncidentEvent::kOpened:
    case wire::IncidentEvent::kRepeatedAlert: {
      const auto& opened = event.has_opened() ? event.opened() : event.repeated_alert().alert();
      Json json = convert_wire_filter(opened.filter());
      json["action"] = event.has_opened() ? "incident_opened" : "alert_repeated";
      if (opened.has_observed_pps()) json["observed_pps"] = opened.observed_pps();
      if (opened.has_observed_bps()) json["observed_bps"] = opened.observed_bps();
      if (opened.has_tolerated_pps()) json["tolerated_pps"] = opened.tolerated_pps();
      return json;
    }
    case wire::IncidentEvent::kClosed:
      return {{"action", "incident_closed"}};
    case wire::IncidentEvent::kSilenceS:
      return {{"action", "detector_silenced"}, {"silence_s", event.silence_s()}};
    case wire::IncidentEvent::kToleratedPps:
      return {{"action", "tolerated_rate_set"}, {"tolerated_pps", event.tolerated_pps()}};
    case wire::IncidentEvent::kClearsToleratedRate:
      return {{"action", "tolerated_rate_set"}, {"tolerated_automatic", true}};
    case wire::IncidentEvent::kInferredVector:
      return {{"action", "vector_inferred"}, {"vector", to_string(event.inferred_vector())}};
    case wire::IncidentEvent::kLinkOverride:
      return {{"action", "link_override_set"},
              {"override", convert_override(event.link_override())}};
    case wire::IncidentEvent::kProfile:
      return {{"action", "flood_measured"},
              {"baseline_pps", event.profile().baseline_pps()},
              {"peak_pps", event.profile().peak_pps()}};
    case wire::IncidentEvent::kNote:
      return {{"action", "note_added"}, {"text", event.note().text()}};
    default:
      return {{"action", "incident_changed"}};
  }
}

Json convert_configuration_change(const wire::ConfigurationEvent::Change& change) {
  return {{"name", change.name()},
          {"old_value", change.has_old_value() ? Json(change.old_value()) : Json()},
          {"new_value", change.has_new_value() ? Json(change.new_value()) : Json()}};
}

// An order that passed the checks is only a request until the policy or an operator accepts it.
std::string get_audited_action(const wire::LeaseEvent& event) {
  const bool is_request = event.action() == wire::LEASE_ACTION_ACCEPTED &&
                          !std::ranges::all_of(event.leases(), has_rule, &wire::LeaseStatus::state);
  return is_request ? "requested" : get_action_name(event.action());
}

}  // namespace

// An order that was refused as invalid may have no valid filter.
Json convert_wire_filter(const wire::TrafficFilter& message) {
  const Result<TrafficFilter> filter = from_wire(message);
  return filter ? convert_filter(*filter)
                : Json{{"destination", nullptr}, {"vector", nullptr}, {"match", nullptr}};
}

// Another member may have written the description.
Json convert_peer(const wire::Peer& peer) {
  Json json = Json::object();
  if (peer.asn() != 0) json["asn"] = peer.asn();
  if (peer.mac() != 0) json["mac"] = format_mac_address(decode_mac_address(peer.mac()));
  if (!peer.description().empty())
    json["description"] = sanitize_peer_description(peer.description());
  return json;
}

Json convert_rule(const wire::Limit& limit) {
  Json json = convert_wire_filter(limit.filter());
  json["link"] = limit.link();
  json["direction"] = to_string(limit.direction());
  json["placement"] = to_string(limit.placement());
  json["rate_pps"] = limit.rate_pps();
  if (limit.rate_bps() > 0) json["rate_bps"] = limit.rate_bps();
  if (limit.has_classes()) {
    json["classes"] = {{"verified_pps", limit.classes().verified_pps()},
                       {"retransmitted_pps", limit.classes().retransmitted_pps()}};
  }
  return json;
}

Json convert_path_link(const Findings::PathLink& link) {
  Json json = {{"asn", link.asn()},
               {"link", link.link()},
               {"direction", to_string(link.direction())},
               {"kind", to_string(link.kind())},
               {"match_count", link.match_count()},
               {"false_match_bound", link.false_match_bound()},
               {"offered_pps", link.offered_pps()}};
  if (link.peer_asn() != 0) json["peer_asn"] = link.peer_asn();
  return json;
}

Json convert_entry(const IncidentView& incident, const Findings::Entry& entry,
                   wire::Verdict implied_verdict) {
  const bool has_verdict = entry.verdict() != wire::VERDICT_UNSPECIFIED;
  Json json = {{"asn", entry.asn()},
               {"link", entry.link()},
               {"direction", to_string(entry.direction())},
               {"share", entry.share()},
               {"evidence_grade", to_string(entry.evidence_grade())},
               {"match_count", entry.match_count()},
               {"false_match_bound", entry.false_match_bound()},
               {"offered_pps", entry.offered_pps()},
               {"offered_bps", to_bps_json(entry.offered_bps(), entry.offered_pps())},
               {"offered_unknown", entry.is_offered_unknown()},
               {"verdict", to_string(has_verdict ? entry.verdict() : implied_verdict)},
               {"reason", to_string(entry.reason())},
               {"explanation", explain_verdict(entry)},
               {"limit_state",
                incident.is_open() ? Json(to_string(get_limit_state(incident, entry))) : Json()},
               {"judged_pps", convert_optional(entry.has_judged_pps(), entry.judged_pps())},
               {"ceiling_pps", convert_optional(entry.has_ceiling_pps(), entry.ceiling_pps())},
               {"suspect_count", entry.suspect_count()},
               {"normal_count", entry.normal_count()},
               {"baseline_pps", nullptr}};
  if (entry.boundary_asn() != 0) json["boundary_asn"] = entry.boundary_asn();
  for (const wire::Peer& peer : entry.peers()) {
    json["peers"].emplace_back(convert_peer(peer))["share"] = peer.share();
  }
  return json;
}

Json convert_proposal(const IncidentView& incident, const Findings::Proposal& proposal) {
  const wire::Limit& limit = proposal.limit();
  Json json = convert_rule(limit);
  json["asn"] = proposal.asn();
  json["matched_pps"] = proposal.matched_pps();
  json["legitimate_loss_fraction"] = proposal.legitimate_loss_fraction();
  json["reason"] = to_string(proposal.reason());
  json["explanation"] = explain_proposal(proposal);
  json["command"] = nullptr;
  if (incident.findings.requester_mode() != wire::REQUESTER_MODE_OBSERVE) {
    json["command"] =
        fmt::format("bifrost limit order {} {} {}{}", incident.id, proposal.asn(), limit.link(),
                    limit.direction() == wire::DIRECTION_OUT ? " --direction out" : "");
  }
  return json;
}

Json convert_incident_summary(const IncidentView& incident) {
  const Findings& findings = incident.findings;
  Json json = convert_filter(incident.filter);
  json["id"] = incident.id;
  if (incident.is_vector_pending) {
    const std::string match = json["match"];
    json["match"] = "unclassified traffic" + match.substr(match.find(' '));
  }
  json["merged_ids"] = incident.merged_ids;
  json["state"] = incident.is_open() ? "open" : "closed";
  json["closing"] = incident.is_closing;
  json["flooded"] = incident.is_open() && findings.is_flooded();
  json["vector_pending"] = incident.is_vector_pending;
  json["opened_unix_s"] = to_unix_seconds(incident.opened_at);
  json["opened_by"] = incident.opened_by;
  json["closed_unix_s"] = to_unix_json(incident.closed_at);
  json["closed_by"] = incident.is_open() ? Json() : Json(incident.closed_by);
  // Clients of releases before 0.4.0 expect these two fields.
  json["onset_unix_s"] = nullptr;
  json["baseline_pps"] = nullptr;
  json["driver"] = incident.driver_name.empty() ? Json() : Json(incident.driver_name);
  json["observed_pps"] = to_pps_json(incident.observed_rate);
  json["observed_bps"] = to_bps_json(incident.observed_bit_rate);
  json["peak_pps"] = to_pps_json(incident.peak_rate);
  json["offered_pps"] = findings.offered_pps();
  json["delivered_pps"] = findings.delivered_pps();
  json["offered_bps"] = to_bps_json(findings.offered_bps(), findings.offered_pps());
  json["delivered_bps"] = to_bps_json(findings.delivered_bps(), findings.delivered_pps());
  json["offered_unknown"] = findings.is_offered_unknown();
  json["delivered_unknown"] = findings.is_delivered_unknown();
  json["tolerated_pps"] = findings.tolerated_pps();
  json["usual_handshakes_per_s"] =
      convert_optional(findings.has_usual_handshakes_per_s(), findings.usual_handshakes_per_s());
  json["handshakes_per_s"] =
      convert_optional(findings.has_handshakes_per_s(), findings.handshakes_per_s());
  json["vectors"] = convert_all(findings.vectors(),
                                [](int vector) { return to_string(static_cast<Vector>(vector)); });
  json["round_count"] = findings.round_count();
  json["used_sample_count"] = findings.used_sample_count();
  json["unused_sample_count"] = findings.unused_sample_count();
  json["ingress"] = convert_entries(incident, findings.ingress(), wire::VERDICT_FLOOD);
  json["reentries"] = convert_entries(incident, findings.reentries(), wire::VERDICT_FLOOD);
  json["boundaries"] = convert_entries(incident, findings.boundaries(), wire::VERDICT_FLOOD);
  json["undecided"] =
      convert_entries(incident, findings.undecided_entries(), wire::VERDICT_UNDECIDED);
  json["limits"] = convert_all(findings.limits(), convert_limit);
  json["overrides"] = convert_all(incident.link_overrides, convert_override);
  json["mode"] = to_string(findings.requester_mode());
  json["verdict_policy"] = to_string(findings.verdict_policy());
  json["proposals"] = Json::array();
  json["capacity_fraction"] = nullptr;
  json["overload"] = nullptr;
  json["redirect"] = nullptr;
  if (incident.is_open()) {
    if (findings.has_redirect()) json["redirect"] = convert_redirect(findings.redirect());
    for (const Findings::Proposal& proposal : findings.proposals())
      json["proposals"].push_back(convert_proposal(incident, proposal));
    if (findings.has_capacity_fraction()) json["capacity_fraction"] = findings.capacity_fraction();
    if (const wire::OverloadCause cause = findings.overload_cause();
        cause != wire::OVERLOAD_CAUSE_NONE)
      json["overload"] = {{"cause", to_string(cause)}, {"explanation", explain_overload(cause)}};
  }
  json["reflections"] = convert_reflections(incident, false);
  json["unreached"] = incident.unreached;
  return json;
}

Json convert_incident(const IncidentView& incident, const Roster& roster, Asn local_asn) {
  Json json = convert_incident_summary(incident);
  json["asn"] = local_asn.value;
  json["minor"] =
      convert_entries(incident, incident.findings.minor_entries(), wire::VERDICT_UNDECIDED);
  json["path"] = convert_all(incident.findings.path(), convert_path_link);
  json["reflections"] = convert_reflections(incident, true);
  json["rate_history"] = convert_all(incident.rate_history, convert_rate_point);
  json["sample_headers"] = convert_sample_headers(incident.findings.sample_inputs());
  json["capacity_pps"] = to_pps_json(incident.capacity);
  json["capacity_bps"] = to_bps_json(incident.link_capacity);
  json["never_limit_sources"] = convert_prefixes(incident.exempt_sources);
  json["members"] = list_mentioned_members(json, roster);
  for (Json& boundary : json["boundaries"]) {
    const Member* member = roster.find_member({boundary.value("boundary_asn", 0U)});
    boundary["contact"] = member ? member->contact : "";
  }
  return json;
}

Json convert_lease(const wire::LeaseStatus& lease) {
  Json json = convert_rule(lease.limit());
  json["id"] = lease.lease_id();
  json["requester_asn"] = lease.requester_asn();
  json["incident_id"] = lease.incident_id();
  json["state"] = to_string(lease.state());
  json["expires_in_s"] = lease.expires_in_ms() / 1e3;
  json["match_count"] = lease.match_count();
  json["required_match_count"] = lease.required_match_count();
  json["false_match_bound"] = lease.false_match_bound();
  if (lease.refusal() != wire::REFUSAL_NONE) json["refusal"] = to_string(lease.refusal());
  if (!lease.detail().empty()) json["detail"] = lease.detail();
  if (lease.revocation_id() != 0) json["revocation_id"] = lease.revocation_id();
  if (lease.has_dropped_packet_count()) json["dropped_packet_count"] = lease.dropped_packet_count();
  if (lease.has_would_drop_packet_count()) {
    json["would_drop_packet_count"] = lease.would_drop_packet_count();
  }
  if (!lease.peers().empty()) json["peers"] = convert_all(lease.peers(), convert_peer);
  if (const auto source = from_wire(lease.limit().filter().source())) {
    json["forged_source"] = to_string(*source);
    json["forgery_proven"] = lease.limit().is_forgery_proven();
  }
  if (lease.covers_whole_port()) json["covers_whole_port"] = true;
  for (const std::string& link : lease.other_affected_links()) {
    json["other_affected_links"].push_back(link);
  }
  return json;
}

Json convert_audit_record(const wire::Event& event) {
  Json json = {{"action", "unknown"}};
  if (event.has_incident()) {
    json = convert_incident_event(event.incident());
    json["incident_id"] = event.incident().incident_id();
  } else if (event.has_lease()) {
    json["action"] = "lease_" + get_audited_action(event.lease());
    json["leases"] = convert_all(event.lease().leases(), convert_lease);
  } else if (event.has_configuration()) {
    json["action"] = event.configuration().action();
    json["changes"] = convert_all(event.configuration().changes(), convert_configuration_change);
  }
  json["unix_s"] = get_record_unix_ms(event) / 1e3;
  json["actor"] = event.actor();
  return json;
}

Json convert_prefixes(const std::vector<Prefix>& prefixes) {
  return convert_all(prefixes, [](const Prefix& prefix) { return to_string(prefix); });
}

Json convert_member(const Member& member) {
  return {{"asn", member.asn.value}, {"name", member.name}, {"contact", member.contact}};
}

std::string to_string(HistoryState state) {
  if (state == HistoryState::kCatchingUp) return "catching_up";
  return state == HistoryState::kCurrent ? "current" : "possibly_stale";
}

}  // namespace bifrost
