#include "incident/planning/rate_allocation.h"
#include "planning_fixture.h"

namespace bifrost {
namespace {

// A flood without a signature on kEdge, and 200 pps of clients on kOtherEdge. These are two thirds
// of the earlier peak, so the headroom is 6.7%.
class CapacityTest : public PlanningTest {
 protected:
  void add_plain_flood(const UdpPacket& packet = {}) {
    const size_t plain = add_plain_group(600);
    add_traffic(kEdge, plain, 10'000, 200, packet);
    add_traffic(kOtherEdge, plain, 200, 400);
  }
  double get_rate_pps(const LimitKey& key) { return get_plan().limits.at(key).limit.rate_pps(); }
};

TEST_F(CapacityTest, PlainRulePassesWhatTheOtherLinksLeave) {
  add_plain_flood();
  capacity_.packet_rate = PacketRate{3000};
  EXPECT_NEAR(get_rate_pps({kEdge, kUdp}), 2600, 1);
}

TEST_F(CapacityTest, LinkCapacityIsDividedByTheFloodsPacketSize) {
  add_plain_flood({.payload_size = 934});
  capacity_ = {.packet_rate = PacketRate{50'000}, .line_rate = BitRate{8e6}};
  EXPECT_NEAR(get_rate_pps({kEdge, kUdp}), 913, 25);
}

TEST_F(CapacityTest, LinkCapacityDoesNotRaiseTheRuleOfAService) {
  add_plain_flood();
  capacity_.line_rate = BitRate{8e6};
  EXPECT_GT(get_rate_pps({kEdge, kUdp}), 9000);
  VictimProfile profile;
  profile.normal.packets.push_back({.input = UdpPacket{}.build_input(), .weight_pps = 300});
  capacity_.apply_profile(profile, kUdp);
  EXPECT_EQ(get_rate_pps({kEdge, kUdp}), 250);
}

TEST_F(CapacityTest, LinkCapacityDoesNotRaiseTheRuleOfARareVector) {
  add_plain_flood();
  capacity_ = {.line_rate = BitRate{80e6}, .background = TrafficRate::from_packets(20'000, 100)};
  capacity_.normal_rates[wire::VECTOR_UDP] = TrafficRate::from_packets(300, 100);
  EXPECT_GT(get_rate_pps({kEdge, kUdp}), 10'000);
  capacity_.background = TrafficRate::from_packets(40'000, 100);
  EXPECT_EQ(get_rate_pps({kEdge, kUdp}), 250);
}

TEST_F(CapacityTest, RulesMakeUpForOneThatPassesItsCeiling) {
  const size_t plain = add_plain_group(2000);
  add_traffic(kEdge, plain, 20'000, 200);
  add_traffic(kOtherEdge, plain, 2000, 1800);
  capacity_.packet_rate = PacketRate{3000};
  EXPECT_NEAR(get_rate_pps({kEdge, kUdp}) + get_rate_pps({kOtherEdge, kUdp}), 3000, 20);
}

TEST_F(CapacityTest, RulePassesWhatTheRulesOfAnotherVectorLeaveUnused) {
  const TrafficFilter icmp{kUdp.destination, wire::VECTOR_ICMP};
  stream_.groups.push_back({.filter = icmp, .plain_filter = icmp, .ceiling_pps = 20});
  stream_.groups[add_plain_group(600)].is_overlapped = false;
  add_traffic(kThirdEdge, 0, 10'000, 20);
  add_traffic(kEdge, 1, 10'000, 200);
  capacity_.packet_rate = PacketRate{3000};
  EXPECT_NEAR(get_rate_pps({kEdge, kUdp}), 1500, 1);
  stream_.found.totals[0].delivered_pps = 100;
  EXPECT_NEAR(get_rate_pps({kEdge, kUdp}), 2900, 1);
}

TEST_F(CapacityTest, TrafficOutsideTheFilterFollowsTheClients) {
  add_plain_flood();
  capacity_ = {.line_rate = BitRate{4e6}, .background = {.pps = 1000, .line_bps = 1e6}};
  capacity_.normal_rates[wire::VECTOR_UDP] = TrafficRate::from_packets(300, 62);
  const double rate_pps = get_rate_pps({kEdge, kUdp});
  // The clients' rate is now twice their earlier peak, so the background takes 1 Mbit/s more.
  set_count({kOtherEdge, kUdp}, 200, 200);
  EXPECT_NEAR(get_rate_pps({kEdge, kUdp}), rate_pps - 1250, 25);
}

TEST_F(CapacityTest, SignaturePassesAtMostTheCeilingOfItsLink) {
  const size_t signature = add_signature_group(123, 20'000);
  stream_.groups[signature].normal_pps = 1500;
  add_traffic(kEdge, signature, 100'000, 1000);
  EXPECT_EQ(get_rate_pps({kEdge, get_filter(signature)}), 1500);
}

TEST_F(CapacityTest, AnswersGiveTheCapacityWithoutASetting) {
  add_plain_flood();
  capacity_.services[wire::VECTOR_UDP] = {.served_pps = 3000, .is_saturated = true};
  EXPECT_NEAR(get_rate_pps({kEdge, kUdp}), 2600, 1);
}

TEST_F(CapacityTest, SignatureThatMatchesManyClientsPassesTheCapacity) {
  const size_t signature = add_signature_group(123, 600);
  add_traffic(kEdge, signature, 10'000, 600);
  capacity_.packet_rate = PacketRate{3000};
  stream_.groups[signature].normal_pps = 10;
  EXPECT_EQ(get_rate_pps({kEdge, get_filter(signature)}), 70);
  stream_.groups[signature].normal_pps = 40;
  EXPECT_EQ(get_rate_pps({kEdge, get_filter(signature)}), 3000);
}

TEST_F(CapacityTest, PlainRuleInPlaceOfASignaturePassesTheLinkCapacity) {
  const size_t signature = add_signature_group(123, 200);
  stream_.groups[signature].filter.pattern.tcp_window = 0;
  add_traffic(kEdge, signature, 10'000, 200);
  set_rule_features(0);
  capacity_.line_rate = BitRate{2.4e6};
  EXPECT_NEAR(get_rate_pps({kEdge, kUdp}), 3000, 1);
}

TEST_F(CapacityTest, SynClassIsAtMostTwiceTheAnswers) {
  capacity_.peak_syn_answer_pps = 1000;
  EXPECT_EQ(bound_syn_class({.answered_pps = 8000}, capacity_).answered_pps, 2000);
  EXPECT_EQ(bound_syn_class({.answered_pps = 1000}, capacity_).answered_pps, 1000);
}

TEST_F(CapacityTest, VerifiedSourcesComeOffTheSynCapacity) {
  TrafficGroup& group = stream_.groups[add_plain_group(2000)];
  group.uses_handshakes = true;
  group.usual_client_pps = 700;
  figures_ = {.flood_pps = 20'000, .answered_pps = 10'000};
  const auto get_answered_pps = [&](const RuleLayers& layers) {
    return get_rule_figures(get_input(), kEdge, group, layers, {}).answered_pps;
  };
  EXPECT_EQ(get_answered_pps({}), 10'000);
  EXPECT_EQ(get_answered_pps({.has_verified_class = true}), 9200);
}

TEST_F(CapacityTest, SmallSignatureDoesNotExemptTheRestOfAnOverload) {
  add_signature_group(123, 230'000);
  TrafficGroup& rest = stream_.groups[add_plain_group(230'000)];
  const std::array rates{TrafficRate::from_packets(81'000, 500),
                         TrafficRate::from_packets(900'000, 500)};
  for (const double capacity_bps : {10e9, 2e9}) {
    rest.is_outside_flood = true;
    enable_rate_tests({.line_rate = BitRate{capacity_bps}}, wire::VERDICT_POLICY_STRICT, rates,
                      stream_.groups);
    EXPECT_EQ(rest.is_outside_flood, capacity_bps == 10e9);
  }
}

TEST_F(CapacityTest, SeparableFloodDoesNotExposeACrowd) {
  add_signature_group(123, 200);
  TrafficGroup& crowd = stream_.groups[add_plain_group(200)];
  crowd.is_outside_flood = true;
  enable_rate_tests({.packet_rate = PacketRate{1000}}, wire::VERDICT_POLICY_STRICT,
                    std::array{TrafficRate{.pps = 9000}, TrafficRate{.pps = 700}}, stream_.groups);
  EXPECT_TRUE(crowd.is_outside_flood);
}

TEST_F(CapacityTest, OverloadHasTheCauseOfItsLargestPart) {
  add_plain_flood();
  EXPECT_EQ(get_plan().overload.capacity_fraction, std::nullopt);
  capacity_.packet_rate = PacketRate{20'000};
  EXPECT_EQ(get_plan().overload.cause, wire::OVERLOAD_CAUSE_NONE);
  capacity_.packet_rate = PacketRate{5100};
  EXPECT_EQ(get_plan().overload.capacity_fraction, 2);
  EXPECT_EQ(get_plan().overload.cause, wire::OVERLOAD_CAUSE_UNENFORCED_LIMIT);
  add_lease({kEdge, kUdp}, 4900);
  EXPECT_EQ(get_plan().overload.cause, wire::OVERLOAD_CAUSE_INSEPARABLE_FLOOD);
  leases_.get_leases().clear();
  add_override(kEdge, LinkOverride::MODE_LIFTED);
  EXPECT_EQ(get_plan().overload.cause, wire::OVERLOAD_CAUSE_OPERATOR_CHOICE);
  settings_.link_overrides.clear();
  set_count({kEdge, kUdp}, 10'000, 20'000);
  EXPECT_EQ(get_plan().overload.cause, wire::OVERLOAD_CAUSE_NO_FLOOD_VERDICT);
  stream_.found.entries.erase(stream_.found.entries.begin());
  EXPECT_EQ(get_plan().overload.cause, wire::OVERLOAD_CAUSE_UNTRACED);
}

// Returns what the victim's probe reports for 3 s of 4,000 requests per second.
ServiceCapacities measure_service(int answered_percentage, double answer_pps,
                                  std::span<const TrafficGroup> groups = {},
                                  ServiceCapacities capacities = {}) {
  WeightedSamples samples{.duration = 3s};
  for (int index = 0; index < 3000; ++index) {
    samples.add_sample(
        {.input = UdpPacket{}.build_input(), .time = TimePoint(1ms * index)},
        {.weight = 4,
         .flow = index % 100 < answered_percentage ? FlowLabel::kAnswered : FlowLabel::kUnknown});
  }
  VictimProfile profile;
  profile.normal.ceilings_pps.emplace().fill(1000);
  profile.answers.pps[wire::VECTOR_UDP] = answer_pps;
  update_service_capacities(samples, groups, profile, capacities);
  return capacities;
}

TEST(ServiceCapacityTest, IsTheAnswerRateOnceRequestsGoUnanswered) {
  EXPECT_EQ(measure_service(40, 1600).at(wire::VECTOR_UDP).estimate_capacity_pps(), 1600);
  EXPECT_EQ(measure_service(100, 4000).at(wire::VECTOR_UDP).estimate_capacity_pps(), 8000);
}

TEST(ServiceCapacityTest, OneAnswerForSeveralPacketsOfAFlowIsNoSaturation) {
  EXPECT_FALSE(measure_service(100, 2800).at(wire::VECTOR_UDP).is_saturated);
}

TEST(ServiceCapacityTest, PacketsOutsideSessionsDoNotLowerTheBudget) {
  const ServiceCapacity capacity = measure_service(50, 1400).at(wire::VECTOR_UDP);
  EXPECT_NEAR(capacity.estimate_capacity_pps(), 2000, 1);
  EXPECT_NEAR(capacity.get_budget_pps(), 4000, 1);
  EXPECT_EQ(measure_service(50, 2000).at(wire::VECTOR_UDP).get_budget_pps(), 2000);
}

TEST(ServiceCapacityTest, UnansweredFloodWithASignatureIsNoSaturation) {
  const std::array<TrafficGroup, 1> groups{
      {{.filter = {*parse_prefix("198.18.0.1"), wire::VECTOR_UDP}, .is_signature = true}}};
  EXPECT_FALSE(measure_service(40, 1600, groups).at(wire::VECTOR_UDP).is_saturated);
}

TEST(ServiceCapacityTest, FallsIfFewRequestsStayUnanswered) {
  const ServiceCapacities previous{{wire::VECTOR_UDP, {.served_pps = 4000, .is_saturated = true}}};
  EXPECT_EQ(measure_service(93, 3720, {}, previous).at(wire::VECTOR_UDP).served_pps, 3720);
  EXPECT_FALSE(measure_service(93, 3720).at(wire::VECTOR_UDP).is_saturated);
}

TEST(ServiceCapacityTest, IsUnknownIfTheVictimAnswersOnlyItsClients) {
  EXPECT_TRUE(measure_service(10, 400).empty());
  // Each request gets eight packets.
  EXPECT_TRUE(measure_service(10, 3200).empty());
}

}  // namespace
}  // namespace bifrost
