#include "incident/planning/host_outliers.h"

#include <algorithm>

#include "catalog/alert_aggregation.h"
#include "common/protocol_limits.h"
#include "incident/planning/profile_error.h"

namespace bifrost {
namespace {

// An outlier has this multiple of the hosts' mean.
constexpr double kMinOutlierFactor = 3;
constexpr size_t kMinOutlierSampleCount = 16;
// A rule may pass only a few samples per round, so they are counted for this long.
constexpr Duration kLimitedSampleCountDuration = 30s;
// A minority of hosts with this fraction of those samples may be all that is still flooded.
constexpr double kMinDominantFraction = 0.9;

// Marks the samples that have passed a rule with an operator's rate for the whole prefix. Each host
// that left for them would get that rate too.
std::vector<bool> mark_tolerated_samples(const AggregateObservations& input,
                                         const EvidenceWindow::Round& round) {
  const WeightedSamples& samples = round.result->get_samples();
  std::vector<bool> is_tolerated(samples.samples.size());
  for (const auto& [entry, attribution] : round.attributions) {
    if (!input.settings.hosts.empty() && !input.has_override(entry.link)) continue;
    for (const auto& [key, lease] : input.leases.find_link_leases(entry.link)) {
      for (const uint32_t index : attribution.samples) {
        if (lease.is_in_force() && samples.get_packet(index).fits(key.rule))
          is_tolerated[index] = true;
      }
    }
  }
  return is_tolerated;
}

}  // namespace

bool AggregateObservations::has_override(const DirectedLink& link) const {
  return std::ranges::count(settings.link_overrides, link,
                            get_directed_link<wire::IncidentEvent::LinkOverride>) > 0;
}

bool HostOutlierFinder::has_new_round(const SampleStream& stream) const {
  const auto& rounds = stream.window.get_rounds();
  return !rounds.empty() && rounds.back().newest_time > newest_time_;
}

std::vector<Prefix> HostOutlierFinder::find_outliers(const Input& input, TimePoint start_time) {
  std::vector<Prefix> outliers;
  for (const EvidenceWindow::Round& round : input.stream.window.get_rounds()) {
    if (round.newest_time <= newest_time_) continue;
    newest_time_ = round.newest_time;
    if (round.oldest_time <= start_time) continue;
    const std::vector<bool> is_tolerated = mark_tolerated_samples(input, round);
    count_limited_samples(input, round, is_tolerated);
    const size_t host_count = input.destinations.size();
    std::ranges::copy(select_outliers(limited_samples_, host_count, 0),
                      std::back_inserter(outliers));
    double limited_weight = 0;
    for (const auto& [host, traffic] : limited_samples_) limited_weight += traffic.weight;
    if (const auto hosts = find_dominant_hosts(limited_samples_, host_count,
                                               kMinDominantFraction * limited_weight)) {
      std::ranges::copy(*hosts, std::back_inserter(outliers));
    }
    std::ranges::copy(
        select_outliers(measure_excess_rates(input, round.result->get_samples(), is_tolerated),
                        host_count, kCeilingMarginPps),
        std::back_inserter(outliers));
  }
  return outliers;
}

std::vector<Prefix> HostOutlierFinder::select_outliers(const TrafficByHost& hosts,
                                                       size_t host_count, double min_weight) {
  double total_weight = 0;
  for (const auto& [destination, traffic] : hosts) total_weight += std::max(0.0, traffic.weight);
  min_weight = std::max(min_weight, kMinOutlierFactor * total_weight / double(host_count));
  std::vector<Prefix> outliers;
  for (const auto& [destination, traffic] : hosts) {
    if (traffic.sample_count >= kMinOutlierSampleCount && traffic.get_min_weight() > min_weight) {
      outliers.push_back(destination);
    }
  }
  // A flood of that many hosts is what an aggregate is for.
  if (outliers.size() >= kMinAggregatedAlertCount) outliers.clear();
  return outliers;
}

TrafficByHost HostOutlierFinder::measure_excess_rates(const Input& input,
                                                      const WeightedSamples& samples,
                                                      const std::vector<bool>& is_tolerated) {
  TrafficByHost hosts;
  const double pps_per_packet = get_pps_per_packet(std::array{&samples});
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    if (is_tolerated[index]) continue;
    const ObservedPacket packet = samples.get_packet(index, pps_per_packet);
    if (const Prefix* destination = find_host(input.destinations, packet.input)) {
      hosts[*destination].weight += packet.weight_pps;
      ++hosts[*destination].sample_count;
    }
  }
  // The sampling error is that of the whole rate, not only of its excess.
  for (auto& [destination, traffic] : hosts) traffic.weight = traffic.get_min_weight();
  HostTraffic profile;
  for (const ObservedPacket& packet : input.normal.packets) {
    const Prefix* destination = find_host(input.destinations, packet.input);
    if (destination != nullptr && !packet.is_provisional && packet.fits(input.settings.filter)) {
      hosts[*destination].weight -= kMaxNormalRateFactor * packet.weight_pps;
      profile.add_sample(packet.weight_pps);
    }
  }
  // Each round tests every host, so one of them would often lack its packets in the profile.
  const double error_pps =
      kProfileErrorPacketCount * profile.weight / std::max<double>(1, profile.sample_count);
  for (auto& [destination, traffic] : hosts) traffic.weight -= kMaxNormalRateFactor * error_pps;
  return hosts;
}

// A rule passes the packets of each host in proportion to its rate, but it prefers clients' SYNs.
void HostOutlierFinder::count_limited_samples(const Input& input,
                                              const EvidenceWindow::Round& round,
                                              const std::vector<bool>& is_tolerated) {
  if (count_start_time_ < round.newest_time - kLimitedSampleCountDuration) {
    count_start_time_ = round.newest_time;
    limited_samples_.clear();
  }
  for (const auto& [key, attribution] : round.attributions) {
    const auto leases = input.leases.find_link_leases(key.link);
    for (const uint32_t index : attribution.samples) {
      const ObservedPacket packet = round.result->get_samples().get_packet(index);
      const auto is_limited_by = [&](const auto& element) {
        return element.second.is_in_force() && packet.fits(element.first.rule) &&
               element.first.rule.destination == input.settings.filter.destination;
      };
      const Prefix* destination = find_host(input.destinations, packet.input);
      if (destination == nullptr || is_tolerated[index] ||
          may_be_client_syn(packet, input.normal) || std::ranges::none_of(leases, is_limited_by)) {
        continue;
      }
      ++limited_samples_[*destination].weight;
      ++limited_samples_[*destination].sample_count;
    }
  }
}

}  // namespace bifrost
