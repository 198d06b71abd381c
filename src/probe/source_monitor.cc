#include "probe/source_monitor.h"

#include <ranges>

#include "common/expiry.h"
#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr Duration kMinSourceSliceDuration = 100ms;
constexpr Duration kPeerSampleDuration = 1s;

}  // namespace

auto* SourceMonitor::find_watch(auto& watches, const TrafficFilter& filter) {
  const auto [first, last] = watches.equal_range(get_owned_prefix(filter));
  const auto entry =
      std::find_if(first, last, [&](const auto& each) { return *each.second.filter == filter; });
  return entry == last ? nullptr : &entry->second;
}

Result<> SourceMonitor::watch_filters(std::span<const TrafficFilter> filters, Asn requester) {
  recorders_.synchronize_inputs();
  close_slice();
  const TimePoint now = loop_.now();
  const size_t new_count = std::ranges::count_if(filters, [&](const TrafficFilter& filter) {
    return find_watch(watches_, filter) == nullptr;
  });
  if (new_count > 0) {
    const size_t own_count = watch_counts_[requester];
    if (watches_.size() + new_count > kMaxWatchCount ||
        own_count + new_count > kMaxRequesterWatchCount) {
      return make_error(ErrorCode::kBusy, "{} has {} of the {} source-keyed watches", requester,
                        own_count, watches_.size());
    }
    create_recorders();
  }
  if (is_idle()) slice_ends_ = {slice_start_ = now};
  for (const TrafficFilter& filter : filters) {
    if (Watch* watch = find_watch(watches_, filter)) {
      watch->expiry = now + kWatchLifetime;
      continue;
    }
    const auto added = std::make_shared<const TrafficFilter>(filter);
    watches_.emplace(get_owned_prefix(filter), Watch{added, now, now + kWatchLifetime, requester});
    ++watch_counts_[requester];
    for (const Direction direction : kDirections) {
      recorders_.visit_recordings(
          direction, [&](Recording& recording) { recording.source_recorder->add_filter(added); });
    }
  }
  return {};
}

void SourceMonitor::close_slice() {
  const TimePoint now = loop_.now();
  if (is_idle() || now - slice_start_ < kMinSourceSliceDuration) return;
  slice_start_ = now;
  remove_expired_watches(now);
  if (is_idle()) return;
  create_recorders();  // An input may be new.
  take_counts();
  std::erase_if(active_watches_, [&](Watch* watch) {
    for (const Direction direction : kDirections) {
      watch->rates[direction].add_slice({.start = watch->rate_end,
                                         .end = now,
                                         .count = std::exchange(watch->open_counts[direction], {}),
                                         .is_exact = true});
    }
    watch->rate_end = now;
    watch->is_active = !std::ranges::all_of(watch->rates, &FilterRate::is_idle);
    return !watch->is_active;
  });
  slice_ends_.push_back(now);
  while (slice_ends_[1] <= now - FilterRate::get_window(0s)) slice_ends_.erase(slice_ends_.begin());
}

void SourceMonitor::take_counts() {
  for (const Direction direction : kDirections) {
    std::vector<std::pair<SourceFilter, TrafficCount>> counts;
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      std::ranges::move(recording.source_recorder->take_counts(), std::back_inserter(counts));
    });
    for (const auto& [filter, count] : counts) {
      Watch& watch = *find_watch(watches_, *filter);
      watch.open_counts[direction] += count;
      if (std::exchange(watch.is_active, true)) continue;
      active_watches_.push_back(&watch);
      for (FilterRate& rate : watch.rates) add_empty_slices(watch.rate_end, rate);
      watch.rate_end = std::max(watch.rate_end, slice_ends_.back());
    }
  }
}

void SourceMonitor::add_empty_slices(TimePoint start, FilterRate& rate) const {
  for (const TimePoint end : slice_ends_) {
    if (end <= start) continue;
    rate.add_slice({.start = std::exchange(start, end), .end = end, .is_exact = true});
  }
}

void SourceMonitor::remove_expired_watches(TimePoint now) {
  if (now <= min_expiry_) return;
  std::vector<SourceFilter> filters;
  for (const Watch& watch : watches_ | std::views::values) {
    if (watch.expiry >= now) continue;
    filters.push_back(watch.filter);
    --watch_counts_[watch.requester];
  }
  std::erase_if(active_watches_, [&](const Watch* watch) { return watch->expiry < now; });
  if (erase_expired_entries(watches_, now, min_expiry_) == 0) return;
  std::ranges::sort(filters);
  for (const Direction direction : kDirections) {
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      if (is_idle()) recording.source_recorder.reset();
      if (recording.source_recorder) recording.source_recorder->remove_filters(filters);
    });
  }
}

void SourceMonitor::create_recorders() {
  for (const Direction direction : kDirections) {
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      std::unique_ptr<SourceRecorder>& recorder = recording.source_recorder;
      if (recorder) return;
      recorder = std::make_unique<SourceRecorder>(loop_.generate_random());
      for (const Watch& watch : watches_ | std::views::values) recorder->add_filter(watch.filter);
    });
  }
}

wire::RateReport SourceMonitor::report_rates(const TrafficFilter& filter, Direction direction,
                                             TimePoint reference_time) const {
  wire::RateReport report;
  const Watch* watch = find_watch(watches_, filter);
  if (watch == nullptr) return report;
  FilterRate rate = watch->rates[direction];
  add_empty_slices(watch->rate_end, rate);
  rate.fill_report(reference_time, report);
  report.set_counted_ms(
      to_milliseconds(std::min<Duration>(loop_.now() - watch->start, kRetentionWindow)));
  return report;
}

std::vector<SourcePacket> SourceMonitor::list_packets(const TrafficFilter& filter,
                                                      Direction direction, TimePoint start) {
  std::vector<SourcePacket> packets;
  const Watch* watch = find_watch(watches_, filter);
  if (watch == nullptr) return packets;
  recorders_.visit_recordings(direction, [&](Recording& recording) {
    const SourceTraffic* traffic = recording.source_recorder
                                       ? recording.source_recorder->find_traffic(watch->filter)
                                       : nullptr;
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
