#include "packet/traffic_matcher.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "packet/intrinsics.h"

namespace bifrost {
namespace {

bool is_within_ranges(const WordRanges& ranges, const DigestInput& input) {
  using Lanes = uint16_t __attribute__((vector_size(16)));
  Lanes failures{};
#pragma GCC unroll 3
  for (const size_t offset :
       {size_t{0}, DigestInput::kUpperLayerOffset, DigestInput::kIpv6DestinationOffset}) {
    const auto load_lanes = [offset](const void* words) {
      Lanes lanes;
      std::memcpy(&lanes, static_cast<const uint8_t*>(words) + offset, sizeof(lanes));
      return lanes;
    };
    failures |= (load_lanes(&input) & load_lanes(&ranges.masks)) - load_lanes(&ranges.minimums) >
                load_lanes(&ranges.max_offsets);
  }
  const auto halves = std::bit_cast<std::array<uint64_t, 2>>(failures);
  return (halves[0] | halves[1]) == 0;
}

#ifdef __x86_64__

constexpr size_t kMatchGroupSize = 8;

[[BIFROST_AVX2_TARGET, gnu::always_inline]] inline __m256i load_half(const void* words,
                                                                     size_t half) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(words) + half);
}

// Returns a vector that is nonzero if any of kInputCount inputs fails. Saturating packs keep
// nonzero words nonzero, so input i has the i-th of kInputCount equal parts of each 128-bit lane.
template <size_t kHalfCount, size_t kInputCount>
[[BIFROST_AVX2_TARGET, gnu::always_inline]] inline __m256i find_failures(
    const WordRanges& ranges, const DigestInput* inputs) {
  if constexpr (kInputCount > 1) {
    return _mm256_packs_epi32(
        find_failures<kHalfCount, kInputCount / 2>(ranges, inputs),
        find_failures<kHalfCount, kInputCount / 2>(ranges, inputs + kInputCount / 2));
  }
  __m256i failures{};
#pragma GCC unroll 2
  for (size_t half = 0; half < kHalfCount; ++half) {
    const __m256i offsets =
        _mm256_sub_epi16(load_half(inputs, half) & load_half(&ranges.masks, half),
                         load_half(&ranges.minimums, half));
    failures |= _mm256_subs_epu16(offsets, load_half(&ranges.max_offsets, half));
  }
  return failures;
}

// Returns the upper-layer lengths of kMatchGroupSize inputs, in network order.
[[BIFROST_AVX2_TARGET, gnu::always_inline]] inline __m128i load_lengths(const DigestInput* inputs) {
  const auto load = [inputs](size_t index) {
    return boost::endian::load_little_s16(&inputs[index].bytes[DigestInput::kLengthOffset]);
  };
  return _mm_setr_epi16(load(0), load(1), load(2), load(3), load(4), load(5), load(6), load(7));
}

// Checks the first 32 * kHalfCount bytes of a multiple of kMatchGroupSize inputs.
template <size_t kHalfCount>
[[BIFROST_AVX2_TARGET]] MatchCount count_matches_avx2(const WordRanges& ranges,
                                                      std::span<const DigestInput> inputs,
                                                      const uint8_t* ttls, FieldRange ttl_range) {
  const __m128i zero{};
  const __m128i min_ttl = _mm_set1_epi8(char(ttl_range.min));
  const __m128i max_ttl = _mm_set1_epi8(char(ttl_range.max));
  __m128i sums{};         // The packet count and the TTL sum.
  __m128i length_sums{};  // Of the upper-layer lengths.
  for (size_t index = 0; index < inputs.size(); index += kMatchGroupSize) {
    const __m256i failures = find_failures<kHalfCount, kMatchGroupSize>(ranges, &inputs[index]);
    const __m128i matches = _mm_cmpeq_epi16(
        _mm256_castsi256_si128(failures) | _mm256_extracti128_si256(failures, 1), zero);
    const __m128i group_ttls = _mm_broadcastq_epi64(_mm_loadu_si64(ttls + index));
    const __m128i ttl_matches = _mm_cmpeq_epi8(
        _mm_subs_epu8(min_ttl, group_ttls) | _mm_subs_epu8(group_ttls, max_ttl), zero);
    const __m128i terms = _mm_unpacklo_epi64(_mm_set1_epi8(1), group_ttls);
    const __m128i byte_matches = ttl_matches & _mm_packs_epi16(matches, matches);
    if (_mm_testz_si128(byte_matches, byte_matches) != 0) continue;
    sums += _mm_sad_epu8(terms & byte_matches, zero);
    const __m128i lengths = load_lengths(&inputs[index]) & _mm_cvtepi8_epi16(byte_matches);
    length_sums += _mm_sad_epu8(_mm_srli_epi16(lengths, 8), zero) +
                   (_mm_sad_epu8(_mm_slli_epi16(lengths, 8), zero) << 8);
  }
  return {static_cast<uint32_t>(sums[0]), static_cast<uint32_t>(sums[1]),
          static_cast<uint64_t>(length_sums[0] + length_sums[1] +
                                sums[0] * get_fixed_header_size(kHalfCount > 1))};
}

#endif

}  // namespace

