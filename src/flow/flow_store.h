// The last minute of the sampled links' traffic, as weighted samples in bounded memory.
//
// A flow record arrives after its packets. Its samples are spread over as much time after its
// arrival as the flow lasted, or as its exporter waits between two expiries, so a steady rate is
// measured correctly, one active timeout late.
#pragma once

#include <map>
#include <vector>

#include "flow/header_synthesizer.h"
#include "probe/prefix_index.h"
#include "probe/sample_history.h"
#include "probe/sampling_random.h"

namespace bifrost {

struct FlowSample {
  Sample sample;
  float weight = 1;  // The number of packets that it stands for.
  float packet_size = 0;
  float rank = 0;  // Uniform in (0, 1).
  uint32_t link_index = 0;
  uint8_t ttl = 0;
  bool is_synthetic = false;  // Built from a flow record. The fields that it lacks are random.

  RetainedSample to_retained() const {
    return {.sample = sample, .rank = rank / weight, .probability = 1 / weight, .ttl = ttl};
  }
};

class FlowStore {
 public:
  static constexpr Duration kSliceDuration = 250ms;
  static constexpr size_t kMaxSliceSampleCount = 4096;
  static constexpr Duration kMaxFlowDuration = 60s;

  explicit FlowStore(uint64_t seed) : random_(seed) {}

  void add_header(const SampledHeader& header, uint32_t link_index, uint32_t sampling_rate,
                  TimePoint now);
  void add_flow(const FlowSummary& flow, uint32_t link_index, uint32_t sampling_rate,
                TimePoint now);
  // No sample is later. Those of a flow record follow its arrival.
  TimePoint get_end_time() const;
  void remove_samples_before(TimePoint time);

  // Returns the samples of (start, end] toward `destinations`. A slice gives at most
  // `max_count_per_slice`, whose weights then stand for all of its samples.
  std::vector<FlowSample> select_samples(const AddressRange& destinations, TimePoint start,
                                         TimePoint end, size_t max_count_per_slice = SIZE_MAX);
  // The lowest weight that thinning has left in the slices of (start, end], or 0.
  double get_thinned_weight(TimePoint start, TimePoint end) const;

 private:
  struct Slice {
    std::vector<FlowSample> samples;
    bool is_sorted = true;  // By destination.
    float thinned_weight = 0;
  };

  // Draws the rank of `sample`. Returns null if thinning would remove it.
  Slice* admit_sample(FlowSample& sample);
  static void add_sample(const FlowSample& sample, Slice& slice);
  static void thin_slice(Slice& slice);

  SamplingRandom random_;
  HeaderSynthesizer synthesizer_;
  std::map<int64_t, Slice> slices_;  // By their start, in units of kSliceDuration.
};

}  // namespace bifrost
