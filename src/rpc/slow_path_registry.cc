#include "rpc/slow_path_registry.h"

#include <algorithm>

namespace bifrost {
namespace {

constexpr Duration kCapacityReportLifetime = 10min;
constexpr Duration kSenderCountPeriod = 1s;

}  // namespace

void SlowPathRegistry::record_capacity(uint32_t capacity_bps, TimePoint now) {
  (capacity_bps == 0 ? fast_time_ : slow_time_) = now;
  if (capacity_bps > 0) slow_capacity_bps_ = capacity_bps;
}

uint32_t SlowPathRegistry::get_default_capacity_bps(TimePoint now) const {
  const TimePoint start = now - kCapacityReportLifetime;
  return slow_time_ > start && fast_time_ <= start ? slow_capacity_bps_ : 0;
}

size_t SlowPathRegistry::count_sender(TimePoint& counted_time, TimePoint now) {
  if (period_start_ <= now - kSenderCountPeriod) {
    previous_sender_count_ = period_start_ > now - 2 * kSenderCountPeriod ? sender_count_ : 0;
    sender_count_ = 0;
    period_start_ = now;
  }
  if (std::exchange(counted_time, now) < period_start_) ++sender_count_;
  return std::max(sender_count_, previous_sender_count_);
}

}  // namespace bifrost
