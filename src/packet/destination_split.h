// During a flood, most packets of a batch have one or two destinations. Work that depends only on
// the destination is then done once for each of those, and individually only for the other packets.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>

#include "packet/digest_input.h"
#include "packet/instruction_set.h"

namespace bifrost {

// A subset of the inputs of one batch.
struct InputSet {
  static constexpr size_t kCapacity = 256;

  std::array<uint64_t, kCapacity / 64> words{};  // One bit per index.
  size_t count = 0;

  // Returns the indexes below `count`.
  static InputSet make_full(size_t count) {
    InputSet set{.count = count};
#pragma GCC unroll 4
    for (size_t word = 0; word < set.words.size(); ++word) {
      if (count <= 64 * word) break;
      set.words[word] = count >= 64 * (word + 1) ? UINT64_MAX : (uint64_t{1} << count % 64) - 1;
    }
    return set;
  }
};

struct DestinationSplit {
  size_t frequent_index = 0;  // An input that has the frequent destination.
  InputSet others;            // The inputs with any other destination or family.
};

// Splits `subset` of `inputs`. Returns nullopt if its first few show no frequent destination.
std::optional<DestinationSplit> split_by_destination(
    std::span<const DigestInput> inputs, const InputSet& subset,
    InstructionSet instruction_set = detect_instruction_set());

// Calls visit_frequent(input, count) for each frequent destination, with one of its `count` inputs.
// It returns whether it has handled them all. Then calls visit_other(input) for each input that was
// not handled, in order. Requires at most InputSet::kCapacity inputs.
void visit_by_destination(std::span<const DigestInput> inputs, const auto& visit_frequent,
                          const auto& visit_other) {
  constexpr int kMaxSplitCount = 3;
  InputSet remaining = InputSet::make_full(inputs.size());
  for (int split_count = 0; split_count < kMaxSplitCount; ++split_count) {
    const auto split = split_by_destination(inputs, remaining);
    if (!split ||
        !visit_frequent(inputs[split->frequent_index], remaining.count - split->others.count)) {
      break;
    }
    remaining = split->others;
  }
  if (remaining.count == inputs.size()) {
#pragma GCC unroll 4
    for (const DigestInput& input : inputs) visit_other(input);
    return;
  }
  for (size_t word = 0; word < remaining.words.size(); ++word) {
    for (uint64_t bits = remaining.words[word]; bits != 0; bits &= bits - 1) {
      visit_other(inputs[64 * word + std::countr_zero(bits)]);
    }
  }
}

}  // namespace bifrost
