// In mixed traffic, a branch on the tag, the label or the address family is mispredicted. These
// parsers transpose the headers of a group of frames, so that a register (a Column) holds the same
// little-endian word of each. One instruction then tests or selects a field of the whole group.
//
// This file has each instruction set's loads and stores. vector_parser.inc has the parser.
#include "packet/vector_parser.h"

#ifdef __x86_64__

#include <algorithm>
#include <bit>

#include "packet/frame_format.h"
#include "packet/intrinsics.h"

namespace bifrost::avx2 {
namespace {

#define BIFROST_TARGET BIFROST_AVX2_TARGET

constexpr size_t kFrameGroupSize = kMinFrameGroupSize;
// A mask is a Column whose true lanes are negative.
using Column = int32_t __attribute__((vector_size(4 * kFrameGroupSize)));

[[BIFROST_TARGET]] inline bool are_all_set(Column mask) {
  return _mm256_movemask_ps(__m256(mask)) == 0xff;
}

// Applies the same shuffle to each 16 bytes.
[[BIFROST_TARGET]] inline Column shuffle_bytes(Column words, __v4si indexes) {
  const Column repeated = __builtin_shufflevector(indexes, indexes, 0, 1, 2, 3, 0, 1, 2, 3);
  return Column(_mm256_shuffle_epi8(__m256i(words), __m256i(repeated)));
}

// In each 16 bytes, selects two words of `left` and then two of `right`.
template <int kSelector>
[[BIFROST_TARGET]] inline Column shuffle_words(Column left, Column right) {
  return Column(_mm256_shuffle_ps(__m256(left), __m256(right), kSelector));
}

// Loads 32 bytes at `offset` of every fourth frame.
[[BIFROST_TARGET]] inline Halves256 load_row(const ByteSpan* frames, size_t offset) {
  return load_halves_256([=](size_t lane) { return frames[4 * lane].data() + offset; });
}

[[BIFROST_TARGET]] inline void store_low_bytes(Column words, uint8_t* bytes) {
  const __m256i packed = _mm256_shuffle_epi8(__m256i(words), _mm256_set1_epi32(0x0c080400));
  _mm_storeu_si64(bytes, _mm_unpacklo_epi32(_mm256_castsi256_si128(packed),
                                            _mm256_extracti128_si256(packed, 1)));
}

// Takes one word per frame from four rows of consecutive frames, and restores their order.
[[BIFROST_TARGET]] inline Column order_lanes(Column words) {
  return __builtin_shufflevector(words, words, 0, 4, 1, 5, 2, 6, 3, 7);
}

// Stores `prefix`, bytes 8 to 31 of `low_half`, and `high_half`. `mask` applies to the halves.
[[BIFROST_TARGET]] inline void store_input(int64_t prefix, const uint8_t* low_half,
                                           const uint8_t* high_half, const uint8_t* mask,
                                           DigestInput& input) {
  auto* const halves = reinterpret_cast<__m256i*>(&input);
  halves[0] =
      _mm256_blend_epi32(load_256(low_half) & load_256(mask), _mm256_set1_epi64x(prefix), 0x03);
  halves[1] = load_256(high_half) & load_256(mask + 32);
}

#include "packet/vector_parser.inc"
#undef BIFROST_TARGET

}  // namespace
}  // namespace bifrost::avx2

namespace bifrost::avx512 {
namespace {

#define BIFROST_TARGET BIFROST_AVX512_TARGET

constexpr size_t kFrameGroupSize = 16;
using Column = int32_t __attribute__((vector_size(4 * kFrameGroupSize)));

[[BIFROST_TARGET]] inline bool are_all_set(Column mask) {
  return _mm512_movepi32_mask(__m512i(mask)) == 0xffff;
}

[[BIFROST_TARGET]] inline Column shuffle_bytes(Column words, __v4si indexes) {
  const Column repeated =
      __builtin_shufflevector(indexes, indexes, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3);
  return Column(_mm512_shuffle_epi8(__m512i(words), __m512i(repeated)));
}

template <int kSelector>
[[BIFROST_TARGET]] inline Column shuffle_words(Column left, Column right) {
  return Column(_mm512_shuffle_ps(__m512(left), __m512(right), kSelector));
}

[[BIFROST_TARGET]] inline Halves512 load_row(const ByteSpan* frames, size_t offset) {
  return load_halves_512([=](size_t lane) { return frames[4 * lane].data() + offset; });
}

[[BIFROST_TARGET]] inline void store_low_bytes(Column words, uint8_t* bytes) {
  _mm_storeu_si128(reinterpret_cast<__m128i_u*>(bytes), _mm512_cvtepi32_epi8(__m512i(words)));
}

[[BIFROST_TARGET]] inline Column order_lanes(Column words) {
  return __builtin_shufflevector(words, words, 0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11,
                                 15);
}

[[BIFROST_TARGET]] inline void store_input(int64_t prefix, const uint8_t* low_half,
                                           const uint8_t* high_half, const uint8_t* mask,
                                           DigestInput& input) {
  _mm512_store_si512(
      &input, _mm512_mask_and_epi64(_mm512_set1_epi64(prefix), 0xfe,
                                    load_256_pair(low_half, high_half), _mm512_loadu_si512(mask)));
}

#include "packet/vector_parser.inc"  // NOLINT(readability-duplicate-include)
#undef BIFROST_TARGET

}  // namespace
}  // namespace bifrost::avx512

namespace bifrost {

size_t parse_common_frames(std::span<const ByteSpan> frames, PacketBatch& batch,
                           InstructionSet instruction_set) {
  // Wider registers do not make the untagged loops faster.
  size_t count = avx2::append_groups<avx2::FrameKind::kUntaggedIpv4>(frames, batch);
  if (count == 0) count = avx2::append_groups<avx2::FrameKind::kUntaggedIpv6>(frames, batch);
  if (instruction_set == InstructionSet::kAvx512) {
    count += avx512::append_groups<avx512::FrameKind::kAnyCommon>(frames.subspan(count), batch);
  }
  return count + avx2::append_groups<avx2::FrameKind::kAnyCommon>(frames.subspan(count), batch);
}

}  // namespace bifrost

#endif
