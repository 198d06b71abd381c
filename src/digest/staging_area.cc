#include "digest/staging_area.h"

#include <algorithm>
#include <array>

#include "digest/grouped_loop.h"

namespace bifrost {
namespace {

constexpr uint32_t kNoIndex = UINT32_MAX;
constexpr size_t kSaturationPeriod = 4;  // In uses of one area.

// A chained hash table of the queried hashes of one partition. It is sparse, so that a staged
// remainder nearly always finds an empty chain and the scan's branch is predictable.
class QueryTable {
 public:
  explicit QueryTable(std::span<const uint64_t> hashes) : hashes_(hashes), next_(hashes.size()) {
    heads_.fill(kNoIndex);
  }

  uint32_t find(uint32_t remainder) const {
    uint32_t index = heads_[remainder % kHeadCount];
    while (index != kNoIndex && static_cast<uint32_t>(hashes_[index]) != remainder) [[unlikely]] {
      index = next_[index];
    }
    return index;
  }

  void insert(uint32_t index) {
    if (find(hashes_[index]) != kNoIndex) return;
    next_[index] = std::exchange(heads_[hashes_[index] % kHeadCount], index);
  }

  void remove_chain(uint32_t index) { heads_[hashes_[index] % kHeadCount] = kNoIndex; }

 private:
  static constexpr size_t kHeadCount = 4096;

  std::span<const uint64_t> hashes_;
  std::array<uint32_t, kHeadCount> heads_;
  std::vector<uint32_t> next_;
};

// Each copy of a repeated packet would wait for the previous one's update of the same cursor. Does
// nothing unless the first few hashes show such a flood.
std::span<uint64_t> drop_consecutive_duplicates(std::span<uint64_t> hashes) {
  if (!starts_with_duplicates(hashes)) return hashes;
  size_t count = 0;
  uint64_t previous = ~hashes[0];
  run_steps_in_groups(
      hashes.size(), [&](size_t index, uint64_t& hash) { hash = hashes[index]; },
      [&](size_t, uint64_t hash) {
        hashes[count] = hash;
        count += hash != std::exchange(previous, hash) ? 1 : 0;
      });
  return hashes.first(count);
}

std::vector<uint32_t> merge_slots(const StagingAreas& areas,
                                  const DestinationBitmap& (StagingArea::*get_bitmap)() const) {
  if (areas.size() == 1) return (*areas.front().*get_bitmap)().get_slots();
  DestinationBitmap merged;
  for (const auto& area : areas) merged.insert_all((*area.*get_bitmap)());
  return merged.get_slots();
}

}  // namespace

StagingArea::StagingArea(size_t partition_count, size_t prefaulted_packet_count)
    : cursors_(partition_count),
      writer_cursors_(partition_count),
      remainders_(partition_count * (kMaxMeanPartitionSize + 2 * kBlockSize) * sizeof(uint32_t)),
      previous_block_ends_(std::make_unique_for_overwrite<uint32_t[]>(
          remainders_.size() / sizeof(uint32_t) / kBlockSize)) {
  if (prefaulted_packet_count == 0) return;
  remainders_.prefault((prefaulted_packet_count + partition_count * kBlockSize) * sizeof(uint32_t));
}

void StagingArea::append(const KeyedHash& hash, std::span<const DigestInput> inputs) {
  constexpr size_t kChunkSize = 256;
  alignas(64) std::array<uint64_t, kChunkSize> hashes;
  const PartitionAppender appender{writer_cursors_.data(), cursors_.size(), get_remainders(),
                                   previous_block_ends_.get(), &block_count_};
  for (size_t offset = 0; offset < inputs.size(); offset += kChunkSize) {
    const auto chunk = inputs.subspan(offset, std::min(kChunkSize, inputs.size() - offset));
    insert_destinations(chunk, destinations_, networks_, protected_destinations_);
    const size_t appended_count = hash.hash_and_append(chunk, hashes.data(), appender);
    appender.append_hashes(
        drop_consecutive_duplicates(std::span(hashes).first(chunk.size()).subspan(appended_count)));
  }
  const std::scoped_lock lock(cursor_mutex_);
  std::ranges::copy(writer_cursors_, cursors_.begin());
}

uint32_t StagingArea::get_cursor(size_t partition_index) const {
  const std::scoped_lock lock(cursor_mutex_);
  return cursors_[partition_index];
}

size_t StagingArea::get_partition_size(size_t partition_index) const {
  size_t size = 0;
  for (uint32_t end = get_cursor(partition_index); end != 0;
       end = previous_block_ends_[(end - 1) / kBlockSize]) {
    size += (end - 1) % kBlockSize + 1;
  }
  return size;
}

void StagingArea::clear() {
  std::ranges::fill(cursors_, 0);
  std::ranges::fill(writer_cursors_, 0);
  block_count_ = 0;
  // A link that saturated a bitmap will probably do so again, at a mispredicted branch per slot.
  const bool keeps_saturation = ++clear_count_ % kSaturationPeriod != 0;
  for (DestinationBitmap* bitmap : {&destinations_, &networks_, &protected_destinations_.slots}) {
    if (!keeps_saturation || !bitmap->is_saturated()) bitmap->clear();
  }
}

std::vector<uint32_t> get_destination_slots(const StagingAreas& areas) {
  return merge_slots(areas, &StagingArea::get_destinations);
}

std::vector<uint32_t> get_network_slots(const StagingAreas& areas) {
  return merge_slots(areas, &StagingArea::get_networks);
}

std::vector<uint32_t> get_protected_slots(const StagingAreas& areas) {
  return merge_slots(areas, &StagingArea::get_protected_slots);
}

void match_staged_hashes(const StagingAreas& areas, std::span<const uint64_t> hashes,
                         uint8_t* matches) {
  // Links the indexes of each partition's hashes into a list.
  const size_t partition_count = areas.front()->get_partition_count();
  std::vector<uint32_t> first_indexes(partition_count, kNoIndex);
  std::vector<uint32_t> next_indexes(hashes.size());
  for (uint32_t index = 0; index < hashes.size(); ++index) {
    next_indexes[index] =
        std::exchange(first_indexes[get_partition_index(hashes[index], partition_count)], index);
    matches[index] = 0;
  }

  QueryTable table(hashes);
  const auto scan_block = [&table, matches](std::span<const uint32_t> remainders) {
    for (const uint32_t remainder : remainders) {
      const uint32_t index = table.find(remainder);
      if (index != kNoIndex) [[unlikely]] {
        matches[index] = 1;
      }
    }
  };
  for (size_t partition = 0; partition < partition_count; ++partition) {
    if (first_indexes[partition] == kNoIndex) continue;
    const auto visit_indexes = [&](const auto& visit) {
      for (uint32_t index = first_indexes[partition]; index != kNoIndex;
           index = next_indexes[index]) {
        visit(index);
      }
    };
    visit_indexes([&](uint32_t index) { table.insert(index); });
    for (const auto& area : areas) area->visit_partition(partition, scan_block);
    // The table holds one of each set of equal hashes.
    visit_indexes([&](uint32_t index) { matches[index] = matches[table.find(hashes[index])]; });
    visit_indexes([&](uint32_t index) { table.remove_chain(index); });
  }
}

}  // namespace bifrost
