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

// Returns the bound on `match_count` false matches on any searched link that is like `link`.
double bound_trace_false_matches(const Json& trace, const Json& link, int64_t match_count) {
  return std::max(1.0, trace.value("searched_link_count", 1.0)) *
         bound_false_matches(link, match_count);
}

// One packet proves nothing on one of many links, but it matches on every link of its path.
bool has_complete_path(const Json& trace) {
  const int64_t packet_count = std::ssize(trace.at("packets"));
  uint32_t link_count = 0;
  double expected_link_count = 0;
  for (const Json& link : trace.at("links")) {
    if (link.at("match_count") != packet_count) continue;
    ++link_count;
    expected_link_count =
        std::max(expected_link_count, bound_trace_false_matches(trace, link, packet_count));
  }
  return link_count > 0 &&
         compute_false_match_bound(link_count, expected_link_count) <= kMaxPathFalseMatchBound;
}

}  // namespace

bool is_link_significant(const Json& trace, const Json& link) {
  const int64_t match_count = link.at("match_count");
  return bound_trace_false_matches(trace, link, match_count) <= kMaxPathFalseMatchBound ||
         (match_count == std::ssize(trace.at("packets")) && has_complete_path(trace));
}

bool has_significant_gain(const Json& trace, const Json& wider_trace) {
  const int64_t packet_count = std::ssize(wider_trace.at("packets"));
  return std::ranges::any_of(wider_trace.at("links"), [&](const Json& link) {
    const int64_t gain = link.at("match_count").get<int64_t>() - get_link_match_count(trace, link);
    if (gain == packet_count) return is_link_significant(wider_trace, link);
    return bound_false_matches(link, gain) <= kMaxGainFalseMatchBound &&
           bound_trace_false_matches(wider_trace, link, gain) <= kMaxPathFalseMatchBound;
  });
}

}  // namespace bifrost
