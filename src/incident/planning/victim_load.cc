#include "incident/planning/victim_load.h"

#include <numeric>

#include "common/protocol_limits.h"
#include "incident/planning/gate_load.h"
#include "incident/planning/observations.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// Promise L4 (c) begins a little above this multiple of a link's earlier peak.
constexpr double kMaxCrowdGrowth = 8;

// The other kinds, and an outbound link's count, repeat packets that entered elsewhere.
bool has_own_count(const ConfirmedEntry& entry) {
  return entry.key.kind != EntryKind::kAdjacent && entry.key.link.direction == wire::DIRECTION_IN;
}

// Returns the part of the link's count that is not transit. A rule distorts the samples that show
// it.
double get_entering_fraction(const PlanInput& input, const DirectedLink& link,
                             const TrafficFilter& filter) {
  return input.leases.find_link_leases(link).empty() ? get_own_fraction(input, link, filter) : 1;
}

// A boundary and the entries behind it count the same packets, and a window has both after their
// member has failed or returned. True for the side that the latest round lacks.
bool is_superseded(const PlanInput& input, const ConfirmedEntry& entry, bool has_latest_boundary) {
  return !entry.is_in_latest_round &&
         (entry.key.kind == EntryKind::kBoundary ||
          (has_latest_boundary && input.leases.find_link_leases(entry.key.link).empty()));
}

// Returns the group's rate on each link, and the mean size of its packets.
std::pair<std::map<DirectedLink, double>, double> measure_link_rates(const PlanInput& input,
                                                                     const SampleStream& stream,
                                                                     size_t index) {
  const TrafficGroup& group = stream.found_groups[index];
  std::map<DirectedLink, double> link_pps;
  double sampled_pps = 0;
  double size_sum = 0;  // Weighted by pps.
  const bool has_latest_boundary = std::ranges::any_of(stream.found.entries, [](const auto& entry) {
    return entry.key.kind == EntryKind::kBoundary && entry.is_in_latest_round;
  });
  for (const ConfirmedEntry& entry : stream.found.entries) {
    if (entry.key.kind == EntryKind::kAdjacent || entry.traffic[index].sample_count == 0 ||
        is_superseded(input, entry, has_latest_boundary)) {
      continue;
    }
    const DirectedLink& link = entry.key.link;
    double& pps = link_pps[link] = entry.traffic[index].delivered_pps;
    // Samples without rates leave only the counts.
    if (const auto count = count_group(input.counts, link, stream.found_groups, group, input.now);
        count && !group.is_proven && (has_own_count(entry) || pps == 0)) {
      pps = std::max(pps, std::max(count->peak_pps, count->offered_pps) *
                              stream.get_unproven_fraction(link, group.filter) *
                              get_entering_fraction(input, link, group.filter));
    }
    sampled_pps += pps;
    size_sum += pps * measure_mean_size(entry.groups[index].samples);
  }
  // A limit may leave its link too few samples for an entry.
  for (const auto& [key, lease] : input.leases.get_leases()) {
    if (key.rule == group.filter && lease.count && !group.is_proven && !group.is_overlapped)
      link_pps.try_emplace(key.link, lease.count->peak_pps);
  }
  return {std::move(link_pps), size_sum / std::max(1.0, sampled_pps)};
}

LinkLoads build_link_loads(const PlanInput& input, size_t index,
                           const std::map<DirectedLink, double>& link_pps) {
  const SampleStream& stream = *input.streams.front();
  const TrafficGroup& group = stream.found_groups[index];
  LinkLoads loads;
  for (const ConfirmedEntry& entry : stream.found.entries) {
    const DirectedLink& link = entry.key.link;
    if (entry.key.kind == EntryKind::kAdjacent || entry.traffic[index].proven_pps == 0) continue;
    // The samples' mean lags behind a rise.
    const auto count = count_group(input.counts, link, stream.found_groups, group, input.now);
    const double counted_pps =
        count && has_own_count(entry)
            ? count->offered_pps * get_entering_fraction(input, link, group.filter)
            : 0;
    loads[link].proven_pps =
        std::max(entry.traffic[index].proven_pps,
                 counted_pps * (1 - stream.get_unproven_fraction(link, group.filter)));
  }
  for (const auto& [link, pps] : link_pps) loads[link].unproven_pps = pps;
  // A ceiling includes the link's transit, as its count does.
  for (auto& [link, load] : loads) {
    load.ceiling_pps = input.counts.find_ceiling(link, group.filter).value_or(0) *
                       get_entering_fraction(input, link, group.filter);
  }
  return loads;
}

