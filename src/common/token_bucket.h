#pragma once

#include <algorithm>

#include "common/clock.h"

namespace bifrost {

// Allows at most burst + rate_per_s * T operations in any T seconds.
class TokenBucket {
 public:
  // Starts full.
  TokenBucket(double burst, TimePoint now) : burst_(burst), tokens_(burst), refill_time_(now) {}
  TokenBucket(double burst, double initial_tokens, TimePoint start_time)
      : burst_(burst), tokens_(initial_tokens), refill_time_(start_time) {}

  bool take_token(double rate_per_s, TimePoint now) { return take_tokens(1, rate_per_s, now); }
  // Takes all of them or none.
  bool take_tokens(double count, double rate_per_s, TimePoint now) {
    tokens_ = std::min(burst_, tokens_ + rate_per_s * to_seconds(now - refill_time_));
    refill_time_ = now;
    if (tokens_ < count) return false;
    tokens_ -= count;
    return true;
  }

 private:
  double burst_;
  double tokens_;
  TimePoint refill_time_;
};

}  // namespace bifrost
