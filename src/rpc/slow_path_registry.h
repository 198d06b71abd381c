// What the connections of one UDP port know together about slow links. They usually share the slow
// link, and once some have filled it, no burst of the others passes that would measure it.
#pragma once

#include "common/clock.h"

namespace bifrost {

class SlowPathRegistry {
 public:
  // `capacity_bps` is a peer's measurement, and 0 for a fast path.
  void record_capacity(uint32_t capacity_bps, TimePoint now);
  // For a path without a measurement: the latest slow one's, unless a fast one shows that the slow
  // link is not this host's. Otherwise 0.
  uint32_t get_default_capacity_bps(TimePoint now) const;

  // Counts a connection that sends on a slow path, and returns the recent number of those.
  // `counted_time` belongs to that connection.
  size_t count_sender(TimePoint& counted_time, TimePoint now);

 private:
  uint32_t slow_capacity_bps_ = 0;
  TimePoint slow_time_ = TimePoint::min();
  TimePoint fast_time_ = TimePoint::min();
  TimePoint period_start_ = TimePoint::min();
  size_t sender_count_ = 0;  // Since `period_start_`.
  size_t previous_sender_count_ = 0;
};

}  // namespace bifrost
