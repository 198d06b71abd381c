// The last minute of sampled packets, in memory only. Destinations are spread over partitions that
// each have their own sampling probability, so a large flood does not displace a small one.
#pragma once

#include <span>
#include <vector>

#include "packet/flow_key.h"
#include "packet/sample_batch.h"
#include "profile/observed_packet.h"

namespace bifrost {

inline constexpr size_t kSamplePartitionCount = 256;

// The XOR of the destination's bytes, so that the hosts of one /24 never share a partition.
[[gnu::always_inline]] inline uint8_t get_sample_partition(const DigestInput& input) {
  uint32_t folded = load_big_u32(&input.bytes[DigestInput::kIpv4DestinationOffset]);
  if (input.is_ipv6()) {
    const uint8_t* address = &input.bytes[DigestInput::kIpv6DestinationOffset];
    const uint64_t halves = load_big_u64(address) ^ load_big_u64(address + 8);
    folded = uint32_t(halves ^ halves >> 32);
  }
  folded ^= folded >> 16;
  return uint8_t(folded ^ folded >> 8);
}

// Returns the partition of a single address, and nullopt for a shorter prefix.
std::optional<uint8_t> find_sample_partition(const Prefix& destination);

struct RetainedSample {
  Sample sample;
  float rank = 0;  // Uniform in (0, 1). The packet is retained while this is at most `probability`.
  float probability = 1;
  uint32_t max_read_delay_ms = 0;  // The packet arrived at most this long before sample.time.
  uint8_t ttl = 0;
  bool is_completed = false;             // For an answered SYN.
  FlowLabel flow = FlowLabel::kUnknown;  // Set by label_link_flows().
  uint8_t ack_delay_bin = 0;             // For a completed SYN. See AckDelayHistogram.
  uint32_t ack_number = 0;               // For an answered SYN: the number that completes it.
  FlowKey quoted_flow = 0;               // For an ICMP error.

  bool matches(const TrafficFilter& filter) const {
    return filter.matches_with_ttl(sample.input, ttl);
  }
};

// Collects a uniform sample of at most `max_count` packets.
class SampleCandidates {
 public:
  explicit SampleCandidates(size_t max_count) : max_count_(max_count) {}

  void add_sample(const RetainedSample& retained);
  // Returns the sample in random order.
  std::vector<RetainedSample> take_samples();
  // Estimates the number of packets that the added ones stand for.
  double get_offered_count() const { return offered_count_; }

 private:
  void remove_excess_samples();

  size_t max_count_;
  std::vector<RetainedSample> samples_;
  float max_rank_ = 1;  // Every packet with a lower rank is in `samples_`.
  double offered_count_ = 0;
};

// Returns the largest share for which the sum of min(count, share) is at most `capacity`.
size_t find_fair_share(std::span<const size_t> counts, size_t capacity);

class SampleHistory {
 public:
  // Older samples are thinned to these rates.
  static constexpr Duration kUnthinnedDuration = 4s;
  static constexpr double kThinnedPartitionPps = 1536;
  static constexpr double kThinnedTotalPps = 8192;

  // Adds the samples of an interval that lasted `duration` and follows the previous one.
  void add_slice(std::vector<RetainedSample> samples, Duration duration);
  void expire_samples(TimePoint now, Duration retention);

  // Calls visit(const RetainedSample&) for each sample that was recorded in (start, end].
  // With a `partition`, it visits only that one, whose cost does not depend on the other incidents.
  void visit_samples(TimePoint start, TimePoint end, const auto& visit,
                     std::optional<uint8_t> partition = std::nullopt) const {
    const auto visit_if_within = [&](const RetainedSample& retained) {
      if (start < retained.sample.time && retained.sample.time <= end) visit(retained);
    };
    for (const Slice& slice : slices_) {
      if (slice.last_time <= start || slice.first_time > end) continue;
      if (!partition) {
        std::ranges::for_each(slice.samples, visit_if_within);
        continue;
      }
      for (const IndexEntry entry : slice.find_partition(*partition))
        visit_if_within(slice.samples[entry.sample_index]);
    }
  }
  bool has_samples_since(TimePoint time) const {
    return !slices_.empty() && slices_.back().last_time > time;
  }

 private:
  struct IndexEntry {
    uint32_t partition : 8;
    uint32_t sample_index : 24;
  };

  struct Slice {
    TimePoint first_time;
    TimePoint last_time;
    Duration duration{};
    std::vector<RetainedSample> samples;
    bool is_thinned = false;
    // Sorted. Built on first use, and again once thinning has removed samples.
    mutable std::vector<IndexEntry> index;

    std::span<const IndexEntry> find_partition(uint8_t partition) const;
  };

  static void thin_slice(Slice& slice);

  std::vector<Slice> slices_;  // Oldest first.
};

}  // namespace bifrost
