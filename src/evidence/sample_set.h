// The samples of one round or one order.
#pragma once

#include <algorithm>
#include <numeric>
#include <vector>

#include "packet/sample_batch.h"

namespace bifrost {

// Samples with times on the local monotonic clock. A sample with time t was really taken in
// [t - error_before, t + error_after]; the path delay is not included.
struct SampleSet {
  std::vector<Sample> samples;
  Duration error_before{};
  Duration error_after{};

  // These require a set that is not empty.
  TimePoint get_oldest_time() const { return std::ranges::min(samples, {}, &Sample::time).time; }
  TimePoint get_newest_time() const { return std::ranges::max(samples, {}, &Sample::time).time; }

  // Returns the `candidates` whose input is not in this set. Links on one path sample the same
  // packets, which must not look like a flood of repeated ones.
  std::vector<Sample> select_new_inputs(std::vector<Sample> candidates) const;

  void widen_errors(const SampleSet& other);
  // The batch's window covers the errors and the path delay.
  wire::SampleBatch encode_batch(TimePoint reference_time) const;
};

struct WeightedSamples : SampleSet {
  std::vector<double> weights;  // The number of packets that each sample represents.

  void add_sample(const Sample& sample, double weight);
  double get_total_weight() const { return std::accumulate(weights.begin(), weights.end(), 0.0); }
};

// Keeps at most `max_repeat_count` samples of each digest input, evenly spaced in the order of
// `samples`, and preserves the input's total weight.
WeightedSamples limit_repeats(const WeightedSamples& samples, size_t max_repeat_count);

// Returns `max_count` evenly spaced elements, or all of them if there are fewer.
template <typename T>
std::vector<T> select_evenly(const std::vector<T>& elements, size_t max_count) {
  if (elements.size() <= max_count) return elements;
  std::vector<T> selected;
  selected.reserve(max_count);
  for (size_t index = 0; index < max_count; ++index) {
    const size_t begin = index * elements.size() / max_count;
    const size_t end = (index + 1) * elements.size() / max_count;
    // A fixed offset within each stratum would alias with periodic traffic.
    const uint64_t scrambled_index = (index * index * 0x9e3779b97f4a7c15U) >> 40;
    selected.push_back(elements[begin + scrambled_index % (end - begin)]);
  }
  return selected;
}

}  // namespace bifrost
