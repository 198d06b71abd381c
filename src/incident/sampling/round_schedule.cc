#include "incident/sampling/round_schedule.h"

#include <algorithm>
#include <cmath>

namespace bifrost {
namespace {

// An entry with 1% of the flood expects 41 samples, and has fewer than 16 with probability 3e-6.
constexpr size_t kLargeSampleCount = 4096;
constexpr double kSampleCountPerEntry = 0.01 * kLargeSampleCount;
constexpr size_t kRepeatSampleCount = 2048;
constexpr size_t kSteadySampleCount = 512;
constexpr int kLargeRoundCount = 3;

constexpr Duration kMinUrgentInterval = 100ms;
constexpr Duration kMaxUrgentInterval = 4s;
constexpr Duration kCheckInterval = 5s;
constexpr int kMaxBackoffExponent = 16;
constexpr int kFirstIntervalDivisor = 3;  // Leaves more than the 1 s that an outcome needs.

}  // namespace

TimePoint RoundSchedule::get_due_time(bool is_urgent, size_t member_count) const {
  if (!last_round_time_ || is_round_requested_) return TimePoint::min();
  if (!is_urgent) {
    const Duration interval =
        std::clamp<Duration>(member_count * 100ms, kCheckInterval, kAuditInterval);
    const TimePoint check_time =
        name_time_ ? *name_time_ + interval / kFirstIntervalDivisor : TimePoint::min();
    return check_time > *last_round_time_ ? check_time : *last_round_time_ + interval;
  }
  const Duration interval =
      from_seconds(to_seconds(kMinUrgentInterval) * std::pow(backoff_factor_, backoff_exponent_));
  // A round's cost and latency grow with the alliance, so short intervals would be no backoff.
  const Duration min_interval = std::min(backoff_exponent_, 3) * int64_t(member_count) * 800us;
  return std::max(min_due_time_, *last_round_time_ + std::min(std::max(interval, min_interval),
                                                              kMaxUrgentInterval));
}

std::optional<TimePoint> RoundSchedule::get_check_time() const {
  if (!last_round_time_ || is_round_requested_ || name_time_ >= last_round_time_)
    return std::nullopt;
  return std::min(std::max(*last_round_time_, skip_time_) + kCheckInterval,
                  *last_round_time_ + kAuditInterval);
}

bool RoundSchedule::may_skip_round(TimePoint now) const {
  return get_check_time() && now < *last_round_time_ + kAuditInterval;
}

size_t RoundSchedule::get_sample_count(bool is_urgent, double min_entry_fraction) const {
  if (last_round_time_ && !is_urgent) return kSteadySampleCount;
  const double max_count = expects_progress() ? kLargeSampleCount : kRepeatSampleCount;
  return size_t(
      std::clamp<double>(kSampleCountPerEntry / min_entry_fraction, kSteadySampleCount, max_count));
}

bool RoundSchedule::expects_progress() const {
  return backoff_exponent_ < kLargeRoundCount;
}

void RoundSchedule::record_round(TimePoint start_time) {
  last_round_time_ = start_time;
  is_round_requested_ = false;
  backoff_exponent_ = std::min(backoff_exponent_ + 1, kMaxBackoffExponent);
}

Duration get_min_repeat_interval(size_t member_count) {
  return std::clamp<Duration>((int64_t(member_count) - 100) * 3ms, 0s, kMaxUrgentInterval);
}

Duration get_sampling_timeout(size_t member_count) {
  return std::clamp<Duration>(member_count * 2ms, 250ms, 2s);
}

Duration get_status_interval(size_t member_count) {
  return std::clamp<Duration>(member_count * 50ms, 2s, kMaxStatusInterval);
}

}  // namespace bifrost
