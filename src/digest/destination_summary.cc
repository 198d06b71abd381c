#include "digest/destination_summary.h"

#include <algorithm>
#include <bit>

#include "packet/destination_split.h"
#include "packet/intrinsics.h"

namespace bifrost {
namespace {

void insert_slots(std::span<const DigestInput> inputs, DestinationBitmap& bitmap) {
  const auto insert_slot = [&bitmap](const DigestInput& input) {
    bitmap.insert(get_destination_slot(input));
  };
  const auto insert_frequent_slot = [&](const DigestInput& input, size_t) {
    insert_slot(input);
    return true;
  };
  visit_by_destination(inputs, insert_frequent_slot, insert_slot);
}

#ifdef __x86_64__

// The same code needs a quarter fewer instructions with MOVBE and BMI2.
[[BIFROST_AVX2_TARGET, gnu::flatten]] void insert_slots_avx2(std::span<const DigestInput> inputs,
                                                             DestinationBitmap& bitmap) {
  insert_slots(inputs, bitmap);
}

// Returns the slots of eight inputs, one per 64-bit lane.
[[BIFROST_AVX512_TARGET]] inline __v8du get_eight_slots(const DigestInput* inputs) {
  // The words with the IPv4 destinations of two inputs, and then those with the IPv6 ones.
  constexpr __m512i kWordIndexes = {1, 9, 6, 14, 1, 9, 6, 14};
  __m512i pairs[4];
#pragma GCC unroll 4
  for (size_t pair = 0; pair < 4; ++pair) {
    pairs[pair] = _mm512_permutex2var_epi64(_mm512_loadu_si512(&inputs[2 * pair]), kWordIndexes,
                                            _mm512_loadu_si512(&inputs[2 * pair + 1]));
  }
  const __m512i low = _mm512_mask_blend_epi64(0xf0, pairs[0], pairs[1]);
  const __m512i high = _mm512_mask_blend_epi64(0xf0, pairs[2], pairs[3]);
  const __m512i ipv4_words = _mm512_maskz_shuffle_i32x4(0xaaaa, low, high, 0x88);
  const __m512i ipv6_words = _mm512_shuffle_i32x4(low, high, 0xdd);
  const __m512i byte_swap = _mm512_broadcast_i32x4(__m128i{0x0001020304050607, 0x08090a0b0c0d0e0f});
  return __v8du(_mm512_shuffle_epi8(ipv4_words | ipv6_words, byte_swap)) * kDestinationMultiplier >>
         48;
}

// This is no slower than splitting by destination, even during a flood.
[[BIFROST_AVX512_TARGET, gnu::flatten]] void insert_slots_avx512(
    std::span<const DigestInput> inputs, DestinationBitmap& bitmap) {
  std::array<DestinationSlot, InputSet::kCapacity> slots;
  const size_t count = inputs.size() / 8 * 8;
  for (size_t index = 0; index < count; index += 8) {
    _mm_storeu_si128(reinterpret_cast<__m128i_u*>(&slots[index]),
                     _mm512_cvtepi64_epi16(__m512i(get_eight_slots(&inputs[index]))));
  }
#pragma GCC unroll 8
  for (size_t index = 0; index < count; ++index) bitmap.insert(slots[index]);
  for (const DigestInput& input : inputs.subspan(count)) bitmap.insert(get_destination_slot(input));
}

#endif

auto select_slot_inserter([[maybe_unused]] InstructionSet instruction_set) {
#ifdef __x86_64__
  if (instruction_set == InstructionSet::kAvx512) return &insert_slots_avx512;
  if (instruction_set == InstructionSet::kAvx2) return &insert_slots_avx2;
#endif
  return &insert_slots;
}

}  // namespace

void DestinationBitmap::insert_destinations(std::span<const DigestInput> inputs,
                                            InstructionSet instruction_set) {
  if (inserted_count_ >= kSaturatedSlotCount) return;
  select_slot_inserter(instruction_set)(inputs, *this);
  if (inserted_count_ >= kSaturatedSlotCount) fill_words(UINT64_MAX);
}

void DestinationBitmap::insert_all(const DestinationBitmap& other) {
  for (size_t index = 0; index < words_.size(); ++index) {
    words_[index].store(words_[index].load(std::memory_order_relaxed) |
                            other.words_[index].load(std::memory_order_relaxed),
                        std::memory_order_relaxed);
  }
}

void DestinationBitmap::clear() {
  fill_words(0);
  inserted_count_ = 0;
}

void DestinationBitmap::fill_words(uint64_t value) {
  for (std::atomic<uint64_t>& word : words_) word.store(value, std::memory_order_relaxed);
}

std::vector<uint32_t> DestinationBitmap::get_slots() const {
  std::vector<uint32_t> slots;
  for (size_t index = 0; index < words_.size(); ++index) {
    for (uint64_t bits = words_[index].load(std::memory_order_relaxed); bits != 0;
         bits &= bits - 1) {
      slots.push_back(index * 64 + std::countr_zero(bits));
    }
  }
  return slots;
}

DestinationSummary::DestinationSummary(std::span<const uint32_t> slots) {
  if (slots.size() * sizeof(DestinationSlot) < sizeof(DestinationBitmap)) {
    sorted_slots_.assign(slots.begin(), slots.end());
    return;
  }
  bitmap_ = std::make_unique<DestinationBitmap>();
  for (const uint32_t slot : slots) bitmap_->insert(slot);
}

bool DestinationSummary::contains(DestinationSlot slot) const {
  return bitmap_ ? bitmap_->contains(slot) : std::ranges::binary_search(sorted_slots_, slot);
}

std::vector<uint32_t> DestinationSummary::get_slots() const {
  if (bitmap_) return bitmap_->get_slots();
  return {sorted_slots_.begin(), sorted_slots_.end()};
}

size_t DestinationSummary::get_size_bytes() const {
  return bitmap_ ? sizeof(DestinationBitmap) : sorted_slots_.size() * sizeof(DestinationSlot);
}

}  // namespace bifrost
