// The stored part of an incident, as its driver needs it. Times are on the local monotonic clock.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "common/packet_rate.h"
#include "evidence/flood_test.h"
#include "packet/traffic_filter.h"
#include "proto/incident_event.pb.h"

namespace bifrost {

// An interval in which another incident's limits may have hidden a flood from the victim.
struct EarlierFlood {
  TimePoint onset;
  TimePoint end;
};

struct IncidentSettings {
  std::string id;
  TrafficFilter filter;
  bool is_vector_pending = false;
  std::set<std::string> merged_ids;
  std::optional<PacketRate> observed_rate;
  std::optional<PacketRate> tolerated_rate;
  // The flood had an onset before its vector was inferred, so steady traffic of that vector is not
  // the flood, even at `observed_rate`.
  bool is_flood_dated = false;
  // A stored profile has no onset, because the wall clock may have been stepped since.
  std::optional<FloodProfile> profile;
  std::optional<TimePoint> stored_onset;     // Valid only if a probe's history agrees with it.
  std::vector<EarlierFlood> earlier_floods;  // Empty if there is a profile.
  // An upper bound. Absent while another replica responds, because that one sends its closes.
  std::optional<TimePoint> latest_alert_time;
  std::vector<wire::IncidentEvent::LinkOverride> link_overrides;  // At most one per directed link.
  // From the manager's settings for the longest prefix that contains the destination.
  std::optional<PacketRate> capacity;
  std::vector<Prefix> exempt_sources;  // Sorted, disjoint, and of the destination's family.
};

}  // namespace bifrost
