// Which links are limited, to what rate and for how long.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using testing::IsEmpty;

TEST_F(IncidentTest, SecondLookLimitsEntryWithOnePercent) {
  add_flow(kFromD2, 200);
  start_alliance();
  add_flow(kFromC, 19'800);
  add_flow(kFromD, 200);
  open_incident();
  run_for(80ms);

  const wire::IncidentFindings findings = get_view().findings;
  EXPECT_EQ(findings.round_count(), 2);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
  ASSERT_EQ(findings.ingress_size(), 2);
  EXPECT_NEAR(findings.ingress(1).share(), 0.01, 0.003);
  EXPECT_EQ(get_links(findings.minor_entries()), Names{"d-edge2"});
  EXPECT_EQ(get_links(findings.path()),
            (Names{"c-edge", "b-c", "a-b", "d-edge", "a-d", "a-victim"}));
}

TEST_F(IncidentTest, LimitsHoldForMinutesAndSpareLegitimateLinks) {
  const Flow& large_legitimate = add_flow(kFromB, 400);
  const Flow& noisy_legitimate = add_flow(kFromD2, 4);
  start_alliance();
  add_flow(kFromC, 3000);
  add_flow(kFromD, 1000);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{2};
  open_incident(alert);
  run_for(1s);
  expect_limits_throughout({"c-edge", "d-edge"}, 4min);

  const wire::IncidentFindings findings = get_view().findings;
  ASSERT_EQ(get_links(findings.ingress()), (Names{"c-edge", "d-edge"}));
  EXPECT_NEAR(findings.ingress(0).share(), 3000.0 / 4404, 0.03);
  EXPECT_EQ(large_legitimate.dropped_count + noisy_legitimate.dropped_count, 0);
  EXPECT_LT(findings.round_count(), 65);
  EXPECT_LT(findings.used_sample_count(), 40'000);
}

TEST_F(IncidentTest, LegitimateLinkWithoutHistoryIsNotLimited) {
  add_flow(kFromD, 500);
  start_alliance();
  add_flow(kFromC, 5000);
  run_for(2s);
  for (const std::string end : {"d-edge@d", "c-edge@c"}) {
    kill_probe(end);
    start_probe(end);
  }
  open_incident();
  run_for(1s);
  expect_limits_throughout({"c-edge"}, 30s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, HandshakesExposeSmallEntryWithoutHistory) {
  traffic_.are_answers_visible = true;
  add_clients(kFromD, 500);
  start_alliance();
  add_flow(kFromB, 5000);
  add_flow(kFromC, 600);
  run_for(2s);
  kill_probe("c-edge@c");
  start_probe("c-edge@c");
  open_incident();
  run_for(2s);
  expect_limits_throughout({"b-edge", "c-edge"}, 70s);
}

TEST_F(IncidentTest, LimitByRatesIsCeilingPlusProportionalShare) {
  add_flow(kFromC, 300);
  start_alliance();
  add_flow(kFromC, 6000);
  const Flow& small_flood = add_flow(kFromD, 2000);
  open_incident();
  run_for(5s);
  const wire::IncidentFindings findings = get_view().findings;
  ASSERT_EQ(findings.ingress_size(), 2);
  const double busy_ceiling_pps = findings.ingress(0).ceiling_pps();
  const double idle_ceiling_pps = findings.ingress(1).ceiling_pps();
  EXPECT_EQ(findings.ingress(0).reason(), wire::VERDICT_REASON_ABOVE_CEILING);
  EXPECT_NEAR(busy_ceiling_pps, 700, 100);
  EXPECT_NEAR(measure_delivered_pps(small_flood, 5s), idle_ceiling_pps + 0.005 * 2000, 5);

  set_tolerated_pps(1000, 1);
  run_for(3s);
  EXPECT_NEAR(get_rule("c-edge").rate.pps, busy_ceiling_pps + 1000 * 6300.0 / 8300, 40);
  EXPECT_NEAR(get_rule("d-edge").rate.pps, idle_ceiling_pps + 1000 * 2000.0 / 8300, 15);
}

TEST_F(IncidentTest, LimitCoversPulsesAndEndsAfterFlood) {
  add_flow(kFromC, 50);
  start_alliance();
  Flow& flood = add_flow(kFromC, 2000);
  open_incident();
  run_for(1s);
  for (int pulse = 0; pulse < 3; ++pulse) {
    flood.pps = 0;
    expect_limits_throughout({"c-edge"}, 45s);
    flood.pps = 2000;
    expect_limits_throughout({"c-edge"}, 3s);
  }
  flood.pps = 0;
  expect_limits_throughout({"c-edge"}, 60s);
  run_for(10s);
  EXPECT_THAT(get_limited_links(), IsEmpty());
  EXPECT_THAT(get_view().findings.limits(), IsEmpty());
  EXPECT_EQ(get_named_links(), Names{"c-edge"});

  run_for(30s);
  flood.pps = 2000;
  run_for(1500ms);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, FollowsFloodThatMoves) {
  add_flow(kFromB, 200);
  start_alliance();
  Flow& flood = add_flow(kFromC, 3000);
  open_incident();
  run_for(21s);
  flood.path = kFromD;
  run_for(1500ms);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
  run_for(68500ms);
  EXPECT_EQ(get_limited_links(), Names{"d-edge"});
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(IncidentTest, RuleIsNotNarrowedWithoutProfile) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 3000);
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_rule("c-edge").match.filter, make_alert().filter);
  flood.spec.destination_port = 443;
  EXPECT_LT(measure_delivered_pps(flood, 3s), 1.1 * get_rule("c-edge").rate.pps);
}

TEST_F(IncidentTest, LimitsFloodOfIdenticalPackets) {
  add_flow(kFromB, 100);
  start_alliance();
  add_flow(kFromC, 4000).has_identical_packets = true;
  add_flow(kFromD, 1000).has_identical_packets = true;
  open_incident();
  run_for(4s);
  expect_limits_throughout({"c-edge", "d-edge"}, 10s);
  EXPECT_NEAR(get_view().findings.ingress(0).share(), 0.8, 0.03);
}

TEST_F(IncidentTest, LimitsIpv6FloodAtOwnEdge) {
  start_alliance();
  add_flow({"a-edge", "a-victim"}, 2000, "2001:db8::1");
  open_incident(make_alert("2001:db8::1"));
  run_for(1s);
  expect_limits_throughout({"a-edge"}, 10s);
}

TEST_F(IncidentTest, FalseAlertLimitsNothingAndClosesWhenIdle) {
  add_flow(kFromD, 100);
  start_alliance();
  open_incident();
  expect_limits_throughout({}, 14min);
  EXPECT_THAT(get_named_links(), IsEmpty());
  EXPECT_TRUE(get_view().is_open());
  run_for(2min);
  EXPECT_FALSE(get_view().is_open());
}

TEST_F(IncidentTest, FalseAlertSparesLargeTrafficWithShortHistory) {
  add_flow(kFromD, 2000);
  start_alliance();
  for (const auto& [observed_rate, tolerated_rate] :
       std::vector<std::pair<std::optional<PacketRate>, std::optional<PacketRate>>>{
           {}, {PacketRate{5000}, {}}, {PacketRate{500}, {}}, {{}, PacketRate{100}}}) {
    Alert alert = make_alert();
    alert.observed_rate = observed_rate;
    alert.tolerated_rate = tolerated_rate;
    open_incident(alert);
    expect_limits_throughout({}, 3s);
    ASSERT_TRUE(close_incident());
  }
}

TEST_F(IncidentTest, HandshakesExposeFloodThatIsOlderThanAllProbes) {
  traffic_.are_answers_visible = true;
  add_clients(kFromD, 300);
  add_flow(kFromC, 3000);
  start_alliance();
  open_incident();
  run_for(100ms);
  expect_limits_throughout({"c-edge"}, 130s);
  EXPECT_EQ(get_view().findings.ingress(0).reason(), wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE);
}

TEST_F(IncidentTest, ObservedAndToleratedRatesDoNotOverruleCeiling) {
  add_flow(kFromC, 500);
  start_alliance();
  run_for(70s);
  Alert alert = make_alert();
  alert.observed_rate = PacketRate{500};
  open_incident(alert);
  expect_limits_throughout({}, 3s);
  alert.tolerated_rate = PacketRate{0};
  ASSERT_TRUE(submit_alert(alert));
  expect_limits_throughout({}, 10s);
  EXPECT_EQ(get_view().findings.minor_entries().at(0).reason(),
            wire::VERDICT_REASON_WITHIN_CEILING);
}

TEST_F(IncidentTest, LateAlertFindsFloodThatBeganShortlyAfterProbesStarted) {
  add_flow(kFromD, 50);
  start_alliance();
  add_flow(kFromC, 1000);
  run_for(200s);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"c-edge"}, 10s);
}

