// The writer's side of a StagingArea: appends each hash's remainder to its partition. It is inline
// and makes no calls, so that the vector hash can run it between AES rounds.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "digest/grouped_loop.h"

namespace bifrost {

// `partition_count` is a power of two.
constexpr size_t get_partition_index(uint64_t hash, size_t partition_count) {
  return (hash >> 32) & (partition_count - 1);
}

// A view, to be passed by value: the compiler can then keep its fields in registers.
struct PartitionAppender {
  // Repeated packets all fall into one partition, so partitions are chains of shared blocks.
  static constexpr uint32_t kBlockSize = 256;
  static constexpr size_t kRemaindersPerCacheLine = 16;

  uint32_t* cursors;  // Per partition: the index after its last remainder, or 0 if it is empty.
  size_t partition_count;
  uint32_t* remainders;
  uint32_t* previous_block_ends;
  uint32_t* block_count;

  template <size_t kGroupSize = kDefaultGroupSize>
  [[gnu::always_inline]] void append_hashes(std::span<const uint64_t> hashes) const {
    const auto select_partition = [&](size_t index, uint64_t& partition) {
      partition = get_partition_index(hashes[index], partition_count);
    };
    const auto reserve_position = [&](size_t, uint64_t& value) {
      uint32_t& cursor = cursors[value];
      value = cursor;
      if (value % kBlockSize == 0) [[unlikely]] {
        value = allocate_block(value);
      }
      cursor = value + 1;
    };
    const auto store_remainder = [&](size_t index, uint64_t position) {
      remainders[position] = static_cast<uint32_t>(hashes[index]);
      __builtin_prefetch(remainders + position + kRemaindersPerCacheLine, 1);
    };
    run_steps_in_groups<kGroupSize>(hashes.size(), select_partition, reserve_position,
                                    store_remainder);
  }

  // Chains a block after the one that ends at `previous_end`, and returns its first index.
  [[gnu::always_inline]] uint32_t allocate_block(uint32_t previous_end) const {
    const uint32_t index = (*block_count)++;
    // append_hashes() prefetches all but the first cache line of a block.
    __builtin_prefetch(remainders + size_t{index + 1} * kBlockSize, 1);
    previous_block_ends[index] = previous_end;
    return index * kBlockSize;
  }
};

// Tests whether `hashes` starts like a flood of identical packets.
inline bool starts_with_duplicates(std::span<const uint64_t> hashes) {
  return hashes.size() >= 4 && (hashes[0] == hashes[1] || hashes[2] == hashes[3]);
}

}  // namespace bifrost
