// The files, hosts and listening addresses of one lab's processes.
#pragma once

#include "common/files.h"
#include "lab/scenario/scenario.h"

namespace bifrost::lab {

using Path = std::filesystem::path;

struct LabPaths {
  Path root;  // Canonical.

  Path get_cluster_file() const { return root / "cluster.json"; }
  Path get_history_file() const { return root / "history.jsonl"; }
  Path get_report_file() const { return root / "report.json"; }
  Path get_state_directory() const { return root / "state"; }
  Path get_scenario_file() const { return get_state_directory() / "scenario.json"; }
  Path get_player_log() const { return get_state_directory() / "player.log"; }
  Path get_capture_directory() const { return get_state_directory() / "captures"; }
  Path get_sample_capture(size_t alert_index) const;
  Path get_trace_capture(size_t trace_index) const;
  Path get_network_directory(Asn asn) const;
  Path get_token_file(Asn asn) const { return get_network_directory(asn) / "api.token"; }
  Path get_read_only_token_file(Asn asn) const {
    return get_network_directory(asn) / "read-only.token";
  }
  Path get_node_directory(const NodeId& node) const;
  Path get_config_file(const NodeId& node) const { return get_node_directory(node) / "node.toml"; }
  Path get_log_file(const NodeId& node) const { return get_node_directory(node) / "node.log"; }
  Path get_data_directory(const NodeId& node) const { return get_node_directory(node) / "data"; }
};

// The machines that share one scenario. Empty for a lab on one machine.
struct HostList {
  std::vector<std::string> names;
  size_t local_index = 0;
  std::string secret;  // Every host derives the same keys from it.
};

// An empty `path` gives an empty list.
Result<HostList> load_host_list(const Path& path, const std::string& local_name);

struct NodeLayout {
  NodeId id;
  Endpoint tls;
  Endpoint metrics;
  Endpoint api;                   // Managers on this host only.
  std::array<Endpoint, 2> feeds;  // Probes only. Indexed by Direction.
  // Probes only: the name of the probe whose process serves this link. If that is another one,
  // nothing listens at `tls` and `metrics`.
  std::string process_name;
};

struct NetworkLayout {
  Asn asn;
  bool is_local = false;
  std::string loopback_address;
  Endpoint router;     // Receives packets from other routers.
  Endpoint dataplane;  // Receives the enforcer's commands.
  std::vector<NodeLayout> managers;
  NodeLayout enforcer;
  std::map<std::string, NodeLayout> probes;  // By link.
  std::vector<const LinkSpec*> links;

  // Returns the nodes that have a process.
  std::vector<const NodeLayout*> list_nodes() const;
  // Returns the probes that the process of `probe` serves.
  std::vector<const NodeLayout*> list_served_probes(const NodeLayout& probe) const;
};

// Several labs share a machine without port collisions: each reserves a block of 127.0.0.0/8, in
// which each network has an address. The APIs use reserved ports of 127.0.0.1, which HTTP proxy
// settings and port forwarding expect. The reservations last as long as the Layout.
struct Layout {
  LabPaths paths;
  HostList hosts;
  std::map<Asn, NetworkLayout> networks;
  std::vector<FileDescriptor> reservations;
  Path program_file;  // The daemons' program.

  std::vector<const NetworkLayout*> list_local_networks() const;
};

// Returns NodeLayout::process_name for each probe. With `has_shared_probes`, only the target of a
// fault keeps a process of its own.
std::map<NodeId, std::string> assign_probe_processes(const Scenario& scenario);

// Returns the index of each network's host. The hosts get similar numbers of processes.
std::map<Asn, size_t> assign_hosts(const Scenario& scenario, const HostList& hosts);

// `scenario` must outlive the result.
Result<Layout> create_layout(const Scenario& scenario, LabPaths paths, HostList hosts);

}  // namespace bifrost::lab
