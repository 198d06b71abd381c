// Derives an incident's verdicts and desired limits from its current observations and settings.
// Samples create limits, and counts keep them. Nothing here is stored between calls.
#pragma once

#include "incident/incident_settings.h"
#include "incident/leasing/lease_controller.h"
#include "incident/sampling/history_queue.h"
#include "incident/sampling/link_counts.h"
#include "incident/sampling/sample_stream.h"

namespace bifrost {

// A limit ends this long after its flood.
inline constexpr Duration kLimitHoldTime = 65s;
// Counts of different filters can be subtracted once they cover the same time.
inline constexpr Duration kMinComparableDuration = 2s;

struct JudgedEntry {
  EntryKind kind = EntryKind::kIngress;
  Asn upstream_asn;
  Confirmation confirmation;
  wire::Verdict verdict = wire::VERDICT_UNDECIDED;
  wire::VerdictReason reason = wire::VERDICT_REASON_TOO_FEW_LABELS;
  std::optional<double> ceiling_pps;
  uint32_t suspect_count = 0;
  uint32_t normal_count = 0;
};

struct LimitPlan {
  std::map<DirectedLink, JudgedEntry> entries;
  DesiredLimits limits;
  std::set<Vector> vectors;                 // Of the flood.
  TimePoint flood_time = TimePoint::min();  // The latest sign of a flood, limited or not.
  // The victim's suspect traffic that is from no limited or legitimate entry.
  double unexplained_pps = 0;
};

struct PlanInput {
  const IncidentSettings& settings;
  std::span<SampleStream* const> streams;  // The victim's own is first.
  const LinkCounts& counts;
  const LeaseController& leases;
  FloodFigures figures;
  TimePoint now;
  std::set<LimitKey> narrowed_rules;  // These replace no host rule.
};

// The limits point to samples in `input.streams`.
LimitPlan plan_limits(const PlanInput& input);

// A wider rule is equivalent to `host_limit` if it passes at most this much of the host's
// `host_pps`. The flood may have grown since `host_limit` was set.
double get_max_equivalent_pps(const IncidentSettings& settings, const wire::Limit& host_limit,
                              double host_pps);

// Returns each filter that has a lease, with what its rules drop and the current exempt sources.
std::vector<LimitedTraffic> list_limited_traffic(const IncidentSettings& settings,
                                                 const LeaseController& leases,
                                                 const LinkCounts& counts,
                                                 std::span<const TrafficGroup> groups,
                                                 TimePoint now);

}  // namespace bifrost
