#include "lab/report/ground_truth.h"

#include <algorithm>

#include "lab/router/rule_table.h"

namespace bifrost::lab {
namespace {

double sum_rule_rates(const Json& event) {
  const Json classes = event.value("classes", Json::object());
  return event.at("rate_pps").get<double>() + classes.value("retransmitted_rate_pps", 0.0) +
         classes.value("verified_rate_pps", 0.0);
}

std::map<std::string, EventList> index_events(const std::vector<Json>& events) {
  std::map<std::string, EventList> index;
  for (const Json& event : events) {
    const std::string type = event.at("event");
    index[type].emplace_back(event);
    if (event.contains("alert")) index[type + ' ' + event.value("alert", "")].emplace_back(event);
  }
  return index;
}

struct SlowNode {
  // `fault` is a `slow` fault that lasts until `end_s`.
  void add_fault(const FaultSpec& fault, double end_s) {
    const double period_s = fault.period_ms / 1000;
    period_sum_s += period_s;
    for (int index = 0; fault.at_s + index * period_s < end_s; ++index) {
      const double start_s = fault.at_s + index * period_s;
      paused_times +=
          make_time_set(start_s + fault.value_ms / 1000, std::min(end_s, start_s + period_s));
    }
  }

  TimeSet paused_times;
  double period_sum_s = 0;
};

}  // namespace

GroundTruth::GroundTruth(const Scenario& scenario, const std::vector<Json>& events)
    : scenario_(scenario),
      events_(index_events(events)),
      faults_(scenario),
      outages_(scenario),
      traffic_(scenario, list_events("traffic")) {
  index_faults();
  index_rules();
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
  std::map<NodeId, SlowNode> slow_nodes;
  for (const auto& [index, times] : fault_times) {
    const FaultSpec& fault = scenario_.faults.at(index);
    const FaultAction action =
        fault.impairment.is_partition() ? FaultAction::kPartition : fault.action;
    for (const NodeId& node : fault.nodes) {
      faults_.add_fault(node, action, times);
      const bool keeps_working = action == FaultAction::kFullDisk || action == FaultAction::kSlow;
      if (!keeps_working) outages_.add_fault(node, action, times);
      if (action == FaultAction::kSlow)
        slow_nodes[node].add_fault(fault,
                                   std::min(scenario_.duration_s, fault.until_s.value_or(kNever)));
    }
  }
  // Two faults whose time slices are disjoint leave their node no time at all.
  for (const auto& [node, slow_node] : slow_nodes) {
    for (const auto& pause : slow_node.paused_times) {
      if (boost::icl::length(pause) > slow_node.period_sum_s)
        outages_.add_fault(node, FaultAction::kPause, TimeSet(pause));
    }
  }
  for (FaultTimeline* timeline : {&faults_, &outages_}) {
    // A process that a user ended counts as killed for the rest of the run.
    for (const Json& event : list_events("exit")) {
      const auto nodes = parse_target(scenario_, event.at("target").get<std::string>());
      if (!nodes) continue;
      timeline->add_fault(nodes->at(0), FaultAction::kKill, make_time_set(event.at("t_s")));
    }
    for (const Json& event : list_events("host_fault")) {
      timeline->add_host_fault(get_asn(event),
                               parse_fault_action(event.at("action").get<std::string>()).value(),
                               make_time_set(event.at("t_s"), event.at("until_s")));
    }
  }
}

void GroundTruth::index_rules() {
  std::map<std::pair<LinkSide, TrafficFilter>, size_t> indexes;
  for (const Json& event : list_events("rule")) {
    const std::pair match(get_link_side(event), parse_rule_filter(event).value());
    const std::string action = event.at("action");
    const double time_s = event.at("t_s");
    const bool is_source_rule = match.second.destination.length == 0;
    std::vector<RuleInterval>& rules = is_source_rule ? source_rules_ : rules_;
    if (action == "install") {
      indexes[match] = rules.size();
      if (!is_source_rule) rule_indexes_.emplace(match.first, rules.size());
      rules.push_back({match.first, match.second, time_s});
    }
    RuleInterval& rule = rules[indexes.at(match)];
    if (action == "install" || action == "renew") {
      rule.updates.push_back({time_s, time_s + event.at("ttl_s").get<double>(),
                              sum_rule_rates(event), event.at("rate_pps")});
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

std::vector<const RuleInterval*> GroundTruth::list_rules(const Selection& parts,
                                                         const Prefix& destination) const {
  std::set<const RuleInterval*> rules;
  for (const StreamPart& part : parts) {
    const auto [begin, end] = rule_indexes_.equal_range(part.stream->sides[part.side_index]);
    for (auto entry = begin; entry != end; ++entry) {
      const RuleInterval& rule = rules_[entry->second];
      if (rule.filter.destination.overlaps(destination) &&
          compute_match_fraction(*part.stream, part.side_index, rule.filter) > 0) {
        rules.insert(&rule);
      }
    }
  }
  return {rules.begin(), rules.end()};
}

TimeSet GroundTruth::find_full_table_times(Asn asn) const {
  const int max_rules = get_rule_capacity(scenario_.get_network(asn));
  if (max_rules == 0) return make_time_set();
  TimeMap<int> rule_counts;
  for (const auto* rules : {&rules_, &source_rules_}) {
    for (const RuleInterval& rule : *rules) {
      if (rule.side.asn == asn)
        rule_counts.add({make_closed_interval(rule.begin_s, rule.end_s), 1});
    }
  }
  TimeSet times;
  for (const auto& [part, rule_count] : rule_counts) {
    if (rule_count >= max_rules) times += part;
  }
  return times;
}

TimeSet GroundTruth::find_revoked_times(const LinkSide& side, const Prefix& destination) const {
  TimeSet times;
  for (const Json& event : list_events("action")) {
    if (event.at("action") == "revoke" && get_asn(event) == side.asn &&
        event.at("link") == side.link && get_destination(event).overlaps(destination)) {
      times += make_time_set(event.at("request_s"), find_approval_time(event));
    }
  }
  return times;
}

double GroundTruth::find_approval_time(const Json& revocation) const {
  const double revoked_s = revocation.at("request_s");
  double end_s = kNever;
  for (const Json& event : list_events("action")) {
    if (event.at("action") == "approve" && event.at("status") == 200 &&
        event.at("request_s") >= revoked_s && get_asn(event) == get_asn(revocation) &&
        event.at("link") == revocation.at("link") &&
        get_destination(event).overlaps(get_destination(revocation))) {
      end_s = std::min(end_s, event.at("request_s").get<double>());
    }
  }
  return end_s;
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

std::string format_rule(const RuleInterval& rule) {
  return fmt::format("the rule of {:.2f} s for {} on {}", rule.begin_s, rule.filter,
                     format_link_side(rule.side));
}

TrafficFilter get_alert_filter(const AlertSpec& alert) {
  Json request = alert.request_body;
  request.emplace("vector", "any");
  return parse_rule_filter(request).value();
}

void visit_listed_entries(const Json& event, const std::function<void(const Json&)>& visit_entry) {
  const Json& incident = event.at("body");
  for (const char* list : {"ingress", "reentries", "minor", "undecided"}) {
    if (incident.contains(list)) std::ranges::for_each(incident.at(list), visit_entry);
  }
}

bool is_widened(const Json& event, const AlertSpec& alert) {
  const Json& incident = event.at("body");
  if (!incident.contains("destination")) return false;
  const Prefix destination = get_destination(incident);
  return destination != alert.destination && destination.contains(alert.destination);
}

bool is_named(const Json& entry) {
  return entry.value("verdict", "") == "flood";
}

std::optional<LinkSide> find_entry_side(const Scenario& scenario, const Hop& hop) {
  for (const LinkSide& side : list_link_sides(hop)) {
    if (scenario.has_probe(side.asn, side.link)) return side;
  }
  return std::nullopt;
}

bool is_at_entry(const Scenario& scenario, const StreamPart& part) {
  const Hop& hop = part.get_hop();
  return (part.side_index < 2 || scenario.get_link(hop.inbound_link).is_edge()) &&
         find_entry_side(scenario, hop) == part.stream->sides[part.side_index];
}

bool may_protect(const NetworkSpec& network, const Prefix& destination) {
  return std::ranges::any_of(network.prefixes,
                             [&](const Prefix& prefix) { return prefix.contains(destination); });
}

int get_rule_capacity(const NetworkSpec& network) {
  return std::min(network.max_rules, network.policy.value("max_rules", network.max_rules));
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

}  // namespace bifrost::lab