TEST_F(IncidentTest, LimitsFloodFarBelowObservedRate) {
  start_alliance();
  add_flow(kFromC, 1500);
  Alert alert = make_alert();
  alert.observed_rate = PacketRate{45'000};
  open_incident(alert);
  run_for(1s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, AlertMayPrecedeFlood) {
  add_flow(kFromD, 200);
  start_alliance();
  Alert alert = make_alert();
  alert.observed_rate = PacketRate{5000};
  open_incident(alert);
  expect_limits_throughout({}, 10s);
  add_flow(kFromC, 5000);
  run_for(2s);
  expect_limits_throughout({"c-edge"}, 20s);
}

TEST_F(IncidentTest, EarlierFloodOnNeighborHostDoesNotRaiseCeiling) {
  add_flow(kFromC, 100);
  start_alliance();
  add_flow(kFromC, 8000, "198.18.0.2");
  add_flow(kFromD, 8000, "198.18.0.2");
  run_for(10s);
  add_flow(kFromD, 2000);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"d-edge"}, 10s);
}

// L2: an approval would limit a link that has had no flood for 60 s.
TEST_F(IncidentTest, LeaseStopsAwaitingApprovalWithinAMinuteOfItsFlood) {
  policies_['c'].defaults.mode = wire::POLICY_MODE_MANUAL;
  start_alliance();
  Flow& flood = add_flow(kFromC, 2000);
  open_incident();
  run_for(5s);
  flood.pps = 0;
  run_for(50s);
  EXPECT_EQ(get_manager('c').get_orders().list_leases().size(), 1);
  run_for(9s);
  EXPECT_THAT(get_manager('c').get_orders().list_leases(), testing::IsEmpty());
}

}  // namespace
}  // namespace bifrost
