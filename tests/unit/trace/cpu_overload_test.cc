#include <gtest/gtest.h>

#include "tests/unit/trace/shared_cpu.h"

namespace bifrost {
namespace {

// The parameter is the CPU time of one reply. The largest uses most of the requests' timeout.
class CpuOverloadTest : public testing::TestWithParam<Duration> {};

TEST_P(CpuOverloadTest, SlowAllianceAnswersWithoutExtraMessages) {
  constexpr int kAllianceSize = 200;
  constexpr int kRequestCount = 20;
  TestAlliance alliance(generate_edges(kAllianceSize, 7), 2);
  SharedCpu cpu(alliance, GetParam());
  std::vector<std::shared_ptr<RequestResult>> results;
  for (uint32_t origin = 5; results.size() < kRequestCount; origin += 9) {
    results.push_back(
        alliance.start_request(make_query(fmt::format("10.{}.0.1", origin)), {}, origin));
  }
  alliance.loop.run_for(2 * TestAlliance::kTimeout);
  for (const auto& result : results) EXPECT_EQ(result->answered.size(), kAllianceSize);
  EXPECT_LT(cpu.delegation_count, 1.1 * kRequestCount * kAllianceSize);
  EXPECT_LT(cpu.reply_count, 2.5 * kRequestCount * kAllianceSize);
}

INSTANTIATE_TEST_SUITE_P(, CpuOverloadTest, testing::Values(25us, 50us, 100us));

TEST(QueueDelayMonitorTest, PauseIsNoQueueDelay) {
  SimulatedLoop loop;
  QueueDelayMonitor monitor(loop);
  loop.run_for(6s);
  monitor.record_timer_delay(5990ms);
  loop.run_for(30ms);
  monitor.record_timer_delay(6s);
  monitor.record_timer_delay(900ms);
  EXPECT_EQ(monitor.make_report().queue_delay_ms(), 30);
}

TEST(QueueDelayMonitorTest, IntervalsGrowWithQueueDelayUntilItExpires) {
  SimulatedLoop loop;
  QueueDelayMonitor monitor(loop);
  monitor.record_timer_delay(49ms);
  EXPECT_EQ(monitor.scale_interval(4ms), 4ms);
  monitor.record_timer_delay(150ms);
  EXPECT_EQ(monitor.scale_interval(4ms), 100ms);
  EXPECT_EQ(get_progress_interval(monitor.make_report()), 700ms);
  monitor.record_timer_delay(1h);
  loop.run_for(2s);
  EXPECT_EQ(monitor.scale_interval(4ms), 400ms);
  EXPECT_EQ(get_progress_interval(monitor.make_report()), 1s);
  loop.run_for(1s);
  EXPECT_EQ(monitor.scale_interval(4ms), 4ms);
}

}  // namespace
}  // namespace bifrost
