// Runs a VectorWatcher for each incident that this replica drives for an alert without a vector,
// and requests a sibling incident for each vector that the watcher reports.
#pragma once

#include "incident/incident_supervisor.h"
#include "incident/vector_watcher.h"

namespace bifrost {

class SiblingOpener {
 public:
  // If the handler opens no incident, the alert is repeated while its flood lasts.
  using AlertHandler = std::function<void(const Alert&)>;

  SiblingOpener(EventLoop& loop, ProbeClient& probes, const IncidentCatalog& catalog,
                const IncidentSupervisor& supervisor, AlertHandler on_alert)
      : loop_(loop),
        probes_(probes),
        catalog_(catalog),
        supervisor_(supervisor),
        on_alert_(std::move(on_alert)) {}

  // Call after IncidentSupervisor::update_replicas(). No sibling is opened while `is_catching_up`,
  // because its parent may have been closed.
  void update_watchers(bool is_catching_up);
  // True if a sibling of `incident` has a limit, or an entry that flooded within `max_age`.
  bool has_active_sibling(const IncidentRecord& incident, Duration max_age) const;

 private:
  // Returns null unless `id` is an open primary that needs a watcher on this replica.
  const IncidentDriver* find_watched_driver(const std::string& id) const;
  void open_sibling(const std::string& parent_id, Vector vector);

  EventLoop& loop_;
  ProbeClient& probes_;
  const IncidentCatalog& catalog_;
  const IncidentSupervisor& supervisor_;
  AlertHandler on_alert_;
  bool is_catching_up_ = false;
  std::map<std::string, VectorWatcher> watchers_;  // By incident id.
};

}  // namespace bifrost
