#include "api/scope_limiter.h"

namespace bifrost {

Result<> ScopeLimiter::admit_request(const AccessScope& scope, bool is_change, TimePoint now) {
  constexpr Duration kRefillDuration = from_seconds(kChangeBurst / kChangesPerSecond);
  if (!budgets_.contains(scope.prefixes)) {
    std::erase_if(budgets_, [&](const auto& element) {
      return now - element.second.request_time > kRefillDuration;
    });
    budgets_.emplace(scope.prefixes, Budget{{kReadBurst, now}, {kChangeBurst, now}});
  }
  Budget& budget = budgets_.at(scope.prefixes);
  budget.request_time = now;
  const double rate = is_change ? kChangesPerSecond : kReadsPerSecond;
  if (!(is_change ? budget.changes : budget.reads).take_token(rate, now)) {
    return make_error(ErrorCode::kBusy, "this token's prefixes are limited to {} {} per second",
                      rate, is_change ? "change" : "reads");
  }
  if (is_change || total_reads_.take_token(kTotalReadsPerSecond, now)) return {};
  return make_error(ErrorCode::kBusy, "the manager is overloaded");
}

Result<> ScanLimiter::begin_scan(const AccessScope& scope) {
  if (scopes_.size() < kMaxScanCount && scopes_.insert(scope.prefixes).second) return {};
  return make_error(ErrorCode::kBusy, "the event log is being read for {} scopes", scopes_.size());
}

}  // namespace bifrost
