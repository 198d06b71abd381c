#include "evidence/limit_decision.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr RuleLayers kAllLayers{true, true, true};

TrafficGroup make_group(Vector vector = wire::VECTOR_TCP_SYN) {
  const TrafficFilter filter{*parse_prefix("198.18.0.1"), vector};
  return {.filter = filter, .plain_filter = filter};
}

TrafficGroup make_handshake_group() {
  TrafficGroup group = make_group();
  group.uses_handshakes = true;
  return group;
}

// The link has `client_pps` of clients and `flood_pps` of flood, and one sample per 10 pps.
LinkTraffic make_syn_traffic(uint32_t client_pps, uint32_t flood_pps) {
  LinkTraffic traffic;
  for (uint32_t pps = 0; pps < client_pps + flood_pps; pps += 10) {
    traffic.add_sample(pps < client_pps ? Handshake::kComplete : Handshake::kIncomplete, 10, 10);
  }
  traffic.offered_pps = traffic.peak_pps = client_pps + flood_pps;
  sum_vector_traffic(std::array{make_group()}, {&traffic, 1});
  return traffic;
}

struct DecisionInput {
  LinkTraffic traffic;
  TrafficGroup group;
  FloodFigures figures;
  RuleLayers layers;

  LimitDecision decide() const { return decide_limit(traffic, group, figures, layers); }
};

// Covers every scale from 0 to 10 million.
double draw_rate() {
  return std::floor(std::pow(10, *rc::gen::resize(100, rc::gen::inRange(-10, 70)) / 10.0));
}

std::optional<double> draw_optional_rate() {
  return *rc::gen::arbitrary<bool>() ? std::optional(draw_rate()) : std::nullopt;
}

DecisionInput draw_input() {
  const auto draw_flag = [] { return *rc::gen::arbitrary<bool>(); };
  const auto draw_count = [] { return static_cast<uint32_t>(std::sqrt(draw_rate())); };
  DecisionInput input{.group = make_group(),
                      .figures = {draw_rate(), draw_rate(), draw_optional_rate(),
                                  draw_optional_rate(), draw_optional_rate()},
                      .layers = {draw_flag(), draw_flag(), draw_flag()}};
  LinkTraffic& traffic = input.traffic;
  traffic = {.complete_count = draw_count(), .incomplete_count = draw_count()};
  traffic.sample_count = traffic.complete_count + traffic.incomplete_count + draw_count();
  traffic.vector_sample_count = traffic.sample_count + draw_count();
  traffic.delivered_pps = draw_rate();
  traffic.client_pps = traffic.complete_count > 0 ? draw_rate() : 0;
  traffic.vector_handshake_count = traffic.complete_count + traffic.incomplete_count;
  traffic.vector_client_pps = traffic.client_pps;
  traffic.offered_pps = draw_rate();
  traffic.peak_pps = traffic.offered_pps + draw_rate();
  traffic.ceiling_pps = draw_optional_rate();
  TrafficGroup& group = input.group;
  group.is_signature = draw_flag();
  if (group.is_signature) group.filter.upper_layer_length = 20;
  group.ceiling_pps = draw_optional_rate();
  group.uses_handshakes = draw_flag();
  group.is_outside_flood = draw_flag();
  group.may_hide_clients = draw_flag();
  return input;
}

RC_GTEST_PROP(LimitDecisionTest, CompletingLinkIsNeverFlood, ()) {
  DecisionInput input = draw_input();
  input.traffic.complete_count += 10;
  input.traffic.incomplete_count = input.traffic.complete_count / 9;
  RC_ASSERT(input.decide().verdict == wire::VERDICT_LEGITIMATE);
}

RC_GTEST_PROP(LimitDecisionTest, UnlabelledLinkWithinCeilingIsNeverFlood, ()) {
  DecisionInput input = draw_input();
  input.group.is_signature = false;
  input.traffic.complete_count = input.traffic.incomplete_count = 0;
  input.traffic.ceiling_pps = std::max(input.traffic.peak_pps, input.traffic.delivered_pps);
  RC_ASSERT(!input.decide().is_flood());
}

RC_GTEST_PROP(LimitDecisionTest, LimitOnRatesAlonePassesCeiling, ()) {
  const DecisionInput input = draw_input();
  const LimitDecision decision = input.decide();
  if (decision.reason != wire::VERDICT_REASON_ABOVE_CEILING) return;
  RC_ASSERT(decision.rate_pps >=
            input.traffic.ceiling_pps.value_or(input.group.ceiling_pps.value_or(INFINITY)));
}

