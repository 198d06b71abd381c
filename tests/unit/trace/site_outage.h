// An alliance with two replicas per member in three sites, 20, 130 and 150 ms apart. An outage
// partitions every manager of the site between the other two, and 2% of the remaining managers.
#pragma once

#include "tests/unit/trace/test_alliance.h"

namespace bifrost {

class SiteOutage {
 public:
  static constexpr int kFailedSite = 2;
  // The transport's delays until a silent peer is unresponsive, and until it is disconnected.
  static constexpr Duration kHeartbeatTimeout = 1350ms;
  static constexpr Duration kDisconnectTimeout = kHeartbeatTimeout + 5s;

  // `get_site` returns 0, 1 or kFailedSite for an ASN. No manager of `origin` fails.
  SiteOutage(const Edges& edges, const std::function<int(uint32_t)>& get_site, uint32_t origin);

  // Starts the outage `offset` after this call returns. A negative `offset` runs the loop.
  void schedule_outage(Duration offset);
  // The members that a path of working managers connects to the origin during the outage.
  std::set<uint32_t> list_reachable_members() const;

  TestAlliance alliance;

 private:
  Edges edges_;
  uint32_t origin_;
  std::set<NodeId> failed_managers_;
};

}  // namespace bifrost
