// Runs the watchers of each incident that stands for an alert without a vector, and requests a
// sibling incident for each vector that they report.
#pragma once

#include "incident/alliance_vector_watcher.h"
#include "incident/incident_supervisor.h"
#include "incident/vector_watcher.h"

namespace bifrost {

class SiblingOpener {
 public:
  // Gets the sibling's alert and first offered samples. If it opens no incident, the alert is
  // repeated while its flood lasts.
  using AlertHandler = std::function<void(const Alert&, const SampleSet&)>;

  SiblingOpener(const DriverEnvironment& environment, const IncidentCatalog& catalog,
                const IncidentSupervisor& supervisor, AlertHandler on_alert)
      : environment_(environment),
        catalog_(catalog),
        supervisor_(supervisor),
        on_alert_(std::move(on_alert)) {}

  // Call after IncidentSupervisor::update_replicas(). Only the driver's replica polls the probes.
  void update_watchers();
  // Looks for further vectors in offered samples, unless the victim's probes see all its traffic.
  void check_samples(const IncidentRecord& incident, const SampleSet& samples);
  // True if a sibling of `incident` has a limit, or an entry that flooded within `max_age`.
  bool has_active_sibling(const IncidentRecord& incident, Duration max_age) const;

 private:
  AllianceVectorWatcher& get_alliance_watcher(const IncidentRecord& incident);
  void check_undated_vector(const std::string& id, Vector vector);
  bool is_watched(const std::string& id) const;
  const IncidentDriver* find_driver(const std::string& id) const;
  TimePoint find_onset(const IncidentRecord& incident) const;
  VectorWatcher::Settings build_settings(const IncidentRecord& incident) const;
  double get_peak_pps(const IncidentRecord& incident) const;
  void open_sibling(const std::string& parent_id, Vector vector, const SampleSet& samples);

  DriverEnvironment environment_;
  const IncidentCatalog& catalog_;
  const IncidentSupervisor& supervisor_;
  AlertHandler on_alert_;
  // Both by incident id.
  std::map<std::string, VectorWatcher> probe_watchers_;
  std::map<std::string, AllianceVectorWatcher> alliance_watchers_;
};

}  // namespace bifrost
