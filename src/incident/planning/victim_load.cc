#include "incident/planning/victim_load.h"

#include "common/protocol_limits.h"
#include "incident/planning/observations.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// The other kinds, and an outbound link's count, repeat packets that entered elsewhere.
bool has_own_count(const ConfirmedEntry& entry) {
  return entry.key.kind != EntryKind::kAdjacent && entry.key.link.direction == wire::DIRECTION_IN;
}

double measure_mean_size(const SampleSet& set) {
  double size = 0;
  for (const Sample& sample : set.samples) size += sample.input.get_packet_size();
  return size / std::max<double>(1, set.samples.size());
}

TrafficRate measure_group_load(const PlanInput& input, const SampleStream& stream, size_t index) {
  const TrafficGroup& group = stream.found_groups[index];
  std::map<DirectedLink, double> link_pps;
  double sampled_pps = 0;
  double size_sum = 0;  // Weighted by pps.
  for (const ConfirmedEntry& entry : stream.found.entries) {
    if (entry.key.kind == EntryKind::kAdjacent || entry.traffic[index].sample_count == 0) continue;
    const DirectedLink& link = entry.key.link;
    double& pps = link_pps[link] = entry.traffic[index].delivered_pps;
    // Samples without rates leave only the counts.
    if (const auto count = count_group(input.counts, link, stream.found_groups, group, input.now);
        count && !group.is_proven && (has_own_count(entry) || pps == 0)) {
      pps = std::max(pps, std::max(count->peak_pps, count->offered_pps) *
                              stream.get_unproven_fraction(link, group.filter));
    }
    sampled_pps += pps;
    size_sum += pps * measure_mean_size(entry.groups[index].samples);
  }
  // A limit may leave its link too few samples for an entry.
  for (const auto& [key, lease] : input.leases.get_leases()) {
    if (key.rule == group.filter && lease.count && !group.is_proven && !group.is_overlapped)
      link_pps.try_emplace(key.link, lease.count->peak_pps);
  }
  double pps = 0;
  for (const double each : link_pps | std::views::values) pps += each;
  return TrafficRate::from_packets(std::max(pps, stream.found.totals[index].delivered_pps),
                                   size_sum / std::max(1.0, sampled_pps));
}

// True if the group's traffic on the link neither has an active rule nor is about to get one.
bool is_unlimited(const PlanInput& input, const ConfirmedEntry& entry, const TrafficGroup& group,
                  const LinkTraffic& traffic) {
  if (group.is_proven) return true;
  for (const auto& [key, lease] : input.leases.find_link_leases(entry.key.link)) {
    if (lease.is_held() && contains(key.rule, group.filter)) return is_idle(lease, input.now);
  }
  return !group.is_signature &&
         (group.is_outside_flood || completes_handshakes(traffic) ||
          traffic.delivered_pps <= input.counts.find_ceiling(entry.key.link, group.filter));
}

}  // namespace

VictimLoad measure_victim_load(const PlanInput& input) {
  VictimLoad load;
  const VictimCapacity& capacity = input.capacity;
  const bool has_capacity =
      capacity.packet_rate || capacity.line_rate || !capacity.services.empty();
  if (has_capacity || input.settings.verdict_policy == wire::VERDICT_POLICY_GATED) {
    for (const SampleStream* stream : input.streams) {
      std::vector<TrafficRate>& rates = load.group_rates[stream->source];
      rates.resize(stream->found_groups.size());
      for (size_t index = 0; index < std::min(rates.size(), stream->found.totals.size()); ++index)
        rates[index] = measure_group_load(input, *stream, index);
    }
  }
  if (has_capacity) {
    const SampleStream& stream = *input.streams.front();
    for (const ConfirmedEntry& entry : stream.found.entries) {
      if (entry.key.kind == EntryKind::kAdjacent) continue;
      for (size_t index = 0; index < entry.traffic.size(); ++index) {
        const TrafficGroup& group = stream.found_groups[index];
        if (is_unlimited(input, entry, group, entry.traffic[index]))
          load.unlimited_rates[group.plain_filter.vector] += get_delivered_rate(entry, index);
      }
    }
  }
  load.limited_peak_pps = input.leases.sum_peak_pps();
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
  return get_budget_fraction(input.capacity, stream.found_groups, rates->second,
                             &group - stream.found_groups.data());
}

TrafficRate get_delivered_rate(const ConfirmedEntry& entry, size_t group_index) {
  return TrafficRate::from_packets(entry.traffic[group_index].delivered_pps,
                                   measure_mean_size(entry.groups[group_index].samples));
}

}  // namespace bifrost
