#include "probe/sample_ring.h"

#include <algorithm>

#include "packet/destination_split.h"

namespace bifrost {
namespace {

// The XOR of the destination's bytes, so that the hosts of one /24 never share a partition.
[[gnu::always_inline]] inline uint8_t get_partition(const DigestInput& input) {
  uint32_t folded = load_big_u32(&input.bytes[DigestInput::kIpv4DestinationOffset]);
  if (input.is_ipv6()) {
    const uint8_t* address = &input.bytes[DigestInput::kIpv6DestinationOffset];
    const uint64_t halves = load_big_u64(address) ^ load_big_u64(address + 8);
    folded = uint32_t(halves ^ halves >> 32);
  }
  folded ^= folded >> 16;
  return uint8_t(folded ^ folded >> 8);
}

TimePoint get_time(const RetainedSample& retained) {
  return retained.sample.time;
}

}  // namespace

void SampleCandidates::select_samples(size_t max_count) {
  std::vector<std::pair<float, uint32_t>> ranks;  // With the index in `samples`.
  for (uint32_t index = 0; index < samples.size() && max_count > 0; ++index) {
    if (samples[index].rank <= min_probability) ranks.emplace_back(samples[index].rank, index);
  }
  if (ranks.size() > max_count) {
    std::ranges::nth_element(ranks, ranks.begin() + max_count);
    ranks.resize(max_count);
  }
  std::ranges::sort(ranks);
  std::vector<RetainedSample> selected;
  selected.reserve(ranks.size());
  for (const auto& [rank, index] : ranks) selected.push_back(samples[index]);
  samples = std::move(selected);
}

void SampleRing::add_packets(const PacketBatch& batch, TimePoint earliest_arrival, TimePoint now) {
  static_assert(PacketBatch::kCapacity <= InputSet::kCapacity);
  const PrefixIndex& destinations = *destinations_;
  const auto max_read_delay_ms = uint32_t(to_milliseconds(now - earliest_arrival) + 1);
  // Returns true if `count` packets with the destination of `input` are all passed over.
  const auto skip_packets = [&](const DigestInput& input, uint32_t count) {
    if (!destinations.may_contain(input)) return true;
    uint32_t& skip_count = skip_counts_[get_partition(input)];
    if (skip_count < count) return false;
    skip_count -= count;
    return true;
  };
  const auto add_packet = [&](const DigestInput& input) {
    if (!skip_packets(input, 1)) retain_sample({input, now}, max_read_delay_ms);
  };
  visit_by_destination(batch.get_inputs(), skip_packets, add_packet);
}

void SampleRing::retain_sample(const Sample& sample, uint32_t max_read_delay_ms) {
  Slice& slice = slices_.back();
  const uint8_t partition = get_partition(sample.input);
  if (destinations_->contains(get_destination_key(sample.input))) {
    const auto rank = float(random_.generate_fraction() * slice.probabilities[partition]);
    slice.samples.push_back({sample, rank, max_read_delay_ms});
    if (++sample_counts_[partition] >= kPartitionCapacity ||
        slice.samples.size() >= kSliceCapacity) {
      thin_open_slice();
    }
  }
  skip_counts_[partition] = random_.generate_skip_count(slice.probabilities[partition]);
}

void SampleRing::thin_open_slice() {
  const auto count_retained = [&] {
    uint32_t total = 0;
    for (const uint32_t count : sample_counts_) total += std::min(count, fair_share_);
    return total;
  };
  while (count_retained() > kSliceCapacity / 4 * 3) fair_share_ = fair_share_ * 7 / 8;

  Slice& slice = slices_.back();
  for (size_t partition = 0; partition < kPartitionCount; ++partition) {
    if (sample_counts_[partition] <= fair_share_) continue;
    slice.probabilities[partition] *= float(fair_share_) / float(sample_counts_[partition]);
    skip_counts_[partition] = random_.generate_skip_count(slice.probabilities[partition]);
  }
  std::erase_if(slice.samples, [&](const RetainedSample& retained) {
    const uint8_t partition = get_partition(retained.sample.input);
    if (retained.rank <= slice.probabilities[partition]) return false;
    --sample_counts_[partition];
    return true;
  });
}

void SampleRing::start_slice(TimePoint oldest_time) {
  if (!is_sampling() && slices_.front().samples.empty()) return;
  Slice next;
  for (size_t partition = 0; partition < kPartitionCount; ++partition) {
    const float packet_count =
        float(sample_counts_[partition]) / slices_.back().probabilities[partition];
    if (packet_count > float(fair_share_)) {
      next.probabilities[partition] = float(fair_share_) / packet_count;
    }
    skip_counts_[partition] = random_.generate_skip_count(next.probabilities[partition]);
  }
  sample_counts_ = {};
  const bool has_spare_capacity = slices_.back().samples.size() < kSliceCapacity / 2;
  if (has_spare_capacity) fair_share_ = kMaxFairShare;
  std::erase_if(slices_, [&](const Slice& slice) {
    return slice.samples.empty() || get_time(slice.samples.back()) < oldest_time;
  });
  slices_.push_back(std::move(next));
}

void SampleRing::find_samples(const TrafficFilter& filter, TimePoint start, TimePoint end,
                              SampleCandidates& candidates) const {
  for (const Slice& slice : slices_) {
    auto retained = std::ranges::upper_bound(slice.samples, start, {}, get_time);
    for (; retained != slice.samples.end() && get_time(*retained) <= end; ++retained) {
      if (!filter.matches(retained->sample.input)) continue;
      const float probability = slice.probabilities[get_partition(retained->sample.input)];
      candidates.min_probability = std::min(candidates.min_probability, probability);
      candidates.offered_count += 1 / probability;
      if (retained->rank <= candidates.min_probability) candidates.samples.push_back(*retained);
    }
  }
}

}  // namespace bifrost
