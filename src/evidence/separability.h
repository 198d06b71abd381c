#pragma once

#include <cmath>

#include "profile/labels.h"

namespace bifrost {

// True for a signature that matches at most 5% of the vector's earlier peak. The rule of any other
// group cannot spare the clients, so it passes what the victim can serve.
inline bool is_separable(const TrafficGroup& group) {
  constexpr double kMaxMatchedFraction = 0.05;
  return group.is_signature &&
         group.normal_pps <= kMaxMatchedFraction * group.ceiling_pps.value_or(INFINITY) / 2;
}

}  // namespace bifrost
