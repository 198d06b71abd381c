// Derives an incident's verdicts and desired limits from its current observations and settings.
// Each stage is a pure function of values, so nothing is stored between calls.
#pragma once

#include "incident/planning/limit_states.h"
#include "incident/planning/overload.h"

namespace bifrost {

struct LimitPlan {
  std::map<DirectedLink, EntryVerdict> entries;
  DesiredLimits limits;
  std::set<Vector> vectors;                 // Of the flood.
  TimePoint flood_time = TimePoint::min();  // The latest sign of a flood, limited or not.
  // The victim's suspect traffic that is from no limited or legitimate entry.
  double unexplained_pps = 0;
  Proposals proposals;
  LimitStates limit_states;
  Overload overload;
  // The rules and proposals that the operator's current orders cover or have covered.
  std::set<LimitKey> ordered_rules;
};

// Returns the limits that `verdicts`, the held leases and the operator's choices call for.
DesiredLimits reconcile_leases(const PlanInput& input, const Verdicts& verdicts,
                               const LeaseIndex& lease_index);

// The limits point to samples in `input.streams`.
LimitPlan plan_limits(PlanInput input);

}  // namespace bifrost
