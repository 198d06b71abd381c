// Checks stored incidents against the members' answers. Every member's enforcers reject the orders
// of a closed identifier, so an incident whose close this member has lost, as by restoring every
// disk from a backup, would absorb alerts and never get a limit.
#pragma once

#include <map>

#include "incident/incident_supervisor.h"

namespace bifrost {

class IdentifierVerifier {
 public:
  // The references must outlive the verifier.
  IdentifierVerifier(const Clock& clock, const EventLog& log, const IncidentCatalog& catalog,
                     const IncidentSupervisor& supervisor)
      : clock_(clock), log_(log), catalog_(catalog), supervisor_(supervisor) {}

  // Call periodically. Returns the open records that the members know to be closed.
  std::vector<std::string> find_closed_ids();
  // Returns the unverified primaries that have a lease, or that have no rejected order although
  // the local enforcers, which would have sent their closes, are connected.
  std::vector<const IncidentRecord*> find_open_incidents(bool are_enforcers_connected) const;
  // True if `alert`, which joined `record`, may have followed such a close.
  bool may_follow_close(const TargetEntry& alert, const IncidentRecord& record) const;

 private:
  const IncidentReplica* find_driving_replica(const IncidentRecord& record) const;
  bool is_closed_at_members(const IncidentRecord& record);

  const Clock& clock_;
  const EventLog& log_;
  const IncidentCatalog& catalog_;
  const IncidentSupervisor& supervisor_;
  const WallTime start_time_ = clock_.wall_now();
  WallTime stale_time_ = start_time_;             // When the history may last have missed a close.
  std::map<std::string, TimePoint> grant_times_;  // Of each record's latest lease, by id.
  std::map<std::string, TimePoint> rejection_times_;  // Of the first rejected order, by id.
};

}  // namespace bifrost
