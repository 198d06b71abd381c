// Estimates from the victim's answers how many UDP or ICMP requests it can serve. SYNs have the
// exact outcomes of VictimProfile instead.
#pragma once

#include <map>

#include "incident/sampling/measurement.h"

namespace bifrost {

// A victim that answers everything has not shown its capacity. A rate of this multiple of its
// answers lets it show more in each round, and exceeds its capacity by no more than that.
inline constexpr double kCapacityProbingFactor = 2;

struct ServiceCapacity {
  double served_pps = 0;      // The highest, since it last left requests unanswered.
  bool is_saturated = false;  // It has done so.
  // It answers sessions, not single requests. It then ignores a flood's packets at any load.
  bool has_sessions = false;

  double estimate_capacity_pps() const {
    return is_saturated ? served_pps : kCapacityProbingFactor * served_pps;
  }
  // Returns the load from which rules are needed. They then pass estimate_capacity_pps().
  double get_budget_pps() const {
    return has_sessions ? kCapacityProbingFactor * served_pps : estimate_capacity_pps();
  }
};

// By the vector of the requests. It has only those of which the victim has answered more than its
// earlier peak: the answers of a victim that ignores a flood do not show its capacity.
using ServiceCapacities = std::map<Vector, ServiceCapacity>;

// `samples` are the victim's latest, and `profile` is from the same measurement. The packets of the
// separable `groups` are no requests: an idle victim ignores them too.
void update_service_capacities(const WeightedSamples& samples, std::span<const TrafficGroup> groups,
                               const VictimProfile& profile, ServiceCapacities& capacities);

}  // namespace bifrost
