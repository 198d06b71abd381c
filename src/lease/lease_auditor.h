// Decides which replica records a lease's grant and end, and with which drop count. The replica
// that answers an order records its outcome. The one that an enforcer names as its auditor records
// what no order accompanies: rule changes, ends, and grants whose command got no answer.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/event_log.h"
#include "common/event_loop.h"
#include "lease/enforcer_pool.h"
#include "lease/lease_audit.h"

namespace bifrost {

class LeaseAuditor {
 public:
  LeaseAuditor(EventLoop& loop, const EventLog& event_log, LeaseAudit& audit,
               EnforcerPool& enforcers);

  // For each status that an enforcer reports.
  void handle_lease_change(const wire::LeaseStatus& status, bool is_auditor);
  // For the answer to an ordered limit.
  void record_outcome(const wire::LeaseStatus& status, const std::vector<std::string>& merged_ids);
  // For a grant whose command failed at this replica, and which may take effect all the same.
  void handle_unanswered_grant() { unanswered_grant_time_ = loop_.now(); }
  void audit_previous_lease_end(const Lease& lease, uint64_t drop_count);
  void audit_grant_before_end(const wire::LeaseStatus& status);

  bool has_grant_record(const std::string& lease_id) const;
  void add_final_drop_count(wire::LeaseStatus& status) const;

 private:
  struct UnrecordedGrant {
    wire::LeaseStatus status;
    Timer audit_timer;
  };

  void audit_rule_change(const wire::LeaseStatus& status);
  void audit_lease_end(wire::LeaseStatus status);
  bool may_audit_grants() const;
  void expect_grant_record(const wire::LeaseStatus& status);
  void audit_grant(const std::string& lease_id);
  void audit_unanswered_grants();
  std::optional<wire::LeaseStatus> find_undercounted_end(const std::string& lease_id) const;
  std::vector<wire::LeaseStatus> list_undercounted_ends() const;
  void audit_lost_leases();

  EventLoop& loop_;
  const EventLog& event_log_;
  LeaseAudit& audit_;
  EnforcerPool& enforcers_;
  Timer audit_timer_;
  std::map<std::string, UnrecordedGrant> unrecorded_grants_;  // By lease id.
  std::optional<TimePoint> unanswered_grant_time_;  // Of this replica's latest failed command.
  // Final statuses that another replica should record, by lease id, until it has.
  std::map<std::string, wire::LeaseStatus> unaudited_ends_;
};

}  // namespace bifrost
