#include "cli/trace_significance.h"

#include <algorithm>

#include "evidence/false_match_bound.h"

namespace bifrost {
namespace {

// One packet that is searched in the whole retention window must still be found.
constexpr double kMaxPathFalseMatchBound = 1e-2;
// Every link is a chance to replace the trace, so a partial gain needs more.
constexpr double kMaxGainFalseMatchBound = 1e-4;

double bound_false_matches(const Json& link, int64_t match_count) {
  if (match_count <= 0) return 1;
  return compute_false_match_bound(match_count, link.value("expected_false_matches", 0.0));
}

int64_t get_link_match_count(const Json& trace, const Json& link) {
  for (const Json& other : trace.at("links")) {
    const auto is_equal = [&](const char* key) { return other.at(key) == link.at(key); };
    if (is_equal("asn") && is_equal("link") && is_equal("direction"))
      return other.at("match_count");
  }
  return 0;
}

}  // namespace

bool is_link_significant(const Json& link) {
  return bound_false_matches(link, link.at("match_count")) <= kMaxPathFalseMatchBound;
}

bool has_significant_gain(const Json& trace, const Json& wider_trace) {
  const int64_t packet_count = std::ssize(wider_trace.at("packets"));
  return std::ranges::any_of(wider_trace.at("links"), [&](const Json& link) {
    const int64_t gain = link.at("match_count").get<int64_t>() - get_link_match_count(trace, link);
    return bound_false_matches(link, gain) <=
           (gain == packet_count ? kMaxPathFalseMatchBound : kMaxGainFalseMatchBound);
  });
}

}  // namespace bifrost
