// Finds the hosts of an aggregate that keep receiving far more than their own normal traffic,
// because the ceiling of the whole prefix hides their floods or lets its rule pass them.
#pragma once

#include <deque>

#include "incident/planning/host_outliers.h"

namespace bifrost {

// The destinations that need their own drivers, which then decide.
struct UnlimitedHosts {
  std::vector<Prefix> hosts;
  std::vector<Prefix> dense_prefixes;  // Each has enough such hosts for a smaller aggregate.
};

class UnlimitedHostFinder {
 public:
  // Call after each round.
  UnlimitedHosts find_hosts(const AggregateObservations& input);

 private:
  struct RoundTraffic {
    TimePoint time;
    TrafficByHost hosts;  // Weights are rates in pps.
  };

  // Returns the mean rates of the rounds with a time in (`start_time`, `end_time`].
  TrafficByHost average_rounds(TimePoint start_time, TimePoint end_time) const;

  std::deque<RoundTraffic> rounds_;  // Oldest first.
};

}  // namespace bifrost
