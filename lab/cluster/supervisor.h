// Owns this host's daemons: starts them, applies faults to them and keeps cluster.json current. It
// never restarts a daemon by itself, and adopts one that a user restarted. Thread-safe.
#pragma once

#include <mutex>
#include <set>

#include "lab/cluster/cpu_assignment.h"
#include "lab/cluster/processes.h"
#include "lab/cluster/wan.h"
#include "lab/preload/control_block.h"

namespace bifrost::lab {

// A child process that ended although the lab did not kill it.
struct ProcessExit {
  std::string target;
  int wait_status = 0;
  Path log_file;
};

struct RunningProcess {
  std::string target;
  pid_t pid = 0;
  const ControlBlock* control = nullptr;  // Null without the preloaded library.
};

class Supervisor {
 public:
  using NetworkWaiter = std::function<Result<>(const NetworkLayout& network)>;

  Supervisor(const Scenario& scenario, const Layout& layout);

  // Call before the first daemon starts, while no other thread waits for child processes.
  Result<> start_wan() { return needs_wan(scenario_) ? wan_.start_relay() : Result<>(); }
  void add_router(Asn asn, pid_t pid);
  // Starts only a few networks at a time. With thousands of concurrent TLS handshakes, all of them
  // time out and repeat. `wait_for_network` returns once a network's own nodes are connected.
  Result<> start_daemons(const NetworkWaiter& wait_for_network);

  // Faults on one daemon may overlap: it runs again when the last one that stops it has ended.
  Result<> begin_fault(const FaultSpec& fault);
  Result<> end_fault(const FaultSpec& fault);
  // `step` is 1 to stop the processes and -1 to let them continue.
  void suspend_nodes(const std::vector<NodeId>& nodes, int step);
  // Copies the data directories that a kRestoreOldDisk fault later restores.
  Result<> take_snapshots(const FaultSpec& fault);

  // Of the process that the lab most recently started or adopted.
  pid_t get_pid(const NodeId& node);
  // Returns this process, the routers, and each daemon as get_pid() does.
  std::vector<RunningProcess> list_processes();
  // Is 0 for a daemon without the preloaded library.
  uint64_t get_sync_count(const NodeId& node);
  // The sum of the daemon's clock skew and active clock steps.
  Duration get_clock_offset(const NodeId& node);

  std::vector<ProcessExit> reap_children();
  // Kills and reaps every process of the lab. No daemon starts afterward.
  Result<> stop_processes();

 private:
  struct Daemon {
    NodeId id;
    Command command;
    pid_t pid = 0;
    ControlBlock* control = nullptr;  // Null without the preloaded library.
    int kill_count = 0;               // Of active faults.
    int pause_count = 0;
  };

  Result<> add_daemon(const NodeId& node, const std::set<FaultAction>& actions);
  Result<> start_daemon(Daemon& daemon);
  Result<> kill_daemon(Daemon& daemon);
  void signal_daemon(Daemon& daemon, int signal_number);
  void update_pause_count(Daemon& daemon, int step);
  // Updates daemon.pid. Returns false if the daemon is not running.
  bool refresh_pid(Daemon& daemon);
  // `step` is 1 at the beginning of the fault and -1 at its end.
  Result<> apply_fault(const FaultSpec& fault, Daemon& daemon, int step);
  Result<> replace_disk(const FaultSpec& fault, const Daemon& daemon) const;
  Path get_snapshot_directory(const FaultSpec& fault, const NodeId& node) const;
  Json describe_node(const NodeLayout& node) const;
  Result<> write_cluster_file() const;

  const Scenario& scenario_;
  const Layout& layout_;
  std::mutex mutex_;
  CpuAssignment cpu_assignment_;
  Wan wan_{scenario_, layout_};
  std::map<NodeId, Daemon> daemons_;
  std::map<Asn, pid_t> router_pids_;
  std::map<pid_t, ProcessExit> children_;  // Those that are expected to keep running.
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace bifrost::lab
