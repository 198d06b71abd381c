#include "incident/planning/unlimited_hosts.h"

#include <algorithm>

#include "catalog/alert_aggregation.h"
#include "common/protocol_limits.h"
#include "incident/planning/profile_error.h"

namespace bifrost {
namespace {

// The aggregate's driver gets this long to limit a new flood itself.
constexpr Duration kReactionTime = 4s;
constexpr Duration kAveragingDuration = 35s;
// With this many samples per sampled host, about 80% of the flooded hosts have one.
constexpr size_t kMinMeanSampleCount = 2;
// Sampling errors raise a ceiling as if each host had about this much normal traffic.
constexpr double kIdleHostPps = 2;

// True if a host rule could do no more: the member or the operator has chosen what `lease` passes,
// or it drops almost all of its match, or the samples from `sample_time` precede it.
bool is_sufficient(const TrackedLease& lease, const IncidentSettings& settings,
                   TimePoint sample_time) {
  return !lease.is_in_force() || lease.state_time >= sample_time || settings.tolerated_rate ||
         settings.capacity || lease.status->limit().rate_pps() > lease.requested.rate_pps() ||
         lease.get_passed_fraction() <= kMaxEffectivePassedFraction;
}

TrafficByHost measure_unlimited_traffic(const AggregateObservations& input,
                                        const EvidenceWindow::Round& round) {
  const WeightedSamples& samples = round.result->get_samples();
  const double pps_per_packet = get_pps_per_packet(std::array{&samples});
  TrafficByHost hosts;
  for (const auto& [key, attribution] : round.attributions) {
    // The aggregate's budget says nothing about a host's.
    const auto lacks_verdict = [&link = key.link](const wire::IncidentFindings::Entry& entry) {
      return get_directed_link(entry) == link &&
             entry.reason() != wire::VERDICT_REASON_WITHIN_BUDGET;
    };
    if (key.kind != EntryKind::kIngress ||
        std::ranges::any_of(input.findings.undecided_entries(), lacks_verdict) ||
        input.has_override(key.link)) {
      continue;
    }
    const auto leases = input.leases.find_link_leases(key.link);
    for (const uint32_t index : attribution.samples) {
      const ObservedPacket packet = samples.get_packet(index, pps_per_packet);
      const Prefix* host = find_host(input.destinations, packet.input);
      const std::optional<size_t> group = find_group(input.stream.groups, packet);
      const auto limits_packet = [&](const auto& element) {
        return packet.fits(element.first.rule) &&
               is_sufficient(element.second, input.settings, round.oldest_time);
      };
      if (host != nullptr && group && !packet.is_proven() &&
          !may_be_client_syn(packet, input.normal) && std::ranges::none_of(leases, limits_packet)) {
        hosts[*host].add_sample(packet.weight_pps);
      }
    }
  }
  return hosts;
}

// Compares the traffic of a part of the aggregate with the profile of the same part.
class HostSelector {
 public:
  HostSelector(const AggregateObservations& input, TrafficByHost earlier, TrafficByHost recent)
      : destination_(input.settings.filter.destination),
        earlier_(std::move(earlier)),
        recent_(std::move(recent)) {
    for (const ObservedPacket& packet : input.normal.packets) {
      if (packet.is_provisional || !packet.fits(input.settings.filter)) continue;
      profile_[get_destination_prefix(packet.input)].add_sample(packet.weight_pps);
    }
    for (const auto& [key, lease] : input.leases.get_leases()) {
      if (lease.is_in_force() && key.rule.destination == destination_)
        rule_pps_ += lease.requested.rate_pps();
    }
    const HostTraffic profile = sum_traffic(profile_, input.settings.filter.destination);
    total_normal_pps_ =
        profile.weight + kIdleHostPps * static_cast<double>(input.destinations.size());
    profile_error_pps_ =
        kProfileErrorPacketCount * profile.weight / std::max<double>(1, profile.sample_count);
  }

  UnlimitedHosts select_hosts() const {
    std::vector<Prefix> hosts;
    size_t sample_count = 0;
    for (const auto& [host, traffic] : earlier_) {
      if (traffic.weight <= kMaxNormalRateFactor * sum_traffic(profile_, host).weight) continue;
      hosts.push_back(host);
      sample_count += traffic.sample_count;
    }
    UnlimitedHosts result;
    if (!hosts.empty() && sample_count >= kMinMeanSampleCount * hosts.size()) {
      split_hosts(hosts, result);
    }
    return result;
  }

