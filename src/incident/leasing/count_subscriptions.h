// One driver's subscriptions. A status query subscribes to its members' counts, and a member that
// accepts is not polled again unless its report is overdue, or no longer covers the driver's
// filters and links. A report becomes the outcome that a status query would have had.
#pragma once

#include "common/callback_guard.h"
#include "incident/leasing/count_receiver.h"
#include "incident/sampling/query_round.h"

namespace bifrost {

class CountSubscriptions {
 public:
  // `has_change` is false if all reports were periodic. An ended subscription has no outcome.
  using OutcomeHandler =
      std::function<void(std::span<const RoundOutcome> outcomes, bool has_change)>;

  // Without a `receiver`, every member is polled.
  CountSubscriptions(EventLoop& loop, CountReceiver* receiver, Asn local_asn,
                     OutcomeHandler on_outcomes)
      : loop_(loop),
        receiver_(receiver),
        local_asn_(local_asn),
        on_outcomes_(std::move(on_outcomes)) {}
  ~CountSubscriptions();

  // Ends the subscriptions that have other filters or another roster, or whose members are not
  // among `members`.
  void update_scope(const std::set<Asn>& members, const std::vector<TrafficFilter>& filters,
                    uint64_t roster_version);
  // From when `asn` must be polled.
  TimePoint get_poll_time(Asn asn) const;
  // Makes `request`, which is a status query, subscribe at those of its members that are in scope.
  void subscribe_members(RoundRequest& request);
  // Call for the outcome of each query.
  void record_outcome(const RoundOutcome& outcome);

  // For the receiver.
  void handle_entry(Asn asn, wire::CountReport::Entry entry);

 private:
  struct Subscription {
    uint64_t id = 0;
    TimePoint query_time;
    std::optional<TimePoint> arrival_time;  // Of the latest answer. Absent until it is accepted.
    std::optional<uint32_t> elapsed_ms;     // Of the latest report.
    std::set<LinkId> links;
    std::optional<wire::CountReport::Entry> undelivered_entry;
  };

  struct PollBackoff {
    Duration delay{};
    TimePoint end_time;
  };

  void end_subscription(Asn asn);
  void deliver_entries();

  EventLoop& loop_;
  CountReceiver* receiver_;
  Asn local_asn_;
  OutcomeHandler on_outcomes_;
  std::set<Asn> members_;
  std::shared_ptr<const std::vector<TrafficFilter>> filters_;
  uint64_t roster_version_ = 0;
  std::map<Asn, Subscription> subscriptions_;
  std::map<Asn, PollBackoff> poll_backoffs_;
  TimePoint delivery_time_ = TimePoint::max();
  bool has_change_ = false;  // Among the undelivered entries.
  CallbackGuard guard_;
};

}  // namespace bifrost
