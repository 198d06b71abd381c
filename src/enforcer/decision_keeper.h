// The enforcer's disk is a vote beside those of the manager replicas. The keeper stores the
// decisions, passes them on to the managers, and tracks whether it may lack a revocation.
//
// A revocation is acknowledged once this enforcer has applied it or two managers have stored it. So
// the decisions are complete after a manager that has caught up has sent its own, or once this
// enforcer's file and one manager's disk are combined.
#pragma once

#include <functional>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"
#include "lease/lease_table.h"

namespace bifrost {

class DecisionKeeper {
 public:
  using StoreCallback = std::function<void(bool is_stored)>;
  // Replaces the stored decisions. `on_done` runs on the loop, after the call.
  using StoreFunction = std::function<void(const wire::StoredDecisions&, StoreCallback on_done)>;

  DecisionKeeper(const Clock& clock, Asn local_asn, LeaseTable& table)
      : clock_(clock), local_asn_(local_asn), table_(table) {}

  // `stored` is absent if the file is missing or corrupt.
  void attach_storage(const std::optional<wire::StoredDecisions>& stored, StoreFunction store);

  // Applies the decisions of `request`. Returns the new ones that the managers need.
  std::vector<wire::Decision> apply_request(const wire::EnforcerRequest& request);
  // The operators' decisions and the local member's closed incidents.
  std::vector<wire::Decision> list_shared_decisions() const;
  bool is_complete() const { return is_complete_; }
  // Until the first lease there is nothing to revoke, so a manager's empty disk proves no loss.
  void record_lease();
  // `on_done` runs when every decision so far is durable or the write has failed, possibly during
  // the call.
  void confirm_storage(StoreCallback on_done);

 private:
  bool is_shared(const wire::Decision& decision) const;
  void start_write();

  const Clock& clock_;
  Asn local_asn_;
  LeaseTable& table_;
  StoreFunction store_;
  bool is_complete_ = false;
  bool has_complete_file_ = false;
  bool has_granted_lease_ = false;
  bool is_dirty_ = false;
  bool is_writing_ = false;
  std::vector<StoreCallback> callbacks_;  // Wait for the end of the next write.
};

}  // namespace bifrost
