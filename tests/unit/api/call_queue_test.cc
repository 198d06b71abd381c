#include "api/call_queue.h"

#include <gmock/gmock.h>

#include "tests/support/memory_event_log.h"
#include "tests/support/memory_register_store.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

using testing::ElementsAre;

class CallQueueTest : public testing::Test {
 protected:
  void push_call(const std::string& name, QueuedCall call = {}) {
    call.run = [this, name](const Result<>& admission) {
      outcomes_.push_back(admission ? name : name + " refused");
    };
    queue_.push(std::move(call));
  }

  SimulatedLoop loop_;
  MemoryEventLog log_{loop_};
  MemoryRegisterStore registers_{loop_};
  CallQueue queue_{loop_, log_, registers_};
  std::vector<std::string> outcomes_;
};

TEST_F(CallQueueTest, RunsBulkCallsLast) {
  push_call("trace 1", {.is_bulk = true});
  push_call("trace 2", {.is_bulk = true});
  push_call("alert");
  loop_.run_for(1s);
  EXPECT_THAT(outcomes_, ElementsAre("alert", "trace 1", "trace 2"));
}

TEST_F(CallQueueTest, RunsOneSliceOfCallsPerLoopIteration) {
  for (size_t index = 0; index <= CallQueue::kMaxSliceCallCount; ++index) push_call("alert");
  size_t call_count = 0;
  loop_.post([&] { call_count = outcomes_.size(); });
  loop_.run_for(1s);
  EXPECT_EQ(call_count, CallQueue::kMaxSliceCallCount);
  EXPECT_EQ(outcomes_.size(), CallQueue::kMaxSliceCallCount + 1);
}

TEST_F(CallQueueTest, AnswersEveryCallWhenFull) {
  for (size_t index = 0; index <= CallQueue::kMaxCallCount; ++index)
    push_call("trace", {.is_bulk = true});
  EXPECT_THAT(outcomes_, ElementsAre("trace refused"));
  push_call("alert");
  loop_.run_for(1s);
  EXPECT_EQ(outcomes_[1], "alert");
  EXPECT_EQ(outcomes_.size(), CallQueue::kMaxCallCount + 2);
}

TEST_F(CallQueueTest, RefusesCallThatWasCancelledWhileItWaited) {
  const std::stop_source disconnection;
  push_call("abandoned list", {.cancellation = disconnection.get_token()});
  push_call("list");
  disconnection.request_stop();
  loop_.run_for(1s);
  EXPECT_THAT(outcomes_, ElementsAre("abandoned list refused", "list"));
}

TEST_F(CallQueueTest, WaitsForHistoryUntilTimeout) {
  log_.state = HistoryState::kCatchingUp;
  push_call("early list", {.needs_history = true});
  loop_.run_for(CallQueue::kMaxHistoryDelay - 1s);
  push_call("late list", {.needs_history = true});
  push_call("alert");
  loop_.run_for(2s);
  EXPECT_THAT(outcomes_, ElementsAre("alert", "early list refused"));
  log_.state = HistoryState::kCurrent;
  loop_.run_for(20ms);
  EXPECT_EQ(outcomes_.back(), "late list");
}

TEST_F(CallQueueTest, DelayedChangeWaitsForCurrentHistoryUntilTimeout) {
  log_.state = HistoryState::kPossiblyStale;
  push_call("first delayed", {.needs_history = true, .arrival_time = loop_.now() - 5s});
  push_call("new", {.needs_history = true, .arrival_time = loop_.now()});
  loop_.run_for(CallQueue::kReconnectionTimeout - 1s);
  push_call("second delayed", {.needs_history = true, .arrival_time = loop_.now() - 5s});
  loop_.run_for(2s);
  EXPECT_THAT(outcomes_, ElementsAre("new", "first delayed"));
  log_.state = HistoryState::kCurrent;
  loop_.run_for(20ms);
  EXPECT_EQ(outcomes_.back(), "second delayed");
}

}  // namespace
}  // namespace bifrost
