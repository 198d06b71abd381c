#include "incident/incident_closer.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "incident/leasing/reported_status.h"
#include "trace/member_outcome.h"

namespace bifrost {
namespace {

constexpr size_t kMaxInFlightCount = 16;
constexpr Duration kMinCloseRetryDelay = 250ms;
constexpr Duration kMaxCloseRetryDelay = 2s;
constexpr Duration kRefusedClosePause = 4s;

}  // namespace

void IncidentCloser::withdraw_leases(const std::string& incident_id, bool is_merged,
                                     const std::optional<TimedFilter>& operator_close,
                                     bool is_duplicate) {
  const bool has_refusals = refused_queue_.resume_time > loop_.now();
  Queue& usual_queue = is_merged ? background_queue_ : primary_queue_;
  enqueue_withdrawal(is_duplicate && has_refusals ? refused_queue_ : usual_queue,
                     {.incident_id = incident_id, .operator_close = operator_close});
}

void IncidentCloser::withdraw_member_leases(const std::string& incident_id, Asn asn,
                                            std::vector<std::string> lease_ids, bool is_duplicate) {
  enqueue_withdrawal(member_queues_[asn], {.incident_id = incident_id,
                                           .targets = {asn},
                                           .lease_ids = std::move(lease_ids),
                                           .is_for_holder = true,
                                           .is_duplicate = is_duplicate});
}

void IncidentCloser::enqueue_withdrawal(Queue& queue, Withdrawal withdrawal) {
  withdrawal.deadline = loop_.now() + kMaxRuleLifetime;
  withdrawal.retry_delay = kMinCloseRetryDelay;
  queue.withdrawals.emplace(loop_.now(), std::move(withdrawal));
  schedule_orders(queue, 0s);
}

void IncidentCloser::schedule_orders(Queue& queue, Duration delay) {
  queue.timer = loop_.schedule(delay, [this, &queue] { send_due_orders(queue); });
}

void IncidentCloser::send_due_orders(Queue& queue) {
  auto& withdrawals = queue.withdrawals;
  const bool is_refused = &queue == &refused_queue_;
  while (!withdrawals.empty() && queue.in_flight_count < (is_refused ? 1 : kMaxInFlightCount)) {
    const TimePoint due_time = std::max(withdrawals.begin()->first, queue.resume_time);
    if (due_time > loop_.now()) return schedule_orders(queue, due_time - loop_.now());
    const Withdrawal withdrawal = std::move(withdrawals.extract(withdrawals.begin()).mapped());
    is_refused&& withdrawal.deadline < loop_.now() ? record_unconfirmed_close(withdrawal)
                                                   : send_order(queue, withdrawal);
  }
}

void IncidentCloser::send_order(Queue& queue, const Withdrawal& withdrawal) {
  wire::Request request;
  request.set_priority(wire::PRIORITY_ORDER);
  request.set_incident_id(withdrawal.incident_id);
  request.mutable_order()->set_incident_id(withdrawal.incident_id);
  // The first order for single leases only fetches a nonce.
  const bool lacks_nonce = !withdrawal.lease_ids.empty() && withdrawal.nonce.empty();
  if (withdrawal.lease_ids.empty()) {
    request.mutable_order()->set_close_incident(true);
  } else {
    request.mutable_order()->set_nonce(withdrawal.nonce);
  }
  // An overloaded relay prefers an order with a target.
  if (withdrawal.has_precedence())
    request.mutable_order()->set_target_asn(withdrawal.targets.front().value);
  for (const std::string& id : withdrawal.lease_ids) {
    if (!lacks_nonce) request.mutable_order()->add_withdrawn_lease_ids(id);
  }
  const TimePoint now = loop_.now();
  if (const auto& close = withdrawal.operator_close) {
    wire::AgedFilter& message = *request.mutable_order()->mutable_operator_close();
    *message.mutable_filter() = to_wire(close->filter);
    message.set_age_ms(std::chrono::ceil<std::chrono::milliseconds>(now - close->time).count());
  }

  const auto retry = std::make_shared<Withdrawal>(withdrawal);
  retry->targets.clear();
  const auto on_answer = [this, retry, lacks_nonce](Asn responder, const wire::Answer& answer) {
    if (is_valid_nonce(answer.order().nonce())) retry->nonce = answer.order().nonce();
    const bool is_complete =
        !lacks_nonce && std::ranges::count(answer.order().leases(), wire::LEASE_STATE_REFUSED,
                                           &wire::LeaseStatus::state) == 0;
    if (!is_complete) retry->targets.push_back(responder);
    // The answer to a close lists the ended leases even if another enforcer is missing.
    if (is_complete || retry->lease_ids.empty())
      on_withdrawn_(retry->incident_id, responder, answer.order());
  };
  const auto on_done = [this, retry, lacks_nonce,
                        &queue](const std::vector<MemberFailure>& failures) {
    --queue.in_flight_count;
    Withdrawal refused = *retry;
    refused.targets.clear();
    for (const MemberFailure& failure : failures) {
      const bool is_overloaded = shows_overload(failure) && !retry->has_precedence();
      (is_overloaded ? refused : *retry).targets.push_back(failure.asn);
    }
    if (!refused.targets.empty()) {
      if (&queue == &refused_queue_) queue.resume_time = loop_.now() + kRefusedClosePause;
      schedule_retry(refused_queue_, std::move(refused));
    }
    if (lacks_nonce && !retry->nonce.empty() && !retry->targets.empty()) {
      queue.withdrawals.emplace(loop_.now(), std::move(*retry));
    } else if (!retry->targets.empty()) {
      Queue& retry_queue =
          retry->is_for_holder ? member_queues_[retry->targets.front()] : background_queue_;
      schedule_retry(retry_queue, std::move(*retry));
    }
    send_due_orders(queue);
  };
  ++queue.in_flight_count;
  requester_.send_request(std::move(request), {.targets = withdrawal.targets, .reference = {now}},
                          on_answer, on_done);
}

void IncidentCloser::record_unconfirmed_close(const Withdrawal& withdrawal) {
  static auto& counter = get_counter("incident_unconfirmed_closes_total",
                                     "Closed incidents that some member never confirmed.");
  counter.Increment();
  spdlog::warn("incident {}: {} members never confirmed the close; their leases have expired",
               withdrawal.incident_id, withdrawal.targets.size());
}

void IncidentCloser::schedule_retry(Queue& queue, Withdrawal withdrawal) {
  const TimePoint due_time = loop_.now() + withdrawal.retry_delay;
  if (due_time > withdrawal.deadline) return record_unconfirmed_close(withdrawal);
  withdrawal.retry_delay = std::min(2 * withdrawal.retry_delay, kMaxCloseRetryDelay);
  queue.withdrawals.emplace(due_time, std::move(withdrawal));
  schedule_orders(queue, 0s);
}

}  // namespace bifrost
