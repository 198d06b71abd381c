// A report of a flood, from an operator, an external detector or a probe.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/access_scope.h"
#include "common/bit_rate.h"
#include "common/packet_rate.h"
#include "common/register_store.h"
#include "packet/traffic_filter.h"
#include "proto/incident_event.pb.h"
#include "proto/probe.pb.h"

namespace bifrost {

// The actor of the events that no operator or detector caused.
inline constexpr const char* kSystemActor = "bifrost";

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
  std::optional<BitRate> observed_bit_rate;
  std::optional<PacketRate> tolerated_rate;
  std::string actor;  // The token name or the component, for the audit log.
  // From If-Match, or the arrival time of a delayed alert. Absent: it follows every known change.
  std::optional<Version> version;
  bool is_from_webhook = false;
  bool is_scoped = false;                    // A scoped token sent it.
  std::shared_ptr<const AccessScope> scope;  // Of that token. Not stored.
};

std::optional<Alert> decode_alert(const wire::IncidentEvent::Opened& message,
                                  const std::string& actor);
wire::IncidentEvent::Opened encode_alert(const Alert& alert);

// Hashes the `content` and `version` of a request, so that each of its copies gets the same result.
std::string derive_identifier(std::string_view content, Version version);

// The identifier of the record that an alert opens. Every copy of the alert gets the same one.
std::string derive_incident_id(const TrafficFilter& filter, Version version);

}  // namespace bifrost
