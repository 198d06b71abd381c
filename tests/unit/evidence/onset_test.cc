#include "evidence/onset.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

namespace bifrost {
namespace {

// `phases` holds (second count, rate) pairs, newest first.
HistoryAnalysis analyze_phases(const std::vector<std::pair<int, double>>& phases) {
  std::vector<double> history;
  for (const auto& [count, pps] : phases) history.insert(history.end(), count, pps);
  return analyze_history(history);
}

void expect_onset(const HistoryAnalysis& analysis, size_t index, double baseline_pps) {
  EXPECT_EQ(analysis.last_baseline_index, index);
  EXPECT_EQ(analysis.baseline_pps, baseline_pps);
}

TEST(OnsetTest, PartialSecondBelongsToFlood) {
  expect_onset(analyze_phases({{3, 45'000}, {1, 900}, {100, 500}}), 4, 500);
  expect_onset(analyze_phases({{3, 45'000}, {1, 900}, {100, 0}}), 4, 0);
}

TEST(OnsetTest, EarlierStagesAndPulsesBelongToFlood) {
  expect_onset(analyze_phases({{5, 45'000}, {40, 9000}, {100, 500}}), 45, 500);
  expect_onset(analyze_phases({{2, 9000}, {20, 500}, {2, 9000}, {100, 500}}), 24, 500);
}

TEST(OnsetTest, NoiseBeforeMarginalRiseIsNotPulse) {
  EXPECT_EQ(analyze_phases({{1, 240}, {15, 88}, {1, 92}, {1, 88}}).last_baseline_index, 1);
}

TEST(OnsetTest, FindsFloodThatHasEnded) {
  const HistoryAnalysis analysis = analyze_phases({{50, 500}, {10, 9000}, {100, 500}});
  expect_onset(analysis, 60, 500);
  EXPECT_EQ(analysis.peak_pps, 9000);
}

TEST(OnsetTest, UnrecordedSecondsAreNotBaseline) {
  expect_onset(analyze_phases({{5, 9000}, {10, -1}, {100, 500}}), 15, 500);
  EXPECT_FALSE(analyze_phases({{5, 9000}, {100, -1}}).last_baseline_index);
}

TEST(OnsetTest, StartOfLegitimateTrafficIsNotOnset) {
  const HistoryAnalysis settled = analyze_phases({{3, 45'000}, {4, 500}, {1, 120}, {9, 0}});
  expect_onset(settled, 3, 500);
  EXPECT_FALSE(settled.has_short_baseline);
  expect_onset(analyze_phases({{3, 900}, {9, 200}, {1, 90}, {1, 20}, {1, 5}, {9, 0}}), 3, 200);
  expect_onset(analyze_phases({{3, 45'000}, {9, 500}, {50, 20}}), 3, 500);
  const HistoryAnalysis recent = analyze_phases({{3, 45'000}, {1, 500}, {1, 120}, {9, 0}});
  expect_onset(recent, 3, 500);
  EXPECT_TRUE(recent.has_short_baseline);
}

TEST(OnsetTest, BurstyLegitimateTrafficIsNotRamp) {
  expect_onset(analyze_phases({{3, 2000}, {1, 30}, {1, 0}, {1, 150}, {1, 20}, {9, 0}}), 3, 60);
  expect_onset(analyze_phases({{3, 9000}, {1, 10}, {1, 350}, {1, 90}, {50, 10}}), 3, 150);
}

TEST(OnsetTest, FindsStartOfSlowRamp) {
  for (const double baseline_pps : {0, 500}) {
    std::vector<double> history;
    history.reserve(200);
    for (int age = 0; age < 200; ++age)
      history.push_back(baseline_pps + 500 * std::max(0, 90 - age));
    expect_onset(analyze_history(history), 90, baseline_pps);
  }
}

TEST(OnsetTest, PoissonNoiseIsNotFlood) {
  std::mt19937 random(1);
  for (const double pps : {0.1, 1.0, 3.0, 10.0, 100.0, 1e4}) {
    for (int trial = 0; trial < 200; ++trial) {
      std::vector<double> history(300);
      for (double& rate : history) rate = std::poisson_distribution<int>(pps)(random);
      EXPECT_FALSE(analyze_history(history).last_baseline_index) << pps;
    }
  }
}

RC_GTEST_PROP(OnsetTest, OnsetIsRecordedSecond, (const std::vector<int8_t>& exponents)) {
  std::vector<double> history;
  history.reserve(exponents.size());
  for (const int8_t exponent : exponents) history.push_back((1 << (exponent & 15)) - 2);
  const auto index = analyze_history(history).last_baseline_index;
  RC_ASSERT((!index || (*index > 0 && history.at(*index) >= 0)));
}

TEST(OnsetTest, SlowTrafficNeedsSeveralSecondsToShowRise) {
  EXPECT_FALSE(analyze_phases({{1, 20}, {20, 4}}).last_baseline_index);
  expect_onset(analyze_phases({{8, 20}, {20, 4}}), 8, 4);
}

TEST(OnsetTest, ShortFirstStepBelongsToRamp) {
  expect_onset(analyze_phases({{3, 2500}, {2, 1800}, {2, 1000}, {20, 315}}), 7, 315);
  expect_onset(analyze_phases({{3, 2500}, {2, 1800}, {9, 1000}, {20, 315}}), 5, 1000);
}

TEST(OnsetTest, SmallEstablishedStepIsBaseline) {
  expect_onset(analyze_phases({{3, 6500}, {30, 500}, {20, 100}}), 3, 500);
  expect_onset(analyze_phases({{3, 6500}, {4, 500}, {20, 100}}), 7, 100);
}

}  // namespace
}  // namespace bifrost
