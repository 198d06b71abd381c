// Turns a manager's state into webhook notifications: one for each condition that is new. It reads
// state instead of events, so a restarted manager reports what still needs attention, and every
// replica gives a condition the same identifier.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "api/json.h"
#include "incident/findings/incident_view.h"

namespace bifrost {

class NotificationTracker {
 public:
  // Most entries are undecided for a moment, until their handshakes have had time to complete.
  static constexpr Duration kUndecidedHoldTime = 3s;
  // The victim's counts show a new limit within this time.
  static constexpr Duration kOverloadHoldTime = 10s;
  // An alert that is sent to several replicas opens a duplicate at each, until their events meet.
  static constexpr Duration kOpenedHoldTime = 500ms;

  // The members report their final drop counts within this time.
  static constexpr Duration kClosedHoldTime = 2s;
  // For as long as a rejection is retried, the previous process may not have delivered a close.
  static constexpr Duration kRepeatedCloseAge = 10min;

  // Returns the number of floods in the timeline of an open incident.
  using FloodCounter = std::function<size_t(const std::string& incident_id)>;

  // Of the incidents that were closed before `start_time`, only the recent closes are reported.
  NotificationTracker(WallTime start_time, FloodCounter count_floods)
      : start_time_(start_time), count_floods_(std::move(count_floods)) {}

  // `leases` are the live ones in this member's network. Each result has "id", "event" and "text".
  std::vector<Json> find_notifications(const std::vector<IncidentView>& incidents,
                                       const std::vector<wire::LeaseStatus>& leases, TimePoint now);

  // Returns those of `closed_primaries` that find_notifications() still needs, with their history.
  std::vector<const IncidentRecord*> select_unreported_closes(
      std::vector<const IncidentRecord*> closed_primaries);

 private:
  struct Condition {
    std::string subject_id;  // Of the incident or lease. A sent condition is kept while it exists.
    TimePoint start_time;
    TimePoint last_seen_time;
    bool is_sent = false;
    std::optional<size_t> flood_number;  // Of the latest notification of a flood's condition.
    size_t return_count = 0;             // Within that flood.
    bool has_returned = false;           // After an absence that ends a flood.
  };

  // Returns true once, when the condition has lasted for `hold_time`.
  bool observe_condition(const std::string& id, const std::string& subject_id, Duration hold_time,
                         TimePoint now);
  // The same for a condition that a later flood of the incident can bring back. Returns the
  // notification's identifier, which is `key` for the first flood.
  std::optional<std::string> observe_flood_condition(const std::string& key,
                                                     const std::string& incident_id,
                                                     Duration hold_time, TimePoint now);
  void check_incident(const IncidentView& incident, TimePoint now, std::vector<Json>& output);
  void check_close(const IncidentView& incident, TimePoint now, std::vector<Json>& output);
  void check_entries(const IncidentView& incident, TimePoint now, std::vector<Json>& output);
  void check_reflections(const IncidentView& incident, TimePoint now, std::vector<Json>& output);
  void check_lease(const wire::LeaseStatus& lease, TimePoint now, std::vector<Json>& output);

  WallTime start_time_;
  FloodCounter count_floods_;
  TimePoint previous_poll_time_;
  std::map<std::string, Condition> conditions_;
  std::set<std::string> reported_closed_ids_;
};

}  // namespace bifrost
