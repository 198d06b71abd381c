// Fork-join parallelism for a thread that owns all state: it runs a batch of independent calls
// together with the workers, and continues only after the last one. No other state needs a lock.
#pragma once

#include <functional>
#include <memory>

namespace boost::asio {
class thread_pool;
}

namespace bifrost {

class WorkerPool {
 public:
  // A call takes 10 to 100 microseconds, and waking a worker about 10.
  static constexpr size_t kMinCallsPerThread = 4;

  // Starts one worker for each further CPU that the process may use, and at most three.
  WorkerPool();
  ~WorkerPool();

  // See EventLoop::run_parallel(). Never waits for a worker that has not begun a call, so workers
  // that get no CPU time rarely cause a delay.
  void run_parallel(size_t count, const std::function<void(size_t index)>& work);

 private:
  const size_t worker_count_;
  std::unique_ptr<boost::asio::thread_pool> threads_;
};

}  // namespace bifrost
