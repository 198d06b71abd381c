// An operator's close of a flooded incident holds against the built-in detector, which reports the
// flood again every few seconds, until that flood has ended or someone else alerts again.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/incident_catalog.h"
#include "common/clock.h"
#include "common/transport.h"
#include "packet/traffic_filter.h"
#include "proto/event.pb.h"
#include "trace/probe_client.h"

namespace bifrost {

// Adds the floods that `findings` show toward `destination` to the held ones of `closed`.
void add_held_floods(const Prefix& destination, const wire::IncidentFindings& findings,
                     wire::IncidentEvent::Closed& closed);

class DetectorHolds {
 public:
  // The references must outlive the holds.
  DetectorHolds(const Clock& clock, const Transport& transport, const ProbeClient& probes)
      : clock_(clock), transport_(transport), probes_(probes) {}

  void apply_event(const wire::Event& event);
  // Returns the closed incident whose flood a detector's `alert` reports, or null.
  // Extends that hold.
  const std::string* extend_matching_hold(const Alert& alert);
  // True if only the detector opened `record`, at a replica that lacked a hold against it.
  bool forbids_record(const IncidentRecord& record) const;
  // Removes the holds whose floods have ended. Returns the incidents that have no hold left, for
  // which the caller stores `ends_detector_hold`.
  std::vector<std::string> remove_ended_holds();
  bool is_empty() const { return holds_.empty(); }

 private:
  struct Hold {
    TrafficFilter flood;
    uint64_t close_time_us = 0;
    TimePoint report_time;
    TimePoint silence_start_time = report_time;  // While its detector was connected.
    std::string detector_name;  // The actor of the latest report; empty before the first.
  };

  // True if the vector of `report`, or each of its dominant ones, has a hold.
  bool is_held(const Alert& report) const;
  // Without a name, any detector counts.
  bool is_detector_connected(const std::string& name) const;

  const Clock& clock_;
  const Transport& transport_;
  const ProbeClient& probes_;
  std::map<std::string, std::vector<Hold>> holds_;  // By incident id.
};

}  // namespace bifrost
