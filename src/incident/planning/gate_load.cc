#include "incident/planning/gate_load.h"

#include <numeric>

#include "common/protocol_limits.h"
#include "incident/planning/limit_overlaps.h"
#include "incident/planning/observations.h"
#include "incident/planning/victim_load.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// A count covers a second. Those that end within this time of each other share most of it.
constexpr Duration kMaxCountSkew = 500ms;

struct CountedLink {
  const ConfirmedEntry* entry = nullptr;  // Null if the link has too few samples.
  bool is_first_entry = false;            // No packet of its count has crossed another such link.
};

using CountedLinks = std::map<DirectedLink, CountedLink>;

// The counts of one filter in one second.
struct SimultaneousCounts {
  double first_entry_pps = 0;
  double max_link_pps = 0;  // Any other link may repeat their packets, so it counts only alone.

  void add_count(const CountedLink& link, double pps) {
    if (link.is_first_entry) first_entry_pps += pps;
    max_link_pps = std::max(max_link_pps, pps);
  }
  double get_pps() const { return std::max(first_entry_pps, max_link_pps); }
};

struct GroupCounts {
  SimultaneousCounts current;
  std::map<int64_t, SimultaneousCounts> peaks;  // By their time, in units of kMaxCountSkew.
  double dropped_pps = 0;
  double steady_pps = 0;  // What the links have carried both before and after any peak.
  double packet_size = 0;
};

CountedLinks list_counted_links(const PlanInput& input, const SampleStream& stream) {
  CountedLinks links;
  const auto is_first_entry = [&](const DirectedLink& link, wire::Placement placement) {
    return placement == wire::PLACEMENT_INGRESS && !has_transit(input.streams, link, placement);
  };
  for (const ConfirmedEntry& entry : stream.found.entries) {
    if (entry.key.kind == EntryKind::kAdjacent) continue;
    links.try_emplace(
        entry.key.link, &entry,
        !entry.has_reentries && is_first_entry(entry.key.link, get_placement(entry.key.kind)));
  }
  for (const auto& [key, lease] : input.leases.get_leases()) {
    if (!links.contains(key.link))
      links[key.link].is_first_entry = is_first_entry(key.link, lease.requested.placement());
  }
  // What bypasses the victim's probes has no samples, but the members on its path count it.
  const auto& rounds = stream.window.get_rounds();
  if (!rounds.empty() && rounds.back().result->get_samples().is_partial) {
    for (const Asn asn : rounds.back().result->get_members() | std::views::keys) {
      for (const DirectedLink& link : input.counts.list_links(asn)) links.try_emplace(link);
    }
  }
  return links;
}

// A packet is dropped once, so the drops of all links add up. `delivered_pps` is the group's on
// `link` in the samples, which may precede the rule.
double estimate_group_drops(const PlanInput& input, const DirectedLink& link,
                            const TrafficGroup& group, std::optional<double> counted_pps,
                            double delivered_pps) {
  double dropped_pps = 0;
  for (const auto& [key, lease] : input.leases.find_link_leases(link)) {
    if (!lease.is_in_force() || !contains(key.rule, group.filter)) continue;
    const bool has_own_count = lease.count && key.rule == group.filter && !group.is_overlapped;
    const double offered_pps = counted_pps.value_or(has_own_count ? lease.count->offered_pps : 0);
    dropped_pps = std::max(dropped_pps,
                           offered_pps - std::max(delivered_pps, lease.status->limit().rate_pps()));
  }
  return dropped_pps;
}

