// Where speculative store bypass is disabled, as some hypervisors and sandboxes do, a load waits
// until the addresses of all earlier stores are known. A loop that stores through an index that it
// has just loaded then runs one iteration at a time. If each step is instead done for eight
// iterations before the next step, they share that wait.
#pragma once

#include <cstddef>
#include <cstdint>

namespace bifrost {

inline constexpr size_t kDefaultGroupSize = 8;

template <size_t kSize>
[[gnu::always_inline]] inline void run_step(size_t start, uint64_t (&values)[kSize],
                                            const auto& step) {
#pragma GCC unroll 8
  for (size_t offset = 0; offset < kSize; ++offset) step(start + offset, values[offset]);
}

// Calls each step(index, value) for every index below `count`. `value` is a uint64_t& that carries
// one index's result to its next step. Each step sees the indexes in increasing order.
template <size_t kGroupSize = kDefaultGroupSize>
[[gnu::always_inline]] inline void run_steps_in_groups(size_t count, const auto&... steps) {
  size_t start = 0;
  for (; start + kGroupSize <= count; start += kGroupSize) {
    uint64_t values[kGroupSize];
    (run_step(start, values, steps), ...);
  }
  for (; start < count; ++start) {
    uint64_t value = 0;
    (steps(start, value), ...);
  }
}

}  // namespace bifrost
