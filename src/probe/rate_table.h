// The last minute of one direction's traffic, as consecutive time slices that each hold a
// RateSample. Recent slices are short enough to resolve a flood that has just begun; older ones
// merge into seconds.
#pragma once

#include <algorithm>
#include <vector>

#include "common/clock.h"
#include "probe/rate_sample.h"

namespace bifrost {

// Just under a second, because timer jitter must not add a slice to one.
inline constexpr Duration kMinSecondDuration = 900ms;

struct RateSlice {
  TimePoint start;
  TimePoint end;
  RateSample sample;
  bool is_complete = true;           // It has neither a large gap nor a stall.
  Duration backlog{};                // Its packets may have arrived this long before `start`.
  RequestCounts max_request_counts;  // Not updated when slices merge.
  Duration end_lag{};                // An overloaded input had not read this long before `end`.
};

// Returns the time in which the packets of consecutive slices arrived, given the first one's
// `backlog` and the last one's `end_lag`. The lags are too coarse to shorten it below half a
// second.
inline Duration compute_arrival_time(Duration duration, Duration backlog, Duration end_lag) {
  return std::max(duration + backlog - end_lag, std::min<Duration>(duration, 1s) / 2);
}

class RateTable {
 public:
  explicit RateTable(uint64_t seed) : random_(seed) {}

  // `slice` starts where the last one ended. Only traffic toward `destinations` is kept, or all
  // traffic if that is null.
  void add_slice(RateSlice slice, const PrefixIndex* destinations);

  // The slices that end after `time`, oldest first.
  std::span<const RateSlice> get_slices_since(TimePoint time) const {
    return {std::ranges::upper_bound(slices_, time, {}, &RateSlice::end), slices_.end()};
  }
  // The newest slices that together span at least `duration`, oldest first.
  std::span<const RateSlice> get_recent_slices(Duration duration) const {
    if (slices_.empty()) return {};
    return get_slices_since(slices_.back().end - duration);
  }

 private:
  void merge_oldest_second(TimePoint before);

  SamplingRandom random_;
  std::vector<RateSlice> slices_;  // Oldest first.
};

}  // namespace bifrost
