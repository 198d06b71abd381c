#include <algorithm>

#include "common/files.h"
#include "common/text.h"
#include "lab/scenario/json_reader.h"
#include "lab/scenario/reply_flow.h"
#include "lab/scenario/scenario.h"
#include "packet/packet_builder.h"
#include "proto/incident.pb.h"

namespace bifrost::lab {
namespace {

constexpr double kMaxTimeSeconds = 30 * 86400;
constexpr double kMaxClockOffsetMs = 1e12;
constexpr double kMaxPps = 1e7;

// Converts a path's links to hops. A network is left by the link after the one that entered it.
Result<std::vector<Hop>> resolve_hops(const std::vector<const LinkSpec*>& links) {
  if (links.empty()) return make_input_error("a path needs at least one link");
  std::vector<Hop> hops;
  bool is_inside = !links[0]->is_edge();
  if (is_inside) {
    const Asn first = links[0]->ends[0].asn;
    const bool is_reversed = links.size() > 1 && links[1]->find_end(first) != nullptr;
    hops.push_back({is_reversed ? links[0]->get_far_asn(first) : first});
  }
  for (const LinkSpec* link : links) {
    if (!is_inside) {
      if (!link->is_edge()) {
        return make_input_error("member link {} follows an exit from the alliance", link->id);
      }
      hops.push_back({link->ends[0].asn, link->id});
      is_inside = true;
      continue;
    }
    const Asn asn = hops.back().asn;
    if (link->find_end(asn) == nullptr) {
      return make_input_error("link {} has no end at {}, where the path arrives", link->id, asn);
    }
    hops.back().outbound_link = link->id;
    is_inside = !link->is_edge();
    if (is_inside) hops.push_back({link->get_far_asn(asn), link->id});
  }
  return hops;
}

Result<std::string> copy_text(std::string_view text) {
  return std::string(text);
}

template <typename Seconds>
void read_time(JsonReader& reader, const char* key, Seconds& time_s, double min_s = 0) {
  reader.read_number(key, time_s, min_s, kMaxTimeSeconds);
}

void read_clock_offset(JsonReader& reader, const char* key, double& offset_ms) {
  reader.read_number(key, offset_ms, -kMaxClockOffsetMs, kMaxClockOffsetMs);
}

void read_uniform_range(JsonReader& reader, UniformRange& range, double max) {
  reader.require({"min", "max"});
  reader.read_number("min", range.min, 0, max);
  reader.read_number("max", range.max, range.min, max);
}

void read_flow_packets(JsonReader& reader, FlowSpec& flow) {
  reader.read_prefixes("source_prefixes", flow.source_prefixes);
  const size_t removed_count = std::erase_if(flow.source_prefixes, [&](const Prefix& source) {
    return source.address.is_ipv6 != flow.destination.address.is_ipv6;
  });
  if (removed_count > 0 && flow.source_prefixes.empty()) {
    reader.fail("no source prefix has the destination's address family");
  }
  reader.read_number("distinct_packet_count", flow.distinct_packet_count, 1, 1e15);
  reader.read_number("source_port", flow.source_port, 0, 65535);
  reader.read_number("destination_port", flow.destination_port, 0, 65535);
  reader.read_member("destination_ports", [&](JsonReader& member) {
    read_uniform_range(member, flow.destination_ports.emplace(), 65535);
    if (flow.destination_port) member.fail("destination_ports excludes destination_port");
  });
  reader.read_member("source_pool", [&](JsonReader& member) {
    SourcePool& pool = flow.source_pool.emplace();
    member.read_number("seed", pool.seed, 0, 1e15);
    member.read_number("prefix_count", pool.prefix_count, 1, 1e5);
    member.read_number("zipf_exponent", pool.zipf_exponent, 0, 10);
    member.read_number("unseen_fraction", pool.unseen_fraction, 0, 1);
  });
  reader.read_member("headers", [&](JsonReader& member) {
    member.read_number("ttl", flow.headers.ttl, 1, 255);
    member.read_number("tcp_window", flow.headers.tcp_window, 0, 65535);
    member.read_number("tcp_mss", flow.headers.tcp_mss, 0, 65535);
    member.read_number("payload_size", flow.headers.payload_size, 0, kMaxPayloadSize);
  });
}

void read_flow_payloads(JsonReader& reader, FlowSpec& flow) {
  double share_sum = 0;
  reader.read_array("payload_sizes", [&](JsonReader& element) {
    PayloadSizes& sizes = flow.payload_sizes.emplace_back();
    element.read_number("share", sizes.share, 1e-9, 1e9);
    read_uniform_range(element, sizes.range, kMaxPayloadSize);
    share_sum += sizes.share;
  });
  for (PayloadSizes& sizes : flow.payload_sizes) sizes.share /= share_sum;
  if (share_sum > 0 && flow.headers.payload_size) {
    reader.fail("payload_sizes excludes headers.payload_size");
  }
  reader.read_text("application", flow.application, [](std::string_view text) {
    return find_name("application", kApplicationNames, text).map([](size_t index) {
      return static_cast<Application>(index);
    });
  });
}

void read_flow_sessions(JsonReader& reader, FlowSpec& flow) {
  reader.read_member("sessions", [&](JsonReader& member) {
    SessionSpec& sessions = flow.sessions.emplace();
    member.read_number("count", sessions.count, 1, 1e6);
    member.read_number("zipf_exponent", sessions.zipf_exponent, 0, 10);
    read_time(member, "mean_duration_s", sessions.mean_duration_s, 0.1);
  });
  reader.read_member("replies", [&](JsonReader& member) {
    ReplySpec& replies = flow.replies.emplace();
    member.read_number("fraction", replies.fraction, 0, 1);
    member.read_number("payload_size", replies.payload_size, 0, kMaxPayloadSize);
  });
  reader.read_bool("solicited", flow.is_solicited);
  const bool is_udp = flow.vector == wire::VECTOR_UDP || flow.vector == wire::VECTOR_DNS_RESPONSE;
  if ((flow.sessions || flow.replies || flow.is_solicited) && !is_udp &&
      !(flow.sessions && flow.vector == wire::VECTOR_TCP_ACK)) {
    reader.fail(
        "sessions, replies and solicited need the vector udp or dns_response, or tcp_ack with "
        "sessions");
  }
  if (flow.is_attack && (flow.sessions || flow.is_solicited)) {
    reader.fail("an attack has spoofed sources, so it excludes sessions and solicited");
  }
}

class ScenarioParser {
 public:
  Result<Scenario> parse(const Json& document) {
    JsonReader reader(document);
    reader.require({"duration_s", "networks", "links"});
    read_settings(reader);
    reader.read_array("networks", std::bind_front(&ScenarioParser::read_network, this));
    if (scenario_.networks.empty() || scenario_.networks.size() > kMaxNetworkCount) {
      reader.fail(fmt::format("a scenario needs 1 to {} networks", kMaxNetworkCount));
    }
    reader.read_array("links", std::bind_front(&ScenarioParser::read_link, this));
    reader.read_array("flows", std::bind_front(&ScenarioParser::read_flow, this));
    reader.read_array("services", std::bind_front(&ScenarioParser::read_service, this));
    reader.read_array("alerts", std::bind_front(&ScenarioParser::read_alert, this));
    reader.read_array("actions", std::bind_front(&ScenarioParser::read_action, this));
    reader.read_array("traces", std::bind_front(&ScenarioParser::read_trace, this));
    reader.read_array("query_loads", std::bind_front(&ScenarioParser::read_query_load, this));
    reader.read_array("faults", std::bind_front(&ScenarioParser::read_fault, this));
    BIFROST_TRY(reader.get_result());
    scenario_.connect_networks();
    return std::move(scenario_);
  }

