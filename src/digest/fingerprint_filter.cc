#include "digest/fingerprint_filter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>

#include "digest/filter_layout.h"

namespace bifrost {
namespace {

using namespace filter_layout;

constexpr uint64_t kEveryByte = 0x0101010101010101;

// kSelectInByte[byte][rank] is the position of the set bit that has `rank` set bits below it.
constexpr auto kSelectInByte = [] {
  std::array<std::array<uint8_t, 8>, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    for (size_t bit = 0, rank = 0; bit < 8; ++bit) {
      if ((byte >> bit & 1) != 0) table[byte][rank++] = bit;
    }
  }
  return table;
}();

// Returns the position of the set bit that has `rank` set bits below it, or 63 if there is none.
// Broadword selection needs no instruction beyond the x86-64 baseline.
size_t select_bit(uint64_t word, uint64_t rank) {
  uint64_t counts = word - (word >> 1 & 0x55 * kEveryByte);
  counts = (counts & 0x33 * kEveryByte) + (counts >> 2 & 0x33 * kEveryByte);
  const uint64_t running_counts = ((counts + (counts >> 4)) & 0x0f * kEveryByte) * kEveryByte;
  const uint64_t exceeds_rank = (running_counts + (127 - rank) * kEveryByte) & 0x80 * kEveryByte;
  if (exceeds_rank == 0) [[unlikely]] {
    return 63;
  }
  const size_t shift = std::countr_zero(exceeds_rank) - 7;
  return shift + kSelectInByte[word >> shift & 0xff][rank - (running_counts << 8 >> shift & 0xff)];
}

uint64_t load_bit_window(const uint8_t* bits, size_t position) {
  return load_value<uint64_t>(bits + position / 8) >> (position % 8) &
         ((uint64_t{1} << kWindowBitCount) - 1);
}

struct Lookup {
  const uint8_t* group_entry;
  const uint8_t* unary_bits;  // Per slot: one 0 for each key, then a 1.
  const uint8_t* fingerprints;
  uint32_t key_count;
  uint32_t slot;
  uint32_t first_key;  // These two bound the slot's group, and later the slot.
  uint32_t end_key;
  uint16_t fingerprint;
};

// Inlined, so that each caller computes only the fields that it reads.
[[gnu::always_inline]] inline Lookup locate_group(const uint8_t* bytes, size_t partition_count,
                                                  uint64_t hash) {
  const auto partition = load_value<Partition>(
      bytes + get_directory_offset(get_partition_index(hash, partition_count)));
  const uint32_t scaled = scale_remainder(hash, partition.slot_count);
  const uint32_t slot = scaled >> 16;
  const uint8_t* entry = bytes + partition.get_group_offset(slot / kSlotsPerGroup);
  const uint32_t next_first_key = load_value<uint16_t>(entry + 2);
  // Branch-free: the last group has no successor and ends at the partition's key count.
  const uint32_t last_group_mask = -uint32_t{slot + kSlotsPerGroup >= partition.slot_count};
  return {.group_entry = entry,
          .unary_bits = bytes + partition.get_unary_offset(),
          .fingerprints = bytes + partition.get_fingerprint_offset(),
          .key_count = partition.key_count,
          .slot = slot,
          .first_key = std::min<uint32_t>(load_value<uint16_t>(entry), partition.key_count),
          .end_key = std::min<uint32_t>(next_first_key | last_group_mask, partition.key_count),
          .fingerprint = static_cast<uint16_t>(scaled)};
}

// Most lookups miss. Comparing the whole group's fingerprints takes a few vector instructions, and
// rejects all but one in 2,000 misses without decoding the unary counts.
bool may_group_contain(const Lookup& lookup, const uint8_t* buffer_end) {
  constexpr size_t kScanKeyCount = 2 * kSlotsPerGroup;
  const uint8_t* first = lookup.fingerprints + 2 * lookup.first_key;
  if (lookup.end_key - lookup.first_key > kScanKeyCount ||
      static_cast<size_t>(buffer_end - first) < 2 * kScanKeyCount) {
    return true;
  }
  using Lanes = int16_t __attribute__((vector_size(16)));
  using Words = uint64_t __attribute__((vector_size(16)));
  static_assert(4 * sizeof(Lanes) == 2 * kScanKeyCount);
  const auto compare_lanes = [&](size_t index) {
    return load_value<Lanes>(first + index * sizeof(Lanes)) ==
           static_cast<int16_t>(lookup.fingerprint);
  };
  // Not a loop, whose accumulator GCC 12 keeps on the stack.
  const auto words = std::bit_cast<Words>(compare_lanes(0) | compare_lanes(1) | compare_lanes(2) |
                                          compare_lanes(3));
  return (words[0] | words[1]) != 0;
}

// Handles a group whose unary counts exceed one bit window.
void locate_slot_in_large_group(Lookup& lookup) {
  uint32_t slot = lookup.slot / kSlotsPerGroup * kSlotsPerGroup;
  lookup.end_key = lookup.first_key;
  while (slot <= lookup.slot && lookup.end_key < lookup.key_count) {
    const uint64_t window = load_bit_window(lookup.unary_bits, slot + lookup.end_key);
    const size_t key_count = window != 0 ? std::countr_zero(window) : kWindowBitCount;
    lookup.end_key = std::min<uint32_t>(lookup.end_key + key_count, lookup.key_count);
    if (slot < lookup.slot) lookup.first_key = lookup.end_key;
    if (window != 0) ++slot;
  }
}

void locate_slot(Lookup& lookup) {
  const size_t rank = lookup.slot % kSlotsPerGroup;
  const uint64_t window = load_bit_window(lookup.unary_bits, lookup.first_key + lookup.slot - rank);
  const size_t slot_position = select_bit(window << 1 | 1, rank);
  const uint64_t rest = window >> slot_position;
  if (rest == 0) [[unlikely]] {
    locate_slot_in_large_group(lookup);
    return;
  }
  const uint32_t first_key = lookup.first_key + slot_position - rank;
  lookup.first_key = std::min(first_key, lookup.key_count);
  lookup.end_key = std::min<uint32_t>(first_key + std::countr_zero(rest), lookup.key_count);
}

// Compares four fingerprints at a time, without a branch on the slot's size.
bool contains_fingerprint(const Lookup& lookup) {
  constexpr uint64_t kEveryLane = 0x0001000100010001;
  for (size_t key = lookup.first_key;; key += 4) {
    const uint64_t difference =
        load_value<uint64_t>(lookup.fingerprints + 2 * key) ^ lookup.fingerprint * kEveryLane;
    // The lowest flagged lane is exact; a borrow can flag only lanes above it.
    const uint64_t equal_lanes = (difference - kEveryLane) & ~difference & 0x8000 * kEveryLane;
    const size_t remaining_count = lookup.end_key - key;
    if (remaining_count <= 4) [[likely]] {
      const uint64_t beyond_slot = ~uint64_t{0} << (8 * remaining_count) << (8 * remaining_count);
      return (equal_lanes & ~beyond_slot) != 0;
    }
    if (equal_lanes != 0) return true;
  }
}

bool contains_hash(const uint8_t* bytes, size_t partition_count, uint64_t hash) {
  Lookup lookup = locate_group(bytes, partition_count, hash);
  locate_slot(lookup);
  return contains_fingerprint(lookup);
}

// A quiet link's bucket has a few packets, and one group per partition. A hash's fingerprint then
// does not depend on its partition, so one bit test rejects nearly every miss. Returns false, and
// does nothing, for any other filter.
bool match_single_groups(const uint8_t* bytes, size_t partition_count,
                         std::span<const uint64_t> hashes, uint8_t* matches) {
  std::bitset<UINT16_MAX + 1> fingerprints;
  for (size_t index = 0; index < partition_count; ++index) {
    const auto partition = load_value<Partition>(bytes + get_directory_offset(index));
    if (partition.slot_count != kSlotsPerGroup || partition.key_count > kSlotsPerGroup)
      return false;
    for (size_t key = 0; key < partition.key_count; ++key)
      fingerprints.set(load_value<uint16_t>(bytes + partition.get_fingerprint_offset() + 2 * key));
  }
  for (const uint64_t hash : hashes) {
    const bool is_match = fingerprints[uint16_t(scale_remainder(hash, kSlotsPerGroup))] &&
                          contains_hash(bytes, partition_count, hash);
    *matches++ = is_match ? 1 : 0;
  }
  return true;
}

}  // namespace

