#include "probe/sample_ring.h"

#include <algorithm>
#include <utility>

#include "packet/destination_split.h"

namespace bifrost {

void SampleRing::add_packets(const PacketBatch& batch, TimePoint now, uint32_t max_read_delay_ms) {
  static_assert(PacketBatch::kCapacity <= InputSet::kCapacity);
  const PrefixIndex& destinations = *destinations_;
  // Returns true if `count` packets with the destination of `input` are all passed over.
  const auto skip_packets = [&](const DigestInput& input, uint32_t count) {
    if (!destinations.may_contain(input)) return true;
    uint32_t& skip_count = skip_counts_[get_sample_partition(input)];
    if (skip_count < count) return false;
    skip_count -= count;
    return true;
  };
  const auto add_packet = [&](const DigestInput& input) {
    if (skip_packets(input, 1)) return;
    retain_sample({.sample = {input, now},
                   .max_read_delay_ms = max_read_delay_ms,
                   .ttl = batch.ttls[&input - batch.inputs.data()]});
  };
  visit_by_destination(batch.get_inputs(), skip_packets, add_packet);
}

void SampleRing::retain_sample(RetainedSample retained) {
  const uint8_t partition = get_sample_partition(retained.sample.input);
  if (destinations_->contains(get_destination_key(retained.sample.input))) {
    retained.probability = probabilities_[partition];
    retained.rank = float(random_.generate_fraction() * retained.probability);
    samples_.push_back(retained);
    if (++sample_counts_[partition] >= kPartitionCapacity || samples_.size() >= kSliceCapacity) {
      thin_slice();
    }
  }
  skip_counts_[partition] = random_.generate_skip_count(probabilities_[partition]);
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
    skip_counts_[partition] = random_.generate_skip_count(probabilities_[partition]);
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
    skip_counts_[partition] = random_.generate_skip_count(probability);
  }
  sample_counts_ = {};
  const bool has_spare_capacity = samples_.size() < kSliceCapacity / 2;
  if (has_spare_capacity) fair_share_ = kMaxFairShare;
  return std::exchange(samples_, {});
}

}  // namespace bifrost
