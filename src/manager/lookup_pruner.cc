#include "manager/lookup_pruner.h"

#include <algorithm>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

using Verdict = DestinationIndex::Verdict;

constexpr Duration kSummaryTimeout = 4s;
// A probe whose input is later than this reports a gap, which leaves time for a lookup.
constexpr Duration kMaxInputWait = 500ms;
// A probe with the default mirror delay summarizes up to this age without waiting.
constexpr Duration kSettledAge = 60ms;
// A scope may end this far in the future, because of the error of the clock offsets.
constexpr Duration kMaxScopeLead = 200ms;
constexpr size_t kMaxWaiterCount = 4096;

}  // namespace

void LookupPruner::check_query(std::shared_ptr<const QueryScope> scope, Duration summary_interval,
                               Callback on_done) {
  clear_outdated_index();
  const TimePoint now = loop_.now();
  // The reference time comes from other members, and must not hold up a shared request.
  const bool is_in_range =
      scope->traffic_start > now - kBucketLifetime && scope->end < now + kMaxScopeLead;
  // A probe that is down is reported as such, whatever is cached.
  const Verdict verdict =
      is_in_range && probes_.is_available(link_) ? index_.check_scope(*scope) : Verdict::kPossible;
  if (verdict != Verdict::kUncovered || waiters_.size() >= kMaxWaiterCount) {
    on_done(verdict != Verdict::kAbsent);
    return;
  }
  waiters_.push_back({std::move(scope), std::move(on_done)});
  const TimePoint request_time = std::max(now, last_request_time_ + summary_interval);
  if (request_time < next_request_time_) {
    next_request_time_ = request_time;
    schedule_request();
  }
}

// Summaries prove nothing about a prefix that was not protected when they were requested.
void LookupPruner::clear_outdated_index() {
  const uint64_t id = probes_.get_protected_space_id();
  if (std::exchange(protected_space_id_, id) == id) return;
  index_ = {};
  for (const Waiter& waiter : std::exchange(waiters_, {})) waiter.on_done(true);
}

void LookupPruner::schedule_request() {
  if (is_request_in_flight_ || waiters_.empty()) return;
  request_timer_ = loop_.schedule(next_request_time_ - loop_.now(), [this] { request_summary(); });
}

void LookupPruner::request_summary() {
  last_request_time_ = loop_.now();
  next_request_time_ = TimePoint::max();
  is_request_in_flight_ = true;
  TimePoint reference = last_request_time_ - kSettledAge;
  TimePoint start = reference;
  for (const Waiter& waiter : waiters_) {
    reference = std::max(reference, waiter.scope->end);
    start = std::min(start, waiter.scope->traffic_start);
  }
  start = std::min(index_.get_missing_start(start), reference);

  wire::SummaryRequest request;
  *request.mutable_reference() = to_wire(TimeEstimate{reference});
  request.set_start_age_ms(to_milliseconds(reference - start) + 1);
  request.set_protected_space_id(protected_space_id_);
  request.set_timeout_ms(to_milliseconds(kMaxInputWait));
  auto on_done = [this, start, reference, space_id = protected_space_id_,
                  waiters =
                      std::exchange(waiters_, {})](const Result<wire::SummaryResponse>& summary) {
    is_request_in_flight_ = false;
    if (summary && space_id == protected_space_id_) index_.add_summary(*summary, start, reference);
    for (const Waiter& waiter : waiters) {
      waiter.on_done(index_.check_scope(*waiter.scope) != Verdict::kAbsent);
    }
    release_decided_waiters();
    schedule_request();
  };
  probes_.request_summary(link_, std::move(request), kSummaryTimeout, std::move(on_done));
}

// A summary may also decide the queries that arrived while it was in flight.
void LookupPruner::release_decided_waiters() {
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const Verdict verdict = index_.check_scope(*waiter.scope);
    if (verdict == Verdict::kUncovered) {
      waiters_.push_back(std::move(waiter));
    } else {
      waiter.on_done(verdict == Verdict::kPossible);
    }
  }
  if (waiters_.empty()) next_request_time_ = TimePoint::max();
}

}  // namespace bifrost
