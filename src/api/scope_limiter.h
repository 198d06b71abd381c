// Bounds the request rate of scoped tokens, on the HTTP thread and before a body is read. Tokens
// with the same prefixes share a budget, so a customer gains nothing from more accounts. Reads and
// changes have separate budgets, so polling delays no alert.
#pragma once

#include <map>
#include <set>

#include "catalog/access_scope.h"
#include "common/token_bucket.h"

namespace bifrost {

inline constexpr size_t kMaxScopedBodyBytes = 64 << 10;

class ScopeLimiter {
 public:
  static constexpr double kReadBurst = 100;
  static constexpr double kReadsPerSecond = 10;
  static constexpr double kTotalReadsPerSecond = 200;  // Of all scopes, and also their burst.
  static constexpr double kChangeBurst = 60;
  static constexpr double kChangesPerSecond = 1;

  // Fails with kBusy.
  Result<> admit_request(const AccessScope& scope, bool is_change, TimePoint now);

 private:
  struct Budget {
    TokenBucket reads;
    TokenBucket changes;
    TimePoint request_time;
  };

  std::map<std::vector<Prefix>, Budget> budgets_;
  TokenBucket total_reads_{kTotalReadsPerSecond, {}};
};

// A scan of the event log shares a thread with the commits, and each scan in progress delays them
// by one step. A scope therefore gets one at a time. Use it on the manager's loop.
class ScanLimiter {
 public:
  static constexpr size_t kMaxScanCount = 4;  // Of all scopes.

  // Fails with kBusy. After a success, call end_scan().
  Result<> begin_scan(const AccessScope& scope);
  void end_scan(const AccessScope& scope) { scopes_.erase(scope.prefixes); }

 private:
  std::set<std::vector<Prefix>> scopes_;
};

}  // namespace bifrost
