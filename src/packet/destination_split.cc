#include "packet/destination_split.h"

#include <algorithm>

#include "packet/intrinsics.h"

namespace bifrost {
namespace {

constexpr size_t kMinSplitInputCount = 24;

// Returns one of the first three inputs of `subset` whose destination another of them has too.
std::optional<size_t> find_frequent_input(std::span<const DigestInput> inputs, InputSet subset) {
  std::array<size_t, 3> indexes{};
  size_t word = 0;
  for (size_t& index : indexes) {
    while (subset.words[word] == 0) ++word;
    index = 64 * word + std::countr_zero(subset.words[word]);
    subset.words[word] &= subset.words[word] - 1;
  }
  for (size_t rank = 0; rank < indexes.size(); ++rank) {
    const DigestInput& input = inputs[indexes[rank]];
    // Only a nonzero destination field implies the family.
    if (input.has_same_destination(inputs[indexes[(rank + 1) % indexes.size()]]) &&
        !input.has_same_destination_field({}, input.is_ipv6())) {
      return indexes[rank];
    }
  }
  return std::nullopt;
}

// Returns one bit for each of at most 64 inputs: whether it has the destination of `frequent`.
template <bool kIsIpv6>
uint64_t match_destinations(std::span<const DigestInput> inputs, const DigestInput& frequent) {
  uint64_t bits = 0;
#pragma GCC unroll 8
  for (size_t index = inputs.size(); index > 0; --index) {
    bits += bits + uint64_t{inputs[index - 1].has_same_destination_field(frequent, kIsIpv6)};
  }
  return bits;
}

#ifdef __x86_64__

template <bool kIsIpv6>
[[BIFROST_AVX2_TARGET]] uint64_t match_destinations_avx2(std::span<const DigestInput> inputs,
                                                         const DigestInput& frequent) {
  // The 16 bytes that end with the destination.
  constexpr size_t kOffset = kIsIpv6 ? DigestInput::kIpv6DestinationOffset : 0;
  const __m256i expected = _mm256_broadcastsi128_si256(load_128(&frequent.bytes[kOffset]));
  size_t end = inputs.size() / 8 * 8;
  uint64_t bits = match_destinations<kIsIpv6>(inputs.subspan(end), frequent);
  for (; end != 0; end -= 8) {
    const DigestInput* const group = &inputs[end - 8];
    __m256i rows[4];
#pragma GCC unroll 4
    for (size_t row = 0; row < 4; ++row) {
      rows[row] = _mm256_cmpeq_epi32(
          load_128_pair(&group[row].bytes[kOffset], &group[row + 4].bytes[kOffset]), expected);
    }
    // One byte per compared word. The last one, which is the lane's sign, decides for IPv4.
    __m256i results = _mm256_packs_epi16(_mm256_packs_epi32(rows[0], rows[1]),
                                         _mm256_packs_epi32(rows[2], rows[3]));
    if constexpr (kIsIpv6) results = _mm256_cmpeq_epi32(results, _mm256_set1_epi32(-1));
    bits = bits << 8 | _mm256_movemask_ps(__m256(results));
  }
  return bits;
}

#endif

auto select_destination_matcher(bool is_ipv6, [[maybe_unused]] InstructionSet instruction_set) {
#ifdef __x86_64__
  if (instruction_set >= InstructionSet::kAvx2) {
    return is_ipv6 ? &match_destinations_avx2<true> : &match_destinations_avx2<false>;
  }
#endif
  return is_ipv6 ? &match_destinations<true> : &match_destinations<false>;
}

}  // namespace

std::optional<DestinationSplit> split_by_destination(std::span<const DigestInput> inputs,
                                                     const InputSet& subset,
                                                     InstructionSet instruction_set) {
  if (subset.count < kMinSplitInputCount) return std::nullopt;
  const std::optional<size_t> index = find_frequent_input(inputs, subset);
  if (!index) return std::nullopt;
  const auto match_inputs = select_destination_matcher(inputs[*index].is_ipv6(), instruction_set);
  InputSet others;
  for (size_t start = 0; start < inputs.size(); start += 64) {
    const auto chunk = inputs.subspan(start, std::min<size_t>(64, inputs.size() - start));
    others.words[start / 64] = subset.words[start / 64] & ~match_inputs(chunk, inputs[*index]);
    others.count += std::popcount(others.words[start / 64]);
  }
  return DestinationSplit{*index, others};
}

}  // namespace bifrost
