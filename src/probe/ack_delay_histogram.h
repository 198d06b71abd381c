// Counts completed handshakes by the delay between the server's answer and the client's ACK.
#pragma once

#include <algorithm>
#include <array>
#include <numeric>

#include "common/clock.h"

namespace bifrost {

class AckDelayHistogram {
 public:
  static constexpr Duration kMaxDelay = 9s;
  static constexpr uint8_t kNoBin = UINT8_MAX;

  // Returns kNoBin for kMaxDelay or more.
  static uint8_t get_bin(Duration delay) {
    return delay < kMaxDelay ? uint8_t(std::max<Duration>(delay, 0s) / kBinWidth) : kNoBin;
  }

  void add_delay(uint8_t bin) {
    if (bin != kNoBin) ++counts_[bin];
  }
  void halve_counts() {
    for (uint32_t& count : counts_) count /= 2;
  }
  uint32_t get_total_count() const { return std::reduce(counts_.begin(), counts_.end()); }
  // Returns a delay that covers `fraction` of the handshakes, or 0 without any.
  Duration compute_quantile(double fraction) const {
    const double min_sum = get_total_count() * fraction;
    int bin_count = 0;
    for (uint32_t sum = 0; sum < min_sum;) sum += counts_[bin_count++];
    return bin_count * kBinWidth;
  }

 private:
  static constexpr Duration kBinWidth = 50ms;

  std::array<uint32_t, kMaxDelay / kBinWidth> counts_{};
};

}  // namespace bifrost
