#include "lab/player/events.h"

namespace bifrost::lab {

Json describe_fault_step(const FaultSpec& fault, FaultPhase phase) {
  constexpr std::array kPhaseNames = {"snapshot", "begin", "end"};
  Json fields = {{"fault", fault.index},
                 {"phase", kPhaseNames.at(static_cast<size_t>(phase))},
                 {"action", to_string(fault.action)},
                 {"target", fault.target}};
  for (const NodeId& node : fault.nodes) fields["nodes"].push_back(format_target(node));
  if (fault.action == FaultAction::kStepClock || fault.action == FaultAction::kSlowSync) {
    fields["value"] = fault.value_ms;
  }
  if (fault.action == FaultAction::kSlow) {
    fields.update({{"value", fault.value_ms}, {"period_ms", fault.period_ms}});
  }
  return fields;
}

bool needs_seal_event(const FaultSpec& fault) {
  return fault.nodes[0].role == Role::kProbe &&
         (fault.action == FaultAction::kKill || fault.action == FaultAction::kPowerLoss);
}

std::optional<Json> describe_seal(const NodeId& probe, const Json& response, WallTime start_time) {
  for (const Json& entry : response.value("probes", Json::array())) {
    const Json sealed_through = entry.value("sealed_through_unix_s", Json());
    if (entry.value("link", "") != probe.name || !sealed_through.is_number()) continue;
    return Json{{"target", format_target(probe)},
                {"sealed_through_s", sealed_through.get<double>() - to_unix_seconds(start_time)}};
  }
  return std::nullopt;
}

bool update_summary(std::multiset<std::string>& summary, const Json& incident) {
  const auto previous_summary = std::exchange(summary, {incident.value("state", "")});
  for (const char* list :
       {"ingress", "minor", "undecided", "reentries", "boundaries", "limits", "unreached"}) {
    if (!incident.contains(list)) continue;
    for (const Json& element : incident[list]) {
      std::string text = fmt::format("{} {}", list, element.value("asn", 0U));
      for (const char* key : {"link", "placement", "state", "verdict", "reason", "vector"}) {
        const auto field = element.find(key);
        text += ' ';
        if (field != element.end() && field->is_string())
          text += field->get_ref<const std::string&>();
      }
      summary.insert(std::move(text));
    }
  }
  if (incident.contains("reflections")) {
    for (const Json& reflection : incident["reflections"]) {
      const int port = reflection.value("port", 0);
      summary.insert(fmt::format("{} {}", port, reflection.at("unreached").size()));
      for (const Json& entry : reflection.at("entries")) {
        summary.insert(fmt::format("{} {} {} {} {}", port, entry.value("asn", 0U),
                                   entry.value("link", ""), entry.value("state", ""),
                                   entry.at("risk").dump()));
      }
    }
  }
  return summary != previous_summary;
}

Json describe_read(const AlertSpec& alert, Exchange exchange) {
  Json incident = std::exchange(exchange.body, Json::object());
  if (incident.contains("unreached")) {
    for (Json& member : incident["unreached"]) member.erase("gaps");
  }
  for (const char* key : {"state", "history", "unreached", "overrides", "error"}) {
    if (incident.contains(key)) exchange.body[key] = std::move(incident[key]);
  }
  return exchange.describe({{"alert", alert.id}});
}

Json describe_timeline(const AlertSpec& alert, const Json& timeline, WallTime start_time) {
  Json entries = Json::array();
  for (const Json& event : timeline.value("events", Json::array())) {
    if (event.value("event", "") != "entry_named") continue;
    entries.push_back(
        {{"asn", event.at("asn")},
         {"link", event.at("link")},
         {"direction", event.at("direction")},
         {"named_s", event.at("unix_s").get<double>() - to_unix_seconds(start_time)}});
  }
  return {{"alert", alert.id}, {"entries", std::move(entries)}};
}

Json encode_override(const OverrideSpec& choice) {
  Json body = {
      {"asn", choice.asn.value}, {"link", choice.link}, {"direction", "in"}, {"mode", choice.mode}};
  if (choice.rate_pps) body["rate_pps"] = *choice.rate_pps;
  return body;
}

std::vector<LeaseRequest> list_lease_requests(const Scenario& scenario, size_t action_index,
                                              const Json& response) {
  const ActionSpec& action = scenario.actions[action_index];
  std::vector<LeaseRequest> requests;
  for (const Json& lease : response.value("leases", Json::array())) {
    if (!action.link.empty() && lease.value("link", "") != action.link) continue;
    const std::string path = "/v1/leases/" + lease.value("id", "");
    requests.push_back({action.action == OperatorAction::kRevoke
                            ? HttpRequest{"DELETE", path}
                            : HttpRequest{"POST", path + "/approval"},
                        {{"action", to_string(action.action)},
                         {"index", action_index},
                         {"lease", lease.value("id", "")}}});
    for (const char* key : {"link", "destination", "vector"}) {
      requests.back().event_fields[key] = lease.value(key, "");
    }
  }
  return requests;
}

Json describe_trace(const Scenario& scenario, size_t trace_index, std::span<const Packet> packets) {
  Json ground_truth = Json::array();
  for (const Packet& packet : packets) {
    ground_truth.push_back({{"path", packet.path_index},
                            {"sent_s", packet.sent_s},
                            {"delivered_s", packet.delivered_s}});
  }
  return {{"trace", trace_index},
          {"flow", scenario.flows[scenario.traces[trace_index].flow_index].id},
          {"packets", ground_truth}};
}

std::string build_query_capture(const Scenario& scenario, size_t load_index, WallTime capture_time,
                                Random& random) {
  const QueryLoadSpec& load = scenario.query_loads[load_index];
  const Prefix& destination = scenario.get_network(load.asn).prefixes.front();
  std::string capture;
  append_pcap_header(capture);
  for (int index = 0; index < load.packets_per_request; ++index) {
    append_frame(capture, draw_packet(destination, wire::VECTOR_TCP_SYN, {}, random), capture_time);
  }
  return capture;
}

Json describe_query(const Scenario& scenario, size_t load_index, Exchange exchange) {
  Json fields = {{"load", load_index},
                 {"packet_count", scenario.query_loads[load_index].packets_per_request},
                 {"answered_count", exchange.body["packets"].size()}};
  exchange.body.erase("packets");
  return exchange.describe(std::move(fields));
}

}  // namespace bifrost::lab
