// Each incident backs off by itself, so many incidents together still keep an overload alive. A
// round that follows one with lost answers therefore takes a token that all of a manager's
// incidents share. It returns the token unless it is slow and loses answers too.
#pragma once

#include "common/token_bucket.h"

namespace bifrost {

class RoundRetryBudget {
 public:
  static constexpr double kMaxTokenCount = 2;
  static constexpr double kTokensPerSecond = 0.2;

  bool take_token(TimePoint now) { return tokens_.take_token(kTokensPerSecond, now); }
  void return_token(TimePoint now) { tokens_.take_tokens(-1, kTokensPerSecond, now); }

 private:
  TokenBucket tokens_{kMaxTokenCount, TimePoint()};
};

}  // namespace bifrost