// Only counts from `min_count_time` on are current.
GroupCounts collect_group_counts(const PlanInput& input, const SampleStream& stream,
                                 const CountedLinks& links, size_t index,
                                 TimePoint min_count_time) {
  const TrafficGroup& group = stream.found_groups[index];
  GroupCounts counts{.steady_pps = stream.found.totals[index].delivered_pps};
  double weight_sum = 0;
  for (const auto& [link, counted] : links) {
    const LinkTraffic* traffic =
        counted.entry == nullptr ? nullptr : &counted.entry->traffic[index];
    const double delivered_pps = traffic == nullptr ? 0 : traffic->delivered_pps;
    const std::optional<LinkCount> count =
        group.is_proven ? std::nullopt
                        : count_group(input.counts, link, stream.found_groups, group, input.now);
    const double fraction = count ? stream.get_unproven_fraction(link, group.filter) : 0;
    const double counted_pps = count ? fraction * count->offered_pps : 0;
    const double weight = std::max({1.0, counted_pps, delivered_pps});
    if (traffic != nullptr && traffic->sample_count > 0) {
      counts.packet_size += weight * measure_mean_size(counted.entry->groups[index].samples);
      weight_sum += weight;
    } else if (count && count->bits_per_packet > 0 && !group.is_overlapped) {
      counts.packet_size += weight * count->bits_per_packet / kBitsPerByte;
      weight_sum += weight;
    }
    if (group.is_proven) continue;
    counts.dropped_pps += estimate_group_drops(
        input, link, group, count ? std::optional(counted_pps) : std::nullopt, delivered_pps);
    if (!count) continue;
    if (count->time >= min_count_time) counts.current.add_count(counted, counted_pps);
    const double steady_pps =
        std::min({delivered_pps, counted_pps,
                  get_earlier_peak_pps(input.counts.find_ceiling(link, group.filter))});
    counts.steady_pps -= delivered_pps - steady_pps;
    // The snapshot adds `steady_pps` to each peak.
    if (const double excess_pps = fraction * count->peak_pps - steady_pps; excess_pps > 0) {
      counts.peaks[count->peak_time.time_since_epoch() / kMaxCountSkew].add_count(counted,
                                                                                  excess_pps);
    }
  }
  counts.steady_pps = std::max(0.0, counts.steady_pps);
  counts.packet_size /= std::max(1.0, weight_sum);
  return counts;
}

// The rate of a group, of which counts prove `counted_pps` and samples of a longer time suggest the
// rest.
struct GroupRate {
  double counted_pps = 0;
  double sampled_pps = 0;
};

// Traffic may have moved between groups since it was sampled, so the samples count only up to
// `total_pps`, the count of all groups.
LoadSnapshot build_snapshot(TimePoint time, std::span<const GroupCounts> groups,
                            const std::function<GroupRate(size_t)>& get_rate, double total_pps) {
  double sampled_pps = 0;
  for (size_t index = 0; index < groups.size(); ++index) {
    total_pps -= get_rate(index).counted_pps;
    sampled_pps += get_rate(index).sampled_pps;
  }
  const double sampled_fraction = std::clamp(total_pps / std::max(1.0, sampled_pps), 0.0, 1.0);
  LoadSnapshot snapshot{time};
  for (size_t index = 0; index < groups.size(); ++index) {
    const GroupRate rate = get_rate(index);
    snapshot.rates.push_back(TrafficRate::from_packets(
        rate.counted_pps + sampled_fraction * rate.sampled_pps, groups[index].packet_size));
  }
  return snapshot;
}

}  // namespace

