#include "tests/support/simulated_loop.h"

namespace bifrost {

SimulatedLoop::~SimulatedLoop() {
  // Destroying a callback may cancel other timers, which needs a valid queue.
  while (!queue_.empty()) queue_.extract(queue_.begin());
}

SimulatedLoop::Key SimulatedLoop::enqueue(Duration delay, std::function<void()> callback) {
  const Key key{now_ + std::max(delay, Duration::zero()), next_sequence_++};
  queue_.emplace(key, std::move(callback));
  return key;
}

Timer SimulatedLoop::schedule(Duration delay, std::function<void()> callback) {
  return Timer([this, key = enqueue(delay, std::move(callback))] { queue_.extract(key); });
}

void SimulatedLoop::post_after(Duration delay, std::function<void()> callback) {
  enqueue(delay, std::move(callback));
}

void SimulatedLoop::run_blocking(std::function<void()> work, std::function<void()> on_done) {
  post_after(blocking_duration_, [work = std::move(work), on_done = std::move(on_done)] {
    work();
    if (on_done) on_done();
  });
}

void SimulatedLoop::run_for(Duration duration) {
  const TimePoint end = now_ + duration;
  while (!queue_.empty() && queue_.begin()->first.first <= end) {
    auto entry = queue_.extract(queue_.begin());
    now_ = entry.key().first;
    entry.mapped()();
  }
  now_ = end;
}

}  // namespace bifrost
