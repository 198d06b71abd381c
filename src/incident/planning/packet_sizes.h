// The packet size with which a back end that limits bytes converts a limit's packet rate.
#pragma once

#include "incident/planning/plan_input.h"

namespace bifrost {

// True if a route with `mean_length`, which is 0 if unknown, suits packets of `measured_length`.
inline bool is_similar_length(uint32_t mean_length, double measured_length) {
  constexpr double kMaxLengthRatio = 1.2;
  return mean_length > 0 && measured_length <= kMaxLengthRatio * mean_length &&
         mean_length <= kMaxLengthRatio * measured_length;
}

// Sets `mean_length` of each router-wide limit to that of the packets which it currently matches,
// flood and clients alike. A lease keeps its value while that is close, so that its route is
// stable.
void set_mean_lengths(const PlanInput& input, DesiredLimits& limits);

}  // namespace bifrost
