// Operators' approvals and revocations in the member's registers, grouped by requester, link and
// destination. A request's time is that of its version, in milliseconds, and the request conflicts
// with a later opposite decision in its group.
//
// Each decision has its own key in the group, because an approval of one incident or filter must
// not replace that of another, nor lift another incident's revocation. DecisionTable combines them.
#pragma once

#include <functional>
#include <vector>

#include "common/register_store.h"
#include "lease/decision_table.h"

namespace bifrost {

class DecisionRegisters {
 public:
  // `on_decision` sees each stored, local and replicated decision, and adds it to `table`. The
  // registers of decisions that `table` has evicted are deleted.
  DecisionRegisters(RegisterStore& store, const DecisionTable& table,
                    std::function<void(wire::Decision decision)> on_decision);

  // Returns the time of a request with `version`, or without one, a time after every known
  // decision.
  uint64_t get_request_time(std::optional<Version> version);

  // These fail with kConflict if a decision after `request_time` has superseded the request.
  Result<> check_revocation(const wire::LeaseStatus& lease, uint64_t request_time) const;
  Result<> check_revocation_of_all(uint64_t request_time) const;
  // Present if a revocation of all leases with `request_time` is complete: the leases that it
  // ended.
  std::optional<std::vector<wire::LeaseStatus>> find_revocation_of_all(uint64_t request_time) const;

  bool contains(const wire::Decision& decision) const;
  // Adds those of `decisions` that are new. `on_done` gets the outcome for all of them.
  void write_decisions(const std::vector<wire::Decision>& decisions, uint64_t request_time,
                       bool completes_revocation_of_all, std::function<void(WriteOutcome)> on_done);
  // For a decision in an audit record or at an enforcer, which an earlier release may have made.
  void import_decision(const wire::Decision& decision);

 private:
  // Returns the decisions with a request time of at least `min_request_time`.
  std::vector<wire::Decision> list_decisions(const std::string& key_prefix,
                                             uint64_t min_request_time) const;
  void delete_evicted_decisions();

  RegisterStore& store_;
  const DecisionTable& table_;
  size_t new_decision_count_ = 0;  // Since the latest deletion.
};

}  // namespace bifrost
