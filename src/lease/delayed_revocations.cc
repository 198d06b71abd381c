#include "lease/delayed_revocations.h"

#include "common/protocol_limits.h"
#include "lease/decision_service.h"

namespace bifrost {

void DelayedRevocations::apply_event(const wire::Event& event) {
  const wire::LeaseEvent& change = event.lease();
  if (change.action() < wire::LEASE_ACTION_APPROVED ||
      local_decision_times_.erase(event.decision_time()) > 0) {
    return;
  }
  // An approval has one lease, and a revocation of all leases may have none.
  record_decision(change.action(), change.leases().empty() ? wire::LeaseStatus() : change.leases(0),
                  get_record_unix_ms(event));
}

void DelayedRevocations::apply_decision(const wire::Decision& decision) {
  if (local_decision_times_.contains(decision.logical_time())) return;
  record_decision(decision.action(), decision.lease(), decision.unix_ms());
}

void DelayedRevocations::record_decision(wire::LeaseAction action, const wire::LeaseStatus& lease,
                                         int64_t unix_ms) {
  if (action != wire::LEASE_ACTION_APPROVED && action != wire::LEASE_ACTION_REVOKED_ALL) return;
  const int64_t now_ms = to_unix_ms(clock_.wall_now());
  const TimePoint time =
      clock_.now() - 1ms * (now_ms - std::clamp(unix_ms, now_ms - UINT32_MAX, now_ms));
  latest_decision_time_ = std::max(latest_decision_time_, time);
  if (action == wire::LEASE_ACTION_APPROVED) record_approval(lease, time);
}

void DelayedRevocations::record_approval(const wire::LeaseStatus& lease, TimePoint time) {
  latest_decision_time_ = std::max(latest_decision_time_, time);
  const auto entry =
      approval_times_.try_emplace({lease.requester_asn(), lease.limit().link()}, time).first;
  entry->second = std::max(entry->second, time);
}

Result<> DelayedRevocations::check_revocation(const wire::LeaseStatus* lease,
                                              std::optional<TimePoint> arrival_time) const {
  if (!arrival_time || clock_.now() - *arrival_time <= kMaxClockSkew) return {};
  TimePoint decision_time = latest_decision_time_;
  if (lease != nullptr) {
    const auto approval = approval_times_.find({lease->requester_asn(), lease->limit().link()});
    if (approval == approval_times_.end()) return {};
    decision_time = approval->second;
  }
  if (decision_time <= *arrival_time) return {};
  return make_error(ErrorCode::kConflict,
                    "an operator made a later decision while this revocation "
                    "waited for {:.0f} s; send it again if it still applies",
                    to_seconds(clock_.now() - *arrival_time));
}

}  // namespace bifrost
