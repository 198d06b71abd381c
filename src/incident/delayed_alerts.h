// An alert can wait in the socket of a paused replica, while another replica receives a copy and an
// operator closes its incident. Such an alert precedes that close, and must not undo it.
#pragma once

#include <functional>

#include "catalog/incident_catalog.h"
#include "common/event_loop.h"

namespace bifrost {

class DelayedAlerts {
 public:
  // The references must outlive this object.
  DelayedAlerts(EventLoop& loop, const EventLog& log, const IncidentCatalog& catalog)
      : loop_(loop), log_(log), catalog_(catalog) {}

  // True if a close after `alert` may be missing from the log. A pause ends the connections.
  bool needs_history(const Alert& alert) const;
  // Runs `callback` once the log is current, or after a timeout.
  void wait_for_history(std::function<void()> callback);
  // Fails with kConflict if an operator closed a covering incident while `alert` waited, and with
  // kTimeout for a detector's alert whose packets and holds have expired.
  Result<> check_alert(const Alert& alert) const;

 private:
  Duration get_delay(const Alert& alert) const;
  void poll_history(TimePoint deadline);

  EventLoop& loop_;
  const EventLog& log_;
  const IncidentCatalog& catalog_;
  std::vector<std::function<void()>> callbacks_;
  Timer timer_;
};

}  // namespace bifrost
