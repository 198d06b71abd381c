#include "lab/cluster/supervisor.h"

#include <arpa/inet.h>
#include <sched.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <cmath>

#include "lab/cluster/budget.h"
#include "lab/cluster/provision.h"
#include "lab/preload/durable_image.h"

namespace bifrost::lab {
namespace {

namespace fs = std::filesystem;

// Routers and clients stand for other machines. Without a higher priority than busy daemons, they
// delay packets by more than the protocol assumes.
constexpr int kDaemonNiceIncrement = 5;

int64_t to_nanoseconds(double milliseconds) {
  return std::llround(milliseconds * 1e6);
}

// Daemons that share one address layout take a tenth less CPU time (journal/density.md). This
// applies to the processes that the calling thread starts. It is limited to large labs that listen
// only on loopback addresses; a container may refuse it.
void disable_address_randomization_if_dense(const Layout& layout) {
  if (is_dense_lab(layout)) personality(ADDR_NO_RANDOMIZE);
}

CpuAssignment assign_cpus_if_dense(const Layout& layout) {
  // Fewer networks cannot be balanced statically.
  constexpr size_t kMaxUnpinnedNetworkCount = 100;
  if (layout.networks.size() <= kMaxUnpinnedNetworkCount || !is_dense_lab(layout)) return {};
  return assign_cpus(layout.list_local_networks(), list_allowed_cpus());
}

Result<> run_file_operations(const std::function<void()>& operations) {
  try {
    operations();
    return {};
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::kIo, "{}", error.what());
  }
}

// LD_PRELOAD cannot hold a path with a space, so the directory goes into LD_LIBRARY_PATH.
Result<Command> make_preload_prefix(const Path& control_file) {
  const Path library =
      get_program_directory().parent_path() / "lib/bifrost/libbifrost-lab-preload.so";
  if (access(library.c_str(), R_OK) != 0) return make_system_error("read", library.string());
  const char* inherited_path = std::getenv("LD_LIBRARY_PATH");
  std::string search_path = library.parent_path();
  if (inherited_path != nullptr && *inherited_path != '\0') {
    search_path += fmt::format(":{}", inherited_path);
  }
  return Command{"/usr/bin/env", "LD_LIBRARY_PATH=" + search_path,
                 "LD_PRELOAD=" + library.filename().string(),
                 fmt::format("{}={}", kControlFileVariable, control_file.string())};
}

}  // namespace

Supervisor::Supervisor(const Scenario& scenario, const Layout& layout)
    : scenario_(scenario), layout_(layout), cpu_assignment_(assign_cpus_if_dense(layout)) {}

void Supervisor::add_router(Asn asn, pid_t pid) {
  const std::lock_guard lock(mutex_);
  router_pids_[asn] = pid;
  pin_process(pid, cpu_assignment_.routers[asn]);
  children_[pid] = {fmt::format("router:{}", asn.value), 0, layout_.paths.get_player_log()};
}

Result<> Supervisor::start_daemons(const NetworkWaiter& wait_for_network) {
  std::map<NodeId, std::set<FaultAction>> actions;
  for (const FaultSpec& fault : scenario_.faults) {
    for (const NodeId& node : fault.nodes) actions[node].insert(fault.action);
  }
  disable_address_randomization_if_dense(layout_);
  // Managers dial higher ASNs, so in descending order most peers are already listening.
  std::vector<const NetworkLayout*> networks = layout_.list_local_networks();
  std::ranges::reverse(networks);
  const size_t window = std::max(2L, std::lround(count_available_cores()));
  for (size_t index = 0; index < networks.size(); ++index) {
    if (index >= window) BIFROST_TRY(wait_for_network(*networks[index - window]));
    for (const NodeLayout* node : networks[index]->list_nodes()) {
      const std::lock_guard lock(mutex_);
      BIFROST_TRY(add_daemon(node->id, actions[node->id]));
      BIFROST_TRY(start_daemon(daemons_.at(node->id)));
    }
  }
  const std::lock_guard lock(mutex_);
  return write_cluster_file();
}

