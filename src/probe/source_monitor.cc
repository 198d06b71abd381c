#include "probe/source_monitor.h"

#include <ranges>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr Duration kMinSourceSliceDuration = 100ms;
constexpr Duration kPeerSampleDuration = 1s;

}  // namespace

Result<> SourceMonitor::watch_filters(std::span<const TrafficFilter> filters, Asn requester) {
  recorders_.synchronize_inputs();
  close_slice();
  const TimePoint now = loop_.now();
  const size_t new_count = std::ranges::count_if(
      filters, [&](const TrafficFilter& filter) { return !watches_.contains(filter); });
  if (new_count > 0) {
    const size_t own_count =
        std::ranges::count(watches_ | std::views::values, requester, &Watch::requester);
    if (watches_.size() + new_count > kMaxWatchCount ||
        own_count + new_count > kMaxRequesterWatchCount) {
      return make_error(ErrorCode::kBusy, "{} has {} of the {} source-keyed watches", requester,
                        own_count, watches_.size());
    }
  }
  if (is_idle()) slice_start_ = now;
  for (const TrafficFilter& filter : filters) {
    Watch& watch = watches_.try_emplace(filter, Watch{now, now, requester}).first->second;
    watch.expiry = now + kWatchLifetime;
  }
  if (new_count == 0) return {};
  rebuild_filters();
  update_recorders();
  return {};
}

void SourceMonitor::close_slice() {
  const TimePoint now = loop_.now();
  if (is_idle() || now - slice_start_ < kMinSourceSliceDuration) return;
  const TimePoint start = std::exchange(slice_start_, now);
  if (std::erase_if(watches_, [&](const auto& entry) { return entry.second.expiry < now; }) > 0)
    rebuild_filters();
  update_recorders();  // An input may be new.
  for (const Direction direction : kDirections) {
    std::vector<TrafficCount> counts(watches_.size());
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      for (size_t index = 0; const TrafficFilter& filter : watches_ | std::views::keys)
        counts[index++] +=
            std::exchange(recording.source_recorder->find_traffic(filter)->count, {});
    });
    for (size_t index = 0; Watch & watch : watches_ | std::views::values) {
      watch.rates[direction].add_slice({.start = std::max(start, watch.start),
                                        .end = now,
                                        .count = counts[index++],
                                        .is_exact = true});
    }
  }
}

void SourceMonitor::rebuild_filters() {
  const auto filters = watches_ | std::views::keys;
  filters_ = is_idle() ? nullptr
                       : std::make_shared<SourceFilterSet>(
                             std::vector<TrafficFilter>(filters.begin(), filters.end()));
}

void SourceMonitor::update_recorders() {
  for (const Direction direction : kDirections) {
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      std::unique_ptr<SourceRecorder>& recorder = recording.source_recorder;
      if (!filters_) return recorder.reset();
      if (!recorder) recorder = std::make_unique<SourceRecorder>(loop_.generate_random());
      recorder->set_filters(filters_);
    });
  }
}

wire::RateReport SourceMonitor::report_rates(const TrafficFilter& filter, Direction direction,
                                             TimePoint reference_time) const {
  wire::RateReport report;
  const auto watch = watches_.find(filter);
  if (watch == watches_.end()) return report;
  watch->second.rates[direction].fill_report(reference_time, report);
  report.set_counted_ms(
      to_milliseconds(std::min<Duration>(loop_.now() - watch->second.start, kRetentionWindow)));
  return report;
}

std::vector<SourcePacket> SourceMonitor::list_packets(const TrafficFilter& filter,
                                                      Direction direction, TimePoint start) {
  std::vector<SourcePacket> packets;
  recorders_.visit_recordings(direction, [&](Recording& recording) {
    const SourceTraffic* traffic =
        recording.source_recorder ? recording.source_recorder->find_traffic(filter) : nullptr;
    if (traffic == nullptr) return;
    std::ranges::copy_if(
        traffic->samples, std::back_inserter(packets),
        [&](const SourcePacket& packet) { return packet.retained.sample.time > start; });
  });
  return packets;
}

std::vector<RetainedSample> SourceMonitor::draw_samples(const TrafficFilter& filter,
                                                        Direction direction, TimePoint start,
                                                        size_t max_count) {
  const std::vector<SourcePacket> packets = list_packets(filter, direction, start);
  std::vector<RetainedSample> samples(std::min(max_count, packets.size()));
  for (size_t index = 0; index < samples.size(); ++index)
    samples[index] = packets[index * packets.size() / samples.size()].retained;
  return samples;
}

std::vector<wire::PeerRate> SourceMonitor::report_peers(const TrafficFilter& filter) {
  const TimePoint now = loop_.now();
  const std::vector<SourcePacket> packets =
      list_packets(filter, wire::DIRECTION_IN, now - kPeerSampleDuration);
  const double pps = report_rates(filter, wire::DIRECTION_IN, now).offered_pps();
  std::map<uint64_t, double> peer_pps;
  for (const SourcePacket& packet : packets) peer_pps[packet.mac] += pps / double(packets.size());
  std::vector<wire::PeerRate> peers;
  for (const auto& [mac, rate_pps] : peer_pps) {
    peers.emplace_back().set_mac(mac);
    peers.back().set_pps(rate_pps);
  }
  return peers;
}

}  // namespace bifrost
