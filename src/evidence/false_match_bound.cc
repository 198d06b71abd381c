#include "evidence/false_match_bound.h"

#include <algorithm>
#include <cmath>

namespace bifrost {
namespace {

// Keeps a reported bound a normal, nonzero double.
constexpr double kMinReportedBound = 1e-300;

double compute_log_factorial(double value) {
  int sign = 0;
  return lgamma_r(value + 1, &sign);
}

}  // namespace

double compute_false_match_bound(uint32_t match_count, double expected_false_matches) {
  const double k = match_count;
  const double mu = expected_false_matches;
  if (!(mu >= 0 && k > mu)) return 1;
  const double log_union_bound = k * std::log(mu) - compute_log_factorial(k);
  const double log_chernoff_bound = k - mu + k * std::log(mu / k);
  return std::clamp(std::exp(std::min(log_union_bound, log_chernoff_bound)), kMinReportedBound,
                    1.0);
}

EvidenceTest EvidenceTest::scale_to_alliance(size_t member_count) const {
  const double alliance_link_count = 2.0 * kMaxMemberLinkCount * double(member_count);
  EvidenceTest test = *this;
  test.directed_link_count *=
      std::max(1.0, alliance_link_count / EvidenceTest().directed_link_count);
  return test;
}

bool EvidenceTest::is_confirmed(uint32_t match_count, double expected_false_matches) const {
  if (match_count < min_match_count) return false;
  const double bound = compute_false_match_bound(match_count, expected_false_matches);
  return bound * directed_link_count * evaluation_count <= max_error_probability;
}

uint32_t EvidenceTest::get_required_match_count(double expected_false_matches) const {
  uint32_t low = min_match_count;
  uint32_t high = UINT32_MAX;
  while (low < high) {
    const uint32_t middle = low + (high - low) / 2;
    if (is_confirmed(middle, expected_false_matches)) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return low;
}

}  // namespace bifrost
