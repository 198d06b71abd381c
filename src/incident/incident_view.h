// The values that the API exchanges with the IncidentService.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/packet_rate.h"
#include "evidence/sample_set.h"
#include "packet/traffic_filter.h"
#include "proto/incident.pb.h"
#include "trace/unreached.h"

namespace bifrost {

struct Alert {
  TrafficFilter filter;
  bool infers_vector = false;  // The alert names no vector; `filter.vector` is VECTOR_ANY.
  std::optional<PacketRate> observed_rate;
  std::optional<PacketRate> tolerated_rate;
  std::string actor;      // The token name or the component, for the audit log.
  std::string parent_id;  // Set only by the service, to open a sibling of that incident.
};

struct RatePoint {
  WallTime time;
  PacketRate offered;
  PacketRate delivered;
};

struct IncidentView {
  std::string id;
  std::vector<std::string> merged_ids;  // Other identifiers that refer to this incident.
  TrafficFilter filter;
  bool is_vector_pending = false;  // `filter.vector` is still to be inferred.
  WallTime opened_at;
  std::string opened_by;
  std::optional<WallTime> closed_at;
  std::string closed_by;
  std::optional<PacketRate> observed_rate;  // From the alert.

  // Measured at the victim; absent until a flood is observed there.
  std::optional<WallTime> onset;
  std::optional<PacketRate> baseline_rate;
  std::optional<PacketRate> peak_rate;

  // The remaining fields are not stored, except for a closed incident's final findings.
  std::string driver_name;  // The replica that drives the incident, if any.
  wire::IncidentFindings findings;
  std::vector<UnreachedMember> unreached;
  std::vector<RatePoint> rate_history;  // Oldest first. Empty in a list of incidents.

  bool is_open() const { return !closed_at; }
  // Adds the findings, unreached members and rate history of another vector of the same flood.
  void add_sibling(const IncidentView& sibling);
};

// The outcome of a durable change.
struct IncidentChange {
  IncidentView incident;
  bool is_new = false;  // An alert opened the incident instead of merging into an open one.
  int copy_count = 0;   // Replicas that hold the change; 0 if there was nothing new to store.
};

}  // namespace bifrost
