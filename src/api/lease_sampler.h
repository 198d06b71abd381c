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
  struct UnsampledLease {
    wire::LeaseStatus status;
    int attempt_count = 0;
  };

  void apply_event(const wire::Event& event);
  void schedule_sampling(Duration min_delay);
  void sample_new_leases();
  void sample_lease(const wire::LeaseStatus& lease);

  Manager& manager_;
  std::set<std::string> known_ids_;  // Of the leases that the log has as live.
  std::map<std::string, UnsampledLease> unsampled_leases_;
  std::optional<Timer> timer_;
};

}  // namespace bifrost
