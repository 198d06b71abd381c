#include "trace/destination_index.h"

#include <algorithm>
#include <ranges>

#include "common/protocol_limits.h"
#include "digest/protected_space.h"
#include "packet/network_slot.h"
#include "packet/sample_batch.h"
#include "packet/traffic_filter.h"

namespace bifrost {
namespace {

// A watch of more than 2^10 slots collides with nearly every summary.
constexpr int kMaxEnumeratedBitCount = 10;
constexpr Duration kMaxCurrentSampleAge = 2s;
constexpr Duration kSummarizedAge = 100ms;  // A probe summarizes up to this age without waiting.

int get_host_prefix_length(const Prefix& prefix) {
  return prefix.address.is_ipv6 ? 64 : 32;
}

// Returns the slots of the subnets of `subnet_length` that overlap `prefix`, unless there are too
// many.
std::optional<std::vector<DestinationSlot>> enumerate_slots(const Prefix& prefix, int subnet_length,
                                                            DestinationSlot (*hash)(uint64_t)) {
  const int bit_count = std::max(subnet_length - prefix.length, 0);
  if (bit_count > kMaxEnumeratedBitCount) return std::nullopt;
  const int shift = get_host_prefix_length(prefix) - subnet_length;
  std::vector<DestinationSlot> slots(size_t{1} << bit_count);
  for (uint64_t index = 0; index < slots.size(); ++index) {
    slots[index] = hash(get_address_bits(prefix.address) + (index << shift));
  }
  return slots;
}

// Returns false if `prefix` has too many network slots.
bool set_watched_slots(const Prefix& prefix, QueryScope& scope) {
  const bool is_ipv6 = prefix.address.is_ipv6;
  auto network_slots = enumerate_slots(prefix, get_network_prefix_length(is_ipv6), hash_network);
  if (!network_slots || prefix.overlaps({{.is_ipv6 = true}, 32})) return false;
  scope.network_slots = std::move(*network_slots);
  scope.slots = enumerate_slots(prefix, get_host_prefix_length(prefix), hash_destination);
  return true;
}

// A survey's samples stand for all destinations with the same first slots, so only its watch can
// tell the second ones.
void set_slot_pairs(const wire::Query& query, const SampleBatchView& samples, QueryScope& scope) {
  if (!query.has_watch() && (query.is_survey() || samples.empty())) return;
  const Prefix prefix = query.has_watch() ? *from_wire(get_destination(query.watch().filter()))
                                          : samples.get_common_destination();
  if (!samples.empty() && !prefix.contains(samples.get_common_destination())) return;
  const int host_length = get_host_prefix_length(prefix);
  const auto first_slots = enumerate_slots(prefix, host_length, hash_destination);
  const auto second_slots = enumerate_slots(prefix, host_length, hash_second_slot);
  if (!first_slots || !second_slots) return;
  for (size_t index = 0; index < first_slots->size(); ++index) {
    scope.slot_pairs.emplace_back((*first_slots)[index], (*second_slots)[index]);
  }
}

void add_sample_slots(const SampleBatchView& samples,
                      DestinationSlot (*get_slot)(const DigestInput&),
                      std::vector<DestinationSlot>& slots) {
  const Prefix& destination = samples.get_common_destination();
  const size_t scanned_count =
      destination.length >= get_host_prefix_length(destination) ? 1 : samples.size();
  for (size_t index = 0; index < scanned_count; ++index) {
    const DestinationSlot slot = get_slot(samples.get_input(index));
    if (slots.empty() || slots.back() != slot) slots.push_back(slot);
  }
  std::ranges::sort(slots);
  slots.erase(std::unique(slots.begin(), slots.end()), slots.end());
}

bool may_contain_any(const std::optional<DestinationSummary>& summary,
                     std::span<const DestinationSlot> slots) {
  return !summary ||
         std::ranges::any_of(slots, [&](DestinationSlot slot) { return summary->contains(slot); });
}

std::optional<DestinationSummary> decode_slots(const wire::IndexSet& message) {
  const auto slots = decode_index_set(message, kDestinationSlotCount);
  return slots ? std::optional(DestinationSummary(*slots)) : std::nullopt;
}

}  // namespace

std::optional<QueryScope> get_query_scope(const wire::Query& query, const TimeEstimate& reference,
                                          bool has_leases) {
  // Summaries omit the destinations outside the alliance, to which a member's own sources may send.
  if (query.has_source()) return std::nullopt;
  const TimePoint earliest = reference.time - reference.error;
  QueryScope scope{.slots = std::vector<DestinationSlot>(),
                   .start = earliest,
                   .end = reference.time + reference.error};
  const SampleBatchView samples = *SampleBatchView::create(query.samples());
  if (!samples.empty()) scope.start -= samples.get_max_age() + samples.get_window_before();
  scope.traffic_start = scope.start;
  // A stalled mirror may have delivered the packets of old samples at any time since.
  const bool may_have_backlog =
      query.has_watch() && !samples.empty() && samples.get_min_age() > kMaxCurrentSampleAge;
  if (query.has_watch()) {
    const Prefix prefix = *from_wire(get_destination(query.watch().filter()));
    if (!set_watched_slots(prefix, scope)) return std::nullopt;
    // Leases are renewed from the peak of the retention window, which may be an earlier pulse.
    const bool needs_peak = samples.empty() || may_have_backlog ||
                            (has_leases && !query.watch().further_filters().empty());
    scope.traffic_start =
        std::min(scope.start, earliest - (needs_peak ? kRetentionWindow : kEvidenceWindow));
  }
  // A later end would make every probe wait for its mirror delay, which rates do not need.
  if (!samples.empty()) {
    scope.end -= std::clamp<Duration>(samples.get_min_age() - samples.get_window_after(), 0s,
                                      may_have_backlog ? kSummarizedAge : Duration::max());
  }
  if (scope.slots) add_sample_slots(samples, get_destination_slot, *scope.slots);
  add_sample_slots(samples, get_network_slot, scope.network_slots);
  set_slot_pairs(query, samples, scope);
  return scope;
}

bool DestinationIndex::Bucket::may_contain(const QueryScope& scope) const {
  const auto contains_pair = [&](const auto& pair) {
    return destinations->contains(pair.first) && destinations->contains(pair.second);
  };
  const bool tests_pairs = has_second_slots && destinations && !scope.slot_pairs.empty();
  return end >= scope.traffic_start && start <= scope.end + kMaxPathDelay &&
         (!scope.slots || may_contain_any(destinations, *scope.slots)) &&
         (!tests_pairs || std::ranges::any_of(scope.slot_pairs, contains_pair)) &&
         may_contain_any(networks, scope.network_slots);
}

size_t DestinationIndex::Bucket::get_size_bytes() const {
  return (destinations ? destinations->get_size_bytes() : 0) +
         (networks ? networks->get_size_bytes() : 0);
}

bool DestinationIndex::has_traffic(const QueryScope& scope) const {
  const auto is_in_union = [&](DestinationSlot slot) { return slot_union_[slot]; };
  const auto is_pair_in_union = [&](const auto& pair) {
    return is_in_union(pair.first) && is_in_union(pair.second);
  };
  const bool tests_pairs = !scope.slot_pairs.empty() && scope.traffic_start > single_slot_end_;
  return (!scope.slots || std::ranges::any_of(*scope.slots, is_in_union)) &&
         (!tests_pairs || std::ranges::any_of(scope.slot_pairs, is_pair_in_union)) &&
         std::ranges::any_of(buckets_ | std::views::reverse,
                             [&](const Bucket& bucket) { return bucket.may_contain(scope); });
}

void DestinationIndex::add_to_union(const Bucket& bucket) {
  if (!bucket.destinations) {
    slot_union_.set();
    return;
  }
  for (const uint32_t slot : bucket.destinations->get_slots()) slot_union_[slot] = true;
}

// The buckets that end at or after the result fit in kMaxSizeBytes.
TimePoint DestinationIndex::find_eviction_time() {
  size_t size_bytes = 0;
  for (const Bucket& bucket : buckets_) size_bytes += bucket.get_size_bytes();
  if (size_bytes <= kMaxSizeBytes) return TimePoint::min();
  std::ranges::sort(buckets_, {}, &Bucket::end);
  auto bucket = buckets_.begin();
  for (; size_bytes > kMaxSizeBytes; ++bucket) size_bytes -= bucket->get_size_bytes();
  return std::prev(bucket)->end + 1ns;
}

std::vector<CoverageGap> DestinationIndex::list_gaps(const QueryScope& scope) const {
  return coverage_.get_gaps(scope.start, scope.end + kMaxPathDelay);
}

DestinationIndex::Verdict DestinationIndex::check_scope(const QueryScope& scope) const {
  if (has_traffic(scope) || (!scope.ignores_gaps && !list_gaps(scope).empty()))
    return Verdict::kPossible;
  const bool is_covered =
      covered_start_ <= scope.traffic_start && scope.end - scope.max_summary_age <= covered_end_;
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
    if (message.has_slots()) bucket.destinations = decode_slots(message.slots());
    bucket.has_second_slots = message.has_second_slots();
    if (message.has_network_slots()) bucket.networks = decode_slots(message.network_slots());
    if (!bucket.has_second_slots) single_slot_end_ = std::max(single_slot_end_, bucket.end);
    add_to_union(bucket);
  }
  for (const wire::Gap& gap : summary.gaps()) {
    coverage_.add_gap({gap.reason(), to_time(gap.start_age_ms()), to_time(gap.end_age_ms()),
                       gap.lost_fraction()});
  }

  const TimePoint expiry = std::max(reference - kBucketLifetime, find_eviction_time());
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
