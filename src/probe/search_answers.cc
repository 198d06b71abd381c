#include "probe/search_answers.h"

#include <xxhash.h>

#include <algorithm>
#include <ranges>
#include <unordered_map>

#include "common/protocol_limits.h"
#include "packet/destination_slot.h"
#include "packet/packet_identity.h"
#include "trace/match_compaction.h"

namespace bifrost {
namespace {

using std::chrono::milliseconds;

// Both directions together stay far below the size of a frame.
constexpr size_t kMaxDirectionBytes = 2 << 20;
// With two slots per destination, such a summary fails to exclude one host in 65,536.
constexpr size_t kMaxMergedSlotCount = 256;
constexpr Duration kMaxMergedDuration = 2 * kEvidenceWindow;

// Rounds outward.
template <typename Message>
void set_ages(TimePoint start, TimePoint end, TimePoint reference_time, Message& message) {
  message.set_start_age_ms(std::chrono::ceil<milliseconds>(reference_time - start).count());
  message.set_end_age_ms(std::chrono::floor<milliseconds>(reference_time - end).count());
}

wire::Gap encode_gap(const CoverageGap& gap, TimePoint reference_time) {
  wire::Gap message;
  message.set_reason(gap.reason);
  set_ages(gap.start, gap.end, reference_time, message);
  message.set_lost_fraction(gap.lost_fraction);
  return message;
}

// Sets `unknown`, and the gaps that are the cause.
void encode_unknown_samples(const SearchResult& search, const DirectionSearchResult& result,
                            wire::DirectionResult& message) {
  std::vector<bool> is_matched(search.samples.size());
  for (const BucketResult& bucket : result.buckets) {
    for (const uint32_t index : bucket.matched_indexes) is_matched[index] = true;
  }
  std::vector<bool> is_uncertain(search.samples.size());
  for (const BucketResult& bucket : result.uncertain_buckets) {
    auto indexes = bucket.matched_indexes |
                   std::views::filter([&](uint32_t index) { return !is_matched[index]; });
    for (const uint32_t index : indexes) is_uncertain[index] = true;
    if (indexes.empty()) continue;
    *message.add_gaps() = encode_gap({wire::GAP_REASON_CAPTURE_DROPS, bucket.bucket.start,
                                      bucket.bucket.end, bucket.bucket.uncertain_fraction},
                                     search.reference.time);
  }
  std::vector<bool> is_cause(result.gaps.size());
  std::vector<uint32_t> unknown_indexes;
  for (uint32_t index = 0; index < search.samples.size(); ++index) {
    if (is_matched[index]) continue;
    const TimePoint start = search.get_window_start(search.samples.get_age(index));
    const TimePoint end = search.get_window_end(search.samples.get_age(index));
    bool is_unknown = is_uncertain[index];
    for (size_t gap_index = 0; gap_index < result.gaps.size(); ++gap_index) {
      if (result.gaps[gap_index].start > end || result.gaps[gap_index].end < start) continue;
      is_cause[gap_index] = true;
      is_unknown = true;
    }
    if (is_unknown) unknown_indexes.push_back(index);
  }
  if (unknown_indexes.empty()) return;

  *message.mutable_unknown() = encode_index_set(unknown_indexes);
  for (size_t gap_index = 0; gap_index < result.gaps.size(); ++gap_index) {
    if (is_cause[gap_index])
      *message.add_gaps() = encode_gap(result.gaps[gap_index], search.reference.time);
  }
}

// Returns nullopt if the union would exceed kMaxMergedSlotCount.
std::optional<std::vector<uint32_t>> merge_slots(std::span<const uint32_t> left,
                                                 std::span<const uint32_t> right) {
  if (std::max(left.size(), right.size()) > kMaxMergedSlotCount) return std::nullopt;
  std::vector<uint32_t> slots;
  slots.reserve(left.size() + right.size());
  std::ranges::set_union(left, right, std::back_inserter(slots));
  return slots.size() <= kMaxMergedSlotCount ? std::optional(std::move(slots)) : std::nullopt;
}

// Returns false, and changes nothing, if the merged summary would exclude noticeably less.
bool merge_destinations(const BucketDestinations& added, BucketDestinations& merged) {
  const TimePoint start = std::min(merged.bucket.start, added.bucket.start);
  const TimePoint end = std::max(merged.bucket.end, added.bucket.end);
  if (!merged.network_slots || !added.network_slots ||
      merged.has_second_slots != added.has_second_slots || end - start > kMaxMergedDuration) {
    return false;
  }
  auto slots = merge_slots(merged.slots, added.slots);
  auto network_slots = merge_slots(*merged.network_slots, *added.network_slots);
  if (!slots || !network_slots) return false;
  merged.slots = std::move(*slots);
  merged.network_slots = std::move(*network_slots);
  merged.bucket.start = start;
  merged.bucket.end = end;
  // A manager replaces a summary by a later one with its identifier, which must be a superset.
  const std::array ids = {merged.bucket.id, added.bucket.id};
  merged.bucket.id = XXH3_64bits(ids.data(), sizeof(ids));
  return true;
}

// A link's buckets mostly have the same few protected destinations, so one summary covers many.
std::vector<BucketDestinations> merge_buckets(std::vector<BucketDestinations> buckets) {
  std::vector<BucketDestinations> summaries;
  for (BucketDestinations& bucket : buckets) {
    if (summaries.empty() || !merge_destinations(bucket, summaries.back())) {
      summaries.push_back(std::move(bucket));
    }
  }
  return summaries;
}

}  // namespace

wire::DirectionResult encode_direction_result(const SearchResult& search,
                                              const DirectionSearchResult& result,
                                              bool includes_bucket_times) {
  wire::DirectionResult message;
  message.set_direction(result.direction);
  double expected_false_matches = 0;
  for (const BucketResult& bucket : result.buckets) {
    expected_false_matches += bucket.trial_count * bucket.bucket.false_match_rate;
    if (bucket.matched_indexes.empty()) continue;
    wire::BucketMatches& matches = *message.add_matches();
    matches.set_bucket_id(bucket.bucket.id);
    if (includes_bucket_times) {
      set_ages(bucket.bucket.start, bucket.bucket.end, search.reference.time, matches);
    }
    *matches.mutable_samples() = encode_index_set(bucket.matched_indexes);
  }
  compact_matches(message, kMaxDirectionBytes);
  message.set_expected_false_matches(expected_false_matches);
  if (!result.gaps.empty() || !result.uncertain_buckets.empty()) {
    encode_unknown_samples(search, result, message);
  }
  return message;
}

bool is_definite_miss(const SearchResult& search) {
  const auto has_no_match = [](const BucketResult& bucket) {
    return bucket.matched_indexes.empty();
  };
  return !search.samples.empty() &&
         std::ranges::all_of(search.directions, [&](const DirectionSearchResult& result) {
           return result.gaps.empty() && result.uncertain_buckets.empty() &&
                  std::ranges::all_of(result.buckets, has_no_match);
         });
}

void add_silences(const SearchResult& search, std::span<const Silence> silences,
                  wire::DirectionResult& message) {
  const Duration min_age = search.samples.get_min_age();
  const TimePoint window_start =
      search.get_window_start(std::max(search.samples.get_max_age(), min_age + kEvidenceWindow));
  for (const Silence& silence : silences) {
    if (silence.end < window_start || silence.start > search.get_window_end(min_age)) continue;
    set_ages(std::max(silence.start, window_start) - search.samples.get_window_after() -
                 search.reference.error,
             silence.end + search.reference.error, search.reference.time - min_age,
             *message.add_silences());
  }
}

wire::SummaryResponse encode_summary(const SearchResult& search, const DigestStore& store,
                                     uint64_t protected_space_id) {
  // A packet stamped at t is found for samples taken in [t - before, t + after].
  const Duration after = search.reference.error;
  const Duration before = after + search.samples.get_window_after();
  wire::SummaryResponse summary;
  for (const DirectionSearchResult& result : search.directions) {
    size_t byte_count = 0;
    for (const auto& [bucket, slots, network_slots, has_second_slots] :
         merge_buckets(store.get_destinations(result.direction, search.get_window_start(0s),
                                              search.get_window_end(0s), protected_space_id))) {
      wire::BucketSummary& message = *summary.add_buckets();
      message.set_bucket_id(bucket.id);
      set_ages(bucket.start - before, bucket.end + after, search.reference.time, message);
      message.set_has_second_slots(has_second_slots);
      // A bucket without slots may hold any destination, which makes the manager look it up.
      if (byte_count > kMaxDirectionBytes) continue;
      if (slots.size() < kDestinationSlotCount) *message.mutable_slots() = encode_index_set(slots);
      if (network_slots && network_slots->size() < kDestinationSlotCount) {
        *message.mutable_network_slots() = encode_index_set(*network_slots);
      }
      byte_count += message.ByteSizeLong();
    }
    for (const CoverageGap& gap : result.gaps) {
      *summary.add_gaps() =
          encode_gap({gap.reason, gap.start - before, gap.end + after, gap.lost_fraction},
                     search.reference.time);
    }
  }
  return summary;
}

Result<wire::SampleBatch> select_evidence_samples(const wire::SampleBatch& samples,
                                                  const TrafficFilter& filter) {
  BIFROST_ASSIGN(const SampleBatchView view, SampleBatchView::create(samples));
  const TimePoint reference_time;  // Any value preserves the ages.
  std::vector<Sample> selected = view.get_samples(reference_time);
  std::erase_if(selected, [&](const Sample& sample) { return !filter.matches(sample.input); });
  if (!selected.empty()) {
    const TimePoint start = std::ranges::max(selected, {}, &Sample::time).time - kEvidenceWindow;
    std::erase_if(selected, [&](const Sample& sample) { return sample.time < start; });
  }
  return encode_sample_batch(selected, reference_time, view.get_window_before(),
                             view.get_window_after());
}

void count_evidence_matches(const SampleBatchView& samples, std::span<const BucketResult> buckets,
                            wire::EvidenceResponse& response) {
  struct Tally {
    size_t sample_count = 0;
    size_t bucket_count = 0;
    const BucketResult* last_bucket = nullptr;
  };
  std::unordered_map<DigestInput, Tally> tallies;
  std::vector<bool> is_counted(samples.size());
  for (const BucketResult& bucket : buckets) {
    if (bucket.bucket.is_recovered) continue;
    for (const uint32_t index : bucket.matched_indexes) {
      Tally& tally = tallies[get_packet_identity(samples.get_input(index))];
      if (!is_counted[index]) ++tally.sample_count;
      is_counted[index] = true;
      if (std::exchange(tally.last_bucket, &bucket) != &bucket) ++tally.bucket_count;
    }
  }
  size_t match_count = 0;
  for (const auto& [input, tally] : tallies) {
    match_count += std::min(tally.sample_count, tally.bucket_count);
  }
  response.set_match_count(match_count);
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < samples.size(); ++index) {
    if (is_counted[index]) indexes.push_back(index);
  }
  *response.mutable_counted_samples() = encode_index_set(indexes);
}

}  // namespace bifrost
