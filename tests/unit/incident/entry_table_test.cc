#include "incident/entry_table.h"

#include <gtest/gtest.h>

#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

// The origin has unprobed edge links, one probed inbound link and one outbound link.
class EntryTableTest : public testing::Test {
 protected:
  static constexpr Asn kOrigin{1};
  static constexpr TimePoint kRoundTime{100s};
  inline static const DirectedLink kInbound{kOrigin, {"inbound"}, wire::DIRECTION_IN};
  inline static const DirectedLink kOutbound{kOrigin, {"outbound"}, wire::DIRECTION_OUT};

  static void add_link(wire::QueryAnswer& answer, const DirectedLink& link, size_t match_count,
                       double pps) {
    wire::DirectionResult& result = add_edge_link(answer, link.id.value);
    result.set_direction(link.direction);
    result.mutable_rates()->set_offered_pps(pps);
    result.mutable_rates()->set_observed_packet_count(2 * pps);
    add_matches(result, 1, make_range(0, match_count));
  }

  // 1,000 pps leave on the outbound link. A fifth of its samples have no inbound match.
  static std::shared_ptr<RoundResult> make_transit_round(double inbound_pps) {
    wire::QueryAnswer answer;
    answer.set_has_unprobed_edge_links(true);
    add_link(answer, kInbound, 800, inbound_pps);
    add_link(answer, kOutbound, 1000, 1000);
    auto round = make_round(make_range(0, 1000), kRoundTime);
    round->add_answer(kOrigin, answer, kRoundTime);
    return round;
  }

  void record_round(const std::shared_ptr<RoundResult>& round) {
    tally_.add_round(round);
    table_.record_rates(*round, kRoundTime);
    table_.record_evidence(tally_, *round, kRoundTime);
  }

  VictimState victim_{.profile = {.onset = TimePoint{}, .baseline_pps = 50, .peak_pps = 1000},
                      .delivered_pps = 1000,
                      .tolerated_pps = 5};
  Tally tally_;
  EntryTable table_{{}, victim_};
  EntryMap& entries_ = table_.get_entries();
};

TEST_F(EntryTableTest, RateBalanceConfirmsUnprobedEntry) {
  record_round(make_transit_round(800));
  EXPECT_TRUE(entries_.contains(kOutbound));
}

TEST_F(EntryTableTest, RateBalanceRefutesSamplesWithoutInboundMatch) {
  record_round(make_transit_round(1000));
  EXPECT_TRUE(entries_.contains(kInbound));
  EXPECT_FALSE(entries_.contains(kOutbound));
}

TEST_F(EntryTableTest, DeficitBehindUnconfirmedLimitRefutesNothing) {
  const auto round = make_transit_round(3000);
  record_round(round);
  EXPECT_FALSE(entries_.contains(kOutbound));
  entries_.at(kInbound).state = LimitState::kBlocked;
  record_round(round);
  EXPECT_TRUE(entries_.contains(kOutbound));
}

TEST_F(EntryTableTest, LimitedOutboundIngressFloodsDespiteSmallSampleFraction) {
  victim_.delivered_pps = 50;
  entries_[kOutbound] = {.link_fraction = 0.005, .state = LimitState::kLimited};
  table_.record_rates(*make_transit_round(0), kRoundTime);
  EXPECT_TRUE(entries_.at(kOutbound).is_flooding());
}

TEST_F(EntryTableTest, RateOfReenteringFloodIsNotCreditedToOtherSamples) {
  const auto record_samples = [&](size_t reentered_count, double link_pps) {
    wire::QueryAnswer answer;
    add_link(answer, kInbound, 50 + reentered_count, link_pps);
    answer.mutable_links(0)->mutable_results(0)->mutable_rates()->set_is_exact(true);
    wire::QueryAnswer detour;
    add_link(detour, kInbound, reentered_count, 1000);
    add_link(detour, kOutbound, reentered_count, 1000);
    const auto round = make_round(make_range(0, 50 + reentered_count), kRoundTime);
    round->add_answer(kOrigin, answer);
    round->add_answer(Asn{2}, detour);
    tally_ = Tally();
    record_round(round);
  };
  record_samples(30, 80);
  record_samples(0, 1000);
  EXPECT_FALSE(entries_.contains(kInbound));
}

TEST_F(EntryTableTest, LeaseOfAnotherDriverRestartsHoldTimeAfterIsolation) {
  for (const Duration rate_age : {2s, 70s}) {
    entries_[kInbound] = {.rate_time = kRoundTime - rate_age, .last_flood_time = kRoundTime - 70s};
    table_.adopt_lease(kInbound, {}, {}, kRoundTime);
    EXPECT_EQ(entries_.at(kInbound).last_flood_time == kRoundTime, rate_age == 70s);
  }
}

