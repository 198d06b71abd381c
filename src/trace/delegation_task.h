// Gets one outcome for each member of a set, by splitting the set among neighbors along one route
// tree. A relay runs one task per delegation, and the origin one for each tree that it computes.
//
// A neighbor's manager that disconnects, rejects the delegation or falls silent is replaced by
// another replica. A silent one is hedged: it may still answer. For an order or a first round, a
// ping detects the silence within one or two round trips. A task never changes a route. It
// reports the failed hop, and the origin reroutes, because retries at every level would multiply
// with the depth of the tree.
#pragma once

#include <map>
#include <set>

#include "trace/delegation_context.h"
#include "trace/member_outcome.h"
#include "trace/validation.h"

namespace bifrost {

// Returns the part of a delegation that is the same for every neighbor.
wire::Envelope make_delegation(wire::Signed message, TimeEstimate reference);

inline bool follows_matches(const VerifiedRequest& request) {
  return request.request->query().recursion() == wire::RECURSION_FOLLOW_MATCHES;
}

// True if limits wait for the arrival of `request`.
inline bool carries_first_limits(const VerifiedRequest& request) {
  return request.priority == wire::PRIORITY_FIRST_ROUND &&
         request.request->query().has_limit_request() && !follows_matches(request);
}

// No limit waits for such a survey. Its delegations and replies leave at multiples of
// kProgressInterval, so that all concurrent surveys share one write and one wakeup per member.
inline bool is_deferred_survey(const VerifiedRequest& request) {
  return request.request->query().is_survey() && request.priority == wire::PRIORITY_LATER_ROUND;
}

// A trace's origin slows down when a member's capacity for traces is full. A manager that lacks CPU
// time may be the only one, so its refusal is retried like that of any other request.
inline bool is_final_refusal(const VerifiedRequest& request, const MemberFailure& failure) {
  return request.priority == wire::PRIORITY_TRACE && failure.reason == wire::FAILURE_REASON_BUSY &&
         !shows_overload(failure);
}

class DelegationTask {
 public:
  // None may destroy a task.
  struct Callbacks {
    // Returns an error to discard the answer, which then counts as a failure.
    std::function<Result<>(wire::Signed& answer)> on_answer;
    std::function<void(MemberFailure failure)> on_failure;
    // `hop` is an edge of the roster's graph. The members behind it may still answer.
    std::function<void(Hop hop)> on_failed_hop;
    // Optional. Gets the expected answers of a reply before `on_answer` gets any of them, and an
    // empty span afterward.
    std::function<void(std::span<const wire::Signed* const> answers)> on_answer_batch;
  };

  // `request` and `envelope`, which is from make_delegation(), outlive the task. Tasks may share
  // `envelope`, so that the signed request is not copied.
  DelegationTask(DelegationContext& context, const VerifiedRequest& request,
                 wire::Envelope& envelope, RouteTree routes, uint32_t replica_offset,
                 Callbacks callbacks);
  DelegationTask(const DelegationTask&) = delete;
  DelegationTask& operator=(const DelegationTask&) = delete;
  ~DelegationTask();

  // `targets` are distinct and exclude the local member. Callbacks may run during this call.
  // The owner destroys the task at the request's deadline.
  void start(const std::vector<Asn>& targets);
  // No callback reports an outcome for `asn` after this call.
  void cancel_target(Asn asn) { branch_counts_.erase(asn); }

  // With RECURSION_FOLLOW_MATCHES, delegation waits for this call. Otherwise it has no effect.
  void follow_matches(const MemberOutcome& local_outcome);

  // Both ignore a delegation that was not sent to `peer`.
  void handle_reply(const NodeId& peer, wire::DelegationReply& reply);
  void handle_disconnection(const NodeId& peer, uint64_t delegation_id);

 private:
  struct Branch {
    NodeId peer;
    std::set<NodeId> tried_peers;  // `peer` and the replicas that it replaces.
    std::set<Asn> pending;
    // For an urgent request. Any reply from `peer` to this delegation resets both, unless the
    // request carries first limits.
    std::optional<TimePoint> ping_time;       // When to send a ping.
    std::optional<TimePoint> fast_check_end;  // Until when to check it at short intervals.
    bool is_hedged = false;
    std::set<Asn> failed_next_hops;  // The neighbors that `peer` cannot reach.
  };

  bool send_to_member(Asn neighbor, const std::vector<Asn>& targets,
                      std::set<NodeId> tried_peers = {});
  std::optional<uint64_t> send_to_peer(const NodeId& peer, const std::vector<Asn>& targets);
  void send_one_way(const Member& neighbor, const std::vector<Asn>& targets);
  uint64_t prepare_delegation(const PeerStatus& status, const std::vector<Asn>& targets);
  void prepare_ping(Branch& branch) const;
  void send_ping(const NodeId& peer);
  void send_due_ping(Branch& branch);
  bool is_available(Asn neighbor, const std::set<NodeId>& excluded = {}) const;
  void report_failed_hop(Asn neighbor);
  std::set<Asn> forward_failed_hops(Asn neighbor, const wire::DelegationReply& reply);
  void handle_outcomes(Branch& branch, wire::DelegationReply& reply);
  bool release_target(Branch& branch, Asn asn);
  bool is_unassigned(Asn asn) const;
  void fail_if_unassigned(MemberFailure failure);
  bool can_retry_after(const MemberFailure& failure);
  void fail_branch(uint64_t delegation_id, const MemberFailure& cause);
  void exclude_overloaded_replicas(Asn neighbor, std::set<NodeId>& excluded) const;
  void erase_branch(uint64_t delegation_id);
  Duration get_check_interval() const;
  void schedule_check();
  void check_branches();
  void hedge_branch(Branch& branch);

  DelegationContext& context_;
  std::shared_ptr<const RoutingGraph> graph_;
  const VerifiedRequest& request_;
  wire::Envelope& envelope_;
  RouteTree routes_;
  uint32_t replica_offset_;
  Callbacks callbacks_;
  Duration max_silence_;
  std::map<Asn, int> branch_counts_;  // For each target without an outcome.
  std::map<uint64_t, Branch> branches_;
  std::set<Asn> reported_neighbors_;
  Timer check_timer_;
};

}  // namespace bifrost