 private:
  void read_settings(JsonReader& reader) {
    reader.read_number("seed", scenario_.seed, 0, std::nextafter(0x1p64, 0));
    read_time(reader, "duration_s", scenario_.duration_s);
    reader.read_number("rate_scale", scenario_.rate_scale, 1, 1e9);
    reader.read_number("round_trip_ms", scenario_.round_trip_ms, 0, 10000);
    reader.read_number("alert_hedge_ms", scenario_.alert_hedge_ms, 0, 10000);
    read_time(reader, "warm_up_s", scenario_.warm_up_s);
    reader.read_number("victim_answer_pps", scenario_.victim_answer_pps, 0, 1e9);
    wire::VerdictPolicy verdict_policy = wire::VERDICT_POLICY_GATED;
    reader.read_text("verdict_policy", verdict_policy, parse_verdict_policy);
    scenario_.is_gated = verdict_policy == wire::VERDICT_POLICY_GATED;
    reader.read_bool("handshakes", has_visible_answers_);
    reader.read_bool("shared_probes", scenario_.has_shared_probes);
    read_time(reader, "name_deadline_s", scenario_.name_deadline_s);
    read_time(reader, "limit_deadline_s", scenario_.limit_deadline_s);
    reader.read_array("usage_samples", [&](JsonReader& sample) {
      std::vector<double>& times_s = scenario_.usage_times_s;
      const double min_s = times_s.empty() ? 0 : times_s.back();
      sample.require({"at_s"});
      read_time(sample, "at_s", times_s.emplace_back(), min_s);
    });
    reader.read_member("background", [&](JsonReader& background) {
      scenario_.background_mean_pps = 200;
      background.read_number("mean_pps", scenario_.background_mean_pps, 0, kMaxPps);
      background.read_number("zipf_exponent", scenario_.background_zipf_exponent, 0, 10);
      background.read_number("destination_count", scenario_.background_destination_count, 1, 1e8);
    });
  }

