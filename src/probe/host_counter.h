// Counts, on a capture thread, the packets toward each host in a hash table without keys. Hosts
// that collide share a cell, so its count is an upper bound for each of them.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "common/clock.h"
#include "probe/prefix_index.h"
#include "probe/sampling_random.h"

namespace bifrost {

inline constexpr size_t kHostCellCount = 1 << 16;

// Stored ceilings depend on this function. A collision only raises one, so it needs no secret.
inline size_t get_host_cell(AddressKey host, bool is_tcp) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  return ((uint64_t(host >> 64) * 0xd6e8feb86659fd93 + uint64_t(host)) * kMultiplier >> 48) ^
         (is_tcp ? kHostCellCount / 2 : 0);
}

struct HostCounts {
  std::vector<uint32_t> cells;  // Empty, or kHostCellCount estimates.
  uint32_t stride = 1;          // One packet in this many was counted.
};

class HostCounter {
 public:
  // A faster input is sampled at about this rate.
  static constexpr double kMaxCountedPps = 1 << 19;

  explicit HostCounter(uint64_t seed) : random_(seed) {}

  void add_packets(const PacketBatch& batch) {
    if (counts_.cells.empty()) return;
    packet_count_ += batch.packet_count;
    const uint32_t stride = counts_.stride;
    if (pending_count_ + batch.packet_count > pending_cells_.size()) add_pending_cells();
    uint16_t* cell = pending_cells_.data() + pending_count_;
    for (auto index = size_t(random_.generate_fraction() * stride); index < batch.packet_count;
         index += stride) {
      const DigestInput& input = batch.inputs[index];
      *cell++ = get_host_cell(get_destination_key(input), input.get_protocol() == kProtocolTcp);
    }
    pending_count_ = cell - pending_cells_.data();
  }

  // Returns the counts since the last call, which was `duration` ago. The first call starts them.
  HostCounts take_counts(Duration duration) {
    add_pending_cells();
    pending_cells_.resize(kMaxPendingCellCount);
    const double pps = double(std::exchange(packet_count_, 0)) / to_seconds(duration);
    return std::exchange(
        counts_, {std::vector<uint32_t>(kHostCellCount), uint32_t(pps / kMaxCountedPps) + 1});
  }

 private:
  // The table leaves the cache between two batches. This many counts share each of its misses
  // among eight.
  static constexpr size_t kMaxPendingCellCount = kHostCellCount / 2;

  void add_pending_cells() {
    const uint32_t stride = counts_.stride;
    for (const uint16_t cell : std::span(pending_cells_).first(std::exchange(pending_count_, 0)))
      counts_.cells[cell] += stride;
  }

  SamplingRandom random_;
  HostCounts counts_;
  uint64_t packet_count_ = 0;
  std::vector<uint16_t> pending_cells_;  // The first `pending_count_` are not in `counts_` yet.
  size_t pending_count_ = 0;
};

}  // namespace bifrost
