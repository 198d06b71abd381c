#include "probe/sample_history.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

namespace bifrost {

std::optional<uint8_t> find_sample_partition(const Prefix& destination) {
  if (destination.length < destination.address.get_bit_count()) return std::nullopt;
  uint8_t partition = 0;
  for (const uint8_t byte : destination.address.get_bytes()) partition ^= byte;
  return partition;
}

void SampleCandidates::add_sample(const RetainedSample& retained) {
  offered_count_ += 1 / retained.probability;
  max_rank_ = std::min(max_rank_, retained.probability);
  if (retained.rank > max_rank_ || max_count_ == 0) return;
  samples_.push_back(retained);
  if (samples_.size() > 4 * max_count_) remove_excess_samples();
}

void SampleCandidates::remove_excess_samples() {
  std::erase_if(samples_,
                [&](const RetainedSample& retained) { return retained.rank > max_rank_; });
  if (samples_.size() <= max_count_) return;
  std::ranges::nth_element(samples_, samples_.begin() + ptrdiff_t(max_count_), {},
                           &RetainedSample::rank);
  max_rank_ = samples_[max_count_].rank;
  samples_.resize(max_count_);
}

std::vector<RetainedSample> SampleCandidates::take_samples() {
  remove_excess_samples();
  std::ranges::sort(samples_, {}, &RetainedSample::rank);
  return std::move(samples_);
}

size_t find_fair_share(std::span<const size_t> counts, size_t capacity) {
  std::vector<size_t> sorted(counts.begin(), counts.end());
  std::ranges::sort(sorted);
  for (size_t index = 0; index < sorted.size(); ++index) {
    const size_t share = capacity / (sorted.size() - index);
    if (sorted[index] > share) return share;
    capacity -= sorted[index];
  }
  return SIZE_MAX;
}

std::span<const SampleHistory::IndexEntry> SampleHistory::Slice::find_partition(
    uint8_t partition) const {
  if (index.size() != samples.size()) {
    std::array<uint32_t, kSamplePartitionCount + 1> offsets{};
    for (const RetainedSample& retained : samples)
      ++offsets[get_sample_partition(retained.sample.input) + 1];
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    index = std::vector<IndexEntry>(samples.size());
    for (uint32_t position = 0; position < samples.size(); ++position) {
      const uint8_t own = get_sample_partition(samples[position].sample.input);
      index[offsets[own]++] = {own, position};
    }
  }
  return std::ranges::equal_range(index, uint32_t{partition}, {},
                                  [](IndexEntry entry) -> uint32_t { return entry.partition; });
}

void SampleHistory::add_slice(std::vector<RetainedSample> samples, Duration duration) {
  if (samples.empty()) return;
  const auto [first, last] = std::ranges::minmax(
      samples, {}, [](const RetainedSample& retained) { return retained.sample.time; });
  slices_.push_back({first.sample.time, last.sample.time, duration, std::move(samples)});
}

void SampleHistory::expire_samples(TimePoint now, Duration retention) {
  std::erase_if(slices_, [&](const Slice& slice) { return slice.last_time < now - retention; });
  for (Slice& slice : slices_) {
    if (!slice.is_thinned && slice.last_time < now - kUnthinnedDuration) thin_slice(slice);
  }
}

void SampleHistory::thin_slice(Slice& slice) {
  slice.is_thinned = true;
  const double duration_s = std::clamp(to_seconds(slice.duration), 0.1, 2.0);
  const auto max_share = size_t(kThinnedPartitionPps * duration_s);
  if (slice.samples.size() > max_share) {
    std::array<size_t, kSamplePartitionCount> counts{};
    for (const RetainedSample& retained : slice.samples) {
      ++counts[get_sample_partition(retained.sample.input)];
    }
    const size_t share =
        std::min(find_fair_share(counts, size_t(kThinnedTotalPps * duration_s)), max_share);
    for (RetainedSample& retained : slice.samples) {
      const size_t count = counts[get_sample_partition(retained.sample.input)];
      if (count > share) retained.probability *= float(share) / float(count);
    }
    std::erase_if(slice.samples, [](const RetainedSample& retained) {
      return retained.rank > retained.probability;
    });
  }
  slice.samples.shrink_to_fit();
}

}  // namespace bifrost
