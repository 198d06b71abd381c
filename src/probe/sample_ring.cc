#include "probe/sample_ring.h"

#include <algorithm>
#include <utility>

namespace bifrost {

[[gnu::flatten]] InputBits SampleRing::add_packets(const PacketBatch& batch, TimePoint now,
                                                   uint32_t max_read_delay_ms) {
  const PrefixIndex& destinations = *destinations_;
  const auto retain_input = [&](size_t index) __attribute__((noinline)) {
    retain_sample({.sample = {batch.inputs[index], now},
                   .max_read_delay_ms = max_read_delay_ms,
                   .ttl = batch.ttls[index]});
  };
  InputBits selected{};
  InputSet remaining = InputSet::make_full(batch.packet_count);
  for (int split_count = 0; split_count < kMaxSplitCount; ++split_count) {
    const auto split = split_by_destination(batch.get_inputs(), remaining);
    if (!split) break;
    InputBits frequent = std::exchange(remaining, split->others).words;
    const DigestInput& input = batch.inputs[split->frequent_index];
    if (!destinations.may_contain(input)) continue;
    for (size_t word = 0; word < selected.size(); ++word) {
      frequent[word] &= ~remaining.words[word];
      selected[word] |= frequent[word];
    }
    // Skip counts are memoryless, so they may pass over the other inputs too.
    const uint8_t partition = get_sample_partition(input);
    size_t index = skip_counts_[partition];
    for (; index < batch.packet_count; index += 1 + generate_skip_count(partition)) {
      if (has_input(frequent, index)) retain_input(index);
    }
    skip_counts_[partition] = index - batch.packet_count;
  }
  for (size_t word = 0; word < selected.size(); ++word) {
    uint64_t bits = 0;
    const auto add_input = [&](const DigestInput& input, uint64_t bit) {
      if (!destinations.may_contain(input)) return;
      bits |= bit;
      const uint8_t partition = get_sample_partition(input);
      if (skip_counts_[partition]-- > 0) return;
      retain_input(&input - batch.inputs.data());
      skip_counts_[partition] = generate_skip_count(partition);
    };
    const DigestInput* input = &batch.inputs[64 * word];
    if (remaining.words[word] == UINT64_MAX) {
#pragma GCC unroll 4
      for (uint64_t bit = 1; bit != 0; bit *= 2) add_input(*input++, bit);
    } else {
      for (uint64_t rest = remaining.words[word]; rest != 0; rest &= rest - 1) {
        add_input(input[std::countr_zero(rest)], rest & -rest);
      }
    }
    selected[word] |= bits;
  }
  return selected;
}

[[gnu::noinline]] void SampleRing::retain_sample(RetainedSample retained) {
  const uint8_t partition = get_sample_partition(retained.sample.input);
  if (destinations_->contains(get_destination_key(retained.sample.input))) {
    retained.probability = probabilities_[partition];
    retained.rank = float(random_.generate_fraction() * retained.probability);
    samples_.push_back(retained);
    if (++sample_counts_[partition] >= kPartitionCapacity || samples_.size() >= kSliceCapacity) {
      thin_slice();
    }
  }
}

void SampleRing::thin_slice() {
  const auto count_retained = [&] {
    uint32_t total = 0;
    for (const uint32_t count : sample_counts_) total += std::min(count, fair_share_);
    return total;
  };
  while (count_retained() > kSliceCapacity / 4 * 3) fair_share_ = fair_share_ * 7 / 8;

  is_thinning_ = true;
  for (size_t partition = 0; partition < kSamplePartitionCount; ++partition) {
    if (sample_counts_[partition] <= fair_share_) continue;
    probabilities_[partition] *= float(fair_share_) / float(sample_counts_[partition]);
    skip_counts_[partition] = generate_skip_count(partition);
  }
  for (RetainedSample& retained : samples_) {
    const uint8_t partition = get_sample_partition(retained.sample.input);
    retained.probability = probabilities_[partition];
    if (retained.rank > retained.probability) --sample_counts_[partition];
  }
  std::erase_if(samples_, [](const RetainedSample& retained) {
    return retained.rank > retained.probability;
  });
}

std::vector<RetainedSample> SampleRing::take_slice() {
  if (samples_.empty() && !is_thinning_) return {};
  is_thinning_ = false;
  for (size_t partition = 0; partition < kSamplePartitionCount; ++partition) {
    float& probability = probabilities_[partition];
    const float packet_count = float(sample_counts_[partition]) / probability;
    probability = float(fair_share_) / std::max(packet_count, float(fair_share_));
    is_thinning_ |= probability < 1;
    skip_counts_[partition] = generate_skip_count(partition);
  }
  sample_counts_ = {};
  const bool has_spare_capacity = samples_.size() < kSliceCapacity / 2;
  if (has_spare_capacity) fair_share_ = kMaxFairShare;
  return std::exchange(samples_, {});
}

}  // namespace bifrost