Result<> Supervisor::add_daemon(const NodeId& node, const std::set<FaultAction>& actions) {
  using enum FaultAction;
  Daemon& daemon = daemons_[node];
  daemon.id = node;
  daemon.command = {layout_.program_file, to_string(node.role), "--config",
                    layout_.paths.get_config_file(node)};
  const double skew_ms = node.role == Role::kProbe
                             ? scenario_.get_link(node.name).find_end(node.asn)->clock_skew_ms
                             : scenario_.get_network(node.asn).clock_skew_ms;
  // The WAN adds the delay itself, but needs the source address that the library binds.
  const bool uses_wan = node.role == Role::kManager && needs_wan(scenario_);
  const double delay_ms =
      node.role == Role::kManager && !uses_wan ? scenario_.round_trip_ms / 2 : 0;
  const bool needs_library = uses_wan || skew_ms != 0 || delay_ms > 0 ||
                             actions.contains(kPowerLoss) || actions.contains(kPartition) ||
                             actions.contains(kPartitionOutbound) || actions.contains(kStepClock) ||
                             actions.contains(kFullDisk) || actions.contains(kSlowSync);
  if (!needs_library) return {};

  const Path directory = layout_.paths.get_node_directory(node);
  const Path control_file = directory / "control";
  BIFROST_ASSIGN(const Command prefix, make_preload_prefix(control_file));
  daemon.command.insert(daemon.command.begin(), prefix.begin(), prefix.end());
  daemon.control = map_control_block(control_file.c_str());
  if (daemon.control == nullptr) return make_system_error("map", control_file.string());
  daemon.control->wall_clock_offset_ns = to_nanoseconds(skew_ms);
  daemon.control->send_delay_ns = to_nanoseconds(delay_ms);
  daemon.control->listen_address =
      inet_addr(layout_.networks.at(node.asn).loopback_address.c_str());
  daemon.control->source_address = htonl(ntohl(daemon.control->listen_address) + 1);
  fs::weakly_canonical(layout_.paths.get_data_directory(node))
      .native()
      .copy(daemon.control->data_directory.data(), PATH_MAX - 1);
  if (!actions.contains(kPowerLoss)) return {};
  const Path image_directory = directory / "durable";
  image_directory.native().copy(daemon.control->image_directory.data(), PATH_MAX - 1);
  return run_file_operations(
      [&] { DurableImage(image_directory).reset(layout_.paths.get_data_directory(node)); });
}

Result<> Supervisor::start_daemon(Daemon& daemon) {
  if (is_stopped_) return make_error(ErrorCode::kUnavailable, "the lab is stopping");
  const Path log_file = layout_.paths.get_log_file(daemon.id);
  BIFROST_ASSIGN(daemon.pid, spawn_process(daemon.command, log_file));
  children_[daemon.pid] = {format_target(daemon.id), 0, log_file};
  setpriority(PRIO_PROCESS, daemon.pid,
              getpriority(PRIO_PROCESS, 0) + kDaemonNiceIncrement +
                  cpu_assignment_.nice_increments[daemon.id]);
  pin_process(daemon.pid, cpu_assignment_.daemons[daemon.id]);
  // A real probe has its own machine, so one that a manager wakes must not preempt that manager.
  const sched_param parameters{};
  if (daemon.id.role == Role::kProbe) sched_setscheduler(daemon.pid, SCHED_BATCH, &parameters);
  return {};
}

bool Supervisor::refresh_pid(Daemon& daemon) {
  // An unreaped child keeps its identifier, and may still have the command line of env.
  const auto child = children_.find(daemon.pid);
  if (child != children_.end() && child->second.target == format_target(daemon.id) &&
      is_process_alive(daemon.pid)) {
    return true;
  }
  const auto processes = find_lab_processes(layout_.paths);
  const auto process = processes.find(layout_.paths.get_config_file(daemon.id));
  if (process == processes.end()) return false;
  daemon.pid = process->second;
  return true;
}

void Supervisor::signal_daemon(Daemon& daemon, int signal_number) {
  if (refresh_pid(daemon)) kill(daemon.pid, signal_number);
}

Result<> Supervisor::kill_daemon(Daemon& daemon) {
  if (!refresh_pid(daemon)) return {};
  children_.erase(daemon.pid);
  return kill_processes({daemon.pid});
}

