// An operator's choice for one link overrules its verdict.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class LinkOverrideTest : public IncidentTest {
 protected:
  void SetUp() override {
    start_alliance();
    flood_.pps = 1500;
    open_incident();
    run_for(2s);
    ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  }

  Flow& legitimate_ = add_flow(kFromD, 300);
  Flow& flood_ = add_flow(kFromC, 0);
};

TEST_F(LinkOverrideTest, OrderLimitsLegitimateLinkWithoutNamingIt) {
  override_link("d-edge", LinkOverride::MODE_ORDERED, 100);
  run_for(1s);
  ASSERT_EQ(get_rule("d-edge").rate.pps, 100);
  expect_limits_throughout({"c-edge", "d-edge"}, 80s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(LinkOverrideTest, OrderedLimitEndsOneHoldTimeAfterItsTraffic) {
  override_link("d-edge", LinkOverride::MODE_ORDERED, 100);
  run_for(80s);
  legitimate_.pps = 20;
  expect_limits_throughout({"c-edge", "d-edge"}, 55s);
  run_for(20s);
  expect_limits_throughout({"c-edge"}, 10s);
}

TEST_F(LinkOverrideTest, OrderAboveRateOfLinkPlacesNothing) {
  override_link("d-edge", LinkOverride::MODE_ORDERED, 1000);
  expect_limits_throughout({"c-edge"}, 10s);
}

TEST_F(LinkOverrideTest, OrderNeedsEvidence) {
  override_link("b-edge", LinkOverride::MODE_PINNED, 100);
  expect_limits_throughout({"c-edge"}, 10s);
}

TEST_F(LinkOverrideTest, PinOutlastsFloodAndTakeoverButNotClose) {
  override_link("c-edge", LinkOverride::MODE_PINNED, 70);
  flood_.pps = 0;
  expect_limits_throughout({"c-edge"}, 80s);
  kill_manager('a', 0);
  expect_limits_throughout({"c-edge"}, 80s);
  EXPECT_EQ(get_rule("c-edge").rate.pps, 70);
  ASSERT_TRUE(close_incident(1));
  run_for(1s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(LinkOverrideTest, LiftSparesOnlyItsLinkAcrossTakeover) {
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(1s);
  expect_limits_throughout({}, 10s);
  add_flow(kFromB, 1500);
  run_for(2s);
  kill_manager('a', 0);
  expect_limits_throughout({"b-edge"}, 20s);
  EXPECT_EQ(get_named_links(1), (Names{"b-edge", "c-edge"}));
}

TEST_F(LinkOverrideTest, LiftAppliesToLaterFlood) {
  override_link("b-edge", LinkOverride::MODE_LIFTED);
  const Flow& later_flood = add_flow(kFromB, 1500);
  run_for(10s);
  EXPECT_EQ(later_flood.dropped_count, 0);
  EXPECT_EQ(get_named_links(), (Names{"b-edge", "c-edge"}));
}

TEST_F(LinkOverrideTest, AutomaticModeRestoresLiftedLimit) {
  const double rate_pps = get_rule("c-edge").rate.pps;
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(70s);
  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(3s);
  EXPECT_NEAR(get_rule("c-edge").rate.pps, rate_pps, 0.15 * rate_pps);
}

TEST_F(LinkOverrideTest, AutomaticModeRestoresComputedRate) {
  const double rate_pps = get_rule("c-edge").rate.pps;
  override_link("c-edge", LinkOverride::MODE_PINNED, 5000);
  run_for(70s);
  ASSERT_EQ(get_rule("c-edge").rate.pps, 5000);
  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(3s);
  EXPECT_NEAR(get_rule("c-edge").rate.pps, rate_pps, 0.15 * rate_pps);
}

TEST_F(LinkOverrideTest, AutomaticModeEndsLimitOfLegitimateLinkWithoutNamingIt) {
  override_link("d-edge", LinkOverride::MODE_ORDERED, 100);
  run_for(10s);
  override_link("d-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(3s);
  EXPECT_NEAR(measure_delivered_pps(legitimate_, 67s), 300, 10);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, FloodThatStartsBehindAPinnedRuleIsNamedButACrowdIsNot) {
  traffic_.are_answers_visible = true;
  Flow& clients = add_clients(kFromD, 30);
  add_clients(kFromC, 30);
  start_alliance();
  add_flow(kFromC, 300);
  open_incident();
  run_for(10s);
  override_link("d-edge", LinkOverride::MODE_PINNED);
  run_for(8s);
  ASSERT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
  clients.pps = 400;
  run_for(15s);
  clients.pps = 30;
  run_for(30s);
  ASSERT_EQ(get_named_links(), Names{"c-edge"});
  add_flow(kFromD, 900);
  run_for(10s);
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(IncidentTest, FloodBehindAPinnedRuleWithFewClientsIsNamedWithinTenSeconds) {
  traffic_.are_answers_visible = true;
  add_clients(kFromD, 4);
  add_clients(kFromC, 20);
  start_alliance();
  add_flow(kFromC, 100);
  open_incident();
  run_for(25s);
  override_link("d-edge", LinkOverride::MODE_PINNED);
  run_for(10s);
  ASSERT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
  add_flow(kFromD, 300);
  run_for(10s);
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
}

}  // namespace
}  // namespace bifrost
