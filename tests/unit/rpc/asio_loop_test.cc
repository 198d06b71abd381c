#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <csignal>

#include "common/files.h"
#include "tests/unit/rpc/loop_fixture.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using AsioLoopTest = LoopFixture;

TEST_F(AsioLoopTest, RunsTimersInOrderUnlessCancelled) {
  std::vector<int> calls;
  Timer cancelled;
  Timer first = loop_.schedule(0ms, [&] {
    first.cancel();
    cancelled.cancel();
    calls.push_back(1);
  });
  cancelled = loop_.schedule(0ms, [&] { calls.push_back(2); });
  const Timer last = loop_.schedule(2ms, [&] { calls.push_back(3); });
  const Timer distant = loop_.schedule(Duration::max(), [&] { calls.push_back(4); });
  ASSERT_TRUE(run_until([&] { return calls.size() >= 2; }));
  EXPECT_THAT(calls, ElementsAre(1, 3));
}

TEST_F(AsioLoopTest, BusyDurationEndsWhenTheLoopWaits) {
  TimePoint start = loop_.now();
  Duration busy_duration{};
  Timer timer;
  std::function<void()> repeat_work = [&] {
    busy_duration = loop_.get_busy_duration();
    if (busy_duration < 20ms && loop_.now() - start < 10s) return loop_.post(repeat_work);
    timer = loop_.schedule(1s, [&] {
      EXPECT_EQ(loop_.get_busy_duration(), 0s);
      loop_.stop();
    });
  };
  loop_.post(repeat_work);
  loop_.run();
  EXPECT_GE(busy_duration, 20ms);
}

TEST_F(AsioLoopTest, CoalescedTimerSharesTheDeadlineOfAnEarlierOne) {
  constexpr Duration kPeriod = 1s;
  std::vector<int> calls;
  const Timer first = loop_.schedule_coalesced(kPeriod, [&] { calls.push_back(1); });
  const Timer exact = loop_.schedule(kPeriod, [&] { calls.push_back(3); });
  const Timer second = loop_.schedule_coalesced(kPeriod, [&] { calls.push_back(2); });
  ASSERT_TRUE(run_until([&] { return calls.size() == 3; }));
  EXPECT_THAT(calls, ElementsAre(1, 2, 3));
}

TEST_F(AsioLoopTest, RunsBlockingWorkInOrderAndFinishesItBeforeReturning) {
  std::vector<int> work_calls;
  std::vector<int> done_calls;
  for (int index = 0; index < 3; ++index) {
    loop_.run_blocking([&, index] { work_calls.push_back(index); },
                       [&, index] { done_calls.push_back(index); });
  }
  loop_.stop();
  loop_.run();
  EXPECT_THAT(work_calls, ElementsAre(0, 1, 2));
  ASSERT_TRUE(run_until([&] { return done_calls == work_calls; }));
}

TEST_F(AsioLoopTest, DescriptorWatchIsLevelTriggered) {
  const FileDescriptor descriptor(eventfd(1, EFD_NONBLOCK));
  int call_count = 0;
  Timer watch = loop_.watch_descriptor(descriptor.get(), [&] {
    if (++call_count == 3) watch.cancel();
  });
  ASSERT_TRUE(run_until([&] { return call_count >= 3; }));
  run_for(5ms);
  EXPECT_EQ(call_count, 3);
}

TEST_F(AsioLoopTest, DeliversEachSignal) {
  int call_count = 0;
  loop_.add_signal_handler(SIGUSR1, [&] { ++call_count; });
  for (int expected_count = 1; expected_count <= 2; ++expected_count) {
    ASSERT_EQ(std::raise(SIGUSR1), 0);
    ASSERT_TRUE(run_until([&] { return call_count == expected_count; }));
  }
}

TEST_F(AsioLoopTest, OnlyConsecutiveLateWakeupsAreSchedulingDelay) {
  run_late_timer(loop_);
  EXPECT_EQ(loop_.get_scheduling_delay(), 0s);
  run_late_timer(loop_);
  EXPECT_GE(loop_.get_scheduling_delay(), kTimerDelay / 2);
}

}  // namespace
}  // namespace bifrost
