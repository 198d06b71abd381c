#include "probe/search_batch.h"

#include <algorithm>

namespace bifrost {

Result<std::shared_ptr<SearchBatch>> SearchBatch::create(wire::SampleBatch message,
                                                         const TimeEstimate& reference,
                                                         Duration max_mirror_delay) {
  message.set_window_after_ms(
      std::min<int64_t>(message.window_after_ms() + to_milliseconds(max_mirror_delay), UINT32_MAX));
  auto batch = std::make_shared<SearchBatch>();
  batch->message_ = std::move(message);
  batch->reference_ = reference;
  BIFROST_ASSIGN(batch->samples_, SampleBatchView::create(batch->message_));
  return batch;
}

BucketSearch& SearchBatch::get_bucket_search() {
  return bucket_search_ ? *bucket_search_ : bucket_search_.emplace(*samples_, reference_);
}

std::span<const TrialDestinations> SearchBatch::get_trial_destinations(
    const std::shared_ptr<const PrefixIndex>& protected_prefixes) {
  if (protected_prefixes_ != protected_prefixes) {
    protected_prefixes_ = protected_prefixes;
    trial_destinations_ = group_trial_destinations(*samples_, *protected_prefixes);
  }
  return trial_destinations_;
}

}  // namespace bifrost
