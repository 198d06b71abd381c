#include "probe/filter_rate.h"

#include <ranges>
#include <utility>

#include "common/bit_rate.h"
#include "common/protocol_limits.h"

namespace bifrost {
namespace {

// A slow filter needs more than a second's packets for its mean TTL.
constexpr Duration kMeanTtlWindow = 3s;
// An overloaded input's last counts give its rate while it lags by up to this much.
constexpr Duration kMaxRetainedLag = 5s;
// After the slice in which a silence ends.
constexpr Duration kBacklogDrainTime = 750ms;
// Mirrored packets arrive in bursts, so the count of a shorter time gives no rate.
constexpr double kMinOfferedSeconds = 0.2;
constexpr size_t kUsualSliceCount = 14;  // In kMeanTtlWindow.

// Consecutive slices that end with the newest one.
struct SliceSum {
  TrafficCount count;
  double variance = 0;
  Duration duration{};
  Duration backlog{};
  Duration end_lag{};
  bool is_exact = true;

  void add_earlier_slice(const CountedSlice& slice) {
    if (duration == 0s) end_lag = slice.end_lag;
    count += slice.count;
    variance += slice.count.packet_count * (slice.resolution - 1) + slice.count.field_variance;
    duration += slice.end - slice.start;
    backlog = slice.backlog;
    is_exact &= slice.is_exact;
  }
  double get_arrival_seconds() const {
    return to_seconds(compute_arrival_time(duration, backlog, end_lag));
  }
  // A starved reader may need several seconds for one second's packets.
  bool spans_second() const {
    return std::min(duration, duration + backlog - end_lag) >= kMinSecondDuration;
  }
  // A shorter time has no more packets than the second that contains it.
  double get_min_peak_pps() const {
    return compute_min_count(count.packet_count, variance) /
           (spans_second() ? get_arrival_seconds() : std::max(get_arrival_seconds(), 1.0));
  }
};

}  // namespace

void FilterRate::discount_backlog(CountedSlice& slice) {
  TrafficCount& count = slice.count;
  if (count.packet_count == 0) {
    // The growing lag of an overloaded input is no silence. The arrival time accounts for it.
    const Duration added_lag = std::max<Duration>(slice.end_lag - slice.backlog, 0s);
    silent_time_ += slice.end - slice.start - added_lag;
    return;
  }
  if (const Duration silence = std::exchange(silent_time_, {}); silence >= kMinSecondDuration) {
    backlog_end_ = slice.end + kBacklogDrainTime;
    backlog_fraction_ = to_seconds(silence) / to_seconds(silence + 1s);
    max_backlog_count_ = max_normal_pps_ * to_seconds(silence);
    earlier_peak_pps_ = peaks_.empty() ? 0 : peaks_.front().pps;
    max_surplus_count_ = earlier_peak_pps_ * to_seconds(silence + 1s);
  }
  if (slice.start >= backlog_end_) return;
  // A flood's backlog differs from its next pulse only by exceeding the earlier rate.
  const double surplus_count =
      count.packet_count - earlier_peak_pps_ * to_seconds(slice.end - slice.start);
  const double late_count =
      std::min(count.packet_count * backlog_fraction_,
               std::max(max_backlog_count_, std::min(surplus_count, max_surplus_count_)));
  max_backlog_count_ = std::max(0.0, max_backlog_count_ - late_count);
  max_surplus_count_ -= late_count;
  const double kept_fraction = 1 - late_count / count.packet_count;
  count.ttl_sum *= kept_fraction;
  count.byte_count *= kept_fraction;
  count.field_variance *= kept_fraction * kept_fraction;
  count.packet_count -= late_count;
}

Duration FilterRate::get_window(Duration end_lag) {
  return kMeanTtlWindow + std::clamp<Duration>(end_lag, 0s, kMaxRetainedLag);
}

void FilterRate::skip_slice(CountedSlice slice) {
  discount_backlog(slice);
  slices_.clear();
}

void FilterRate::add_slice(CountedSlice slice) {
  if (slice.count.packet_count > 0) last_packet_end_ = slice.end;
  discount_backlog(slice);
  const TimePoint window_start = slice.end - get_window(slice.end_lag);
  slices_.erase(slices_.begin(), std::ranges::find_if(slices_, [&](const CountedSlice& old) {
                  return old.end > window_start;
                }));
  if (slices_.capacity() == 0) slices_.reserve(kUsualSliceCount);
  slices_.push_back(slice);
  SliceSum sum;
  double pps = 0;
  for (const CountedSlice& earlier : std::views::reverse(slices_)) {
    if (is_idle()) break;
    sum.add_earlier_slice(earlier);
    pps = std::max(pps, sum.get_min_peak_pps());
    if (sum.spans_second()) break;
  }
  std::erase_if(peaks_, [&](const Peak& peak) {
    return peak.pps <= pps || peak.end <= slice.end - kRetentionWindow;
  });
  if (pps > 0) peaks_.push_back({slice.end, pps});
}

void FilterRate::fill_report(TimePoint reference_time, wire::RateReport& report) const {
  SliceSum second;
  SliceSum watched;
  TrafficCount total;
  for (const CountedSlice& slice : std::views::reverse(slices_)) {
    if (slice.is_exact) watched.add_earlier_slice(slice);
    if (!second.spans_second()) second.add_earlier_slice(slice);
    // An estimated slice has the TTLs of single packets.
    if (slice.is_exact || !second.is_exact || total.packet_count == 0) total += slice.count;
  }
  if (second.duration > 0s) {
    const double seconds = std::max(second.get_arrival_seconds(), kMinOfferedSeconds);
    report.set_offered_pps(second.count.packet_count / seconds);
    report.set_offered_bps(kBitsPerByte * second.count.byte_count / seconds);
    report.set_observed_packet_count(second.count.observed_count);
    report.set_is_exact(second.is_exact);
    report.set_mean_ttl(total.ttl_sum / std::max(total.packet_count, 1.0));
  }
  if (!second.is_exact && watched.get_arrival_seconds() >= kMinOfferedSeconds)
    report.set_watched_pps(watched.count.packet_count / watched.get_arrival_seconds());
  if (peaks_.empty()) return;
  report.set_peak_pps(peaks_.front().pps);
  report.set_peak_age_ms(
      to_milliseconds(std::max<Duration>(reference_time - peaks_.front().end, 0s)));
}

}  // namespace bifrost
