#include "rpc/worker_pool.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <latch>

namespace bifrost {
namespace {

TEST(WorkerPoolTest, ReturnsAfterOneCallPerIndex) {
  WorkerPool pool;
  for (size_t count = 0; count < 200; ++count) {
    std::vector<int> call_counts(count);
    pool.run_parallel(count, [&](size_t index) { ++call_counts.at(index); });
    ASSERT_THAT(call_counts, testing::Each(1));
  }
}

TEST(WorkerPoolTest, RunsCallsConcurrently) {
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof(cpus), &cpus) == 0 && CPU_COUNT(&cpus) == 1) {
    GTEST_SKIP() << "the process has one CPU";
  }
  std::latch first_two_calls(2);
  WorkerPool().run_parallel(2 * WorkerPool::kMinCallsPerThread, [&](size_t index) {
    if (index < 2) first_two_calls.arrive_and_wait();
  });
  EXPECT_TRUE(first_two_calls.try_wait());
}

}  // namespace
}  // namespace bifrost