  void read_known_asn(JsonReader& reader, Asn& asn) const {
    reader.read_text("asn", asn, std::bind_front(parse_known_asn, std::cref(scenario_)));
  }

  void read_interval(JsonReader& reader, double& start_s, double& stop_s, double min_s = 0) const {
    read_time(reader, "start_s", start_s, min_s);
    stop_s = std::max(start_s, scenario_.duration_s);
    read_time(reader, "stop_s", stop_s, start_s);
  }

  void read_network(JsonReader& reader) {
    NetworkSpec& network = scenario_.networks.emplace_back();
    reader.require({"asn"});
    reader.read_text("asn", network.asn, parse_asn);
    reader.read_prefixes("prefixes", network.prefixes);
    reader.read_number("manager_count", network.manager_count, 1, 16);
    reader.read_number("max_rules", network.max_rules, 0, 1e6);
    reader.read_number("rule_changes_per_s", network.rule_changes_per_s, 1, 1e6);
    reader.read_text("rule_features", network.rule_features, parse_rule_features);
    read_clock_offset(reader, "clock_skew_ms", network.clock_skew_ms);
    reader.read_object("policy", network.policy);
    reader.read_object("detector", network.detector);
    reader.read_array("prefix_settings", [&](JsonReader& element) {
      if (!element.get_value().is_object()) element.fail("expected an object");
      network.prefix_settings.push_back(element.get_value());
    });
    if (!scenario_.network_indexes.emplace(network.asn, scenario_.networks.size() - 1).second) {
      reader.fail(fmt::format("duplicate network {}", network.asn));
    }
  }

  static void read_queue(JsonReader& reader, QueueSpec& queue) {
    reader.read_text("direction", queue.direction, parse_direction);
    reader.read_number("delay_s", queue.delay_s, 0, 60);
    reader.read_number("start_s", queue.start_s, 0, 1e9);
    reader.read_number("release_interval_s", queue.release_interval_s, 0, 60);
    reader.read_number("drain_s", queue.drain_s, 0, 1e9);
    reader.read_number("drain_factor", queue.drain_factor, 1, 1e6);
  }

  void read_link(JsonReader& reader) {
    LinkSpec& link = scenario_.links.emplace_back();
    reader.require({"id", "ends"});
    reader.read_text("id", link.id, parse_name);
    reader.read_array("ends", [&](JsonReader& element) {
      LinkEnd end;
      element.require({"asn"});
      read_known_asn(element, end.asn);
      element.read_bool("probe", end.has_probe);
      read_clock_offset(element, "clock_skew_ms", end.clock_skew_ms);
      element.read_number("memory_limit_bytes", end.memory_limit_bytes, 1, 1e15);
      element.read_member("queue",
                          [&](JsonReader& member) { read_queue(member, end.queue.emplace()); });
      if (link.find_end(end.asn) != nullptr) element.fail("both ends are in the same network");
      link.ends.push_back(end);
    });
    if (link.ends.size() == 2) link.kind = wire::LINK_KIND_MEMBER;
    reader.read_text("kind", link.kind, parse_link_kind);
    reader.read_number("capacity_bps", link.capacity_bps, 1, 1e15);
    reader.read_bool("tap", link.is_tapped);
    if (link.ends.size() != (link.is_edge() ? 1U : 2U)) {
      reader.fail("a member link needs two ends, and a customer or external link needs one");
    }
    if (!scenario_.link_indexes.emplace(link.id, scenario_.links.size() - 1).second) {
      reader.fail(fmt::format("duplicate link {}", link.id));
    }
  }

