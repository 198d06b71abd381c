#include "probe/packet_columns.h"

#include "packet/intrinsics.h"
#include "probe/sample_history.h"

namespace bifrost {
namespace {

using ColumnFields = PacketColumns::Fields;

void transpose_inputs(const PacketBatch& batch, ColumnFields& fields) {
  using boost::endian::load_little_u32;
  for (size_t index = 0; index < batch.packet_count; ++index) {
    const DigestInput& input = batch.inputs[index];
    fields.subnet_high_bytes[index] = input.get_destination_subnet_key() >> 8;
    fields.subnet_low_bytes[index] = input.get_destination_subnet_key();
    const uint8_t* source_subnet_end =
        &input.bytes[input.is_ipv6() ? DigestInput::kIpv6SourceOffset + 4
                                     : DigestInput::kIpv4SourceOffset + 1];
    fields.source_high_bytes[index] = source_subnet_end[0];
    fields.source_low_bytes[index] = source_subnet_end[1];
    fields.partitions[index] = get_sample_partition(input);
    fields.tcp_flags[index] = input.bytes[DigestInput::kUpperLayerOffset + 13];
    fields.sources[index] = load_little_u32(&input.bytes[DigestInput::kIpv4SourceOffset]);
    fields.ports[index] = load_little_u32(&input.bytes[DigestInput::kUpperLayerOffset]);
    fields.ipv6_inputs[index / 64] |= uint64_t{input.is_ipv6()} << index % 64;
  }
}

// Each predicate tests one input. Its overload of match_group() tests kMatchedGroupSize inputs.
struct SubnetPredicate {
  const SubnetFilter& filter;
  const PacketColumn<uint8_t>& high_bytes;
  const PacketColumn<uint8_t>& low_bytes;

  bool operator()(const ColumnFields& /*fields*/, size_t index) const {
    return filter.high_bytes.contains(high_bytes[index]) &&
           filter.low_bytes.contains(low_bytes[index]);
  }
};

struct SourcePredicate {
  const Ipv4RangeSet& addresses;

  bool operator()(const ColumnFields& fields, size_t index) const {
    return addresses.contains(boost::endian::endian_reverse(fields.sources[index]));
  }
};

struct FlagsPredicate {
  uint8_t flags;

  bool operator()(const ColumnFields& fields, size_t index) const {
    return (fields.tcp_flags[index] & kHandshakeFlags) == flags;
  }
};

struct PartitionPredicate {
  const PacketColumn<uint8_t>& values;
  const std::array<uint8_t, 256>& max_values;

  bool operator()(const ColumnFields& fields, size_t index) const {
    return values[index] <= max_values[fields.partitions[index]];
  }
};

struct FlowPredicate {
  FlowHash hash;
  uint32_t max_rank;

