// The ingress's side of a subscription. It repeats the subscribing query for the links of its first
// answer: when a probe or an enforcer reports a change, once more when the rates have settled, and
// periodically. The answers for one subscriber travel in one signed order.
//
// A subscription ends if a probe fails or its subscriber does not know it. The subscriber then
// polls, as it does a member that declines.
#pragma once

#include "lease/prefix_multimap.h"
#include "manager/query_responder.h"
#include "trace/requester.h"

namespace bifrost {

class CountPublisher {
 public:
  // The references must outlive the publisher, which lives as long as `loop` runs.
  CountPublisher(EventLoop& loop, Transport& transport, Requester& requester, ProbePool& probes,
                 QueryResponder& responder);

  // A RequestHandler for a query with a subscription.
  void handle_query(const IncomingRequest& request, ReplyFunction reply);
  // Without a `destination`, any lease or nonce may have changed.
  void handle_lease_change(const std::optional<Prefix>& destination);

 private:
  using SubscriberKey = std::pair<Asn, std::string>;

  struct Subscription {
    SubscriberKey subscriber;
    std::shared_ptr<const wire::Request> request;
    Prefix destination;
    TimePoint start_time;
    TimePoint count_time;                   // Of the latest count's start.
    std::optional<std::set<LinkId>> links;  // Absent until the first answer.
    TimePoint due_time = TimePoint::max();
    bool has_change = false;  // Since `count_time`.
    bool is_ending = false;
    int failure_count = 0;  // Of consecutive reports.
  };

  struct Subscriber {
    std::set<std::pair<TimePoint, uint64_t>> due_times;  // With each subscription's local id.
    TimePoint periodic_time;                             // Any multiple of the interval away.
    bool is_counting = false;
    Timer timer;
  };

  bool may_subscribe(const IncomingRequest& request) const;
  bool reports_changes(const wire::QueryAnswer& answer) const;
  void handle_first_answer(uint64_t id, wire::Answer& answer);
  void handle_probe_disconnection(const std::string& probe_name);
  void record_change(uint64_t id);
  TimePoint get_periodic_time(const Subscription& subscription) const;
  void set_due_time(uint64_t id, TimePoint time);
  void schedule_counts(const SubscriberKey& key);
  void count_due_subscriptions(const SubscriberKey& key);
  void count_subscription(uint64_t id,
                          const std::function<void(wire::CountReport::Entry)>& on_done);
  void send_report(const SubscriberKey& key, const std::vector<uint64_t>& ids,
                   std::vector<wire::CountReport::Entry> entries);
  void erase_subscription(uint64_t id);

  EventLoop& loop_;
  Transport& transport_;
  Requester& requester_;
  ProbePool& probes_;
  QueryResponder& responder_;
  uint64_t next_id_;  // Probes get local ids, because a member could repeat another one's.
  std::map<uint64_t, Subscription> subscriptions_;
  std::map<SubscriberKey, Subscriber> subscribers_;
  std::map<Asn, size_t> origin_counts_;
  PrefixMultimap<uint64_t> ids_by_destination_;
};

}  // namespace bifrost
