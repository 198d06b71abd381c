#include "lease/withdrawal_tombstones.h"

#include <utility>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr size_t kMaxLeaseTombstoneCount = 65'536;

}  // namespace

void WithdrawalTombstones::add_tombstone(const Key& key, TimePoint time, TimePoint now) {
  if (time < now - kMaxRuleLifetime) return;
  order_.erase({std::exchange(tombstones_[key], time), key});
  order_.emplace(time, key);
  // A tombstone lasts as long as a rule can, because a restore of leases consults it too.
  while (tombstones_.size() > kMaxLeaseTombstoneCount ||
         order_.begin()->first < now - kMaxRuleLifetime) {
    const auto oldest = order_.extract(order_.begin());
    const auto& [oldest_time, oldest_key] = oldest.value();
    evicted_times_[oldest_key.first] = oldest_time;
    tombstones_.erase(oldest_key);
  }
}

TimePoint WithdrawalTombstones::get_time(const Key& key) const {
  const auto tombstone = tombstones_.find(key);
  if (tombstone != tombstones_.end()) return tombstone->second;
  const auto evicted = evicted_times_.find(key.first);
  return evicted == evicted_times_.end() ? TimePoint::min() : evicted->second;
}

}  // namespace bifrost
