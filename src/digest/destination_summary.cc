#include "digest/destination_summary.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "digest/protected_space.h"
#include "packet/destination_split.h"
#include "packet/intrinsics.h"
#include "packet/network_slot.h"

namespace bifrost {
namespace {

// Calls `insert_slot` at least once per destination.
void insert_distinct_slots(std::span<const DigestInput> inputs, const auto& insert_slot) {
  const auto insert_frequent_slot = [&](const DigestInput& input, size_t) {
    insert_slot(input);
    return true;
  };
  visit_by_destination(inputs, insert_frequent_slot, insert_slot);
}

void insert_slots(std::span<const DigestInput> inputs, DestinationBitmap& destinations,
                  DestinationBitmap& networks, ProtectedDestinations& protected_destinations) {
  const ProtectedSpace* const space = protected_destinations.get_recorded_space();
  const auto insert_network = [&](uint64_t address_bits) {
    const size_t slot = hash_network(address_bits);
    networks.insert(slot);
    if (space != nullptr && space->has_network(slot)) [[unlikely]] {
      space->insert_if_protected(address_bits, protected_destinations.slots);
    }
  };
  if (destinations.is_saturated()) {
    return insert_distinct_slots(
        inputs, [&](const DigestInput& input) { insert_network(get_destination_bits(input)); });
  }
  insert_distinct_slots(inputs, [&](const DigestInput& input) {
    const uint64_t address_bits = get_destination_bits(input);
    destinations.insert(hash_destination(address_bits));
    insert_network(address_bits);
  });
}

#ifdef __x86_64__

// The same code needs a quarter fewer instructions with MOVBE and BMI2.
[[BIFROST_AVX2_TARGET, gnu::flatten]] void insert_slots_avx2(
    std::span<const DigestInput> inputs, DestinationBitmap& destinations,
    DestinationBitmap& networks, ProtectedDestinations& protected_destinations) {
  insert_slots(inputs, destinations, networks, protected_destinations);
}

// Returns get_destination_bits() of eight inputs, one per 64-bit lane.
[[BIFROST_AVX512_TARGET]] inline __m512i load_eight_destinations(const DigestInput* inputs) {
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
  return _mm512_shuffle_epi8(ipv4_words | ipv6_words, byte_swap);
}

[[BIFROST_AVX512_TARGET]] inline __m512i hash_eight_destinations(__m512i address_bits) {
  return __m512i(__v8du(address_bits) * kDestinationMultiplier >> 48);
}

[[BIFROST_AVX512_TARGET]] inline __m512i hash_eight_networks(__m512i address_bits) {
  const __m512i ipv6_bits = _mm512_srli_epi64(address_bits, 32);
  return _mm512_srli_epi64(
      _mm512_mask_mul_epu32(address_bits, _mm512_test_epi64_mask(ipv6_bits, ipv6_bits), ipv6_bits,
                            _mm512_set1_epi64(kNetworkMultiplier)),
      16);
}

// Reads `addresses` up to the next multiple of eight.
template <__m512i (*kHash)(__m512i)>
[[BIFROST_AVX512_TARGET]] inline void visit_slots(std::span<const uint64_t> addresses,
                                                  const auto& visit) {
  std::array<DestinationSlot, InputSet::kCapacity> slots;
  for (size_t index = 0; index < addresses.size(); index += 8) {
    _mm_storeu_si128(reinterpret_cast<__m128i_u*>(&slots[index]),
                     _mm512_cvtepi64_epi16(kHash(_mm512_loadu_si512(&addresses[index]))));
  }
  const size_t count = addresses.size();
#pragma GCC unroll 8
  for (size_t index = 0; index < count; ++index) visit(slots[index], index);
}

template <__m512i (*kHash)(__m512i)>
[[BIFROST_AVX512_TARGET]] inline void insert_addresses(std::span<const uint64_t> addresses,
                                                       DestinationBitmap& bitmap) {
  if (bitmap.is_saturated()) return;
  visit_slots<kHash>(addresses, [&](size_t slot, size_t) { bitmap.insert(slot); });
}

// Drops the repeats of the first input's destination, which are most inputs during a flood.
[[BIFROST_AVX512_TARGET, gnu::flatten]] void insert_slots_avx512(
    std::span<const DigestInput> inputs, DestinationBitmap& destinations,
    DestinationBitmap& networks, ProtectedDestinations& protected_destinations) {
  alignas(64) std::array<uint64_t, InputSet::kCapacity + 8> addresses;
  addresses[0] = get_destination_bits(inputs[0]);
  const __m512i first_address = _mm512_set1_epi64(addresses[0]);
  size_t count = 1;
  for (; inputs.size() >= 8; inputs = inputs.first(inputs.size() - 8)) {
    const __m512i group = load_eight_destinations(inputs.last(8).data());
    const __mmask8 mask = _mm512_cmpneq_epi64_mask(group, first_address);
    _mm512_storeu_si512(&addresses[count], _mm512_mask_compress_epi64(group, mask, group));
    count += std::popcount(mask);
  }
  for (size_t index = 1; index < inputs.size(); ++index) {
    addresses[count++] = get_destination_bits(inputs[index]);
  }
  _mm512_storeu_si512(&addresses[count], first_address);
  insert_addresses<hash_eight_destinations>({addresses.data(), count}, destinations);
  insert_addresses<hash_eight_networks>({addresses.data(), count}, networks);
  const ProtectedSpace* const space = protected_destinations.get_recorded_space();
  if (space == nullptr) return;
  visit_slots<hash_eight_networks>({addresses.data(), count}, [&](size_t slot, size_t index) {
    if (space->has_network(slot)) [[unlikely]] {
      space->insert_if_protected(addresses[index], protected_destinations.slots);
    }
  });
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

void insert_destinations(std::span<const DigestInput> inputs, DestinationBitmap& destinations,
                         DestinationBitmap& networks, ProtectedDestinations& protected_destinations,
                         InstructionSet instruction_set) {
  const bool is_saturated = destinations.is_saturated() && networks.is_saturated();
  if (inputs.empty() || (is_saturated && protected_destinations.get_recorded_space() == nullptr))
    return;
  select_slot_inserter(instruction_set)(inputs, destinations, networks, protected_destinations);
  destinations.saturate_at(kSaturatedDestinationCount);
  networks.saturate_at(kSaturatedNetworkCount);
  protected_destinations.slots.saturate_at(kSaturatedDestinationCount);
}

void DestinationBitmap::saturate_at(size_t slot_count) {
  if (inserted_count_ < slot_count || is_saturated()) return;
  fill_words(UINT64_MAX);
  inserted_count_ = kDestinationSlotCount;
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
    uint64_t bits = words_[index].load(std::memory_order_relaxed);
    if (bits == UINT64_MAX) {
      slots.reserve(kDestinationSlotCount);
      std::array<uint32_t, 64> word_slots;
      std::iota(word_slots.begin(), word_slots.end(), static_cast<uint32_t>(index * 64));
      slots.insert(slots.end(), word_slots.begin(), word_slots.end());
      continue;
    }
    for (; bits != 0; bits &= bits - 1) slots.push_back(index * 64 + std::countr_zero(bits));
  }
  return slots;
}

DestinationSummary::DestinationSummary(std::span<const uint32_t> slots) {
  if (slots.size() * sizeof(DestinationSlot) < sizeof(DestinationBitmap)) {
    sorted_slots_.assign(slots.begin(), slots.end());
    return;
  }
  bitmap_ = std::make_unique<DestinationBitmap>();
  if (slots.size() == kDestinationSlotCount) {
    bitmap_->saturate_at(0);
    return;
  }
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
