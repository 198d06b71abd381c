#include "incident/incident_closer.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr size_t kMaxInFlightCount = 16;
constexpr Duration kMinCloseRetryDelay = 250ms;
constexpr Duration kMaxCloseRetryDelay = 2s;

}  // namespace

void IncidentCloser::withdraw_leases(const std::string& incident_id,
                                     const std::optional<TimedFilter>& operator_close) {
  const TimePoint now = loop_.now();
  queue_.emplace(
      now,
      Withdrawal{incident_id, {}, now + kMaxRuleLifetime, kMinCloseRetryDelay, operator_close});
  timer_ = loop_.schedule(0s, [this] { send_due_orders(); });
}

void IncidentCloser::send_due_orders() {
  while (!queue_.empty() && in_flight_count_ < kMaxInFlightCount) {
    if (const Duration delay = queue_.begin()->first - loop_.now(); delay > 0s) {
      timer_ = loop_.schedule(delay, [this] { send_due_orders(); });
      return;
    }
    send_order(queue_.extract(queue_.begin()).mapped());
  }
}

void IncidentCloser::send_order(const Withdrawal& withdrawal) {
  wire::Request request;
  request.set_priority(wire::PRIORITY_ORDER);
  request.set_incident_id(withdrawal.incident_id);
  request.mutable_order()->set_incident_id(withdrawal.incident_id);
  request.mutable_order()->set_close_incident(true);
  const TimePoint now = loop_.now();
  if (const auto& close = withdrawal.operator_close) {
    wire::AgedFilter& message = *request.mutable_order()->mutable_operator_close();
    *message.mutable_filter() = to_wire(close->filter);
    message.set_age_ms(std::chrono::ceil<std::chrono::milliseconds>(now - close->time).count());
  }

  const auto retry = std::make_shared<Withdrawal>(withdrawal);
  retry->targets.clear();
  const auto on_answer = [this, retry](Asn responder, const wire::Answer& answer) {
    if (std::ranges::count(answer.order().leases(), wire::LEASE_STATE_REFUSED,
                           &wire::LeaseStatus::state) > 0) {
      retry->targets.push_back(responder);
    } else {
      on_withdrawn_(retry->incident_id, responder);
    }
  };
  const auto on_done = [this, retry](const std::vector<MemberFailure>& failures) {
    --in_flight_count_;
    for (const MemberFailure& failure : failures) retry->targets.push_back(failure.asn);
    if (!retry->targets.empty()) schedule_retry(std::move(*retry));
    send_due_orders();
  };
  ++in_flight_count_;
  requester_.send_request(std::move(request), {.targets = withdrawal.targets, .reference = {now}},
                          on_answer, on_done);
}

void IncidentCloser::schedule_retry(Withdrawal withdrawal) {
  const TimePoint due_time = loop_.now() + withdrawal.retry_delay;
  if (due_time > withdrawal.deadline) {
    static auto& counter = get_counter("incident_unconfirmed_closes_total",
                                       "Closed incidents that some member never confirmed.");
    counter.Increment();
    spdlog::warn("incident {}: {} members never confirmed the close; their leases have expired",
                 withdrawal.incident_id, withdrawal.targets.size());
    return;
  }
  withdrawal.retry_delay = std::min(2 * withdrawal.retry_delay, kMaxCloseRetryDelay);
  queue_.emplace(due_time, std::move(withdrawal));
}

}  // namespace bifrost
