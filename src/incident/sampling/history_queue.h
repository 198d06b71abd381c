// The intervals of the victim's retained samples that must be traced: those from before the driver
// started or from a time when it could not measure, and those that an unreached member has missed.
#pragma once

#include <deque>

#include "common/clock.h"

namespace bifrost {

inline constexpr Duration kHistoryStep = 5s;
// Older samples are not traced, and create no limit.
inline constexpr Duration kMaxFloodSampleAge = 55s;

class HistoryQueue {
 public:
  // Intervals last kHistoryStep, and one of them ends at `origin_time`.
  explicit HistoryQueue(TimePoint origin_time) : origin_time_(origin_time) {}

  // Appends the intervals that overlap (`start_time`, `end_time`), newest first. Those that are
  // already queued keep their position, so that repeated calls starve none.
  void add_range(TimePoint start_time, TimePoint end_time);
  // Makes the interval that was taken last the first one again.
  void repeat_last_interval() { end_times_.push_front(last_end_time_); }
  void remove_expired(TimePoint now);

  bool overlaps_range(TimePoint start_time, TimePoint end_time) const;
  bool is_empty() const { return end_times_.empty(); }
  // Removes the first interval, or the oldest if it would expire before its turn, and returns its
  // end. The queue must not be empty.
  TimePoint take_end_time(TimePoint now);

 private:
  TimePoint origin_time_;
  TimePoint last_end_time_;
  std::deque<TimePoint> end_times_;
};

}  // namespace bifrost
