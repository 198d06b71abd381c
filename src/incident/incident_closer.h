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
  using WithdrawalHandler = std::function<void(const std::string& incident_id, Asn asn)>;

  IncidentCloser(EventLoop& loop, Requester& requester, WithdrawalHandler on_withdrawn)
      : loop_(loop), requester_(requester), on_withdrawn_(std::move(on_withdrawn)) {}

  // Incidents are handled in the order of the calls, a few at a time.
  void withdraw_leases(const std::string& incident_id,
                       const std::optional<TimedFilter>& operator_close);

 private:
  struct Withdrawal {
    std::string incident_id;
    std::vector<Asn> targets;  // Empty: every member.
    TimePoint deadline;
    Duration retry_delay;
    std::optional<TimedFilter> operator_close;
  };

  void send_due_orders();
  void send_order(const Withdrawal& withdrawal);
  void schedule_retry(Withdrawal withdrawal);

  EventLoop& loop_;
  Requester& requester_;
  WithdrawalHandler on_withdrawn_;
  std::multimap<TimePoint, Withdrawal> queue_;  // By due time.
  size_t in_flight_count_ = 0;
  Timer timer_;
};

}  // namespace bifrost
