#include "evidence/false_match_bound.h"

#include <gtest/gtest.h>

#include <boost/math/distributions/binomial.hpp>

namespace bifrost {
namespace {

TEST(FalseMatchBoundTest, BoundsExactBinomialTail) {
  for (const double rate : {0x1p-16, 1e-3, 0.01, 0.3}) {
    for (const uint32_t trial_count : {40, 4096, 45'000}) {
      const boost::math::binomial distribution(trial_count, rate);
      for (uint32_t match_count = 1; match_count <= trial_count;
           match_count += 1 + match_count / 8) {
        EXPECT_GE(compute_false_match_bound(match_count, trial_count * rate),
                  cdf(complement(distribution, match_count - 1)));
      }
    }
  }
}

TEST(FalseMatchBoundTest, RequiresDocumentedMatchCounts) {
  const EvidenceTest small_alliance{.directed_link_count = 1200};
  EXPECT_EQ(small_alliance.get_required_match_count(5000 * 9 * 0x1p-16), 17);
  EXPECT_EQ(small_alliance.get_required_match_count(5000 * 9 * 0.01), 649);
  const std::map<double, uint32_t> required_counts = {
      {0, 16}, {0.3, 16}, {1, 20}, {10, 52}, {100, 206}};
  for (const auto& [expected_false_matches, match_count] : required_counts) {
    EXPECT_EQ(EvidenceTest{}.get_required_match_count(expected_false_matches), match_count);
  }
}

TEST(FalseMatchBoundTest, InvalidExpectationConfirmsNothing) {
  for (const double value : {-1.0, HUGE_VAL, std::nan("")}) {
    EXPECT_FALSE(EvidenceTest{}.is_confirmed(1'000'000, value));
    EXPECT_EQ(EvidenceTest{}.get_required_match_count(value), UINT32_MAX);
  }
}

TEST(FalseMatchBoundTest, CoversEveryLinkThatTheRosterAllows) {
  const std::map<size_t, uint32_t> required_counts = {{2, 20}, {8, 20}, {40, 21}, {5000, 23}};
  for (const auto& [member_count, match_count] : required_counts) {
    const EvidenceTest test = EvidenceTest().scale_to_alliance(member_count);
    EXPECT_GE(test.directed_link_count, 2 * kMaxMemberLinkCount * member_count);
    EXPECT_EQ(test.get_required_match_count(1), match_count);
  }
}

}  // namespace
}  // namespace bifrost
