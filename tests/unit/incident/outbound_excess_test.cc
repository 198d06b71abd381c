#include "incident/outbound_excess.h"

#include <gtest/gtest.h>

#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

// A member has unprobed edge links. All samples match only on its outbound link, whose baseline is
// 100 pps, in a bucket that is 2 to 3 s old.
class OutboundExcessTest : public testing::Test {
 protected:
  static constexpr Asn kMember{2};
  static constexpr TimePoint kRoundTime{100s};
  inline static const DirectedLink kTransit{kMember, {"transit"}, wire::DIRECTION_IN};

  // `packet_counts` has one element per second, newest first.
  wire::DirectionResult& add_link(const std::string& name, Direction direction,
                                  const std::vector<int64_t>& packet_counts) {
    wire::DirectionResult& result = add_edge_link(answer_, name);
    result.set_direction(direction);
    for (const int64_t packet_count : packet_counts) add_rate_slice(result, packet_count);
    result.mutable_rates()->set_offered_pps(packet_counts[0]);
    return result;
  }

  wire::DirectionResult& add_steady_link(const std::string& name, Direction direction,
                                         int64_t pps) {
    return add_link(name, direction, std::vector(5, pps));
  }

  void add_outbound_link(int64_t pps) {
    add_dated_matches(add_steady_link("outbound", wire::DIRECTION_OUT, pps), 2, make_range(0, 50));
  }

  bool has_own_excess() {
    answer_.set_has_unprobed_edge_links(true);
    const auto round = std::make_shared<RoundResult>(
        origin_, make_round(make_range(0, 50), kRoundTime)->get_samples(), sampled_duration_);
    round->add_answer(kMember, answer_, kRoundTime);
    Tally tally;
    tally.add_round(round);
    const ConfirmedEntry entry = tally.get_confirmed_entries().at(0);
    const auto rates = round->find_link(entry.key.link)->rates.value_or(wire::RateReport{});
    const auto [measurement, transit] = measure_outbound_excess(
        {entry, rates, baseline_, {.peak_pps = 5000}}, 0, entries_, *round, kRoundTime);
    return measurement.excess_pps > 0 && transit == TransitResult::kOwnTraffic;
  }

  wire::QueryAnswer answer_;
  Asn origin_ = kMember;
  LinkBaseline baseline_{100};
  EntryMap entries_;
  Duration sampled_duration_{};
};

TEST_F(OutboundExcessTest, OneUploadShowsSteadyFlood) {
  add_outbound_link(1000);
  EXPECT_TRUE(has_own_excess());
}

TEST_F(OutboundExcessTest, LossDownstreamDoesNotHideFlood) {
  sampled_duration_ = 1s;
  add_outbound_link(1000);
  EXPECT_TRUE(has_own_excess());
}

TEST_F(OutboundExcessTest, BurstInShortRoundIsNoFlood) {
  sampled_duration_ = 100ms;
  add_outbound_link(100);
  EXPECT_FALSE(has_own_excess());
}

TEST_F(OutboundExcessTest, LongCountShowsFloodOnSlowLink) {
  sampled_duration_ = 10s;
  add_outbound_link(5);
  baseline_ = {1.2, 0.1};
  EXPECT_TRUE(has_own_excess());
  baseline_ = {2.4, 0.1};
  EXPECT_FALSE(has_own_excess());
}

TEST_F(OutboundExcessTest, MinorityOfLinkWaitsForItsCounts) {
  sampled_duration_ = 1s;
  baseline_ = {};
  add_matches(add_link("transit", wire::DIRECTION_IN, {30, -1}), 1, make_range(0, 30));
  add_matches(add_link("outbound", wire::DIRECTION_OUT, {50, -1}), 1, make_range(0, 50));
  EXPECT_FALSE(has_own_excess());
}

TEST_F(OutboundExcessTest, BalanceShowsTransitThatSamplesLack) {
  add_outbound_link(1000);
  add_steady_link("transit", wire::DIRECTION_IN, 900);
  EXPECT_FALSE(has_own_excess());
}

TEST_F(OutboundExcessTest, ArrivalWithoutRateConfirmsNothing) {
  add_outbound_link(1000);
  add_link("transit", wire::DIRECTION_IN, {0, 0, -1, 0, 0});
  EXPECT_FALSE(has_own_excess());
}

TEST_F(OutboundExcessTest, LimitCountsOnlyIfItPrecedesTheSamples) {
  add_outbound_link(1000);
  add_steady_link("transit", wire::DIRECTION_IN, 900);
  entries_[kTransit] = {
      .state = LimitState::kLimited, .state_time = kRoundTime - 2500ms, .granted_pps = 10};
  EXPECT_FALSE(has_own_excess());
  entries_[kTransit].state_time = kRoundTime - 3500ms;
  EXPECT_TRUE(has_own_excess());
}

TEST_F(OutboundExcessTest, UnconfirmedLimitCountsOnlyIfDeficitProvesIt) {
  entries_[kTransit] = {.state = LimitState::kBlocked, .limit_pps = 10};
  for (const int64_t outbound_pps : {400, 1000}) {
    answer_.Clear();
    add_outbound_link(outbound_pps);
    add_steady_link("transit", wire::DIRECTION_IN, 900);
    EXPECT_EQ(has_own_excess(), outbound_pps == 400);
  }
}

TEST_F(OutboundExcessTest, DeficitAtOtherMemberMayBeUnprobedExit) {
  origin_ = Asn{1};
  entries_[kTransit].state = LimitState::kBlocked;
  add_outbound_link(400);
  add_steady_link("transit", wire::DIRECTION_IN, 900);
  EXPECT_FALSE(has_own_excess());
}

TEST_F(OutboundExcessTest, BalanceOfOneIntervalConfirmsNothing) {
  add_outbound_link(1000);
  add_link("transit", wire::DIRECTION_IN, {900, 1500, 300, 900, 900});
  EXPECT_FALSE(has_own_excess());
}

TEST_F(OutboundExcessTest, DeficitInPartOfIntervalProvesNoLimit) {
  entries_[kTransit] = {.state = LimitState::kBlocked, .limit_pps = 10};
  wire::DirectionResult& outbound =
      add_link("outbound", wire::DIRECTION_OUT, {110, 110, 3100, 3100, 3100});
  add_dated_matches(outbound, 1, make_range(0, 10));
  add_dated_matches(outbound, 3, make_range(10, 40));
  add_steady_link("transit", wire::DIRECTION_IN, 3000);
  EXPECT_FALSE(has_own_excess());
}

TEST_F(OutboundExcessTest, OtherOutboundEntryUsesItsPartOfBalance) {
  add_outbound_link(1000);
  add_steady_link("transit", wire::DIRECTION_IN, 900);
  add_steady_link("sibling", wire::DIRECTION_OUT, 2000);
  entries_[{kMember, {"sibling"}, wire::DIRECTION_OUT}] = {};
  EXPECT_FALSE(has_own_excess());
}

}  // namespace
}  // namespace bifrost
