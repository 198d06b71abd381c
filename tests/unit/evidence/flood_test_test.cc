#include "evidence/flood_test.h"

#include <gmock/gmock.h>

#include <random>

namespace bifrost {
namespace {

using testing::ElementsAre;

double measure_exact_excess(double packet_count, const std::optional<LinkBaseline>& baseline,
                            const FloodProfile& profile = {}) {
  wire::RateReport rates;
  rates.set_offered_pps(packet_count / 2);
  rates.set_observed_packet_count(packet_count);
  rates.set_is_exact(true);
  return measure_excess({.link_fraction = 1}, rates, baseline, profile, false).excess_pps;
}

// Both counts cover 10 s.
double measure_sustained_excess(int packet_count, int baseline_packet_count) {
  wire::RateReport rates;
  rates.set_offered_pps(packet_count / 10.0);
  rates.set_observed_packet_count(packet_count / 5);
  rates.set_sustained_packet_count(packet_count);
  rates.set_sustained_duration_ms(10'000);
  const LinkBaseline baseline{baseline_packet_count / 10.0, 0.1};
  return measure_excess({.link_fraction = 1}, rates, baseline, {}, false).excess_pps;
}

TEST(FloodTest, ExcessIsRateBeyondTwiceBaseline) {
  EXPECT_EQ(measure_exact_excess(2000, LinkBaseline{100, 0.1}), 800);
  EXPECT_EQ(measure_exact_excess(2000, LinkBaseline{600, 0.1}), 0);
}

TEST(FloodTest, VictimBaselineBoundsLinkWithoutHistory) {
  EXPECT_EQ(measure_exact_excess(2000, std::nullopt), 1000);
  EXPECT_EQ(measure_exact_excess(2000, std::nullopt, {.baseline_pps = 900}), 0);
}

TEST(FloodTest, CountingNoiseIsNotExcess) {
  std::mt19937 random(1);
  for (const double pps : {1, 2, 5, 20}) {
    int point_estimate_error_count = 0;
    for (int trial = 0; trial < 100'000; ++trial) {
      const LinkBaseline baseline{std::poisson_distribution<int>(3 * pps)(random) / 3.0, 1 / 3.0};
      const double packet_count = std::poisson_distribution<int>(2 * pps)(random);
      point_estimate_error_count += packet_count / 2 > 2 * baseline.pps;
      ASSERT_EQ(measure_exact_excess(packet_count, baseline), 0) << pps;
    }
    fmt::print("{} pps: point estimates show excess in {} trials\n", pps,
               point_estimate_error_count);
  }
}

TEST(FloodTest, EarlierTransitIsNotPeakOfOutboundEntry) {
  wire::RateReport rates;
  rates.set_peak_pps(1000);
  const ConfirmedEntry entry{.key = {.link = {.direction = wire::DIRECTION_OUT}},
                             .sample_fraction = 1,
                             .link_fraction = 1,
                             .delivered_rate = RateEstimate{50, 150}};
  const FloodProfile profile{.onset = TimePoint{}, .baseline_pps = 50, .peak_pps = 1000};
  EXPECT_EQ(measure_excess(entry, rates, LinkBaseline{50}, profile, true).excess_pps, 0);
}

TEST(FloodTest, SmallRiseWaitsUntilRerouteWouldShow) {
  wire::RateReport rates;
  rates.set_offered_pps(28);
  rates.set_observed_packet_count(56);
  for (const auto& [age_ms, expected_pps] : {std::pair(100, 0), std::pair(2100, 28)}) {
    rates.set_onset_age_ms(age_ms);
    EXPECT_EQ(
        measure_excess({.link_fraction = 1}, rates, LinkBaseline{}, {.baseline_pps = 400}, false)
            .excess_pps,
        expected_pps);
  }
}

TEST(FloodTest, RevisionOutranksCompleteness) {
  const FloodProfile partial{.baseline_pps = 50, .has_partial_baseline = true};
  const FloodProfile complete{.baseline_pps = 650};
  const FloodProfile revised{.baseline_pps = 50, .has_partial_baseline = true, .revision = 1};
  EXPECT_TRUE(supersedes(complete, partial));
  EXPECT_TRUE(supersedes(revised, complete));
  EXPECT_FALSE(supersedes(complete, complete));
  EXPECT_FALSE(supersedes(FloodProfile{}, partial));
}

TEST(FloodTest, SmallestEntriesAreMinorUpToToleratedRate) {
  EXPECT_THAT(select_minor_entries(std::vector<double>{900, 50, 0, 60, 40}, 100),
              ElementsAre(false, true, true, false, true));
}

TEST(FloodTest, SharesAreMaxMinFair) {
  EXPECT_THAT(allocate_fair_shares(std::vector<double>{900, 10, 500}, 100),
              ElementsAre(45, 10, 45));
  EXPECT_THAT(allocate_fair_shares(std::vector<double>{20, 10}, 100), ElementsAre(20, 10));
}

TEST(FloodTest, SustainedCountShowsExcessOnSlowLink) {
  EXPECT_EQ(measure_exact_excess(20, LinkBaseline{3, 0.1}), 0);
  EXPECT_EQ(measure_sustained_excess(100, 30), 4);
}

TEST(FloodTest, NoiseInSustainedCountIsNotExcess) {
  std::mt19937 random(1);
  for (const double pps : {0.3, 1.0, 2.0, 5.0, 20.0}) {
    std::poisson_distribution<int> distribution(10 * pps);
    for (int trial = 0; trial < 100'000; ++trial) {
      const int baseline_packet_count = distribution(random);
      ASSERT_EQ(measure_sustained_excess(distribution(random), baseline_packet_count), 0) << pps;
    }
  }
}

TEST(FloodTest, PeakWithoutRiseIsNotEarlierFlood) {
  wire::RateReport rates;
  rates.set_peak_pps(450);
  rates.set_baseline_pps(40);
  rates.set_steady_s(20);
  EXPECT_EQ(measure_excess({.link_fraction = 1}, rates, LinkBaseline{40}, {}, true).excess_pps, 0);
}

}  // namespace
}  // namespace bifrost
