// State machines get time, timers and randomness from an EventLoop, so that a seeded simulation
// can run the production code. All callbacks run on the loop's single thread.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

#include "common/clock.h"

namespace bifrost {

// Owns a scheduled callback. Destroying or reassigning the Timer cancels the callback, which is
// also allowed from inside that callback.
class [[nodiscard]] Timer {
 public:
  Timer() = default;
  explicit Timer(std::function<void()> cancel) : cancel_(std::move(cancel)) {}
  Timer(Timer&& other) noexcept : cancel_(std::exchange(other.cancel_, nullptr)) {}
  Timer& operator=(Timer&& other) noexcept {
    cancel();
    cancel_ = std::exchange(other.cancel_, nullptr);
    return *this;
  }
  ~Timer() { cancel(); }

  void cancel() {
    if (cancel_) std::exchange(cancel_, nullptr)();
  }

 private:
  std::function<void()> cancel_;
};

// Outlives its Timers. A stopped loop runs no more callbacks, so objects that live as long as the
// loop runs may capture `this`.
class EventLoop : public Clock {
 public:
  virtual Timer schedule(Duration delay, std::function<void()> callback) = 0;

  // For periodic work. Runs `callback` once, after at most `period`. A loop may shorten the delay
  // so that timers whose periods divide each other share a wakeup.
  virtual Timer schedule_coalesced(Duration period, std::function<void()> callback) {
    return schedule(period, std::move(callback));
  }

  // Runs `callback` after the current one returns. May be called from any thread.
  virtual void post(std::function<void()> callback) = 0;

  // Runs `work` (disk I/O) on one background thread, in call order, then `on_done` on the loop.
  virtual void run_blocking(std::function<void()> work, std::function<void()> on_done) = 0;

  // Calls `work` for each index below `count`, possibly on several threads at once, and returns
  // after the last call. No callback runs meanwhile, so `work` may read any state of the loop.
  virtual void run_parallel(size_t count, const std::function<void(size_t index)>& work) {
    for (size_t index = 0; index < count; ++index) work(index);
  }

  // By how much timers have recently been late, which shows a shortage of CPU time. A single pause
  // of the process does not count, nor does the time that its own callbacks take.
  virtual Duration get_scheduling_delay() const { return {}; }

  // For how long the loop has had work without interruption. Input that waited longer was held up
  // elsewhere.
  virtual Duration get_busy_duration() const { return {}; }

  // Cryptographically secure in production; seeded in a simulation.
  virtual uint64_t generate_random() = 0;
};

}  // namespace bifrost
