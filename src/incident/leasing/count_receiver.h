// The victim's side of the subscriptions to counts, for all of a manager's drivers. It dates the
// reports, and passes those for another replica on to it.
#pragma once

#include "common/event_loop.h"
#include "common/transport.h"
#include "trace/request_handler.h"

namespace bifrost {

class CountSubscriptions;

class CountReceiver {
 public:
  // The references must outlive the receiver, which lives as long as `loop` runs.
  CountReceiver(EventLoop& loop, Transport& transport);

  // A RequestHandler for an order with a count_report.
  void handle_report(const IncomingRequest& request, ReplyFunction reply);

  wire::Subscription create_subscription();
  // `owner` gets the entries of `asn` for the subscription `id` until remove_subscription().
  void add_subscription(Asn asn, uint64_t id, CountSubscriptions& owner) {
    owners_[{asn, id}] = &owner;
  }
  void remove_subscription(Asn asn, uint64_t id) { owners_.erase({asn, id}); }
  // Runs `deliver` after at most `delay`, together with the other drivers' deliveries.
  void schedule_delivery(Duration delay, std::function<void()> deliver);

 private:
  struct ForwardedCall {
    NodeId subscriber;
    ReplyFunction reply;
    Timer timeout;
  };

  using UnknownIds = google::protobuf::RepeatedField<uint64_t>;

  UnknownIds dispatch_entries(Asn reporter, wire::CountReport& report);
  void forward_report(Asn reporter, wire::CountReport report, ReplyFunction reply);
  void handle_forwarded_report(const NodeId& sender, wire::ForwardedCountReport& message);
  void run_deliveries();

  EventLoop& loop_;
  Transport& transport_;
  const TimePoint start_time_ = loop_.now();  // The phase of the periodic reports.
  std::map<std::pair<Asn, uint64_t>, CountSubscriptions*> owners_;
  uint64_t next_call_id_ = 0;
  std::map<uint64_t, ForwardedCall> calls_;
  std::multimap<TimePoint, std::function<void()>> deliveries_;
  Timer delivery_timer_;
};

}  // namespace bifrost
