#include "probe/traffic_monitor.h"

#include <ranges>

#include "common/fault_counter.h"
#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr Duration kMinSliceDuration = 20ms;
// A report includes the packets of all but this much time.
constexpr Duration kMaxReportDelay = 250ms;
// Closing a slice and changing the counted filters take time linear in the number of watches. With
// more than this many, new watches share both, at the cost of up to kMaxReportDelay.
constexpr size_t kMaxEagerWatchCount = 16;
// The watches of a probe's other links mostly have no flood, and the rate table estimates them
// well. Their start waits this long per existing watch, which bounds the time spent on updates.
constexpr Duration kUpdateDelayPerWatch = 5ms;
constexpr Duration kMaxUpdateDelay = 2s;
// A loop that has not been idle for this long updates as if the link had many watches.
constexpr Duration kMinSaturatedDuration = 250ms;
constexpr Duration kMaxNegligibleLag = 100ms;
// Beyond these, the probe or its input has stalled.
constexpr Duration kMaxLiveSliceDuration = 2s;
constexpr Duration kMaxInputLag = 300ms;
constexpr PacketRate kMaxQuietRate{500};
constexpr double kMaxNegligibleLoss = 0.1;
// A ceiling is twice the earlier peak, which a steady rate exceeds by less than a fifth.
constexpr double kMaxSteadyCeilingFraction = 0.6;
constexpr Duration kFreezeCheckInterval = 5s;
// For each requester.
constexpr double kTableScansPerSecond = 512;
constexpr double kTableScanBurst = 2 * TrafficMonitor::kMaxWatchCount;

CountedSlice estimate_slice(const RateSlice& slice, const TrafficFilter& filter) {
  return {slice.start,
          slice.end,
          slice.backlog,
          slice.sample.count_packets(filter),
          slice.sample.get_resolution(),
          false,
          slice.end_lag};
}

// The sum over all links of the probe.
prometheus::Gauge& get_watch_gauge() {
  return get_gauge("probe_watches", "Filters that are counted exactly.");
}

double count_filters(const std::shared_ptr<const FilterSet>& set) {
  return set ? double(set->filters.size()) : 0;
}

}  // namespace

TrafficMonitor::TrafficMonitor(EventLoop& loop, const DigestStore& store, RecorderGroup& recorders,
                               const std::shared_ptr<FileSystem>& rate_file_system)
    : loop_(loop),
      store_(store),
      recorders_(recorders),
      links_{make_link_traffic(wire::DIRECTION_IN), make_link_traffic(wire::DIRECTION_OUT)},
      ceilings_(loop, rate_file_system),
      slice_start_(loop.now()) {}

TrafficMonitor::~TrafficMonitor() {
  get_watch_gauge().Decrement(count_filters(counted_filters_));
}

TrafficMonitor::LinkTraffic TrafficMonitor::make_link_traffic(Direction direction) {
  return {
      RateTable(loop_.generate_random()),
      get_counter("probe_packets_total", "Packets digested.",
                  {{"direction", to_string(direction)}}),
      get_counter("probe_bytes_total", "Bytes of the digested IP packets, estimated from a sample.",
                  {{"direction", to_string(direction)}})};
}

void TrafficMonitor::set_protected_prefixes(std::shared_ptr<const PrefixIndex> prefixes) {
  protected_prefixes_ = std::move(prefixes);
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
  ceilings_.write_if_due();

  for (const Direction direction : kDirections)
    links_[direction].counted_time = get_counted_time(direction, TimePoint::min());

  if (check_watch_deadlines(now) || is_filter_update_due(now)) update_counted_filters();
  std::erase_if(active_watches_, [&](WatchMap::iterator entry) {
    entry->second.is_active = close_watch_slice(entry->first, slice_start, entry->second);
    return !entry->second.is_active;
  });
  watch_slice_end_ = now;
}

