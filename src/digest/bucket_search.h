// Tests one batch of samples against buckets. Most probes see nothing toward a victim, so excluding
// a bucket must not cost time per sample.
#pragma once

#include <vector>

#include "common/transport.h"
#include "digest/bucket.h"
#include "packet/sample_batch.h"

namespace bifrost {

class BucketSearch {
 public:
  // `samples` must not be empty, and must outlive the search.
  BucketSearch(const SampleBatchView& samples, const TimeEstimate& reference);

  // Returns the indexes of the samples whose window overlaps the bucket and whose destination slot
  // the bucket saw.
  std::vector<uint32_t> select_candidates(const Bucket& bucket);

  // Requires bucket.is_in_memory().
  BucketResult match_candidates(const Bucket& bucket, std::vector<uint32_t> candidates);

  // Returns those of `candidates` whose flows are uncertain in `bucket`.
  std::vector<uint32_t> select_uncertain(const Bucket& bucket,
                                         std::span<const uint32_t> candidates);

 private:
  void compute_slots();
  std::vector<uint32_t> select_by_time(const BucketInfo& bucket) const;
  void hash_candidates(const KeyedHash& hash, std::span<const uint32_t> candidates,
                       uint64_t* hashes);

  const SampleBatchView& samples_;
  // The window of a sample of age 0.
  const TimePoint window_start_;
  const TimePoint window_end_;
  std::vector<DigestInput> inputs_;  // Decoded on first use, for all buckets.
  std::vector<DestinationSlot> distinct_slots_;
  std::vector<DestinationSlot> sample_slots_;  // Empty if the samples share one destination.
  std::vector<uint32_t> flow_hashes_;          // Of the samples. Computed on first use.
};

}  // namespace bifrost
