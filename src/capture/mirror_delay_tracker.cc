#include "capture/mirror_delay_tracker.h"

#include <algorithm>

namespace bifrost {
namespace {

// The sender's clock may be slower by one part in this many, which is twice NTP's limit.
constexpr int kClockDriftDivisor = 1000;
constexpr Duration kMaxCaptureTimeStep = 24h;
// A delay can equal the lead of the sender's clock, but rarely this closely and for this long.
constexpr Duration kMaxAgreeingClockOffset = 50ms;
constexpr Duration kMinAgreementDuration = 2s;

}  // namespace

// Returns true if the frames have been on time by the probe's wall clock for kMinAgreementDuration.
bool MirrorDelayTracker::track_clock_agreement(TimePoint now, Duration wall_delay,
                                               Duration max_delay) {
  if (wall_delay < -kMaxAgreeingClockOffset ||
      wall_delay > max_delay - kMaxSenderJitter + kMaxAgreeingClockOffset) {
    agreement_start_.reset();
    return false;
  }
  if (!agreement_start_) agreement_start_ = now;
  return now - *agreement_start_ >= kMinAgreementDuration;
}

std::optional<TimePoint> MirrorDelayTracker::add_frames(const FrameTimes& times,
                                                        Duration max_delay) {
  const auto [first, last, min_arrival_time, max_arrival_time, wall_time] = times;
  // A capture from several queues is slightly out of order. A larger step backward is a change of
  // the sender's clock, or a replay that starts again.
  const auto is_continuous = [&](WallTime time) {
    return time >= *newest_capture_time_ - max_delay / 2 &&
           time <= *newest_capture_time_ + kMaxCaptureTimeStep;
  };
  if (!newest_capture_time_ || !is_continuous(first) || !is_continuous(last)) {
    newest_capture_time_ = last;
    due_time_ = max_arrival_time;
    return std::nullopt;
  }
  // A generator's constant timestamps say nothing.
  if (last <= *newest_capture_time_) return std::nullopt;
  const auto get_due_time = [&](WallTime capture_time) {
    const Duration elapsed = capture_time - *newest_capture_time_;
    return due_time_ + elapsed + elapsed / kClockDriftDivisor;
  };
  const TimePoint first_due_time = get_due_time(first);
  const bool is_late = min_arrival_time - first_due_time > max_delay;
  due_time_ = std::min(get_due_time(last), max_arrival_time);
  if (const Duration wall_delay = wall_time - last;
      track_clock_agreement(max_arrival_time, wall_delay, max_delay)) {
    due_time_ = std::max(due_time_, max_arrival_time - std::max<Duration>(wall_delay, 0s));
  }
  newest_capture_time_ = last;
  return is_late ? std::optional(first_due_time) : std::nullopt;
}

}  // namespace bifrost
