// Finds the times in which an input may have been stalled at its mirror, from the arrival times of
// its packets. An idle link looks the same, so these times are no coverage gaps.
#pragma once

#include <boost/circular_buffer.hpp>
#include <vector>

#include "common/clock.h"
#include "common/protocol_limits.h"

namespace bifrost {

struct Silence {
  TimePoint start;
  TimePoint end;
};

class SilenceTracker {
 public:
  void add_packets(size_t packet_count, TimePoint now);
  // Returns the latest unusual silences that ended with a backlog, and one that lasts until `now`
  // unless it exceeds StallDetector::kMaxStallDuration. Oldest first.
  std::vector<Silence> list_silences(TimePoint now) const;

 private:
  static constexpr size_t kArrivalCount = 16;

  // Batches that were read in quick succession.
  struct Arrival {
    TimePoint time;
    double packet_count = 0;
  };

  bool is_unusual_silence(TimePoint end) const;

  boost::circular_buffer<Arrival> arrivals_{kArrivalCount};
  boost::circular_buffer<Silence> stalls_{kMaxSilenceCount - 1};
  Silence last_silence_;
  double missing_backlog_count_ = 0;  // The further packets that make `last_silence_` a stall.
};

}  // namespace bifrost