 private:
  static HostTraffic sum_traffic(const TrafficByHost& hosts, const Prefix& prefix) {
    HostTraffic sum;
    for (auto host = hosts.lower_bound(prefix); host != hosts.end() && prefix.contains(host->first);
         ++host) {
      sum.weight += host->second.weight;
      sum.sample_count += host->second.sample_count;
    }
    return sum;
  }

  // A rule for `prefix` would pass about its part of the rates of the aggregate's rules too.
  bool exceeds_normal_rate(const Prefix& prefix, size_t host_count) const {
    const double normal_pps = sum_traffic(profile_, prefix).weight + profile_error_pps_;
    const double normal_fraction =
        (normal_pps + kIdleHostPps * static_cast<double>(host_count)) / total_normal_pps_;
    const double max_pps = kCeilingMarginPps + std::max(kMaxNormalRateFactor * normal_pps,
                                                        2 * normal_fraction * rule_pps_);
    const HostTraffic earlier = sum_traffic(earlier_, prefix);
    return earlier.sample_count >= kMinGroupSampleCount && earlier.get_min_weight() > max_pps &&
           sum_traffic(recent_, prefix).weight > max_pps;
  }

  // True if `hosts` justify an aggregate of `prefix`, whose other addresses would not raise its
  // ceiling by much.
  bool is_dense(std::span<const Prefix> hosts, const Prefix& prefix) const {
    double address_count = 0;
    double normal_pps = 0;
    for (const Prefix& host : hosts) {
      address_count += count_addresses(host);
      normal_pps += sum_traffic(profile_, host).weight;
    }
    return hosts.size() >= kMinAggregatedAlertCount &&
           2 * address_count > count_addresses(prefix) &&
           sum_traffic(profile_, prefix).weight <= 2 * normal_pps + profile_error_pps_;
  }

  // `hosts` is sorted and not empty.
  void split_hosts(std::span<const Prefix> hosts, UnlimitedHosts& result) const {
    const Prefix prefix = find_common_prefix(hosts.front(), hosts.back());
    if (prefix == hosts.front()) {
      if (exceeds_normal_rate(prefix, 1)) result.hosts.push_back(prefix);
    } else if (prefix != destination_ && is_dense(hosts, prefix) &&
               exceeds_normal_rate(prefix, hosts.size())) {
      result.dense_prefixes.push_back(prefix);
    } else {
      const Prefix lower_half = make_prefix(prefix.address, prefix.length + 1);
      const auto middle = std::ranges::partition_point(
          hosts, [&](const Prefix& host) { return lower_half.contains(host); });
      split_hosts({hosts.begin(), middle}, result);
      split_hosts({middle, hosts.end()}, result);
    }
  }

  Prefix destination_;
  TrafficByHost earlier_;
  TrafficByHost recent_;
  TrafficByHost profile_;  // By address.
  double profile_error_pps_ = 0;
  double total_normal_pps_ = 0;
  double rule_pps_ = 0;  // The sum over the prefix rules in force.
};

}  // namespace

UnlimitedHosts UnlimitedHostFinder::find_hosts(const AggregateObservations& input) {
  for (const EvidenceWindow::Round& round : input.stream.window.get_rounds()) {
    if (rounds_.empty() || round.newest_time > rounds_.back().time) {
      rounds_.push_back({round.newest_time, measure_unlimited_traffic(input, round)});
    }
  }
  if (rounds_.empty()) return {};
  const TimePoint end_time = rounds_.back().time;
  while (rounds_.front().time < end_time - kAveragingDuration) rounds_.pop_front();
  if (input.normal.packets.empty() && !input.normal.is_silent) return {};
  return HostSelector(input, average_rounds(TimePoint::min(), end_time - kReactionTime),
                      average_rounds(end_time - kReactionTime, end_time))
      .select_hosts();
}

TrafficByHost UnlimitedHostFinder::average_rounds(TimePoint start_time, TimePoint end_time) const {
  const auto is_selected = [&](const RoundTraffic& round) {
    return round.time > start_time && round.time <= end_time;
  };
  const auto round_count = static_cast<double>(std::ranges::count_if(rounds_, is_selected));
  TrafficByHost means;
  for (const RoundTraffic& round : rounds_ | std::views::filter(is_selected)) {
    for (const auto& [host, traffic] : round.hosts) {
      means[host].weight += traffic.weight / round_count;
      means[host].sample_count += traffic.sample_count;
    }
  }
  return means;
}

}  // namespace bifrost
