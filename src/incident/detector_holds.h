// An operator's close of a flooded incident holds against the built-in detector, which reports the
// flood again every few seconds, until that flood has ended or someone else alerts again.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/clock.h"
#include "packet/traffic_filter.h"
#include "proto/event.pb.h"

namespace bifrost {

class DetectorHolds {
 public:
  explicit DetectorHolds(const Clock& clock) : clock_(clock) {}

  void apply_event(const wire::Event& event);
  // Returns the closed incident whose flood a detector's alert for `filter` reports, or null.
  // Extends that hold.
  const std::string* extend_matching_hold(const TrafficFilter& filter);
  // Removes the holds whose floods have ended. Returns the incidents that have no hold left, for
  // which the caller stores `ends_detector_hold`.
  std::vector<std::string> remove_ended_holds();
  bool is_empty() const { return holds_.empty(); }

 private:
  struct Hold {
    TrafficFilter flood;
    uint64_t close_time_us = 0;
    TimePoint report_time;
  };

  const Clock& clock_;
  std::map<std::string, std::vector<Hold>> holds_;  // By incident id.
};

}  // namespace bifrost
