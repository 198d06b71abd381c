// Packets count at their arrival, so a lookup misses those that a stream delivers late. The
// sender's clock may have any offset, so a packet's delay is measured against the fastest recent
// packet. A correction of that clock resembles a delay, unless it ends at the probe's wall time.
#pragma once

#include <optional>

#include "common/clock.h"

namespace bifrost {

// A busy sender's scheduling delays some packets by this much, in addition to the mirror delay.
inline constexpr Duration kMaxSenderJitter = 250ms;

// Consecutive frames of one stream.
struct FrameTimes {
  WallTime first_capture_time;
  WallTime last_capture_time;
  TimePoint min_arrival_time;
  TimePoint max_arrival_time;
  WallTime max_arrival_wall_time;
};

class MirrorDelayTracker {
 public:
  // If the first frame arrived more than `max_delay` late, returns when it was due.
  std::optional<TimePoint> add_frames(const FrameTimes& times, Duration max_delay);

 private:
  bool track_clock_agreement(TimePoint now, Duration wall_delay, Duration max_delay);

  std::optional<TimePoint> agreement_start_;
  std::optional<WallTime> newest_capture_time_;
  // A frame with the capture time `newest_capture_time_` was due then.
  TimePoint due_time_;
};

}  // namespace bifrost
