#include "probe/sample_ring.h"

#include <algorithm>
#include <utility>

namespace bifrost {

void SampleRing::add_packets(const PacketBatch& batch, const PacketColumns& columns, TimePoint now,
                             uint32_t max_read_delay_ms) {
  const PrefixIndex& destinations = *destinations_;
  const InputBits candidates = columns.select_destinations(destinations.get_subnet_filter());
  if (!has_any_input(candidates)) return;
  // The first byte of a packet's rank rejects nearly all of a flood. The rest is drawn on demand.
  PacketColumn<uint8_t> rank_bytes;
  random_.fill_bytes(std::span(rank_bytes).first((batch.packet_count + 7) / 8 * 8));
  const InputBits drawn = destinations.refine_selection(
      batch,
      intersect_inputs(candidates, columns.select_by_partition(rank_bytes, max_rank_bytes_)));
  visit_inputs(drawn, [&](size_t index) {
    const DigestInput& input = batch.inputs[index];
    const uint8_t partition = columns.get_partition(index);
    const auto rank = float((rank_bytes[index] + random_.generate_fraction()) / 256);
    if (rank > probabilities_[partition] || !destinations.contains(get_destination_key(input))) {
      return;
    }
    RetainedSample& retained = samples_.emplace_back();
    __builtin_prefetch(&retained + 4, 1);
    retained.sample = {input, now};
    retained.rank = rank;
    retained.probability = probabilities_[partition];
    retained.max_read_delay_ms = max_read_delay_ms;
    retained.ttl = batch.ttls[index];
    if (is_icmp_error(input)) retained.quoted_flow = batch.quoted_flows[index];
    if (++sample_counts_[partition] >= kPartitionCapacity || samples_.size() >= kSliceCapacity) {
      thin_slice();
    }
  });
}

void SampleRing::set_probability(size_t partition, float probability) {
  probabilities_[partition] = probability;
  max_rank_bytes_[partition] = uint8_t(std::min(256 * probability, 255.0F));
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
    set_probability(partition, probabilities_[partition] * float(fair_share_) /
                                   float(sample_counts_[partition]));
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
    const float packet_count = float(sample_counts_[partition]) / probabilities_[partition];
    set_probability(partition, float(fair_share_) / std::max(packet_count, float(fair_share_)));
    is_thinning_ |= probabilities_[partition] < 1;
  }
  sample_counts_ = {};
  const bool has_spare_capacity = samples_.size() < kSliceCapacity / 2;
  if (has_spare_capacity) fair_share_ = kMaxFairShare;
  std::vector<RetainedSample> samples = std::exchange(samples_, {});
  samples_.reserve(samples.size() + samples.size() / 4);
  return samples;
}

}  // namespace bifrost
