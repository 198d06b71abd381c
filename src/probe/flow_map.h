// A hash table from flow keys with one cache line per lookup. Unlike the library's tables it can
// prefetch that line, which hides most of the cost of a new flow. See journal/flow-labels.md.
#pragma once

#include <bit>
#include <utility>
#include <vector>

#include "packet/flow_key.h"
#include "probe/prefix_index.h"
#include "probe/sampling_random.h"

namespace bifrost {

// Keyed, because remote senders choose a part of each key.
struct KeyedFlowHash {
  using is_avalanching = void;
  uint64_t seed = 0;

  size_t operator()(uint64_t key) const { return fold_product(key ^ seed, 0x9e3779b97f4a7c15); }
  size_t operator()(AddressKey address) const {
    return (*this)((*this)(uint64_t(address >> 64)) ^ uint64_t(address));
  }
};

struct FlowEntry {
  static constexpr uint32_t kMaxPacketCount = (1 << 20) - 1;

  FlowKey key = 0;
  // TCP: the next sequence number. UDP: 1 after a handshake. A socket: its count of peers.
  uint32_t number = 0;
  uint32_t packet_count : 20 = 0;  // 0 in an empty slot.
  uint32_t start_ms : 12 = 0;      // Of the first packet.

  void count_packet() { packet_count = std::min<uint32_t>(packet_count + 1, kMaxPacketCount); }
};

class FlowMap {
 public:
  FlowMap(KeyedFlowHash hash, size_t expected_size)
      : hash_(hash), slots_(std::bit_ceil(expected_size + expected_size / 3 + 4)) {}

  size_t size() const { return size_; }
  // GCC removes the calls of a function that only prefetches, unless it is inlined.
  [[gnu::always_inline]] void prefetch(FlowKey key) const {
    __builtin_prefetch(&slots_[get_home_index(key)], 1);
  }

  const FlowEntry* find_entry(FlowKey key) const {
    const FlowEntry& slot = slots_[find_index(key)];
    return slot.packet_count == 0 ? nullptr : &slot;
  }

  // Counts a packet of `key`. `start_ms` applies if it is the first.
  FlowEntry& add_packet(FlowKey key, uint32_t start_ms) {
    if (4 * size_ >= 3 * slots_.size()) [[unlikely]] {
      double_capacity();
    }
    FlowEntry& slot = slots_[find_index(key)];
    if (slot.packet_count == 0) {
      slot = {.key = key, .start_ms = start_ms};
      ++size_;
    }
    slot.count_packet();
    return slot;
  }

 private:
  size_t get_home_index(FlowKey key) const { return hash_(key) & (slots_.size() - 1); }

  // Returns the slot of `key`, or else the empty one that it would take.
  size_t find_index(FlowKey key) const {
    size_t index = get_home_index(key);
    while (slots_[index].packet_count != 0 && slots_[index].key != key)
      index = (index + 1) & (slots_.size() - 1);
    return index;
  }

  void double_capacity() {
    for (const FlowEntry& slot : std::exchange(slots_, std::vector<FlowEntry>(2 * slots_.size()))) {
      if (slot.packet_count != 0) slots_[find_index(slot.key)] = slot;
    }
  }

  KeyedFlowHash hash_;
  std::vector<FlowEntry> slots_;  // A power of two, of which at most 3/4 are used.
  size_t size_ = 0;
};

}  // namespace bifrost
