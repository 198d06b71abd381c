// Finds the closes that the event log lacks: their writer is unreachable, its disk failed, or this
// replica was restored from a backup. Every member's enforcers record each close and reject the
// orders of that identifier, so such an incident would absorb alerts and never get a limit.
#pragma once

#include <functional>
#include <map>

#include "incident/incident_supervisor.h"
#include "lease/timed_filter.h"

namespace bifrost {

// What the local member's enforcers have recorded.
struct EnforcerCloses {
  std::function<bool()> are_connected;
  std::function<bool(const std::string& id)> is_closed;
  // True if an operator closed an incident that covers `alert` after its time.
  std::function<bool(const TimedFilter& alert)> has_close_after;
};

class CloseLearner {
 public:
  // The references must outlive the learner.
  CloseLearner(const Clock& clock, const EventLog& log, const IncidentCatalog& catalog,
               const IncidentSupervisor& supervisor, EnforcerCloses enforcers)
      : clock_(clock),
        log_(log),
        catalog_(catalog),
        supervisor_(supervisor),
        enforcers_(std::move(enforcers)) {}

  // Call periodically. Returns the open records that have been closed.
  std::vector<std::string> find_missing_closes();
  // Returns the unverified primaries that a member's lease or the local enforcers show to be open.
  std::vector<const IncidentRecord*> find_open_incidents() const;
  // True if the local enforcers have recorded the close of `id` within the last `max_age`.
  bool is_recently_closed(const std::string& id, Duration max_age) const;
  // True if they have recorded it, and the last call let the close's event arrive first.
  bool awaits_close(const std::string& id) const {
    return discovery_times_.contains(id) && enforcers_.is_closed(id);
  }
  // Returns the order time of the latest repeated alert of `record` that preceded such a close.
  uint64_t find_superseded_alert_time_us(const IncidentRecord& record) const;

 private:
  // When a record was last seen to be open.
  struct OpenTimes {
    TimePoint at_enforcers = TimePoint::min();
    TimePoint at_members = TimePoint::min();  // The latest grant of a lease.
  };

  const IncidentReplica* find_driving_replica(const IncidentRecord& record) const;
  void update_open_times(const IncidentRecord& record, bool are_enforcers_connected);
  bool is_closed_at_members(const IncidentRecord& record) const;

  const Clock& clock_;
  const EventLog& log_;
  const IncidentCatalog& catalog_;
  const IncidentSupervisor& supervisor_;
  EnforcerCloses enforcers_;
  const WallTime start_time_ = clock_.wall_now();
  WallTime stale_time_ = start_time_;            // When the history may last have missed a close.
  std::map<std::string, OpenTimes> open_times_;  // By the record's id.
  std::map<std::string, TimePoint> discovery_times_;  // Of the closes that may still arrive, by id.
};

}  // namespace bifrost
