// An operator's close of a flooded incident holds against the built-in detector, which reports the
// flood again every few seconds, until that flood has ended or someone else alerts again. The
// holds come from the event log, and from the probes, which pass them on between the replicas.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/incident_catalog.h"
#include "common/clock.h"
#include "common/transport.h"
#include "incident/incident_replica.h"
#include "packet/flood_report.h"
#include "proto/event.pb.h"
#include "trace/probe_client.h"

namespace bifrost {

class DetectorHolds {
 public:
  // The references must outlive the holds.
  DetectorHolds(const Clock& clock, Transport& transport, const ProbeClient& probes);

  // Adds the floods of `target` that may still last to the held ones of `closed`. `replica` may be
  // null.
  void add_held_floods(const IncidentRecord& target, const IncidentReplica* replica,
                       wire::IncidentEvent::Closed& closed) const;
  void apply_event(const wire::Event& event);
  // Returns the closed incident whose flood a detector's `alert` reports, or null.
  // Adds the holds that `alert` carries, and extends the matching ones.
  const std::string* extend_matching_hold(const Alert& alert);
  // True if only the detector opened `record`, at a replica that lacked a hold against it.
  bool forbids_record(const IncidentRecord& record) const;
  // Removes the holds whose floods have ended. Returns the changes that the caller must store.
  std::vector<wire::IncidentEvent> remove_ended_holds();
  void send_changed_holds();
  bool is_empty() const { return holds_.empty(); }

 private:
  struct Hold {
    TrafficFilter flood;
    uint64_t close_time_us = 0;
    TimePoint report_time;
    TimePoint silence_start_time = report_time;  // While its detector was connected.
    std::string detector_name;  // The actor of the latest report; empty before the first.
    bool is_shared = false;     // False if it may have ended without this replica's knowledge.
  };
  using HoldKey = std::pair<std::string, TrafficFilter>;  // The incident's id and the flood.

  Hold& find_or_add_hold(const HoldKey& key, uint64_t close_time_us, Duration flood_age = 0s);
  void add_reported_holds(const Alert& alert);
  void end_hold(const HoldKey& key);
  wire::Envelope encode_holds(const std::function<bool(const HoldKey&)>& is_selected) const;
  NodeId get_probe_node(const Link& link) const;
  bool is_held(const FloodReport& report) const;
  // Without a name, any detector counts.
  bool is_detector_connected(const std::string& name) const;

  const Clock& clock_;
  const TimePoint start_time_ = clock_.now();
  Transport& transport_;
  const ProbeClient& probes_;
  std::map<std::string, std::vector<Hold>> holds_;  // By incident id.
  std::map<HoldKey, TimePoint> end_times_;  // Of the holds that an alert has ended recently.
  std::set<HoldKey> unsent_keys_;
};

}  // namespace bifrost