TrafficMatcher::TrafficMatcher(const TrafficFilter& filter, InstructionSet instruction_set)
    : instruction_set_(instruction_set),
      is_ipv6_(filter.destination.address.is_ipv6),
      ttls_(filter.pattern.ttls.value_or(FieldRange{0, UINT8_MAX})) {
  const auto& [address, length] = filter.destination;
  require_bits(0, address.is_ipv6 ? 6 : 4);
  const size_t address_offset =
      address.is_ipv6 ? DigestInput::kIpv6DestinationOffset : DigestInput::kIpv4DestinationOffset;
  for (int bit = 0; bit < length; bit += 8) {
    require_bits(address_offset + bit / 8, address.bytes[bit / 8],
                 0xff00 >> std::min(length - bit, 8));
  }

  const VectorDefinition vector = get_vector_definition(filter.vector, address.is_ipv6);
  if (vector.protocol) require_bits(DigestInput::kProtocolOffset, *vector.protocol);
  if (filter.upper_layer_length) {
    require_u16(DigestInput::kLengthOffset, *filter.upper_layer_length);
  }
  require_ports_and_flags(filter, vector);
  require_pattern(filter);
  if (vector.requires_fragment) {
    require_any_bit(DigestInput::kFragmentFieldOffset,
                    DigestInput::kMoreFragmentsFlag | DigestInput::kFragmentOffsetMask);
  }
}

MatchCount TrafficMatcher::count_matches(std::span<const DigestInput> inputs,
                                         const uint8_t* ttls) const {
  MatchCount count;
  size_t index = 0;
#ifdef __x86_64__
  if (instruction_set_ >= InstructionSet::kAvx2 && inputs.size() >= kMatchGroupSize &&
      !residual_pattern_) {
    index = inputs.size() / kMatchGroupSize * kMatchGroupSize;
    count = is_ipv6_ ? count_matches_avx2<2>(ranges_, inputs.first(index), ttls, ttls_)
                     : count_matches_avx2<1>(ranges_, inputs.first(index), ttls, ttls_);
  }
#endif
  for (; index < inputs.size(); ++index) {
    const bool is_match = is_within_ranges(ranges_, inputs[index]) && ttls_.contains(ttls[index]) &&
                          (!residual_pattern_ || residual_pattern_->matches(inputs[index]));
    const uint32_t match_count = is_match ? 1 : 0;
    count.packet_count += match_count;
    count.ttl_sum += match_count * ttls[index];
    count.byte_count += uint64_t{match_count} * inputs[index].get_packet_size();
  }
  return count;
}

void TrafficMatcher::require_ports_and_flags(const TrafficFilter& filter,
                                             const VectorDefinition& vector) {
  const auto source_port = filter.source_port ? filter.source_port : vector.source_port;
  if (!source_port && !filter.destination_port && vector.tcp_flags_mask == 0) return;
  // Zero padding can equal a port, so the length must be at least 4. It never meets a condition on
  // the flags.
  require_any_bit(DigestInput::kLengthOffset, 0xfffc);
  require_u16(DigestInput::kFragmentFieldOffset, 0, DigestInput::kFragmentOffsetMask);
  constexpr size_t kHeaderOffset = DigestInput::kUpperLayerOffset;
  if (source_port) require_u16(kHeaderOffset, *source_port);
  if (filter.destination_port) require_u16(kHeaderOffset + 2, *filter.destination_port);
  require_bits(kHeaderOffset + 13, vector.tcp_flags_value, vector.tcp_flags_mask);
}

void TrafficMatcher::require_pattern(const TrafficFilter& filter) {
  HeaderPattern residual = filter.pattern;
  residual.ttls.reset();
  if (const auto protocol = std::exchange(residual.protocol, {})) {
    require_bits(DigestInput::kProtocolOffset, *protocol);
  }
  // A vector's condition on the flags implies a TCP header up to them, and zero padding fails a
  // condition on a field whose last byte is not 0.
  const VectorDefinition vector = get_vector_definition(filter.vector, is_ipv6_);
  if (vector.tcp_flags_mask != 0) {
    constexpr size_t kFlagsOffset = DigestInput::kUpperLayerOffset + 13;
    if (residual.tcp_flags &&
        (*residual.tcp_flags & vector.tcp_flags_mask) == vector.tcp_flags_value) {
      require_bits(kFlagsOffset, *std::exchange(residual.tcp_flags, {}));
    }
    if (residual.tcp_window) {
      require_u16(kFlagsOffset + 1, *residual.tcp_window);
      if (*residual.tcp_window % 256 != 0) residual.tcp_window.reset();
    }
  }
  if (!residual.is_empty()) residual_pattern_ = std::move(residual);
}

void TrafficMatcher::require_bits(size_t offset, uint8_t value, uint8_t mask) {
  const size_t shift = offset % 2 * 8;
  ranges_.masks[offset / 2] |= mask << shift;
  ranges_.minimums[offset / 2] |= value << shift;
}

void TrafficMatcher::require_u16(size_t offset, uint16_t value, uint16_t mask) {
  require_bits(offset, value >> 8, mask >> 8);
  require_bits(offset + 1, value & 0xff, mask & 0xff);
}

void TrafficMatcher::require_any_bit(size_t offset, uint16_t mask) {
  const size_t word = offset / 2;
  const uint16_t word_mask = boost::endian::endian_reverse(mask);
  if ((ranges_.masks[word] & word_mask) != word_mask) {
    ranges_.masks[word] = word_mask;
    ranges_.minimums[word] = 1;
    ranges_.max_offsets[word] = UINT16_MAX - 1;
  } else if ((ranges_.minimums[word] & word_mask) == 0) {
    // The required value has none of the bits, so no input matches.
    ranges_.masks[word] = 0;
    ranges_.minimums[word] = 1;
  }
}

}  // namespace bifrost
