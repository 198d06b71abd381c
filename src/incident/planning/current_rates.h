// The offered and delivered rates that an incident shows. No decision reads them.
#pragma once

#include "incident/planning/plan_input.h"
#include "incident/sampling/measurement.h"

namespace bifrost {

struct RateSources {
  const TrafficFilter& filter;
  const LinkCounts& counts;
  const LeaseSet& leases;
  const SampleStream& stream;  // The victim's own.
  const Measurement& victim;
  bool has_local_gap = false;  // The victim's own member is unreached.
  double flood_pps = 0;
  TimePoint now;
};

// `findings` must have its entries and vectors.
void add_current_rates(const RateSources& sources, wire::IncidentFindings& findings);

// For an incident that is shown with the only vector of its flood.
void subtract_other_vectors(wire::IncidentFindings& findings);

}  // namespace bifrost
