// Sums per value of a 16-bit header field. Random ports give nearly every packet its own value, so
// a search tree would spend its time on allocations. This table ranks the values in a bitmap.
#pragma once

#include <array>
#include <bit>
#include <boost/container/flat_map.hpp>
#include <cstdint>

namespace bifrost {

template <typename Sum>
class ValueTable {
 public:
  using Sums = boost::container::flat_map<uint16_t, Sum>;

  void add_value(uint16_t value) {
    uint64_t& word = words_[value / kWordBits];
    const uint64_t bit = uint64_t{1} << value % kWordBits;
    if ((word & bit) != 0) return;
    word |= bit;
    ++value_count_;
  }

  // Call once, after the last add_value().
  void create_sums() {
    typename Sums::sequence_type sums;
    sums.reserve(value_count_);
    for (size_t index = 0; sums.size() < value_count_; ++index) {
      first_ranks_[index] = static_cast<uint16_t>(sums.size());
      for (uint64_t word = words_[index]; word != 0; word &= word - 1)
        sums.emplace_back(static_cast<uint16_t>(index * kWordBits + std::countr_zero(word)), Sum{});
    }
    sums_.adopt_sequence(boost::container::ordered_unique_range, std::move(sums));
  }

  // `value` must have been added.
  Sum& get_sum(uint16_t value) {
    const size_t index = value / kWordBits;
    const uint64_t lower_bits = words_[index] & ((uint64_t{1} << value % kWordBits) - 1);
    // Without a POPCNT instruction in the target, std::popcount() is a library call.
    const int lower_count = lower_bits == 0 ? 0 : std::popcount(lower_bits);
    return sums_.nth(first_ranks_[index] + lower_count)->second;
  }

  Sums take_sums() { return std::move(sums_); }

 private:
  static constexpr size_t kWordBits = 64;
  static constexpr size_t kWordCount = (size_t{UINT16_MAX} + 1) / kWordBits;

  std::array<uint64_t, kWordCount> words_{};
  std::array<uint16_t, kWordCount> first_ranks_{};
  size_t value_count_ = 0;
  Sums sums_;
};

}  // namespace bifrost
