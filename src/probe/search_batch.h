// The samples of one request, which all links of a probe share. Whatever depends only on the
// samples is computed once.
#pragma once

#include <memory>
#include <optional>

#include "digest/bucket_search.h"
#include "probe/trial_counter.h"

namespace bifrost {

class SearchBatch {
 public:
  // Widens the samples' windows by `max_mirror_delay`. Fails for malformed samples.
  static Result<std::shared_ptr<SearchBatch>> create(wire::SampleBatch message,
                                                     const TimeEstimate& reference,
                                                     Duration max_mirror_delay);

  const wire::SampleBatch& get_message() const { return message_; }
  const SampleBatchView& get_samples() const { return *samples_; }
  const TimeEstimate& get_reference() const { return reference_; }

  // These two require samples.
  BucketSearch& get_bucket_search();
  std::span<const TrialDestinations> get_trial_destinations(
      const std::shared_ptr<const PrefixIndex>& protected_prefixes);

 private:
  wire::SampleBatch message_;
  TimeEstimate reference_;
  std::optional<SampleBatchView> samples_;
  std::optional<BucketSearch> bucket_search_;
  std::shared_ptr<const PrefixIndex> protected_prefixes_;  // Of `trial_destinations_`.
  std::vector<TrialDestinations> trial_destinations_;
};

}  // namespace bifrost
