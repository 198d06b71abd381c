// Every host and router of a scenario, and the scenario's faults.
#pragma once

#include "tests/simulation/daemons.h"

namespace bifrost::simulation {

class Alliance {
 public:
  explicit Alliance(World& world);

  // These return null while the daemon is not running.
  ManagerProcess* find_manager(const NodeId& node);
  ProbeProcess* find_probe(const NodeId& node);

  const HostClock& get_clock(const NodeId& node) const { return hosts_.at(node).clock; }
  bool is_mirror_held(const NodeId& probe) const { return hosts_.at(probe).mirror_hold_count > 0; }
  lab::RuleTable& get_router(Asn asn) { return routers_.at(asn); }

  void take_snapshots(const lab::FaultSpec& fault);
  void begin_fault(const lab::FaultSpec& fault);
  void end_fault(const lab::FaultSpec& fault);

 private:
  struct DialedPair {
    Host* dialer = nullptr;
    Host* peer = nullptr;
    lab::Random* random = nullptr;
  };

  Host& add_host(const NodeId& node, double clock_skew_ms);
  void reboot_host(Host& host);
  void start_process(Host& host);
  bool is_dialed(const NodeId& dialer, const NodeId& peer) const;
  void maintain_connections();
  // `change` is 1 when the fault begins and -1 when it ends.
  void update_fault_counts(const lab::FaultSpec& fault, Host& host, int change);
  // Lets the process run for the fault's `value_ms`, pauses it until the period ends, and repeats.
  void run_slow_period(const lab::FaultSpec& fault, Host& host);
  // Applies the host's fault counts.
  void update_process(Host& host);

  World& world_;
  std::shared_ptr<const Roster> roster_;
  std::map<Asn, lab::RuleTable> routers_;
  std::map<NodeId, Host> hosts_;
  std::vector<DialedPair> dialed_pairs_;
  std::map<std::pair<size_t, NodeId>, Disk> snapshots_;  // By fault index and node.
};

}  // namespace bifrost::simulation
