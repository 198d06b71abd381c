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

TEST_F(SampleCallQueueTest, LaterRoundsExpireBeforeFirstRounds) {
  submit_calls('1', SampleCallQueue::kMaxRunningCallCount);
  for (const char* destination : {"10.0.0.1/32", "10.0.0.2/32", "10.0.0.2/32"}) {
    queue_.submit_call(parse_prefix(destination).value(), 1,
                       [this](bool is_expired) { started_ += is_expired ? '-' : 's'; });
  }
  loop_.run_for(11s);
  EXPECT_EQ(finish_calls(1), "-s");
  loop_.run_for(20s);
  EXPECT_EQ(finish_calls(1), "-");
}

TEST_F(SampleCallQueueTest, WindowFollowsTheShortestRoundTrip) {
  for (const Duration round_trip : {0ms, 300ms, 900ms}) queue_.record_round_trip(round_trip);
  submit_calls('1', 4 * SampleCallQueue::kMaxRunningCallCount);
  EXPECT_EQ(started_.size(), 3 * SampleCallQueue::kMaxRunningCallCount);
  queue_.record_round_trip(1ms);
  EXPECT_EQ(finish_calls(2 * SampleCallQueue::kMaxRunningCallCount + 1), "1");
}

}  // namespace
}  // namespace bifrost