void measure_group_loads(const PlanInput& input, const SampleStream& stream, VictimLoad& load) {
  std::vector<TrafficRate>& rates = load.group_rates[stream.source];
  rates.resize(stream.found_groups.size());
  for (size_t index = 0; index < std::min(rates.size(), stream.found.totals.size()); ++index) {
    const auto [link_pps, packet_size] = measure_link_rates(input, stream, index);
    double pps = 0;
    for (const double each : link_pps | std::views::values) pps += each;
    rates[index] = TrafficRate::from_packets(
        std::max(pps, stream.found.totals[index].delivered_pps), packet_size);
    const TrafficGroup& group = stream.found_groups[index];
    if (&stream == input.streams.front() && !group.is_signature && !group.is_outside_flood)
      load.link_loads[group.filter] = build_link_loads(input, index, link_pps);
  }
}

// Returns the rates that the victim's groups would have if their rules removed the separable
// floods, and held every other link to `max_growth`.
std::vector<TrafficRate> cap_group_rates(std::span<const TrafficGroup> groups,
                                         const VictimLoad& load, double max_growth) {
  std::vector<TrafficRate> rates =
      remove_separable_rates(groups, load.group_rates.at(SampleSource::kVictim));
  for (size_t index = 0; index < groups.size(); ++index) {
    const auto loads = load.link_loads.find(groups[index].filter);
    if (loads == load.link_loads.end() || groups[index].is_proven) continue;
    const double removed_pps =
        sum_capped_pps(loads->second, INFINITY) - sum_capped_pps(loads->second, max_growth);
    rates[index] = rates[index] * (1 - removed_pps / std::max(1.0, rates[index].pps));
  }
  return rates;
}

// Returns the factor by which a crowd multiplies a budget from the ceiling of `group`.
double measure_crowd_growth(const TrafficGroup& group, const LinkLoads& loads) {
  const double min_peak_pps = get_earlier_peak_pps(group.ceiling_pps) / kMaxPeakRatio;
  return std::min(find_common_growth(loads, min_peak_pps), kMaxCrowdGrowth / 2);
}

// The same for the vector with the highest ceiling. The links of a rare vector have too few samples
// to show a crowd.
double measure_main_vector_growth(const PlanInput& input) {
  const SampleStream& stream = *input.streams.front();
  const auto group = std::ranges::max_element(stream.found_groups, {}, [](const auto& each) {
    return each.is_signature || each.is_proven ? std::nullopt : each.ceiling_pps;
  });
  if (group == stream.found_groups.end() || group->is_signature || group->is_proven) return 1;
  const size_t index = group - stream.found_groups.begin();
  return measure_crowd_growth(
      *group, build_link_loads(input, index, measure_link_rates(input, stream, index).first));
}

// The links with the highest growth get rules first, until the rest fit into the budget.
void find_crowded_links(const PlanInput& input, size_t index, const LinkLoads& loads,
                        std::span<const LoadSnapshot> snapshots, VictimLoad& load) {
  const std::vector<TrafficGroup>& groups = input.streams.front()->found_groups;
  const TrafficGroup& group = groups[index];
  const double own_growth = measure_crowd_growth(group, loads);
  // If the whole load fits, no link needs a rule. SYNs also grow because a flood makes clients
  // retransmit.
  if (group.plain_filter.vector != wire::VECTOR_TCP_SYN && own_growth > 1 &&
      find_overload_time(input.capacity, groups, snapshots, index, LoadScope::kOffered,
                         own_growth) < input.now - kRetentionWindow) {
    for (const DirectedLink& link : loads | std::views::keys)
      load.crowded_links.insert({link, group.filter});
    return;
  }
  const double client_growth = std::max(own_growth, measure_main_vector_growth(input));
  std::multimap<double, DirectedLink> links_by_growth;
  for (const auto& [link, link_load] : loads) links_by_growth.emplace(link_load.get_growth(), link);
  std::vector<std::pair<double, DirectedLink>> links(links_by_growth.begin(),
                                                     links_by_growth.lower_bound(kMaxCrowdGrowth));
  const auto end = std::ranges::partition_point(links, [&](const auto& element) {
    return is_within_budget(get_budget_fraction(input.capacity, groups,
                                                cap_group_rates(groups, load, element.first), index,
                                                LoadScope::kDelivered, client_growth));
  });
  for (const DirectedLink& link : std::ranges::subrange(links.begin(), end) | std::views::values)
    load.crowded_links.insert({link, group.filter});
}

