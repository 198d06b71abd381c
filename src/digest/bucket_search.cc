#include "digest/bucket_search.h"

#include <algorithm>
#include <array>
#include <memory>
#include <numeric>

namespace bifrost {
namespace {

bool has_destination(const Bucket& bucket, DestinationSlot slot) {
  if (bucket.destinations) return bucket.destinations->contains(slot);
  return std::ranges::any_of(
      bucket.areas, [slot](const auto& area) { return area->get_destinations().contains(slot); });
}

}  // namespace

BucketSearch::BucketSearch(const SampleBatchView& samples, const TimeEstimate& reference)
    : samples_(samples),
      window_start_(reference.time - samples.get_window_before() - reference.error),
      window_end_(reference.time + samples.get_window_after() + reference.error) {}

void BucketSearch::compute_slots() {
  const Prefix& destination = samples_.get_common_destination();
  if (destination.length >= (destination.address.is_ipv6 ? 64 : 32)) {
    distinct_slots_ = {get_destination_slot(destination.address)};
    return;
  }
  DestinationBitmap seen_slots;
  sample_slots_.resize(samples_.size());
  for (size_t index = 0; index < samples_.size(); ++index) {
    const DestinationSlot slot = get_destination_slot(samples_.get_input(index));
    sample_slots_[index] = slot;
    if (seen_slots.contains(slot)) continue;
    seen_slots.insert(slot);
    distinct_slots_.push_back(slot);
  }
}

std::vector<uint32_t> BucketSearch::select_by_time(const BucketInfo& bucket) const {
  using std::chrono::milliseconds;
  const int64_t min_age_ms = std::chrono::ceil<milliseconds>(window_start_ - bucket.end).count();
  const int64_t max_age_ms = std::chrono::floor<milliseconds>(window_end_ - bucket.start).count();
  const std::span<const uint32_t> ages_ms = samples_.get_ages_ms();
  std::vector<uint32_t> indexes(ages_ms.size());
  if (samples_.get_min_age() >= milliseconds(min_age_ms) &&
      samples_.get_max_age() <= milliseconds(max_age_ms)) {
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }
  size_t count = 0;
  for (uint32_t index = 0; index < ages_ms.size(); ++index) {
    indexes[count] = index;
    count += static_cast<size_t>(ages_ms[index] >= min_age_ms) &
             static_cast<size_t>(ages_ms[index] <= max_age_ms);
  }
  indexes.resize(count);
  return indexes;
}

std::vector<uint32_t> BucketSearch::select_candidates(const Bucket& bucket) {
  if (!bucket.overlaps(window_start_ - samples_.get_max_age(),
                       window_end_ - samples_.get_min_age())) {
    return {};
  }
  if (distinct_slots_.empty()) compute_slots();
  std::vector<DestinationSlot> present_slots;
  for (const DestinationSlot slot : distinct_slots_) {
    if (has_destination(bucket, slot)) present_slots.push_back(slot);
  }
  if (present_slots.empty()) return {};

  std::vector<uint32_t> candidates = select_by_time(bucket.info);
  if (present_slots.size() == distinct_slots_.size()) return candidates;
  DestinationBitmap is_present;
  for (const DestinationSlot slot : present_slots) is_present.insert(slot);
  size_t count = 0;
  for (const uint32_t index : candidates) {
    candidates[count] = index;
    count += is_present.contains(sample_slots_[index]) ? 1 : 0;
  }
  candidates.resize(count);
  return candidates;
}

void BucketSearch::hash_candidates(const KeyedHash& hash, std::span<const uint32_t> candidates,
                                   uint64_t* hashes) {
  if (candidates.empty()) return;
  if (inputs_.empty()) inputs_ = samples_.get_inputs();
  // Samples in time order give consecutive candidates.
  if (candidates.back() - candidates.front() + 1 == candidates.size()) {
    hash.hash_inputs({&inputs_[candidates.front()], candidates.size()}, hashes);
    return;
  }
  alignas(64) std::array<DigestInput, 64> inputs;
  for (size_t offset = 0; offset < candidates.size(); offset += inputs.size()) {
    const size_t count = std::min(inputs.size(), candidates.size() - offset);
    for (size_t index = 0; index < count; ++index) {
      inputs[index] = inputs_[candidates[offset + index]];
    }
    hash.hash_inputs({inputs.data(), count}, hashes + offset);
  }
}

BucketResult BucketSearch::match_candidates(const Bucket& bucket,
                                            std::vector<uint32_t> candidates) {
  const auto trial_count = static_cast<uint32_t>(candidates.size());
  const auto hashes = std::make_unique_for_overwrite<uint64_t[]>(trial_count);
  const auto matches = std::make_unique_for_overwrite<uint8_t[]>(trial_count);
  hash_candidates(bucket.hash, candidates, hashes.get());
  if (bucket.is_staged()) {
    match_staged_hashes(bucket.areas, {hashes.get(), trial_count}, matches.get());
  } else {
    bucket.filter->match_hashes({hashes.get(), trial_count}, matches.get());
  }
  size_t match_count = 0;
  for (size_t index = 0; index < trial_count; ++index) {
    candidates[match_count] = candidates[index];
    match_count += matches[index];
  }
  return {bucket.info, trial_count, {candidates.data(), candidates.data() + match_count}};
}

std::vector<uint32_t> BucketSearch::select_uncertain(const Bucket& bucket,
                                                     std::span<const uint32_t> candidates) {
  if (!bucket.uncertain_flows) return {};
  if (flow_hashes_.empty()) {
    if (inputs_.empty()) inputs_ = samples_.get_inputs();
    std::ranges::transform(inputs_, std::back_inserter(flow_hashes_), hash_uncertain_flow);
  }
  std::vector<uint32_t> indexes;
  std::ranges::copy_if(candidates, std::back_inserter(indexes), [&](uint32_t index) {
    return std::ranges::binary_search(*bucket.uncertain_flows, flow_hashes_[index]);
  });
  return indexes;
}

}  // namespace bifrost
