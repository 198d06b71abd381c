// While rules account for the flood, rounds are only an audit. Any change must restart them in
// time.
#include <gtest/gtest.h>

#include "incident/sampling/round_schedule.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class SteadyStateTest : public IncidentTest {
 protected:
  // Returns right after an audit, so that the next one is too late for any deadline.
  Flow& start_steady_flood() {
    traffic_.are_answers_visible = true;
    add_clients(kFromB, 200);
    start_alliance();
    Flow& flood = add_flow(kFromC, 3000);
    flood.spec.headers.tcp_window = 512;
    open_incident();
    run_for(20s);
    const uint64_t round_count = get_view().findings.round_count();
    for (int step = 0; step < 300 && get_view().findings.round_count() == round_count; ++step)
      run_for(100ms);
    EXPECT_EQ(get_limited_links(), Names{"c-edge"});
    return flood;
  }
};

TEST_F(SteadyStateTest, LimitedFloodCausesOnlyAudits) {
  start_steady_flood();
  const CounterWatcher rounds("incident_rounds_total");
  expect_limits_throughout({"c-edge"}, 4 * kAuditInterval + 5s);
  EXPECT_EQ(rounds.get_increase(), 4);
}

TEST_F(SteadyStateTest, FalseAlertCausesOnlyAudits) {
  traffic_.are_answers_visible = true;
  add_clients(kFromB, 200);
  start_alliance();
  open_incident();
  run_for(15s);
  const CounterWatcher rounds("incident_rounds_total");
  run_for(2 * kAuditInterval);
  EXPECT_EQ(rounds.get_increase(), 2);
}

// Its rate is within the noise of the victim's total.
TEST_F(SteadyStateTest, NewEntryOfOnePercentIsLimitedBetweenAudits) {
  start_steady_flood();
  add_flow(kFromD, 31).spec.headers.tcp_window = 512;
  run_for(10s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(SteadyStateTest, MovedFloodIsLimitedAtTheNextPoll) {
  start_steady_flood().path = kFromD;
  run_for(2s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(SteadyStateTest, ShortPulseOnAnotherEntryIsNamed) {
  start_steady_flood();
  Flow& pulse = add_flow(kFromD, 3000);
  run_for(300ms);
  pulse.pps = 0;
  run_for(5s);
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(SteadyStateTest, OperatorsChangeDoesNotWaitForTheNextPlan) {
  start_steady_flood();
  run_for(1100ms);
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(300ms);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST(RoundScheduleTest, LaterRoundIsOnlyAsLargeAsTheSmallestEntryNeeds) {
  RoundSchedule schedule;
  schedule.record_round(TimePoint());
  EXPECT_EQ(schedule.get_sample_count(true), 4096);
  EXPECT_EQ(schedule.get_sample_count(true, 0.04), 1024);
  EXPECT_EQ(schedule.get_sample_count(true, 0.5), 512);
}

}  // namespace
}  // namespace bifrost
