#include "flow/export_activity.h"

#include <algorithm>

#include "flow/flow_store.h"

namespace bifrost {
namespace {

constexpr Duration kMaxShortFlowDuration = 2s;
constexpr Duration kMinBurstGap = 1s;
constexpr Duration kMaxBurstDuration = 3s;  // Unless the previous burst was long too.
constexpr Duration kMaxExpiryJitter = 2s;
// A Poisson process has such a gap once in 22,000 intervals.
constexpr int kSilentIntervalCount = 10;
constexpr int kIntervalSmoothingFactor = 8;

}  // namespace

void ExportActivity::record_datagram(TimePoint now, std::optional<Duration> min_flow_duration) {
  if (last_time_ != TimePoint::min()) {
    const Duration interval = std::min(now - last_time_, FlowStore::kMaxFlowDuration);
    mean_interval_ += (interval - mean_interval_) / kIntervalSmoothingFactor;
  }
  last_time_ = now;
  if (!min_flow_duration) return;
  all_flows_.record_datagram(now);
  if (*min_flow_duration <= kMaxShortFlowDuration) short_flows_.record_datagram(now);
}

void BurstTracker::record_datagram(TimePoint now) {
  const TimePoint previous_time = std::exchange(last_time_, now);
  if (previous_time > now - kMinBurstGap) return;
  // A burst that fills most of its period is a continuous export.
  const bool is_periodic = burst_start_ >= now - FlowStore::kMaxFlowDuration - kMaxExpiryJitter &&
                           previous_time - burst_start_ <= now - previous_time;
  previous_period_ = std::exchange(latest_period_, is_periodic ? now - burst_start_ : 0s);
  previous_burst_duration_ = is_periodic ? previous_time - burst_start_ : 0s;
  burst_start_ = now;
}

// The lower of two periods ignores a single outage. A pause that has not recurred explains only a
// short burst, or it would dilute the records that follow an outage.
Duration BurstTracker::get_period() const {
  if (latest_period_ == 0s) return {};
  const Duration period =
      previous_period_ > 0s ? std::min(latest_period_, previous_period_) : latest_period_;
  const bool has_recurred = previous_period_ > 0s &&
                            std::chrono::abs(latest_period_ - previous_period_) <= kMaxExpiryJitter;
  const Duration max_burst_duration = std::max(kMaxBurstDuration, 2 * previous_burst_duration_);
  return last_time_ - burst_start_ <=
                 (has_recurred ? std::min(period / 2, max_burst_duration) : kMinBurstGap)
             ? period
             : 0s;
}

bool ExportActivity::is_live(TimePoint now) const {
  const Duration period =
      std::max(all_flows_.get_repeated_period(), short_flows_.get_repeated_period());
  return last_time_ > now - std::max(kSilenceTimeout, period + kMaxExpiryJitter);
}

bool ExportActivity::may_be_live(TimePoint now) const {
  return is_live(now) || last_time_ > now - kSilentIntervalCount * mean_interval_;
}

TimePoint BurstTracker::get_end_time() const {
  if (last_time_ == TimePoint::min()) return last_time_;
  return std::max(last_time_ + kMinBurstGap, burst_start_ + get_period());
}

}  // namespace bifrost
