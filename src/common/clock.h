// Protocol decisions use monotonic time only. Wall time is for display, for uploaded captures and
// for anchoring stored data across reboots.
#pragma once

#include <chrono>
#include <cstdint>

namespace bifrost {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}
constexpr int64_t to_milliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}
constexpr double to_unix_seconds(WallTime time) {
  return to_seconds(time.time_since_epoch());
}

constexpr int64_t to_unix_ms(WallTime time) {
  return to_milliseconds(time.time_since_epoch());
}
constexpr WallTime from_unix_ms(int64_t unix_ms) {
  return WallTime(std::chrono::milliseconds(unix_ms));
}

class Clock {
 public:
  virtual ~Clock() = default;
  virtual TimePoint now() const = 0;
  virtual WallTime wall_now() const = 0;
  // How long the host has been suspended since its boot. now() does not advance meanwhile.
  virtual Duration get_suspended_duration() const { return {}; }
};

// Thread-safe.
class SystemClock final : public Clock {
 public:
  TimePoint now() const override { return std::chrono::steady_clock::now(); }
  WallTime wall_now() const override { return std::chrono::system_clock::now(); }
};

// Returns the first instant after `time` that is a multiple of `period` from `origin`. Requires
// `origin` <= `time`.
inline TimePoint get_next_multiple(TimePoint time, Duration period, TimePoint origin = {}) {
  return time + period - (time - origin) % period;
}

}  // namespace bifrost
