#include "probe/ack_history.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

namespace bifrost {
namespace {

uint32_t get_ack_fingerprint(SegmentKey key) {
  return get_flow_rank(key) ^ uint32_t(key);
}

}  // namespace

void AckHistory::add_acks(std::span<const SegmentKey> acks, TimePoint time) {
  if (acks.empty()) return;
  Slice& slice = slices_.emplace_back(Slice{time, std::vector<uint32_t>(acks.size())});
  std::ranges::transform(acks, slice.fingerprints.begin(), get_ack_fingerprint);
  ack_count_ += acks.size();
  while (ack_count_ > kMaxAckCount) remove_oldest_slice();
}

void AckHistory::remove_acks_before(TimePoint time) {
  while (!slices_.empty() && slices_.front().time < time) remove_oldest_slice();
}

void AckHistory::remove_oldest_slice() {
  ack_count_ -= slices_.front().fingerprints.size();
  slices_.pop_front();
}

std::vector<uint32_t> AckHistory::find_acks(std::span<const SegmentKey> keys,
                                            TimePoint start) const {
  boost::unordered_flat_set<uint32_t> missing;
  for (const SegmentKey key : keys) missing.insert(get_ack_fingerprint(key));
  for (const Slice& slice : std::views::reverse(slices_)) {
    if (slice.time < start) break;
    for (const uint32_t fingerprint : slice.fingerprints) missing.erase(fingerprint);
  }
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < keys.size(); ++index) {
    if (!missing.contains(get_ack_fingerprint(keys[index]))) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace bifrost
