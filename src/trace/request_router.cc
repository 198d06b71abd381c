#include "trace/request_router.h"

#include <algorithm>

#include "common/fault_counter.h"

namespace bifrost {
namespace {

// Members that are rerouted together share delegations on their common path.
constexpr Duration kMinUpdateInterval = 50ms;
// Where limits wait for the new routes, the interval follows the cost of computing them.
constexpr Duration kUrgentUpdateIntervalPerMember = 100us;
constexpr int kMaxRetryCount = 2;  // Per member.
// Per request. A confirmed failure is one replica's view, and another replica may have the
// connection. That is rare, so it does not justify a retry for every member of a lost site.
constexpr int kMaxConfirmedHopRetryCount = 16;
// With a longer queue delay at the first hop, a member is probably overdue because of overload.
constexpr Duration kMaxRetryQueueDelay = 100ms;

}  // namespace

bool RequestRouter::Target::is_in_flight() const {
  return std::ranges::any_of(attempts, &Attempt::is_in_flight);
}

bool RequestRouter::Target::has_tried(const HopPath& path) const {
  return std::ranges::find(attempts, path, &Attempt::path) != attempts.end();
}

RequestRouter::RequestRouter(DelegationContext& context, const VerifiedRequest& request,
                             wire::Signed message, Callbacks callbacks)
    : context_(context),
      request_(request),
      envelope_(make_delegation(std::move(message), request.reference)),
      callbacks_(std::move(callbacks)),
      start_time_(context.loop.now()) {}

void RequestRouter::start(const std::vector<Asn>& targets, Duration overdue_delay) {
  if (targets.empty()) return;
  RouteTree routes(request_.origin);
  if (!follows_matches(request_)) {
    routes = context_.graph->find_routes(request_.origin, targets, context_.compute_route_costs());
  }
  Paths paths;
  for (const Asn asn : targets) {
    targets_.try_emplace(targets_.end(), asn, Target{.failure = {asn}});
    paths.try_emplace(paths.end(), asn, routes.get_path(asn));
  }
  start_task(std::move(paths));
  if (context_.duplicates_first_rounds && request_.priority == wire::PRIORITY_FIRST_ROUND) {
    start_duplicate_task(targets);
  }
  overdue_timer_ = context_.loop.schedule(overdue_delay, [this] {
    is_overdue_ = true;
    schedule_update();
  });
}

void RequestRouter::start_duplicate_task(const std::vector<Asn>& asns) {
  if (follows_matches(request_)) return;
  const RouteTree routes = find_other_routes(asns, context_.compute_route_costs());
  Paths paths;
  for (const Asn asn : asns) paths.try_emplace(paths.end(), asn, routes.get_path(asn));
  start_task(std::move(paths), 1);
}

// Avoids the relays of the earlier attempts where possible.
RouteTree RequestRouter::find_other_routes(const std::vector<Asn>& asns, RouteCosts costs) const {
  for (const Asn asn : asns) {
    for (const Attempt& attempt : targets_.at(asn).attempts) {
      for (const Hop hop : attempt.path) costs.relays[hop.from] += kSuspectRelayCost;
    }
  }
  return context_.graph->find_routes(request_.origin, asns, costs);
}

void RequestRouter::follow_matches(const MemberOutcome& local_outcome) {
  if (!tasks_.empty()) tasks_.front().follow_matches(local_outcome);
}

void RequestRouter::fail_remaining_targets() {
  for (auto& [asn, target] : std::exchange(targets_, {})) {
    callbacks_.on_failure(std::move(target.failure));
  }
}

void RequestRouter::start_task(Paths paths, uint32_t replica_offset) {
  if (paths.empty()) return;
  const size_t task_index = tasks_.size();
  if (task_index > 0) {
    static auto& retries = get_counter("member_retries_total", "Members retried on another path.");
    retries.Increment(paths.size());
  }
  RouteTree routes(request_.origin);
  std::vector<Asn> asns;
  for (auto& [asn, path] : paths) {
    for (const Hop hop : path) routes.add_hop(hop);
    asns.push_back(asn);
    targets_.at(asn).attempts.push_back({std::move(path), task_index, context_.loop.now()});
  }
  in_flight_count_ += asns.size();
  DelegationTask::Callbacks callbacks{
      .on_answer = std::bind_front(&RequestRouter::handle_answer, this, task_index),
      .on_failure = std::bind_front(&RequestRouter::handle_failure, this, task_index),
      .on_failed_hop =
          [this](Hop hop) {
            static FaultCounter reports("hops_failed_total", "Failed hops reported to the origin.");
            reports.record(context_.loop, "{} cannot reach its neighbor {}", hop.from, hop.to);
            context_.failed_hops.add_report(hop);
            schedule_update();
          },
      .on_answer_batch = callbacks_.on_answer_batch};
  tasks_
      .emplace_back(context_, request_, envelope_, std::move(routes), replica_offset,
                    std::move(callbacks))
      .start(asns);
}

Result<> RequestRouter::handle_answer(size_t task_index, wire::Signed& answer) {
  const Asn asn{answer.signer_asn()};
  BIFROST_TRY(callbacks_.on_answer(answer));
  const Target target = std::move(targets_.extract(asn).mapped());
  for (const Attempt& attempt : target.attempts) {
    if (attempt.task_index == task_index)
      context_.record_response_time(request_, asn, attempt.start_time);
    if (!attempt.is_in_flight) continue;
    --in_flight_count_;
    tasks_[attempt.task_index].cancel_target(asn);
  }
  context_.path_budget.record_operation();
  // The retry brought the answer, so the earlier path was at fault and not the alliance's load.
  if (target.charged_task_index == task_index) context_.path_budget.refund_token();
  if (has_stalled_targets_ || is_overdue_ || in_flight_count_ == 0) schedule_update();
  return {};
}

void RequestRouter::handle_failure(size_t task_index, MemberFailure failure) {
  Target& target = targets_.at(failure.asn);
  std::ranges::find(target.attempts, task_index, &Attempt::task_index)->is_in_flight = false;
  --in_flight_count_;
  if (shows_overload(failure) && callbacks_.on_overload) callbacks_.on_overload(failure.asn);
  // A second path is overloaded too, so the first report was no relay's invention.
  if (shows_overload(failure) && shows_overload(target.failure)) {
    context_.path_budget.remove_all_tokens();
  }
  const bool is_final = follows_matches(request_) || is_final_refusal(request_, failure);
  if (is_final && !target.is_in_flight()) {
    targets_.erase(failure.asn);
    callbacks_.on_failure(std::move(failure));
  } else {
    target.failure = std::move(failure);
  }
  schedule_update();
}

void RequestRouter::schedule_update() {
  const TimePoint now = context_.loop.now();
  const TimePoint time = in_flight_count_ == 0 ? now : std::max(now, min_update_time_);
  if (time >= update_time_ || targets_.empty() || follows_matches(request_)) return;
  update_time_ = time;
  update_timer_ = context_.loop.schedule(time - now, [this] { update_routes(); });
}

void RequestRouter::update_routes() {
  const TimePoint now = context_.loop.now();
  update_time_ = TimePoint::max();
  const Duration urgent_interval =
      kUrgentUpdateIntervalPerMember * std::ssize(context_.graph->get_roster().get_members());
  min_update_time_ = now + (carries_first_limits(request_) && urgent_interval < kMinUpdateInterval
                                ? urgent_interval
                                : context_.queue_delays.scale_interval(kMinUpdateInterval));
  // An attempt in the last tenth of the timeout would rarely finish.
  if (request_.deadline - now > (request_.deadline - start_time_) / 10) {
    const RouteCosts costs = context_.compute_route_costs();
    const std::vector<Asn> stalled = list_stalled_targets();
    has_stalled_targets_ = !stalled.empty();
    if (has_stalled_targets_) retry_targets(reroute_targets(stalled, costs), costs);
  }
  if (in_flight_count_ == 0 && update_time_ == TimePoint::max()) fail_remaining_targets();
}

std::vector<Asn> RequestRouter::list_stalled_targets() const {
  std::vector<Asn> asns;
  for (const auto& [asn, target] : targets_) {
    if (needs_hedge(target) || !has_viable_attempt(target)) asns.push_back(asn);
  }
  return asns;
}

// admit_retry() would refuse the hedges of an overloaded origin, after it had computed their
// routes.
bool RequestRouter::needs_hedge(const Target& target) const {
  return is_overdue_ && !target.is_hedged &&
         context_.queue_delays.get_delay(request_.origin) <= kMaxRetryQueueDelay;
}

bool RequestRouter::has_viable_attempt(const Target& target) const {
  return std::ranges::any_of(target.attempts, [&](const Attempt& attempt) {
    return attempt.is_in_flight && !context_.failed_hops.has_failed_hop(attempt.path);
  });
}

// True when `path` enters a member that is probably down from one whose answer is expected. That
// answer states whether the hop works, which saves trying every neighbor of a dead member.
bool RequestRouter::awaits_statement(const HopPath& path, const RouteCosts& costs) const {
  return !is_overdue_ && std::ranges::any_of(path, [&](Hop hop) {
    if (!costs.relays.contains(hop.to)) return false;
    const auto relay = targets_.find(hop.from);
    return relay != targets_.end() && relay->second.is_in_flight();
  });
}

// Does not wait for proof, which takes one attempt for each neighbor of a dead hub.
bool RequestRouter::is_probably_unroutable(const Target& target, const HopPath& best_path,
                                           const RouteCosts& costs) const {
  return context_.failed_hops.has_failed_hop(target.attempts.back().path, start_time_) &&
         std::ranges::any_of(best_path, [&](Hop hop) {
           const auto relay = costs.relays.find(hop.to);
           return costs.hops.contains(hop) ||
                  (relay != costs.relays.end() && relay->second == kDownRelayCost);
         });
}

// Uses the untried paths that have no failed hop. Returns the members that need a retry.
std::vector<Asn> RequestRouter::reroute_targets(const std::vector<Asn>& asns,
                                                const RouteCosts& costs) {
  const FailedHopTable& failed_hops = context_.failed_hops;
  const RouteTree routes = context_.graph->find_routes(request_.origin, asns, costs);
  Paths paths;
  std::vector<Asn> retried;
  for (const Asn asn : asns) {
    Target& target = targets_.at(asn);
    const HopPath path = routes.get_path(asn);
    if (callbacks_.on_no_route && is_probably_unroutable(target, path, costs) &&
        !std::exchange(target.is_reported_unroutable, true)) {
      callbacks_.on_no_route(asn);
    }
    if (awaits_statement(path, costs)) continue;
    const bool is_rerouted =
        !has_viable_attempt(target) && !failed_hops.has_failed_hop(path) && !target.has_tried(path);
    if (is_rerouted) paths.try_emplace(paths.end(), asn, path);
    const bool needs_retry = is_rerouted || target.is_in_flight()
                                 ? needs_hedge(target)
                                 : target.retry_count < kMaxRetryCount;
    if (needs_retry && (confirmed_hop_retry_count_ < kMaxConfirmedHopRetryCount ||
                        !failed_hops.has_confirmed_hop(path, start_time_))) {
      retried.push_back(asn);
    }
  }
  start_task(std::move(paths));
  return retried;
}

void RequestRouter::retry_targets(const std::vector<Asn>& asns, const RouteCosts& costs) {
  if (asns.empty()) return;
  const RouteTree routes = find_other_routes(asns, costs);
  Paths paths;
  for (const Asn asn : asns) {
    Target& target = targets_.at(asn);
    HopPath path = routes.get_path(asn);
    if (path.empty() || target.has_tried(path) || awaits_statement(path, costs)) continue;
    if (admit_retry(target, path)) paths.try_emplace(paths.end(), asn, std::move(path));
  }
  start_task(std::move(paths));
}

// Charges a retry in the next task to the limits that apply to it.
bool RequestRouter::admit_retry(Target& target, const HopPath& path) {
  if (context_.failed_hops.has_confirmed_hop(path, start_time_) &&
      ++confirmed_hop_retry_count_ > kMaxConfirmedHopRetryCount) {
    return false;
  }
  const bool may_be_overloaded = target.is_in_flight() ||
                                 target.failure.reason == wire::FAILURE_REASON_BUSY ||
                                 target.failure.reason == wire::FAILURE_REASON_TIMEOUT;
  if (may_be_overloaded) {
    if (context_.queue_delays.get_delay(path.front().to) > kMaxRetryQueueDelay ||
        !context_.path_budget.try_spend()) {
      return false;
    }
    target.charged_task_index = tasks_.size();
  }
  if (target.is_in_flight()) {
    target.is_hedged = true;
  } else {
    ++target.retry_count;
  }
  return true;
}

}  // namespace bifrost
