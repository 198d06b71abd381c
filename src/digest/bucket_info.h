// What a lookup reports about the buckets that it consulted.
#pragma once

#include <cstdint>
#include <vector>

#include "common/clock.h"

namespace bifrost {

// Upper bound on the probability that a bucket matches an input that it never recorded, at any
// load. False matches of different buckets are independent.
inline constexpr double kFalseMatchRate = 1.0 / 65536;

struct BucketInfo {
  uint64_t id = 0;  // Random, so unique across restarts too. Unchanged by sealing.
  // The packets arrived in [start, end]. Consecutive buckets may overlap. An open bucket ends now.
  TimePoint start;
  TimePoint end;
  double false_match_rate = kFalseMatchRate;
  bool is_recovered = false;  // Sealed by an earlier process, whose trial counts are lost.
  // Only in DigestLookupResult::uncertain_buckets: the uncertain flows per packet, above 0.
  double uncertain_fraction = 0;
};

struct BucketResult {
  BucketInfo bucket;
  // Samples tested against the bucket. Those excluded by their time window or by the destination
  // summary cannot match falsely and are not counted.
  uint32_t trial_count = 0;
  std::vector<uint32_t> matched_indexes;  // Increasing.
};

}  // namespace bifrost
