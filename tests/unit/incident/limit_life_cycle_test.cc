// When a limit starts and ends, above all on a link that also carries reentering packets.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using LimitLifeCycleTest = IncidentTest;

TEST_F(LimitLifeCycleTest, OwnFloodBelowFirstEntryLimitStaysLimitedAcrossTakeover) {
  add_flow(kFromC, 300);
  start_alliance();
  add_flow(kFromC, 900);
  add_flow(kFromCViaD, 50);
  add_flow(kFromD, 50);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"c-edge", "d-edge"}, 80s);
  kill_manager('a', 0);
  expect_limits_throughout({"c-edge", "d-edge"}, 30s);
  EXPECT_EQ(get_named_links(1), (Names{"c-edge", "d-edge"}));
}

TEST_F(LimitLifeCycleTest, LimitEndsOneHoldTimeAfterOwnFlood) {
  add_flow(kFromD, 100);
  start_alliance();
  add_flow(kFromCViaD, 1000);
  Flow& own_flood = add_flow(kFromD, 500);
  open_incident();
  run_for(10s);
  own_flood.pps = 0;
  expect_limits_throughout({"c-edge", "d-edge"}, 60s);
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(LimitLifeCycleTest, RetransmissionsBehindPlainRuleDoNotProlongLimit) {
  traffic_.are_answers_visible = true;
  data_plane_traits_['d'] = {};
  add_clients(kFromD, 20);
  start_alliance();
  Flow& flood = add_flow(kFromD, 1000);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{1};
  open_incident(alert);
  run_for(40s);
  flood.pps = 0;
  expect_limits_throughout({"d-edge"}, 55s);
  run_for(15s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(LimitLifeCycleTest, PastCrowdsBehindClassesDoNotProlongLimit) {
  traffic_.are_answers_visible = true;
  Flow& clients = add_clients(kFromC, 50);
  start_alliance();
  Flow& flood = add_flow(kFromC, 2000);
  open_incident();
  run_for(10s);
  flood.pps = 0;
  for (const Duration crowd_duration : {2s, 12s}) {
    run_for(15s);
    clients.pps = 400;
    run_for(crowd_duration);
    clients.pps = 50;
  }
  run_for(31s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(LimitLifeCycleTest, KnownIssueClientsOfABlackholedVictimProlongPlainRule) {
  traffic_.are_answers_visible = true;
  data_plane_traits_['d'] = {};
  Flow& clients = add_clients(kFromD, 100);
  start_alliance();
  Flow& flood = add_flow(kFromD, 3000);
  open_incident();
  run_for(10s);
  ASSERT_EQ(get_limited_links(), Names{"d-edge"});
  clients.path.pop_back();
  clients.is_answered = false;
  flood.pps = 0;
  run_for(120s);  // Twice the hold time.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_limited_links(), Names{}), R"({ "d-edge" })");
}

TEST_F(LimitLifeCycleTest, LinkSamplesDoNotEndLimitOfFloodBelowCeiling) {
  traffic_.are_answers_visible = true;
  add_clients(kFromC, 20);
  start_alliance();
  add_flow(kFromD, 15);
  kill_managers('c');
  open_incident();
  run_for(30s);
  start_managers('c');  // After a recovery, the limited links are sampled.
  expect_limits_throughout({"d-edge"}, 90s);
}

TEST_F(LimitLifeCycleTest, ClientsReroutedBehindPlainRuleDoNotKeepIt) {
  traffic_.are_answers_visible = true;
  data_plane_traits_['d'] = {};
  Flow& clients = add_clients(kFromC, 10);
  start_alliance();
  Flow& flood = add_flow(kFromD, 100);
  open_incident();
  run_for(20s);
  clients.path = kFromD;
  run_for(5s);
  ASSERT_EQ(get_limited_links(), Names{"d-edge"});
  flood.pps = 0;
  run_for(75s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(LimitLifeCycleTest, LimitIsHeldAfterReenteringFloodReplacesOwnFlood) {
  add_flow(kFromD, 100);
  start_alliance();
  Flow& own_flood = add_flow(kFromD, 1000);
  open_incident();
  run_for(15s);
  own_flood.pps = 0;
  add_flow(kFromCViaD, 1000);
  run_for(10s);
  kill_manager('a', 0);
  expect_limits_throughout({"c-edge", "d-edge"}, 55s);
  run_for(15s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(LimitLifeCycleTest, LimitIsHeldAfterLimitedEntryStartsDetour) {
  add_flow(kFromD, 100);
  start_alliance();
  Flow& own_flood = add_flow(kFromD, 2000);
  Flow& moving_flood = add_flow(kFromC, 2000);
  open_incident();
  run_for(30s);
  own_flood.pps = 0;
  moving_flood.path = kFromCViaD;
  expect_limits_throughout({"c-edge", "d-edge"}, 60s);
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(LimitLifeCycleTest, OwnFloodNearToleratedRateKeepsItsLimit) {
  start_alliance();
  add_flow(kFromCViaD, 1500);
  add_flow(kFromD, 65);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{50};
  open_incident(alert);
  run_for(20s);
  expect_limits_throughout({"c-edge", "d-edge"}, 130s);
}

TEST_F(LimitLifeCycleTest, EndOfWholeFloodDoesNotRelieveReentry) {
  policies_['c'].defaults.mode = wire::POLICY_MODE_DRY_RUN;
  start_alliance();
  Flow& unlimited_flood = add_flow(kFromCViaD, 1000);
  Flow& limited_flood = add_flow({"b-edge", "b-edge2", "d-edge", "a-d", "a-victim"}, 1000);
  open_incident();
  run_for(15s);
  unlimited_flood.pps = limited_flood.pps = 0;
  expect_limits_throughout({"b-edge", "d-edge"}, 50s);
}

TEST_F(LimitLifeCycleTest, DropsDuringShortGapsDoNotProlongLimit) {
  add_flow(kFromD, 100);
  start_alliance();
  Flow& flood = add_flow(kFromD, 1000);
  open_incident();
  run_for(5s);
  flood.pps = 50;
  size_t answer_count = 0;
  edit_answers('d', [&](wire::QueryAnswer& answer, size_t /*sample_count*/) {
    if (++answer_count % 3 != 0) return;
    for (wire::LinkResult& link : *answer.mutable_links()) {
      for (auto& result : *link.mutable_results()) result.add_gaps();
    }
  });
  run_for(80s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(LimitLifeCycleTest, OwnCopiesBeyondExitRateStayLimited) {
  add_flow(kFromC, 300);
  start_alliance();
  add_flow(kFromC, 2000).has_identical_packets = true;
  add_flow(kFromCViaD, 1000).has_identical_packets = true;
  add_flow(kFromD, 100).has_identical_packets = true;
  open_incident();
  run_for(15s);
  expect_limits_throughout({"c-edge", "d-edge"}, 70s);
}

TEST_F(LimitLifeCycleTest, CopiesThatDoNotFollowExitRateAreLimited) {
  unprobed_ends_ = {"a-edge@a"};
  min_rate_ = {100};
  start_alliance();
  add_flow({"c-edge", "c-edge2", "a-edge", "a-victim"}, 3000).has_identical_packets = true;
  add_flow(kFromD, 80).has_identical_packets = true;
  // With a low TTL, d-edge is taken for the unprobed reentry.
  edit_answers('d', [](wire::QueryAnswer& answer, size_t /*sample_count*/) {
    for (wire::LinkResult& link : *answer.mutable_links()) {
      for (auto& result : *link.mutable_results()) result.mutable_rates()->set_mean_ttl(1);
    }
  });
  open_incident();
  run_for(15s);
  expect_limits_throughout({"c-edge", "d-edge"}, 70s);
}

TEST_F(LimitLifeCycleTest, CopiesAmongManyLegitimatePacketsAreLimited) {
  const Flow& legitimate = add_flow(kFromC, 250);
  legitimate.spec.destination_port = 443;
  start_alliance();
  add_flow(kFromC, 3000).has_identical_packets = true;
  open_incident();
  run_for(6s);
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_NE(get_rule("c-edge").match.filter, make_alert().filter);
  EXPECT_NEAR(measure_delivered_pps(legitimate, 10s), 250, 14);
}

TEST_F(LimitLifeCycleTest, SmallOwnFloodIsNamedOnceFirstEntryIsLimited) {
  add_flow(kFromB, 1000);
  add_flow(kFromD, 30);
  start_alliance();
  add_flow(kFromCViaD, 6000);
  add_flow(kFromD, 90);
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(LimitLifeCycleTest, ReentryStaysLimitedWhileRemainderExceedsItsCeiling) {
  min_rate_ = {100};
  start_alliance();
  add_flow(kFromCViaD, 500);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"c-edge", "d-edge"}, 90s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(LimitLifeCycleTest, HoldTimeStartsWhenProbeOutageEnds) {
  start_alliance();
  Flow& flood = add_flow(kFromD, 1000);
  open_incident();
  run_for(5s);
  kill_probe("d-edge@d");
  run_for(45s);
  flood.pps = 0;
  start_probe("d-edge@d");
  expect_limits_throughout({"d-edge"}, 50s);
  run_for(25s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(LimitLifeCycleTest, IdleEntryKeepsItsShareOfToleratedRate) {
  start_alliance();
  add_flow(kFromC, 2000);
  Flow& ending_flood = add_flow(kFromD, 2000);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{200};
  open_incident(alert);
  run_for(5s);
  ending_flood.pps = 0;
  run_for(30s);
  double total_pps = 0;
  for (const Rule& rule : get_rules()) total_pps += rule.rate.pps;
  EXPECT_NEAR(total_pps, 200, 2);
}

}  // namespace
}  // namespace bifrost