RC_GTEST_PROP(LimitDecisionTest, ThirdOfAnswersIncompleteIsFlood, ()) {
  DecisionInput input = draw_input();
  input.traffic.incomplete_count += 30;
  input.traffic.complete_count = 2 * input.traffic.incomplete_count;
  input.traffic.sample_count = 3 * input.traffic.incomplete_count;
  input.traffic.peak_pps = std::max(10.0, 0.01 * input.figures.victim_pps);
  RC_ASSERT(input.decide().reason == wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE);
}

RC_GTEST_PROP(LimitDecisionTest, SettingsAndBackEndChangeNoVerdict, ()) {
  DecisionInput input = draw_input();
  const LimitDecision decision = input.decide();
  input.figures.tolerated_pps = draw_optional_rate();
  input.figures.capacity_pps = draw_optional_rate();
  input.figures.flood_pps = draw_rate();
  input.layers = kAllLayers;
  RC_ASSERT(input.decide().reason == decision.reason);
}

RC_GTEST_PROP(LimitDecisionTest, RuleIsFiniteSupportedAndRisesWithToleratedRate, ()) {
  DecisionInput input = draw_input();
  input.figures.tolerated_pps = draw_rate();
  const LimitDecision decision = input.decide();
  RC_ASSERT(std::isfinite(decision.rate_pps + decision.verified_pps + decision.retransmitted_pps));
  RC_ASSERT(decision.rate_pps >= 1);
  RC_ASSERT(input.layers.has_signature || decision.filter == input.group.plain_filter);
  RC_ASSERT(input.layers.has_verified_class || decision.verified_pps == 0);
  RC_ASSERT(input.layers.has_retransmitted_class || decision.retransmitted_pps == 0);
  *input.figures.tolerated_pps += draw_rate();
  RC_ASSERT(input.decide().rate_pps >= decision.rate_pps);
}

