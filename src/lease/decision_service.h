// Operators' approvals and revocations at one manager replica.
//
// Decisions are ordered by the versions of their requests. An approval that has a condition, or
// that could not consult the enforcers, instead sorts directly after the revocation that it lifts.
// Every node then lets a revocation that this replica had not seen win over it.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/event_log.h"
#include "common/event_loop.h"
#include "common/record_time.h"
#include "lease/decision_log.h"
#include "lease/decision_registers.h"
#include "lease/decision_table.h"
#include "lease/policy.h"

namespace bifrost {

class EnforcerPool;
class LeaseAudit;
class MergeIndex;

struct DecisionOutcome {
  std::vector<wire::LeaseStatus> leases;  // The affected leases, after the decision.
  int copy_count = 0;                     // Replicas that hold the decision durably.
  bool is_stored_by_enforcer = false;
  // False if an enforcer or a data plane has not confirmed yet. It applies the decision when it
  // becomes reachable.
  bool is_applied = true;
  // Present if the decision is not confirmed, so that one failed node could still undo it.
  std::optional<std::string> storage_error;
};

struct ApprovalCondition {
  std::optional<wire::LeaseState> state;  // A lease that has a rule now satisfies any.
  std::optional<uint64_t> revocation_id;  // Of the lease's latest revocation.
};

class DecisionService {
 public:
  // Runs exactly once, possibly during the call. An unknown lease is kNotFound. A decision takes
  // effect at once. It is kConflict if an opposite one was requested after its `version`. Without
  // a `version`, it follows every known decision.
  using Callback = std::function<void(Result<DecisionOutcome> outcome)>;

  // Returns the policy mode of a lease that has no rule yet.
  using ModeSelector = std::function<wire::PolicyMode(const Lease& lease)>;

  // Construct before the loop runs.
  DecisionService(EventLoop& loop, EventLog& event_log, RegisterStore& registers,
                  EnforcerPool& enforcers, const LeaseAudit& audit, const MergeIndex& merges,
                  const Policy& policy, std::function<size_t()> get_replica_count,
                  std::function<Result<>()> check_membership, ModeSelector select_mode);

  // Approving a revoked lease lifts the revocation. A lease in dry run is kInvalidArgument. Fails
  // with kConflict unless `condition` holds. If the revocation may have followed an approval,
  // the request could be a repetition of that approval, and `condition` must name the revocation.
  void approve_lease(const std::string& lease_id, const ApprovalCondition& condition,
                     const std::string& actor, const Callback& on_done,
                     std::optional<Version> version = {});
  void revoke_lease(const std::string& lease_id, const std::string& actor, const Callback& on_done,
                    std::optional<Version> version = {});
  // Is kUnavailable, after revoking the known leases, if an enforcer may hold others.
  void revoke_all_leases(const std::string& actor, const Callback& on_done,
                         std::optional<Version> version = {});

  // Adds each lease's revocation_id unless its incident is closed, and explains a lifted
  // revocation.
  void describe_revocations(std::vector<wire::LeaseStatus>& leases) const;
  // Asks the enforcers for the state of `leases` once their data planes have caught up.
  void inspect_leases(const std::vector<wire::LeaseStatus>& leases,
                      std::function<void(DecisionOutcome)> on_done);
  // For a decision that an enforcer has passed on; see DecisionLog.
  void expect_decision(const wire::Decision& decision, bool is_new);
  const std::set<EventId>& get_redundant_copies() const { return log_.get_redundant_copies(); }

 private:
  struct Command {
    wire::LeaseAction action{};
    std::vector<wire::LeaseStatus> leases;
    std::string actor;
    uint64_t request_time = 0;
    uint64_t decision_time = request_time;
    bool completes_revocation_of_all = false;
  };

  std::optional<wire::LeaseStatus> find_lease(const std::string& lease_id, bool is_refreshed) const;
  std::vector<wire::LeaseStatus> list_unaudited_leases() const;
  std::vector<wire::LeaseStatus> list_revocable_leases() const;
  Result<> check_approval(const Lease& lease, wire::LeaseState state,
                          const ApprovalCondition& condition) const;
  void record_revocation(const wire::LeaseStatus& status, const std::string& actor,
                         const Callback& on_done, std::optional<Version> version);
  uint64_t create_conditional_approval_time(const wire::LeaseStatus& status) const;
  void record_decision(Command command, const Callback& on_done);
  void store_decision(const Command& command, wire::Event event,
                      std::function<void(WriteOutcome, Result<int> copy_count)> on_done);
  std::optional<std::string> find_storage_error(const DecisionOutcome& outcome, WriteOutcome write,
                                                const Result<int>& copy_count) const;
  void apply_decision(wire::Decision decision);
  void set_hold(wire::Decision& decision) const;
  static std::vector<wire::Decision> list_decisions(const wire::Event& event);

  EventLoop& loop_;
  EventLog& event_log_;
  EnforcerPool& enforcers_;
  const LeaseAudit& audit_;
  const MergeIndex& merges_;
  const Policy& policy_;
  std::function<size_t()> get_replica_count_;
  std::function<Result<>()> check_membership_;
  ModeSelector select_mode_;
  DecisionLog log_;
  DecisionRegisters registers_;
};

// Replaces each status with the one that `verdict` ends it with, and keeps its drop count.
void set_final_state(std::vector<wire::LeaseStatus>& leases, LeaseVerdict verdict);
wire::Event make_lease_event(wire::LeaseAction action, const std::vector<wire::LeaseStatus>& leases,
                             const std::string& actor);
// "accepted", "revoked_all" and so on.
std::string get_action_name(wire::LeaseAction action);

}  // namespace bifrost