bool TrafficMonitor::close_watch_slice(const TrafficFilter& filter, TimePoint slice_start,
                                       Watch& watch) {
  if (watch.start >= slice_start_ && !filter.pattern.is_empty()) return true;
  const bool is_exact = watch.start <= slice_start || !filter.pattern.is_empty();
  bool is_active = watch.start > slice_start_;
  for (const Direction direction : kDirections) {
    WatchedTraffic& traffic = watch.directions[direction];
    const RateSlice& slice = get_rate_table(direction).get_slices_since(slice_start).back();
    add_watch_slice(direction,
                    is_exact
                        ? CountedSlice{std::max(slice_start, watch.start), slice_start_,
                                       slice.backlog, traffic.open_count, 1, true, slice.end_lag}
                        : estimate_slice(slice, filter),
                    watch);
    traffic.open_count = {};
    is_active |= !traffic.rate.is_idle();
  }
  return is_active;
}

void TrafficMonitor::add_watch_slice(Direction direction, const CountedSlice& slice,
                                     Watch& watch) const {
  WatchedTraffic& traffic = watch.directions[direction];
  if (slice.count.packet_count == 0 && traffic.rate.is_idle()) return;
  add_empty_slices(direction, watch.start, slice.start, traffic);
  traffic.rate.add_slice(slice);
  traffic.rate_end = slice.end;
}

void TrafficMonitor::add_empty_slices(Direction direction, TimePoint exact_start, TimePoint end,
                                      WatchedTraffic& traffic) const {
  if (traffic.rate_end >= end) return;
  const RateTable& table = get_rate_table(direction);
  const std::span<const RateSlice> slices{table.get_slices_since(traffic.rate_end).begin(),
                                          table.get_slices_since(end).begin()};
  for (const RateSlice& slice : slices) {
    const TimePoint start = std::exchange(traffic.rate_end, slice.end);
    const CountedSlice empty{start,        slice.end, slice.backlog, {}, 1, exact_start <= start,
                             slice.end_lag};
    slice.end <= slices.back().end - FilterRate::get_window(slices.back().end_lag)
        ? traffic.rate.skip_slice(empty)
        : traffic.rate.add_slice(empty);
  }
}

void TrafficMonitor::activate_watch(WatchMap::iterator watch) {
  if (!std::exchange(watch->second.is_active, true)) active_watches_.push_back(watch);
}

bool TrafficMonitor::check_watch_deadlines(TimePoint now) {
  if (now < min_watch_deadline_) return false;
  const auto is_expired = [&](const auto& entry) { return entry.second.expiry < now; };
  std::erase_if(active_watches_, [&](WatchMap::iterator entry) { return is_expired(*entry); });
  const bool has_expired_watch = std::erase_if(watches_, is_expired) > 0;
  const bool has_ended_freeze = end_freezes();
  min_watch_deadline_ = TimePoint::max();
  for (const Watch& watch : watches_ | std::views::values) {
    min_watch_deadline_ =
        std::min({min_watch_deadline_, watch.expiry, watch.freeze_end.value_or(watch.expiry)});
  }
  return has_expired_watch || has_ended_freeze;
}

// The queries also cease while the victim's managers are away, and its flood must not be learned
// then.
bool TrafficMonitor::end_freezes() {
  const TimePoint now = loop_.now();
  bool has_ended = false;
  for (auto& [filter, watch] : watches_) {
    if (!watch.freeze_end || *watch.freeze_end > now) continue;
    // Only a whole vector has an earlier peak.
    const bool is_whole_vector = filter == TrafficFilter{filter.destination, filter.vector};
    const auto shows_rise = [&, &watched = filter](Direction direction) {
      const wire::RateReport report = report_rates(watched, direction, now);
      return report.peak_pps() >
             (is_whole_vector ? kMaxSteadyCeilingFraction * report.ceiling_pps() : 0);
    };
    if (std::ranges::any_of(kDirections, shows_rise)) {
      watch.freeze_end = now + kFreezeCheckInterval;
    } else {
      watch.freeze_end.reset();
      has_ended = true;
    }
  }
  return has_ended;
}