  bool operator()(const ColumnFields& fields, size_t index) const {
    return hash.get_rank(fields.sources[index], fields.ports[index]) <= max_rank;
  }
};

#ifdef __x86_64__

constexpr size_t kMatchedGroupSize = 32;

struct WordColumns {
  __v8su words[4];
};

// Returns the four words at `offset` of eight inputs, with one input per lane.
[[BIFROST_AVX2_TARGET]] inline WordColumns load_word_columns(const DigestInput* inputs,
                                                             size_t offset) {
  __m256i rows[4];
#pragma GCC unroll 4
  for (size_t row = 0; row < 4; ++row) {
    rows[row] = load_128_pair(&inputs[row].bytes[offset], &inputs[row + 4].bytes[offset]);
  }
  const __m256i low[2] = {_mm256_unpacklo_epi32(rows[0], rows[1]),
                          _mm256_unpacklo_epi32(rows[2], rows[3])};
  const __m256i high[2] = {_mm256_unpackhi_epi32(rows[0], rows[1]),
                           _mm256_unpackhi_epi32(rows[2], rows[3])};
  return {{__v8su(_mm256_unpacklo_epi64(low[0], low[1])),
           __v8su(_mm256_unpackhi_epi64(low[0], low[1])),
           __v8su(_mm256_unpacklo_epi64(high[0], high[1])),
           __v8su(_mm256_unpackhi_epi64(high[0], high[1]))}};
}

[[BIFROST_AVX2_TARGET, gnu::flatten]] void transpose_inputs_avx2(const PacketBatch& batch,
                                                                 size_t start,
                                                                 ColumnFields& fields) {
  // Moves the bit of an input's first byte that tells version 6 from version 4 to the sign.
  constexpr int kIpv6Shift = 30;
  const __m256i byte_order =
      _mm256_broadcastsi128_si256(__m128i{0x0d0905010c080400, 0x0f0b07030e0a0602});
  const __m256i word_order = _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7);
  const size_t packet_count = batch.packet_count;
  for (size_t index = start; index < packet_count; index += 8) {
    const DigestInput* inputs = &batch.inputs[index];
    const auto [header] = load_word_columns(inputs, 0);
    const auto [upper_layer] = load_word_columns(inputs, DigestInput::kUpperLayerOffset);
    std::memcpy(&fields.sources[index], &header[2], sizeof(__v8su));
    std::memcpy(&fields.ports[index], &upper_layer[0], sizeof(__v8su));
    // The destination field of the other family is zero.
    __v8su folded = header[3];
    __v8su subnets = header[3] >> 8;
    __v8su source_subnets = header[2] >> 8;
    if (const uint64_t ipv6_bits = _mm256_movemask_ps(__m256(header[0] << kIpv6Shift))) {
      fields.ipv6_inputs[index / 64] |= ipv6_bits << index % 64;
      const auto [address] = load_word_columns(inputs, DigestInput::kIpv6DestinationOffset);
      folded ^= address[0] ^ address[1] ^ address[2] ^ address[3];
      subnets |= address[1];
      const auto [source] = load_word_columns(inputs, DigestInput::kIpv6SourceOffset);
      source_subnets = __v8su(_mm256_blendv_ps(__m256(source_subnets), __m256(source[1]),
                                               __m256(header[0] << kIpv6Shift)));
    }
    folded ^= folded << 16;
    folded ^= folded << 8;
    // Each word gets the subnet's two bytes, the flags and the partition.
    const __v8su upper_halves = (folded & 0xff000000) | (upper_layer[3] << 16 >> 8);
    const __m256i words = _mm256_blend_epi16(__m256i(subnets), __m256i(upper_halves), 0xaa);
    const __m256i columns =
        _mm256_permutevar8x32_epi32(_mm256_shuffle_epi8(words, byte_order), word_order);
    boost::endian::store_little_s64(&fields.subnet_high_bytes[index], columns[0]);
    boost::endian::store_little_s64(&fields.subnet_low_bytes[index], columns[1]);
    boost::endian::store_little_s64(&fields.tcp_flags[index], columns[2]);
    boost::endian::store_little_s64(&fields.partitions[index], columns[3]);
    const __m256i source_columns = _mm256_permutevar8x32_epi32(
        _mm256_shuffle_epi8(__m256i(source_subnets), byte_order), word_order);
    boost::endian::store_little_s64(&fields.source_high_bytes[index], source_columns[0]);
    boost::endian::store_little_s64(&fields.source_low_bytes[index], source_columns[1]);
  }
}

#define BIFROST_VBMI_TARGET gnu::target(BIFROST_AVX512_FEATURES ",avx512vbmi")

[[BIFROST_AVX512_TARGET]] inline void store_lane_bytes(__v16su lanes, uint8_t* output) {
  _mm_storeu_si128(reinterpret_cast<__m128i_u*>(output), _mm512_cvtepi32_epi8(__m512i(lanes)));
}

// Transposes groups of 16 inputs until one has an IPv6 input. Returns that group's first index.
[[BIFROST_AVX512_TARGET, gnu::flatten]] size_t transpose_ipv4_inputs_avx512(
    const PacketBatch& batch, ColumnFields& fields) {
  // The sources, destinations, ports and words with the flags of four inputs.
  const __m512i word_indexes =
      _mm512_setr_epi32(2, 10, 18, 26, 3, 11, 19, 27, 4, 12, 20, 28, 7, 15, 23, 31);
  const __m512i ipv6_bits = {2, 0, 0, 0, 2, 0, 0, 0};
  const size_t packet_count = batch.packet_count;
  size_t index = 0;
  for (; index < packet_count; index += 16) {
    __m512i rows[4];
    __m512i all_bits{};
#pragma GCC unroll 4
    for (size_t row = 0; row < 4; ++row) {
      const DigestInput* inputs = &batch.inputs[index + 4 * row];
      const __m512i low = load_256_pair(inputs, inputs + 1);
      const __m512i high = load_256_pair(inputs + 2, inputs + 3);
      all_bits |= low | high;
      rows[row] = _mm512_permutex2var_epi32(low, word_indexes, high);
    }
    if (_mm512_test_epi64_mask(all_bits, ipv6_bits) != 0) break;
    const __m512i addresses[2] = {_mm512_shuffle_i32x4(rows[0], rows[1], 0x44),
                                  _mm512_shuffle_i32x4(rows[2], rows[3], 0x44)};
    const __m512i upper_layers[2] = {_mm512_shuffle_i32x4(rows[0], rows[1], 0xee),
                                     _mm512_shuffle_i32x4(rows[2], rows[3], 0xee)};
    const auto sources = __v16su(_mm512_shuffle_i32x4(addresses[0], addresses[1], 0x88));
    _mm512_storeu_si512(&fields.sources[index], __m512i(sources));
    store_lane_bytes(sources >> 8, &fields.source_high_bytes[index]);
    store_lane_bytes(sources >> 16, &fields.source_low_bytes[index]);
    _mm512_storeu_si512(&fields.ports[index],
                        _mm512_shuffle_i32x4(upper_layers[0], upper_layers[1], 0x88));
    const auto destinations = __v16su(_mm512_shuffle_i32x4(addresses[0], addresses[1], 0xdd));
    const __v16su folded = destinations ^ destinations >> 16;
    store_lane_bytes(destinations >> 8, &fields.subnet_high_bytes[index]);
    store_lane_bytes(destinations >> 16, &fields.subnet_low_bytes[index]);
    store_lane_bytes(folded ^ folded >> 8, &fields.partitions[index]);
    store_lane_bytes(__v16su(_mm512_shuffle_i32x4(upper_layers[0], upper_layers[1], 0xdd)) >> 8,
                     &fields.tcp_flags[index]);
  }
  return index;
}

// VBMI looks 64 indexes up in 128 bytes with one instruction.
[[BIFROST_VBMI_TARGET]] InputBits match_partitions_avx512(PartitionPredicate predicate,
                                                          const ColumnFields& fields) {
  __m512i table[4];
  std::memcpy(table, predicate.max_values.data(), sizeof(table));
  InputBits bits;
#pragma GCC unroll 4
  for (size_t word = 0; word < bits.size(); ++word) {
    const __m512i partitions = _mm512_loadu_si512(&fields.partitions[64 * word]);
    const __m512i max_values = _mm512_mask_blend_epi8(
        _mm512_movepi8_mask(partitions), _mm512_permutex2var_epi8(table[0], partitions, table[1]),
        _mm512_permutex2var_epi8(table[2], partitions, table[3]));
    bits[word] =
        _mm512_cmple_epu8_mask(_mm512_loadu_si512(&predicate.values[64 * word]), max_values);
  }
  return bits;
}

// Looks the low 4 bits of each index up in 16 bytes. An index of 128 or more gives 0.
[[BIFROST_AVX2_TARGET]] inline __v32qu look_up_bytes(const uint8_t* table, __v32qu indexes) {
  return __v32qu(
      _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(load_128(table)), __m256i(indexes)));
}

