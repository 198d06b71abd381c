// Sealing: deduplicates each staged partition and encodes it.
#include <algorithm>
#include <bit>
#include <vector>

#include "digest/filter_layout.h"
#include "digest/fingerprint_filter.h"
#include "digest/grouped_loop.h"
#include "digest/partition_encoder.h"

namespace bifrost {
namespace {

using namespace filter_layout;

// Scaling 2^32 remainders onto slot_count * 2^16 values gives some values one more remainder than
// others, which raises the collision probability by a factor of at most 1 + (slot_count / 2^17)^2.
// Extra slots cancel that factor. At kMaxSlotCount the scaling is exact.
uint32_t choose_slot_count(size_t key_count) {
  size_t slot_count = (key_count / kSlotsPerGroup + 1) * kSlotsPerGroup;
  while (slot_count < kMaxSlotCount &&
         slot_count <= key_count + (key_count * slot_count * slot_count >> 34)) {
    slot_count += kSlotsPerGroup;
  }
  return slot_count;
}

Partition plan_partition(size_t offset, size_t key_count) {
  return {static_cast<uint32_t>(offset), choose_slot_count(key_count),
          static_cast<uint32_t>(key_count)};
}

// Reuses its scratch memory from one partition to the next.
class PartitionBuilder {
 public:
  // `filter` must be zeroed.
  PartitionBuilder(uint8_t* filter, InstructionSet instruction_set)
      : encoder_(filter, instruction_set) {}

  // Writes the partition, which has `staged_count` remainders, at `offset` of the filter.
  Partition build(const StagingAreas& areas, size_t partition_index, size_t staged_count,
                  size_t offset) {
    const auto visit_blocks = [&](const auto& visit) {
      for (const auto& area : areas) area->visit_partition(partition_index, visit);
    };
    // All partitions have about the same number of distinct keys, so one that is little larger than
    // a deduplicated one has few duplicates.
    const bool needs_deduplication =
        staged_count > std::min(last_distinct_count_ + last_distinct_count_ / 16, kMaxKeyCount);
    if (needs_deduplication) {
      keys_.clear();
      visit_blocks([this](auto block) { keys_.insert(keys_.end(), block.begin(), block.end()); });
      deduplicate_keys();
      last_distinct_count_ = keys_.size();
    }
    const Partition partition =
        plan_partition(offset, needs_deduplication ? keys_.size() : staged_count);
    encoder_.start_partition(partition);
    if (needs_deduplication) {
      encoder_.add_keys(keys_);
    } else {
      visit_blocks([this](auto block) { encoder_.add_keys(block); });
    }
    encoder_.write_partition();
    return partition;
  }

 private:
  static constexpr size_t kMaxCacheSize = 16384;

  // Drops each key that a direct-mapped cache still holds. `shift` selects the index bits.
  [[gnu::flatten]] void drop_cached_keys(int shift) {
    const size_t mask = std::min(std::bit_ceil(4 * keys_.size() + 2), kMaxCacheSize) - 1;
    cache_.assign(mask + 1, 0);
    cache_[0] = UINT32_MAX;  // No entry may start out equal to a key that maps to it.
    uint32_t* const cache = cache_.data();
    uint32_t* output = keys_.data();
    const uint32_t* const keys = keys_.data();
    run_steps_in_groups(
        keys_.size(), [=](size_t index, uint64_t& key) { key = keys[index]; },
        [=](size_t, uint64_t& value) {
          value = std::exchange(cache[std::rotr<uint32_t>(value, shift) & mask], value);
        },
        [&](size_t index, uint64_t cached_key) {
          const uint32_t key = keys[index];
          *output = key;
          output += cached_key != key ? 1 : 0;
        });
    keys_.resize(output - keys_.data());
  }

  // A duplicate that survives costs only space, so the passes are approximate and branch-free. Each
  // further pass has at most 7/8 of the keys of the one before, so the total time is linear.
  void deduplicate_keys() {
    int shift = 0;
    size_t previous_count = 0;
    do {
      previous_count = keys_.size();
      drop_cached_keys(shift);
      shift += 11;
    } while (keys_.size() * 8 < previous_count * 7);
    if (keys_.size() <= kMaxKeyCount) return;
    // Repeated keys evicted each other from the cache. The distinct keys do fit: the hash is keyed,
    // and kMaxKeyCount is 74 standard deviations above kMaxMeanPartitionSize.
    std::ranges::sort(keys_);
    keys_.erase(std::unique(keys_.begin(), keys_.end()), keys_.end());
  }

  PartitionEncoder encoder_;
  size_t last_distinct_count_ = 0;
  std::vector<uint32_t> keys_;
  std::vector<uint32_t> cache_;
};

std::vector<size_t> count_staged_keys(const StagingAreas& areas) {
  std::vector<size_t> counts(areas.front()->get_partition_count());
  for (size_t index = 0; index < counts.size(); ++index) {
    for (const auto& area : areas) counts[index] += area->get_partition_size(index);
  }
  return counts;
}

// The filter's size if no packet repeats.
size_t get_max_filter_size(std::span<const size_t> staged_counts) {
  size_t size = get_directory_offset(staged_counts.size());
  for (const size_t key_count : staged_counts) {
    size = plan_partition(size, std::min(key_count, kMaxKeyCount)).get_end_offset();
  }
  return size + kPaddingSize;
}

}  // namespace

FingerprintFilter FingerprintFilter::build(const StagingAreas& areas,
                                           InstructionSet instruction_set) {
  const std::vector<size_t> staged_counts = count_staged_keys(areas);
  const size_t partition_count = staged_counts.size();
  PageBuffer buffer(get_max_filter_size(staged_counts));
  buffer.prefault(buffer.size());
  store_value<uint32_t>(buffer.data(), partition_count);
  PartitionBuilder builder(buffer.data(), instruction_set);
  size_t offset = get_directory_offset(partition_count);
  for (size_t index = 0; index < partition_count; ++index) {
    const Partition partition = builder.build(areas, index, staged_counts[index], offset);
    store_value(buffer.data() + get_directory_offset(index), partition);
    offset = partition.get_end_offset();
  }
  buffer.shrink(offset + kPaddingSize);
  return FingerprintFilter(std::move(buffer));
}

}  // namespace bifrost
