#include "cli/trace_significance.h"

#include <algorithm>
#include <cmath>

#include "evidence/false_match_bound.h"

namespace bifrost {
namespace {

// One packet that is searched in the whole retention window must still be found.
constexpr double kMaxPathFalseMatchBound = 1e-2;
// Every link is a chance to replace the trace, so a partial gain needs more.
constexpr double kMaxGainFalseMatchBound = 1e-4;
// Two tests share each bound if packets are repeated. That of the distinct packets gets this part.
constexpr double kDistinctTestFraction = 0.05;

// The Chernoff bound for independent distinct packets, each weighted by its number of copies.
double bound_weighted_matches(const CopyHistogram& copies, double match_count,
                              double expected_count) {
  constexpr int kBisectionStepCount = 64;
  double packet_count = 0;
  for (const auto& [weight, count] : copies) packet_count += double(weight * count);
  const double rate = expected_count / packet_count;
  // Every exponent gives a valid bound. The best one makes the tilted mean equal to `match_count`.
  double exponent = 0;
  double max_exponent = std::log(match_count / expected_count);
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const double middle = (exponent + max_exponent) / 2;
    double tilted_mean = 0;
    for (const auto& [weight, count] : copies) {
      tilted_mean += rate * double(weight * count) * std::exp(middle * double(weight));
    }
    (tilted_mean < match_count ? exponent : max_exponent) = middle;
  }
  double log_bound = -exponent * match_count;
  for (const auto& [weight, count] : copies) {
    log_bound += rate * double(count) * std::expm1(exponent * double(weight));
  }
  return std::exp(log_bound);
}

std::tuple<uint32_t, std::string, std::string> get_link_key(const Json& link) {
  return {link.at("asn").get<uint32_t>(), link.at("link").get<std::string>(),
          link.at("direction").get<std::string>()};
}

double bound_false_matches(const Json& link, int64_t match_count, const PacketCopies& copies) {
  const double expected_count = link.value("expected_false_matches", 0.0);
  if (double(match_count) <= expected_count) return 1;
  if (copies.histogram.upper_bound(1) == copies.histogram.end() || expected_count == 0) {
    return compute_false_match_bound(match_count, expected_count);
  }
  const double markov_bound = expected_count / double(match_count);
  const double weighted_bound = std::min(
      markov_bound, bound_weighted_matches(copies.histogram, double(match_count), expected_count));
  const auto distinct = copies.distinct_match_counts.find(get_link_key(link));
  if (distinct == copies.distinct_match_counts.end()) return weighted_bound;
  // The copies of one packet cannot explain matches of many distinct ones. At least this many of
  // `match_count` are distinct.
  const int64_t distinct_count = std::max<int64_t>(
      0, distinct->second - (link.at("match_count").get<int64_t>() - match_count));
  return std::min(
      weighted_bound / (1 - kDistinctTestFraction),
      compute_false_match_bound(distinct_count, expected_count) / kDistinctTestFraction);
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
double bound_trace_false_matches(const Json& trace, const Json& link, int64_t match_count,
                                 const PacketCopies& copies) {
  return std::max(1.0, trace.value("searched_link_count", 1.0)) *
         bound_false_matches(link, match_count, copies);
}

// One packet proves nothing on one of many links, but it matches on every link of its path.
bool has_complete_path(const Json& trace, const PacketCopies& copies) {
  const int64_t packet_count = std::ssize(trace.at("packets"));
  uint32_t link_count = 0;
  double expected_link_count = 0;
  for (const Json& link : trace.at("links")) {
    if (link.at("match_count") != packet_count) continue;
    ++link_count;
    expected_link_count =
        std::max(expected_link_count, bound_trace_false_matches(trace, link, packet_count, copies));
  }
  return link_count > 0 &&
         compute_false_match_bound(link_count, expected_link_count) <= kMaxPathFalseMatchBound;
}

}  // namespace

PacketCopies count_packet_copies(const Json& trace, const CaptureIndex& capture) {
  std::vector<size_t> copy_counts(capture.size());
  PacketCopies copies;
  for (const Json& packet : trace.at("packets")) {
    if (++copy_counts[capture.at(packet.at("index")).first_copy_index] > 1) continue;
    for (const Json& link : get_field(packet, "matches"))
      ++copies.distinct_match_counts[get_link_key(link)];
  }
  for (const size_t copy_count : copy_counts) {
    if (copy_count > 0) ++copies.histogram[copy_count];
  }
  return copies;
}

bool is_link_significant(const Json& trace, const Json& link, const PacketCopies& copies) {
  const int64_t match_count = link.at("match_count");
  return bound_trace_false_matches(trace, link, match_count, copies) <= kMaxPathFalseMatchBound ||
         (match_count == std::ssize(trace.at("packets")) && has_complete_path(trace, copies));
}

bool has_significant_gain(const Json& trace, const Json& wider_trace, const PacketCopies& copies) {
  const int64_t packet_count = std::ssize(wider_trace.at("packets"));
  return std::ranges::any_of(wider_trace.at("links"), [&](const Json& link) {
    const int64_t gain = link.at("match_count").get<int64_t>() - get_link_match_count(trace, link);
    if (gain == packet_count) return is_link_significant(wider_trace, link, copies);
    return bound_false_matches(link, gain, copies) <= kMaxGainFalseMatchBound &&
           bound_trace_false_matches(wider_trace, link, gain, copies) <= kMaxPathFalseMatchBound;
  });
}

WallTime find_earliest_true_match(std::vector<WallTime> match_times,
                                  double expected_false_matches) {
  std::ranges::sort(match_times);
  uint32_t match_count = 1;
  while (match_count < match_times.size() &&
         compute_false_match_bound(match_count, expected_false_matches) > kMaxPathFalseMatchBound) {
    ++match_count;
  }
  return match_times[match_count - 1];
}

}  // namespace bifrost
