#include "manager/outcome_builder.h"

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "common/link_result.h"
#include "packet/sample_batch.h"

namespace bifrost {
namespace {

// A packet crosses a member on two links, and a flood of identical packets on many. The limit keeps
// one member from inflating a result beyond its size limit.
constexpr size_t kMaxMatchesPerSample = 64;
constexpr size_t kMinMatchLimit = 1 << 16;
constexpr uint32_t kMaxOmittedLinkCount = 4096;  // Of one member.

// Returns the distinct samples that match any bucket.
std::vector<uint32_t> get_matched_indexes(const wire::DirectionResult& result,
                                          size_t sample_count) {
  std::vector<uint32_t> indexes;
  std::vector<uint8_t> is_matched(result.matches().empty() ? 0 : sample_count);
  for (const wire::BucketMatches& bucket : result.matches()) {
    const auto bucket_indexes = decode_index_set(bucket.samples(), sample_count);
    for (const uint32_t index : *bucket_indexes) {
      if (std::exchange(is_matched[index], 1) == 0) indexes.push_back(index);
    }
  }
  return indexes;
}

}  // namespace

Result<> OutcomeBuilder::add_answer(Asn responder, const wire::QueryAnswer& answer) {
  const size_t sample_count = sample_groups_.size();
  const size_t max_match_count = std::max(kMaxMatchesPerSample * sample_count, kMinMatchLimit);
  std::vector<std::pair<TraceMatch, std::vector<uint32_t>>> matches;
  size_t match_count = 0;
  for (const wire::LinkResult& link : answer.links()) {
    for (const wire::DirectionResult& result : link.results()) {
      matches.emplace_back(TraceMatch{responder,
                                      {link.link()},
                                      result.direction(),
                                      get_link_kind(link),
                                      get_peer_asn(link)},
                           get_matched_indexes(result, sample_count));
      false_match_rates_[matches.back().first] = result.expected_false_matches() / sample_count;
      match_count += matches.back().second.size();
      if (match_count > max_match_count) {
        return make_error(ErrorCode::kTooLarge, "more than {} matches for {} samples",
                          max_match_count, sample_count);
      }
    }
  }
  if (responders_.insert(responder).second) {
    searched_link_count_ +=
        answer.links_size() + std::min(answer.omitted_link_count(), kMaxOmittedLinkCount);
  }
  for (auto& [match, indexes] : matches) add_label(std::move(match), indexes);
  for (const wire::LinkResult& link : answer.links()) {
    for (const wire::DirectionResult& result : link.results()) {
      add_label(responder, *decode_index_set(result.unknown(), sample_count));
    }
  }
  return {};
}

void OutcomeBuilder::add_label(Label label, const std::vector<uint32_t>& sample_indexes) {
  if (sample_indexes.empty()) return;
  if (labels_.empty() || labels_.back() != label) labels_.push_back(std::move(label));
  const uint32_t label_index = labels_.size() - 1;
  for (const uint32_t index : sample_indexes) {
    const uint32_t group = sample_groups_[index];
    if (groups_[group].label_index == label_index) continue;
    if (groups_[groups_[group].latest_child].label_index != label_index) {
      groups_[group].latest_child = groups_.size();
      groups_.push_back({.parent = group, .label_index = label_index});
    }
    sample_groups_[index] = groups_[group].latest_child;
  }
}

TraceOutcome OutcomeBuilder::build_outcome(uint32_t group,
                                           const std::vector<MemberFailure>& failures,
                                           TraceResult& result) const {
  TraceOutcome outcome;
  for (; group != 0; group = groups_[group].parent) {
    const Label& label = labels_[groups_[group].label_index];
    if (const auto* match = std::get_if<TraceMatch>(&label)) {
      outcome.link_indexes.push_back(result.add_link(*match));
      double& rate = result.false_match_rates[outcome.link_indexes.back()];
      rate = std::max(rate, false_match_rates_.at(*match));
    } else {
      outcome.unknown.push_back(std::get<Asn>(label));
    }
  }
  for (const MemberFailure& failure : failures) outcome.unknown.push_back(failure.asn);
  std::ranges::sort(outcome.link_indexes, {},
                    [&](uint32_t index) -> const TraceMatch& { return result.links[index]; });
  std::ranges::sort(outcome.unknown);
  // A member may have answered more than once.
  const auto erase_duplicates = [](auto& values) {
    values.erase(std::ranges::unique(values).begin(), values.end());
  };
  erase_duplicates(outcome.link_indexes);
  erase_duplicates(outcome.unknown);
  return outcome;
}

void OutcomeBuilder::append_to(TraceResult& result, SampleRange range,
                               const std::vector<MemberFailure>& failures) const {
  result.searched_link_count = std::max(result.searched_link_count, searched_link_count_);
  std::unordered_map<uint32_t, uint32_t> outcome_indexes;  // By group.
  for (size_t index = range.begin; index < range.end; ++index) {
    const uint32_t group = sample_groups_[index];
    const auto [entry, is_new] = outcome_indexes.try_emplace(group, result.outcomes.size());
    if (is_new) result.outcomes.push_back(build_outcome(group, failures, result));
    result.packets.push_back({packet_indexes_[index], entry->second});
    ++result.outcomes[entry->second].packet_count;
  }
}

}  // namespace bifrost
