// Keeps what runs on this replica in line with the stored incidents: an IncidentReplica for each
// target, and the withdrawal of each closed incident's leases.
#pragma once

#include <map>
#include <memory>

#include "catalog/incident_catalog.h"
#include "catalog/prefix_settings.h"
#include "catalog/settings_version_tracker.h"
#include "common/event_log.h"
#include "incident/findings/findings_recorder.h"
#include "incident/findings/merged_view_cache.h"
#include "incident/incident_closer.h"
#include "incident/incident_replica.h"
#include "incident/target_settings_builder.h"

namespace bifrost {

// An alert shows a flood for this long. One host of a flooded prefix may receive too few packets
// for its own driver to find a flood.
inline constexpr Duration kAlertValidity = 10s;

class IncidentSupervisor {
 public:
  // `on_findings` runs when the findings of a local driver or of a closed incident have changed.
  IncidentSupervisor(const DriverEnvironment& environment, Transport& transport,
                     const EventLog& log, const IncidentCatalog& catalog,
                     SettingsVersionTracker& settings_versions, std::function<void()> on_findings);

  void set_prefix_settings(std::vector<PrefixSettings> entries,
                           wire::VerdictPolicy verdict_policy) {
    settings_builder_.set_prefix_settings(std::move(entries), verdict_policy);
  }
  const std::vector<PrefixSettings>& get_prefix_settings() const {
    return settings_builder_.get_prefix_settings();
  }

  // Call periodically, and after the catalog or a connection to a replica changed.
  void update_replicas();
  // Returns the findings that are to be stored. Call before each update_replicas().
  std::vector<wire::IncidentEvent> collect_snapshots() {
    return findings_recorder_.collect_snapshots(replicas_);
  }
  bool has_final_counts() const { return findings_recorder_.has_final_counts(); }
  // Starts to drive a target that this replica has just opened.
  void start_driving(const IncidentRecord& incident);
  // `operator_close_time` is present if this process accepted the close from an operator.
  void withdraw_limits(const IncidentRecord& closed_record,
                       std::optional<TimePoint> operator_close_time);

  // True if every target is steady, so that update_replicas() is needed less often.
  bool is_steady() const;
  // True if there are other replicas, but none responds and nor does any node to the driver of
  // `id`.
  bool is_isolated(const std::string& id) const;
  // True if the driver of the target `incident` finds a flood now, or an alert has just reported
  // one.
  bool is_flooded(const IncidentRecord& incident) const;
  // True if the driver of the target `incident` has found neither a flood nor a lease, and no alert
  // is recent.
  bool is_idle(const IncidentRecord& incident) const;
  // Returns for how long no record of `primary` has had an alert, a flood or a limit. Absent if a
  // target has no healthy driver, or if another replica drives the first one and so decides.
  std::optional<Duration> find_idle_duration(const IncidentRecord& primary) const;
  // True if the open `primary` predates this process, which has just started and has not yet had a
  // driver's findings.
  bool awaits_findings(const IncidentRecord& primary) const;
  // Adds the findings of all records of `primary` to its stored `view`. Without history, those of
  // a large incident may be from MergedViewCache.
  void fill_view(const IncidentRecord& primary, IncidentView& view, bool includes_history) const;
  IncidentReplica& get_replica(const std::string& id);
  // Returns null if this process knows no findings of the incident.
  const IncidentReplica* find_replica(const std::string& id) const;
  // Sends no query or order for the incident until the replicas have met or an alert is accepted.
  void suspend_refused_incident(const std::string& id) { suspended_ids_.insert(id); }
  void resume_incident(const std::string& id) { suspended_ids_.erase(id); }

 private:
  void mark_findings_unknown(const IncidentRecord& primary, IncidentView& view) const;
  void merge_findings(std::span<const IncidentRecord* const> records, IncidentView& view,
                      bool includes_history) const;
  IncidentSettings build_settings(const IncidentRecord& incident) const;
  std::optional<TimePoint> find_latest_alert_time(const IncidentRecord& incident) const;
  DriverCallbacks build_callbacks(const std::string& id);
  void handle_message(const NodeId& sender, wire::IncidentSync& message);
  void transfer_merged_drivers();
  void remove_unused_replicas();
  void drain_retired_driver(const IncidentRecord& record, IncidentReplica& replica);

  DriverEnvironment environment_;
  EventLoop& loop_;
  Transport& transport_;
  const EventLog& log_;
  const IncidentCatalog& catalog_;
  SettingsVersionTracker& settings_versions_;
  std::function<void()> on_findings_;
  ReplicaSet replica_set_;
  IncidentCloser closer_;
  FindingsRecorder findings_recorder_{loop_, catalog_};
  mutable MergedViewCache view_cache_{loop_};
  std::set<std::string> suspended_ids_;
  std::map<std::string, TimePoint>
      retirement_times_;  // Of the retired records with a local driver.
  const TimePoint creation_time_ = loop_.now();
  TimePoint last_isolation_time_;
  TimePoint reconnection_deadline_;
  // Bounds the alerts that no IncidentReplica has recorded, such as another replica's.
  TimePoint default_alert_time_ = loop_.now();
  std::map<std::string, std::unique_ptr<IncidentReplica>> replicas_;
  TargetSettingsBuilder settings_builder_{loop_, catalog_, replicas_};
};

}  // namespace bifrost
