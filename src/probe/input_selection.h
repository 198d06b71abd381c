// Selects packets of a batch with bit sets, so that a flood costs no branch per packet.
#pragma once

#include <bit>

#include "packet/destination_split.h"
#include "packet/packet_parser.h"

namespace bifrost {

static_assert(PacketBatch::kCapacity <= InputSet::kCapacity);

// One bit per input of a batch.
using InputBits = decltype(InputSet::words);

inline bool has_input(const InputBits& bits, size_t index) {
  return (bits[index / 64] >> index % 64 & 1) != 0;
}

inline bool has_any_input(const InputBits& bits) {
  return (bits[0] | bits[1] | bits[2] | bits[3]) != 0;
}

inline InputBits intersect_inputs(const InputBits& left, const InputBits& right) {
  return {left[0] & right[0], left[1] & right[1], left[2] & right[2], left[3] & right[3]};
}

inline InputBits unite_inputs(const InputBits& left, const InputBits& right) {
  return {left[0] | right[0], left[1] | right[1], left[2] | right[2], left[3] | right[3]};
}

inline InputBits subtract_inputs(const InputBits& left, const InputBits& right) {
  return intersect_inputs(left, {~right[0], ~right[1], ~right[2], ~right[3]});
}

inline size_t count_inputs(const InputBits& bits) {
  size_t count = 0;
  for (const uint64_t word : bits) count += std::popcount(word);
  return count;
}

// Calls visit(size_t index) for each set bit, in order.
[[gnu::always_inline]] inline void visit_inputs(const InputBits& bits, const auto& visit) {
  for (size_t word = 0; word < bits.size(); ++word) {
    for (uint64_t rest = bits[word]; rest != 0; rest &= rest - 1) {
      visit(64 * word + std::countr_zero(rest));
    }
  }
}

// Returns the set bits for which is_selected(size_t index) holds, without a branch on the result.
[[gnu::always_inline]] inline InputBits select_inputs(const InputBits& bits,
                                                      const auto& is_selected) {
  InputBits selected;
  for (size_t word = 0; word < bits.size(); ++word) {
    uint64_t result = 0;
    for (uint64_t rest = bits[word]; rest != 0; rest &= rest - 1) {
      const int offset = std::countr_zero(rest);
      result |= uint64_t{is_selected(64 * word + offset)} << offset;
    }
    selected[word] = result;
  }
  return selected;
}

}  // namespace bifrost