Result<FingerprintFilter> FingerprintFilter::parse(PageBuffer buffer) {
  const size_t partition_count =
      buffer.size() < sizeof(uint32_t) ? 0 : load_value<uint32_t>(buffer.data());
  if (!std::has_single_bit(partition_count) ||
      get_directory_offset(partition_count) > buffer.size()) {
    return make_error(ErrorCode::kCorrupt, "invalid partition count {} in a filter of {} bytes",
                      partition_count, buffer.size());
  }
  for (size_t index = 0; index < partition_count; ++index) {
    const auto partition = load_value<Partition>(buffer.data() + get_directory_offset(index));
    if (partition.slot_count == 0 || partition.slot_count % kSlotsPerGroup != 0 ||
        partition.slot_count > kMaxSlotCount || partition.key_count > kMaxKeyCount ||
        partition.get_end_offset() + kPaddingSize > buffer.size()) {
      return make_error(ErrorCode::kCorrupt, "invalid partition {} in a filter of {} bytes", index,
                        buffer.size());
    }
  }
  return FingerprintFilter(std::move(buffer));
}

void FingerprintFilter::match_hashes(std::span<const uint64_t> hashes, uint8_t* matches) const {
  // A miss is two dependent memory accesses. In a filter that exceeds the cache, one pass
  // prefetches each of them, so that the cache misses of a chunk overlap.
  constexpr size_t kChunkSize = 64;
  constexpr size_t kMaxCachedSize = 256 << 10;
  constexpr size_t kMinPrefilteredCount = 64;
  const uint8_t* const bytes = buffer_.data();
  const uint8_t* const end = bytes + buffer_.size();
  const size_t partition_count = load_value<uint32_t>(bytes);
  if (hashes.size() >= kMinPrefilteredCount && buffer_.size() <= kMaxCachedSize &&
      match_single_groups(bytes, partition_count, hashes, matches)) {
    return;
  }
  for (size_t offset = 0; offset < hashes.size(); offset += kChunkSize) {
    const auto chunk = hashes.subspan(offset, std::min(kChunkSize, hashes.size() - offset));
    if (buffer_.size() > kMaxCachedSize) {
      for (const uint64_t hash : chunk) {
        __builtin_prefetch(locate_group(bytes, partition_count, hash).group_entry);
      }
      for (const uint64_t hash : chunk) {
        const Lookup group = locate_group(bytes, partition_count, hash);
        __builtin_prefetch(group.fingerprints + 2 * group.first_key);
        __builtin_prefetch(group.fingerprints + 2 * group.first_key + 63);
      }
    }
    for (const uint64_t hash : chunk) {
      const bool is_match = may_group_contain(locate_group(bytes, partition_count, hash), end) &&
                            contains_hash(bytes, partition_count, hash);
      *matches++ = is_match ? 1 : 0;
    }
  }
}

}  // namespace bifrost
