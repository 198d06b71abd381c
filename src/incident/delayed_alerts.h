// An alert can wait in the socket of a paused replica, while another replica receives a copy and an
// operator closes its incident. Such an alert precedes that close, and must not undo it.
// Likewise, a rate or override that has waited must not replace a later one.
#pragma once

#include <functional>

#include "catalog/incident_catalog.h"
#include "common/event_loop.h"
#include "incident/batch_runner.h"

namespace bifrost {

inline constexpr size_t kMaxWaitingAlertCount = 16'384;

class DelayedAlerts {
 public:
  // The references must outlive this object.
  DelayedAlerts(EventLoop& loop, const EventLog& log, const IncidentCatalog& catalog,
                BatchRunner& runner)
      : loop_(loop), log_(log), catalog_(catalog), runner_(runner) {}

  // True if a change after `arrival_time` may be missing from the log. A pause ends the
  // connections.
  bool needs_history(std::optional<TimePoint> arrival_time) const;
  // Runs `callback` once the log is current, or after a timeout.
  void wait_for_history(std::function<void()> callback);
  // Fails with kConflict if an operator closed a covering incident while `alert` waited, and with
  // kTimeout for a detector's alert whose packets and holds have expired.
  Result<> check_alert(const Alert& alert) const;
  // True if an update set the rate of a covering incident while `alert` waited, or another alert
  // set that of `joined`, which may be null. A repeated notification dates from its `start_time`.
  bool has_later_rate(const Alert& alert, const IncidentRecord* joined) const;
  // Call before appending `change`. This replica's own rates are ordered by their arrival.
  void record_arrival(const wire::IncidentEvent& change, std::optional<TimePoint> arrival_time);
  // Call after the catalog has applied `event`. `is_local`: this replica wrote it.
  void apply_event(const wire::Event& event, bool is_local);
  // Fails with kConflict if the incident of `change` was closed, or its rate or the same link's
  // override was set, after `arrival_time`.
  Result<> check_change(const wire::IncidentEvent& change,
                        std::optional<TimePoint> arrival_time) const;
  Duration get_delay(std::optional<TimePoint> arrival_time) const;

 private:
  bool is_within_delay(WallTime time, Duration delay) const;
  bool is_within_delay(EventRank order, Duration delay) const;
  bool has_later_rate(const IncidentRecord& record, bool is_alert_rate,
                      TimePoint arrival_time) const;
  void poll_history(TimePoint deadline);

  EventLoop& loop_;
  const EventLog& log_;
  const IncidentCatalog& catalog_;
  BatchRunner& runner_;
  BatchRunner::Batch callbacks_;
  std::set<uint64_t> local_writer_ids_;
  // Of the latest rate that this replica accepted, by record identifier and `is_alert_rate`.
  std::map<std::pair<std::string, bool>, TimePoint> rate_arrival_times_;
  Timer timer_;
};

}  // namespace bifrost
