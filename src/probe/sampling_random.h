// Random numbers for choosing packets. Seeded from the event loop, so that simulations repeat.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <random>
#include <span>

namespace bifrost {

[[gnu::always_inline]] inline uint64_t fold_product(uint64_t left, uint64_t right) {
  const __uint128_t product = __uint128_t{left} * right;
  return uint64_t(product >> 64) ^ uint64_t(product);
}

class SamplingRandom {
 public:
  explicit SamplingRandom(uint64_t seed) : engine_(seed) {}

  // Uniform in (0, 1).
  double generate_fraction() { return (double(engine_() >> 32) + 0.5) * 0x1p-32; }

  // The size of `bytes` is a multiple of 8. The words mix a counter as wyrand does, so unlike the
  // engine's outputs they do not wait for each other.
  void fill_bytes(std::span<uint8_t> bytes) {
    uint64_t counter = engine_();
#pragma GCC unroll 4
    for (size_t offset = 0; offset < bytes.size(); offset += sizeof(counter)) {
      counter += 0xa0761d6478bd642f;
      const uint64_t word = fold_product(counter, counter ^ 0xe7037ed1a0b428db);
      std::memcpy(&bytes[offset], &word, sizeof(word));
    }
  }

  // The number of packets to skip so that each is chosen independently with `probability`.
  uint32_t generate_skip_count(double probability) {
    if (probability >= 1) return 0;
    const float count = std::log(float(generate_fraction())) / std::log1p(float(-probability));
    return uint32_t(std::min(count, 1e9F));
  }

 private:
  // Knuth's MMIX parameters. Only the upper half of each output is used.
  std::linear_congruential_engine<uint64_t, 6364136223846793005U, 1442695040888963407U, 0> engine_;
};

}  // namespace bifrost