Result<> Supervisor::begin_fault(const FaultSpec& fault) {
  const std::lock_guard lock(mutex_);
  for (const NodeId& node : fault.nodes) BIFROST_TRY(apply_fault(fault, daemons_.at(node), 1));
  return {};
}

Result<> Supervisor::end_fault(const FaultSpec& fault) {
  const std::lock_guard lock(mutex_);
  for (const NodeId& node : fault.nodes) BIFROST_TRY(apply_fault(fault, daemons_.at(node), -1));
  return write_cluster_file();
}

void Supervisor::suspend_nodes(const std::vector<NodeId>& nodes, int step) {
  const std::lock_guard lock(mutex_);
  for (const NodeId& node : nodes) update_pause_count(daemons_.at(node), step);
}

void Supervisor::update_pause_count(Daemon& daemon, int step) {
  daemon.pause_count += step;
  signal_daemon(daemon, daemon.pause_count > 0 ? SIGSTOP : SIGCONT);
}

Result<> Supervisor::apply_fault(const FaultSpec& fault, Daemon& daemon, int step) {
  switch (fault.action) {
    case FaultAction::kPause:
      update_pause_count(daemon, step);
      return {};
    case FaultAction::kSlow:        // The player calls suspend_nodes() in every period.
    case FaultAction::kHoldMirror:  // The router follows the scenario by itself.
      return {};
    case FaultAction::kImpair:
      wan_.set_fault_active(fault, step > 0);
      return {};
    case FaultAction::kFullDisk:
      daemon.control->full_disk_count += step;
      return {};
    case FaultAction::kSlowSync:
      daemon.control->sync_delay_ns += step * to_nanoseconds(fault.value_ms);
      return {};
    case FaultAction::kPartition:
      daemon.control->inbound_partition_count += step;
      [[fallthrough]];
    case FaultAction::kPartitionOutbound:
      daemon.control->outbound_partition_count += step;
      return {};
    case FaultAction::kStepClock:
      daemon.control->wall_clock_offset_ns += step * to_nanoseconds(fault.value_ms);
      return {};
    default:
      break;
  }
  daemon.kill_count += step;
  if (step > 0) {
    BIFROST_TRY(kill_daemon(daemon));
    return fault.action == FaultAction::kKill ? Result<>() : replace_disk(fault, daemon);
  }
  if (daemon.kill_count > 0 || refresh_pid(daemon)) return {};
  BIFROST_TRY(start_daemon(daemon));
  if (daemon.pause_count > 0) signal_daemon(daemon, SIGSTOP);
  return {};
}

Result<> Supervisor::replace_disk(const FaultSpec& fault, const Daemon& daemon) const {
  const Path data_directory = layout_.paths.get_data_directory(daemon.id);
  const Path image_directory = daemon.control ? daemon.control->image_directory.data() : "";
  return run_file_operations([&] {
    if (fault.action == FaultAction::kPowerLoss) {
      DurableImage(image_directory).restore(data_directory);
    } else {
      fs::remove_all(data_directory);
    }
    if (fault.action == FaultAction::kRestoreOldDisk) {
      fs::rename(get_snapshot_directory(fault, daemon.id), data_directory);
    }
    if (!image_directory.empty()) DurableImage(image_directory).reset(data_directory);
  });
}

Path Supervisor::get_snapshot_directory(const FaultSpec& fault, const NodeId& node) const {
  return layout_.paths.get_node_directory(node) / fmt::format("snapshot-{}", fault.index);
}

Result<> Supervisor::take_snapshots(const FaultSpec& fault) {
  const std::lock_guard lock(mutex_);
  for (const NodeId& node : fault.nodes) {
    Daemon& daemon = daemons_.at(node);
    signal_daemon(daemon, SIGSTOP);  // Makes the copy crash-consistent.
    const Result<> result = run_file_operations([&] {
      const Path data_directory = layout_.paths.get_data_directory(node);
      fs::create_directories(data_directory);
      fs::copy(data_directory, get_snapshot_directory(fault, node), fs::copy_options::recursive);
    });
    if (daemon.pause_count == 0) signal_daemon(daemon, SIGCONT);
    BIFROST_TRY(result);
  }
  return {};
}

