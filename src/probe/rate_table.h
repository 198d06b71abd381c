// The last 15 minutes of one direction's traffic, as consecutive time slices that each hold a
// RateSample. Slices merge as they age: recent ones are short enough to resolve a flood that is one
// second old, and old ones cost little memory.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "common/packet_rate.h"
#include "probe/rate_sample.h"

namespace bifrost {

inline constexpr Duration kRateHistoryDuration = 15min;

// Just under a second, because timer jitter must not add a slice to one.
inline constexpr Duration kMinSecondDuration = 900ms;

struct RateMeasurement {
  TrafficCount count;
  Duration duration{};

  PacketRate get_rate() const {
    return {duration > 0s ? count.packet_count / to_seconds(duration) : 0};
  }
  RateMeasurement& operator+=(const RateMeasurement& other) {
    count += other.count;
    duration += other.duration;
    return *this;
  }
};

struct RateSlice {
  TimePoint start;
  TimePoint end;
  RateSample sample;
  bool has_gap = false;    // A large part of the traffic may be missing.
  bool has_stall = false;  // Packets may be counted in a later slice than that of their arrival.
  Duration backlog{};      // Its packets may have arrived this long before `start`.

  bool is_complete() const { return !has_gap && !has_stall; }
  RateMeasurement measure_rate(const TrafficFilter& filter) const {
    return {sample.count_packets(filter), end - start};
  }
};

struct Baseline {
  PacketRate rate;
  PacketRate resolution;  // What one sampled packet adds to `rate`.
  Duration duration{};    // The time without a gap behind `rate`.
};

class RateTable {
 public:
  explicit RateTable(uint64_t seed) : random_(seed) {}

  // `slice` starts where the last one ended. Only traffic toward `destinations` is kept, or all
  // traffic if that is null.
  void add_slice(RateSlice slice, const PrefixIndex* destinations);

  // The newest slices that together span at least `duration`, oldest first.
  std::span<const RateSlice> get_recent_slices(Duration duration) const;

  // The slices that end after `time`, oldest first.
  std::span<const RateSlice> get_slices_since(TimePoint time) const {
    return {std::ranges::upper_bound(slices_, time, {}, &RateSlice::end), slices_.end()};
  }

  // Measures less than one second, or up to 3 s but not before `onset` if packets are few.
  RateMeasurement measure_current_rate(const TrafficFilter& filter,
                                       std::optional<TimePoint> onset) const;

  // Returns the highest of the mean rates over the 1, 3 and 10 s before `end`, so that traffic that
  // began shortly before `end` counts in full. Returns nullopt if nothing was recorded before it.
  std::optional<Baseline> find_baseline(const TrafficFilter& filter, TimePoint end) const;

  // Returns the rate in each second before `end`, newest first, and -1 for one with a gap.
  std::vector<float> get_history(const TrafficFilter& filter, TimePoint end,
                                 Duration max_duration = kRateHistoryDuration) const;

 private:
  void merge_slices(TimePoint before, Duration min_duration, size_t max_entry_count);
  std::optional<Baseline> find_baseline(const TrafficFilter& filter, TimePoint end,
                                        bool includes_partial_slices) const;

  SamplingRandom random_;
  TimePoint start_time_;
  std::vector<RateSlice> slices_;  // Oldest first.
};

}  // namespace bifrost
