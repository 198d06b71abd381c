// A rate that is estimated from few packets is noisy, and the flood test must not mistake noise for
// a flood. Packet counts are modelled as Poisson variables.
#pragma once

#include <algorithm>
#include <cmath>

namespace bifrost {

struct RateEstimate {
  double pps = 0;
  double packet_count = 0;  // Observed packets behind `pps`.

  // One-sided bounds at 3 standard deviations (Wilson-Hilferty approximation).
  double get_lower_bound() const { return get_bound(packet_count, -3); }
  double get_upper_bound() const { return get_bound(packet_count + 1, 3); }

 private:
  double get_bound(double count, double deviations) const {
    if (packet_count < 1) return 0;
    const double root = 1 - 1 / (9 * count) + deviations / (3 * std::sqrt(count));
    return pps * count / packet_count * std::pow(std::max(root, 0.0), 3);
  }
};

// A mean rate, and the rate that one observed packet adds to it.
struct CountedRate {
  double pps = 0;
  double resolution_pps = 0;
};

// Returns by how many standard deviations `rate` exceeds `factor` times `reference`, which is given
// one more packet because it may have none. The square root of a count has a variance of 1/4.
inline double count_excess_deviations(const CountedRate& rate, double factor,
                                      const CountedRate& reference) {
  const double threshold_pps = factor * (reference.pps + reference.resolution_pps);
  return 2 * (std::sqrt(rate.pps) - std::sqrt(threshold_pps)) /
         std::sqrt(rate.resolution_pps + factor * reference.resolution_pps);
}

}  // namespace bifrost
