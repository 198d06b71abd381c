// Divides the victim's capacity among the rules that cannot spare clients. The traffic without a
// rule is served first, and all of those rules pass the same fraction of their floods.
#pragma once

#include "evidence/limit_decision.h"
#include "incident/planning/desired_limit.h"
#include "incident/planning/link_loads.h"
#include "incident/planning/victim_capacity.h"
#include "incident/sampling/sample_stream.h"

namespace bifrost {

struct VictimLoad {
  // By found group: the sum of the links' peaks before the limits, by which the rules divide a
  // capacity. Empty unless a capacity or the gate needs them.
  std::map<SampleSource, std::vector<TrafficRate>> group_rates;
  // Likewise, for the victim's own plain groups and the links with a ceiling.
  std::map<TrafficFilter, LinkLoads> link_loads;
  // With the gate, by a group's filter: the latest time at which the load was not within its
  // budget.
  std::map<TrafficFilter, TimePoint> overload_times;
  // The same with LoadScope::kNewRule. Another host's drops keep a rule, but justify no new one.
  std::map<TrafficFilter, TimePoint> new_rule_overload_times;
  // With the gate: the victim is within its budget if no link grows by more than these have.
  std::set<LimitKey> crowded_links;
  // What the victim receives from the groups and links that need no rule.
  std::map<Vector, TrafficRate> unlimited_rates;
  // All that it receives, behind the limits. Empty before the samples have been traced.
  std::map<Vector, double> delivered_pps;
  double limited_peak_pps = 0;           // Of all leases.
  double inseparable_signature_pps = 0;  // The part of that from signatures that match clients.
  double idle_peak_pps = 0;              // The part from leases without a current flood.
};

// Returns `figures` with the capacity that the rule of `group` divides by its link's part of the
// flood. `groups` are the victim's own. `is_idle` is that of the rule's lease.
FloodFigures share_capacity(FloodFigures figures, const VictimCapacity& capacity,
                            const VictimLoad& load, std::span<const TrafficGroup> groups,
                            const TrafficGroup& group, bool is_idle);

// Returns `figures` for a rule with a class for retransmitted SYNs, which clients pass whether the
// rate is high or not.
FloodFigures bound_syn_class(FloodFigures figures, const VictimCapacity& capacity);

// A rule with classes passes its share and the verified clients besides the rest, so they come off
// the capacity in `figures`. `group` is the rule's.
FloodFigures reserve_other_classes(FloodFigures figures, const TrafficGroup& group);

}  // namespace bifrost
