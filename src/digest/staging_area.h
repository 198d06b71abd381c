// A bucket's packet count is unknown until it closes, so its hashes are first staged. Bits 32 and
// up of a hash select a partition, which stores the low 32 bits (the remainder). A partition is
// small enough to be sealed within the CPU cache, and a lookup scans only its own partition.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "digest/destination_summary.h"
#include "digest/keyed_hash.h"
#include "digest/page_buffer.h"
#include "digest/partition_appender.h"

namespace bifrost {

// A bucket closes when its partitions hold this many packets on average...
inline constexpr size_t kTargetPartitionSize = 16384;
// ...and drops packets beyond this average, so that a filter's 16-bit offsets cannot overflow.
inline constexpr size_t kMaxMeanPartitionSize = 3 * kTargetPartitionSize;

// One writer's share of one bucket. One thread appends while others read.
class StagingArea {
 public:
  StagingArea(size_t partition_count, size_t prefaulted_packet_count);

  // At most partition_count * kMaxMeanPartitionSize inputs may be appended between clear() calls.
  void append(const KeyedHash& hash, std::span<const DigestInput> inputs);
  // Requires that no other thread uses the area. A saturated bitmap outlasts up to three calls.
  void clear();
  // Requires an empty area that no other thread uses.
  void set_protected_space(std::shared_ptr<const ProtectedSpace> space) {
    protected_destinations_.space = std::move(space);
  }

  size_t get_partition_count() const { return cursors_.size(); }
  size_t get_partition_size(size_t partition_index) const;
  const DestinationBitmap& get_destinations() const { return destinations_; }
  const DestinationBitmap& get_networks() const { return networks_; }
  const DestinationBitmap& get_protected_slots() const { return protected_destinations_.slots; }

  // Calls `visit` with each std::span<const uint32_t> of remainders in the partition.
  template <typename Visitor>
  void visit_partition(size_t partition_index, const Visitor& visit) const {
    uint32_t end = get_cursor(partition_index);
    uint32_t prefetched_end = end;
    for (int count = 1; count < kPrefetchedBlockCount; ++count)
      prefetch_previous_block(prefetched_end);
    while (end != 0) {
      const uint32_t block_index = (end - 1) / kBlockSize;
      const std::span<const uint32_t> block(get_remainders() + block_index * kBlockSize,
                                            get_remainders() + end);
      end = previous_block_ends_[block_index];
      prefetch_previous_block(prefetched_end);
      visit(block);
    }
  }

 private:
  static constexpr uint32_t kBlockSize = PartitionAppender::kBlockSize;
  static constexpr int kPrefetchedBlockCount = 3;

  uint32_t* get_remainders() const { return reinterpret_cast<uint32_t*>(remainders_.data()); }
  // A partition's blocks are scattered, so the hardware prefetcher cannot follow them.
  void prefetch_previous_block(uint32_t& end) const {
    if (end != 0) end = previous_block_ends_[(end - 1) / kBlockSize];
    if (end == 0) return;
    const size_t start = end - kBlockSize;
    for (size_t offset = 0; offset < kBlockSize;
         offset += PartitionAppender::kRemaindersPerCacheLine) {
      __builtin_prefetch(get_remainders() + start + offset);
    }
  }
  uint32_t get_cursor(size_t partition_index) const;

  // Held only to copy cursors. An atomic store per partition would cost as much as one per packet.
  mutable std::mutex cursor_mutex_;
  // Per partition: the index after its last remainder, or 0 if it is empty.
  std::vector<uint32_t> cursors_;
  std::vector<uint32_t> writer_cursors_;  // Ahead of cursors_ during an append.
  PageBuffer remainders_;
  std::unique_ptr<uint32_t[]> previous_block_ends_;
  uint32_t block_count_ = 0;
  size_t clear_count_ = 0;
  DestinationBitmap destinations_;
  DestinationBitmap networks_;
  ProtectedDestinations protected_destinations_;
};

// The areas of one bucket. They have the same partition count.
using StagingAreas = std::vector<std::shared_ptr<StagingArea>>;

std::vector<uint32_t> get_destination_slots(const StagingAreas& areas);
std::vector<uint32_t> get_network_slots(const StagingAreas& areas);
std::vector<uint32_t> get_protected_slots(const StagingAreas& areas);

// Sets matches[i] to 1 if hashes[i] is staged, otherwise to 0. Scans each partition at most once,
// however many hashes fall into it. `areas` must not be empty.
void match_staged_hashes(const StagingAreas& areas, std::span<const uint64_t> hashes,
                         uint8_t* matches);

}  // namespace bifrost
