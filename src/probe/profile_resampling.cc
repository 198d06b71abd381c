#include "probe/profile_resampling.h"

#include <numeric>

namespace bifrost {

std::vector<double> resample_weights(std::vector<double> weights, size_t max_count,
                                     SamplingRandom& random) {
  if (weights.size() <= max_count) return weights;
  std::vector<double> sorted = weights;
  std::ranges::sort(sorted, std::greater());
  double remaining = std::reduce(sorted.begin(), sorted.end());
  size_t large_count = 0;
  while (large_count + 1 < max_count &&
         sorted[large_count] * double(max_count - large_count) > remaining) {
    remaining -= sorted[large_count++];
  }
  const double threshold = remaining / double(max_count - large_count);
  double position = random.generate_fraction() * threshold;
  size_t kept_count = 0;
  for (double& weight : weights) {
    if (weight <= threshold) {
      position += weight;
      weight = position >= threshold ? threshold : 0;
      position -= weight;
    }
    if (weight > 0 && ++kept_count > max_count) weight = 0;
  }
  return weights;
}

}  // namespace bifrost
