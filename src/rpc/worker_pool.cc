#include "rpc/worker_pool.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <latch>

namespace bifrost {
namespace {

size_t choose_worker_count() {
  constexpr int kMaxWorkerCount = 3;
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof(cpus), &cpus) != 0) return kMaxWorkerCount;
  return std::min(CPU_COUNT(&cpus) - 1, kMaxWorkerCount);
}

// A worker that starts after the batch has ended finds no index, and so does not use `work`.
struct ParallelBatch {
  ParallelBatch(size_t call_count, const std::function<void(size_t)>& function)
      : count(call_count), work(function), unfinished_calls(ptrdiff_t(call_count)) {}

  void run_calls() {
    for (size_t index = next_index++; index < count; index = next_index++) {
      work(index);
      unfinished_calls.count_down();
    }
  }

  const size_t count;
  const std::function<void(size_t)>& work;
  std::atomic<size_t> next_index = 0;
  std::latch unfinished_calls;
};

}  // namespace

WorkerPool::WorkerPool()
    : worker_count_(choose_worker_count()),
      threads_(std::make_unique<boost::asio::thread_pool>(worker_count_)) {}

WorkerPool::~WorkerPool() = default;

void WorkerPool::run_parallel(size_t count, const std::function<void(size_t index)>& work) {
  const auto batch = std::make_shared<ParallelBatch>(count, work);
  const size_t thread_count = std::min(count / kMinCallsPerThread, worker_count_ + 1);
  for (size_t index = 1; index < thread_count; ++index) {
    boost::asio::post(*threads_, [batch] { batch->run_calls(); });
  }
  batch->run_calls();
  batch->unfinished_calls.wait();
}

}  // namespace bifrost
