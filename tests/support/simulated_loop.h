// A deterministic event loop on simulated time.
#pragma once

#include <map>
#include <random>

#include "common/event_loop.h"

namespace bifrost {

class SimulatedLoop final : public EventLoop {
 public:
  explicit SimulatedLoop(uint64_t seed = 1) : random_(seed) {}
  ~SimulatedLoop() override;

  TimePoint now() const override { return now_; }
  WallTime wall_now() const override { return WallTime(now_.time_since_epoch() + wall_offset_); }
  Timer schedule(Duration delay, std::function<void()> callback) override;
  void post(std::function<void()> callback) override { post_after(0s, std::move(callback)); }
  void run_blocking(std::function<void()> work, std::function<void()> on_done) override;
  Duration get_scheduling_delay() const override { return scheduling_delay_; }
  uint64_t generate_random() override { return random_(); }

  // Applies to later calls of run_blocking().
  void set_blocking_duration(Duration duration) { blocking_duration_ = duration; }
  void post_after(Duration delay, std::function<void()> callback);
  // Runs every callback that becomes due within `duration`.
  void run_for(Duration duration);
  Duration get_suspended_duration() const override { return suspended_duration_; }
  void add_suspension(Duration duration) { suspended_duration_ += duration; }
  void step_wall_clock(Duration step) { wall_offset_ += step; }
  // Timers still run on time.
  void set_scheduling_delay(Duration delay) { scheduling_delay_ = delay; }

 private:
  using Key = std::pair<TimePoint, uint64_t>;

  Key enqueue(Duration delay, std::function<void()> callback);

  TimePoint now_{1h};
  Duration suspended_duration_{};
  Duration wall_offset_ = 1'800'000'000s;
  Duration blocking_duration_ = 1ms;
  Duration scheduling_delay_{};
  uint64_t next_sequence_ = 0;
  std::map<Key, std::function<void()>> queue_;
  std::mt19937_64 random_;
};

}  // namespace bifrost
