#include "digest/partition_encoder.h"

#include "digest/grouped_loop.h"
#include "packet/intrinsics.h"

namespace bifrost {
namespace {

using namespace filter_layout;

constexpr size_t kFingerprintsPerCacheLine = 32;

// Writes up to kWindowBitCount bits at `position`. All later bits must be zero.
void append_bits(uint8_t* bytes, size_t position, uint64_t bits) {
  store_value<uint64_t>(bytes + position / 8, bytes[position / 8] | bits << (position % 8));
}

// Replaces the key counts of one group's slots with the index of each slot's first key, four slots
// per multiplication. Returns the group's unary counts, which are valid if they fit in 64 bits.
uint64_t accumulate_group(uint16_t* slots, size_t& key_count) {
  constexpr uint64_t kEveryLane = 0x0001000100010001;
  uint64_t unary_counts = 0;
  uint64_t group_key_count = 0;
#pragma GCC unroll 4
  for (size_t slot = 0; slot < kSlotsPerGroup; slot += 4) {
    auto* const lanes = reinterpret_cast<uint8_t*>(slots + slot);
    const auto counts = load_value<uint64_t>(lanes);
    const uint64_t ends = (counts + group_key_count) * kEveryLane;
    store_value(lanes, ends - counts + key_count * kEveryLane);
    group_key_count = ends >> 48;
    const uint64_t bit_positions = ends + 0x0003000200010000 + slot * kEveryLane;
#pragma GCC unroll 4
    for (size_t shift = 0; shift < 64; shift += 16) {
      unary_counts |= uint64_t{1} << (bit_positions >> shift & 63);
    }
  }
  key_count += group_key_count;
  return unary_counts;
}

// Writes the unary counts of the group at `first_slot`, whose keys start at `first_key`, and
// returns the next group's first key. `slots` changes as in accumulate_group().
inline size_t encode_group(size_t first_slot, size_t first_key, uint16_t* slots,
                           uint8_t* unary_bits) {
  size_t end_key = first_key;
  const uint64_t unary_counts = accumulate_group(slots + first_slot, end_key);
  if (end_key - first_key + kSlotsPerGroup <= kWindowBitCount) [[likely]] {
    append_bits(unary_bits, first_key + first_slot, unary_counts);
    return end_key;
  }
  for (size_t slot = first_slot; slot < first_slot + kSlotsPerGroup; ++slot) {
    const size_t bit = slot + (slot + 1 < first_slot + kSlotsPerGroup ? slots[slot + 1] : end_key);
    unary_bits[bit / 8] |= 1 << (bit % 8);
  }
  return end_key;
}

// Writes the group entries and the unary counts. `slots` changes as in accumulate_group().
void encode_slot_index(Partition partition, uint16_t* slots, uint8_t* filter) {
  size_t first_key = 0;
  for (size_t slot = 0; slot < partition.slot_count; slot += kSlotsPerGroup) {
    store_value<uint16_t>(filter + partition.get_group_offset(slot / kSlotsPerGroup), first_key);
    first_key = encode_group(slot, first_key, slots, filter + partition.get_unary_offset());
  }
}

void scale_keys(std::span<const uint32_t> keys, uint32_t slot_count, uint32_t* output) {
  for (const uint32_t key : keys) *output++ = scale_remainder(key, slot_count);
}

#ifdef __x86_64__

[[BIFROST_AVX2_TARGET]] void scale_keys_avx2(std::span<const uint32_t> keys, uint32_t slot_count,
                                             uint32_t* output) {
  using Lanes = uint32_t __attribute__((vector_size(32)));
  for (; keys.size() >= 8; keys = keys.subspan(8), output += 8) {
    auto lanes = Lanes(load_256(keys.data()));
    lanes = (lanes >> 16) * slot_count + ((lanes & 0xffff) * slot_count >> 16);
    std::memcpy(output, &lanes, sizeof(lanes));
  }
  scale_keys(keys, slot_count, output);
}

// A count below 8 has a unary code of at most one byte. A table lookup gives each slot's code and
// the mask of its bits, and PEXT concatenates eight codes.
[[BIFROST_AVX2_TARGET]] void encode_slot_index_avx2(Partition partition, uint16_t* slots,
                                                    uint8_t* filter) {
  const __m128i code_table = _mm_cvtsi64_si128(static_cast<int64_t>(0x8040201008040201));
  const __m128i mask_table = _mm_cvtsi64_si128(static_cast<int64_t>(0xff7f3f1f0f070301));
  uint8_t* const unary_bits = filter + partition.get_unary_offset();
  size_t first_key = 0;
  for (size_t slot = 0; slot < partition.slot_count; slot += kSlotsPerGroup) {
    store_value<uint16_t>(filter + partition.get_group_offset(slot / kSlotsPerGroup), first_key);
    const auto* halves = reinterpret_cast<const __m128i*>(slots + slot);
    const __m128i low_counts = _mm_loadu_si128(halves);
    const __m128i high_counts = _mm_loadu_si128(halves + 1);
    const __m128i counts = _mm_packus_epi16(low_counts, high_counts);
    __m128i ends = _mm_add_epi8(counts, _mm_slli_si128(counts, 1));
    ends = _mm_add_epi8(ends, _mm_slli_si128(ends, 2));
    ends = _mm_add_epi8(ends, _mm_slli_si128(ends, 4));
    ends = _mm_add_epi8(ends, _mm_slli_si128(ends, 8));
    const size_t key_count = _mm_extract_epi8(ends, 15);
    if (_mm_testz_si128(low_counts | high_counts, _mm_set1_epi16(~7)) == 0 ||
        key_count + kSlotsPerGroup > kWindowBitCount) [[unlikely]] {
      first_key = encode_group(slot, first_key, slots, unary_bits);
      continue;
    }
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(slots + slot),
                        _mm256_add_epi16(_mm256_cvtepu8_epi16(_mm_sub_epi8(ends, counts)),
                                         _mm256_set1_epi16(static_cast<int16_t>(first_key))));
    const __m128i codes = _mm_shuffle_epi8(code_table, counts);
    const __m128i masks = _mm_shuffle_epi8(mask_table, counts);
    append_bits(unary_bits, first_key + slot,
                _pext_u64(codes[0], masks[0]) | _pext_u64(codes[1], masks[1])
                                                    << std::popcount<uint64_t>(masks[0]));
    first_key += key_count;
  }
}

#endif

struct EncoderKernels {
  void (*scale_keys)(std::span<const uint32_t> keys, uint32_t slot_count, uint32_t* output);
  void (*encode_slot_index)(Partition partition, uint16_t* slots, uint8_t* filter);
};

EncoderKernels select_kernels([[maybe_unused]] InstructionSet instruction_set) {
#ifdef __x86_64__
  if (instruction_set >= InstructionSet::kAvx2) {
    // Before Zen 3, AMD's PEXT is microcoded.
    const bool has_slow_pext = __builtin_cpu_is("amdfam15h") || __builtin_cpu_is("amdfam17h");
    return {scale_keys_avx2, has_slow_pext ? encode_slot_index : encode_slot_index_avx2};
  }
#endif
  return {scale_keys, encode_slot_index};
}

// A 16-bit load saves the shift.
size_t load_slot(const uint32_t& scaled_key) {
  return load_value<uint16_t>(reinterpret_cast<const uint8_t*>(&scaled_key) + 2);
}

}  // namespace