void TrafficMonitor::add_table_slice(Direction direction, TimePoint now) {
  RateSlice slice{slice_start_, now};
  uint64_t packet_count = 0;
  const TimePoint drained_through = recorders_.get_drained_through(direction);
  TimePoint counted_through = TimePoint::max();
  std::vector<std::vector<TrafficCount>> watch_counts;
  HostCeilings& host_ceilings = ceilings_.get_host_ceilings(direction);
  std::vector<HostCounts> host_counts;
  // One visit takes all counts with their time, because an overloaded input adds them in steps.
  recorders_.visit_recordings(direction, [&](Recording& recording) {
    watch_counts.push_back(recording.filter_counter.restart_counts(counted_filters_));
    counted_through =
        std::min(counted_through, recording.counted_through.value_or(drained_through));
    slice.sample.merge(recording.rate_sampler.take_sample());
    packet_count += std::exchange(recording.new_packet_count, 0);
    if (host_ceilings.is_active())
      host_counts.push_back(recording.host_counter.take_counts(now - slice_start_));
  });
  if (host_ceilings.is_active()) host_ceilings.add_counts(host_counts, slice_start_, now);
  add_watch_counts(direction, counted_filters_.get(), watch_counts);
  double byte_count = 0;
  for (const RateEntry& entry : slice.sample.get_entries()) byte_count += entry.get_byte_count();
  const double duration_s = to_seconds(now - slice_start_);
  double lost_s = 0;
  for (const CoverageGap& gap : store_.get_gaps(direction, slice_start_, now)) {
    lost_s += gap.lost_fraction * to_seconds(gap.end - gap.start);
  }

  LinkTraffic& link = links_[direction];
  // An overloaded input never catches up, so its backlog alone would understate every rate.
  const bool is_overloaded = recorders_.get_lost_fraction(direction) > 0;
  const bool has_counted_time = is_overloaded && counted_through != TimePoint::max();
  const Duration start_lag =
      std::exchange(link.input_lag, now - (has_counted_time ? counted_through : drained_through));
  if (start_lag > kMaxNegligibleLag || is_overloaded) slice.backlog = start_lag;
  if (is_overloaded) slice.end_lag = link.input_lag;
  slice.is_complete = lost_s <= kMaxNegligibleLoss * duration_s &&
                      std::max(start_lag, link.input_lag) <= kMaxInputLag &&
                      now - slice_start_ <= kMaxLiveSliceDuration;
  link.table.add_slice(std::move(slice), protected_prefixes_.get());
  std::ranges::move(ceilings_.learn_seconds(direction, link.table),
                    std::back_inserter(link.new_seconds));
  if (const auto end = ceilings_.get_learning_end(direction)) {
    link.learning_timer = loop_.schedule(std::max<Duration>(*end - now, 0s), [this] {
      recorders_.synchronize_inputs();
      close_slice();
    });
  }
  if (host_counts.empty() && host_ceilings.is_active()) {
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      recording.host_counter.take_counts(now - slice_start_);
    });
  }
  link.packet_counter.Increment(double(packet_count));
  link.byte_counter.Increment(byte_count);
  const double weight = std::min(2 * duration_s, 1.0);
  link.rate.pps = std::lerp(link.rate.pps, double(packet_count) / duration_s, weight);
  link.bit_rate.bps = std::lerp(link.bit_rate.bps, kBitsPerByte * byte_count / duration_s, weight);
}

bool TrafficMonitor::is_filter_update_due(TimePoint now) const {
  if (!has_pending_watches_) return false;
  const Duration delay =
      loop_.get_busy_duration() >= kMinSaturatedDuration
          ? kMaxUpdateDelay
          : std::min(kUpdateDelayPerWatch * std::ssize(watches_), kMaxUpdateDelay);
  if (delay <= kMaxReportDelay || now - filter_update_time_ >= delay) return true;
  return std::ranges::any_of(active_watches_, [&](WatchMap::iterator entry) {
    const auto may_be_flood = [&](const WatchedTraffic& traffic) {
      wire::RateReport report;
      traffic.rate.fill_report(now, report);
      return report.offered_pps() >= kCeilingMarginPps;
    };
    const auto& [filter, watch] = *entry;
    return watch.start == TimePoint::max() &&
           (!filter.pattern.is_empty() || std::ranges::any_of(watch.directions, may_be_flood));
  });
}

std::set<Prefix> TrafficMonitor::list_active_destinations() const {
  std::set<Prefix> destinations;
  for (const WatchMap::iterator watch : active_watches_)
    destinations.insert(watch->first.destination);
  return destinations;
}

