// Publishes a manager's state as Prometheus gauges, for as long as the object lives.
#pragma once

#include "common/event_loop.h"
#include "incident/findings/incident_view.h"

namespace bifrost {

class Manager;

// Counts the entries and boundaries with a current flood that no rule matches, unless it is lifted.
size_t count_unlimited_entries(const IncidentView& incident);

class ManagerMetrics {
 public:
  explicit ManagerMetrics(Manager& manager) : manager_(manager) { update_gauges(); }
  ManagerMetrics(ManagerMetrics&&) = delete;

 private:
  void update_gauges();

  Manager& manager_;
  Timer timer_;
};

}  // namespace bifrost
