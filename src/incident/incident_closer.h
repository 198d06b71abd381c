// Withdraws a closed incident's leases. No replica knows for certain where leases exist, so the
// order goes to every member, and again to those that did not confirm it, until any lease that
// remains has expired by itself.
#pragma once

#include <map>
#include <string>

#include "common/event_loop.h"
#include "lease/timed_filter.h"
#include "trace/requester.h"

namespace bifrost {

class IncidentCloser {
 public:
  // `on_withdrawn` runs when a member has confirmed that it holds no lease of an incident.
  using WithdrawalHandler =
      std::function<void(const std::string& incident_id, Asn asn, const wire::OrderAnswer& answer)>;

  IncidentCloser(EventLoop& loop, Requester& requester, WithdrawalHandler on_withdrawn)
      : loop_(loop), requester_(requester), on_withdrawn_(std::move(on_withdrawn)) {}

  // Orders every member to close `incident_id`. The ids of merged records wait in another queue,
  // so that a large incident delays no other one.
  // `is_duplicate`: another replica sends the same close, so this one yields to an overload.
  void withdraw_leases(const std::string& incident_id, bool is_merged,
                       const std::optional<TimedFilter>& operator_close, bool is_duplicate);
  // Orders only `asn`, which has reported a lease of `incident_id`. Each member has its own queue,
  // so that the ids which one reports, and its silence, delay no order to another.
  // With `lease_ids`, it withdraws only those and leaves `incident_id` open.
  void withdraw_member_leases(const std::string& incident_id, Asn asn,
                              std::vector<std::string> lease_ids, bool is_duplicate);

 private:
  struct Withdrawal {
    std::string incident_id;
    std::vector<Asn> targets;  // Empty: every member.
    TimePoint deadline;
    Duration retry_delay;
    std::optional<TimedFilter> operator_close;
    std::vector<std::string> lease_ids;
    std::string nonce;           // For `lease_ids`, from the member's latest answer.
    bool is_for_holder = false;  // From withdraw_member_leases().
    bool is_duplicate = false;

    // Over other requests at an overloaded relay.
    bool has_precedence() const { return is_for_holder && !is_duplicate; }
  };

  // Sends its orders in the order of their due times, a few at a time.
  struct Queue {
    std::multimap<TimePoint, Withdrawal> withdrawals;  // By due time.
    size_t in_flight_count = 0;
    TimePoint resume_time = TimePoint::min();
    Timer timer;
  };

  void enqueue_withdrawal(Queue& queue, Withdrawal withdrawal);
  void schedule_orders(Queue& queue, Duration delay);
  void send_due_orders(Queue& queue);
  void send_order(Queue& queue, const Withdrawal& withdrawal);
  void schedule_retry(Queue& queue, Withdrawal withdrawal);
  static void record_unconfirmed_close(const Withdrawal& withdrawal);

  EventLoop& loop_;
  Requester& requester_;
  WithdrawalHandler on_withdrawn_;
  Queue primary_queue_;
  Queue background_queue_;  // Merged records, and the retries of `primary_queue_`.
  // For the members that a lack of CPU time kept an order from. It sends one at a time, and pauses
  // after each further refusal.
  Queue refused_queue_;
  std::map<Asn, Queue> member_queues_;
};

}  // namespace bifrost
