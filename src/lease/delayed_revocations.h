// A revocation can wait in the socket of a paused replica while the operator repeats it at another.
// It must not take effect again, on a lease that was granted or approved since.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "common/clock.h"
#include "common/event_log.h"

namespace bifrost {

class DelayedRevocations {
 public:
  explicit DelayedRevocations(const Clock& clock) : clock_(clock) {}

  // The local replica's decisions are dated by their processing, and may have waited even longer.
  void ignore_decision(uint64_t decision_time) { local_decision_times_.insert(decision_time); }
  // For an approval that was requested at `time`. A local one can overtake a revocation.
  void record_approval(const wire::LeaseStatus& lease, TimePoint time);
  void apply_event(const wire::Event& event);
  // For a decision that an enforcer has reported.
  void apply_decision(const wire::Decision& decision);

  // Fails with kConflict if a later decision superseded the request while it waited. `lease` is
  // null for a revocation of all leases.
  Result<> check_revocation(const wire::LeaseStatus* lease,
                            std::optional<TimePoint> arrival_time) const;

 private:
  void record_decision(wire::LeaseAction action, const wire::LeaseStatus& lease, int64_t unix_ms);

  const Clock& clock_;
  std::set<uint64_t> local_decision_times_;
  std::map<std::pair<uint32_t, std::string>, TimePoint> approval_times_;  // By requester and link.
  TimePoint latest_decision_time_ = TimePoint::min();  // Of an approval or a revocation of all.
};

}  // namespace bifrost
