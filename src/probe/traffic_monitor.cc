#include "probe/traffic_monitor.h"

#include <spdlog/spdlog.h>

#include "common/fault_counter.h"
#include "common/protocol_limits.h"
#include "evidence/onset.h"

namespace bifrost {
namespace {

constexpr Duration kMinSliceDuration = 20ms;
// A report includes the packets of all but this much time.
constexpr Duration kMaxReportDelay = 250ms;
constexpr Duration kMaxNegligibleLag = 100ms;
// Beyond these, the probe or its input has stalled.
constexpr Duration kMaxLiveSliceDuration = 2s;
constexpr Duration kMaxInputLag = 300ms;
constexpr Duration kSustainedWindow = 9900ms;
// Two onsets that are closer than this are estimates of the same one.
constexpr Duration kOnsetTolerance = 500ms;
// Onsets come from histories of whole seconds.
constexpr Duration kMaxOnsetError = 1s;
constexpr PacketRate kMaxQuietRate{500};
constexpr double kMaxNegligibleLoss = 0.1;

// Sums the newest `measurements` that together span at least `window`.
RateMeasurement sum_measurements(std::span<const RateMeasurement> measurements, Duration window) {
  RateMeasurement total;
  for (auto next = measurements.rbegin(); next != measurements.rend() && total.duration < window;
       ++next) {
    total += *next;
  }
  return total;
}

CountedSlice estimate_slice(const RateSlice& slice, const TrafficFilter& filter) {
  return {slice.start, slice.end, slice.backlog, slice.sample.count_packets(filter),
          slice.sample.get_resolution()};
}

}  // namespace

TrafficMonitor::TrafficMonitor(EventLoop& loop, const DigestStore& store, RecorderGroup& recorders,
                               std::shared_ptr<FileSystem> rate_file_system)
    : loop_(loop),
      store_(store),
      recorders_(recorders),
      links_{make_link_traffic(wire::DIRECTION_IN), make_link_traffic(wire::DIRECTION_OUT)},
      archive_(loop, rate_file_system),
      ceilings_(loop, std::move(rate_file_system)),
      start_time_(loop.now()),
      slice_start_(start_time_) {}

TrafficMonitor::LinkTraffic TrafficMonitor::make_link_traffic(Direction direction) {
  return {RateTable(loop_.generate_random()),
          get_counter("probe_packets_total", "Packets digested.",
                      {{"direction", to_string(direction)}})};
}

void TrafficMonitor::set_protected_prefixes(std::span<const Prefix> prefixes) {
  protected_prefixes_ = make_prefix_set(to_address_ranges(prefixes));
  ceilings_.set_protected_prefixes(protected_prefixes_);
}

bool TrafficMonitor::is_quiet() const {
  return watches_.empty() && std::max(links_[0].rate, links_[1].rate) < kMaxQuietRate;
}

void TrafficMonitor::close_slice() {
  const TimePoint now = loop_.now();
  if (now - slice_start_ < kMinSliceDuration) return;
  for (const Direction direction : kDirections) add_table_slice(direction, now);
  const TimePoint slice_start = std::exchange(slice_start_, now);
  archive_.write_slices();
  ceilings_.write_if_due();

  collect_counts(
      std::erase_if(watches_, [&](const auto& entry) { return entry.second.expiry < now; }) > 0);
  for (auto& [filter, watch] : watches_) {
    for (const Direction direction : kDirections) {
      WatchedTraffic& traffic = watch.directions[direction];
      const RateSlice& slice = get_rate_table(direction).get_slices_since(slice_start).back();
      const bool is_exact = watch.start <= slice_start || !filter.pattern.is_empty();
      traffic.rate.add_slice(is_exact ? CountedSlice{std::max(slice_start, watch.start), now,
                                                     slice.backlog, traffic.open_count, 1, true}
                                      : estimate_slice(slice, filter));
      if (watch.counted_since <= slice_start) {
        std::vector<ExactCount>& counts = traffic.series_counts;
        if (counts.size() == kMaxSeriesSliceCount) counts.erase(counts.begin());
        counts.push_back({slice_start, traffic.open_count.observed_count});
      }
      std::vector<RateMeasurement>& slices = traffic.exact_slices;
      slices.push_back({std::exchange(traffic.open_count, {}), now - watch.counted_since});
      while (sum_measurements(std::span(slices).subspan(1), kSustainedWindow).duration >=
             kSustainedWindow) {
        slices.erase(slices.begin());
      }
    }
    watch.counted_since = now;
  }
}

void TrafficMonitor::add_table_slice(Direction direction, TimePoint now) {
  RateSlice slice{slice_start_, now};
  uint64_t packet_count = 0;
  recorders_.visit_recordings(direction, [&](Recording& recording) {
    slice.sample.merge(recording.rate_sampler.take_sample());
    packet_count += std::exchange(recording.new_packet_count, 0);
  });
  const double duration_s = to_seconds(now - slice_start_);
  double lost_s = 0;
  for (const CoverageGap& gap : store_.get_gaps(direction, slice_start_, now)) {
    lost_s += gap.lost_fraction * to_seconds(gap.end - gap.start);
  }
  slice.has_gap = lost_s > kMaxNegligibleLoss * duration_s;

  LinkTraffic& link = links_[direction];
  const Duration start_lag =
      std::exchange(link.input_lag, now - recorders_.get_drained_through(direction));
  if (start_lag > kMaxNegligibleLag) slice.backlog = start_lag;
  slice.has_stall = std::max(start_lag, link.input_lag) > kMaxInputLag ||
                    now - slice_start_ > kMaxLiveSliceDuration;
  link.table.add_slice(std::move(slice), protected_prefixes_.get());
  archive_.add_slice(direction, link.table.get_recent_slices(1ns).back());
  std::ranges::move(ceilings_.learn_seconds(direction, link.table),
                    std::back_inserter(link.new_seconds));
  link.packet_counter.Increment(double(packet_count));
  link.rate.pps =
      std::lerp(link.rate.pps, double(packet_count) / duration_s, std::min(2 * duration_s, 1.0));
}

void TrafficMonitor::collect_counts(bool have_watches_changed) {
  const std::shared_ptr<const FilterSet> previous = counted_filters_;
  if (have_watches_changed) {
    std::vector<TrafficFilter> filters;
    std::vector<AddressRange> destinations;
    for (const auto& [filter, watch] : watches_) {
      filters.push_back(filter);
      destinations.push_back(to_address_range(filter.destination));
    }
    ceilings_.set_watched_ranges(RangeSet(std::move(destinations)));
    counted_filters_ = filters.empty() ? nullptr : std::make_shared<FilterSet>(std::move(filters));
    get_gauge("probe_watches", "Filters that are counted exactly.").Set(double(watches_.size()));
  }
  for (const Direction direction : kDirections) {
    std::vector<std::vector<TrafficCount>> recorder_counts;
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      recorder_counts.push_back(recording.filter_counter.restart_counts(counted_filters_));
    });
    for (const std::vector<TrafficCount>& counts : recorder_counts) {
      for (size_t index = 0; index < counts.size(); ++index) {
        if (counts[index].observed_count == 0) continue;
        const auto watch = watches_.find(previous->filters[index]);
        if (watch != watches_.end())
          watch->second.directions[direction].open_count += counts[index];
      }
    }
  }
}

