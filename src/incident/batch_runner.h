// Runs long batches of tasks in slices, so that renewals and other requests get the loop in
// between.
#pragma once

#include <deque>
#include <functional>

#include "common/event_loop.h"

namespace bifrost {

class BatchRunner {
 public:
  using Batch = std::deque<std::function<void()>>;

  // `loop` must outlive this object.
  explicit BatchRunner(EventLoop& loop) : loop_(loop) {}

  // Runs the tasks in their order, never during the call. The batches take turns.
  void add_batch(Batch batch);
  size_t count_pending_tasks() const;

 private:
  void run_slice();

  EventLoop& loop_;
  std::deque<Batch> batches_;  // None is empty.
  Timer timer_;
};

}  // namespace bifrost
