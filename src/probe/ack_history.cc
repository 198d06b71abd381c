#include "probe/ack_history.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

namespace bifrost {

void AckHistory::add_acks(std::span<const SegmentKey> acks, TimePoint time, uint32_t max_rank) {
  if (acks.empty()) return;
  slices_.push_back({time, max_rank, {acks.begin(), acks.end()}});
  ack_count_ += acks.size();
  while (ack_count_ > kMaxAckCount) {
    evicted_through_ = slices_.front().time;
    remove_oldest_slice();
  }
}

uint32_t AckHistory::get_max_rank(TimePoint start) const {
  if (start <= evicted_through_) return 0;
  uint32_t max_rank = UINT32_MAX;
  for (const Slice& slice : std::views::reverse(slices_)) {
    if (slice.time < start) break;
    max_rank = std::min(max_rank, slice.max_rank);
  }
  return max_rank;
}

void AckHistory::remove_acks_before(TimePoint time) {
  while (!slices_.empty() && slices_.front().time < time) remove_oldest_slice();
}

void AckHistory::remove_oldest_slice() {
  ack_count_ -= slices_.front().acks.size();
  slices_.pop_front();
}

std::vector<uint32_t> AckHistory::find_acks(std::span<const SegmentKey> keys,
                                            TimePoint start) const {
  boost::unordered_flat_set<SegmentKey> missing(keys.begin(), keys.end());
  for (const Slice& slice : std::views::reverse(slices_)) {
    if (slice.time < start) break;
    for (const SegmentKey ack : slice.acks) missing.erase(ack);
  }
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < keys.size(); ++index) {
    if (!missing.contains(keys[index])) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace bifrost
