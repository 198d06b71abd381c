// Routes one request of the local member around failures.
//
// It keeps this invariant: a member without an answer has an attempt in flight on a path with no
// failed hop, whenever an untried such path exists. Each attempt that meets a dead neighbor adds a
// failed hop, so rerouting ends at the member or at a cut that separates it from the origin.
//
// A relay can also invent failures, or corrupt or withhold answers. A member that rerouting has not
// reached, or that is overdue at half of the timeout, is therefore retried on paths that avoid the
// relays of its earlier attempts. See journal/rerouting.md.
#pragma once

#include <deque>
#include <map>

#include "trace/delegation_task.h"

namespace bifrost {

class RequestRouter {
 public:
  // None may destroy the router.
  struct Callbacks {
    // Returns an error to discard the answer, which then counts as a failed attempt.
    std::function<Result<>(wire::Signed& answer)> on_answer;
    // Runs once no attempt is in flight, because until then any answer may reveal another route.
    std::function<void(MemberFailure failure)> on_failure;
    std::function<void(Asn asn)> on_no_route;  // See RequestOptions.
    std::function<void(Asn asn)> on_overload;  // See RequestOptions.
    // See DelegationTask::Callbacks.
    std::function<void(std::span<const wire::Signed* const> answers)> on_answer_batch;
  };

  // `request` outlives the router.
  RequestRouter(DelegationContext& context, const VerifiedRequest& request, wire::Signed message,
                Callbacks callbacks);

  // `targets` are distinct members of the roster and exclude the local one.
  // After `overdue_delay`, a member without an answer is also tried on another route.
  void start(const std::vector<Asn>& targets, Duration overdue_delay);
  // See DelegationTask::follow_matches().
  void follow_matches(const MemberOutcome& local_outcome);
  // Reports the latest failure, or else a timeout, for each target without an outcome.
  void fail_remaining_targets();

 private:
  using Paths = std::map<Asn, HopPath>;

  struct Attempt {
    HopPath path;
    size_t task_index = 0;
    TimePoint start_time;
    bool is_in_flight = true;
  };

  struct Target {
    std::vector<Attempt> attempts;
    MemberFailure failure;
    int retry_count = 0;
    bool is_hedged = false;
    std::optional<size_t> charged_task_index;  // Of its latest retry that spent from the budget.
    bool is_reported_unroutable = false;

    bool is_in_flight() const;
    bool has_tried(const HopPath& path) const;
  };

  void start_task(Paths paths, uint32_t replica_offset = 0);
  void start_duplicate_task(const std::vector<Asn>& asns);
  RouteTree find_other_routes(const std::vector<Asn>& asns, RouteCosts costs) const;
  Result<> handle_answer(size_t task_index, wire::Signed& answer);
  void handle_failure(size_t task_index, MemberFailure failure);
  void schedule_update();
  void update_routes();
  std::vector<Asn> list_stalled_targets() const;
  bool has_viable_attempt(const Target& target) const;
  bool needs_hedge(const Target& target) const;
  bool awaits_statement(const HopPath& path, const RouteCosts& costs) const;
  bool is_probably_unroutable(const Target& target, const HopPath& best_path,
                              const RouteCosts& costs) const;
  std::vector<Asn> reroute_targets(const std::vector<Asn>& asns, const RouteCosts& costs);
  void retry_targets(const std::vector<Asn>& asns, const RouteCosts& costs);
  bool admit_retry(Target& target, const HopPath& path);

  DelegationContext& context_;
  const VerifiedRequest& request_;
  wire::Envelope envelope_;
  Callbacks callbacks_;
  TimePoint start_time_;
  std::map<Asn, Target> targets_;  // Those without an outcome.
  std::deque<DelegationTask> tasks_;
  size_t in_flight_count_ = 0;  // Of attempts.
  int confirmed_hop_retry_count_ = 0;
  bool is_overdue_ = false;
  bool has_stalled_targets_ = false;
  TimePoint min_update_time_ = TimePoint::min();
  TimePoint update_time_ = TimePoint::max();
  Timer update_timer_;
  Timer overdue_timer_;
};

}  // namespace bifrost