void TrafficMonitor::update_counted_filters() {
  filter_update_time_ = loop_.now();
  const std::shared_ptr<const FilterSet> previous = counted_filters_;
  std::vector<TrafficFilter> filters;
  filters.reserve(watches_.size());
  std::vector<TrafficFilter> frozen_filters;
  has_pending_watches_ = false;
  for (auto& [filter, watch] : watches_) {
    if (watch.start == TimePoint::max()) {
      watch.start = loop_.now();
      for (WatchedTraffic& traffic : watch.directions)
        if (!filter.pattern.is_empty()) traffic.rate_end = watch.start;
    }
    filters.push_back(filter);
    if (watch.freeze_end) frozen_filters.push_back(filter);
  }
  ceilings_.set_watched_filters(filters, frozen_filters);
  counted_filters_ = filters.empty() ? nullptr : std::make_shared<FilterSet>(std::move(filters));
  get_watch_gauge().Increment(double(watches_.size()) - count_filters(previous));
  for (const Direction direction : kDirections) {
    std::vector<std::vector<TrafficCount>> watch_counts;
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      watch_counts.push_back(recording.filter_counter.restart_counts(counted_filters_));
    });
    add_watch_counts(direction, previous.get(), watch_counts);
  }
}

void TrafficMonitor::add_watch_counts(Direction direction, const FilterSet* filters,
                                      std::span<const std::vector<TrafficCount>> recorder_counts) {
  for (const std::vector<TrafficCount>& counts : recorder_counts) {
    for (size_t index = 0; index < counts.size(); ++index) {
      if (counts[index].observed_count == 0) continue;
      const auto watch = watches_.find(filters->filters[index]);
      if (watch == watches_.end()) continue;
      watch->second.directions[direction].open_count += counts[index];
      activate_watch(watch);
    }
  }
}

// The rate table has no sources or TCP fields, so a filter with a pattern starts without a history.
TrafficMonitor::Watch TrafficMonitor::make_watch(const TrafficFilter& filter) const {
  Watch watch{.start = loop_.now()};
  for (WatchedTraffic& traffic : watch.directions) traffic.rate_end = TimePoint::max();
  if (!filter.pattern.is_empty()) return watch;
  // A ceiling says nothing about whether a narrower filter normally has traffic.
  const bool is_whole_vector = filter == TrafficFilter{filter.destination, filter.vector};
  for (const Direction direction : kDirections) {
    const auto ceilings = ceilings_.get_table(direction).find_ceilings(filter.destination);
    if (is_whole_vector && ceilings && (*ceilings)[filter.vector] > kCeilingMarginPps) {
      watch.directions[direction].rate = FilterRate((*ceilings)[filter.vector]);
    }
    const auto slices = get_rate_table(direction).get_recent_slices(kRetentionWindow);
    WatchedTraffic& traffic = watch.directions[direction];
    traffic.rate_end = slices.empty() ? slice_start_ : slices.front().start;
    for (const RateSlice& slice : slices) __builtin_prefetch(slice.sample.get_entries().data());
    for (const RateSlice& slice : slices) {
      if (slice.sample.empty() && traffic.rate.is_idle()) continue;
      add_watch_slice(direction, estimate_slice(slice, filter), watch);
    }
  }
  return watch;
}

Result<> TrafficMonitor::admit_filters(std::span<const TrafficFilter> filters, Asn requester) {
  const TimePoint now = loop_.now();
  for (const TrafficFilter& filter : filters) {
    if (watches_.contains(filter)) continue;
    TokenBucket& budget = scan_budgets_.try_emplace(requester, kTableScanBurst, now).first->second;
    if (!budget.take_token(kTableScansPerSecond, now)) {
      return make_error(ErrorCode::kBusy, "{} exceeds {} filters without a watch per second",
                        requester, kTableScansPerSecond);
    }
  }
  return {};
}

bool TrafficMonitor::evict_watch_for(Asn requester) {
  std::map<Asn, size_t> counts = {{requester, 1}};
  for (const auto& [filter, watch] : watches_) ++counts[watch.requester];
  const auto largest =
      *std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
  if (largest.second <= counts[requester]) return false;
  const auto evicted = std::ranges::min_element(watches_, {}, [&](const auto& entry) {
    return entry.second.requester == largest.first ? entry.second.expiry : TimePoint::max();
  });
  std::erase(active_watches_, evicted);
  watches_.erase(evicted);
  return true;
}

