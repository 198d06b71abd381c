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

TEST_F(SteadyStateTest, IncidentStaysFloodedBetweenPushedCounts) {
  start_steady_flood();
  for (int step = 0; step < 140; ++step) {
    run_for(500ms);
    ASSERT_TRUE(get_view(0).findings.is_flooded() && get_view(1).findings.is_flooded()) << step;
  }
}

// The rules' classes pass the clients, so that a round often has no failed handshake.
TEST_F(SteadyStateTest, IncidentStaysFloodedWhileItsRulesPassOnlyClients) {
  traffic_.are_answers_visible = true;
  add_clients(kFromB, 200);
  add_clients(kFromC, 50);
  add_clients(kFromD, 50);
  start_alliance();
  const std::array floods = {&add_flow(kFromC, 2000), &add_flow(kFromD, 1000)};
  open_incident();
  for (int second = 0; second < 180; ++second) {
    run_for(1s);
    ASSERT_TRUE(get_view().findings.is_flooded()) << second;
  }
  for (Flow* flood : floods) flood->pps = 0;
  run_for(kEvidenceWindow + 5s);
  EXPECT_FALSE(get_view().findings.is_flooded());
}

// A limit on a reentry hides the entries behind it, which the victim's own samples cannot show.
TEST_F(SteadyStateTest, RoundsGoOnForALimitThatMayHideAnEntry) {
  add_flow(kFromB, 200).spec.headers.ttl = 255;
  start_alliance();
  add_flow({"b-edge2", "b-c", "c-edge", "b-edge", "a-b", "a-victim"}, 3000);
  open_incident();
  const CounterWatcher skipped_rounds("incident_skipped_rounds_total");
  run_for(25s);
  EXPECT_EQ(skipped_rounds.get_increase(), 0);
}

// The victim's samples are the same before and after the clients change their link.
TEST_F(SteadyStateTest, UnansweredFloodIsLimitedWhenItsLinksClientsLeave) {
  traffic_.are_answers_visible = true;
  Flow& clients = add_clients(kFromC, 30);
  start_alliance();
  Flow& flood = add_flow(kFromC, 750);
  flood.spec.source_pool.emplace();
  flood.is_answered = false;
  open_incident();
  run_for(13s);
  ASSERT_EQ(get_limited_links(), Names{});
  clients.path = kFromB;
  run_for(25s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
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

TEST_F(SteadyStateTest, StandbyGetsEverySecondOfTheChartFromFewReports) {
  start_steady_flood();
  size_t report_count = 0;
  network_.set_interceptor([&](const NodeId&, const NodeId&, wire::Envelope& envelope) {
    report_count += envelope.incident_sync().has_report();
    return true;
  });
  const size_t point_count = get_view(1).rate_history.size();
  run_for(20s);
  const IncidentView view = get_view(1);
  EXPECT_LE(report_count, 6);
  EXPECT_NEAR(view.rate_history.size() - point_count, 20, 1);
  EXPECT_NEAR(view.findings.offered_pps(), 3200, 300);
  EXPECT_EQ(view.driver_name, get_view(0).driver_name);
  network_.set_interceptor({});
}

TEST_F(SteadyStateTest, StandbyOfAnEarlierReleaseGetsWholeReports) {
  start_steady_flood();
  network_.set_protocol_revision(get_manager('a', 0).get_transport().get_local_node(),
                                 get_manager('a', 1).get_transport().get_local_node(), 2);
  size_t update_count = 0;
  network_.set_interceptor([&](const NodeId&, const NodeId&, wire::Envelope& envelope) {
    update_count += envelope.incident_sync().has_rate_update();
    return true;
  });
  run_for(10s);
  EXPECT_EQ(update_count, 0);
  network_.set_interceptor({});
}

TEST_F(SteadyStateTest, StandbyTakesOverWithoutAGap) {
  start_steady_flood();
  run_for(8s);
  kill_manager('a', 0);
  expect_limits_throughout({"c-edge"}, 130s);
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
