// The production EventLoop. It uses the thread that calls run(). run_blocking() and run_parallel()
// start further ones when they first need them. Only post(), stop() and the clocks are thread-safe.
#pragma once

#include <functional>
#include <memory>

#include "common/event_loop.h"

namespace boost::asio {
class io_context;
}

namespace bifrost {

class AsioLoop final : public EventLoop {
 public:
  AsioLoop();
  ~AsioLoop() override;

  TimePoint now() const override;
  WallTime wall_now() const override;
  Duration get_suspended_duration() const override;
  Timer schedule(Duration delay, std::function<void()> callback) override;
  Timer schedule_coalesced(Duration period, std::function<void()> callback) override;
  void post(std::function<void()> callback) override;
  void run_blocking(std::function<void()> work, std::function<void()> on_done) override;
  void run_parallel(size_t count, const std::function<void(size_t index)>& work) override;
  Duration get_scheduling_delay() const override;
  Duration get_busy_duration() const override;
  uint64_t generate_random() override;

  // Runs callbacks until stop(), then waits for the queued blocking work, so that the objects
  // that it uses can be destroyed. May be called again.
  void run();
  void stop();

  // Runs `handler` on the loop at each delivery. A signal may have several handlers.
  void add_signal_handler(int signal_number, std::function<void()> handler);

  // Calls `on_ready` once per loop iteration while `descriptor` is readable (level-triggered, and
  // possibly spuriously), until the result is destroyed. One watch per descriptor at a time; the
  // caller closes the descriptor after ending the watch.
  Timer watch_descriptor(int descriptor, std::function<void()> on_ready);

  boost::asio::io_context& get_io_context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace bifrost
