// Holds uploaded and sFlow samples until a round needs them. Far more may be offered than an
// incident can use, so the queue is bounded and counts what no round took.
#pragma once

#include <deque>

#include "evidence/sample_set.h"
#include "packet/traffic_filter.h"

namespace bifrost {

class OfferedSampleQueue {
 public:
  // Thins a set that exceeds the capacity, and displaces the earliest arrivals. `omitted_count`
  // further samples were offered but not passed on.
  void add_samples(const SampleSet& samples, uint64_t omitted_count = 0);

  // Drops the samples that do not fit `filter` or that the probes no longer hold.
  void remove_unusable(const TrafficFilter& filter, TimePoint now);

  // Removes and returns at most `max_count` samples of the evidence window that holds the most.
  WeightedSamples take_samples(size_t max_count);

  WeightedSamples get_samples() const;
  size_t get_size() const { return samples_.size(); }
  uint64_t get_unused_count() const { return unused_count_; }

 private:
  std::deque<Sample> samples_;
  SampleSet errors_;  // The largest errors among `samples_`.
  uint64_t unused_count_ = 0;
};

// Returns the samples that fit `filter` and that the probes may still hold.
SampleSet select_usable_samples(const SampleSet& samples, const TrafficFilter& filter,
                                TimePoint now);

}  // namespace bifrost
