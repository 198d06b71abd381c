#include "evidence/concurrent_rate.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

// One link, with one bucket and one slice per second.
class ConcurrentRateTest : public testing::Test {
 protected:
  struct Second {
    int64_t packet_count = 0;
    uint32_t own_sample_count = 0;
    uint32_t transit_sample_count = 0;
  };

  // `seconds` is newest first. The samples' own timestamps are 100 s too early.
  static RateEstimate estimate_rate(const std::vector<Second>& seconds) {
    wire::QueryAnswer answer;
    wire::DirectionResult& result = add_edge_link(answer, "link");
    std::vector<uint32_t> own_samples;
    uint32_t sample_count = 0;
    for (int age_s = 0; const Second& second : seconds) {
      add_rate_slice(result, second.packet_count);
      std::ranges::copy(make_range(sample_count, second.own_sample_count),
                        std::back_inserter(own_samples));
      const uint32_t match_count = second.own_sample_count + second.transit_sample_count;
      add_dated_matches(result, age_s++, make_range(sample_count, match_count));
      sample_count += match_count;
    }
    const auto round = make_round(make_range(0, sample_count));
    round->add_answer(Asn{1}, answer, TimePoint(100s));
    ConcurrentRateEstimator estimator;
    estimator.add_round(*round, round->get_members().at(Asn{1}).links.at(0), own_samples);
    const std::vector<ConcurrentRate> rates = estimator.estimate_rates();
    return rates.empty() ? RateEstimate{}
                         : RateEstimate{rates.back().pps, rates.back().packet_count};
  }
};

TEST_F(ConcurrentRateTest, OneRoundMeasuresSteadyTraffic) {
  EXPECT_NEAR(estimate_rate({{1000}, {1000, 20, 80}, {1000}}).pps, 200, 0.01);
}

TEST_F(ConcurrentRateTest, ErrorOfLinkCountShrinksWithInterval) {
  EXPECT_GT(estimate_rate(std::vector<Second>(11, {50, 50, 0})).get_lower_bound(), 41);
}

TEST_F(ConcurrentRateTest, SamplingDensityMayVary) {
  EXPECT_NEAR(estimate_rate({{1000}, {1000, 10, 90}, {1000}, {100, 100, 0}, {100}}).pps, 100, 0.01);
}

TEST_F(ConcurrentRateTest, TransitThatStartsOrStopsWithinBucketIsExcluded) {
  EXPECT_NEAR(estimate_rate({{3000}, {1500, 25, 0}, {50}}).pps, 50, 0.01);
  EXPECT_NEAR(estimate_rate({{50}, {1500, 25, 0}, {3000}}).pps, 50, 0.01);
  EXPECT_NEAR(estimate_rate({{50}, {1500, 25, 0}, {50}}).pps, 50, 0.01);
}

TEST_F(ConcurrentRateTest, BucketNeedsCountsOnBothSides) {
  EXPECT_EQ(estimate_rate({{1000, 100, 0}, {1000}}).pps, 0);
  EXPECT_EQ(estimate_rate({{1000}, {1000, 100, 0}}).pps, 0);
  EXPECT_EQ(estimate_rate({{1000}, {1000, 100, 0}, {-1}}).pps, 0);
}

TEST_F(ConcurrentRateTest, SamplesFromBeforeFloodDoNotDiluteIt) {
  EXPECT_NEAR(estimate_rate({{900}, {900, 50, 0}, {900}, {50, 50, 0}, {50}}).pps, 900, 0.01);
}

TEST_F(ConcurrentRateTest, RepeatedTransitCountsAlthoughNoBucketDatesIt) {
  wire::QueryAnswer answer;
  wire::DirectionResult& result = add_edge_link(answer, "link");
  for (int age_s = 0; age_s < 5; ++age_s) add_rate_slice(result, 1000);
  add_dated_matches(result, 1, make_range(0, 100));
  add_dated_matches(result, 3, make_range(10, 90));
  const auto round = make_round(make_range(0, 100));
  round->add_answer(Asn{1}, answer, TimePoint(100s));
  ConcurrentRateEstimator estimator;
  estimator.add_round(*round, round->get_members().at(Asn{1}).links.at(0), make_range(0, 10));
  EXPECT_NEAR(estimator.estimate_rates().at(0).pps, 100, 0.01);
}

TEST_F(ConcurrentRateTest, LowerBoundHoldsUnderChangingTransit) {
  constexpr double kOwnPps = 30;
  std::mt19937_64 random(1);
  size_t error_count = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    std::vector<Second> seconds(10);
    int transit_count = 0;
    for (Second& second : seconds) {
      if (random() % 4 == 0) transit_count = 300 * static_cast<int>(random() % 3);
      const int own_count = std::poisson_distribution<int>(kOwnPps)(random);
      const double probability = std::min(1.0, 50.0 / (own_count + transit_count));
      second = {own_count + transit_count,
                std::binomial_distribution<uint32_t>(own_count, probability)(random),
                std::binomial_distribution<uint32_t>(transit_count, probability)(random)};
    }
    const double lower_bound = estimate_rate(seconds).get_lower_bound();
    ASSERT_LT(lower_bound, 1.5 * kOwnPps);
    error_count += lower_bound > kOwnPps ? 1 : 0;
  }
  EXPECT_LT(error_count, 25);
}

RC_GTEST_PROP(RateSeries, AnyReportGivesFiniteRates,
              (int32_t end_age_ms, const std::vector<uint32_t>& durations_ms,
               const std::vector<int64_t>& packet_counts, int32_t start_ms, int32_t end_ms)) {
  wire::RateReport report;
  wire::RateSeries& message = *report.mutable_series();
  message.set_end_age_ms(end_age_ms);
  message.mutable_durations_ms()->Assign(durations_ms.begin(), durations_ms.end());
  message.mutable_packet_counts()->Assign(packet_counts.begin(), packet_counts.end());
  const RateSeries series(report, {});
  const TimeInterval interval{TimePoint(1ms * start_ms), TimePoint(1ms * end_ms)};
  for (const auto& rate :
       {series.measure_mean_rate(interval), series.measure_sustained_rate(interval)}) {
    const double pps = rate.value_or(RateEstimate{}).pps;
    RC_ASSERT(std::isfinite(pps) && pps >= 0);
  }
}

}  // namespace
}  // namespace bifrost
