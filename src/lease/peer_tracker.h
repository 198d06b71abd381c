// Keeps the leases on IXP ports applied to the peers that flood, as a flood moves or spreads. It
// needs neither the requester nor its orders. Every replica runs one, and they agree because they
// read the same probe.
#pragma once

#include <map>

#include "lease/enforcer_pool.h"
#include "lease/peer_scope.h"
#include "trace/probe_client.h"

namespace bifrost {

class PeerTracker {
 public:
  PeerTracker(EventLoop& loop, ProbeClient& probes, EnforcerPool& enforcers)
      : loop_(loop), probes_(probes), enforcers_(enforcers) {}

  // False if the link's enforcer would ignore a scope, or refuse its rule.
  bool can_select_peers(const LinkId& link) const;
  // Call for every status from an enforcer.
  void track_lease(const wire::LeaseStatus& status);

 private:
  struct TrackedLease {
    // By address. They outlast a restart of the probe, which has no record from before the flood.
    std::map<uint64_t, double> normal_pps;
    Timer timer;
  };

  void schedule_poll(const std::string& lease_id, Duration delay);
  void poll_probe(const std::string& lease_id);
  void update_scope(const std::string& lease_id, std::vector<wire::PeerRate> peers);

  EventLoop& loop_;
  ProbeClient& probes_;
  EnforcerPool& enforcers_;
  std::map<std::string, TrackedLease> leases_;
};

}  // namespace bifrost
