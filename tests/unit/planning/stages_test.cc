#include "incident/planning/lease_renewal.h"
#include "incident/planning/observations.h"
#include "incident/planning/rule_selection.h"
#include "planning_fixture.h"

namespace bifrost {
namespace {

using ObservationsTest = PlanningTest;
using VerdictsTest = PlanningTest;
using RuleSelectionTest = PlanningTest;
using RateAllocationTest = PlanningTest;
using ReconciliationTest = PlanningTest;

TEST_F(ObservationsTest, GroupCountLacksEarlierGroups) {
  const size_t signature = add_signature_group(123, 200);
  const size_t plain = add_plain_group(200);
  add_traffic(kEdge, signature, 9000, 200);
  add_traffic(kEdge, plain, 80, 200);
  const PlanInput input = get_input();
  const auto& groups = stream_.groups;
  EXPECT_EQ(count_filter(input.counts, kEdge, groups, groups[plain], now_)->offered_pps, 9080);
  EXPECT_EQ(count_group(input.counts, kEdge, groups, groups[plain], now_)->offered_pps, 80);
}

TEST_F(ObservationsTest, LimitedTrafficIsTheCountAboveTheRate) {
  set_count({kEdge, kUdp}, 5000, 200);
  add_lease({kEdge, kUdp}, 300);
  const auto limited = list_limited_traffic(settings_, leases_, get_input().counts, {}, now_);
  ASSERT_EQ(limited.size(), 1);
  EXPECT_EQ(limited[0].dropped_pps, 4700);
}

TEST_F(VerdictsTest, EachLinkIsComparedWithItsOwnCeiling) {
  const size_t plain = add_plain_group(3000);
  add_traffic(kEdge, plain, 2000, 200);
  add_traffic(kOtherEdge, plain, 2000, 2800);
  const LimitPlan plan = get_plan();
  EXPECT_EQ(plan.entries.at(kEdge).reason, wire::VERDICT_REASON_ABOVE_CEILING);
  EXPECT_EQ(plan.entries.at(kOtherEdge).reason, wire::VERDICT_REASON_WITHIN_CEILING);
  EXPECT_EQ(plan.limits.size(), 1);
}

TEST_F(VerdictsTest, GroupWithoutItsOwnEvidenceIsUndecidedAndUnexplained) {
  add_traffic(kEdge, add_plain_group(200), 9000, 200);
  stream_.found.entries[0].groups[0].is_confirmed = false;
  const LimitPlan plan = get_plan();
  EXPECT_EQ(plan.entries.at(kEdge).verdict, wire::VERDICT_UNDECIDED);
  EXPECT_TRUE(plan.limits.empty());
  EXPECT_EQ(plan.unexplained_pps, 9000);
}

TEST_F(RuleSelectionTest, BackEndWithoutTheMatchGetsThePlainRule) {
  const size_t signature = add_signature_group(123, 200);
  stream_.groups[signature].filter.pattern.tcp_window = 0;
  add_traffic(kEdge, signature, 9000, 200);
  EXPECT_TRUE(get_plan().limits.contains({kEdge, get_filter(signature)}));
  set_rule_features(0);
  EXPECT_TRUE(get_plan().limits.contains({kEdge, kUdp}));
}

TEST_F(RuleSelectionTest, FourthSignatureOfAChangingFloodIsSkipped) {
  for (const uint16_t port : {19, 123, 389, 1900}) add_signature_group(port, 200);
  const auto has_signature = [&] {
    return select_rule_layers(get_input(), kEdge, stream_.groups, stream_.groups.back(),
                              {.offered_pps = 9000, .ceiling_pps = 200})
        .has_signature;
  };
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(has_signature());
    add_lease({kEdge, get_filter(index)}, 45).count = LinkCount{};
  }
  EXPECT_FALSE(has_signature());
}

TEST_F(RateAllocationTest, ToleratedRateIsDividedByTheLinksRates) {
  const size_t signature = add_signature_group(123, 200);
  add_traffic(kEdge, signature, 30'000, 200);
  add_traffic(kOtherEdge, signature, 10'000, 200);
  figures_.tolerated_pps = 1000;
  const LimitPlan plan = get_plan();
  EXPECT_EQ(plan.limits.at({kEdge, get_filter(signature)}).limit.rate_pps(), 750);
  EXPECT_EQ(plan.limits.at({kOtherEdge, get_filter(signature)}).limit.rate_pps(), 250);
}

TEST_F(RateAllocationTest, PlainRulePassesTheCeilingAndReportsItsLoss) {
  add_traffic(kEdge, add_plain_group(200), 10'000, 200);
  const DesiredLimit limit = get_plan().limits.at({kEdge, kUdp});
  EXPECT_EQ(limit.limit.rate_pps(), 250);
  EXPECT_DOUBLE_EQ(*limit.legitimate_loss, 0.975);
}

TEST_F(ReconciliationTest, CountKeepsALeaseWithoutSamples) {
  add_plain_group(200);
  set_count({kEdge, kUdp}, 10'000, 200);
  const TrackedLease& lease = add_lease({kEdge, kUdp}, 250, kLimitHoldTime + 1s);
  EXPECT_EQ(keep_limit(get_input(), {}, {kEdge, kUdp}, lease)->flood_time, now_);
}

TEST_F(ReconciliationTest, LeaseEndsAfterTheHoldTime) {
  add_plain_group(200);
  set_count({kEdge, kUdp}, 90, 200);
  add_lease({kEdge, kUdp}, 250, kLimitHoldTime - 1s);
  add_lease({kOtherEdge, kUdp}, 250, kLimitHoldTime);
  set_count({kOtherEdge, kUdp}, 90, 200);
  const LimitPlan plan = get_plan();
  EXPECT_TRUE(plan.limits.contains({kEdge, kUdp}));
  EXPECT_FALSE(plan.limits.contains({kOtherEdge, kUdp}));
}

TEST_F(ReconciliationTest, OverridesPrecedeVerdicts) {
  const size_t plain = add_plain_group(400);
  add_traffic(kEdge, plain, 10'000, 200);
  add_traffic(kOtherEdge, plain, 90, 200);
  add_override(kEdge, LinkOverride::MODE_LIFTED);
  add_override(kOtherEdge, LinkOverride::MODE_PINNED).set_rate_pps(40);
  const LimitPlan plan = get_plan();
  ASSERT_EQ(plan.limits.size(), 1);
  EXPECT_EQ(plan.limits.at({kOtherEdge, kUdp}).limit.rate_pps(), 40);
}

}  // namespace
}  // namespace bifrost
