// P2: a digest filter sometimes matches a packet that it never saw, so a few matches prove nothing.
// The evidence test confirms a link only if false matches alone are too improbable to explain its
// match count. docs/evidence.md has the derivation and the assumptions.
#pragma once

#include <cstddef>
#include <cstdint>

namespace bifrost {

// The requester (rounds of one incident) and the ingress member (orders) each enforce this.
inline constexpr double kMaxEvaluationsPerHour = 36'000;

// Returns an upper bound on P(at least `match_count` false matches) for independent trials whose
// false-match rates sum to `expected_false_matches`. The result is in [1e-300, 1].
double compute_false_match_bound(uint32_t match_count, double expected_false_matches);

// A manager accepts no more probed links in its configuration, and no answer that has more.
inline constexpr size_t kMaxMemberLinkCount = 4096;

struct EvidenceTest {
  double max_error_probability = 1e-9;  // Of any wrong confirmation in all evaluations.
  // The default covers eight members. See scale_to_alliance().
  double directed_link_count = 65'536;
  double evaluation_count = kMaxEvaluationsPerHour;
  uint32_t min_match_count = 16;

  // Returns this test for a roster of `member_count` members. It assumes that each has
  // kMaxMemberLinkCount links, so no member's statement can weaken it.
  EvidenceTest scale_to_alliance(size_t member_count) const;

  // False if `expected_false_matches` is negative, infinite or NaN.
  bool is_confirmed(uint32_t match_count, double expected_false_matches) const;

  // Returns the smallest confirmed match count, or UINT32_MAX if there is none.
  uint32_t get_required_match_count(double expected_false_matches) const;
};

}  // namespace bifrost