TEST(LimitDecisionTest, TakesFirstSupportedLayer) {
  const FloodFigures figures{.flood_pps = 20'200, .answered_pps = 5000};
  const LinkTraffic traffic = make_syn_traffic(200, 20'000);
  const LimitDecision classes = decide_limit(traffic, make_handshake_group(), figures, kAllLayers);
  EXPECT_EQ(classes.rate_pps, 101);
  EXPECT_EQ(classes.verified_pps, 400);
  EXPECT_EQ(classes.retransmitted_pps, 5000);
  EXPECT_EQ(decide_limit(traffic, make_handshake_group(), figures, {}).rate_pps, 5000);

  TrafficGroup signature = make_handshake_group();
  signature.is_signature = true;
  signature.filter.pattern.tcp_window = 512;
  const LinkTraffic flood = make_syn_traffic(0, 20'000);
  const LimitDecision narrow = decide_limit(flood, signature, figures, kAllLayers);
  EXPECT_EQ(narrow.filter, signature.filter);
  EXPECT_EQ(narrow.rate_pps, 100);
  EXPECT_FALSE(narrow.has_classes());
  EXPECT_EQ(decide_limit(flood, signature, figures, {}).filter, signature.plain_filter);
}

TEST(LimitDecisionTest, ExplicitToleratedRateReplacesCapacity) {
  const FloodFigures figures{.flood_pps = 20'200, .tolerated_pps = 50, .capacity_pps = 9000};
  EXPECT_EQ(
      decide_limit(make_syn_traffic(200, 20'000), make_handshake_group(), figures, {}).rate_pps,
      450);
}

TEST(LimitDecisionTest, SmallFloodIsVisibleBehindClassesOnlyWhileProbing) {
  const LimitDecision decision =
      decide_limit(make_syn_traffic(430, 450), make_handshake_group(), {}, kAllLayers);
  EXPECT_TRUE(decision.is_flood());
  EXPECT_EQ(decision.rate_pps, 5);
  EXPECT_EQ(decision.probing_pps, 865);
}

TEST(LimitDecisionTest, RuleWithoutCeilingOrHandshakesIsProvisional) {
  LinkTraffic traffic{.sample_count = 100, .offered_pps = 3000, .peak_pps = 3000};
  EXPECT_TRUE(decide_limit(traffic, make_group(wire::VECTOR_UDP), {}, {}).is_provisional);
  traffic.ceiling_pps = 600;
  EXPECT_FALSE(decide_limit(traffic, make_group(wire::VECTOR_UDP), {}, {}).is_provisional);
}

TEST(LimitDecisionTest, RetransmittedClassCoversCeilingUnlessItIncludesTheFlood) {
  LinkTraffic traffic = make_syn_traffic(0, 5000);
  traffic.ceiling_pps = 600;
  EXPECT_EQ(decide_limit(traffic, make_handshake_group(), {}, kAllLayers).retransmitted_pps, 600);
  traffic.ceiling_pps = 10'020;
  EXPECT_EQ(decide_limit(traffic, make_handshake_group(), {}, kAllLayers).retransmitted_pps, 20);
}

TEST(LimitDecisionTest, RetransmittedClassOfALinkWithoutCeilingLacksTheOtherLinksClients) {
  TrafficGroup group = make_handshake_group();
  group.ceiling_pps = 1000;
  EXPECT_EQ(decide_limit(make_syn_traffic(0, 5000), group, {}, kAllLayers).retransmitted_pps, 50);
  group.may_hide_clients = true;
  EXPECT_EQ(decide_limit(make_syn_traffic(0, 5000), group, {}, kAllLayers).retransmitted_pps, 1000);
}

TEST(LimitDecisionTest, OneClientSampleDoesNotLiftLimitOfIdleLink) {
  const auto get_rate_pps = [](uint32_t client_pps) {
    LinkTraffic traffic = make_syn_traffic(client_pps, 4000);
    traffic.ceiling_pps = 20;
    return decide_limit(traffic, make_handshake_group(), {.answered_pps = 3000}, {}).rate_pps;
  };
  EXPECT_LT(get_rate_pps(10), 50);
  EXPECT_EQ(get_rate_pps(20), 3000);
}

// A member of release 0.3.0 reports no ceiling and has no classes.
TEST(LimitDecisionTest, OneClientSampleDoesNotLiftLimitOfLinkWithoutCeiling) {
  const LinkTraffic traffic = make_syn_traffic(10, 1500);
  EXPECT_LT(decide_limit(traffic, make_handshake_group(), {.answered_pps = 1500}, {}).rate_pps, 50);
}

TEST(LimitDecisionTest, ClientsDoNotStandForFloodWithHiddenAnswers) {
  LinkTraffic traffic;
  for (int index = 0; index < 10; ++index) traffic.add_sample(Handshake::kComplete, 1, 100);
  sum_vector_traffic(std::array{make_group()}, {&traffic, 1});
  EXPECT_LE(traffic.vector_client_pps, 20);
}

TEST(LimitDecisionTest, UnansweredSynsCountAsClientsOnlyUpToACrowdUnlessTheyAreRetransmitted) {
  const auto decide_rate_pps = [](bool has_retransmissions) {
    LinkTraffic traffic{.answered_pps = 8,
                        .ceiling_pps = kCeilingMarginPps + 20,
                        .has_retransmissions = has_retransmissions};
    for (int index = 0; index < 20; ++index) traffic.add_sample(Handshake::kComplete, 25, 25);
    const std::array groups = {make_handshake_group()};
    sum_vector_traffic(groups, {&traffic, 1});
    sum_vector_answers(groups, {&traffic, 1});
    return decide_limit(traffic, groups[0], {}, {}).rate_pps;
  };
  EXPECT_NEAR(decide_rate_pps(false), 2 * 80, 5);
  EXPECT_NEAR(decide_rate_pps(true), 2 * 500, 5);
}

TEST(LimitDecisionTest, CensoredHandshakesDoNotVouchForTrafficAboveTheCeiling) {
  const auto decide_verdict = [](double offered_pps, bool has_censored_syns) {
    LinkTraffic traffic{
        .offered_pps = offered_pps, .ceiling_pps = 120, .has_censored_syns = has_censored_syns};
    for (int index = 0; index < 80; ++index) traffic.add_sample(Handshake::kComplete, 0.5, 0.5);
    return decide_limit(traffic, make_handshake_group(), {}, {}).verdict;
  };
  EXPECT_EQ(decide_verdict(60'000, true), wire::VERDICT_UNDECIDED);
  EXPECT_EQ(decide_verdict(50, true), wire::VERDICT_LEGITIMATE);
  EXPECT_EQ(decide_verdict(60'000, false), wire::VERDICT_LEGITIMATE);
}

TEST(LimitDecisionTest, FewRetransmittingClientsOnAnIdleLinkAreNoFlood) {
  LinkTraffic traffic{.sample_count = 150,
                      .offered_pps = 23,
                      .ceiling_pps = kCeilingMarginPps,
                      .has_retransmissions = true};
  EXPECT_FALSE(decide_limit(traffic, make_group(), {}, {}).is_flood());
  traffic.offered_pps = 50;
  EXPECT_TRUE(decide_limit(traffic, make_group(), {}, {}).is_flood());
}

TEST(LimitDecisionTest, CountBoundsRateThatSamplesImply) {
  LinkTraffic traffic{.sample_count = 100, .delivered_pps = 400, .ceiling_pps = 60};
  EXPECT_TRUE(decide_limit(traffic, make_group(), {}, {}).is_flood());
  traffic.max_pps = 30;
  EXPECT_FALSE(decide_limit(traffic, make_group(), {}, {}).is_flood());
}

TEST(LimitDecisionTest, PeakThatVictimNeverReceivedIsNoFlood) {
  const LinkTraffic traffic{.sample_count = 80,
                            .delivered_pps = 26,
                            .offered_pps = 27,
                            .peak_pps = 320,
                            .ceiling_pps = 76};
  EXPECT_FALSE(decide_limit(traffic, make_group(), {54, 54}, {}).is_flood());
  EXPECT_TRUE(decide_limit(traffic, make_group(), {340, 340}, {}).is_flood());
}

TEST(LimitDecisionTest, ForeignSourcesAreNoFloodOnLinkWithHiddenAnswers) {
  TrafficGroup group = make_handshake_group();
  group.is_signature = group.needs_link_evidence = true;
  LinkTraffic traffic{.sample_count = 50, .offered_pps = 13, .ceiling_pps = 78};
  EXPECT_FALSE(decide_limit(traffic, group, {}, {}).is_flood());
  traffic.incomplete_count = 1;
  EXPECT_TRUE(decide_limit(traffic, group, {}, {}).is_flood());
}

TEST(LimitDecisionTest, CompletedHandshakeKeepsRateTestOff) {
  LinkTraffic traffic{
      .sample_count = 300, .expected_handshake_count = 50, .offered_pps = 160, .ceiling_pps = 100};
  EXPECT_TRUE(decide_limit(traffic, make_handshake_group(), {}, {}).is_flood());
  traffic.complete_count = 1;
  EXPECT_FALSE(decide_limit(traffic, make_handshake_group(), {}, {}).is_flood());
}

TEST(LimitDecisionTest, ScannersCondemnNoLink) {
  const LimitDecision decision = decide_limit(make_syn_traffic(0, 300), make_handshake_group(),
                                              {.victim_pps = 1e6}, kAllLayers);
  EXPECT_EQ(decision.reason, wire::VERDICT_REASON_NEGLIGIBLE_SHARE);
}

TEST(LimitDecisionTest, UnlabelledLinkWithoutRateTestOrCeilingIsUndecided) {
  LinkTraffic traffic{.sample_count = 1000, .peak_pps = 5000};
  EXPECT_EQ(decide_limit(traffic, make_handshake_group(), {}, {}).reason,
            wire::VERDICT_REASON_NO_CEILING);
  traffic.ceiling_pps = 100;
  EXPECT_EQ(decide_limit(traffic, make_handshake_group(), {}, {}).reason,
            wire::VERDICT_REASON_TOO_FEW_LABELS);
}

TEST(LimitDecisionTest, SignatureWithoutProfileCondemnsOnlyLinksWithSilentCeiling) {
  TrafficGroup group = make_group(wire::VECTOR_DNS_RESPONSE);
  group.filter.upper_layer_length = 512;
  group.is_signature = true;
  group.has_normal_packets = false;
  LinkTraffic traffic{.sample_count = 120, .peak_pps = 40, .vector_sample_count = 120};
  traffic.ceiling_pps = 190;
  EXPECT_EQ(decide_limit(traffic, group, {}, kAllLayers).reason,
            wire::VERDICT_REASON_WITHIN_CEILING);
  traffic.ceiling_pps = 20;
  EXPECT_EQ(decide_limit(traffic, group, {}, kAllLayers).reason,
            wire::VERDICT_REASON_SIGNATURE_MATCHED);
}

TEST(LimitDecisionTest, CeilingOfSamplingErrorIsSilent) {
  TrafficGroup group = make_group(wire::VECTOR_UDP);
  group.is_signature = true;
  group.has_normal_packets = false;
  LinkTraffic traffic{.sample_count = 120, .peak_pps = 400, .ceiling_pps = 720};
  traffic.vector_sample_count = traffic.sample_count;
  EXPECT_FALSE(decide_limit(traffic, group, {}, kAllLayers).is_flood());
  traffic.silent_ceiling_pps = 720;
  EXPECT_TRUE(decide_limit(traffic, group, {}, kAllLayers).is_flood());
}

TEST(LimitDecisionTest, RiseOutsideFloodCountsOnlyIfReroutingCannotExplainIt) {
  TrafficGroup group = make_group(wire::VECTOR_UDP);
  group.is_outside_flood = true;
  const LinkTraffic traffic{.sample_count = 100, .peak_pps = 100, .ceiling_pps = 20};
  group.surplus_pps = 30;
  EXPECT_FALSE(decide_limit(traffic, group, {}, {}).is_flood());
  group.surplus_pps = 90;
  EXPECT_TRUE(decide_limit(traffic, group, {}, {}).is_flood());
}

TEST(LimitDecisionTest, FailuresWithinEarlierPeakCountOnceTheyAreFinal) {
  TrafficGroup group = make_handshake_group();
  group.usual_client_pps = 400;
  LinkTraffic traffic = make_syn_traffic(200, 200);
  traffic.ceiling_pps = 820;
  EXPECT_EQ(decide_limit(traffic, group, {}, {}).verdict, wire::VERDICT_UNDECIDED);
  traffic.has_final_handshakes = true;
  EXPECT_TRUE(decide_limit(traffic, group, {}, {}).is_flood());
}

TEST(LimitDecisionTest, CompletedHandshakesRaiseCeilingOfAcks) {
  const std::array groups = {make_handshake_group(), make_group(wire::VECTOR_TCP_ACK)};
  const LinkTraffic acks{.sample_count = 100, .peak_pps = 300, .ceiling_pps = 100};
  std::array traffic = {make_syn_traffic(300, 0), acks};
  sum_vector_traffic(groups, traffic);
  EXPECT_FALSE(decide_limit(traffic[1], groups[1], {}, {}).is_flood());
  EXPECT_TRUE(decide_limit(acks, groups[1], {}, {}).is_flood());
}

// The samples' mean rates are a fifth of the counts, because the clients have only just arrived.
TEST(LimitDecisionTest, AcksOfNewlyArrivedClientsAreNoFlood) {
  const std::array groups = {make_handshake_group(), make_group(wire::VECTOR_TCP_ACK)};
  const auto is_flood = [&](double ack_pps) {
    std::array traffic = {make_syn_traffic(200, 0), LinkTraffic{.sample_count = 100,
                                                                .delivered_pps = ack_pps / 5,
                                                                .offered_pps = ack_pps,
                                                                .ceiling_pps = 20}};
    traffic[0].offered_pps = traffic[0].peak_pps = 1000;
    sum_vector_traffic(groups, traffic);
    return decide_limit(traffic[1], groups[1], {}, {}).is_flood();
  };
  EXPECT_FALSE(is_flood(1000));
  EXPECT_TRUE(is_flood(2500));
}

TEST(LimitDecisionTest, RuleAtTheCeilingIsProvisionalIfManyHandshakesFail) {
  std::array traffic = {LinkTraffic{.sample_count = 500,
                                    .incomplete_count = 29,
                                    .expected_handshake_count = 301,
                                    .offered_pps = 3000,
                                    .ceiling_pps = 6320}};
  const TrafficGroup group = make_handshake_group();
  sum_vector_traffic(std::array{group}, traffic);
  const LimitDecision decision = decide_limit(traffic[0], group, {}, {});
  EXPECT_GE(decision.rate_pps, 6320);
  EXPECT_TRUE(decision.is_provisional);
}

TEST(LimitDecisionTest, InseparableSignatureIsComparedWithItsLinksEarlierPeak) {
  TrafficGroup group = make_group(wire::VECTOR_UDP);
  group.is_signature = true;
  group.normal_pps = 900;
  group.ceiling_pps = 12'000;
  LinkTraffic traffic{
      .sample_count = 2000, .offered_pps = 6000, .ceiling_pps = 1200, .vector_sample_count = 2100};
  EXPECT_TRUE(decide_limit(traffic, group, {}, kAllLayers).is_flood());
  traffic.ceiling_pps = 4000;
  EXPECT_FALSE(decide_limit(traffic, group, {}, kAllLayers).is_flood());
}

TEST(LimitDecisionTest, StrayFailedHandshakesDoNotLowerARuleBelowTheCeiling) {
  std::array traffic = {LinkTraffic{.sample_count = 70,
                                    .incomplete_count = 2,
                                    .expected_handshake_count = 25,
                                    .offered_pps = 900,
                                    .ceiling_pps = 320}};
  const TrafficGroup group = make_handshake_group();
  sum_vector_traffic(std::array{group}, traffic);
  EXPECT_GE(decide_limit(traffic[0], group, {}, {}).rate_pps, 320);
}

}  // namespace
}  // namespace bifrost
