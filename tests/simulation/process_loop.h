// The event loop of one simulated process, which can be paused and killed at any callback.
#pragma once

#include <deque>
#include <map>

#include "common/recent_peak.h"
#include "tests/simulation/world.h"

namespace bifrost::simulation {

// Offsets from true time.
struct HostClock {
  Duration monotonic_offset{};
  Duration wall_offset{};
};

class ProcessLoop final : public EventLoop {
 public:
  ProcessLoop(World& world, const HostClock& clock, const NodeId& node);
  ~ProcessLoop() override;

  TimePoint now() const override { return world_.loop.now() + clock_.monotonic_offset; }
  WallTime wall_now() const override { return world_.loop.wall_now() + clock_.wall_offset; }
  Timer schedule(Duration delay, std::function<void()> callback) override;
  void post(std::function<void()> callback) override { enqueue(0s, std::move(callback), false); }
  void run_blocking(std::function<void()> work, std::function<void()> on_done) override;
  Duration get_scheduling_delay() const override { return scheduling_delay_.get_delay(now()); }
  uint64_t generate_random() override { return process_random_(); }

  // Passes input from outside the process. Inputs that are due at the same time keep their order.
  void deliver_input(std::function<void()> callback, Duration delay = {}) {
    enqueue(delay, std::move(callback), true);
  }

  bool is_paused() const { return is_paused_; }
  bool has_run_within(Duration interval) const {
    return !is_paused_ || now() - pause_time_ < interval;
  }
  // On resuming, overdue timers and waiting inputs run in a random interleaving.
  void set_paused(bool is_paused);

 private:
  uint64_t enqueue(Duration delay, std::function<void()> callback, bool is_input);
  void run_callback(uint64_t id);

  World& world_;
  const HostClock& clock_;
  lab::Random& process_random_;
  lab::Random& disk_random_;
  lab::Random& resume_random_;
  std::map<uint64_t, std::function<void()>> callbacks_;
  uint64_t next_id_ = 0;
  bool is_paused_ = false;
  TimePoint pause_time_;
  TimePoint resume_time_;
  Duration previous_pause_{};  // 0 if the process has run for longer since.
  RecentPeak scheduling_delay_;
  std::deque<uint64_t> overdue_timers_;
  std::deque<uint64_t> waiting_inputs_;
  TimePoint disk_idle_time_;
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace bifrost::simulation
