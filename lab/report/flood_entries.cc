#include "lab/report/flood_entries.h"

#include <algorithm>

namespace bifrost::lab {
namespace {

// The flood test needs twice the baseline, and a margin for counting errors.
constexpr double kBaselineFactor = 3;
constexpr double kMinEntryShare = 0.01;
// Below this rate, the evidence window holds too few of an entry's packets to confirm it.
constexpr double kMinEntryPps = 5;
constexpr double kRoundingErrorPps = 1e-6;

// The part of the flow's rate that is addressed to the alert's destination.
double get_matching_pps(const FlowSpec& flow, const AlertSpec& alert) {
  return std::ldexp(flow.pps, std::min(0, flow.destination.length - alert.destination.length));
}

// Adds the probes around the networks that packets can leave for `entry.asn` without passing one.
// Returns those networks.
std::vector<Asn> add_surrounding_probes(const Scenario& scenario, FloodEntry& entry) {
  std::vector<Asn> networks = {entry.asn};
  for (size_t index = 0; index < networks.size(); ++index) {
    const Asn asn = networks[index];
    for (const LinkSpec& link : scenario.links) {
      if (link.find_end(asn) == nullptr) continue;
      const Asn observer = scenario.has_probe(asn, link.id) ? asn : link.get_far_asn(asn);
      if (scenario.has_probe(observer, link.id)) {
        entry.required_probes.insert({observer, Role::kProbe, link.id});
      } else if (link.is_edge()) {
        entry.is_ambiguous |= asn != entry.asn;
      } else if (std::ranges::count(networks, observer) == 0) {
        networks.push_back(observer);
      }
    }
  }
  return networks;
}

// True if `flow` comes into `networks` from outside on a link other than `link`.
bool has_other_way_in(const Scenario& scenario, const FlowSpec& flow,
                      const std::vector<Asn>& networks, const std::string& link) {
  return std::ranges::any_of(flow.paths, [&](const PathSpec& path) {
    return std::ranges::any_of(path.hops, [&](const Hop& hop) {
      if (std::ranges::count(networks, hop.asn) == 0 || hop.inbound_link == link) return false;
      if (hop.asn == networks[0] || hop.inbound_link.empty()) return true;
      const LinkSpec& inbound = scenario.get_link(hop.inbound_link);
      return inbound.is_edge() || std::ranges::count(networks, inbound.get_far_asn(hop.asn)) == 0;
    });
  });
}

bool is_first_link(const Scenario& scenario, const Prefix& destination, const std::string& link) {
  return std::ranges::any_of(scenario.flows, [&](const FlowSpec& flow) {
    return flow.destination.overlaps(destination) &&
           std::ranges::any_of(
               flow.paths, [&](const PathSpec& path) { return path.hops[0].inbound_link == link; });
  });
}

void add_path(const Scenario& scenario, const AlertSpec& alert, const FlowSpec& flow,
              const PathSpec& path, FloodEntry& entry) {
  entry.asn = path.hops[0].asn;
  entry.link = path.hops[0].inbound_link;
  entry.pps += get_matching_pps(flow, alert) * path.share;
  entry.start_s = std::min(entry.start_s, flow.start_s);
  entry.stop_s = std::min(entry.stop_s, flow.stop_s);
  entry.floods.insert(&flow);
  entry.may_appear_as_reentry |= has_ambiguous_reentry(scenario, flow);
  if (const auto side = find_entry_side(scenario, path.hops[0])) {
    entry.sides.insert(*side);
    entry.required_probes.insert(side->get_probe());
  }
  if (!scenario.has_probe(entry.asn, entry.link)) {
    const std::vector<Asn> networks = add_surrounding_probes(scenario, entry);
    entry.is_ambiguous |=
        flow.distinct_packet_count && has_other_way_in(scenario, flow, networks, entry.link);
  }
  for (const Hop& hop : path.hops) {
    entry.path_networks.insert(hop.asn);
    for (const LinkSide& side : list_link_sides(hop)) {
      if (!entry.sides.contains(side)) entry.downstream_sides.insert(side);
      if (!scenario.has_probe(side.asn, side.link)) continue;
      entry.path_probes.insert(side.get_probe());
      if (hop.asn == alert.asn) entry.victim_probes.insert(side.get_probe());
    }
  }
}

// Flood that is only in transit through a side does not count.
std::map<LinkSide, double> compute_excess_rates(const GroundTruth& truth, const AlertSpec& alert,
                                                double time_s) {
  const Scenario& scenario = truth.get_scenario();
  std::map<LinkSide, double> rates;
  for (const bool is_attack : {true, false}) {
    for (const FlowSpec* flow : list_flows(truth, alert, is_attack, time_s)) {
      for (const PathSpec& path : flow->paths) {
        const double pps = get_matching_pps(*flow, alert) * path.share;
        if (const auto side = find_entry_side(scenario, path.hops[0])) rates[*side] += pps;
        if (is_attack) continue;
        for (const Hop& hop : path.hops) {
          for (const LinkSide& side : list_link_sides(hop)) rates[side] -= kBaselineFactor * pps;
        }
      }
    }
  }
  return rates;
}

// Uploads do not count, because they give no rate from before the flood.
bool is_observed(const Scenario& scenario, const PathSpec& path) {
  return std::ranges::any_of(
      path.hops, [&](const Hop& hop) { return find_entry_side(scenario, hop).has_value(); });
}

// Returns by how much the observable traffic of the floods' vectors exceeds twice its legitimate
// part, with a margin of 10% of that part.
double compute_total_excess(const GroundTruth& truth, const AlertSpec& alert, double time_s) {
  const Scenario& scenario = truth.get_scenario();
  const auto floods = list_flows(truth, alert, /*is_attack=*/true, time_s);
  double excess_pps = 0;
  for (const bool is_attack : {true, false}) {
    for (const FlowSpec* flow : list_flows(truth, alert, is_attack, time_s)) {
      const auto shares_vector = [&](const FlowSpec* flood) {
        return does_flow_overlap(*flow, alert.destination, alert.vector.value_or(flood->vector));
      };
      if (std::ranges::none_of(floods, shares_vector)) continue;
      for (const PathSpec& path : flow->paths) {
        if (!is_observed(scenario, path)) continue;
        excess_pps += (is_attack ? 1 : -1.1) * get_matching_pps(*flow, alert) * path.share;
      }
    }
  }
  return excess_pps;
}

// True if `alert` names no vector, and that of `flood` is too small beside another flood's to be
// told from legitimate traffic that starts during an incident.
bool has_minor_vector(const GroundTruth& truth, const AlertSpec& alert, const FlowSpec& flood,
                      double time_s) {
  constexpr double kMinPeakFraction = 0.125;  // A tenth, and a margin for counting errors.
  if (alert.vector) return false;
  const auto sum_rates = [&](bool is_attack, Vector vector) {
    double pps = 0;
    for (const FlowSpec* flow : list_flows(truth, alert, is_attack, time_s)) {
      if (flow->vector == vector) pps += get_matching_pps(*flow, alert);
    }
    return pps;
  };
  const double excess_pps = sum_rates(true, flood.vector) - sum_rates(false, flood.vector);
  return std::ranges::any_of(
      list_flows(truth, alert, /*is_attack=*/true, time_s), [&](const FlowSpec* other) {
        const double peak_pps = sum_rates(true, other->vector) + sum_rates(false, other->vector);
        return other->vector != flood.vector && excess_pps <= kMinPeakFraction * peak_pps;
      });
}

// Legitimate traffic that stops between the baseline's interval and the deadline may have been
// rerouted to `entry`. What still enters there at `time_s` is counted as its legitimate rate
// instead.
double sum_stopped_rates(const Scenario& scenario, const AlertSpec& alert, const FloodEntry& entry,
                         double time_s) {
  constexpr double kBaselineSeconds = 12;  // 10 s that end up to 2 s before the flood's start.
  const Vector vector = alert.vector.value_or((*entry.floods.begin())->vector);
  const double deadline_s = std::min(time_s + scenario.name_deadline_s, scenario.duration_s);
  double pps = 0;
  for (const FlowSpec& flow : scenario.flows) {
    if (flow.is_attack || flow.stop_s <= entry.start_s - kBaselineSeconds ||
        flow.stop_s >= deadline_s || !does_flow_overlap(flow, alert.destination, vector)) {
      continue;
    }
    for (const PathSpec& path : flow.paths) {
      if (flow.stop_s > time_s && path.hops[0].inbound_link == entry.link) continue;
      pps += get_matching_pps(flow, alert) * path.share;
    }
  }
  return pps;
}

}  // namespace

bool resembles_baseline(const GroundTruth& truth, const FlowSpec& flow) {
  const Scenario& scenario = truth.get_scenario();
  constexpr double kMinLevelSeconds = 2.5 - 1e-6;
  double baseline_pps = 0;
  std::map<double, double> step_rates_pps;  // By start time.
  for (const FlowSpec& other : scenario.flows) {
    if (!does_flow_overlap(other, flow.destination, flow.vector)) continue;
    const bool is_baseline = !other.is_attack && other.start_s <= flow.start_s;
    (is_baseline ? baseline_pps : step_rates_pps[other.start_s]) += other.pps;
  }
  if (step_rates_pps.size() < 2) return false;
  const auto [first_s, first_pps] = *step_rates_pps.begin();
  const auto [second_s, second_pps] = *std::next(step_rates_pps.begin());
  const auto precedes_second_step = [&](const AlertSpec& alert) {
    constexpr double kMaxReplySeconds = 1.1;  // The reply waits up to 1 s for a vector.
    const Json* event = truth.find_acknowledgment("alert", alert);
    return event != nullptr && alert.destination.overlaps(flow.destination) &&
           event->at("request_s") < second_s &&
           event->at("response_s") < second_s + kMaxReplySeconds;
  };
  if (flow.start_s != first_s || flow.stop_s <= second_s || second_s - first_s < kMinLevelSeconds)
    return false;
  if (baseline_pps > 0) return first_pps < baseline_pps;
  return second_pps >= first_pps && std::ranges::none_of(scenario.alerts, precedes_second_step);
}

std::vector<const FlowSpec*> list_flows(const GroundTruth& truth, const AlertSpec& alert,
                                        bool is_attack, double time_s) {
  const Scenario& scenario = truth.get_scenario();
  std::vector<const FlowSpec*> flows;
  for (const FlowSpec& flow : scenario.flows) {
    if (flow.start_s <= time_s && flow.stop_s > time_s &&
        does_flow_overlap(flow, alert.destination, alert.vector.value_or(wire::VECTOR_ANY)) &&
        (flow.is_attack && !resembles_baseline(truth, flow)) == is_attack) {
      flows.push_back(&flow);
    }
  }
  return flows;
}

std::set<NodeId> list_path_probes(const Scenario& scenario, const FlowSpec& flow) {
  std::set<NodeId> probes;
  for (const PathSpec& path : flow.paths) {
    for (const Hop& hop : path.hops) {
      for (const LinkSide& side : list_link_sides(hop)) {
        if (scenario.has_probe(side.asn, side.link)) probes.insert(side.get_probe());
      }
    }
  }
  return probes;
}

bool has_ambiguous_reentry(const Scenario& scenario, const FlowSpec& flow) {
  for (const PathSpec& path : flow.paths) {
    std::set<Asn> networks;
    for (const Hop& hop : path.hops) networks.insert(hop.asn);
    const bool has_loop = networks.size() < path.hops.size();
    for (const Hop& hop : std::span(path.hops).subspan(1)) {
      if (scenario.get_link(hop.inbound_link).is_edge() &&
          (flow.distinct_packet_count ||
           (has_loop && is_first_link(scenario, flow.destination, hop.inbound_link)))) {
        return true;
      }
    }
  }
  return false;
}

std::vector<FloodEntry> list_flood_entries(const GroundTruth& truth, const AlertSpec& alert,
                                           double time_s) {
  const Scenario& scenario = truth.get_scenario();
  std::map<std::pair<Asn, std::string>, FloodEntry> entries_by_link;
  double total_pps = 0;
  for (const FlowSpec* flow : list_flows(truth, alert, /*is_attack=*/true, time_s)) {
    total_pps += get_matching_pps(*flow, alert);
    if (has_minor_vector(truth, alert, *flow, time_s)) continue;
    for (const PathSpec& path : flow->paths) {
      add_path(scenario, alert, *flow, path,
               entries_by_link[{path.hops[0].asn, path.hops[0].inbound_link}]);
    }
  }
  const auto excess_rates = compute_excess_rates(truth, alert, time_s);
  const double total_excess_pps = compute_total_excess(truth, alert, time_s);
  double legitimate_pps = 0;
  for (const FlowSpec* flow : list_flows(truth, alert, /*is_attack=*/false, time_s)) {
    legitimate_pps += get_matching_pps(*flow, alert);
  }
  std::vector<FloodEntry> entries;
  for (auto& [key, entry] : entries_by_link) {
    entry.share = entry.pps / total_pps;
    entry.needs_baseline = entry.pps <= kBaselineFactor * legitimate_pps;
    double excess_pps = entry.sides.empty() ? entry.pps : 0;
    for (const LinkSide& side : entry.sides)
      excess_pps = std::max(excess_pps, excess_rates.at(side));
    excess_pps = std::min(excess_pps, total_excess_pps) -
                 kBaselineFactor * sum_stopped_rates(scenario, alert, entry, time_s);
    entry.is_minor =
        entry.share < kMinEntryShare || entry.pps < kMinEntryPps ||
        excess_pps <= alert.request_body.value("tolerated_pps", 0.0) + kRoundingErrorPps;
    entries.push_back(std::move(entry));
  }
  return entries;
}

}  // namespace bifrost::lab