[[BIFROST_AVX2_TARGET]] inline uint32_t match_byte_set(const ByteSet& set, const uint8_t* bytes) {
  static constexpr std::array<uint8_t, 16> kBitMasks = {1, 2, 4, 8, 16, 32, 64, 128};
  const auto values = __v32qu(load_256(bytes));
  const auto bits = __v32qu(_mm256_blendv_epi8(
      __m256i(look_up_bytes(&set.get_bits()[0], values >> 3)),
      __m256i(look_up_bytes(&set.get_bits()[16], values >> 3)), __m256i(values)));
  const __v32qu masks = look_up_bytes(kBitMasks.data(), values & 7);
  return _mm256_movemask_epi8(__m256i((bits & masks) == masks));
}

[[BIFROST_AVX2_TARGET]] inline uint32_t match_group(SubnetPredicate predicate,
                                                    const ColumnFields& /*fields*/, size_t start) {
  return match_byte_set(predicate.filter.high_bytes, &predicate.high_bytes[start]) &
         match_byte_set(predicate.filter.low_bytes, &predicate.low_bytes[start]);
}

[[BIFROST_AVX2_TARGET]] inline uint32_t match_group(SourcePredicate predicate,
                                                    const ColumnFields& fields, size_t start) {
  constexpr int kRangeSize = sizeof(Ipv4RangeSet::Range);
  const std::vector<Ipv4RangeSet::Range>& ranges = predicate.addresses.get_ranges();
  const auto* const words = reinterpret_cast<const int*>(ranges.data());
  const __m256i byte_order =
      _mm256_broadcastsi128_si256(__m128i{0x0405060700010203, 0x0c0d0e0f08090a0b});
  uint32_t bits = 0;
#pragma GCC unroll 4
  for (size_t offset = 0; offset < kMatchedGroupSize; offset += 8) {
    const auto sources =
        __v8su(_mm256_shuffle_epi8(load_256(&fields.sources[start + offset]), byte_order));
    __v8su indexes{};
    __v8su lasts = __v8su{} + ranges[0].last;
    for (uint32_t step = ranges.size() / 2; step > 0; step /= 2) {
      const auto firsts =
          __v8su(_mm256_i32gather_epi32(words, __m256i(indexes + step), kRangeSize));
      indexes += __v8su(firsts <= sources) & step;
    }
    if (ranges.size() > 1)
      lasts = __v8su(_mm256_i32gather_epi32(words + 1, __m256i(indexes), kRangeSize));
    bits |= uint32_t(_mm256_movemask_ps(__m256((ranges[0].first <= sources) & (sources <= lasts))))
            << offset;
  }
  return bits;
}

