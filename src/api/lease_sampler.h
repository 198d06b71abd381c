// Stores a few packets for each lease in this member's network, for the abuse report. They come
// from the member's own probe, because a requester could add invented packets to its evidence.
#pragma once

#include <map>

#include "common/event_loop.h"
#include "proto/lease.pb.h"

namespace bifrost {

class Manager;

// Construct it before Manager::start(). It lives as long as the loop runs.
class LeaseSampler {
 public:
  explicit LeaseSampler(Manager& manager);
  LeaseSampler(LeaseSampler&&) = delete;

 private:
  void sample_new_leases();
  void sample_lease(const wire::LeaseStatus& lease);

  Manager& manager_;
  std::map<std::string, int> attempt_counts_;  // By lease id; the maximum once samples are stored.
  Timer timer_;
};

}  // namespace bifrost
