#include "trace/delegation_task.h"

#include <algorithm>

#include "common/enum_names.h"
#include "common/fault_counter.h"

namespace bifrost {
namespace {

constexpr Duration kCheckInterval = 50ms;
constexpr Duration kFastCheckInterval = 10ms;
// A reply normally arrives within a round trip plus this, which makes a ping unnecessary.
constexpr Duration kPingDelay = 25ms;
// A larger message may exceed TCP's initial congestion window and take several round trips, so its
// ping precedes it.
constexpr size_t kMaxSmallRequestBytes = 10'000;
// A manager may freeze after its first reply, while limits still depend on it. Its pings are
// therefore repeated for this many round trips, each plus kPingDelay.
constexpr int kRepeatedPingCount = 8;
// A hub has many neighbors, so each of them sees its refusals only every few seconds. If they tried
// each replica with each request, refusing would take most of the hub's time.
constexpr Duration kOverloadMemory = 8s;

// A periodic count report or a renewal. It has seconds to spare, and is most of a steady load.
bool is_routine_order(const VerifiedRequest& request) {
  return request.request->has_order() && request.request->priority() == wire::PRIORITY_LATER_ROUND;
}

// In a burst, pings and their checks would cause more wakeups than the queries do.
bool is_urgent(const VerifiedRequest& request) {
  return request.priority <= wire::PRIORITY_FIRST_ROUND && !follows_matches(request) &&
         !request.is_in_burst && !is_routine_order(request);
}

bool is_large(const wire::Envelope& envelope) {
  return envelope.delegation().request().payload().size() > kMaxSmallRequestBytes;
}

// A trace has no result before its last outcome, so it gives up on a silent neighbor with half of
// its time left. An incident uses answers as they arrive, and a starved hub may yet deliver them.
Duration get_max_silence(const VerifiedRequest& request, TimePoint now) {
  return request.priority == wire::PRIORITY_TRACE ? (request.deadline - now) / 2 : Duration::max();
}

// Each replica fetches its own summaries, so all surveys prefer the same replica. A hub's replicas
// share them instead, because it spends more on relaying. A replica that lacks probes hides
// nothing: it asks for the samples, and those go to any replica.
uint64_t get_replica_seed(const VerifiedRequest& request, const Member& member) {
  return request.request->query().is_survey() && member.neighbors.size() < kMinHubNeighborCount
             ? member.asn.value
             : static_cast<uint8_t>(request.hash.front());
}

}  // namespace

wire::Envelope make_delegation(wire::Signed message, TimeEstimate reference) {
  wire::Envelope envelope;
  *envelope.mutable_delegation()->mutable_request() = std::move(message);
  *envelope.mutable_delegation()->mutable_reference() = to_wire(reference);
  return envelope;
}

DelegationTask::DelegationTask(DelegationContext& context, const VerifiedRequest& request,
                               wire::Envelope& envelope, RouteTree routes, uint32_t replica_offset,
                               Callbacks callbacks)
    : context_(context),
      graph_(context.graph),
      request_(request),
      envelope_(envelope),
      routes_(std::move(routes)),
      replica_offset_(replica_offset),
      callbacks_(std::move(callbacks)),
      max_silence_(get_max_silence(request, context.loop.now())) {}

DelegationTask::~DelegationTask() {
  for (const auto& [id, branch] : branches_) context_.tasks.erase(id);
}

void DelegationTask::start(const std::vector<Asn>& targets) {
  for (const Asn asn : targets) branch_counts_.try_emplace(branch_counts_.end(), asn);
  if (follows_matches(request_)) return;
  std::map<Asn, std::vector<Asn>> subsets;
  for (const Asn asn : targets) {
    if (const auto neighbor = routes_.get_first_hop(asn)) subsets[*neighbor].push_back(asn);
  }
  for (const auto& [neighbor, subset] : subsets) {
    if (!send_to_member(neighbor, subset) || !is_available(neighbor)) report_failed_hop(neighbor);
  }
  for (const Asn asn : targets) fail_if_unassigned({asn, wire::FAILURE_REASON_UNREACHABLE});
  schedule_check();
}

void DelegationTask::follow_matches(const MemberOutcome& local_outcome) {
  if (!follows_matches(request_)) return;
  wire::Answer answer;
  if (local_outcome) answer.ParseFromString(local_outcome->payload());
  std::set<Asn> neighbors;
  for (const wire::LinkResult& link : answer.query().links()) {
    for (const wire::DirectionResult& result : link.results()) {
      if (result.direction() == wire::DIRECTION_IN && !result.matches().empty()) {
        neighbors.insert({link.peer_asn()});
      }
    }
  }
  std::vector<Asn> targets;
  targets.reserve(branch_counts_.size());
  for (const auto& [asn, count] : branch_counts_) targets.push_back(asn);
  for (const Asn neighbor : neighbors) {
    if (branch_counts_.contains(neighbor)) send_to_member(neighbor, targets);
  }
  for (const Asn asn : targets) fail_if_unassigned({asn, wire::FAILURE_REASON_NOT_ASKED});
}

bool DelegationTask::send_to_member(Asn neighbor, const std::vector<Asn>& targets,
                                    std::set<NodeId> tried_peers) {
  const Member* member = graph_->get_roster().find_member(neighbor);
  if (member == nullptr) return false;
  const uint64_t seed = get_replica_seed(request_, *member) + replica_offset_;
  while (const auto peer =
             context_.neighbors.choose_replica(*member, seed, tried_peers, max_silence_)) {
    tried_peers.insert(*peer);
    const auto id = send_to_peer(*peer, targets);
    if (!id) continue;
    context_.tasks.emplace_hint(context_.tasks.end(), *id, this);
    Branch branch{*peer, std::move(tried_peers), {targets.begin(), targets.end()}};
    if (is_urgent(request_)) prepare_ping(branch);
    branches_.emplace_hint(branches_.end(), *id, std::move(branch));
    for (const Asn asn : targets) ++branch_counts_.at(asn);
    return true;
  }
  if (request_.request->has_order()) send_one_way(*member, targets);
  return false;
}

// No reply tells which replica works, so each gets the order.
void DelegationTask::send_one_way(const Member& neighbor, const std::vector<Asn>& targets) {
  for (const ManagerAddress& manager : neighbor.managers) {
    const NodeId peer{neighbor.asn, Role::kManager, manager.name};
    const auto status = context_.transport.get_one_way_status(peer);
    if (!status) continue;
    prepare_delegation(*status, targets);
    static auto& counter = get_counter("delegations_sent_one_way_total",
                                       "Orders sent to a neighbor whose replies do not arrive.");
    if (context_.transport.send_one_way(peer, envelope_)) counter.Increment();
    envelope_.mutable_delegation()->mutable_upstream_asns()->RemoveLast();
  }
}

void DelegationTask::prepare_ping(Branch& branch) const {
  const PeerStatus status = *context_.transport.get_peer_status(branch.peer);
  TimePoint ping_time = context_.loop.now();
  if (carries_first_limits(request_)) {
    branch.ping_time = ping_time + status.round_trip + kPingDelay;
    branch.fast_check_end = ping_time + kRepeatedPingCount * (status.round_trip + kPingDelay);
    return;
  }
  if (!is_large(envelope_)) {
    ping_time += status.round_trip + kPingDelay + status.overload_allowance;
    branch.ping_time = ping_time;
  }
  branch.fast_check_end = ping_time + status.round_trip + kPingMargin + 2 * kFastCheckInterval;
}

void DelegationTask::send_ping(const NodeId& peer) {
  carries_first_limits(request_)
      ? context_.neighbors.ping_replicas(*graph_->get_roster().find_member(peer.asn))
      : context_.transport.send_ping(peer);
}

void DelegationTask::send_due_ping(Branch& branch) {
  const TimePoint now = context_.loop.now();
  if (!branch.ping_time || *branch.ping_time > now) return;
  branch.ping_time.reset();
  if (carries_first_limits(request_) && branch.fast_check_end > now) {
    branch.ping_time = now + kPingDelay;
  } else if (!context_.neighbors.owes_reply_for(branch.peer, kPingDelay)) {
    return;
  }
  send_ping(branch.peer);
}

// Returns the delegation's identifier. The caller removes the last upstream member after sending.
uint64_t DelegationTask::prepare_delegation(const PeerStatus& status,
                                            const std::vector<Asn>& targets) {
  wire::Delegation& delegation = *envelope_.mutable_delegation();
  delegation.set_replica_offset(replica_offset_);
  delegation.set_delegation_id(context_.next_delegation_id++);
  delegation.set_deadline_ns(
      (request_.deadline - status.round_trip / 2).time_since_epoch().count());
  delegation.clear_delegated_asns();
  for (const Asn asn : targets) delegation.add_delegated_asns(asn.value);
  *delegation.mutable_queue_report() = context_.queue_delays.make_report();
  routes_.write_to(delegation, targets);
  delegation.add_upstream_asns(context_.get_local_asn().value);
  return delegation.delegation_id();
}

// Returns the delegation's identifier.
std::optional<uint64_t> DelegationTask::send_to_peer(const NodeId& peer,
                                                     const std::vector<Asn>& targets) {
  const auto status = context_.transport.get_peer_status(peer);
  if (!status) return std::nullopt;
  if (is_urgent(request_) && (carries_first_limits(request_) || is_large(envelope_))) {
    send_ping(peer);
  }
  const uint64_t id = prepare_delegation(*status, targets);
  const bool is_sent = context_.transport.send(peer, envelope_);
  envelope_.mutable_delegation()->mutable_upstream_asns()->RemoveLast();
  if (!is_sent) return std::nullopt;

  static auto& delegations = get_counter("delegations_sent_total", "Delegations to neighbors.");
  delegations.Increment();
  context_.neighbors.record_delegation(peer);
  context_.replica_budget.record_operation();
  return id;
}

bool DelegationTask::is_available(Asn neighbor, const std::set<NodeId>& excluded) const {
  const Member* member = graph_->get_roster().find_member(neighbor);
  return member != nullptr && context_.neighbors.is_available(*member, excluded);
}

// The first report includes every unavailable neighbor, or the origin would try them one by one.
void DelegationTask::report_failed_hop(Asn neighbor) {
  std::vector<Asn> neighbors;
  if (reported_neighbors_.empty()) {
    neighbors = context_.neighbors.list_unavailable_neighbors(graph_->get_roster());
  }
  neighbors.push_back(neighbor);
  for (const Asn asn : neighbors) {
    const Hop hop{context_.get_local_asn(), asn};
    if (reported_neighbors_.insert(asn).second && graph_->has_hop(hop))
      callbacks_.on_failed_hop(hop);
  }
}

// Ignores the hops of members that are not routed through `neighbor`. Returns the far ends of the
// failed hops that start at `neighbor`.
std::set<Asn> DelegationTask::forward_failed_hops(Asn neighbor,
                                                  const wire::DelegationReply& reply) {
  std::set<Asn> far_ends;
  for (const wire::FailedHop& message : reply.failed_hops()) {
    const Hop hop{{message.from_asn()}, {message.to_asn()}};
    if (routes_.get_first_hop(hop.from) != neighbor || !graph_->has_hop(hop)) continue;
    if (hop.from == neighbor) far_ends.insert(hop.to);
    callbacks_.on_failed_hop(hop);
  }
  return far_ends;
}

// Returns false if `branch` is not responsible for `asn`, or `asn` already has an outcome.
bool DelegationTask::release_target(Branch& branch, Asn asn) {
  if (branch.pending.erase(asn) == 0) return false;
  const auto count = branch_counts_.find(asn);
  if (count == branch_counts_.end()) return false;
  --count->second;
  return true;
}

bool DelegationTask::is_unassigned(Asn asn) const {
  const auto count = branch_counts_.find(asn);
  return count != branch_counts_.end() && count->second == 0;
}

void DelegationTask::fail_if_unassigned(MemberFailure failure) {
  if (!is_unassigned(failure.asn)) return;
  branch_counts_.erase(failure.asn);
  callbacks_.on_failure(std::move(failure));
}

// A neighbor reports a timeout only at the deadline, when a retry is useless.
bool DelegationTask::can_retry_after(const MemberFailure& failure) {
  if (follows_matches(request_) || failure.reason == wire::FAILURE_REASON_TIMEOUT) return false;
  return failure.reason != wire::FAILURE_REASON_BUSY ||
         (!is_final_refusal(request_, failure) && context_.replica_budget.try_spend());
}

void DelegationTask::handle_reply(const NodeId& peer, wire::DelegationReply& reply) {
  Branch& branch = branches_.at(reply.delegation_id());
  if (branch.peer != peer) return;
  // A member forwards a query within milliseconds, long before its first reply.
  if (!carries_first_limits(request_) || request_.request->query().forwards_on_match()) {
    branch.ping_time = branch.fast_check_end = std::nullopt;
  }
  if (reply.has_rejection()) {
    fail_branch(reply.delegation_id(), from_wire(reply.rejection()));
    return;
  }
  handle_outcomes(branch, reply);
  if (branch.pending.empty()) erase_branch(reply.delegation_id());
}

void DelegationTask::handle_outcomes(Branch& branch, wire::DelegationReply& reply) {
  const Asn neighbor = branch.peer.asn;
  branch.failed_next_hops.merge(forward_failed_hops(neighbor, reply));
  if (callbacks_.on_answer_batch) {
    std::vector<const wire::Signed*> answers;
    for (const wire::Signed& answer : reply.answers()) {
      if (answers.size() < branch.pending.size() &&
          branch_counts_.contains({answer.signer_asn()})) {
        answers.push_back(&answer);
      }
    }
    callbacks_.on_answer_batch(answers);
  }
  for (wire::Signed& answer : *reply.mutable_answers()) {
    const Asn asn{answer.signer_asn()};
    if (!release_target(branch, asn)) continue;
    if (const Result<> result = callbacks_.on_answer(answer)) {
      branch_counts_.erase(asn);
    } else {
      fail_if_unassigned({asn, wire::FAILURE_REASON_INVALID_ANSWER, {}, result.error().message});
    }
  }
  if (callbacks_.on_answer_batch) callbacks_.on_answer_batch({});
  std::vector<Asn> retried;
  for (const wire::Failure& message : reply.failures()) {
    const MemberFailure failure = from_wire(message);
    if (!release_target(branch, failure.asn) || !is_unassigned(failure.asn)) continue;
    // A replica that has just restarted may lack connections that the other replicas have.
    const auto next_hop = routes_.get_second_hop(failure.asn);
    const bool is_replica_failure =
        failure.asn == neighbor || (next_hop && branch.failed_next_hops.contains(*next_hop));
    if (is_replica_failure && can_retry_after(failure)) retried.push_back(failure.asn);
  }
  if (!retried.empty()) send_to_member(neighbor, retried, branch.tried_peers);
  for (const wire::Failure& message : reply.failures()) fail_if_unassigned(from_wire(message));
}

void DelegationTask::handle_disconnection(const NodeId& peer, uint64_t delegation_id) {
  if (branches_.at(delegation_id).peer != peer) return;
  fail_branch(delegation_id, {.reason = wire::FAILURE_REASON_UNREACHABLE});
}

void DelegationTask::fail_branch(uint64_t delegation_id, const MemberFailure& cause) {
  Branch branch = std::move(branches_.at(delegation_id));
  erase_branch(delegation_id);
  std::vector<Asn> targets;
  while (!branch.pending.empty()) {
    const Asn asn = *branch.pending.begin();
    if (release_target(branch, asn) && is_unassigned(asn)) targets.push_back(asn);
  }
  if (targets.empty()) return;
  static FaultCounter failures("delegations_failed_total", "Delegations that a neighbor failed.");
  failures.record(context_.loop, "delegation of {} members to {} failed: {}", targets.size(),
                  branch.peer, to_string(cause.reason));
  const Asn neighbor = branch.peer.asn;
  if (cause.reason == wire::FAILURE_REASON_UNREACHABLE &&
      !is_available(neighbor, branch.tried_peers)) {
    report_failed_hop(neighbor);
  }
  if (shows_overload(cause)) {
    context_.neighbors.record_overload(branch.peer);
    exclude_overloaded_replicas(neighbor, branch.tried_peers);
  }
  if (can_retry_after(cause)) send_to_member(neighbor, targets, branch.tried_peers);
  for (const Asn asn : targets) fail_if_unassigned({asn, cause.reason, cause.retry_after});
}

void DelegationTask::exclude_overloaded_replicas(Asn neighbor, std::set<NodeId>& excluded) const {
  // An order for one member has precedence, so a refusal of other requests predicts little.
  const wire::Order& order = request_.request->order();
  const Duration max_age = order.target_asn() != 0 && order.count_report().empty()
                               ? kOverloadRetryDelay
                               : kOverloadMemory;
  for (const ManagerAddress& manager : graph_->get_roster().find_member(neighbor)->managers) {
    const NodeId replica{neighbor, Role::kManager, manager.name};
    if (context_.neighbors.is_overloaded(replica, max_age)) excluded.insert(replica);
  }
}

void DelegationTask::erase_branch(uint64_t delegation_id) {
  branches_.erase(delegation_id);
  context_.tasks.erase(delegation_id);
}

Duration DelegationTask::get_check_interval() const {
  if (is_deferred_survey(request_) || is_routine_order(request_))
    return context_.queue_delays.scale_interval(2 * kProgressInterval);
  const TimePoint now = context_.loop.now();
  const bool needs_fast_check = std::ranges::any_of(
      branches_, [&](const auto& entry) { return entry.second.fast_check_end > now; });
  return context_.queue_delays.scale_interval(needs_fast_check ? kFastCheckInterval
                                                               : kCheckInterval);
}

void DelegationTask::schedule_check() {
  if (branches_.empty() || branch_counts_.empty()) return;
  const TimePoint now = context_.loop.now();
  const Duration interval = get_check_interval();
  const TimePoint due_time = get_next_multiple(now, interval);
  check_timer_ = context_.loop.schedule(due_time - now, [this, due_time, interval] {
    const Duration delay = context_.loop.now() - due_time;
    context_.queue_delays.record_timer_delay(delay);
    // After a stall of this process, replies may be waiting in its sockets.
    if (delay < std::min(interval, kCheckInterval)) check_branches();
    schedule_check();
  });
}

void DelegationTask::check_branches() {
  std::vector<uint64_t> late_ids;
  for (auto& [id, branch] : branches_) {
    context_.neighbors.expect_reply(branch.peer);
    send_due_ping(branch);
    if (context_.neighbors.is_late(branch.peer)) late_ids.push_back(id);
  }
  for (const uint64_t id : late_ids) {
    Branch& branch = branches_.at(id);
    const Asn neighbor = branch.peer.asn;
    if (context_.neighbors.is_down(branch.peer, max_silence_)) {
      fail_branch(id, {.reason = wire::FAILURE_REASON_UNREACHABLE});
    } else if (!branch.is_hedged) {
      is_available(neighbor, branch.tried_peers) ? hedge_branch(branch)
                                                 : report_failed_hop(neighbor);
    } else if (!is_available(neighbor)) {
      report_failed_hop(neighbor);
    }
  }
}

void DelegationTask::hedge_branch(Branch& branch) {
  std::vector<Asn> targets;
  std::ranges::copy_if(branch.pending, std::back_inserter(targets),
                       [&](Asn asn) { return branch_counts_.contains(asn); });
  if (targets.empty() || !context_.replica_budget.try_spend()) return;
  static FaultCounter hedges("delegations_hedged_total", "Delegations to a late neighbor.");
  hedges.record(
      context_.loop,
      "{} is late; hedging its delegation (queue delay {} ms, overload allowance {} ms)",
      branch.peer, to_milliseconds(context_.queue_delays.get_delay(branch.peer.asn)),
      to_milliseconds(context_.transport.get_peer_status(branch.peer)->overload_allowance));
  branch.is_hedged = true;
  send_to_member(branch.peer.asn, targets, branch.tried_peers);
}

}  // namespace bifrost
