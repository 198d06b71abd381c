// Upper bounds for the times of a record's stored alerts. An order states the latest, so that a
// member can tell whether the close of a duplicate followed it.
#pragma once

#include <map>
#include <string>

#include "catalog/replica_clocks.h"

namespace bifrost {

class StoredAlertTimes {
 public:
  void add_alert(const ReplicaTime& time, bool is_local, const Clock& clock);
  // Lowers the bounds of the alerts whose writers are in `clocks`.
  void apply_clocks(const ReplicaClocks& clocks);
  // With `assumes_bounded_skew`, a clock that was never measured is within the allowed skew.
  TimePoint get_upper_bound(bool assumes_bounded_skew) const;

 private:
  struct RemoteAlert {
    ReplicaTime time;
    TimePoint bound;
    TimePoint assumed_bound;
  };

  TimePoint settled_bound_ = TimePoint::min();
  std::map<std::string, RemoteAlert> unmeasured_alerts_;  // The latest of each writer.
};

}  // namespace bifrost
