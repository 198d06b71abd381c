// A link's rate times an entry's fraction of the link's samples is the entry's rate only if both
// describe the same time. A sample's own timestamp may be off by seconds, but the bucket that it
// matched dates it on the clock of the probe that also measures the rate.
//
// One packet of a link with rate r represents 1/r seconds of that link. The entry's rate is the
// number of its samples divided by the time that all of the link's samples represent. This holds
// however the sampling density varies over time.
#pragma once

#include <span>

#include "evidence/round_result.h"

namespace bifrost {

struct ConcurrentRate : RateEstimate {
  TimeInterval interval;
  double link_fraction = 0;  // The entry's part of the link's samples in `interval`.
};

class ConcurrentRateEstimator {
 public:
  // `link` belongs to `round` and must outlive the estimator. `entry_samples` is sorted.
  void add_round(const RoundResult& round, const LinkObservation& link,
                 std::span<const uint32_t> entry_samples);

  // Returns at most one estimate for each second of samples. All end with the newest samples for
  // which a rate is known. Each has a longer interval and a higher lower bound than the previous
  // one.
  std::vector<ConcurrentRate> estimate_rates() const;

 private:
  struct BucketSamples {
    TimeInterval interval;
    double link_weight = 0;
    double entry_weight = 0;
    size_t entry_count = 0;

    void add_samples(const BucketSamples& other);
  };

  std::optional<RateEstimate> find_link_rate(const TimeInterval& interval) const;

  std::multimap<TimePoint, BucketSamples, std::greater<>> buckets_;  // By the end of the interval.
  std::vector<const RateSeries*> series_;
};

}  // namespace bifrost