// A victim that ignores a copying flood seems to be saturated at its clients' rate. Real saturation
// leaves the requests of every link unanswered.
void find_served_links(const PlanInput& input, size_t index, const LinkLoads& loads,
                       VictimLoad& load) {
  constexpr double kMinAnsweredFraction = 0.9;
  const SampleStream& stream = *input.streams.front();
  const TrafficGroup& group = stream.found_groups[index];
  if (input.capacity.has_packet_rate(group) ||
      !input.capacity.services.contains(group.plain_filter.vector)) {
    return;
  }
  double max_growth = 0;
  std::vector<DirectedLink> links;
  for (const ConfirmedEntry& entry : stream.found.entries) {
    const LinkTraffic& traffic = entry.traffic[index];
    const auto link_load = loads.find(entry.key.link);
    if (link_load == loads.end() || link_load->second.get_growth() >= kMaxCrowdGrowth ||
        traffic.answered_pps <= kMinAnsweredFraction * traffic.delivered_pps ||
        input.leases.has_held_lease({entry.key.link, group.filter})) {
      continue;
    }
    links.push_back(entry.key.link);
    max_growth = std::max(max_growth, link_load->second.get_growth());
  }
  const std::vector<TrafficRate> rates = cap_group_rates(stream.found_groups, load, max_growth);
  if (input.capacity.get_line_fraction(std::accumulate(rates.begin(), rates.end(), TrafficRate{}),
                                       LoadScope::kDelivered) >= kSaturatedFraction) {
    return;
  }
  for (const DirectedLink& link : links) load.crowded_links.insert({link, group.filter});
}

// True if the group's traffic on the link neither has an active rule nor is about to get one.
bool is_unlimited(const PlanInput& input, const VictimLoad& load, const DirectedLink& link,
                  const TrafficGroup& group, const LinkTraffic& traffic) {
  if (group.is_proven) return true;
  for (const auto& [key, lease] : input.leases.find_link_leases(link)) {
    if (lease.is_held() && contains(key.rule, group.filter)) return is_idle(lease, input.now);
  }
  return !group.is_signature &&
         (group.is_outside_flood || completes_handshakes(traffic) ||
          load.crowded_links.contains({link, group.filter}) ||
          traffic.delivered_pps <= input.counts.find_ceiling(link, group.filter));
}

// Sets `unlimited_rates`, `delivered_pps`, and `needs_rule` of the link loads.
void measure_unlimited_traffic(const PlanInput& input, VictimLoad& load) {
  const SampleStream& stream = *input.streams.front();
  for (size_t index = 0; index < std::min(stream.found_groups.size(), stream.found.totals.size());
       ++index) {
    load.delivered_pps[stream.found_groups[index].plain_filter.vector] +=
        stream.found.totals[index].delivered_pps;
  }
  for (const ConfirmedEntry& entry : stream.found.entries) {
    if (entry.key.kind == EntryKind::kAdjacent) continue;
    for (size_t index = 0; index < entry.traffic.size(); ++index) {
      const TrafficGroup& group = stream.found_groups[index];
      if (entry.traffic[index].sample_count == 0) continue;
      if (is_unlimited(input, load, entry.key.link, group, entry.traffic[index])) {
        load.unlimited_rates[group.plain_filter.vector] += get_delivered_rate(entry, index);
      } else if (const auto loads = load.link_loads.find(group.filter);
                 loads != load.link_loads.end()) {
        loads->second[entry.key.link].needs_rule = true;
      }
    }
  }
}

