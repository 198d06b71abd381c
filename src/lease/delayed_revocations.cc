#include "lease/delayed_revocations.h"

#include "common/protocol_limits.h"
#include "lease/decision_service.h"

namespace bifrost {

void DelayedRevocations::apply_event(const wire::Event& event) {
  const wire::LeaseAction action = event.lease().action();
  if (action < wire::LEASE_ACTION_APPROVED ||
      local_decision_times_.erase(event.decision_time()) > 0 ||
      (action != wire::LEASE_ACTION_APPROVED && action != wire::LEASE_ACTION_REVOKED_ALL)) {
    return;
  }
  const Duration age = clock_.wall_now() - from_unix_ms(get_record_unix_ms(event));
  const TimePoint time = clock_.now() - std::max<Duration>(age, 0s);
  latest_decision_time_ = std::max(latest_decision_time_, time);
  if (action != wire::LEASE_ACTION_APPROVED) return;
  for (const wire::LeaseStatus& lease : event.lease().leases()) {
    const auto entry =
        approval_times_.try_emplace({lease.requester_asn(), lease.limit().link()}, time).first;
    entry->second = std::max(entry->second, time);
  }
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
                    "an operator made a later decision at another replica while this revocation "
                    "waited for {:.0f} s; send it again if it still applies",
                    to_seconds(clock_.now() - *arrival_time));
}

}  // namespace bifrost
