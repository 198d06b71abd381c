#include "incident/planning/query_order.h"
#include "planning_fixture.h"

namespace bifrost {
namespace {

// Each of three links has an earlier peak of 1,000 pps.
class CrowdTest : public PlanningTest {
 protected:
  static constexpr double kLinkCeilingPps = 2020;
  static constexpr double kVictimCeilingPps = 6020;

  // Returns the index of the plain group.
  size_t add_plain_traffic(const std::array<double, 3>& rates_pps) {
    const size_t plain = add_plain_group(kVictimCeilingPps);
    for (size_t index = 0; const DirectedLink& link : {kEdge, kOtherEdge, kThirdEdge})
      add_traffic(link, plain, rates_pps.at(index++), kLinkCeilingPps);
    return plain;
  }

  std::set<DirectedLink> list_plain_rules() {
    std::set<DirectedLink> links;
    for (const auto& [key, limit] : get_plan().limits) {
      if (key.rule == kUdp) links.insert(key.link);
    }
    return links;
  }
};

class GatedCrowdTest : public CrowdTest {
 protected:
  GatedCrowdTest() { settings_.verdict_policy = wire::VERDICT_POLICY_GATED; }
};

TEST_F(GatedCrowdTest, RiseOfAllLinksIsOnlyProposed) {
  add_plain_traffic({3500, 3700, 3900});
  EXPECT_EQ(list_plain_rules(), std::set<DirectedLink>());
  EXPECT_EQ(get_plan().proposals.size(), 3);
  settings_.verdict_policy = wire::VERDICT_POLICY_STRICT;
  EXPECT_EQ(list_plain_rules().size(), 3);
}

TEST_F(GatedCrowdTest, RiseOfAllLinksIsLimitedAboveAKnownCapacity) {
  add_plain_traffic({3700, 3700, 3700});
  capacity_.packet_rate = PacketRate{8000};
  EXPECT_EQ(list_plain_rules().size(), 3);
}

TEST_F(GatedCrowdTest, TenfoldRiseOfAllLinksIsLimited) {
  add_plain_traffic({10'000, 10'000, 10'000});
  EXPECT_EQ(list_plain_rules().size(), 3);
}

TEST_F(GatedCrowdTest, RiseOfOneLinkIsLimited) {
  add_plain_traffic({7500, 1000, 1000});
  EXPECT_EQ(list_plain_rules(), std::set{kEdge});
}

TEST_F(GatedCrowdTest, LinksWithoutSamplesHaveNotRisen) {
  add_traffic(kEdge, add_plain_group(kVictimCeilingPps), 7500, kLinkCeilingPps);
  EXPECT_EQ(list_plain_rules(), std::set{kEdge});
}

TEST_F(GatedCrowdTest, SamplingErrorOfTheVictimsCeilingIsNoMissingLink) {
  stream_.groups[add_plain_traffic({2200, 2200, 2200})].ceiling_pps = 1.1 * kVictimCeilingPps;
  EXPECT_EQ(list_plain_rules(), std::set<DirectedLink>());
}

TEST_F(GatedCrowdTest, NoLinkIsLimitedWhileTheLoadIsUnderTwiceTheCrowd) {
  add_plain_traffic({9000, 3000, 3000});
  EXPECT_EQ(list_plain_rules(), std::set<DirectedLink>());
  set_count({kEdge, kUdp}, 13'000, kLinkCeilingPps);
  EXPECT_EQ(list_plain_rules(), std::set{kEdge});
}

TEST_F(GatedCrowdTest, RareVectorFollowsTheCrowdOfTheMainOne) {
  const TrafficFilter icmp{kUdp.destination, wire::VECTOR_ICMP};
  stream_.groups.push_back({.filter = icmp, .plain_filter = icmp, .ceiling_pps = 220});
  stream_.groups[add_plain_group(kVictimCeilingPps)].is_overlapped = false;
  add_traffic(kEdge, 0, 300, 120);
  set_count({kEdge, kUdp}, 0, kLinkCeilingPps);
  for (const DirectedLink& link : {kEdge, kOtherEdge, kThirdEdge})
    add_traffic(link, 1, 1000, kLinkCeilingPps);
  EXPECT_TRUE(get_plan().limits.contains({kEdge, icmp}));
  for (const DirectedLink& link : {kEdge, kOtherEdge, kThirdEdge})
    set_count({link, kUdp}, 3000, kLinkCeilingPps);
  EXPECT_TRUE(get_plan().limits.empty());
}

TEST_F(GatedCrowdTest, CrowdBesideACopyingFloodIsServedFirst) {
  add_plain_traffic({30'000, 2500, 2500});
  EXPECT_EQ(list_plain_rules(), std::set{kEdge});
  capacity_.packet_rate = PacketRate{10'000};
  EXPECT_EQ(list_plain_rules(), std::set{kEdge});
  EXPECT_NEAR(get_plan().limits.at({kEdge, kUdp}).limit.rate_pps(), 4000, 1);
}

TEST_F(GatedCrowdTest, AnsweredCrowdIsWithinACapacityThatOnlyAnswersSuggest) {
  const size_t plain = add_plain_traffic({30'000, 3000, 3000});
  capacity_.services[wire::VECTOR_UDP] = {.served_pps = 9000, .is_saturated = true};
  EXPECT_EQ(list_plain_rules().size(), 3);
  for (ConfirmedEntry& entry : stream_.found.entries) entry.traffic[plain].answered_pps = 3000;
  EXPECT_EQ(list_plain_rules(), std::set{kEdge});
}

TEST_F(GatedCrowdTest, TransitOfALinkIsNotCountedTwice) {
  add_plain_traffic({3000, 3000, 3000});
  capacity_.packet_rate = PacketRate{10'000};
  set_count({kEdge, kUdp}, 9000, 3 * kLinkCeilingPps);
  WeightedSamples samples{.duration = 1s};
  samples.add_sample({.input = UdpPacket{}.build_input(), .time = now_}, {.weight = 1});
  stream_.window.add_round(std::make_shared<RoundResult>(Asn{64512}, samples));
  stream_.found.own_fractions[{kEdge, kUdp}] = 1.0 / 3;
  EXPECT_EQ(list_plain_rules(), std::set<DirectedLink>());
}

TEST_F(GatedCrowdTest, BoundaryAndTheEntryBehindItAreNotCountedTwice) {
  add_signature_group(123, 320);
  const size_t plain = add_plain_group(320);
  add_traffic(kEdge, 0, 45, 20);
  add_traffic(kOtherEdge, plain, 150, 320);
  add_traffic(kThirdEdge, plain, 150, 320);
  stream_.found.totals[plain].delivered_pps = 150;
  std::vector<ConfirmedEntry>& entries = stream_.found.entries;
  entries[2].key.kind = EntryKind::kBoundary;
  stream_.found.own_fractions[{kThirdEdge, kUdp}] = 1;
  for (const bool has_member_returned : {true, false}) {
    entries[1].is_in_latest_round = has_member_returned;
    entries[2].is_in_latest_round = !has_member_returned;
    EXPECT_EQ(get_plan().entries.at(kEdge).reason, wire::VERDICT_REASON_WITHIN_BUDGET);
  }
}

TEST_F(GatedCrowdTest, CopyingFloodOfAnotherVectorDoesNotCondemnACrowd) {
  const TrafficFilter icmp{kUdp.destination, wire::VECTOR_ICMP};
  stream_.groups.push_back({.filter = icmp, .plain_filter = icmp, .ceiling_pps = 220});
  stream_.groups[add_plain_group(kVictimCeilingPps)].is_overlapped = false;
  add_traffic(kEdge, 0, 50'000, 220);
  set_count({kEdge, kUdp}, 0, kLinkCeilingPps);
  for (const DirectedLink& link : {kEdge, kOtherEdge, kThirdEdge})
    add_traffic(link, 1, 3000, kLinkCeilingPps);
  capacity_.line_rate = BitRate{16e6};
  EXPECT_EQ(list_plain_rules(), std::set<DirectedLink>());
  EXPECT_TRUE(get_plan().limits.contains({kEdge, icmp}));
}

// A flood with a signature, and beside it other traffic of four times the victim's earlier peak.
class CrowdBesideSignatureTest : public CrowdTest {
 protected:
  CrowdBesideSignatureTest() {
    add_signature_group(123, kVictimCeilingPps);
    stream_.groups[add_plain_traffic({10'000, 1000, 1000})].is_outside_flood = true;
    add_traffic(kOtherEdge, 0, 50'000, kLinkCeilingPps);
    add_lease({kOtherEdge, get_filter(0)}, 250);
    stream_.found.entries[1].traffic[0].delivered_pps = stream_.found.totals[0].delivered_pps = 250;
    delivered_ = TrafficRate::from_packets(12'250, 62);
  }

  LimitPlan plan_round() {
    enable_rate_tests(capacity_, settings_.verdict_policy, kRates, stream_.groups);
    return get_plan();
  }

  const std::array<TrafficRate, 2> kRates{{{.pps = 50'000}, {.pps = 12'000}}};
  const LimitKey kKey{kEdge, kUdp};
};

TEST_F(CrowdBesideSignatureTest, StrictPolicyKeepsL2AboveTheCapacityAndSaysWhy) {
  capacity_.packet_rate = PacketRate{9000};
  const LimitPlan plan = plan_round();
  EXPECT_FALSE(plan.limits.contains(kKey));
  EXPECT_EQ(plan.entries.at(kEdge).verdict, wire::VERDICT_UNDECIDED);
  EXPECT_EQ(plan.entries.at(kEdge).reason, wire::VERDICT_REASON_POSSIBLE_CROWD);
  EXPECT_EQ(plan.proposals.at(kKey).reason(), wire::PROPOSAL_REASON_POSSIBLE_CROWD);
  EXPECT_EQ(plan.overload.cause, wire::OVERLOAD_CAUSE_POSSIBLE_CROWD);
  add_override(kEdge, LinkOverride::MODE_ORDERED);
  EXPECT_EQ(get_plan().limits.at(kKey).limit.rate_pps(),
            plan.proposals.at(kKey).limit().rate_pps());
}

TEST_F(CrowdBesideSignatureTest, QueryOrderLacksThePossibleCrowd) {
  capacity_.packet_rate = PacketRate{9000};
  plan_round();
  WeightedSamples samples{.duration = 1s};
  samples.add_sample({.input = UdpPacket{.source_port = 5000}.build_input(), .time = now_},
                     {.weight = 12'000});
  const wire::LimitRequest request =
      build_query_order(samples, stream_.groups, kRates, {}, capacity_, settings_.verdict_policy);
  EXPECT_TRUE(decode_index_set(request.groups(1).samples(), 1)->empty());
}

TEST_F(CrowdBesideSignatureTest, StrictPolicyLimitsItIfTheOtherFloodHasNoHeaderValue) {
  capacity_.packet_rate = PacketRate{9000};
  stream_.groups[1].surplus_pps = 1000;
  EXPECT_TRUE(plan_round().limits.contains(kKey));
}

TEST_F(CrowdBesideSignatureTest, GateLimitsItAboveAKnownCapacity) {
  settings_.verdict_policy = wire::VERDICT_POLICY_GATED;
  capacity_.packet_rate = PacketRate{9000};
  EXPECT_TRUE(plan_round().limits.contains(kKey));
}

TEST_F(CrowdBesideSignatureTest, GateProposesARuleWithoutAKnownCapacity) {
  settings_.verdict_policy = wire::VERDICT_POLICY_GATED;
  const LimitPlan plan = plan_round();
  EXPECT_FALSE(plan.limits.contains(kKey));
  EXPECT_EQ(plan.proposals.at(kKey).reason(), wire::PROPOSAL_REASON_POSSIBLE_CROWD);
}

TEST_F(CrowdBesideSignatureTest, GateLimitsItIfTheVictimReceivesAndAnswersUnderHalf) {
  settings_.verdict_policy = wire::VERDICT_POLICY_GATED;
  capacity_.services[wire::VECTOR_UDP] = {.served_pps = 12'000};
  EXPECT_FALSE(plan_round().limits.contains(kKey));
  set_count({kEdge, get_filter(0)}, 0, kLinkCeilingPps);
  set_count(kKey, 30'000, kLinkCeilingPps);
  EXPECT_TRUE(get_plan().limits.contains(kKey));
}

TEST_F(CrowdBesideSignatureTest, GateLimitsASurplusThatTheVictimDoesNotAnswer) {
  settings_.verdict_policy = wire::VERDICT_POLICY_GATED;
  double& answered_pps = stream_.found.entries[0].traffic[1].answered_pps;
  answered_pps = 9000;
  EXPECT_FALSE(plan_round().limits.contains(kKey));
  answered_pps = 1000;
  EXPECT_TRUE(get_plan().limits.contains(kKey));
  settings_.verdict_policy = wire::VERDICT_POLICY_STRICT;
  EXPECT_FALSE(get_plan().limits.contains(kKey));
}

TEST_F(CrowdTest, SynsThatAnOutboundRuleDropsAreNoFloodToClosedPorts) {
  const size_t plain = add_plain_group(kVictimCeilingPps);
  add_traffic(kEdge, plain, 130, 20);
  LinkTraffic& traffic = stream_.found.entries[0].traffic[plain];
  traffic.complete_count = 50;
  traffic.client_pps = 80;
  traffic.unserved_pps = 50;
  EXPECT_EQ(get_plan().entries.at(kEdge).verdict, wire::VERDICT_FLOOD);
  add_lease(
      {{kMember, LinkId{"victim"}, wire::DIRECTION_OUT}, {kUdp.destination, wire::VECTOR_TCP_SYN}},
      10);
  EXPECT_EQ(get_plan().entries.at(kEdge).verdict, wire::VERDICT_LEGITIMATE);
}

// Half of the clients' handshakes fail, while a flood with a signature fills the victim's link.
class LostAckTest : public CrowdTest {
 protected:
  LostAckTest() {
    add_signature_group(123, kVictimCeilingPps);
    TrafficGroup& group = stream_.groups[add_plain_traffic({2500, 2500, 2500})];
    group.uses_handshakes = true;
    group.usual_client_pps = 3000;
    for (ConfirmedEntry& entry : stream_.found.entries) {
      entry.traffic[1].complete_count = entry.traffic[1].incomplete_count = 50;
      entry.groups[1].newest_incomplete_time = now_;
      entry.groups[1].failures = {now_ - 2s, now_};
    }
  }
};

TEST_F(LostAckTest, FailuresOfAllLinksCountOnlyOnceTheyOutlastTheFloodsLimit) {
  EXPECT_EQ(list_plain_rules().size(), 0);
  for (ConfirmedEntry& entry : stream_.found.entries) entry.groups[1].failures.start = now_ - 8s;
  TrackedLease& lease = add_lease({kOtherEdge, get_filter(0)}, 250);
  lease.state_time = now_ - 1s;
  EXPECT_EQ(list_plain_rules().size(), 0);
  lease.state_time = now_ - 5s;
  EXPECT_EQ(list_plain_rules().size(), 3);
}

TEST_F(LostAckTest, FloodOfAnotherVectorNeedsNoSignatureToExplainThem) {
  const TrafficFilter icmp{kUdp.destination, wire::VECTOR_ICMP};
  stream_.groups[0] = {.filter = icmp, .plain_filter = icmp, .ceiling_pps = 220};
  EXPECT_EQ(list_plain_rules().size(), 3);
  stream_.found.totals[0].delivered_pps = 50'000;
  EXPECT_EQ(list_plain_rules().size(), 0);
}

TEST_F(LostAckTest, FailuresOfSomeLinksCountAtOnce) {
  stream_.found.entries[2].traffic[1].incomplete_count = 0;
  EXPECT_EQ(list_plain_rules(), (std::set{kEdge, kOtherEdge}));
}

}  // namespace
}  // namespace bifrost
