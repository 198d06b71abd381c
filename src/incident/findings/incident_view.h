// The values that the API exchanges with the IncidentService.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/incident_catalog.h"
#include "common/packet_rate.h"
#include "evidence/sample_set.h"
#include "incident/findings/target_timeline.h"
#include "packet/traffic_filter.h"
#include "proto/incident.pb.h"
#include "trace/unreached.h"

namespace bifrost {

struct RatePoint {
  WallTime time;
  PacketRate offered;
  PacketRate delivered;
  bool is_offered_unknown = false;  // See wire::IncidentFindings, also for the next fields.
  bool is_delivered_unknown = false;
  PacketRate other_vectors;
  BitRate offered_bits;
  BitRate delivered_bits;
};

struct IncidentView {
  std::string id;
  std::vector<std::string> merged_ids;  // Other identifiers that refer to this incident.
  TrafficFilter filter;                 // For display: see set_displayed_vector().
  bool is_vector_pending = false;       // `filter.vector` is still to be inferred.
  WallTime opened_at;
  std::string opened_by;
  std::optional<WallTime> closed_at;
  std::string closed_by;
  bool is_closing = false;  // A close has taken effect, but this replica has not stored it yet.
  std::optional<WallTime> silenced_until;   // The end of the close's `silence_s`.
  std::optional<PacketRate> observed_rate;  // From the alert.
  std::optional<BitRate> observed_bit_rate;
  bool is_rate_automatic = true;  // No operator or alert has set the tolerated rate.
  std::vector<LinkOverride> link_overrides;
  // From the manager's [[prefixes]] settings.
  std::optional<PacketRate> capacity;
  std::optional<BitRate> link_capacity;
  std::vector<Prefix> exempt_sources;
  std::optional<LinkId> scrubber_link;

  // Only for an incident that a release before 0.4.0 measured.
  std::optional<WallTime> onset;
  std::optional<PacketRate> baseline_rate;

  // From the drivers' reports and the stored snapshots.
  std::optional<PacketRate> peak_rate;  // The highest offered rate.
  std::string driver_name;              // The replica that drives the incident, if any.
  wire::IncidentFindings findings;
  bool awaits_findings = false;  // This replica has just started, and has only the stored ones.
  std::vector<UnreachedMember> unreached;
  std::vector<RatePoint> rate_history;  // Oldest first. Empty in a list of incidents.
  TargetTimelines timelines;            // Likewise.

  bool is_open() const { return !closed_at; }
};

// The outcome of a durable change.
struct IncidentChange {
  IncidentView incident;
  bool is_new = false;    // An alert opened the incident instead of merging into an open one.
  int copy_count = 0;     // Replicas that hold the change and all earlier ones.
  WriteOutcome outcome;   // Whether a majority of the managers and enforcers hold it.
  std::string record_id;  // Of the record that an alert opened or joined.
};

// Fills the stored fields only.
IncidentView build_stored_view(const IncidentCatalog& catalog, const IncidentRecord& primary);

// An incident that stands for an alert without a vector shows its flood's vector if there is
// exactly one, and otherwise `any`. Call after `view.findings` is filled.
void set_displayed_vector(const IncidentCatalog& catalog, const IncidentRecord& primary,
                          IncidentView& view);

// For a lease of a closed incident. A refused or revoked one keeps its state.
void mark_withdrawn(wire::LeaseStatus& status);

inline constexpr size_t kThinnedRatePointCount = 120;

// Returns at most kThinnedRatePointCount points: the highest of each interval, so that pulses stay
// visible, and the last one.
std::vector<RatePoint> thin_rate_history(std::span<const RatePoint> points);

}  // namespace bifrost
