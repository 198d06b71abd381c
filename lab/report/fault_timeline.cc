#include "lab/report/fault_timeline.h"

#include <algorithm>
#include <ranges>

namespace bifrost::lab {
namespace {

using enum FaultEffect;

std::vector<FaultEffect> list_effects(FaultAction action) {
  switch (action) {
    case FaultAction::kPartition:
    case FaultAction::kPartitionOutbound:
      return {kDisconnected};
    case FaultAction::kSlow:
    case FaultAction::kFullDisk:
    case FaultAction::kHoldMirror:
      return {kDisconnected, kNotRecording};
    case FaultAction::kPause:
      return {kDisconnected, kNotRecording, kNotRunning};
    case FaultAction::kKill:
    case FaultAction::kPowerLoss:
      return {kDisconnected, kNotRecording, kNotRunning, kMemoryLost};
    case FaultAction::kWipeDisk:
    case FaultAction::kRestoreOldDisk:
      return {kDisconnected, kNotRecording, kNotRunning, kMemoryLost, kDiskLost};
    case FaultAction::kStepClock:
      return {kClockStepped};
    case FaultAction::kImpair:  // Every promise holds while some packets pass.
    case FaultAction::kSlowSync:
      return {};
  }
  return {};
}

}  // namespace

void FaultTimeline::add_fault(const NodeId& node, FaultAction action, const TimeSet& times) {
  if (node.role == Role::kManager) networks_with_manager_faults_.insert(node.asn);
  for (const FaultEffect effect : list_effects(action)) {
    node_faults_[node][static_cast<size_t>(effect)] += times;
    all_faults_[static_cast<size_t>(effect)] += times;
  }
}

void FaultTimeline::add_host_fault(Asn asn, FaultAction action, const TimeSet& times) {
  for (const NodeId& manager : list_managers(scenario_, asn)) add_fault(manager, action, times);
  add_fault(get_enforcer(asn), action, times);
  for (const LinkSpec& link : scenario_.links) {
    if (scenario_.has_probe(asn, link.id)) add_fault({asn, Role::kProbe, link.id}, action, times);
  }
  if (action != FaultAction::kStepClock) router_faults_[asn] += times;
}

TimeSet FaultTimeline::get_fault_times(const NodeId& node, FaultEffect effect) const {
  const auto entry = node_faults_.find(node);
  return entry == node_faults_.end() ? TimeSet() : entry->second[static_cast<size_t>(effect)];
}

const TimeSet& FaultTimeline::get_fault_times(FaultEffect effect) const {
  return all_faults_[static_cast<size_t>(effect)];
}

bool FaultTimeline::has_fault(const NodeId& node, FaultEffect effect, double from_s,
                              double to_s) const {
  return overlaps_interval(get_fault_times(node, effect), from_s, to_s);
}

TimeSet FaultTimeline::find_apparent_step_times() const {
  constexpr double kDetectionSeconds = 1;  // A running node notices a step within this time.
  TimeSet times = get_fault_times(kClockStepped);
  for (const NodeId& node : node_faults_ | std::views::keys) {
    for (const auto& part : get_fault_times(node, kNotRunning)) {
      if (has_fault(node, kClockStepped, part.lower() - kDetectionSeconds, part.upper()))
        times += part;
    }
  }
  return times;
}

TimeSet FaultTimeline::get_uptime(const NodeId& node) const {
  return make_time_set() - get_fault_times(node, kDisconnected);
}

TimeSet FaultTimeline::get_router_uptime(Asn asn) const {
  return router_faults_.contains(asn) ? make_time_set() - router_faults_.at(asn) : make_time_set();
}

TimeSet FaultTimeline::get_any_manager_uptime(Asn asn) const {
  TimeSet times;
  for (const NodeId& manager : list_managers(scenario_, asn)) times += get_uptime(manager);
  return times;
}

TimeSet FaultTimeline::get_all_managers_uptime(Asn asn) const {
  TimeSet times = make_time_set();
  for (const NodeId& manager : list_managers(scenario_, asn)) times &= get_uptime(manager);
  return times;
}

const std::vector<FaultTimeline::Outage>& FaultTimeline::get_outages() const {
  if (outages_) return *outages_;
  TimeMap<std::set<Asn>> outages;
  for (const Asn asn : networks_with_manager_faults_) {
    for (const auto& part : make_time_set() - get_any_manager_uptime(asn)) {
      outages.add({part, std::set{asn}});
    }
  }
  outages_.emplace();
  for (const auto& [part, failed_networks] : outages) {
    Outage& outage = outages_->emplace_back(Outage{TimeSet(part)});
    for (const NetworkSpec& network : scenario_.networks) {
      if (outage.components.contains(network.asn)) continue;
      for (const auto& [asn, hop_count] : scenario_.count_hops(network.asn, failed_networks)) {
        outage.components[asn] = network.asn;
      }
    }
  }
  return *outages_;
}

TimeSet FaultTimeline::find_route_times(Asn origin, Asn target) const {
  TimeSet times = make_time_set();
  for (const auto& [outage_times, components] : get_outages()) {
    const bool has_route = components.contains(origin) && components.contains(target) &&
                           components.at(origin) == components.at(target);
    if (!has_route) times -= outage_times;
  }
  return times;
}

TimeSet FaultTimeline::find_order_times(Asn origin, Asn target) const {
  return find_route_times(origin, target) & get_uptime(get_enforcer(target));
}

std::set<Asn> FaultTimeline::list_reachable_networks(const NodeId& manager, double from_s,
                                                     double to_s) const {
  const auto is_failed = [&](const NodeId& node) {
    return has_fault(node, kDisconnected, from_s, to_s);
  };
  if (is_failed(manager)) return {};
  std::set<Asn> failed_networks;
  for (const Asn asn : networks_with_manager_faults_) {
    if (std::ranges::all_of(list_managers(scenario_, asn), is_failed)) failed_networks.insert(asn);
  }
  std::set<Asn> networks;
  for (const auto& [asn, hop_count] : scenario_.count_hops(manager.asn, failed_networks)) {
    networks.insert(asn);
  }
  return networks;
}

NodeId get_enforcer(Asn asn) {
  return {asn, Role::kEnforcer, "0"};
}

std::vector<NodeId> list_managers(const Scenario& scenario, Asn asn) {
  std::vector<NodeId> managers(scenario.get_network(asn).manager_count);
  for (size_t index = 0; index < managers.size(); ++index) {
    managers[index] = {asn, Role::kManager, std::to_string(index)};
  }
  return managers;
}

}  // namespace bifrost::lab
