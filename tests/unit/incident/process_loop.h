// One process's view of a shared loop. Destroying it discards the process's pending callbacks.
#pragma once

#include "common/callback_guard.h"
#include "common/event_loop.h"

namespace bifrost {

class ProcessLoop final : public EventLoop {
 public:
  ProcessLoop(EventLoop& loop) : loop_(loop) {}

  TimePoint now() const override { return loop_.now(); }
  WallTime wall_now() const override { return loop_.wall_now() + wall_clock_offset_; }
  Timer schedule(Duration delay, std::function<void()> callback) override {
    const auto timer = std::make_shared<Timer>();
    *timer = loop_.schedule(
        delay, guard_.wrap_callback([this, slot = timer.get(), callback = std::move(callback)] {
          if (now() >= resume_time_) return callback();
          *slot = loop_.schedule(resume_time_ - now(), guard_.wrap_callback(callback));
        }));
    return Timer([timer] { timer->cancel(); });
  }
  void post(std::function<void()> callback) override {
    loop_.post(guard_.wrap_callback(std::move(callback)));
  }
  void run_blocking(std::function<void()> work, std::function<void()> on_done) override {
    loop_.run_blocking(guard_.wrap_callback(std::move(work)),
                       guard_.wrap_callback(std::move(on_done)));
  }
  uint64_t generate_random() override { return loop_.generate_random(); }

  // Delays the timers that fall due within `duration` until its end. Messages are still delivered.
  void pause_for(Duration duration) { resume_time_ = now() + duration; }
  // PeerStatus does not show this offset.
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }

 private:
  EventLoop& loop_;
  TimePoint resume_time_;
  Duration wall_clock_offset_{};
  CallbackGuard guard_;
};

}  // namespace bifrost
