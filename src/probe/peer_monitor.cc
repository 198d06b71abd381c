#include "probe/peer_monitor.h"

#include <ranges>

#include "common/protocol_limits.h"
#include "profile/flooding_peers.h"

namespace bifrost {
namespace {

constexpr Duration kPeerWatchLifetime = 90s;
constexpr Duration kPeerHistory = 120s;
// A peer's rate is its highest second in this time, which bridges the pauses of a fast pulse.
constexpr Duration kRecentPeerDuration = 3s;
constexpr Duration kMinPeerSecond = 900ms;
constexpr Duration kMaxPeerReportDelay = 250ms;
// Each such interval counts as normal or not as a whole.
constexpr Duration kNormalPeerInterval = 2s;
// For each input, of the slices before the recent ones.
constexpr double kStoredPeerSamplesPerSecond = 1024;

void count_samples(const std::vector<PeerSample>& samples, const TrafficFilter& filter,
                   PeerCounts& peers) {
  for (const PeerSample& sample : samples) {
    for (const PeerPacket& packet : sample.packets) {
      if (filter.matches_with_ttl(packet.input, packet.ttl))
        peers.add_packets(packet.mac, sample.weight);
    }
  }
}

void add_peer_counts(const PeerCounts& added, PeerCounts& total) {
  for (const auto& [mac, count] : added.counts) total.add_packets(mac, count);
}

}  // namespace

PeerMonitor::PeerMonitor(EventLoop& loop, RecorderGroup& recorders, const CeilingKeeper& ceilings)
    : loop_(loop),
      recorders_(recorders),
      ceilings_(ceilings),
      random_(loop.generate_random()),
      slice_start_(loop.now()) {
  recorders_.set_peer_recording(true);
}

PeerMonitor::~PeerMonitor() {
  recorders_.set_peer_recording(false);
}

void PeerMonitor::close_slice() {
  const TimePoint now = loop_.now();
  const Duration duration = now - slice_start_;
  if (duration <= 0s) return;
  add_sampled_slice(now);
  std::map<TrafficFilter, PeerCounts> counts = restart_counts(
      std::erase_if(watches_, [&](const auto& entry) { return entry.second.expiry < now; }) > 0);
  for (auto& [filter, watch] : watches_) {
    auto& slices = watch.recent_slices;
    slices.push_front({duration, std::move(counts[filter])});
    Duration total{};
    size_t count = 0;
    while (count < slices.size() && total < kRecentPeerDuration) total += slices[count++].duration;
    slices.resize(count);
  }
}

void PeerMonitor::add_sampled_slice(TimePoint now) {
  SampledSlice& slice = slices_.emplace_front(SampledSlice{std::exchange(slice_start_, now), now});
  recorders_.visit_recordings(wire::DIRECTION_IN, [&](Recording& recording) {
    if (recording.peer_recorder) slice.samples.push_back(recording.peer_recorder->take_sample());
  });
  const TimePoint previous_time = slice.start;
  for (SampledSlice& older : slices_) {
    if (older.end > now - kRecentPeerDuration) continue;
    if (older.end <= previous_time - kRecentPeerDuration) break;
    const double max_count = kStoredPeerSamplesPerSecond * to_seconds(older.end - older.start);
    for (PeerSample& sample : older.samples) {
      sample.reduce_packets(size_t(max_count) + 1, random_);
      sample.packets.shrink_to_fit();
    }
  }
  while (slices_.back().end < now - kPeerHistory) slices_.pop_back();
}

std::map<TrafficFilter, PeerCounts> PeerMonitor::restart_counts(bool have_watches_changed) {
  const std::shared_ptr<const FilterSet> previous = counted_filters_;
  if (have_watches_changed) {
    const auto filters = watches_ | std::views::keys;
    counted_filters_ =
        filters.empty() ? nullptr
                        : std::make_shared<FilterSet>(std::vector(filters.begin(), filters.end()));
  }
  std::vector<std::vector<PeerCounts>> recorder_counts;
  recorders_.visit_recordings(wire::DIRECTION_IN, [&](Recording& recording) {
    if (!recording.peer_recorder) return;
    recorder_counts.push_back(recording.peer_recorder->restart_counts(counted_filters_));
  });
  std::map<TrafficFilter, PeerCounts> totals;
  for (const std::vector<PeerCounts>& counts : recorder_counts) {
    for (size_t index = 0; index < counts.size(); ++index) {
      if (!counts[index].counts.empty())
        add_peer_counts(counts[index], totals[previous->filters[index]]);
    }
  }
  return totals;
}

std::optional<double> PeerMonitor::find_ceiling_pps(const TrafficFilter& filter) const {
  const auto ceilings = ceilings_.get_table(wire::DIRECTION_IN).find_ceilings(filter.destination);
  return ceilings ? std::optional<double>((*ceilings)[filter.vector]) : std::nullopt;
}

// An interval may hold the start of a flood unless the next one is within the ceiling too.
PeerMonitor::CountedInterval PeerMonitor::estimate_normal_traffic(
    const TrafficFilter& filter) const {
  CountedInterval normal;
  const std::optional<double> ceiling_pps = find_ceiling_pps(filter);
  if (!ceiling_pps) return normal;
  const TrafficFilter whole_vector{filter.destination, filter.vector};
  CountedInterval interval;
  double vector_count = 0;
  bool is_next_normal = false;
  for (const SampledSlice& slice : slices_) {
    interval.duration += slice.end - slice.start;
    for (const PeerSample& sample : slice.samples) {
      for (const PeerPacket& packet : sample.packets) {
        if (!whole_vector.matches(packet.input)) continue;
        vector_count += sample.weight;
        if (filter.matches_with_ttl(packet.input, packet.ttl))
          interval.peers.add_packets(packet.mac, sample.weight);
      }
    }
    if (interval.duration < kNormalPeerInterval) continue;
    const bool is_normal = vector_count <= *ceiling_pps * to_seconds(interval.duration);
    if (std::exchange(is_next_normal, is_normal) && is_normal) {
      normal.duration += interval.duration;
      add_peer_counts(interval.peers, normal.peers);
    }
    interval = {};
    vector_count = 0;
  }
  return normal;
}

PeerMonitor::Watch PeerMonitor::make_watch(const TrafficFilter& filter) const {
  Watch watch{.normal_traffic = estimate_normal_traffic(filter)};
  for (const SampledSlice& slice : slices_) {
    if (slice.end <= slice_start_ - kRecentPeerDuration) break;
    watch.recent_slices.push_back({slice.end - slice.start});
    count_samples(slice.samples, filter, watch.recent_slices.back().peers);
  }
  return watch;
}

void PeerMonitor::watch_filters(std::span<const TrafficFilter> filters) {
  const auto needs_watch = [&](const TrafficFilter& filter) {
    return watches_.size() < kMaxWatchCount && !watches_.contains(filter);
  };
  const bool has_new_watch = std::ranges::any_of(filters, needs_watch);
  if (has_new_watch || loop_.now() - slice_start_ > kMaxPeerReportDelay) close_slice();
  for (const TrafficFilter& filter : filters) {
    if (needs_watch(filter)) watches_.emplace(filter, make_watch(filter));
    if (const auto watch = watches_.find(filter); watch != watches_.end())
      watch->second.expiry = loop_.now() + kPeerWatchLifetime;
  }
  if (has_new_watch) restart_counts(true);
}

const PeerMonitor::Watch& PeerMonitor::find_or_estimate_watch(const TrafficFilter& filter,
                                                              Watch& estimate) const {
  const auto watch = watches_.find(filter);
  return watch != watches_.end() ? watch->second : estimate = make_watch(filter);
}

std::vector<wire::PeerRate> PeerMonitor::compute_rates(const Watch& watch) {
  std::map<uint64_t, wire::PeerRate> peers;
  CountedInterval second;
  for (const CountedInterval& slice : watch.recent_slices) {
    second.duration += slice.duration;
    add_peer_counts(slice.peers, second.peers);
    if (second.duration < kMinPeerSecond) continue;
    for (const auto& [mac, count] : second.peers.counts) {
      peers[mac].set_pps(std::max(peers[mac].pps(), count / to_seconds(second.duration)));
    }
    second = {};
  }
  for (const auto& [mac, count] : watch.normal_traffic.peers.counts) {
    peers[mac].set_normal_pps(count / to_seconds(watch.normal_traffic.duration));
  }
  std::vector<wire::PeerRate> rates;
  for (auto& [mac, rate] : peers) rates.emplace_back(std::move(rate)).set_mac(mac);
  return rates;
}

std::vector<wire::PeerRate> PeerMonitor::report_peers(const TrafficFilter& filter) {
  watch_filters({&filter, 1});
  Watch estimate;
  return compute_rates(find_or_estimate_watch(filter, estimate));
}

std::vector<wire::PeerRate> PeerMonitor::report_flooding_peers(
    std::span<const TrafficFilter> filters) {
  watch_filters(filters);
  std::vector<wire::PeerRate> flooding_peers;
  double max_surplus_pps = 0;
  for (const TrafficFilter& filter : filters) {
    // Beyond the watches, a lookup costs at most one estimate.
    if (&filter != filters.data() && !watches_.contains(filter)) continue;
    Watch estimate;
    const Watch& watch = find_or_estimate_watch(filter, estimate);
    const std::vector<wire::PeerRate> peers = compute_rates(watch);
    double allowance_pps = find_ceiling_pps(filter).value_or(INFINITY);
    // A signature normally has much less traffic than its vector.
    if (filter != TrafficFilter{filter.destination, filter.vector} &&
        watch.normal_traffic.duration > 0s) {
      double normal_pps = 0;
      for (const wire::PeerRate& peer : peers) normal_pps += peer.normal_pps();
      allowance_pps = std::min(allowance_pps, 2 * normal_pps + kCeilingMarginPps);
    }
    std::vector<wire::PeerRate> selected = select_flooding_peers(peers, allowance_pps);
    double surplus_pps = 0;
    for (const wire::PeerRate& peer : selected) surplus_pps += get_surplus_pps(peer);
    if (surplus_pps <= max_surplus_pps) continue;
    max_surplus_pps = surplus_pps;
    flooding_peers = std::move(selected);
  }
  return flooding_peers;
}

}  // namespace bifrost
