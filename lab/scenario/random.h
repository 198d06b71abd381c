// Seeded randomness for scenarios and synthetic traffic.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <vector>

namespace bifrost::lab {

// SplitMix64. Seeding is free, so each synthetic packet gets its own generator.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

  uint64_t operator()() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  size_t draw_index(size_t count) { return (*this)() % count; }
  double draw_uniform(double min, double max) {
    return min + (max - min) * std::ldexp(static_cast<double>((*this)() >> 11), -53);
  }
  bool draw_chance(double probability) { return draw_uniform(0, 1) < probability; }
  // Returns a rank below `count`. This inverts the continuous form of Zipf's law, so it needs no
  // table.
  size_t draw_zipf(size_t count, double exponent) {
    const double position = draw_uniform(0, 1);
    const double power = 1 - exponent;
    const double end = static_cast<double>(count) + 1;
    const double value = std::abs(power) < 1e-6
                             ? std::pow(end, position)
                             : std::pow(1 + position * (std::pow(end, power) - 1), 1 / power);
    return std::clamp<size_t>(static_cast<size_t>(value), 1, count) - 1;
  }
  // Returns seconds, rounded to milliseconds.
  double draw_time(double min_s, double max_s) {
    return std::round(draw_uniform(min_s, max_s) * 1000) / 1000;
  }
  template <typename Range>
  const auto& draw_element(const Range& range) {
    return range[draw_index(range.size())];
  }
  // Repeating a value in `choices` raises its probability.
  template <typename Value>
  Value draw_choice(std::initializer_list<Value> choices) {
    return std::data(choices)[draw_index(choices.size())];
  }

 private:
  uint64_t state_;
};

// Returns the seed of an independent stream for each `index`.
inline uint64_t derive_seed(uint64_t seed, uint64_t index) {
  return Random(Random(seed)() + index)();
}

// Returns `count` descending shares that sum to 1.
inline std::vector<double> compute_zipf_shares(size_t count, double exponent) {
  std::vector<double> shares(count);
  double sum = 0;
  for (size_t rank = 0; rank < count; ++rank) sum += shares[rank] = std::pow(rank + 1, -exponent);
  for (double& share : shares) share /= sum;
  return shares;
}

}  // namespace bifrost::lab