void PartitionEncoder::start_partition(Partition partition) {
  partition_ = partition;
  added_count_ = 0;
  scaled_keys_.resize(partition.key_count);
  slot_positions_.assign(partition.slot_count, 0);
}

void PartitionEncoder::add_keys(std::span<const uint32_t> remainders) {
  const std::span keys(scaled_keys_.data() + added_count_, remainders.size());
  select_kernels(instruction_set_).scale_keys(remainders, partition_.slot_count, keys.data());
  // write_partition() stores the fingerprints in random order.
  const uint8_t* const fingerprints = filter_ + partition_.get_fingerprint_offset();
  for (size_t index = 0; index < keys.size(); index += kFingerprintsPerCacheLine) {
    __builtin_prefetch(fingerprints + 2 * (added_count_ + index), 1);
  }
  uint16_t* const counts = slot_positions_.data();
  run_steps_in_groups(
      keys.size(), [=](size_t index, uint64_t& slot) { slot = load_slot(keys[index]); },
      [=](size_t, uint64_t slot) { ++counts[slot]; });
  added_count_ += keys.size();
}

void PartitionEncoder::write_partition() {
  uint16_t* const positions = slot_positions_.data();
  select_kernels(instruction_set_).encode_slot_index(partition_, positions, filter_);
  uint8_t* const fingerprints = filter_ + partition_.get_fingerprint_offset();
  const uint32_t* const keys = scaled_keys_.data();
  run_steps_in_groups(
      scaled_keys_.size(), [=](size_t index, uint64_t& slot) { slot = load_slot(keys[index]); },
      [=](size_t, uint64_t& value) { value = positions[value]++; },
      [=](size_t index, uint64_t position) {
        store_value<uint16_t>(fingerprints + 2 * position, keys[index]);
      });
}

}  // namespace bifrost
