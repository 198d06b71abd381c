#include "tests/simulation/alliance.h"

namespace bifrost::simulation {
namespace {

using lab::FaultAction;

constexpr Duration kMaintenanceInterval = 250ms;
constexpr Duration kLocalRoundTrip = 400us;

}  // namespace

Alliance::Alliance(World& world) : world_(world) {
  std::vector<Member> members;
  for (const lab::NetworkSpec& network : world.scenario.networks) {
    Member& member = members.emplace_back(
        Member{.asn = network.asn,
               .prefixes = network.prefixes,
               .neighbors = {network.neighbors.begin(), network.neighbors.end()}});
    for (int index = 0; index < network.manager_count; ++index) {
      member.managers.push_back({std::to_string(index)});
      add_host({network.asn, Role::kManager, std::to_string(index)}, network.clock_skew_ms);
    }
    add_host({network.asn, Role::kEnforcer, kEnforcerName}, network.clock_skew_ms);
    routers_.try_emplace(network.asn, network,
                         [&world](const Json& fields) { world.record_event("rule", fields); });
  }
  for (const lab::LinkSpec& link : world.scenario.links) {
    for (const lab::LinkEnd& end : link.ends) {
      if (end.has_probe) add_host({end.asn, Role::kProbe, link.id}, end.clock_skew_ms);
    }
  }
  roster_ = make_test_roster(std::move(members));
  for (auto& [node, host] : hosts_) {
    // The checker counts a probe's first recorded seconds from the start of the warm-up.
    if (node.role == Role::kProbe) {
      world.run_at(-world.scenario.warm_up_s, [this, &probe = host] { start_process(probe); });
    } else {
      start_process(host);
    }
    for (auto& [peer, peer_host] : hosts_) {
      if (!is_dialed(node, peer)) continue;
      dialed_pairs_.push_back(
          {&host, &peer_host, &world.get_random_stream(fmt::format("dial {} {}", node, peer))});
    }
  }
  world_.loop.post([this] { maintain_connections(); });
}

ManagerProcess* Alliance::find_manager(const NodeId& node) {
  return static_cast<ManagerProcess*>(hosts_.at(node).process.get());
}

ProbeProcess* Alliance::find_probe(const NodeId& node) {
  return static_cast<ProbeProcess*>(hosts_.at(node).process.get());
}

Host& Alliance::add_host(const NodeId& node, double clock_skew_ms) {
  Host& host = hosts_[node];
  host.node = node;
  host.clock.wall_offset = from_seconds(clock_skew_ms / 1000);
  reboot_host(host);
  return host;
}

void Alliance::reboot_host(Host& host) {
  // The monotonic clock starts at boot, so only the first boot may precede the current time.
  const Duration initial_uptime =
      draw_duration(world_.get_random_stream(fmt::format("boot {}", host.node)), 1s, 200s);
  const Duration uptime = host.boot_count++ == 0 ? initial_uptime : 0s;
  host.clock.monotonic_offset = uptime - world_.loop.now().time_since_epoch();
}

void Alliance::start_process(Host& host) {
  switch (host.node.role) {
    case Role::kManager:
      host.process = std::make_unique<ManagerProcess>(world_, host, roster_);
      break;
    case Role::kProbe:
      host.process = std::make_unique<ProbeProcess>(world_, host);
      break;
    case Role::kEnforcer:
      host.process = std::make_unique<EnforcerProcess>(world_, host, get_router(host.node.asn));
      break;
  }
}

bool Alliance::is_dialed(const NodeId& dialer, const NodeId& peer) const {
  if (dialer.role != Role::kManager || !(dialer < peer)) return false;
  return peer.asn == dialer.asn ||
         (peer.role == Role::kManager &&
          world_.scenario.get_network(dialer.asn).neighbors.contains(peer.asn));
}

void Alliance::maintain_connections() {
  world_.loop.post_after(kMaintenanceInterval, [this] { maintain_connections(); });
  for (auto& [node, host] : hosts_) {
    if (host.process) host.process->transport.advance_time(kMaintenanceInterval);
  }
  for (const auto& [dialer, peer, random] : dialed_pairs_) {
    // Skipping attempts varies the order in which a restarted node meets its peers.
    if (random->draw_index(4) == 0 || !dialer->process || !peer->process) continue;
    const double delay_ms = dialer->node.asn == peer->node.asn ? 0 : world_.scenario.round_trip_ms;
    dialer->process->transport.dial_peer(peer->process->transport,
                                         kLocalRoundTrip + from_seconds(delay_ms / 1000));
  }
}

void Alliance::take_snapshots(const lab::FaultSpec& fault) {
  for (const NodeId& node : fault.nodes) snapshots_[{fault.index, node}] = hosts_.at(node).disk;
}

void Alliance::begin_fault(const lab::FaultSpec& fault) {
  for (const NodeId& node : fault.nodes) {
    Host& host = hosts_.at(node);
    const bool is_power_loss = fault.action == FaultAction::kPowerLoss;
    if (is_power_loss && host.process) host.process->transport.abandon_connections();
    update_fault_counts(fault, host, 1);
    if (is_power_loss) {
      host.disk.segments.lose_power();
      reboot_host(host);
    } else if (fault.action == FaultAction::kWipeDisk) {
      host.disk = {};
    } else if (fault.action == FaultAction::kRestoreOldDisk) {
      host.disk = snapshots_.at({fault.index, node});
    }
  }
}

void Alliance::end_fault(const lab::FaultSpec& fault) {
  for (const NodeId& node : fault.nodes) update_fault_counts(fault, hosts_.at(node), -1);
}

void Alliance::update_fault_counts(const lab::FaultSpec& fault, Host& host, int change) {
  switch (fault.action) {
    case FaultAction::kKill:
    case FaultAction::kWipeDisk:
    case FaultAction::kRestoreOldDisk:
    case FaultAction::kPowerLoss:
      host.stop_count += change;
      break;
    case FaultAction::kPause:
      host.pause_count += change;
      break;
    case FaultAction::kPartition:
      host.partitions.inbound += change;
      [[fallthrough]];
    case FaultAction::kPartitionOutbound:
      host.partitions.outbound += change;
      break;
    case FaultAction::kStepClock:
      host.clock.wall_offset += change * from_seconds(fault.value_ms / 1000);
      break;
    case FaultAction::kSlow:
      if (change > 0) run_slow_period(fault, host);
      break;
    case FaultAction::kFullDisk:
      host.full_disk_count += change;
      break;
    case FaultAction::kHoldMirror:
      host.mirror_hold_count += change;
      break;
    case FaultAction::kImpair:
      host.partitions.update_impairments(fault.impairment, change);
      break;
    case FaultAction::kSlowSync:  // Simulated syncs take no time.
      break;
  }
  update_process(host);
}

void Alliance::run_slow_period(const lab::FaultSpec& fault, Host& host) {
  const double now_s = world_.get_time_s();
  const double until_s = fault.until_s.value_or(INFINITY);
  const double pause_s = now_s + fault.value_ms / 1000;
  if (pause_s >= until_s) return;
  world_.run_at(pause_s, [this, &host] {
    ++host.pause_count;
    update_process(host);
  });
  world_.run_at(std::min(until_s, now_s + fault.period_ms / 1000), [this, &fault, &host] {
    --host.pause_count;
    update_process(host);
    run_slow_period(fault, host);
  });
}

void Alliance::update_process(Host& host) {
  host.disk.events.is_full = host.full_disk_count > 0;
  host.disk.segments.free_bytes = host.full_disk_count > 0 ? 0 : SIZE_MAX;
  if (host.stop_count > 0) return host.process.reset();
  if (!host.process) start_process(host);
  host.process->loop.set_paused(host.pause_count > 0);
}

}  // namespace bifrost::simulation
