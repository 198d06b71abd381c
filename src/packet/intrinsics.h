// The x86-64 vector intrinsics, and unaligned loads from any pointer type.
#pragma once

#ifdef __x86_64__

// GCC 12 warns about the deliberately undefined operands inside its own intrinsics (bug 105593).
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wuninitialized"
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>
#pragma GCC diagnostic pop

#include "packet/instruction_set.h"

namespace bifrost {

inline __m128i load_128(const void* bytes) {
  return _mm_loadu_si128(static_cast<const __m128i_u*>(bytes));
}

[[BIFROST_AVX2_TARGET]] inline __m256i load_256(const void* bytes) {
  return _mm256_loadu_si256(static_cast<const __m256i_u*>(bytes));
}

[[BIFROST_AVX2_TARGET]] inline __m256i load_128_pair(const void* low, const void* high) {
  return _mm256_setr_m128i(load_128(low), load_128(high));
}

[[BIFROST_AVX512_TARGET]] inline __m512i load_256_pair(const void* low, const void* high) {
  return _mm512_inserti64x4(_mm512_castsi256_si512(load_256(low)), load_256(high), 1);
}

// The first and second 16 bytes at each of several addresses, with one address per 128-bit lane.
struct Halves256 {
  __m256i first;
  __m256i second;
};
struct Halves512 {
  __m512i first;
  __m512i second;
};

[[BIFROST_AVX2_TARGET]] inline Halves256 load_halves_256(const auto& get_lane_address) {
  return {load_128_pair(get_lane_address(0), get_lane_address(1)),
          load_128_pair(get_lane_address(0) + 16, get_lane_address(1) + 16)};
}

[[BIFROST_AVX512_TARGET]] inline Halves512 load_halves_512(const auto& get_lane_address) {
  const __m512i low = load_256_pair(get_lane_address(0), get_lane_address(1));
  const __m512i high = load_256_pair(get_lane_address(2), get_lane_address(3));
  return {_mm512_shuffle_i64x2(low, high, 0x88), _mm512_shuffle_i64x2(low, high, 0xdd)};
}

}  // namespace bifrost

#endif
