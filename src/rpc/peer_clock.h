// Estimates a peer's monotonic clock from heartbeats, without assuming symmetric delays.
//
// No message arrives before it was sent, so each heartbeat from the peer gives a lower bound on the
// offset, and each echo of a local one gives an upper bound. The estimate is the middle of the
// tightest pair of bounds, each loosened by the drift possible since it was measured. Queueing only
// yields loose bounds, which are ignored.
#pragma once

#include <optional>

#include "common/transport.h"
#include "proto/connection.pb.h"

namespace bifrost {

class PeerClock {
 public:
  wire::Heartbeat make_heartbeat(TimePoint now, WallTime wall_now) const;

  // Returns true when `heartbeat` echoes a newer local heartbeat than any before it, which shows
  // that both directions work.
  Result<bool> add_heartbeat(const wire::Heartbeat& heartbeat, TimePoint now);

  bool has_estimate() const { return last_echoed_time_.has_value(); }
  Duration get_round_trip() const { return round_trip_; }
  // Requires has_estimate(). Does not set is_responsive.
  PeerStatus get_estimate(TimePoint now, WallTime wall_now) const;

 private:
  struct OffsetRange {
    Duration lower{};
    Duration upper{};
  };

  OffsetRange get_range(TimePoint now) const;
  void intersect_range(const OffsetRange& measured, TimePoint now);

  std::optional<wire::Heartbeat::Echo> echo_;
  std::optional<TimePoint> last_echoed_time_;
  OffsetRange range_;
  TimePoint range_time_;
  Duration excess_drift_{};  // By how much the last measurement contradicted the earlier ones.
  Duration round_trip_{};
  Duration latest_round_trip_{};
  // The peer's wall clock minus its monotonic clock, which a step of the local clock leaves valid.
  Duration peer_epoch_{};
};

}  // namespace bifrost
