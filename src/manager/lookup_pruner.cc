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

// A probe that is down is reported as such, whatever is cached.
const DestinationIndex* LookupPruner::get_current_index() {
  clear_outdated_index();
  set_coverage_version(probes_.get_coverage_version(link_));
  return probes_.is_available(link_) ? &index_ : nullptr;
}

void LookupPruner::check_query(std::shared_ptr<const QueryScope> scope, Duration summary_interval,
                               Callback on_done) {
  const DestinationIndex* index = get_current_index();
  const TimePoint now = loop_.now();
  // The reference time comes from other members, and must not hold up a shared request.
  const bool is_in_range =
      scope->traffic_start > now - kBucketLifetime && scope->end < now + kMaxScopeLead;
  const Verdict verdict =
      is_in_range && index != nullptr ? index->check_scope(*scope) : Verdict::kPossible;
  RequestQueue& queue = scope->end <= now - kSettledAge ? settled_queue_ : recent_queue_;
  if (verdict != Verdict::kUncovered || queue.waiters.size() >= kMaxWaiterCount) {
    on_done(verdict != Verdict::kAbsent);
    return;
  }
  queue.waiters.push_back({std::move(scope), std::move(on_done)});
  const TimePoint request_time = std::max(now, last_request_time_ + summary_interval);
  if (request_time < queue.next_request_time) {
    queue.next_request_time = request_time;
    schedule_request(queue);
  }
}

// Summaries prove nothing about a prefix that was not protected when they were requested.
void LookupPruner::clear_outdated_index() {
  const uint64_t id = probes_.get_protected_space_id();
  if (std::exchange(protected_space_id_, id) == id) return;
  index_ = {};
  for (RequestQueue* queue : {&settled_queue_, &recent_queue_}) {
    for (const Waiter& waiter : std::exchange(queue->waiters, {})) waiter.on_done(true);
  }
}

void LookupPruner::set_coverage_version(uint64_t version) {
  if (version != 0 && std::exchange(coverage_version_, version) != version) index_ = {};
}

void LookupPruner::schedule_request(RequestQueue& queue) {
  if (queue.is_request_in_flight || queue.waiters.empty()) return;
  queue.request_timer = loop_.schedule(queue.next_request_time - loop_.now(),
                                       [this, &queue] { request_summary(queue); });
}

void LookupPruner::request_summary(RequestQueue& queue) {
  last_request_time_ = loop_.now();
  queue.next_request_time = TimePoint::max();
  queue.is_request_in_flight = true;
  TimePoint reference = last_request_time_ - kSettledAge;
  TimePoint start = reference;
  for (const Waiter& waiter : queue.waiters) {
    reference = std::max(reference, waiter.scope->end);
    start = std::min(start, waiter.scope->traffic_start);
  }
  start = std::min(index_.get_missing_start(start), reference);

  wire::SummaryRequest request;
  *request.mutable_reference() = to_wire(TimeEstimate{reference});
  request.set_start_age_ms(to_milliseconds(reference - start) + 1);
  request.set_protected_space_id(protected_space_id_);
  request.set_timeout_ms(to_milliseconds(kMaxInputWait));
  auto on_done =
      [this, &queue, start, reference, space_id = protected_space_id_,
       waiters = std::exchange(queue.waiters, {})](const Result<wire::SummaryResponse>& summary) {
        queue.is_request_in_flight = false;
        if (summary && space_id == protected_space_id_) {
          set_coverage_version(summary->coverage_version());
          index_.add_summary(*summary, start, reference);
        }
        for (const Waiter& waiter : waiters) {
          waiter.on_done(index_.check_scope(*waiter.scope) != Verdict::kAbsent);
        }
        release_decided_waiters(settled_queue_);
        release_decided_waiters(recent_queue_);
        schedule_request(queue);
      };
  probes_.request_summary(link_, std::move(request), kSummaryTimeout, std::move(on_done));
}

// A summary may also decide the queries that arrived while it was in flight.
void LookupPruner::release_decided_waiters(RequestQueue& queue) {
  for (Waiter& waiter : std::exchange(queue.waiters, {})) {
    const Verdict verdict = index_.check_scope(*waiter.scope);
    if (verdict == Verdict::kUncovered) {
      queue.waiters.push_back(std::move(waiter));
    } else {
      waiter.on_done(verdict == Verdict::kPossible);
    }
  }
  if (!queue.waiters.empty()) return;
  queue.next_request_time = TimePoint::max();
  queue.request_timer.cancel();
}

}  // namespace bifrost