bool TrafficMonitor::has_traffic_or_watch(std::span<const TrafficFilter> filters) {
  if (std::ranges::any_of(filters, [&](const auto& filter) { return watches_.contains(filter); }))
    return true;
  if (loop_.now() - slice_start_ > kMaxReportDelay) close_slice();
  std::set<Prefix> destinations;
  for (const TrafficFilter& filter : filters) destinations.insert(filter.destination);
  for (const LinkTraffic& link : links_) {
    for (const RateSlice& slice :
         std::views::reverse(link.table.get_recent_slices(kRetentionWindow))) {
      for (const Prefix& destination : destinations) {
        if (!slice.sample.find_entries(destination).empty()) return true;
      }
    }
  }
  return false;
}

void TrafficMonitor::watch_filters(std::span<const TrafficFilter> filters, Asn requester) {
  const auto is_watched = [&](const TrafficFilter& filter) { return watches_.contains(filter); };
  const bool is_eager =
      watches_.size() <= kMaxEagerWatchCount && loop_.get_busy_duration() < kMinSaturatedDuration;
  if ((is_eager && !std::ranges::all_of(filters, is_watched)) ||
      loop_.now() - slice_start_ > kMaxReportDelay) {
    close_slice();
  }
  bool has_new_freeze = false;
  for (const TrafficFilter& filter : filters) {
    auto watch = watches_.find(filter);
    if (watch == watches_.end() && watches_.size() == kMaxWatchCount &&
        !evict_watch_for(requester)) {
      static FaultCounter counter("probe_refused_watches_total",
                                  "Reports estimated because the watch table was full.");
      counter.record(loop_, "the limit of {} watches is reached; {} is not counted exactly",
                     kMaxWatchCount, filter);
      continue;
    }
    if (watch == watches_.end()) {
      watch = watches_.emplace(filter, make_watch(filter)).first;
      watch->second.requester = requester;
      watch->second.start = TimePoint::max();
      activate_watch(watch);
    }
    has_new_freeze |= !std::exchange(watch->second.freeze_end, loop_.now() + kMinFreezeDuration);
    watch->second.expiry = loop_.now() + kWatchLifetime;
    min_watch_deadline_ = std::min(min_watch_deadline_, *watch->second.freeze_end);
  }
  has_pending_watches_ |= has_new_freeze;
  if (has_pending_watches_ && is_eager) update_counted_filters();
}

Duration TrafficMonitor::get_counted_time(Direction direction, TimePoint start) const {
  start = std::max(start, slice_start_ - kRetentionWindow);
  Duration total{};
  for (const RateSlice& slice : get_rate_table(direction).get_slices_since(start)) {
    if (slice.is_complete) total += slice.end - std::max(slice.start, start);
  }
  return total;
}

wire::RateReport TrafficMonitor::report_rates(const TrafficFilter& filter, Direction direction,
                                              TimePoint reference_time) const {
  std::optional<Watch> refused_watch;
  const auto entry = watches_.find(filter);
  const Watch& watch =
      entry != watches_.end() ? entry->second : refused_watch.emplace(make_watch(filter));
  wire::RateReport report;
  if (const WatchedTraffic& traffic = watch.directions[direction]; traffic.rate.is_idle()) {
    WatchedTraffic current = traffic;
    // The earlier slices only lengthen its silence, which no report shows.
    current.rate_end = std::max(
        current.rate_end, watch_slice_end_ - FilterRate::get_window(links_[direction].input_lag));
    add_empty_slices(direction, watch.start, watch_slice_end_, current);
    current.rate.fill_report(reference_time, report);
  } else {
    traffic.rate.fill_report(reference_time, report);
  }
  report.set_counted_ms(to_milliseconds(filter.pattern.is_empty()
                                            ? links_[direction].counted_time
                                            : get_counted_time(direction, watch.start)));
  // An estimated rate has the sampling error that only the table's ceilings allow for.
  if (const auto ceilings =
          report.is_exact() ? ceilings_.find_precise_ceilings(direction, filter.destination)
                            : ceilings_.get_table(direction).find_ceilings(filter.destination)) {
    report.set_ceiling_pps((*ceilings)[filter.vector]);
    report.set_min_ceiling_pps(std::ranges::min(*ceilings));
  }
  return report;
}

}  // namespace bifrost
