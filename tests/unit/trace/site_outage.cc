#include "tests/unit/trace/site_outage.h"

namespace bifrost {

SiteOutage::SiteOutage(const Edges& edges, const std::function<int(uint32_t)>& get_site,
                       uint32_t origin)
    : alliance(edges, 2, {},
               [&](uint32_t left, uint32_t right) {
                 constexpr std::array<Duration, 3> kRoundTrips = {150ms, 20ms, 130ms};
                 return get_site(left) == get_site(right)
                            ? 2ms
                            : kRoundTrips[get_site(left) + get_site(right) - 1];
               }),
      edges_(edges),
      origin_(origin) {
  std::mt19937_64 random(origin);
  for (const auto& [node, manager] : alliance.managers) {
    const bool is_failed = get_site(node.asn.value) == kFailedSite || random() % 50 == 0;
    if (is_failed && node.asn.value != origin) failed_managers_.insert(node);
  }
}

void SiteOutage::schedule_outage(Duration offset) {
  const auto schedule_fault = [&](Duration delay, void (TestAlliance::*fault)(const NodeId&)) {
    alliance.loop.post_after(std::max<Duration>(offset, 0s) + delay, [this, fault] {
      for (const NodeId& node : failed_managers_) (alliance.*fault)(node);
    });
  };
  schedule_fault(0s, &TestAlliance::partition_manager);
  schedule_fault(kHeartbeatTimeout, &TestAlliance::freeze_manager);
  schedule_fault(kDisconnectTimeout, &TestAlliance::kill_manager);
  alliance.loop.run_for(std::max<Duration>(-offset, 0s));
}

std::set<uint32_t> SiteOutage::list_reachable_members() const {
  const auto is_working = [&](uint32_t asn) {
    return !failed_managers_.contains(make_manager_id(asn, 0)) ||
           !failed_managers_.contains(make_manager_id(asn, 1));
  };
  std::set<uint32_t> reachable = {origin_};
  for (size_t previous_count = 0;
       std::exchange(previous_count, reachable.size()) < reachable.size();) {
    for (const auto& [left, right] : edges_) {
      if (reachable.contains(left) && is_working(right)) reachable.insert(right);
      if (reachable.contains(right) && is_working(left)) reachable.insert(left);
    }
  }
  return reachable;
}

}  // namespace bifrost