// The rate table has no sources or TCP fields, so a filter with a pattern starts without a history.
TrafficMonitor::Watch TrafficMonitor::make_watch(const TrafficFilter& filter) const {
  Watch watch{.start = loop_.now(), .counted_since = loop_.now()};
  if (!filter.pattern.is_empty()) return watch;
  for (const Direction direction : kDirections) {
    for (const RateSlice& slice : get_rate_table(direction).get_recent_slices(kRetentionWindow)) {
      watch.directions[direction].rate.add_slice(estimate_slice(slice, filter));
    }
  }
  return watch;
}

void TrafficMonitor::watch_filters(std::span<const TrafficFilter> filters) {
  const auto is_watched = [&](const TrafficFilter& filter) { return watches_.contains(filter); };
  if (!std::ranges::all_of(filters, is_watched) || loop_.now() - slice_start_ > kMaxReportDelay) {
    close_slice();
  }
  const size_t previous_count = watches_.size();
  for (const TrafficFilter& filter : filters) {
    auto watch = watches_.find(filter);
    if (watch == watches_.end() && watches_.size() == kMaxWatchCount) {
      static FaultCounter counter("probe_refused_watches_total",
                                  "Reports estimated because the watch table was full.");
      counter.record(loop_, "the limit of {} watches is reached; {} is not counted exactly",
                     kMaxWatchCount, filter);
      continue;
    }
    if (watch == watches_.end()) watch = watches_.emplace(filter, make_watch(filter)).first;
    watch->second.expiry = loop_.now() + kWatchLifetime;
  }
  if (watches_.size() != previous_count) collect_counts(true);
}

Duration TrafficMonitor::get_counted_time(Direction direction, TimePoint start) const {
  start = std::max(start, slice_start_ - kRetentionWindow);
  Duration total{};
  for (const RateSlice& slice : get_rate_table(direction).get_slices_since(start)) {
    if (slice.is_complete()) total += slice.end - std::max(slice.start, start);
  }
  return total;
}

