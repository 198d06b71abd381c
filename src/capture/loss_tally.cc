#include "capture/loss_tally.h"

#include <algorithm>
#include <utility>

namespace bifrost {
namespace {

// The frames of a longer outage would be counted in a much shorter time than they were sent in.
constexpr Duration kMaxCountedLossDuration = 300ms;
// Overload loses frames repeatedly.
constexpr Duration kMaxLossInterval = 2s;

}  // namespace

void LossTally::add_local_loss(uint64_t count) {
  losses_.local_count += count;
  unseen_local_count_ += count;
}

void LossTally::add_upstream_loss(const UpstreamLoss& loss, TimePoint time) {
  const uint64_t local_count = std::min(loss.lost_count, unseen_local_count_);
  unseen_local_count_ -= local_count;
  if (loss.lost_count == local_count) return;
  const bool is_repeated = std::exchange(upstream_loss_time_, time) >= time - kMaxLossInterval;
  if (is_repeated && loss.start >= time - kMaxCountedLossDuration) {
    losses_.upstream_counts[loss.link_identifier] += loss.lost_count - local_count;
  }
}

LossTally::Losses LossTally::take_losses(TimePoint now) {
  if (losses_.local_count > 0) local_loss_time_ = now;
  if (local_loss_time_ < now - kMaxLossInterval) unseen_local_count_ = 0;
  return std::exchange(losses_, {});
}

}  // namespace bifrost
