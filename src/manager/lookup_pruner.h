// Decides which queries need a lookup at one probe. A query that the cached summaries do not cover
// waits for the next summary, which all waiting queries share. The load on a probe without traffic
// to any victim therefore does not grow with the number of incidents or samples.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "manager/probe_pool.h"
#include "trace/destination_index.h"

namespace bifrost {

class LookupPruner {
 public:
  using Callback = std::function<void(bool needs_lookup)>;

  LookupPruner(EventLoop& loop, ProbePool& probes, LinkId link)
      : loop_(loop), probes_(probes), link_(std::move(link)) {}

  // `on_done` runs exactly once, possibly during this call. Any doubt calls for a lookup.
  // The query causes no summary request within `summary_interval` of the previous one.
  void check_query(std::shared_ptr<const QueryScope> scope, Duration summary_interval,
                   Callback on_done);
  // Returns the cached summaries, or null while the probe is down.
  const DestinationIndex* get_current_index();
  std::vector<CoverageGap> list_gaps(const QueryScope& scope) const {
    return index_.list_gaps(scope);
  }
  TimePoint get_summary_end() const { return index_.get_covered_end(); }

 private:
  struct Waiter {
    std::shared_ptr<const QueryScope> scope;
    Callback on_done;
  };

  struct RequestQueue {
    std::vector<Waiter> waiters;  // For the next request.
    bool is_request_in_flight = false;
    TimePoint next_request_time = TimePoint::max();
    Timer request_timer;
  };

  void clear_outdated_index();
  void set_coverage_version(uint64_t version);
  void schedule_request(RequestQueue& queue);
  void request_summary(RequestQueue& queue);
  void release_decided_waiters(RequestQueue& queue);

  EventLoop& loop_;
  ProbePool& probes_;
  LinkId link_;
  DestinationIndex index_;
  uint64_t protected_space_id_ = 0;  // These two are of the summaries in `index_`.
  uint64_t coverage_version_ = 0;
  TimePoint last_request_time_ = TimePoint::min();
  // A summary that ends at the present waits at the probe for the mirror delay. A first round needs
  // only an older one, and must not wait behind it.
  RequestQueue recent_queue_;
  RequestQueue settled_queue_;
};

}  // namespace bifrost
