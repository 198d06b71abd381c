#include <gtest/gtest-spi.h>

#include "common/metrics.h"
#include "manager/manager_metrics.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class CurrentRatesTest : public IncidentTest {
 protected:
  void start_floods(const Alert& alert = make_alert()) {
    add_clients(kFromB, 400);
    start_alliance();
    add_flow(kFromC, 2000);
    add_flow(kFromD, 1000);
    open_incident(alert);
    run_for(15s);
  }
};

TEST_F(CurrentRatesTest, OfferedRateIncludesALiftedLink) {
  start_floods();
  run_for(70s);
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(20s);
  EXPECT_NEAR(get_view().findings.offered_pps(), 3400, 300);
}

// The parameter is true if the probes are on taps, and so precede the rules anyway.
class HiddenDropsTest : public CurrentRatesTest, public testing::WithParamInterface<bool> {
 protected:
  HiddenDropsTest() {
    traffic_.counts_drops = true;
    traffic_.are_answers_visible = true;
    traffic_.mirrors_dropped_packets = GetParam();
    for (const char member : {'c', 'd'}) {
      data_plane_traits_[member] = {.features = kAllRuleFeatures,
                                    .hidden_drop_directions = {wire::DIRECTION_IN}};
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Probes, HiddenDropsTest, testing::Bool());

TEST_P(HiddenDropsTest, OverlappingRulesCountEachDropOnce) {
  add_clients(kFromC, 50);
  start_alliance();
  add_flow(kFromC, 1500).spec.headers.tcp_window = 512;
  add_flow(kFromC, 1500);
  open_incident();
  for (int step = 0; step < 6; ++step) {
    run_for(5s);
    EXPECT_NEAR(get_view().findings.offered_pps(), 3100, 400) << "step " << step;
  }
  ASSERT_EQ(get_rules().size(), 2);
  EXPECT_NEAR(get_view().peak_rate.value().pps, 3100, 400);
}

// While the leases await approval, the probe counts the whole flood under both rules' filters.
TEST_P(HiddenDropsTest, NewOverlappingRulesDoNotExceedTheProbesPeak) {
  policies_['c'].defaults.mode = wire::POLICY_MODE_MANUAL;
  add_clients(kFromC, 50);
  start_alliance();
  add_flow(kFromC, 1500).spec.headers.tcp_window = 512;
  add_flow(kFromC, 1500);
  open_incident();
  run_for(8s);
  for (const wire::LeaseStatus& lease : get_manager('c').get_orders().list_leases())
    approve_lease('c', lease.lease_id());
  run_for(15s);
  ASSERT_EQ(get_rules().size(), 2);
  EXPECT_NEAR(get_view().peak_rate.value().pps, 3100, 400);
}

TEST_P(HiddenDropsTest, FloodSlightlyAboveItsLimitCountsTheDropsOnce) {
  start_alliance();
  add_flow(kFromC, 2000);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{1400};
  open_incident(alert);
  run_for(15s);
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  for (int step = 0; step < 6; ++step) {
    run_for(5s);
    EXPECT_NEAR(get_view().findings.offered_pps(), 2000, 200) << "step " << step;
  }
}

TEST_P(HiddenDropsTest, RatesAndSharesIncludeTheDropsOnce) {
  start_alliance();
  Flow& large_flood = add_flow(kFromC, 1500);
  Flow& small_flood = add_flow(kFromD, 500);
  open_incident();
  for (int step = 0; step < 14; ++step) {
    run_for(5s);
    const wire::IncidentFindings findings = get_view().findings;
    EXPECT_NEAR(findings.offered_pps(), 2000, 300) << "step " << step;
    ASSERT_EQ(findings.ingress_size(), 2);
    EXPECT_NEAR(findings.ingress(0).offered_pps(), 1500, 225) << "step " << step;
    EXPECT_NEAR(findings.ingress(0).share(), 0.75, 0.05) << "step " << step;
  }
  large_flood.pps = small_flood.pps = 0;
  run_for(75s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(CurrentRatesTest, EntryOfUnreachableMemberCountsAsUnlimitedWhileTheFloodLasts) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 1000);
  open_incident();
  run_for(5s);
  kill_managers('c');
  run_for(90s);
  ASSERT_EQ(get_limited_links(), Names{});
  EXPECT_EQ(count_unlimited_entries(get_view()), 1);
  flood.pps = 0;
  run_for(75s);
  EXPECT_EQ(count_unlimited_entries(get_view()), 0);
}

TEST_F(CurrentRatesTest, RateWithoutItsProbeIsUnknown) {
  start_floods();
  EXPECT_FALSE(get_view().findings.is_offered_unknown());
  kill_probe("c-edge@c");
  run_for(20s);
  const wire::IncidentFindings findings = get_view().findings;
  EXPECT_TRUE(findings.is_offered_unknown());
  EXPECT_FALSE(findings.is_delivered_unknown());
  ASSERT_EQ(findings.ingress_size(), 2);
  for (const auto& entry : findings.ingress()) {
    EXPECT_EQ(entry.is_offered_unknown(), entry.link() == "c-edge");
  }
}

TEST_F(CurrentRatesTest, DeliveredRateIsUnknownIfOnlyIdleProbesAnswer) {
  start_floods();
  kill_probe("a-edge@a");
  run_for(20s);
  EXPECT_FALSE(get_view().findings.is_delivered_unknown());
  for (const char* end : {"a-victim@a", "a-b@a", "a-d@a"}) kill_probe(end);
  run_for(20s);
  EXPECT_TRUE(get_view().findings.is_delivered_unknown());
  EXPECT_TRUE(get_view().findings.is_offered_unknown());
  for (const char* end : {"a-victim@a", "a-b@a", "a-d@a"}) start_probe(end);
  run_for(20s);
  EXPECT_FALSE(get_view().findings.is_delivered_unknown());
}

TEST_F(CurrentRatesTest, RateHistoryMarksUnknownRates) {
  start_floods();
  for (const char* end : {"a-victim@a", "a-b@a", "a-d@a"}) kill_probe(end);
  run_for(20s);
  ASSERT_TRUE(get_view().rate_history.back().is_delivered_unknown);
  ASSERT_TRUE(close_incident());
  const std::vector<RatePoint> points = get_view(1).rate_history;
  EXPECT_FALSE(points.front().is_delivered_unknown);
  EXPECT_TRUE(points.back().is_delivered_unknown);
  EXPECT_TRUE(points.back().is_offered_unknown);
}

TEST_F(CurrentRatesTest, GaugesCountOpenIncidentsWithUnknownRates) {
  const auto read_gauges = [&] {
    const ManagerMetrics metrics(get_manager('a'));
    return std::pair(get_gauge("unknown_offered_rates", "").Value(),
                     get_gauge("unknown_delivered_rates", "").Value());
  };
  start_floods();
  EXPECT_THAT(read_gauges(), testing::Pair(0, 0));
  kill_probe("c-edge@c");
  run_for(20s);
  EXPECT_THAT(read_gauges(), testing::Pair(1, 0));
  for (const char* end : {"a-victim@a", "a-b@a", "a-d@a"}) kill_probe(end);
  run_for(20s);
  EXPECT_THAT(read_gauges(), testing::Pair(1, 1));
  ASSERT_TRUE(close_incident());
  EXPECT_THAT(read_gauges(), testing::Pair(0, 0));
}

TEST_F(CurrentRatesTest, ToleratedRateStaysAfterALift) {
  start_floods();
  run_for(70s);
  const double initial_pps = get_view().findings.tolerated_pps();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(20s);
  const double tolerated_pps = get_view().findings.tolerated_pps();
  EXPECT_GT(tolerated_pps, 0.9 * initial_pps);
}

TEST_F(CurrentRatesTest, RatesOfAnInferredVectorOmitOtherTraffic) {
  start_floods({.filter = {*parse_prefix("198.18.0.1")}, .infers_vector = true, .actor = "noc"});
  const IncidentView view = get_view();
  EXPECT_EQ(view.filter.vector, wire::VECTOR_TCP_SYN);
  EXPECT_NEAR(view.findings.minor_entries().at(0).offered_pps(), 400, 60);
  EXPECT_NEAR(view.findings.offered_pps(), 3400, 250);
  EXPECT_NEAR(view.findings.delivered_pps(), 400, 150);
  EXPECT_NEAR(view.rate_history.back().offered.pps, 3400, 250);
  EXPECT_NEAR(view.rate_history.back().delivered.pps, 400, 150);
}

}  // namespace
}  // namespace bifrost
