// A hash table from flow keys with one cache line per lookup. Unlike the library's tables it can
// prefetch that line, and an update has no branch on whether or where the line has the key. See
// journal/flow-labels.md.
#pragma once

#include <bit>
#include <memory>
#include <utility>

#include "digest/page_buffer.h"
#include "packet/flow_key.h"
#include "packet/intrinsics.h"
#include "probe/prefix_index.h"

namespace bifrost {

// Keyed, because remote senders choose a part of each key.
struct KeyedFlowHash {
  using is_avalanching = void;
  uint64_t seed = 0;

  // Without a 128-bit product, which vectors lack.
  size_t operator()(uint64_t key) const {
    key = (key ^ seed) * 0x9e3779b97f4a7c15;
    key = (key ^ key >> 32) * 0xd6e8feb86659fd93;
    return key ^ key >> 32;
  }
  size_t operator()(AddressKey address) const {
    return (*this)((*this)(uint64_t(address >> 64)) ^ uint64_t(address));
  }
};

class FlowEntry {
 public:
  uint32_t get_packet_count() const { return state_ >> kTimeBitCount; }
  uint32_t get_start_ms() const { return state_ % kCountUnit; }  // Of the first packet.

  // `start_ms` is below kCountUnit, and 0 unless the packet is the first.
  void count_packet(uint32_t start_ms) {
    if (state_ < -kCountUnit) [[likely]] {
      state_ += kCountUnit + start_ms;
    }
  }

  // TCP: the next sequence number. UDP: 1 after a handshake. A socket: its count of peers.
  uint32_t number;

 private:
  static constexpr uint32_t kTimeBitCount = 12;
  static constexpr uint32_t kCountUnit = 1 << kTimeBitCount;

  uint32_t state_;
};

// Stores 63 bits of each key's hash.
class FlowMap {
 public:
  explicit FlowMap(size_t expected_size) {
    allocate_lines(std::bit_ceil(expected_size / kMaxMeanLineSize + 1));
  }

  size_t size() const { return size_; }
  // GCC removes the calls of a function that only prefetches, unless it is inlined.
  [[gnu::always_inline]] void prefetch(uint64_t hash) const {
    __builtin_prefetch(&lines_[hash & line_mask_], 1);
  }

  const FlowEntry* find_entry(uint64_t hash) const {
    const auto [line, index] = find_slot(hash);
    return line->tags[index] == 0 ? nullptr : &line->entries[index];
  }

  // Makes room for `count` new flows.
  void reserve_entries(size_t count) {
    while (size_ + count > kMaxMeanLineSize * (line_mask_ + 1)) double_capacity();
  }

  // Counts a packet, for which there must be room. `start_ms` applies if it is its flow's first.
  [[gnu::always_inline]] FlowEntry& add_packet(uint64_t hash, uint32_t start_ms) {
    FlowEntry& entry = claim_entry(hash);
    const uint32_t is_new = entry.get_packet_count() == 0;
    size_ += is_new;
    entry.count_packet(start_ms & -is_new);
    return entry;
  }

 private:
  static constexpr size_t kLineSize = 4;
  static constexpr size_t kMaxMeanLineSize = 3;

  using Lanes = uint32_t __attribute__((vector_size(kLineSize * sizeof(uint32_t))));

  // Its slots fill in order, and a full line overflows to the next. An empty slot is all zeros.
  struct alignas(64) Line {
    Lanes tags;
    Lanes low_hashes;
    std::array<FlowEntry, kLineSize> entries;
  };

  static uint32_t to_tag(uint64_t hash) { return hash >> 32 | 1; }
  // Returns one bit for each lane of a comparison's result.
  [[gnu::always_inline]] static uint32_t to_bits(Lanes lanes) {
#ifdef __x86_64__
    return _mm_movemask_ps(__m128(lanes));
#else
    return (lanes[0] & 1) | (lanes[1] & 2) | (lanes[2] & 4) | (lanes[3] & 8);
#endif
  }

  // Returns the slot of `hash`, or else the empty one that it would take.
  [[gnu::always_inline]] std::pair<Line*, size_t> find_slot(uint64_t hash) const {
    for (size_t line_index = hash;; ++line_index) {
      Line& line = lines_[line_index & line_mask_];
      const uint32_t bits = to_bits(Lanes(
          ((line.tags == to_tag(hash)) & (line.low_hashes == uint32_t(hash))) | (line.tags == 0)));
      if (bits != 0) [[likely]] {
        return {&line, std::countr_zero(bits)};
      }
    }
  }

  [[gnu::always_inline]] FlowEntry& claim_entry(uint64_t hash) {
    const auto [line, index] = find_slot(hash);
    line->tags[index] = to_tag(hash);
    line->low_hashes[index] = uint32_t(hash);
    return line->entries[index];
  }

  void allocate_lines(size_t line_count) {
    size_t size = (line_count + 1) * sizeof(Line);
    memory_ = std::make_unique<PageBuffer>(size);
    memory_->prefault(size);  // In huge pages, or each lookup would miss the TLB.
    void* start = memory_->data();
    lines_ = static_cast<Line*>(std::align(alignof(Line), line_count * sizeof(Line), start, size));
    line_mask_ = line_count - 1;
  }

  [[gnu::noinline]] void double_capacity() {
    const std::unique_ptr<PageBuffer> old_memory = std::move(memory_);
    const std::span<const Line> old_lines(lines_, line_mask_ + 1);
    allocate_lines(2 * old_lines.size());
    for (const Line& line : old_lines) {
      for (size_t index = 0; index < kLineSize && line.tags[index] != 0; ++index)
        claim_entry(uint64_t{line.tags[index]} << 32 | line.low_hashes[index]) =
            line.entries[index];
    }
  }

  std::unique_ptr<PageBuffer> memory_;
  Line* lines_ = nullptr;
  size_t line_mask_ = 0;  // Their number is a power of two.
  size_t size_ = 0;
};

}  // namespace bifrost
