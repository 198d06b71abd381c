// The destination slots of a bucket's packets, which let a lookup skip the bucket.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "packet/destination_slot.h"
#include "packet/instruction_set.h"

namespace bifrost {

// For an open bucket. One thread inserts while others read.
class DestinationBitmap {
 public:
  // `slot` is a DestinationSlot. The wider type saves instructions per packet.
  void insert(size_t slot) {
    // An unconditional store would make each packet of a flood wait for the previous one.
    if (contains(slot)) [[likely]] {
      return;
    }
    asm("" : "+r"(slot));  // Keeps the operands of the rare store out of the test above.
    std::atomic<uint64_t>& word = words_[slot / 64];
    word.store(word.load(std::memory_order_relaxed) | uint64_t{1} << (slot % 64),
               std::memory_order_relaxed);
    ++inserted_count_;
  }
  bool contains(size_t slot) const {
    return (words_[slot / 64].load(std::memory_order_relaxed) >> (slot % 64) & 1) != 0;
  }
  // Sets every slot if insert() has set `slot_count` or more.
  void saturate_at(size_t slot_count);
  bool is_saturated() const { return inserted_count_ == kDestinationSlotCount; }
  void insert_all(const DestinationBitmap& other);
  void clear();
  std::vector<uint32_t> get_slots() const;  // Increasing.

 private:
  void fill_words(uint64_t value);

  std::array<std::atomic<uint64_t>, kDestinationSlotCount / 64> words_{};
  size_t inserted_count_ = 0;  // Slots that insert() has set.
};

// A fuller bitmap excludes too few lookups to be worth a test per packet. A query spans many
// buckets, between which a link's networks vary less than its hosts.
inline constexpr size_t kSaturatedDestinationCount = kDestinationSlotCount / 4;
inline constexpr size_t kSaturatedNetworkCount = kDestinationSlotCount / 2;

class ProtectedSpace;

// The destinations in `space`. Without a space, none are recorded.
struct ProtectedDestinations {
  std::shared_ptr<const ProtectedSpace> space;
  DestinationBitmap slots;

  // Returns null if no destination can add a slot.
  const ProtectedSpace* get_recorded_space() const {
    return slots.is_saturated() ? nullptr : space.get();
  }
};

// Inserts each input's destination slot and network slot, and saturates the bitmaps at
// those counts. Requires at most InputSet::kCapacity inputs.
void insert_destinations(std::span<const DigestInput> inputs, DestinationBitmap& destinations,
                         DestinationBitmap& networks, ProtectedDestinations& protected_destinations,
                         InstructionSet instruction_set = detect_instruction_set());

// For a sealed bucket: 2 bytes per slot, and at most 8 KiB.
class DestinationSummary {
 public:
  DestinationSummary() = default;
  // Requires increasing slots below kDestinationSlotCount.
  explicit DestinationSummary(std::span<const uint32_t> slots);

  bool contains(DestinationSlot slot) const;
  std::vector<uint32_t> get_slots() const;  // Increasing.
  size_t get_size_bytes() const;

 private:
  // Only the smaller one is used.
  std::vector<DestinationSlot> sorted_slots_;
  std::unique_ptr<DestinationBitmap> bitmap_;
};

}  // namespace bifrost