  Result<const LinkSpec*> find_link(const std::string& id) const {
    if (!scenario_.link_indexes.contains(id)) {
      return make_input_error("unknown link {}", quote_text(id));
    }
    return &scenario_.get_link(id);
  }

  void read_path(JsonReader& reader, PathSpec& path) const {
    reader.read_number("share", path.share, 0, 1e9);
    reader.read_text("peer_asn", path.peer_asn, parse_asn);
    std::vector<const LinkSpec*> links;
    reader.read_array("links", [&](JsonReader& element) {
      element.parse_text(links.emplace_back(), std::bind_front(&ScenarioParser::find_link, this));
    });
    if (reader.has_error()) return;
    auto hops = resolve_hops(links);
    if (!hops) return reader.fail(hops.error().message);
    path.hops = std::move(*hops);
  }

  void read_flow_rate(JsonReader& reader, FlowSpec& flow) const {
    reader.read_number("pps", flow.pps, 0, kMaxPps);
    read_interval(reader, flow.start_s, flow.stop_s, -scenario_.warm_up_s);
    read_time(reader, "ramp_s", flow.ramp_s);
    reader.read_member("pulse", [&](JsonReader& member) {
      PulseSpec& pulse = flow.pulse.emplace();
      member.require({"on_s", "off_s"});
      read_time(member, "on_s", pulse.on_s, 0.001);
      read_time(member, "off_s", pulse.off_s);
    });
    reader.read_member("backlog", [&](JsonReader& member) {
      BacklogSpec& backlog = flow.backlog.emplace();
      member.require({"start_s", "stop_s"});
      read_interval(member, backlog.start_s, backlog.stop_s, -scenario_.warm_up_s);
    });
    flow.predates_probes =
        flow.start_s == 0 ? !flow.is_attack : flow.start_s == -scenario_.warm_up_s;
  }

  void read_flow_handshakes(JsonReader& reader, FlowSpec& flow) const {
    flow.retransmits = flow.has_clients();
    reader.read_bool("retransmits", flow.retransmits);
    if (flow.retransmits && flow.vector != wire::VECTOR_TCP_SYN) {
      reader.fail("retransmits needs the vector tcp_syn");
    }
    flow.has_visible_answers = has_visible_answers_;
    reader.read_bool("handshakes", flow.has_visible_answers);
    reader.read_number("ack_loss_fraction", flow.ack_loss_fraction, 0, 1);
    reader.read_number("client_round_trip_ms", flow.client_round_trip_ms, 0, 10000);
  }

  void read_flow(JsonReader& reader) {
    const size_t index = scenario_.flows.size();
    FlowSpec& flow = scenario_.flows.emplace_back();
    flow.id = fmt::format("flow-{}", index);
    reader.require({"destination", "pps", "paths"});
    reader.read_text("id", flow.id, copy_text);
    if (!flow_indexes_.emplace(flow.id, index).second) reader.fail("duplicate flow " + flow.id);
    reader.read_bool("attack", flow.is_attack);
    reader.read_text("destination", flow.destination, parse_prefix);
    reader.read_text("vector", flow.vector, parse_vector);
    read_flow_rate(reader, flow);
    read_flow_packets(reader, flow);
    read_flow_payloads(reader, flow);
    read_flow_sessions(reader, flow);
    read_flow_handshakes(reader, flow);
    read_flow_paths(reader, flow);
    reader.read_member("reflection", [&](JsonReader& member) { read_reflection(member, index); });
  }

