#include "reflection/own_queries.h"

#include "evidence/false_match_bound.h"

namespace bifrost {
namespace {

constexpr size_t kMaxRememberedQueryCount = 1024;
// A crossing ends a limit, and every round is another chance for false matches.
constexpr double kMaxFalseCrossingProbability = 1e-5;
// The victim's rate varies, and a query may get several replies.
constexpr double kMinVisibleFraction = 0.25;
constexpr double kMinExpectedQueryCount = 8;
constexpr double kSufficientQueryCount = 32;
constexpr Duration kMaxQueryInterval = 20min;

bool is_in_rule_scope(const LinkObservation& observation, const DirectedLink& link,
                      bool is_router_wide) {
  return observation.link == link ||
         (is_router_wide && observation.link.direction == link.direction);
}

}  // namespace

QueryCrossings find_query_crossings(const EvidenceWindow& window, const DirectedLink& link,
                                    bool is_router_wide) {
  QueryCrossings crossings;
  uint32_t match_count = 0;
  double expected_false_matches = 0;
  double checked_count = 0;
  for (const EvidenceWindow::Round& round : window.get_rounds()) {
    const std::vector<SampleOrigin> origins = classify_samples(*round.result);
    const auto is_own_query = [&](uint32_t index) {
      return origins[index] == SampleOrigin::kOwnQuery;
    };
    const auto query_count = double(std::ranges::count(origins, SampleOrigin::kOwnQuery));
    const MemberObservation* member = round.result->find_member(link.asn);
    if (member == nullptr) {
      crossings.is_unknown = true;
      continue;
    }
    const uint32_t earlier_match_count = match_count;
    double unknown_count = 0;
    for (const LinkObservation& observation : member->links) {
      if (!is_in_rule_scope(observation, link, is_router_wide)) continue;
      match_count += std::ranges::count_if(observation.matched_samples, is_own_query);
      expected_false_matches +=
          observation.expected_false_matches * query_count / double(origins.size());
      const double lost_fraction =
          observation.partial_loss_fraction > 0 && !observation.has_missing_probe()
              ? observation.partial_loss_fraction
              : 1;
      unknown_count +=
          lost_fraction * double(std::ranges::count_if(observation.unknown_samples, is_own_query));
    }
    checked_count += std::max(0.0, query_count - unknown_count);
    // The queries may enter a router-wide rule's member on a link that no probe sees.
    const bool has_unprobed_link =
        is_router_wide && (member->has_unprobed_edge_links || !member->unprobed_peers.empty());
    crossings.is_unknown = match_count > earlier_match_count ||
                           (unknown_count > 0 && checked_count < kMinCheckedQueryCount) ||
                           (has_unprobed_link && query_count > 0);
  }
  crossings.is_crossed = compute_false_match_bound(match_count, expected_false_matches) <=
                             kMaxFalseCrossingProbability ||
                         (match_count > 0 && 2 * match_count >= checked_count);
  return crossings;
}

void OwnQueries::record_outcome(const RequestOutcome& outcome, Duration duration) {
  const RoundResult& round = *outcome.result;
  const std::vector<SampleOrigin> origins = classify_samples(round);
  const bool has_own_answer = round.find_member(round.get_origin()) != nullptr;
  is_complete_ = has_own_answer && outcome.is_own_sampling_complete &&
                 std::ranges::count(origins, SampleOrigin::kUnknown) == 0;
  if (!has_own_answer || std::exchange(recorded_round_, outcome.result) == outcome.result) return;
  latest_count_ = 0;
  latest_duration_ = duration;
  for (size_t index = 0; index < origins.size(); ++index) {
    if (origins[index] != SampleOrigin::kOwnQuery) continue;
    ++latest_count_;
    query_time_ = outcome.query_time;
    queries_.push_back(round.get_samples().samples[index].input);
    if (queries_.size() > kMaxRememberedQueryCount) queries_.pop_front();
  }
}

bool OwnQueries::are_visible(TimePoint now) const {
  if (normal_ && normal_->pps == 0) return true;
  const double expected_count = get_normal_pps() * to_seconds(latest_duration_);
  if (expected_count < kMinExpectedQueryCount) {
    // A client may poll only every few minutes.
    return query_time_ > now - kMaxQueryInterval ||
           (normal_ && normal_->proven_pps >= kMinVisibleFraction * normal_->pps);
  }
  return double(latest_count_) >=
         std::min(kMinVisibleFraction * expected_count, kSufficientQueryCount);
}

double OwnQueries::compute_matched_fraction(const TrafficFilter& rule) const {
  const auto is_matched = [&](const DigestInput& query) { return rule.matches(query); };
  return double(std::ranges::count_if(queries_, is_matched)) /
         double(std::max<size_t>(1, queries_.size()));
}

bool OwnQueries::has_rewritten_query(const DigestInput& input) const {
  const auto get_payload = [](const DigestInput& packet) {
    constexpr size_t kUdpHeaderSize = 8;
    return load_big_u64(&packet.bytes[DigestInput::kUpperLayerOffset + kUdpHeaderSize]);
  };
  return std::ranges::any_of(queries_, [&](const DigestInput& query) {
    return get_payload(query) == get_payload(input) && query.has_same_destination(input) &&
           query.get_upper_layer_length() == input.get_upper_layer_length();
  });
}

}  // namespace bifrost
