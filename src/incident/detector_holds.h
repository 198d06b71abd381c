// An operator's close silences the built-in detector, which reports a flood again every few
// seconds: for the close's `silence_s`, and until the floods of the incident have ended. An alert
// from another source ends both. The probes pass the holds on to replicas that lack their
// registers.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/transport.h"
#include "incident/incident_replica.h"
#include "incident/incident_store.h"
#include "packet/flood_report.h"
#include "trace/probe_client.h"

namespace bifrost {

class DetectorHolds {
 public:
  // The references must outlive the holds.
  DetectorHolds(const Clock& clock, Transport& transport, const ProbeClient& probes,
                IncidentStore& store);

  // Adds the floods of `target` that may still last to the held ones of `closed`. `replica` may be
  // null.
  void add_held_floods(const IncidentRecord& target, const IncidentReplica* replica,
                       wire::IncidentEvent::Closed& closed) const;
  // `entry` is null for a deleted register.
  void apply_register(const std::string& key, const TargetEntry* entry);
  // Returns the closed incident that silences a detector's `alert`. Adds the holds that `alert`
  // carries, and extends the matching ones.
  std::optional<std::string> extend_matching_hold(const Alert& alert);
  // True if only the detector opened `record`, at a replica that lacked a silence against it.
  bool forbids_record(const IncidentRecord& record) const;
  // Call periodically. Removes the silences that have ended, and tells the probes.
  void update_holds();
  bool is_empty() const { return holds_.empty(); }

 private:
  // One closed flood. Its timeout runs on this process's clock.
  struct Hold {
    uint64_t close_time_us = 0;
    TimePoint report_time;
    TimePoint silence_start_time = report_time;  // While its detector was connected.
    std::string detector_name;  // The actor of the latest report; empty before the first.
    bool is_shared = false;     // False if it may have ended without this replica's knowledge.
  };
  using HoldKey = std::pair<TrafficFilter, std::string>;  // The flood and the incident's id.

  void add_reported_holds(const Alert& alert);
  void end_alerted_silences();
  void remove_expired_holds();
  void send_changed_holds();
  wire::Envelope encode_holds(const std::function<bool(const HoldKey&)>& is_selected) const;
  bool is_held(const FloodReport& report) const;
  // Returns the timed silence that applies to `report` at `time`, or null.
  const TargetEntry* find_timed_silence(const FloodReport& report, WallTime time) const;
  // Without a name, any detector counts.
  bool is_detector_connected(const std::string& name) const;

  const Clock& clock_;
  const TimePoint start_time_ = clock_.now();
  Transport& transport_;
  const ProbeClient& probes_;
  IncidentStore& store_;
  const TargetTable& targets_ = store_.get_catalog().get_target_table();
  std::map<HoldKey, Hold> holds_;
  std::map<std::string, HoldKey> holds_by_register_;  // By the key of a `flood_silence`.
  std::map<HoldKey, TimePoint> end_times_;  // Of the holds that an alert has ended recently.
  std::set<HoldKey> unsent_keys_;
  bool has_unchecked_change_ = false;  // An alert may be newer than a silence.
};

}  // namespace bifrost