[[BIFROST_AVX2_TARGET]] inline uint32_t match_group(FlagsPredicate predicate,
                                                    const ColumnFields& fields, size_t start) {
  const auto flags = __v32qu(load_256(&fields.tcp_flags[start]));
  return _mm256_movemask_epi8(__m256i((flags & kHandshakeFlags) == predicate.flags));
}

[[BIFROST_AVX2_TARGET]] inline uint32_t match_group(PartitionPredicate predicate,
                                                    const ColumnFields& fields, size_t start) {
  auto offsets = __v32qu(load_256(&fields.partitions[start]));
  __v32qu max_values{};
#pragma GCC unroll 16
  for (size_t row = 0; row < 16; ++row, offsets -= 16) {
    // Only an offset below 16 gives an index below 128.
    const auto indexes = __v32qu(_mm256_adds_epu8(__m256i(offsets), _mm256_set1_epi8(128 - 16)));
    max_values |= look_up_bytes(&predicate.max_values[16 * row], indexes);
  }
  return _mm256_movemask_epi8(__m256i(__v32qu(load_256(&predicate.values[start])) <= max_values));
}

// AVX2 has no 64-bit product, so its upper half is the sum of three partial products.
[[BIFROST_AVX2_TARGET]] inline uint32_t match_group(FlowPredicate predicate,
                                                    const ColumnFields& fields, size_t start) {
  const auto [mask, multiplier] = predicate.hash;
  const __v8su low_multiplier = __v8su{} + uint32_t(multiplier);
  uint32_t bits = 0;
#pragma GCC unroll 4
  for (size_t offset = 0; offset < kMatchedGroupSize; offset += 8) {
    const __v8su low = __v8su(load_256(&fields.ports[start + offset])) ^ uint32_t(mask);
    const __v8su high = __v8su(load_256(&fields.sources[start + offset])) ^ uint32_t(mask >> 32);
    const __m256i even = _mm256_mul_epu32(__m256i(low), __m256i(low_multiplier));
    const __m256i odd =
        _mm256_mul_epu32(_mm256_srli_epi64(__m256i(low), 32), __m256i(low_multiplier));
    const __v8su ranks = __v8su(_mm256_blend_epi32(_mm256_srli_epi64(even, 32), odd, 0xaa)) +
                         low * uint32_t(multiplier >> 32) + high * low_multiplier;
    bits |= uint32_t(_mm256_movemask_ps(__m256(ranks <= predicate.max_rank))) << offset;
  }
  return bits;
}