pid_t Supervisor::get_pid(const NodeId& node) {
  const std::lock_guard lock(mutex_);
  return daemons_.at(node).pid;
}

std::vector<RunningProcess> Supervisor::list_processes() {
  const std::lock_guard lock(mutex_);
  std::vector<RunningProcess> processes = {{"player:0", getpid()}};
  for (const auto& [asn, pid] : router_pids_) {
    processes.push_back({fmt::format("router:{}", asn.value), pid});
  }
  for (const auto& [id, daemon] : daemons_) {
    processes.push_back({format_target(id), daemon.pid, daemon.control});
  }
  return processes;
}

uint64_t Supervisor::get_sync_count(const NodeId& node) {
  const std::lock_guard lock(mutex_);
  const ControlBlock* control = daemons_.at(node).control;
  return control == nullptr ? 0 : control->io.sync_count.load();
}

Duration Supervisor::get_clock_offset(const NodeId& node) {
  const std::lock_guard lock(mutex_);
  const ControlBlock* control = daemons_.at(node).control;
  return Duration(control == nullptr ? 0 : control->wall_clock_offset_ns.load());
}

std::vector<ProcessExit> Supervisor::reap_children() {
  const std::lock_guard lock(mutex_);
  std::vector<ProcessExit> exits;
  int wait_status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &wait_status, WNOHANG)) > 0;) {
    auto child = children_.extract(pid);
    if (child) exits.emplace_back(std::move(child.mapped())).wait_status = wait_status;
  }
  return exits;
}

Result<> Supervisor::stop_processes() {
  is_stopped_ = true;
  const std::lock_guard lock(mutex_);
  for (const auto& [pid, child] : children_) kill(pid, SIGKILL);
  children_.clear();
  while (wait(nullptr) > 0) continue;
  return kill_lab_processes(layout_.paths);
}

Json Supervisor::describe_node(const NodeLayout& node) const {
  const Daemon& daemon = daemons_.at(node.id);
  const LabPaths& paths = layout_.paths;
  Json entry = {{"target", format_target(node.id)},
                {"pid", daemon.pid},
                {"command", daemon.command},
                {"data_directory", paths.get_data_directory(node.id)},
                {"config_file", paths.get_config_file(node.id)},
                {"log_file", paths.get_log_file(node.id)},
                {"listen", to_string(node.tls)},
                {"metrics_url", fmt::format("http://{}/metrics", node.metrics)}};
  if (node.id.role == Role::kManager) {
    entry["api_url"] = fmt::format("http://{}", node.api);
    entry["token_file"] = paths.get_token_file(node.id.asn);
    entry["read_only_token_file"] = paths.get_read_only_token_file(node.id.asn);
  }
  return entry;
}

Result<> Supervisor::write_cluster_file() const {
  Json cluster = {{"player_pid", getpid()},
                  {"scenario_file", layout_.paths.get_scenario_file()},
                  {"networks", Json::array()}};
  for (const NetworkLayout* network : layout_.list_local_networks()) {
    Json entry = {{"asn", network->asn.value},
                  {"router_pid", router_pids_.at(network->asn)},
                  {"managers", Json::array()},
                  {"enforcers", Json::array()},
                  {"probes", Json::array()}};
    for (const NodeLayout* node : network->list_nodes()) {
      if (node->id.role != Role::kProbe)
        entry[fmt::format("{}s", node->id.role)].push_back(describe_node(*node));
    }
    for (const auto& [link, probe] : network->probes) {
      Json description = describe_node(network->probes.at(probe.process_name));
      description["target"] = format_target(probe.id);
      description["link"] = link;
      description["feed_in"] = to_string(probe.feeds[wire::DIRECTION_IN]);
      description["feed_out"] = to_string(probe.feeds[wire::DIRECTION_OUT]);
      entry["probes"].push_back(std::move(description));
    }
    cluster["networks"].push_back(std::move(entry));
  }
  return write_lab_file(layout_.paths.get_cluster_file(), cluster.dump(1) + '\n');
}

}  // namespace bifrost::lab
