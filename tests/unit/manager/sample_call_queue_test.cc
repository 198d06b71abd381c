#include "manager/sample_call_queue.h"

#include <gtest/gtest.h>

#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

class SampleCallQueueTest : public testing::Test {
 protected:
  // The probe has one link. A call appends the last digit of its destination to `started_`.
  void submit_calls(char digit, size_t call_count) {
    const Prefix destination = parse_prefix(std::string("10.0.0.") + digit + "/32").value();
    for (size_t index = 0; index < call_count; ++index)
      queue_.submit_call(destination, 1, [this, digit](bool) { started_ += digit; });
  }

  std::string finish_calls(size_t call_count) {
    started_.clear();
    for (size_t index = 0; index < call_count; ++index) queue_.finish_call();
    return started_;
  }

  SimulatedLoop loop_;
  SampleCallQueue queue_{loop_};
  std::string started_;
};

TEST_F(SampleCallQueueTest, FirstRoundsOvertakeLaterOnesWithoutStarvingThem) {
  submit_calls('1', SampleCallQueue::kMaxRunningCallCount + 3);
  EXPECT_EQ(started_.size(), SampleCallQueue::kMaxRunningCallCount);
  for (const char digit : {'2', '3', '4'}) submit_calls(digit, 3);
  EXPECT_EQ(finish_calls(13), "122233341441");
  started_.clear();
  submit_calls('1', 2);
  EXPECT_EQ(started_, "1");
}

TEST_F(SampleCallQueueTest, SourceCallExpiresWithoutTakingATurn) {
  submit_calls('1', SampleCallQueue::kMaxRunningCallCount);
  for (const Duration timeout : {1s, 3s})
    queue_.submit_source_call(timeout,
                              [this](bool is_expired) { started_ += is_expired ? '-' : 's'; });
  loop_.run_for(2s);
  EXPECT_EQ(finish_calls(1), "-s");
}

}  // namespace
}  // namespace bifrost
