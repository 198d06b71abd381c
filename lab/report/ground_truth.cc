#include "lab/report/ground_truth.h"

#include <algorithm>

#include "lab/router/packet.h"
#include "packet/traffic_filter.h"

namespace bifrost::lab {
namespace {

RuleInterval parse_installation(const Json& event) {
  const auto find_number = [&](const char* key) {
    return event.contains(key) ? std::optional(event.at(key).get<uint16_t>()) : std::nullopt;
  };
  return {get_link_side(event),
          get_destination(event),
          parse_vector(event.at("vector").get<std::string>()).value(),
          find_number("source_port"),
          find_number("destination_port"),
          find_number("upper_layer_length"),
          event.at("t_s")};
}

// A rule for one vector counts as a limit on a mixed flood.
bool does_rule_match(const RuleInterval& rule, const FlowSpec& flow, const Prefix& destination) {
  if (!rule.destination.contains(destination) && !rule.destination.contains(flow.destination)) {
    return false;
  }
  Random random(0);
  const TrafficFilter filter{flow.destination, rule.vector, rule.source_port, rule.destination_port,
                             rule.upper_layer_length};
  PacketSpec packet = draw_flow_packet(flow, random);
  // The history does not show the random port of a flow's only packet.
  if (flow.distinct_packet_count == 1 && rule.source_port) packet.source_port = *rule.source_port;
  return flow.vector == wire::VECTOR_ANY || filter.matches(build_digest_input(packet));
}

}  // namespace

GroundTruth::GroundTruth(const Scenario& scenario, const std::vector<Json>& events)
    : scenario_(scenario), faults_(scenario) {
  for (const Json& event : events) {
    const std::string type = event.at("event");
    events_[type].emplace_back(event);
    if (event.contains("alert")) events_[type + ' ' + event.value("alert", "")].emplace_back(event);
  }
  index_faults();
  index_rules();
  for (const Json& event : list_events("traffic")) {
    for (const Json& flow : event.at("flows")) {
      delivered_counts_[{flow.at("flow"), event.at("start_s").get<int>()}] +=
          flow.at("delivered_count").get<uint64_t>();
    }
  }
}

void GroundTruth::index_faults() {
  std::map<size_t, TimeSet> fault_times;
  for (const Json& event : list_events("fault")) {
    TimeSet& times = fault_times[event.at("fault")];
    if (event.at("phase") == "begin") times = make_time_set(event.at("t_s"));
    if (event.at("phase") != "end" || times.empty()) continue;
    // A simulated restart may take no time, but an empty interval would be no fault at all.
    constexpr double kMinFaultSeconds = 1e-6;
    times -= make_time_set(
        std::max(event.at("completed_s").get<double>(), times.begin()->lower() + kMinFaultSeconds));
  }
  for (const auto& [index, times] : fault_times) {
    const FaultSpec& fault = scenario_.faults.at(index);
    for (const NodeId& node : fault.nodes) faults_.add_fault(node, fault.action, times);
  }
  // A process that a user ended counts as killed for the rest of the run.
  for (const Json& event : list_events("exit")) {
    const auto nodes = parse_target(scenario_, event.at("target").get<std::string>());
    if (nodes) faults_.add_fault(nodes->at(0), FaultAction::kKill, make_time_set(event.at("t_s")));
  }
  for (const Json& event : list_events("host_fault")) {
    faults_.add_host_fault(get_asn(event),
                           parse_fault_action(event.at("action").get<std::string>()).value(),
                           make_time_set(event.at("t_s"), event.at("until_s")));
  }
}

void GroundTruth::index_rules() {
  std::map<std::string, size_t> indexes;
  for (const Json& event : list_events("rule")) {
    nlohmann::json match = event;  // Sorts the keys.
    for (const char* key : {"t_s", "unix_s", "action", "rate_pps", "ttl_s"}) match.erase(key);
    const std::string action = event.at("action");
    if (action == "install") {
      indexes[match.dump()] = rules_.size();
      rules_.push_back(parse_installation(event));
    }
    RuleInterval& rule = rules_[indexes.at(match.dump())];
    const double time_s = event.at("t_s");
    if (action == "install" || action == "renew") {
      rule.updates.push_back(
          {time_s, time_s + event.at("ttl_s").get<double>(), event.at("rate_pps")});
    } else {
      rule.end_s = time_s;
      // The enforcer also removes an expired lease's rule, just before the router would.
      rule.is_removed = action == "remove" && time_s + 1 < rule.updates.back().expiry_s;
    }
  }
}

const EventList& GroundTruth::list_events(const std::string& type) const {
  static const EventList no_events;
  const auto entry = events_.find(type);
  return entry == events_.end() ? no_events : entry->second;
}

const EventList& GroundTruth::list_events(const std::string& type, const AlertSpec& alert) const {
  return list_events(type + ' ' + alert.id);
}

const Json* GroundTruth::find_acknowledgment(const std::string& type,
                                             const AlertSpec& alert) const {
  for (const Json& event : list_events(type, alert)) {
    if (event.at("status").get<int>() / 100 == 2) return &event;
  }
  return nullptr;
}

NodeId GroundTruth::get_manager(const Json& request_event) const {
  return parse_target(scenario_, request_event.at("manager").get<std::string>()).value().front();
}

TimeSet GroundTruth::find_limited_times(const LinkSide& side, const FlowSpec& flow,
                                        const Prefix& destination) const {
  TimeSet times;
  for (const RuleInterval& rule : rules_) {
    if (rule.side == side && does_rule_match(rule, flow, destination)) {
      times += make_time_set(rule.begin_s, rule.end_s);
    }
  }
  return times;
}

TimeSet GroundTruth::find_full_table_times(Asn asn) const {
  const NetworkSpec& network = scenario_.get_network(asn);
  const int max_rules =
      std::min(network.max_rules, network.policy.value("max_rules", network.max_rules));
  if (max_rules == 0) return make_time_set();
  TimeMap<int> rule_counts;
  for (const RuleInterval& rule : rules_) {
    if (rule.side.asn != asn) continue;
    rule_counts.add({make_closed_interval(rule.begin_s, rule.end_s), 1});
  }
  TimeSet times;
  for (const auto& [part, rule_count] : rule_counts) {
    if (rule_count >= max_rules) times += part;
  }
  return times;
}

std::optional<double> GroundTruth::measure_delivered_pps(const FlowSpec& flow, double from_s,
                                                         double to_s) const {
  // The counts of the scenario's last second may not have been reported.
  const int begin = std::ceil(std::max(0.0, from_s));
  const int end = std::floor(std::min(to_s, scenario_.duration_s - 1));
  if (begin >= end) return std::nullopt;
  double count = 0;
  std::for_each(delivered_counts_.lower_bound({flow.id, begin}),
                delivered_counts_.lower_bound({flow.id, end}),
                [&](const auto& entry) { count += entry.second; });
  return count / (end - begin);
}

Asn get_asn(const Json& object) {
  return {object.at("asn").get<uint32_t>()};
}

LinkSide get_link_side(const Json& object) {
  return {get_asn(object), object.at("link"), object.at("direction")};
}

Prefix get_destination(const Json& object) {
  return parse_prefix(object.at("destination").get<std::string>()).value();
}

std::string format_link_side(const LinkSide& side) {
  return fmt::format("{} link {} ({})", side.asn, side.link, side.direction);
}

std::array<LinkSide, 2> list_link_sides(const Hop& hop) {
  return {{{hop.asn, hop.inbound_link, "in"}, {hop.asn, hop.outbound_link, "out"}}};
}

std::optional<LinkSide> find_entry_side(const Scenario& scenario, const Hop& hop) {
  for (const LinkSide& side : list_link_sides(hop)) {
    if (scenario.has_probe(side.asn, side.link)) return side;
  }
  return std::nullopt;
}

bool may_protect(const NetworkSpec& network, const Prefix& destination) {
  return std::ranges::any_of(network.prefixes,
                             [&](const Prefix& prefix) { return prefix.contains(destination); });
}

bool has_policy_value(const Json& policy, const char* key, bool value) {
  return policy.value(key, !value) == value ||
         std::ranges::any_of(
             policy.value("requesters", std::vector<Json>()),
             [&](const Json& requester) { return has_policy_value(requester, key, value); });
}

bool may_refuse_limit(const NetworkSpec& network, const Prefix& destination) {
  const Json& policy = network.policy;
  const int min_length = destination.address.is_ipv6 ? policy.value("min_ipv6_prefix_length", 16)
                                                     : policy.value("min_ipv4_prefix_length", 8);
  return destination.length < min_length || policy.value("mode", "automatic") != "automatic" ||
         policy.contains("protected_destinations") || policy.contains("requesters");
}

bool has_restrictive_policy(const NetworkSpec& network) {
  return network.policy.size() >
         network.policy.count("allow_fallback") + network.policy.count("share_samples");
}

bool does_flow_overlap(const FlowSpec& flow, const Prefix& destination, Vector vector) {
  Random random(0);
  return flow.pps > 0 && flow.destination.overlaps(destination) &&
         (flow.vector == wire::VECTOR_ANY ||
          matches_vector(build_digest_input(draw_flow_packet(flow, random)), vector));
}

}  // namespace bifrost::lab
