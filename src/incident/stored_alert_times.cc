#include "incident/stored_alert_times.h"

#include <algorithm>

#include "common/protocol_limits.h"

namespace bifrost {

void StoredAlertTimes::add_alert(const ReplicaTime& time, bool is_local, const Clock& clock) {
  const Duration max_skew = is_local ? kMaxClockSkew : 2 * kMaxClockSkew;
  const TimePoint assumed_bound =
      clock.now() - std::max<Duration>(clock.wall_now() - time.time - max_skew, 0s);
  if (is_local) {
    settled_bound_ = std::max(settled_bound_, assumed_bound);
    return;
  }
  // Another replica's wall clock may be wrong, so only the arrival is a certain bound.
  RemoteAlert& alert =
      unmeasured_alerts_.try_emplace(time.clock.replica_name(), time, clock.now(), assumed_bound)
          .first->second;
  alert = {{std::max(alert.time.time, time.time), time.clock},
           clock.now(),
           std::max(alert.assumed_bound, assumed_bound)};
}

void StoredAlertTimes::apply_clocks(const ReplicaClocks& clocks) {
  std::erase_if(unmeasured_alerts_, [&](const auto& entry) {
    const auto& [writer_name, alert] = entry;
    if (!clocks.has_replica(writer_name)) return false;
    const std::optional<TimeEstimate> estimate = clocks.to_local_time(alert.time);
    settled_bound_ =
        std::max(settled_bound_,
                 estimate ? std::min(alert.bound, estimate->time + estimate->error) : alert.bound);
    return true;
  });
}

TimePoint StoredAlertTimes::get_upper_bound(bool assumes_bounded_skew) const {
  TimePoint bound = settled_bound_;
  for (const auto& [writer_name, alert] : unmeasured_alerts_) {
    bound = std::max(bound, assumes_bounded_skew ? alert.assumed_bound : alert.bound);
  }
  return bound;
}

}  // namespace bifrost
