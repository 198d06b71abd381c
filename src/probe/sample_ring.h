// Samples, on a capture thread, the packets toward chosen prefixes. It holds one time slice, which
// then moves to a SampleHistory.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "probe/input_selection.h"
#include "probe/prefix_index.h"
#include "probe/sample_history.h"
#include "probe/sampling_random.h"

namespace bifrost {

class SampleRing {
 public:
  explicit SampleRing(uint64_t seed) : random_(seed) {
    probabilities_.fill(1);
    max_rank_bytes_.fill(UINT8_MAX);
  }

  // Null stops sampling.
  void set_destinations(std::shared_ptr<const PrefixIndex> destinations) {
    destinations_ = std::move(destinations);
  }
  bool is_sampling() const { return destinations_ != nullptr; }

  // Requires is_sampling(). The packets arrived within `max_read_delay_ms` before `now`.
  void add_packets(const PacketBatch& batch, const PacketColumns& columns, TimePoint now,
                   uint32_t max_read_delay_ms);

  // Returns the samples since the last call, and renews the packet budget. Call four times a
  // second.
  std::vector<RetainedSample> take_slice();

  // Calls visit(const RetainedSample&) for each sample of the open slice within (start, end].
  void visit_samples(TimePoint start, TimePoint end, const auto& visit) const {
    for (const RetainedSample& retained : samples_) {
      if (start < retained.sample.time && retained.sample.time <= end) visit(retained);
    }
  }

 private:
  // Per slice. Thinning reduces a partition or a slice to 3/4 of its capacity.
  static constexpr uint32_t kPartitionCapacity = 1536;
  static constexpr uint32_t kSliceCapacity = 8192;
  static constexpr uint32_t kMaxFairShare = kPartitionCapacity / 4 * 3;

  void thin_slice();
  void set_probability(size_t partition, float probability);

  SamplingRandom random_;
  std::shared_ptr<const PrefixIndex> destinations_;
  std::vector<RetainedSample> samples_;
  std::array<float, kSamplePartitionCount> probabilities_;
  std::array<uint32_t, kSamplePartitionCount> sample_counts_{};
  // The highest first byte of a rank that is within the probability.
  std::array<uint8_t, kSamplePartitionCount> max_rank_bytes_;
  uint32_t fair_share_ = kMaxFairShare;  // Samples per partition.
  bool is_thinning_ = false;             // A probability is below 1.
};

}  // namespace bifrost
