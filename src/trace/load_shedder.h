// Decides which delegations a manager that is short of CPU time starts, before anything but parsing
// is spent on them.
//
// While messages wait for the manager, it puts all requests but renewals in a priority queue, and
// starts one of them per loop iteration in which it has caught up with its sockets. So renewals and
// the replies of admitted requests do not wait behind new work. A delegation that has waited for
// longer than its share of its timeout is refused.
//
// A round needs every manager on its paths. Each incident therefore has a rank that all managers
// compute alike, and they admit the same incidents. See journal/admission.md.
#pragma once

#include <map>

#include "common/callback_guard.h"
#include "common/event_loop.h"
#include "common/identifiers.h"
#include "proto/query.pb.h"

namespace bifrost {

// In order of precedence. Counts grow with the limits in force and can alone fill a manager. No
// renewal or order depends on them, so they follow the requests that place limits. The members that
// are known to hold leases get closes of their own, which are orders.
enum class RequestClass {
  kOrder,
  kFirstRound,
  kSurvey,
  kCounts,  // Count reports, and queries without samples.
  kLaterRound,
  kBroadcastClose,
  kTrace,
};

class LoadShedder {
 public:
  // A message that has waited longer shows a backlog.
  static constexpr Duration kMaxPromptWait = 30ms;

  struct QueuedDelegation {
    NodeId sender;
    wire::Delegation delegation;
    TimePoint wait_start;
    TimePoint deadline;
  };

  // None may call the shedder, except for record_request().
  struct Callbacks {
    std::function<void(QueuedDelegation& entry)> on_admitted;
    std::function<void(const QueuedDelegation& entry)> on_refused;
    // Runs every 50 ms for each queued delegation.
    std::function<void(const QueuedDelegation& entry)> on_waiting;
  };

  LoadShedder(EventLoop& loop, Callbacks callbacks)
      : loop_(loop), callbacks_(std::move(callbacks)) {}

  // Returns false if the caller should start `delegation` now, which is always so for a renewal.
  // Otherwise moves from it, and calls `on_admitted` or `on_refused` once, the latter
  // possibly during this call. `delegation` is not verified yet.
  bool defer_delegation(const NodeId& sender, wire::Delegation& delegation, Duration wait,
                        TimePoint deadline);
  // For each reply.
  void record_wait(Duration wait) { has_socket_backlog_ |= wait > kMaxPromptWait; }
  // For each verified request.
  void record_request(const wire::Request& request, Asn origin);
  // Discards the delegations of `sender` without a callback.
  void remove_sender(const NodeId& sender);

 private:
  struct Entry : QueuedDelegation {
    RequestClass request_class;
    TimePoint expiry_time;
    size_t byte_count = 0;
  };
  using Queue = std::multimap<double, Entry>;  // The lowest key is admitted first.

  bool is_dominant(Asn origin) const;
  bool has_recent_lower_class(RequestClass request_class) const;
  Entry extract_entry(Queue::iterator position);
  void schedule_admission();
  void admit_next();
  void check_entries();

  EventLoop& loop_;
  Callbacks callbacks_;
  Queue queue_;
  size_t queued_byte_count_ = 0;
  std::map<RequestClass, TimePoint> arrival_times_;  // Of each class's latest request.
  bool has_socket_backlog_ = false;                  // Since the previous admit_next().
  bool is_admission_scheduled_ = false;
  TimePoint check_time_;
  TimePoint admission_time_;  // When the previous admit_next() ended.
  Duration reserved_time_{};  // Other work has earned it for admissions. Negative: overspent.
  // Since `count_start_`.
  std::map<Asn, size_t> origin_counts_;
  size_t total_count_ = 0;
  TimePoint count_start_ = loop_.now();
  CallbackGuard guard_;
};

}  // namespace bifrost
