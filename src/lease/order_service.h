// The ingress member's side of an order. A requester is not trusted: the service checks each limit
// against the roster, the member's links, its policy and its own probes' evidence, and only then
// passes it to the link's enforcer. The enforcers hold the leases, so any replica can renew, list,
// approve or revoke any of them.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/event_log.h"
#include "common/event_loop.h"
#include "common/transport.h"
#include "lease/enforcer_view.h"
#include "lease/policy.h"
#include "roster/roster.h"
#include "trace/probe_client.h"
#include "trace/request_handler.h"

namespace bifrost {

class DecisionLog;
class EnforcerPool;
class EvidenceChecker;
class LeaseAudit;
struct Lease;

struct DecisionOutcome {
  std::vector<wire::LeaseStatus> leases;  // The affected leases, after the decision.
  int copy_count = 0;                     // Replicas that hold the decision durably.
  bool is_stored_by_enforcer = false;
  // False if an enforcer or a data plane has not confirmed yet. It applies the decision when it
  // becomes reachable.
  bool is_applied = true;
};

class OrderService {
 public:
  // Runs exactly once, possibly during the call. An unknown lease is kNotFound. A decision takes
  // effect at once. It is kUnavailable if one failed node could still undo it.
  using DecisionCallback = std::function<void(Result<DecisionOutcome> outcome)>;

  // The enforcers are those that probes.get_links() names. Construct before the loop runs.
  OrderService(EventLoop& loop, Transport& transport, EventLog& event_log, RosterHolder& roster,
               ProbeClient& probes, Policy policy);
  ~OrderService();

  void handle_order(const IncomingRequest& request, ReplyFunction reply);
  wire::EnforcementReport build_report(Asn origin, const Prefix& watched) const;
  // For the instant `age` ago. Empty when no enforcer is connected.
  std::string create_nonce(Asn requester, Duration age) const;

  // Leases that are pending, active, announced, awaiting approval or in dry run.
  std::vector<wire::LeaseStatus> list_leases() const;
  // The most recently refused, revoked, withdrawn and expired ones.
  std::vector<wire::LeaseStatus> list_ended_leases() const;
  std::vector<EnforcerView> list_enforcers() const;
  // Returns a default view, which has no rule features, if the link has no enforcer.
  EnforcerView get_link_enforcer(const LinkId& link) const;
  // True if this replica or one of its enforcers has received the close of an own incident.
  bool is_closed(const std::string& incident_id) const;

  // Approving a revoked lease lifts the revocation. A lease in dry run is kInvalidArgument. Fails
  // with kConflict if the lease is no longer in `expected_state`, unless it has a rule now.
  void approve_lease(const std::string& lease_id, std::optional<wire::LeaseState> expected_state,
                     const std::string& actor, const DecisionCallback& on_done);
  void revoke_lease(const std::string& lease_id, const std::string& actor,
                    const DecisionCallback& on_done);
  void revoke_all_leases(const std::string& actor, DecisionCallback on_done);

  // For a reload. Ends the leases that `policy` forbids; the rest follow it from their next
  // renewal.
  void set_policy(Policy policy);

 private:
  using StatusCallback = std::function<void(wire::LeaseStatus status)>;

  void process_waiting_orders(TimePoint deadline);
  void process_order(const IncomingRequest& request, ReplyFunction reply);
  void handle_limit(const IncomingRequest& request, const wire::LimitOrder& limit,
                    const Result<Lease>& lease, const StatusCallback& on_done);
  std::vector<Result<Lease>> create_ordered_leases(const IncomingRequest& request) const;
  bool lacks_rule_capacity(const Lease& lease) const;
  void grant_lease(const Lease& lease, wire::LeaseCommand command, StatusCallback on_done);
  void record_outcome(const wire::LeaseStatus& status);
  void withdraw_lease(const IncomingRequest& request, const std::string& lease_id,
                      StatusCallback on_done);
  void close_incident(const IncomingRequest& request, const ReplyFunction& reply);
  wire::Answer build_answer(Asn origin, std::vector<wire::LeaseStatus> leases) const;
  Result<wire::LeaseStatus> find_live_or_revoked_lease(const std::string& lease_id) const;
  void record_decision(wire::LeaseAction action, std::vector<wire::LeaseStatus> leases,
                       const std::string& actor, const DecisionCallback& on_done);
  Result<> check_durability(const DecisionOutcome& outcome, const Result<int>& copy_count) const;
  size_t get_replica_count() const;
  wire::DecisionHistory get_history() const;
  void inspect_leases(const std::vector<wire::LeaseStatus>& leases,
                      std::function<void(DecisionOutcome)> on_done);
  void apply_event(const wire::Event& event);
  std::vector<wire::Decision> list_decisions(const wire::Event& event) const;
  void terminate_forbidden_leases();

  EventLoop& loop_;
  Asn local_asn_;
  EventLog& event_log_;
  RosterHolder& roster_;
  const std::vector<Link>& links_;
  Policy policy_;
  std::unique_ptr<EvidenceChecker> evidence_;
  std::unique_ptr<LeaseAudit> audit_;
  std::unique_ptr<EnforcerPool> enforcers_;
  std::unique_ptr<DecisionLog> decision_log_;
  bool is_replaying_ = true;  // The loop has not run yet.
  bool has_stored_events_ = false;
  Timer replay_timer_;
  // Orders wait for the event log's first catch-up, because it may lack a revocation.
  std::vector<std::pair<IncomingRequest, ReplyFunction>> waiting_orders_;
  Timer catch_up_timer_;
};

// "accepted", "revoked_all" and so on.
std::string get_action_name(wire::LeaseAction action);

}  // namespace bifrost
