#include "trace/destination_index.h"

#include <algorithm>

#include "common/protocol_limits.h"
#include "packet/sample_batch.h"

namespace bifrost {
namespace {

// A watch of more than 2^10 slots collides with nearly every summary.
constexpr int kMaxEnumeratedBitCount = 10;

// Returns how many of the address bits that determine a slot lie beyond `prefix`.
int count_slot_bits(const Prefix& prefix) {
  return std::max((prefix.address.is_ipv6 ? 64 : 32) - prefix.length, 0);
}

bool append_prefix_slots(const Prefix& prefix, std::vector<DestinationSlot>& slots) {
  const uint8_t* bytes = prefix.address.bytes.data();
  const bool is_ipv6 = prefix.address.is_ipv6;
  const int bit_count = count_slot_bits(prefix);
  if (bit_count > kMaxEnumeratedBitCount) return false;
  const uint64_t first = is_ipv6 ? load_big_u64(bytes) : load_big_u32(bytes);
  for (uint64_t offset = 0; offset >> bit_count == 0; ++offset) {
    slots.push_back(hash_destination(first + offset));
  }
  return true;
}

bool have_common_slot(std::span<const DestinationSlot> left,
                      std::span<const DestinationSlot> right) {
  if (left.size() > right.size()) std::swap(left, right);
  return std::ranges::any_of(
      left, [&](DestinationSlot slot) { return std::ranges::binary_search(right, slot); });
}

}  // namespace

std::optional<QueryScope> get_query_scope(const wire::Query& query, const TimeEstimate& reference) {
  const TimePoint earliest = reference.time - reference.error;
  QueryScope scope{.start = earliest, .end = reference.time + reference.error};
  const SampleBatchView samples = *SampleBatchView::create(query.samples());
  if (!samples.empty()) scope.start -= samples.get_max_age() + samples.get_window_before();
  scope.traffic_start = scope.start;
  if (query.has_watch()) {
    const Prefix prefix = *from_wire(query.watch().filter().destination());
    if (!append_prefix_slots(prefix, scope.slots)) return std::nullopt;
    scope.traffic_start = std::min(scope.start, earliest - kEvidenceWindow);
  }
  // A later end would make every probe wait for its mirror delay, which rates do not need.
  if (!samples.empty()) {
    scope.end -= std::max<Duration>(samples.get_min_age() - samples.get_window_after(), 0s);
  }
  const size_t scanned_count =
      count_slot_bits(samples.get_common_destination()) == 0 ? 1 : samples.size();
  for (size_t index = 0; index < scanned_count; ++index) {
    const DestinationSlot slot = get_destination_slot(samples.get_input(index));
    if (scope.slots.empty() || scope.slots.back() != slot) scope.slots.push_back(slot);
  }
  std::ranges::sort(scope.slots);
  scope.slots.erase(std::unique(scope.slots.begin(), scope.slots.end()), scope.slots.end());
  return scope;
}

bool DestinationIndex::has_traffic(const QueryScope& scope) const {
  return std::ranges::any_of(scope.slots,
                             [&](DestinationSlot slot) { return slot_union_[slot]; }) &&
         std::ranges::any_of(buckets_, [&](const Bucket& bucket) {
           return bucket.end >= scope.traffic_start && bucket.start <= scope.end + kMaxPathDelay &&
                  (!bucket.slots || have_common_slot(scope.slots, *bucket.slots));
         });
}

void DestinationIndex::add_to_union(const Bucket& bucket) {
  if (!bucket.slots) {
    slot_union_.set();
    return;
  }
  for (const DestinationSlot slot : *bucket.slots) slot_union_[slot] = true;
}

DestinationIndex::Verdict DestinationIndex::check_scope(const QueryScope& scope) const {
  if (has_traffic(scope) || !coverage_.get_gaps(scope.start, scope.end + kMaxPathDelay).empty()) {
    return Verdict::kPossible;
  }
  const bool is_covered = covered_start_ <= scope.traffic_start && scope.end - scope.max_summary_age <= covered_end_;
  return is_covered ? Verdict::kAbsent : Verdict::kUncovered;
}

TimePoint DestinationIndex::get_missing_start(TimePoint start) const {
  return start < covered_start_ ? start : std::max(start, covered_end_);
}

void DestinationIndex::add_summary(const wire::SummaryResponse& summary, TimePoint start,
                                   TimePoint reference) {
  const auto to_time = [&](int64_t age_ms) {
    const int64_t max_age_ms = to_milliseconds(1h);
    return reference - std::chrono::milliseconds(std::clamp(age_ms, -max_age_ms, max_age_ms));
  };
  for (const wire::BucketSummary& message : summary.buckets()) {
    // An open bucket is reported repeatedly.
    const auto known =
        std::ranges::find(buckets_.rbegin(), buckets_.rend(), message.bucket_id(), &Bucket::id);
    Bucket& bucket = known == buckets_.rend() ? buckets_.emplace_back() : *known;
    bucket = {message.bucket_id(), to_time(message.start_age_ms()), to_time(message.end_age_ms())};
    const auto slots = decode_index_set(message.slots(), kDestinationSlotCount);
    if (message.has_slots() && slots) bucket.slots.emplace(slots->begin(), slots->end());
    add_to_union(bucket);
  }
  for (const wire::Gap& gap : summary.gaps()) {
    coverage_.add_gap({.start = to_time(gap.start_age_ms()), .end = to_time(gap.end_age_ms())});
  }

  const TimePoint expiry = reference - kBucketLifetime;
  const bool is_contiguous = start <= covered_end_ && reference >= covered_start_;
  covered_start_ = std::max(is_contiguous ? std::min(covered_start_, start) : start, expiry);
  covered_end_ = is_contiguous ? std::max(covered_end_, reference) : reference;
  removed_bucket_count_ +=
      std::erase_if(buckets_, [&](const Bucket& bucket) { return bucket.end < expiry; });
  if (removed_bucket_count_ > buckets_.size()) {
    removed_bucket_count_ = 0;
    slot_union_.reset();
    for (const Bucket& bucket : buckets_) add_to_union(bucket);
  }
  coverage_.remove_gaps_before(expiry);
}

}  // namespace bifrost
