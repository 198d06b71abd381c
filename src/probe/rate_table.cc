#include "probe/rate_table.h"

#include <algorithm>
#include <ranges>

namespace bifrost {
namespace {

constexpr size_t kMaxEntryCount = 1024;

// Slices older than `min_age` merge until they span `min_duration`.
struct Tier {
  Duration min_age;
  Duration min_duration;
  size_t max_entry_count;
};
constexpr std::array<Tier, 2> kTiers = {{{8s, 900ms, kMaxEntryCount}, {90s, 30s, 256}}};

constexpr Duration kMinCurrentWindow = 600ms;
constexpr Duration kMaxCurrentWindow = 3s;
constexpr uint64_t kSufficientPacketCount = 100;  // A standard error of 10%.

// Just under whole seconds, because timer jitter must not add a slice to a window.
constexpr std::array<Duration, 3> kBaselineWindows = {900ms, 2900ms, 9900ms};

// Longer slices hide when their rate changed.
constexpr Duration kMaxFineSliceDuration = 1500ms;

struct RatePeriod {
  TimePoint start;
  TimePoint end;
  double pps = 0;
  bool has_gap = false;
};

// A long slice in which a flood began would look like a plateau between the baseline and the flood.
// It is split into its neighbors' rates at the instant that preserves its packet count.
std::vector<RatePeriod> split_rising_periods(std::span<const RatePeriod> periods) {
  std::vector<RatePeriod> result;
  for (size_t index = 0; index < periods.size(); ++index) {
    const RatePeriod& period = periods[index];
    result.push_back(period);
    const Duration duration = period.end - period.start;
    if (index == 0 || index + 1 == periods.size() || duration <= kMaxFineSliceDuration) continue;
    const RatePeriod& before = periods[index - 1];
    const RatePeriod& after = periods[index + 1];
    if (before.has_gap || period.has_gap || after.has_gap || after.pps <= 2 * before.pps ||
        period.pps <= before.pps || period.pps >= after.pps) {
      continue;
    }
    const double fraction = (period.pps - before.pps) / (after.pps - before.pps);
    const TimePoint rise_time = period.end - from_seconds(fraction * to_seconds(duration));
    result.back() = {period.start, rise_time, before.pps};
    result.push_back({rise_time, period.end, after.pps});
  }
  return result;
}

}  // namespace

void RateTable::add_slice(RateSlice slice, const PrefixIndex* destinations) {
  const TimePoint now = slice.end;
  if (slices_.empty()) start_time_ = slice.start;
  slice.sample.compact(kMaxEntryCount, destinations, random_);
  slices_.push_back(std::move(slice));
  slices_.erase(slices_.begin(),
                std::ranges::upper_bound(slices_, now - kRateHistoryDuration, {}, &RateSlice::end));
  for (const Tier& tier : kTiers) {
    merge_slices(now - tier.min_age, tier.min_duration, tier.max_entry_count);
  }
}

void RateTable::merge_slices(TimePoint before, Duration min_duration, size_t max_entry_count) {
  // A slice is no longer than the history before it. Otherwise a flood that began soon after the
  // probe started would merge with the only seconds that show its baseline.
  const auto get_min_end = [&](const RateSlice& slice) {
    return slice.start +
           std::clamp(slice.start - start_time_, kTiers[0].min_duration, min_duration);
  };
  const auto first = std::ranges::find_if(
      slices_, [&](const RateSlice& slice) { return slice.end < get_min_end(slice); });
  if (first == slices_.end()) return;
  const auto last =
      std::ranges::lower_bound(first, slices_.end(), get_min_end(*first), {}, &RateSlice::end);
  if (last == slices_.end() || last->end > before) return;
  for (const RateSlice& slice : std::span(first + 1, last + 1)) {
    first->end = slice.end;
    first->sample.merge(slice.sample);
    first->has_gap |= slice.has_gap;
    first->has_stall |= slice.has_stall;
  }
  first->sample.compact(max_entry_count, nullptr, random_);
  slices_.erase(first + 1, last + 1);
}

std::span<const RateSlice> RateTable::get_recent_slices(Duration duration) const {
  if (slices_.empty()) return {};
  return {std::ranges::upper_bound(slices_, slices_.back().end - duration, {}, &RateSlice::end),
          slices_.end()};
}

RateMeasurement RateTable::measure_current_rate(const TrafficFilter& filter,
                                                std::optional<TimePoint> onset) const {
  RateMeasurement total;
  for (const RateSlice& slice : std::views::reverse(slices_)) {
    const bool may_extend = total.count.observed_count < kSufficientPacketCount &&
                            total.duration < kMaxCurrentWindow && onset && slice.start >= *onset;
    if (total.duration >= kMinCurrentWindow && !may_extend) break;
    total += slice.measure_rate(filter);
  }
  return total;
}

std::optional<Baseline> RateTable::find_baseline(const TrafficFilter& filter, TimePoint end) const {
  // A slice with a gap gives a lower bound on the rate, so it may raise a baseline but not lower
  // it.
  const std::optional<Baseline> complete = find_baseline(filter, end, false);
  std::optional<Baseline> partial = find_baseline(filter, end, true);
  if (partial) partial->duration = complete.value_or(Baseline{}).duration;
  return complete && complete->rate >= partial->rate ? complete : partial;
}

std::optional<Baseline> RateTable::find_baseline(const TrafficFilter& filter, TimePoint end,
                                                 bool includes_partial_slices) const {
  RateMeasurement total;
  PacketRate rate;
  double resolution = 0;
  auto slice =
      std::make_reverse_iterator(std::ranges::upper_bound(slices_, end, {}, &RateSlice::end));
  for (const Duration window : kBaselineWindows) {
    for (; slice != slices_.rend() && total.duration < window; ++slice) {
      if (slice->has_gap && (!includes_partial_slices || slice->sample.empty())) continue;
      total += slice->measure_rate(filter);
      resolution = std::max(resolution, slice->sample.get_resolution());
    }
    rate = std::max(rate, total.get_rate());
  }
  if (total.duration == 0s) return std::nullopt;
  return Baseline{rate, {resolution / to_seconds(total.duration)}, total.duration};
}

std::vector<float> RateTable::get_history(const TrafficFilter& filter, TimePoint end,
                                          Duration max_duration) const {
  if (slices_.empty() || end < slices_.front().start) return {};
  std::vector<float> history(std::min(end - slices_.front().start, max_duration) / 1s);
  std::vector<RatePeriod> periods;
  for (const RateSlice& slice : get_recent_slices(slices_.back().end - end + max_duration)) {
    periods.push_back(
        {slice.start, slice.end, slice.measure_rate(filter).get_rate().pps, slice.has_gap});
  }
  for (const RatePeriod& period : split_rising_periods(periods)) {
    const double min_age_s = std::max(to_seconds(end - period.end), 0.0);
    const double max_age_s = std::min(to_seconds(end - period.start), double(history.size()));
    for (auto index = size_t(min_age_s); double(index) < max_age_s; ++index) {
      const double overlap_s =
          std::min(max_age_s, index + 1.0) - std::max(min_age_s, double(index));
      const bool has_gap = period.has_gap || history[index] < 0;
      history[index] = has_gap ? -1 : history[index] + float(period.pps * overlap_s);
    }
  }
  return history;
}

}  // namespace bifrost