std::vector<LoadSnapshot> measure_load_snapshots(const PlanInput& input,
                                                 const SampleStream& stream) {
  const std::vector<LinkTraffic>& totals = stream.found.totals;
  if (totals.size() != stream.found_groups.size()) return {};
  const CountedLinks links = list_counted_links(input, stream);
  std::vector<std::pair<const CountedLink*, LinkCount>> link_totals;
  TimePoint min_count_time = TimePoint::min();
  for (const auto& [link, counted] : links) {
    if (const auto count = input.counts.find_count(link, input.settings.filter, input.now)) {
      link_totals.emplace_back(&counted, *count);
      min_count_time = std::max(min_count_time, count->time - kMaxCountSkew);
    }
  }
  SimultaneousCounts total;
  for (const auto& [counted, count] : link_totals) {
    if (count.time >= min_count_time) total.add_count(*counted, count.offered_pps);
  }
  std::vector<GroupCounts> groups;
  std::set<int64_t> peak_times;
  double dropped_pps = 0;
  for (size_t index = 0; index < totals.size(); ++index) {
    groups.push_back(collect_group_counts(input, stream, links, index, min_count_time));
    dropped_pps += groups.back().dropped_pps;
    for (const int64_t time : groups.back().peaks | std::views::keys) peak_times.insert(time);
  }

  // Behind a full link, only the entries count all packets. Only the victim counts those of
  // unobserved entries.
  const double current_pps = std::max(total.get_pps(), input.delivered.pps + dropped_pps);
  const auto get_current_rate = [&](size_t index) {
    const double counted_pps = groups[index].current.get_pps();
    return GroupRate{counted_pps, std::max(0.0, totals[index].delivered_pps +
                                                    groups[index].dropped_pps - counted_pps)};
  };
  std::vector snapshots{build_snapshot(input.now, groups, get_current_rate, current_pps)};
  // A flood may have paused since.
  for (const int64_t time : peak_times) {
    const auto get_peak_rate = [&](size_t index) {
      const auto peak = groups[index].peaks.find(time);
      return GroupRate{peak == groups[index].peaks.end() ? 0 : peak->second.get_pps(),
                       groups[index].steady_pps};
    };
    snapshots.push_back(build_snapshot(TimePoint(time * kMaxCountSkew), groups, get_peak_rate,
                                       std::max(input.figures.victim_pps, current_pps)));
  }
  if (const auto& rounds = stream.window.get_rounds(); !rounds.empty()) {
    const auto get_mean_rate = [&](size_t index) { return GroupRate{totals[index].delivered_pps}; };
    snapshots.push_back(build_snapshot(rounds.front().oldest_time, groups, get_mean_rate, 0));
  }
  std::ranges::stable_sort(snapshots, std::greater(), &LoadSnapshot::time);
  return snapshots;
}

TimePoint find_overload_time(const VictimCapacity& capacity, std::span<const TrafficGroup> groups,
                             std::span<const LoadSnapshot> snapshots, size_t index, LoadScope scope,
                             double client_growth) {
  const auto snapshot = std::ranges::find_if(snapshots, [&](const LoadSnapshot& each) {
    return !is_within_budget(
        get_budget_fraction(capacity, groups, each.rates, index, scope, client_growth));
  });
  return snapshot == snapshots.end() ? TimePoint::min() : snapshot->time;
}

std::map<Vector, double> find_fallback_ceilings(const PlanInput& input) {
  std::set<TrafficFilter> filters;
  CountedLinks links;
  for (const SampleStream* stream : input.streams) {
    for (const TrafficGroup& group : stream->found_groups) {
      if (!group.ceiling_pps || input.capacity.has_recent_profile)
        filters.insert(group.plain_filter);
    }
  }
  if (filters.empty()) return {};
  for (const SampleStream* stream : input.streams) links.merge(list_counted_links(input, *stream));
  std::map<Vector, double> ceilings_pps;
  if (!input.capacity.has_recent_profile) ceilings_pps = input.capacity.fallback_ceilings_pps;
  for (const TrafficFilter& filter : filters) {
    std::optional<SimultaneousCounts> peaks;
    for (const auto& [link, counted] : links) {
      if (const auto ceiling_pps = input.counts.find_ceiling(link, filter))
        (peaks ? *peaks : peaks.emplace()).add_count(counted, get_earlier_peak_pps(ceiling_pps));
    }
    if (!peaks) continue;
    double& ceiling_pps = ceilings_pps[filter.vector];
    ceiling_pps = std::max(ceiling_pps, 2 * peaks->get_pps() + kCeilingMarginPps);
  }
  return ceilings_pps;
}

bool has_restarted_victim_probe(const PlanInput& input, const Measurement& victim) {
  constexpr Duration kMaxStartSkew = 3s;
  const auto has_counted_longer = [&](const ConfirmedEntry& entry) {
    const auto count = input.counts.find_count(entry.key.link, input.settings.filter, input.now);
    return count && count->counted_duration > *victim.counted_duration + kMaxStartSkew;
  };
  return victim.counted_duration &&
         std::ranges::any_of(input.streams.front()->found.entries, has_counted_longer);
}

}  // namespace bifrost