// Sets `overload_times`, `new_rule_overload_times` and `crowded_links`.
void evaluate_gate(const PlanInput& input, VictimLoad& load) {
  for (const SampleStream* stream : input.streams) {
    const std::vector<TrafficGroup>& groups = stream->found_groups;
    const std::vector<LoadSnapshot> snapshots = measure_load_snapshots(input, *stream);
    for (size_t index = 0; index < groups.size() && !snapshots.empty(); ++index) {
      if (groups[index].is_proven) continue;
      const auto record_overload = [&](std::map<TrafficFilter, TimePoint>& times, LoadScope scope) {
        const TimePoint time = find_overload_time(input.capacity, groups, snapshots, index, scope);
        TimePoint& latest = times.try_emplace(groups[index].filter, time).first->second;
        latest = std::max(latest, time);
      };
      record_overload(load.overload_times, LoadScope::kOffered);
      record_overload(load.new_rule_overload_times, LoadScope::kNewRule);
      const auto loads = load.link_loads.find(groups[index].filter);
      if (stream != input.streams.front() || loads == load.link_loads.end()) continue;
      find_crowded_links(input, index, loads->second, snapshots, load);
      find_served_links(input, index, loads->second, load);
    }
  }
}

}  // namespace

double measure_mean_size(const SampleSet& set) {
  double size = 0;
  for (const Sample& sample : set.samples) size += sample.input.get_packet_size();
  return size / std::max<double>(1, set.samples.size());
}

VictimLoad measure_victim_load(const PlanInput& input) {
  VictimLoad load;
  const VictimCapacity& capacity = input.capacity;
  const bool has_capacity =
      capacity.packet_rate || capacity.line_rate || !capacity.services.empty();
  const bool is_gated = input.settings.verdict_policy == wire::VERDICT_POLICY_GATED;
  if (has_capacity || is_gated) {
    for (const SampleStream* stream : input.streams) measure_group_loads(input, *stream, load);
  }
  if (is_gated) evaluate_gate(input, load);
  if (has_capacity) measure_unlimited_traffic(input, load);
  load.limited_peak_pps = input.leases.sum_peak_pps();
  const std::vector<TrafficGroup>& groups = input.streams.front()->found_groups;
  load.inseparable_signature_pps = input.leases.sum_peak_pps([&](const LeaseKey& key) {
    const auto group = std::ranges::find(groups, key.rule, &TrafficGroup::filter);
    return group != groups.end() && group->is_signature && !is_separable(*group) &&
           !group->is_overlapped;
  });
  std::set<LimitKey> idle_keys;
  for (const auto& [key, lease] : input.leases.get_leases()) {
    if (is_idle(lease, input.now)) idle_keys.insert({key.link, key.rule});
  }
  if (idle_keys.empty()) return load;
  load.idle_peak_pps = load.limited_peak_pps - input.leases.sum_peak_pps([&](const LeaseKey& key) {
    return !idle_keys.contains({key.link, key.rule});
  });
  return load;
}

bool is_idle(const TrackedLease& lease, TimePoint now) {
  return lease.is_in_force() && lease.count && lease.flood_time < now - kEvidenceWindow &&
         lease.count->recent_peak_pps <= lease.requested.rate_pps();
}

std::optional<double> find_budget_fraction(const PlanInput& input, const SampleStream& stream,
                                           const TrafficGroup& group) {
  const auto rates = input.load.group_rates.find(stream.source);
  if (rates == input.load.group_rates.end()) return std::nullopt;
  const bool is_gated = input.settings.verdict_policy == wire::VERDICT_POLICY_GATED;
  return get_budget_fraction(
      input.capacity, stream.found_groups, rates->second, &group - stream.found_groups.data(),
      is_gated && group.ceiling_pps ? LoadScope::kOffered : LoadScope::kNormal);
}

TrafficRate get_delivered_rate(const ConfirmedEntry& entry, size_t group_index) {
  return TrafficRate::from_packets(entry.traffic[group_index].delivered_pps,
                                   measure_mean_size(entry.groups[group_index].samples));
}

}  // namespace bifrost
