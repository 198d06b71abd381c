// On a capture thread of an IXP port: counts the watched filters for each source MAC address, and
// samples all packets with their addresses for the filters that are not watched yet.
#pragma once

#include <memory>
#include <unordered_map>
#include <vector>

#include "probe/filter_counter.h"

namespace bifrost {

struct PeerPacket {
  DigestInput input;
  uint64_t mac = 0;
  uint8_t ttl = 0;
};

// A uniform sample.
struct PeerSample {
  std::vector<PeerPacket> packets;
  double weight = 1;  // The inverse of the sampling probability.

  // Halves the probability until at most `max_count` packets remain.
  void reduce_packets(size_t max_count, SamplingRandom& random);
};

// Packets by source address. Address 0 has those without one, and those of too many addresses.
struct PeerCounts {
  static constexpr size_t kMaxPeerCount = 4096;

  std::unordered_map<uint64_t, double> counts;

  void add_packets(uint64_t mac, double count) {
    counts[counts.size() < kMaxPeerCount || counts.contains(mac) ? mac : 0] += count;
  }
};

class PeerRecorder {
 public:
  static constexpr size_t kMaxSampleCount = 1024;

  explicit PeerRecorder(uint64_t seed) : random_(seed) {}

  void add_packets(const PacketBatch& batch);

  // Returns the sample of the packets since the last call.
  PeerSample take_sample();
  // Returns the counts of the previous filters, in their order, and starts to count `filters`,
  // which may be null.
  std::vector<PeerCounts> restart_counts(std::shared_ptr<const FilterSet> filters);

 private:
  void count_packets(const PacketBatch& batch);

  SamplingRandom random_;
  PeerSample sample_;
  size_t skip_count_ = 0;
  std::shared_ptr<const FilterSet> filters_;
  std::vector<PeerCounts> counts_;
};

}  // namespace bifrost
