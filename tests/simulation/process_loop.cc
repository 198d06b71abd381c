#include "tests/simulation/process_loop.h"

namespace bifrost::simulation {

ProcessLoop::ProcessLoop(World& world, const HostClock& clock, const NodeId& node)
    : world_(world),
      clock_(clock),
      process_random_(world.get_random_stream(fmt::format("process {}", node))),
      disk_random_(world.get_random_stream(fmt::format("disk {}", node))),
      resume_random_(world.get_random_stream(fmt::format("resume {}", node))) {}

ProcessLoop::~ProcessLoop() {
  // Destroying a callback may cancel other timers, which needs a valid map.
  while (!callbacks_.empty()) callbacks_.extract(callbacks_.begin());
}

Timer ProcessLoop::schedule(Duration delay, std::function<void()> callback) {
  return Timer([this, id = enqueue(delay, std::move(callback), false)] { callbacks_.extract(id); });
}

void ProcessLoop::run_blocking(std::function<void()> work, std::function<void()> on_done) {
  const bool is_slow = disk_random_.draw_index(50) == 0;
  disk_idle_time_ =
      std::max(disk_idle_time_, now()) + draw_duration(disk_random_, 100us, is_slow ? 400ms : 5ms);
  enqueue(
      disk_idle_time_ - now(),
      [this, work = std::move(work), on_done = std::move(on_done)] {
        work();
        if (on_done) enqueue(100us, on_done, false);
      },
      false);
}

void ProcessLoop::set_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) return;
  if (is_paused) {
    pause_time_ = now();
    if (pause_time_ - resume_time_ > previous_pause_) previous_pause_ = 0s;
    return;
  }
  // As in the daemon, only consecutive pauses count as a shortage of CPU time.
  resume_time_ = now();
  const Duration pause = resume_time_ - pause_time_;
  scheduling_delay_.add_sample(std::min(pause, std::exchange(previous_pause_, pause)), now());
  const double input_probability = resume_random_.draw_uniform(-0.5, 1.5);
  while (!overdue_timers_.empty() || !waiting_inputs_.empty()) {
    const bool prefers_input = resume_random_.draw_uniform(0, 1) < input_probability;
    const bool takes_input = overdue_timers_.empty() || (prefers_input && !waiting_inputs_.empty());
    std::deque<uint64_t>& queue = takes_input ? waiting_inputs_ : overdue_timers_;
    run_callback(queue.front());
    queue.pop_front();
  }
}

uint64_t ProcessLoop::enqueue(Duration delay, std::function<void()> callback, bool is_input) {
  const uint64_t id = next_id_++;
  callbacks_.emplace_hint(callbacks_.end(), id, std::move(callback));
  world_.loop.post_after(delay, [this, id, is_input, token = std::weak_ptr(lifetime_token_)] {
    if (token.expired()) return;
    if (!is_paused_) return run_callback(id);
    (is_input ? waiting_inputs_ : overdue_timers_).push_back(id);
  });
  return id;
}

void ProcessLoop::run_callback(uint64_t id) {
  if (auto entry = callbacks_.extract(id)) entry.mapped()();
}

}  // namespace bifrost::simulation
