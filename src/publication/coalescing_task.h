// Many changes may ask for the same work at once.
#pragma once

#include <functional>

#include "common/event_loop.h"

namespace bifrost {

// Runs `work` (CPU time, no disk writes) on one background thread, then `on_done` on the loop.
using BackgroundExecutor =
    std::function<void(std::function<void()> work, std::function<void()> on_done)>;

// Runs soon after a request, but never while its previous run lasts or within `min_interval` of
// that run's end. It has no timer while it is idle, and must live as long as the loop runs.
class CoalescingTask {
 public:
  // `run` must call its argument once, at the end of the run.
  CoalescingTask(EventLoop& loop, Duration min_interval,
                 std::function<void(std::function<void()> on_done)> run)
      : loop_(loop), min_interval_(min_interval), run_(std::move(run)) {}

  void request_run() {
    if (!std::exchange(is_requested_, true) && !is_running_) schedule_run();
  }
  bool is_idle() const { return !is_requested_ && !is_running_; }

 private:
  void schedule_run() {
    timer_ = loop_.schedule(std::max(next_time_, loop_.now()) - loop_.now(), [this] {
      is_requested_ = false;
      is_running_ = true;
      run_([this] {
        is_running_ = false;
        next_time_ = loop_.now() + min_interval_;
        if (is_requested_) schedule_run();
      });
    });
  }

  EventLoop& loop_;
  const Duration min_interval_;
  const std::function<void(std::function<void()>)> run_;
  bool is_requested_ = false;
  bool is_running_ = false;
  TimePoint next_time_ = TimePoint::min();
  Timer timer_;
};

}  // namespace bifrost