[[BIFROST_AVX2_TARGET, gnu::flatten]] InputBits match_groups(const auto predicate,
                                                             const ColumnFields& fields,
                                                             size_t packet_count,
                                                             const InputBits& inputs) {
  InputBits bits{};
  for (size_t word = 0; 64 * word < packet_count; ++word) {
    const uint64_t upper_bits = match_group(predicate, fields, 64 * word + kMatchedGroupSize);
    bits[word] = (upper_bits << kMatchedGroupSize | match_group(predicate, fields, 64 * word)) &
                 inputs[word];
  }
  return bits;
}

#endif

}  // namespace

PacketColumns::PacketColumns(const PacketBatch& batch, InstructionSet instruction_set)
    : all_inputs_(InputSet::make_full(batch.packet_count)), instruction_set_(instruction_set) {
  fields_.ipv6_inputs = {};
#ifdef __x86_64__
  if (instruction_set_ >= InstructionSet::kAvx2) {
    const bool has_avx512 = instruction_set_ == InstructionSet::kAvx512;
    transpose_inputs_avx2(batch, has_avx512 ? transpose_ipv4_inputs_avx512(batch, fields_) : 0,
                          fields_);
    return;
  }
#endif
  transpose_inputs(batch, fields_);
}

InputBits PacketColumns::select_matching(const auto& predicate) const {
#ifdef __x86_64__
  if (instruction_set_ >= InstructionSet::kAvx2) {
    return match_groups(predicate, fields_, all_inputs_.count, all_inputs_.words);
  }
#endif
  return select_inputs(all_inputs_.words, [&](size_t index) { return predicate(fields_, index); });
}

InputBits PacketColumns::select_destinations(const SubnetFilter& filter) const {
  return select_matching(
      SubnetPredicate{filter, fields_.subnet_high_bytes, fields_.subnet_low_bytes});
}

InputBits PacketColumns::select_sources(const SubnetFilter& filter) const {
  return select_matching(
      SubnetPredicate{filter, fields_.source_high_bytes, fields_.source_low_bytes});
}

InputBits PacketColumns::select_ipv4_sources(const Ipv4RangeSet& addresses) const {
  return subtract_inputs(select_matching(SourcePredicate{addresses}), fields_.ipv6_inputs);
}

InputBits PacketColumns::select_handshake_flags(uint8_t flags) const {
  return select_matching(FlagsPredicate{flags});
}

InputBits PacketColumns::select_by_partition(const PacketColumn<uint8_t>& values,
                                             const std::array<uint8_t, 256>& max_values) const {
#ifdef __x86_64__
  if (instruction_set_ == InstructionSet::kAvx512) {
    return intersect_inputs(all_inputs_.words,
                            match_partitions_avx512({values, max_values}, fields_));
  }
#endif
  return select_matching(PartitionPredicate{values, max_values});
}

InputBits PacketColumns::select_flows(FlowHash hash, uint32_t max_rank) const {
  return select_matching(FlowPredicate{hash, max_rank});
}

}  // namespace bifrost