TEST_F(EntryTableTest, UnnamedFloodCountsTowardRenewal) {
  victim_.profile.baseline_pps = 900;
  victim_.delivered_pps = 1500;
  entries_[kInbound] = {.max_baseline_pps = 0, .state = LimitState::kLimited};
  table_.record_rates(*make_transit_round(800), kRoundTime);
  EXPECT_TRUE(entries_.at(kInbound).is_flooding());
}

TEST_F(EntryTableTest, FirstRateAfterProbeOutageDoesNotPromoteReentry) {
  // The samples show only 40 pps of the link's own.
  wire::QueryAnswer answer;
  add_link(answer, kInbound, 40, 1000);
  const auto round = make_round(make_range(0, 40), kRoundTime);
  round->add_answer(kOrigin, answer);
  for (const bool is_rate_unknown : {true, false}) {
    entries_[kInbound] = {.kind = EntryKind::kReentry,
                          .rate_time = kRoundTime - 1s,
                          .is_rate_unknown = is_rate_unknown};
    record_round(round);
    EXPECT_EQ(entries_.at(kInbound).has_own_flood, !is_rate_unknown);
    // A promotion also needs the link's rate at the samples' times.
    EXPECT_EQ(entries_.at(kInbound).kind, EntryKind::kReentry);
  }
}

TEST_F(EntryTableTest, UndatedUploadDoesNotNameRiseThatExitMayFeed) {
  for (const double exit_pps : {1000, 0}) {
    wire::QueryAnswer answer;
    add_link(answer, kInbound, 50, 1000);
    answer.mutable_links(0)->mutable_results(0)->mutable_rates()->set_onset_age_ms(1000);
    wire::QueryAnswer detour;
    add_link(detour, kOutbound, 0, exit_pps);
    const auto round = std::make_shared<RoundResult>(
        kOrigin, make_round(make_range(0, 50), kRoundTime)->get_samples(), 0s);
    round->add_answer(kOrigin, answer, kRoundTime);
    round->add_answer(Asn{2}, detour, kRoundTime);
    record_round(round);
    EXPECT_EQ(entries_.contains(kInbound), exit_pps == 0);
  }
}

TEST_F(EntryTableTest, TakeoverKeepsBaselineBound) {
  entries_[kOutbound] = {.max_baseline_pps = 20};
  wire::IncidentFindings findings;
  table_.add_entries(findings, kRoundTime);
  EntryTable successor({}, victim_);
  successor.inherit_findings(findings, kRoundTime, kRoundTime);
  EXPECT_EQ(successor.get_threshold_pps(kOutbound), 40);
}

TEST_F(EntryTableTest, FloodingBoundaryKeepsItsKindOnSamplesOfOtherLinks) {
  const DirectedLink boundary{Asn{2}, {"boundary"}};
  entries_[boundary] = {.kind = EntryKind::kBoundary,
                        .upstream_asn = kOrigin,
                        .first_entries = {kInbound},
                        .rate_time = kRoundTime,
                        .last_flood_time = kRoundTime};
  const auto round = make_transit_round(800);
  record_round(round);
  EXPECT_EQ(entries_.at(boundary).kind, EntryKind::kBoundary);
  entries_.at(boundary).last_flood_time = kRoundTime - 1s;
  record_round(round);
  EXPECT_EQ(entries_.at(boundary).kind, EntryKind::kAdjacent);
}

TEST_F(EntryTableTest, OnlyFallbackLeaseLeavesBoundaryUnchanged) {
  entries_[kOutbound] = {.kind = EntryKind::kBoundary};
  wire::LeaseStatus status;
  status.mutable_limit()->set_placement(wire::PLACEMENT_FALLBACK);
  table_.adopt_lease(kOutbound, {}, status, kRoundTime);
  EXPECT_EQ(entries_.at(kOutbound).kind, EntryKind::kBoundary);
  status.mutable_limit()->set_placement(wire::PLACEMENT_INGRESS);
  table_.adopt_lease(kOutbound, {}, status, kRoundTime);
  EXPECT_EQ(entries_.at(kOutbound).kind, EntryKind::kIngress);
}

TEST_F(EntryTableTest, ReentrySamplesRenewEvidenceOfUnlimitedIngress) {
  entries_[kInbound] = {.evidence = {{make_sample(0)}}, .state = LimitState::kOrdered};
  wire::QueryAnswer detour;
  add_link(detour, kInbound, 800, 800);
  add_link(detour, kOutbound, 800, 800);
  const auto round = make_transit_round(800);
  round->add_answer(Asn{2}, detour);
  record_round(round);
  EXPECT_EQ(entries_.at(kInbound).evidence.get_newest_time(), kRoundTime);
}

}  // namespace
}  // namespace bifrost
