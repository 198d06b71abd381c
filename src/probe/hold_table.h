// The floods that an operator has closed. The detector attaches them to its alerts, so that a close
// also holds at a manager replica whose event log lacks it.
#pragma once

#include <map>
#include <string>

#include "packet/flood_report.h"
#include "proto/probe.pb.h"

namespace bifrost {

class HoldTable {
 public:
  explicit HoldTable(const Clock& clock) : clock_(clock) {}

  // Ignores an invalid hold. An ended hold stays ended.
  void add_holds(const wire::DetectorHolds& message);
  void remove_expired_holds();
  // Returns the floods of the holds that have not ended.
  std::set<TrafficFilter> list_held_floods() const;
  // Extends the holds whose floods `report` may include, and adds them to `alert`.
  void attach_holds(const FloodReport& report, wire::FloodAlert& alert);

 private:
  struct Entry {
    wire::DetectorHold hold;
    TimePoint report_time;
  };

  const Clock& clock_;
  std::map<std::pair<TrafficFilter, std::string>, Entry> entries_;  // By flood and incident id.
};

}  // namespace bifrost
