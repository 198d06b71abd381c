// When each node and each route between managers was working, according to a history's faults.
#pragma once

#include "lab/report/promised_values.h"
#include "lab/report/time_set.h"
#include "lab/scenario/scenario.h"

namespace bifrost::lab {

// Each of the first four effects implies the ones before it.
enum class FaultEffect {
  kDisconnected,
  kNotRunning,
  kMemoryLost,
  kDiskLost,
  kNotRecording,  // A probe misses packets, stamps them late or cannot store them.
  kClockStepped,
};

class FaultTimeline {
 public:
  explicit FaultTimeline(const Scenario& scenario) : scenario_(scenario) {}

  void add_fault(const NodeId& node, FaultAction action, const TimeSet& times);
  // Applies to every node of the network, and to its router.
  void add_host_fault(Asn asn, FaultAction action, const TimeSet& times);

  TimeSet get_fault_times(const NodeId& node, FaultEffect effect) const;
  // The union over all nodes.
  const TimeSet& get_fault_times(FaultEffect effect) const;
  bool has_fault(const NodeId& node, FaultEffect effect, double from_s, double to_s) const;
  // Returns the times at which some clock was stepped, or its node had stopped running under a step
  // and so cannot tell when that ended.
  TimeSet find_apparent_step_times() const;

  // A node is up while it is running and connected.
  TimeSet get_uptime(const NodeId& node) const;
  TimeSet get_router_uptime(Asn asn) const;
  TimeSet get_any_manager_uptime(Asn asn) const;
  TimeSet get_all_managers_uptime(Asn asn) const;

  // Returns the times at which each network of some route, ends included, has a manager up.
  TimeSet find_route_times(Asn origin, Asn target) const;
  // The same, and the enforcer of `target` is up.
  TimeSet find_order_times(Asn origin, Asn target) const;
  // Returns the networks that `manager` reaches through managers that are up for the whole
  // interval.
  std::set<Asn> list_reachable_networks(const NodeId& manager, double from_s, double to_s) const;

 private:
  using EffectTimes = std::array<TimeSet, static_cast<size_t>(FaultEffect::kClockStepped) + 1>;

  // A time during which one set of networks has no working manager.
  struct Outage {
    TimeSet times;
    std::map<Asn, Asn> components;  // Working networks that reach each other have equal values.
  };

  const std::vector<Outage>& get_outages() const;

  const Scenario& scenario_;
  std::map<NodeId, EffectTimes> node_faults_;
  EffectTimes all_faults_;
  std::map<Asn, TimeSet> router_faults_;
  std::set<Asn> networks_with_manager_faults_;
  mutable std::optional<std::vector<Outage>> outages_;  // Computed on first use.
};

NodeId get_enforcer(Asn asn);
std::vector<NodeId> list_managers(const Scenario& scenario, Asn asn);

}  // namespace bifrost::lab
