// Traffic changes quickly as floods start and limits take effect, so two figures can be compared
// only if they describe the same time. A probe therefore reports its packet counts by time slice,
// and a rate is read from them for the interval in question.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "evidence/rate_estimate.h"
#include "proto/probe.pb.h"

namespace bifrost {

struct TimeInterval {
  TimePoint start;
  TimePoint end;

  Duration get_duration() const { return end - start; }
};

// Returns the shortest intervals before and after `interval` that give a usable rate.
std::array<TimeInterval, 2> get_adjacent_intervals(const TimeInterval& interval);

class RateSeries {
 public:
  RateSeries() = default;
  // Accepts any `report`. Its ages count back from `reference_time`.
  RateSeries(const wire::RateReport& report, TimePoint reference_time);

  // These return nullopt unless the probe recorded all of the time that they need.
  std::optional<RateEstimate> measure_mean_rate(const TimeInterval& interval) const;
  // The lowest of the mean rates before, in and after `interval`. Unlike the mean, it includes no
  // traffic that started or stopped within `interval`.
  std::optional<RateEstimate> measure_sustained_rate(const TimeInterval& interval) const;

 private:
  struct Slice : TimeInterval {
    double packet_count = 0;  // Negative if unknown.
  };

  std::vector<Slice> slices_;  // Consecutive, newest first.
  double observed_fraction_ = 0;
};

}  // namespace bifrost
