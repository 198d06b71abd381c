// The enforcer's disk is a vote beside those of the manager replicas. The keeper stores the
// decisions, passes them on to the managers, and tracks whether it may lack a revocation.
//
// A revocation is acknowledged once this enforcer or every manager has stored it. So the decisions
// are complete once every manager's are combined, or this enforcer's file and one manager's disk.
// Snapshots of those two disks look intact, so the requester is a further witness: if it names a
// revocation that is missing, its decisions are complete only with every manager's.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "common/event_loop.h"
#include "common/identifiers.h"
#include "enforcer/store_function.h"
#include "lease/lease_table.h"

namespace bifrost {

class DecisionKeeper {
 public:
  using StoreFunction = bifrost::StoreFunction<wire::StoredDecisions>;

  DecisionKeeper(EventLoop& loop, Asn local_asn, LeaseTable& table,
                 std::function<void()> on_write_state_change)
      : loop_(loop),
        local_asn_(local_asn),
        table_(table),
        on_write_state_change_(std::move(on_write_state_change)) {}

  // `stored` is absent if the file is missing or corrupt.
  void attach_storage(const std::optional<wire::StoredDecisions>& stored, StoreFunction store);

  // Applies the decisions of `request`. Returns the new ones that the managers need. A request
  // that `may_be_delayed` can predate a revocation, so its history completes nothing.
  std::vector<wire::Decision> apply_request(const std::string& manager_name,
                                            const wire::EnforcerRequest& request,
                                            bool may_be_delayed);
  // No manager is connected, so they may acknowledge a revocation without this enforcer.
  void handle_isolation();
  // The operators' decisions and the local member's closed incidents.
  std::vector<wire::Decision> list_shared_decisions() const;
  bool has_last_write_failed() const { return has_last_write_failed_; }
  bool is_complete() const { return is_complete_; }
  bool is_complete(Asn requester) const {
    return is_complete_ && !requesters_with_missing_revocation_.contains(requester);
  }
  // `revocation_id` is that of an order of `requester`; see wire::Order.
  void check_reported_revocation(Asn requester, uint64_t revocation_id);
  // Until the first lease there is nothing to revoke, so a manager's empty disk proves no loss.
  void record_lease();
  // No manager can supply a revocation that a restore of all nodes has lost. If the requester of
  // `grant` reports such a one, the result needs an approval that is later than it.
  LeaseGrant restrict_grant(LeaseGrant grant) const;
  // `on_done` runs when every decision so far is durable or the write has failed, possibly during
  // the call.
  void confirm_storage(StoreCallback on_done);

 private:
  bool is_shared(const wire::Decision& decision) const;
  // Returns true if the file must be written.
  bool record_history(const std::string& manager_name, const wire::EnforcerRequest& request);
  void record_unstored_decisions(const wire::EnforcerRequest& request);
  void start_write();
  wire::StoredDecisions encode_all_decisions() const;

  EventLoop& loop_;
  Asn local_asn_;
  LeaseTable& table_;
  std::function<void()> on_write_state_change_;
  StoreFunction store_;
  std::set<std::string> reported_managers_;
  std::set<Asn> requesters_with_missing_revocation_;
  bool has_all_histories_ = false;
  bool is_complete_ = false;
  bool has_complete_file_ = false;
  bool has_granted_lease_ = false;
  bool is_dirty_ = false;
  // Closes are frequent and have no relative times, so they are appended to the file.
  wire::StoredDecisions unstored_closes_;
  size_t appended_close_count_ = 0;
  bool needs_replacement_ = true;
  bool is_writing_ = false;
  bool has_last_write_failed_ = false;
  std::vector<StoreCallback> callbacks_;  // Wait for the end of the next write.
  Timer retry_timer_;
};

}  // namespace bifrost