  void read_reflection(JsonReader& reader, size_t request_index) {
    FlowSpec replies =
        read_reply_flow(reader, scenario_.flows[request_index], scenario_.flows.size());
    read_flow_paths(reader, replies);
    if (!flow_indexes_.emplace(replies.id, scenario_.flows.size()).second)
      reader.fail("duplicate flow " + replies.id);
    scenario_.flows.push_back(std::move(replies));
  }

  void read_flow_paths(JsonReader& reader, FlowSpec& flow) const {
    reader.read_array("paths",
                      [&](JsonReader& path) { read_path(path, flow.paths.emplace_back()); });
    double share_sum = 0;
    for (const PathSpec& path : flow.paths) share_sum += path.share;
    if (share_sum <= 0) return reader.fail("a flow needs a path with a positive share");
    for (PathSpec& path : flow.paths) path.share /= share_sum;
  }

  void read_service(JsonReader& reader) {
    ServiceSpec& service = scenario_.services.emplace_back();
    reader.require({"destination", "capacity_pps"});
    reader.read_text("destination", service.destination, parse_prefix);
    reader.read_text("vector", service.vector, parse_vector);
    reader.read_number("destination_port", service.destination_port, 0, 65535);
    reader.read_number("capacity_pps", service.capacity_pps, 0, 1e9);
  }

  void read_alert(JsonReader& reader) {
    AlertSpec alert{.id = fmt::format("alert-{}", scenario_.alerts.size())};
    reader.require({"asn", "destination"});
    reader.read_text("id", alert.id, copy_text);
    if (!alert_ids_.insert(alert.id).second) reader.fail("duplicate alert " + alert.id);
    read_time(reader, "at_s", alert.at_s);
    read_known_asn(reader, alert.asn);
    reader.read_text("destination", alert.destination, parse_prefix);
    reader.read_text("vector", alert.vector, parse_vector);
    alert.request_body["destination"] = to_string(alert.destination);
    if (alert.vector) alert.request_body["vector"] = to_string(*alert.vector);
    for (const char* key : {"observed_pps", "tolerated_pps", "source_port", "destination_port"}) {
      std::optional<double> value;
      reader.read_number(key, value, 0, 1e12);
      if (value) alert.request_body[key] = reader.get_value()[key];
    }
    reader.read_member("samples", [&](JsonReader& member) {
      SampleUploadSpec& samples = alert.samples.emplace();
      samples.start_s = alert.at_s;
      member.read_number("per_s", samples.per_s, 0, kMaxPps);
      read_interval(member, samples.start_s, samples.stop_s);
    });
    read_time(reader, "close_s", alert.close_s, alert.at_s);
    read_time(reader, "poll_until_s", alert.poll_until_s, alert.at_s);
    reader.read_array("overrides", [&](JsonReader& element) {
      OverrideSpec& choice = alert.overrides.emplace_back();
      element.require({"at_s", "asn", "link", "mode"});
      read_time(element, "at_s", choice.at_s, alert.at_s);
      read_known_asn(element, choice.asn);
      element.read_text("link", choice.link, copy_text);
      element.read_text("mode", choice.mode, copy_text);
      element.read_number("rate_pps", choice.rate_pps, 0, kMaxPps);
    });
    scenario_.alerts.push_back(std::move(alert));
  }

  void read_action(JsonReader& reader) {
    ActionSpec& action = scenario_.actions.emplace_back();
    reader.require({"at_s", "action", "asn"});
    read_time(reader, "at_s", action.at_s);
    reader.read_text("action", action.action, parse_operator_action);
    read_known_asn(reader, action.asn);
    reader.read_text("link", action.link, [&](const std::string& id) -> Result<std::string> {
      BIFROST_ASSIGN(const LinkSpec* link, find_link(id));
      if (link->find_end(action.asn) != nullptr) return id;
      return make_input_error("link {} has no end at {}", id, action.asn);
    });
  }

