// Compares a report of the built-in detector with the floods that an operator has closed.
#pragma once

#include <set>
#include <vector>

#include "common/clock.h"
#include "packet/traffic_filter.h"

namespace bifrost {

// A close holds against the detector until it has not reported the flood for this long. A limit
// outlasts the same pauses of its flood.
inline constexpr Duration kDetectorSilenceTimeout = 65s;

struct FloodReport {
  TrafficFilter filter;
  std::vector<int> dominant_vectors;  // See wire::FloodAlert.

  // True if it has packets of `flood`, whose VECTOR_ANY stands for the protocols without a vector.
  bool includes_flood(const TrafficFilter& flood) const;
  // Also true for a report of all vectors, which does not name the minor ones.
  bool may_include_flood(const TrafficFilter& flood) const;
  // True if its vector, or each of its dominant ones, is among `floods`.
  bool consists_of(const std::set<TrafficFilter>& floods) const;
};

}  // namespace bifrost
