// The capacities that a victim's [[prefixes]] entries declare, and the true load on them.
#pragma once

#include "lab/report/ground_truth.h"

namespace bifrost::lab {

class DeclaredCapacities {
 public:
  // Takes each capacity from the longest entry of `victim` that contains `destination`.
  DeclaredCapacities(const GroundTruth& truth, Asn victim, const Prefix& destination);

  bool has_any() const { return packets_ || bits_; }
  bool has_both() const { return packets_ && bits_; }

  // Returns an upper bound of the load in any second of the interval, as a fraction of the capacity
  // that it uses most. It counts every vector and host of that capacity's prefix.
  double find_max_utilization(double from_s, double to_s, bool includes_floods = true) const;
  // Returns a lower bound of the fraction that `parts` use in `second`. They have one vector, whose
  // legitimate traffic has `peak_pps`.
  double find_min_utilization(const Selection& parts, double peak_pps, int second) const;
  // Returns the highest packet rate of `parts` that a capacity could admit, or 0 without any.
  double compute_max_pps(const Selection& parts) const;

 private:
  struct Capacity {
    Prefix prefix;
    double rate = 0;
  };

  const TrafficTruth& traffic_;
  std::optional<Capacity> packets_;
  std::optional<Capacity> bits_;
};

}  // namespace bifrost::lab
