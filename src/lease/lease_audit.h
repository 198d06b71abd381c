// Writes a lease's audit records to the event log: one for each change of outcome, none for a
// renewal or a repeated refusal. A failed write is repeated. If a crash loses the record of a
// grant, the next renewal writes it.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/event_log.h"
#include "common/log_throttle.h"
#include "common/token_bucket.h"
#include "lease/lease.h"

namespace bifrost {

class LeaseAudit {
 public:
  LeaseAudit(const Clock& clock, EventLog& event_log);

  void record_outcome(const wire::LeaseStatus& status);

  // Returns the lease's last recorded status, or null.
  const wire::LeaseStatus* find_status(const std::string& lease_id) const;
  // Returns the leases that are recorded as live.
  std::vector<wire::LeaseStatus> list_live_leases() const;
  // Returns the leases that expired or were lost so recently that a rule or an order may still
  // bring them back.
  std::vector<wire::LeaseStatus> list_recently_expired_leases() const;
  // Newest first.
  std::vector<wire::LeaseStatus> list_ended_leases(size_t max_count) const;

 private:
  using Version = std::pair<uint64_t, uint64_t>;  // Logical time and writer id.
  struct Record {
    Version version;
    wire::LeaseStatus status;
    int64_t unix_ms = 0;
  };

  void apply_event(const wire::Event& event);
  void store_record(Version version, const wire::LeaseStatus& status, int64_t unix_ms);

  const Clock& clock_;
  EventLog& event_log_;
  std::map<std::string, Record> records_;
  std::set<std::pair<Version, std::string>> record_order_;
  std::set<std::string> live_lease_ids_;
  std::map<Asn, TokenBucket> refusal_budgets_;
  LogThrottle log_throttle_{1min};
};

}  // namespace bifrost