  void read_trace(JsonReader& reader) {
    TraceSpec& trace = scenario_.traces.emplace_back();
    reader.require({"at_s", "flow"});
    read_time(reader, "at_s", trace.at_s);
    reader.read_text("flow", trace.flow_index, [&](const std::string& id) -> Result<size_t> {
      if (!flow_indexes_.contains(id)) return make_input_error("unknown flow {}", quote_text(id));
      return flow_indexes_.at(id);
    });
    if (reader.has_error()) return;
    trace.asn = scenario_.flows[trace.flow_index].paths[0].hops.back().asn;
    read_known_asn(reader, trace.asn);
    trace.sent_s = std::max(0.0, trace.at_s - 1);
    reader.read_number("sent_s", trace.sent_s, 0, trace.at_s);
    reader.read_number("packet_count", trace.packet_count, 1, 1e6);
  }

  void read_query_load(JsonReader& reader) {
    QueryLoadSpec& load = scenario_.query_loads.emplace_back();
    reader.require({"asn", "packets_per_s"});
    read_known_asn(reader, load.asn);
    read_interval(reader, load.start_s, load.stop_s);
    reader.read_number("packets_per_s", load.packets_per_s, 0.001, 1e9);
    load.packets_per_request = static_cast<int>(std::clamp(load.packets_per_s / 50, 1.0, 10000.0));
    reader.read_number("packets_per_request", load.packets_per_request, 1, 1e6);
    if (!reader.has_error() && scenario_.get_network(load.asn).prefixes.empty()) {
      reader.fail(fmt::format("{} has no prefix to trace", load.asn));
    }
  }

  void read_fault(JsonReader& reader) {
    FaultSpec& fault = scenario_.faults.emplace_back(FaultSpec{scenario_.faults.size()});
    reader.require({"action", "target"});
    read_time(reader, "at_s", fault.at_s);
    read_time(reader, "until_s", fault.until_s, fault.at_s);
    reader.read_text("action", fault.action, parse_fault_action);
    reader.read_text("target", fault.nodes, [&](const std::string& text) {
      fault.target = text;
      return parse_target(scenario_, text);
    });
    const bool is_slow = fault.action == FaultAction::kSlow;
    const bool is_duration = is_slow || fault.action == FaultAction::kSlowSync;
    if (is_duration || fault.action == FaultAction::kStepClock) reader.require({"value"});
    reader.read_number("period_ms", fault.period_ms, 1, 60000);
    reader.read_number("value", fault.value_ms, is_duration ? 1 : -kMaxClockOffsetMs,
                       is_slow ? fault.period_ms : kMaxClockOffsetMs);
    if (fault.action == FaultAction::kHoldMirror && !reader.has_error() &&
        fault.nodes[0].role != Role::kProbe) {
      reader.fail("hold_mirror needs a probe as its target");
    }
    reader.read_number("snapshot_s", fault.snapshot_s, 0, fault.at_s);
    if (fault.action == FaultAction::kImpair && !reader.has_error()) read_impairment(reader, fault);
  }

  static void read_impairment(JsonReader& reader, FaultSpec& fault) {
    if (fault.nodes[0].role != Role::kManager || fault.target.find('/') != std::string::npos) {
      reader.fail("impair needs a target of the form manager:ASN");
    }
    Impairment& impairment = fault.impairment;
    reader.read_number("inbound_loss", impairment.inbound_loss, 0, 1);
    reader.read_number("outbound_loss", impairment.outbound_loss, 0, 1);
    reader.read_number("queue_ms", impairment.queue_ms, 0, 10000);
    reader.read_number("rate_bps", impairment.rate_bps, 1e3, 1e12);
    reader.read_number("path_mtu", impairment.path_mtu, 576, 1500);
    reader.read_bool("drops_connections", impairment.drops_connections);
  }

  Scenario scenario_;
  bool has_visible_answers_ = true;
  std::map<std::string, size_t> flow_indexes_;
  std::set<std::string> alert_ids_;
};

}  // namespace

Result<Scenario> parse_scenario(const Json& document) {
  return ScenarioParser().parse(document);
}

Result<Scenario> parse_scenario_text(std::string_view text, const std::filesystem::path& path) {
  Result<Scenario> scenario = parse_json(text).and_then(parse_scenario);
  if (!scenario) return make_input_error("{}: {}", path.string(), scenario.error().message);
  return scenario;
}

Result<Scenario> load_scenario(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const std::string text, read_file(path));
  return parse_scenario_text(text, path);
}

}  // namespace bifrost::lab
