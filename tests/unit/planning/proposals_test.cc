#include "incident/planning/query_order.h"
#include "planning_fixture.h"

namespace bifrost {
namespace {

class GateTest : public PlanningTest {
 protected:
  GateTest() { settings_.verdict_policy = wire::VERDICT_POLICY_GATED; }
};

TEST_F(GateTest, SignatureWithinTheBudgetIsProposedAndOneOverrideOrdersIt) {
  const size_t signature = add_signature_group(123, 4000);
  const size_t plain = add_plain_group(4000);
  add_traffic(kEdge, signature, 500, 4000);
  add_traffic(kEdge, plain, 2000, 4000);
  const LimitKey key{kEdge, get_filter(signature)};
  LimitPlan plan = get_plan();
  EXPECT_EQ(plan.entries.at(kEdge).verdict, wire::VERDICT_UNDECIDED);
  EXPECT_EQ(plan.entries.at(kEdge).reason, wire::VERDICT_REASON_WITHIN_BUDGET);
  EXPECT_TRUE(plan.limits.empty());
  EXPECT_EQ(plan.unexplained_pps, 0);
  ASSERT_EQ(plan.proposals.size(), 1);
  const double rate_pps = plan.proposals.at(key).limit().rate_pps();

  add_override(kEdge, LinkOverride::MODE_ORDERED);
  plan = get_plan();
  ASSERT_EQ(plan.limits.size(), 1);
  EXPECT_EQ(plan.limits.at(key).limit.rate_pps(), rate_pps);
  EXPECT_TRUE(plan.proposals.empty());
}

TEST_F(GateTest, ExceededBudgetLimitsEveryLinkWithTheSignature) {
  const size_t signature = add_signature_group(123, 4000);
  add_traffic(kEdge, signature, 9000, 2000);
  add_traffic(kOtherEdge, signature, 100, 2000);
  EXPECT_EQ(get_plan().limits.size(), 2);
}

TEST_F(GateTest, OnlyBothCapacitiesReplaceTheCeiling) {
  add_traffic(kEdge, add_signature_group(123, 4000), 9000, 4000);
  capacity_.packet_rate = PacketRate{20'000};
  EXPECT_EQ(get_plan().limits.size(), 1);
  capacity_.line_rate = BitRate{10e6};
  EXPECT_EQ(get_plan().limits.size(), 0);
  capacity_.background.line_bps = 3e6;
  EXPECT_EQ(get_plan().limits.size(), 1);
}

TEST_F(GateTest, LargePacketsExceedTheBudgetBelowTheCeiling) {
  add_traffic(kEdge, add_signature_group(123, 4000), 500, 4000, {.payload_size = 1400});
  capacity_.normal_rates[wire::VECTOR_UDP] = TrafficRate::from_packets(2000, 1000);
  EXPECT_EQ(get_plan().limits.size(), 0);
  capacity_.normal_rates[wire::VECTOR_UDP] = TrafficRate::from_packets(2000, 100);
  EXPECT_EQ(get_plan().limits.size(), 1);
}

TEST_F(GateTest, PortsOutsideTheIncidentCountAgainstTheCeiling) {
  add_traffic(kEdge, add_signature_group(123, 4000), 3000, 4000);
  EXPECT_EQ(get_plan().limits.size(), 0);
  capacity_.background_rates[wire::VECTOR_UDP] = TrafficRate::from_packets(2000, 100);
  EXPECT_EQ(get_plan().limits.size(), 1);
}

TEST_F(GateTest, BudgetOfAVectorWithoutAServiceIsTwiceAllTraffic) {
  const size_t plain = add_plain_group(4000);
  add_traffic(kEdge, plain, 5000, 400);
  add_traffic(kOtherEdge, plain, 1800, 3600);
  capacity_.normal_rates[wire::VECTOR_UDP] = capacity_.normal_rates[wire::VECTOR_ANY] =
      TrafficRate::from_packets(2000, 100);
  capacity_.background = TrafficRate::from_packets(4000, 100);
  EXPECT_EQ(get_plan().limits.size(), 0);
  capacity_.has_udp_service = true;
  EXPECT_EQ(get_plan().limits.size(), 1);
}

TEST_F(GateTest, FailedHandshakesNeedNoBudget) {
  const size_t plain = add_plain_group(4000);
  stream_.groups[plain].uses_handshakes = true;
  add_traffic(kEdge, plain, 500, 4000);
  ConfirmedEntry& entry = stream_.found.entries[0];
  entry.traffic[plain].incomplete_count = 100;
  entry.groups[plain].newest_incomplete_time = now_;
  EXPECT_EQ(get_plan().entries.at(kEdge).reason, wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE);
  EXPECT_EQ(get_plan().limits.size(), 1);
}

TEST_F(GateTest, QueryOrderLacksTheSamplesOfAGroupWithinItsBudget) {
  add_signature_group(123, 4000);
  const auto count_ordered_samples = [&](double packet_count, wire::VerdictPolicy policy,
                                         Duration duration = 1s) {
    WeightedSamples samples{.duration = duration};
    for (int index = 0; index < 100; ++index)
      samples.add_sample({.input = UdpPacket{}.build_input(), .time = now_},
                         {.weight = packet_count / 100});
    const wire::LimitRequest request = build_query_order(
        samples, stream_.groups, measure_group_rates(stream_.groups, samples, {}), {}, {}, policy);
    return decode_index_set(request.groups(0).samples(), 100)->size();
  };
  EXPECT_EQ(count_ordered_samples(500, wire::VERDICT_POLICY_GATED), 0);
  EXPECT_EQ(count_ordered_samples(9000, wire::VERDICT_POLICY_GATED), 100);
  EXPECT_EQ(count_ordered_samples(500, wire::VERDICT_POLICY_STRICT), 100);
  EXPECT_EQ(count_ordered_samples(500, wire::VERDICT_POLICY_GATED, 100ms), 0);
}

TEST_F(GateTest, RuleThatLosesMoreThanItSavesAwaitsAnOrder) {
  // The signature matches 14% of the clients.
  const size_t signature = add_signature_group(123, 4000);
  stream_.groups[signature].normal_pps = 280;
  add_traffic(kEdge, signature, 4000, 4000);
  const LimitKey key{kEdge, get_filter(signature)};
  EXPECT_EQ(get_plan().entries.at(kEdge).verdict, wire::VERDICT_FLOOD);
  EXPECT_TRUE(get_plan().limits.empty());
  EXPECT_EQ(get_plan().proposals.at(key).reason(), wire::PROPOSAL_REASON_HARMFUL);
  add_override(kEdge, LinkOverride::MODE_ORDERED);
  EXPECT_TRUE(get_plan().limits.contains(key));

  settings_.link_overrides.clear();
  add_traffic(kEdge, signature, 40'000, 4000);
  EXPECT_TRUE(get_plan().limits.contains(key));
}

TEST_F(GateTest, LeaseOnSynsOutlastsAGapInTheHandshakes) {
  // The ceilings have learned the flood, so it is within the budget.
  const size_t plain = add_plain_group(4000);
  stream_.groups[plain].uses_handshakes = true;
  add_traffic(kEdge, plain, 1500, 4000);
  stream_.found.entries[0].traffic[plain].vector_client_pps = 20;
  add_lease({kEdge, kUdp}, 100);
  EXPECT_TRUE(get_plan().limits.contains({kEdge, kUdp}));
}

class RequesterModeTest : public PlanningTest {
 protected:
  RequesterModeTest() { add_traffic(kEdge, add_plain_group(200), 9000, 200); }

  const LimitKey kKey{kEdge, kUdp};
};

TEST_F(RequesterModeTest, ManualModeLimitsOnlyOrderedLinks) {
  settings_.mode = wire::REQUESTER_MODE_MANUAL;
  EXPECT_TRUE(get_plan().limits.empty());
  EXPECT_EQ(get_plan().proposals.at(kKey).reason(), wire::PROPOSAL_REASON_MANUAL_MODE);
  add_override(kEdge, LinkOverride::MODE_ORDERED);
  EXPECT_TRUE(get_plan().limits.contains(kKey));
}

TEST_F(RequesterModeTest, ObserveModeOrdersOnlyDryRuns) {
  settings_.mode = wire::REQUESTER_MODE_OBSERVE;
  add_override(kEdge, LinkOverride::MODE_PINNED);
  EXPECT_TRUE(get_plan().limits.at(kKey).limit.is_dry_run());
  set_rule_features(0);
  EXPECT_TRUE(get_plan().limits.empty());
  EXPECT_EQ(get_plan().proposals.at(kKey).reason(), wire::PROPOSAL_REASON_OBSERVE_MODE);
}

}  // namespace
}  // namespace bifrost
