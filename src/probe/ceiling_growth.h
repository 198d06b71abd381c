// How a ceiling follows from a peak, and how fast it may change. See ceiling_table.h.
#pragma once

#include <algorithm>
#include <cmath>

#include "common/protocol_limits.h"

namespace bifrost {

inline const float kMaxMinuteGrowth = std::exp2(1.0F / 10);
inline const float kMaxMinuteDecay = std::exp2(-1.0F / 120);

inline float compute_ceiling(double peak_pps) {
  return float(2 * peak_pps + kCeilingMarginPps);
}

// Growth applies to the part above the margin, so that the margin hides no small flood.
inline float compute_max_next_base(float base) {
  constexpr float kMinGrowingPps = 5;  // A base without traffic grows from here.
  const float excess = std::max(base - kCeilingMarginPps, kMinGrowingPps);
  return kCeilingMarginPps + excess * kMaxMinuteGrowth;
}

inline float compute_max_raised(float base) {
  // 4.5 times the peak behind the base, which leaves room for the jitter of two measurements.
  constexpr float kMaxRaiseFactor = 2.25;
  return (base - kCeilingMarginPps) * kMaxRaiseFactor + kCeilingMarginPps / 2;
}

}  // namespace bifrost
