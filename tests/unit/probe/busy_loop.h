// A SimulatedLoop in which callbacks can take time.
#pragma once

#include "tests/support/simulated_loop.h"

namespace bifrost {

class BusyLoop final : public EventLoop {
 public:
  explicit BusyLoop(SimulatedLoop& loop) : loop_(loop) {}

  // Advances now() without running a callback.
  void spend_time(Duration duration) { spent_time_ += duration; }

  TimePoint now() const override { return loop_.now() + spent_time_; }
  WallTime wall_now() const override { return loop_.wall_now() + spent_time_; }
  Timer schedule(Duration delay, std::function<void()> callback) override {
    return loop_.schedule(delay, std::move(callback));
  }
  void post(std::function<void()> callback) override { loop_.post(std::move(callback)); }
  void run_blocking(std::function<void()> work, std::function<void()> on_done) override {
    loop_.run_blocking(std::move(work), std::move(on_done));
  }
  uint64_t generate_random() override { return loop_.generate_random(); }

 private:
  SimulatedLoop& loop_;
  Duration spent_time_{};
};

}  // namespace bifrost
