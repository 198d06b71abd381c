// Writes a lease's audit records to the event log: one for each change of outcome or large change
// of rate, none for any other renewal or a repeated refusal. A failed write is repeated. If a crash
// loses the record of a grant, the next renewal writes it.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "common/event_log.h"
#include "common/log_throttle.h"
#include "common/token_bucket.h"
#include "lease/lease.h"
#include "lease/prefix_multimap.h"

namespace bifrost {

class LeaseAudit {
 public:
  LeaseAudit(const Clock& clock, EventLog& event_log);

  void record_outcome(const wire::LeaseStatus& status,
                      std::span<const std::string> merged_incident_ids = {});
  // Makes `status` the lease's last one without a write, for a record that is still on its way.
  void expect_record(const wire::LeaseStatus& status);
  // True while `requester` has had more grants recorded than its share of the log allows.
  bool is_over_grant_quota(Asn requester) const;

  // Returns the lease's last recorded status, or null.
  const wire::LeaseStatus* find_status(const std::string& lease_id) const;
  // True if the lease is recorded as live, or as expired within a rule's lifetime. An enforcer's
  // restart may have lost it.
  bool was_recently_live(const std::string& lease_id) const;
  // Returns the leases that are recorded as live.
  std::vector<wire::LeaseStatus> list_live_leases() const;
  // Returns the leases that ended in `state` so recently that their rule or an order may still
  // exist.
  std::vector<wire::LeaseStatus> list_recently_ended_leases(wire::LeaseState state) const;
  std::vector<wire::LeaseStatus> list_revoked_leases(Asn requester,
                                                     const std::string& incident_id) const;
  // Returns the incident's ended leases whose rules dropped packets.
  std::vector<wire::LeaseStatus> list_counted_ends(Asn requester,
                                                   const std::string& incident_id) const;
  // Returns the leases of `requester` within `watched` that expired within the retention window.
  std::vector<wire::LeaseStatus> list_expired_leases(Asn requester, const Prefix& watched) const;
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
  // Enters the lease's record in the indexes, or removes it.
  void set_indexed(const Record& record, bool is_indexed);
  std::vector<wire::LeaseStatus> list_incident_records(
      const std::set<std::pair<std::string, std::string>>& index, Asn requester,
      const std::string& incident_id) const;
  void store_record(Version version, const wire::LeaseStatus& status, int64_t unix_ms);

  const Clock& clock_;
  EventLog& event_log_;
  std::map<std::string, Record> records_;
  std::set<std::pair<Version, std::string>> record_order_;
  std::set<std::string> live_lease_ids_;
  // These two have incident and lease identifiers.
  std::set<std::pair<std::string, std::string>> revoked_leases_;
  std::set<std::pair<std::string, std::string>> counted_ends_;
  PrefixMultimap<std::string> expired_lease_ids_;
  std::map<Asn, TokenBucket> refusal_budgets_;
  std::map<Asn, TokenBucket> rate_change_budgets_;
  std::map<Asn, TimePoint> quota_refill_times_;  // When each grant quota is full again.
  LogThrottle log_throttle_{1min};
};

}  // namespace bifrost