wire::RateReport TrafficMonitor::report_rates(const TrafficFilter& filter, Direction direction,
                                              TimePoint reference_time,
                                              const std::optional<TimeEstimate>& onset) {
  std::optional<Watch> refused_watch;
  const auto entry = watches_.find(filter);
  Watch& watch =
      entry != watches_.end() ? entry->second : refused_watch.emplace(make_watch(filter));
  WatchedTraffic& traffic = watch.directions[direction];
  wire::RateReport report;
  traffic.rate.fill_report(reference_time, report);
  report.set_counted_ms(to_milliseconds(
      get_counted_time(direction, filter.pattern.is_empty() ? TimePoint::min() : watch.start)));
  if (const auto ceilings = ceilings_.get_table(direction).find_ceilings(filter.destination)) {
    report.set_ceiling_pps((*ceilings)[filter.vector]);
  }
  if (!filter.pattern.is_empty()) return report;

  if (onset) update_baseline(filter, get_rate_table(direction), *onset, traffic);
  const RateMeasurement sustained = sum_measurements(traffic.exact_slices, kSustainedWindow);
  report.set_sustained_packet_count(sustained.count.observed_count);
  report.set_sustained_duration_ms(to_milliseconds(sustained.duration));
  if (traffic.baseline) {
    report.set_baseline_pps(traffic.baseline->rate.pps);
    report.set_baseline_resolution_pps(traffic.baseline->resolution.pps);
    report.set_baseline_duration_ms(to_milliseconds(traffic.baseline->duration));
  }
  if (report.peak_pps() > 0) report_rise(filter, direction, report);
  return report;
}

wire::RateSeries TrafficMonitor::report_series(const TrafficFilter& filter, Direction direction,
                                               TimePoint reference_time) const {
  std::span<const ExactCount> exact_counts;
  if (const auto watch = watches_.find(filter); watch != watches_.end()) {
    exact_counts = watch->second.directions[direction].series_counts;
  }
  return encode_rate_series(get_rate_table(direction), filter, exact_counts, reference_time);
}

void TrafficMonitor::report_rise(const TrafficFilter& filter, Direction direction,
                                 wire::RateReport& report) const {
  std::vector<double> history{report.offered_pps()};
  std::ranges::copy(get_rate_table(direction).get_history(filter, slice_start_),
                    std::back_inserter(history));
  const HistoryAnalysis analysis = analyze_history(history);
  report.set_pre_onset_pps(analysis.baseline_pps);
  report.set_is_pre_onset_mixed(analysis.baseline_second_count == 1);
  if (const auto age = analysis.get_onset_age()) {
    return report.set_onset_age_ms(to_milliseconds(loop_.now() - slice_start_ + *age));
  }
  report.set_steady_s(analysis.recorded_second_count);

  const std::vector<double> earlier_history = archive_.get_earlier_history(filter, direction);
  if (earlier_history.empty()) return;
  const Duration max_peak_age =
      std::min<Duration>(std::chrono::seconds(history.size()), kBucketLifetime);
  history.insert(history.end(), earlier_history.begin(), earlier_history.end());
  const HistoryAnalysis extended = analyze_history(history, 0, max_peak_age);
  if (const auto age = extended.get_onset_age()) {
    report.set_pre_onset_pps(extended.baseline_pps);
    wire::RateReport::UndatedRise& rise = *report.mutable_undated_rise();
    rise.set_min_age_ms(to_milliseconds(loop_.now() - start_time_));
    rise.set_max_age_ms(to_milliseconds(*age + archive_.get_downtime() + 2 * kMaxOnsetError));
  } else {
    report.set_pre_onset_pps(std::max(analysis.baseline_pps, extended.baseline_pps));
    report.set_stored_steady_age_ms(to_milliseconds(loop_.now() - start_time_ +
                                                    archive_.get_downtime() +
                                                    std::chrono::seconds(earlier_history.size())));
  }
}

void TrafficMonitor::update_baseline(const TrafficFilter& filter, const RateTable& table,
                                     const TimeEstimate& onset, WatchedTraffic& traffic) const {
  if (traffic.baseline_onset &&
      std::chrono::abs(onset.time - *traffic.baseline_onset) < kOnsetTolerance + onset.error) {
    return;
  }
  // A baseline from after the onset contains the flood.
  if (traffic.baseline_end > onset.time + onset.error + kMaxOnsetError) traffic.baseline.reset();
  traffic.baseline_onset = onset.time;
  // The flood passes this link before it reaches the victim.
  const TimePoint end = onset.time - onset.error - kMaxPathDelay;
  if (const auto baseline = table.find_baseline(filter, end)) {
    traffic.baseline = baseline;
    traffic.baseline_end = end;
  }
}

}  // namespace bifrost
