// What the three parties of a subscription to counts agree on: the victim's manager, the ingress's
// manager and its probes. See wire::Subscription.
#pragma once

#include <algorithm>
#include <cmath>

#include "common/clock.h"

namespace bifrost {

inline constexpr Duration kCountReportInterval = 10s;
// Clock drift between the subscribing query and a report makes the report's date less exact.
inline constexpr Duration kMaxSubscriptionLifetime = 5min;
inline constexpr int kMaxCountReportEntryCount = 64;

// A rate, and the number of packets from which it was measured.
struct MeasuredRate {
  double pps = 0;
  double packet_count = pps;
};

// True if the difference is too large to wait for the next periodic report, and is no noise.
inline bool is_rate_change(MeasuredRate previous, MeasuredRate current) {
  constexpr double kMinChangeFraction = 0.2;
  constexpr double kMinDeviationCount = 4;
  const auto get_variance = [](MeasuredRate rate) {
    return rate.pps * rate.pps / std::max(1.0, rate.packet_count);
  };
  return std::abs(current.pps - previous.pps) >
         std::max(kMinChangeFraction * std::max(previous.pps, current.pps),
                  kMinDeviationCount * std::sqrt(get_variance(previous) + get_variance(current)));
}

}  // namespace bifrost
