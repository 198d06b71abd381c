// A relay chooses a signed request's reference time and deadline, so it could have the request
// executed again and again, at its signer's expense. These bound that without a common clock.
#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "trace/validation.h"

namespace bifrost {

class RequestAgeTracker {
 public:
  // Returns false if a request that its origin's process signed later shows that `request` is
  // older than any timeout. The newest request of a process is always accepted when it first
  // arrives, so a paused clock excludes nothing.
  bool check_age(const IncomingRequest& request, TimePoint now);

 private:
  struct NewestRequest {
    int64_t send_time_ns = 0;  // On the origin's clock.
    TimePoint arrival_time;
  };

  std::map<Asn, std::map<uint64_t, NewestRequest>> newest_requests_;  // By origin and clock_id.
};

// Counts per neighbor, so that one neighbor cannot use up the executions of a copy from another.
class ExecutionCounter {
 public:
  // Returns false, and counts nothing, if `request` has had its executions.
  bool add_execution(const VerifiedRequest& request, TimePoint now);
  // For an execution that was refused, and may be retried.
  void remove_execution(const VerifiedRequest& request);

 private:
  std::unordered_map<uint64_t, int> counts_;
  std::deque<std::pair<TimePoint, uint64_t>> keys_;  // Of `counts_`, by first execution.
};

}  // namespace bifrost
