// Runs the handshake trackers of both directions on the event loop, and answers from them.
#pragma once

#include <array>

#include "probe/handshake_tracker.h"
#include "probe/recorder_group.h"

namespace bifrost {

struct HandshakeRates {
  double answered_pps = 0;
  double completed_pps = 0;
  double peak_answered_pps = 0;
  Duration known_time{};
};

class HandshakeMonitor {
 public:
  HandshakeMonitor(EventLoop& loop, const DigestStore& store, RecorderGroup& recorders,
                   Duration max_mirror_delay, Duration retention);

  // Null `servers` stop the tracking.
  void set_servers(const std::shared_ptr<const PrefixIndex>& servers);

  // Processes what the recorders hold. Call after synchronize_inputs(), at least once a second.
  void update_trackers();

  // `direction` is that of the SYNs.
  HandshakeTracker& get_tracker(Direction direction) { return trackers_[direction]; }
  const HandshakeTracker& get_tracker(Direction direction) const { return trackers_[direction]; }
  // The means cover (start, end], and the peak the retention window. `answered_pps` is of the
  // filter's SYNs, and the others are of its whole destination.
  HandshakeRates measure_rates(const TrafficFilter& filter, Direction direction, TimePoint start,
                               TimePoint end) const;

 private:
  EventLoop& loop_;
  const DigestStore& store_;
  RecorderGroup& recorders_;
  SegmentHash hash_;
  std::array<HandshakeTracker, 2> trackers_;  // Indexed by Direction.
  bool is_tracking_ = false;
  TimePoint update_time_;
};

}  // namespace bifrost
