// A report of a flood, from an operator, an external detector or a probe.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/packet_rate.h"
#include "packet/traffic_filter.h"
#include "proto/incident_event.pb.h"
#include "proto/probe.pb.h"

namespace bifrost {

// The actor of the built-in detector's alerts is this and the probe's link.
inline constexpr const char* kDetectorActorPrefix = "detector:";

inline bool is_detector(const std::string& actor) {
  return actor.starts_with(kDetectorActorPrefix);
}

struct Alert {
  TrafficFilter filter;
  bool infers_vector = false;         // The alert names no vector; `filter.vector` is VECTOR_ANY.
  std::vector<int> dominant_vectors;  // From the detector: see wire::FloodAlert.
  std::vector<wire::DetectorHold> holds;  // Likewise. Not stored.
  std::optional<PacketRate> observed_rate;
  std::optional<PacketRate> tolerated_rate;
  std::string actor;                      // The token name or the component, for the audit log.
  std::optional<TimePoint> arrival_time;  // At this host; by default, the current time. Not stored.
  std::optional<WallTime> start_time;     // Alertmanager's `startsAt`. Not stored.
  // Present if the alert had joined an incident that was closed.
  std::optional<wire::IncidentEvent::Succession> succession;
};

}  // namespace bifrost
