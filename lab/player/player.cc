#include "lab/player/player.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <iostream>
#include <thread>

#include "lab/cluster/processes.h"
#include "lab/cluster/provision.h"
#include "lab/player/playback.h"
#include "lab/player/start_barrier.h"
#include "lab/router/router.h"

namespace bifrost::lab {
namespace {

// A start fails when no further manager becomes ready for this long.
constexpr Duration kReadyTimeout = 120s;
constexpr Duration kMultiHostReadyTimeout = 600s;

[[noreturn]] void exit_with(const Result<>& result) {
  if (!result) std::cerr << result.error().message << '\n';
  std::_Exit(result ? EXIT_SUCCESS : EXIT_FAILURE);  // Other threads still use static objects.
}

bool has_own_nodes(const Json& status) {
  const auto are_all = [&](const char* list, const char* flag) {
    return std::ranges::all_of(status.value(list, std::vector<Json>()),
                               [&](const Json& node) { return node.value(flag, false); });
  };
  return status.contains("probes") && are_all("probes", "connected") &&
         are_all("enforcers", "data_plane_ready");
}

bool is_manager_ready(const Json& status) {
  return has_own_nodes(status) && status.value("ready", false) &&
         std::ranges::all_of(status.value("probes", std::vector<Json>()),
                             [](const Json& probe) { return probe.value("recording", false); });
}

// Also keeps the standard streams open.
void close_descriptors_except(const FileDescriptor& kept) {
  for (int descriptor = STDERR_FILENO + 1; descriptor < kept.get(); ++descriptor) close(descriptor);
  closefrom(std::max(kept.get(), STDERR_FILENO) + 1);
}

// A hub's router needs most of a core, and gets it only if it outweighs hundreds of runnable
// daemons and polling threads. Threads and daemons that start later inherit the caller's nice
// value.
void lower_priority_if_large(const Layout& layout) {
  constexpr size_t kMaxSmallNetworkCount = 100;
  constexpr int kNiceIncrement = 5;
  if (layout.networks.size() <= kMaxSmallNetworkCount) return;
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceIncrement);
}

class Player {
 public:
  Player(const Scenario& scenario, const Layout& layout)
      : scenario_(scenario),
        layout_(layout),
        history_(layout.paths.get_history_file(), clock_, history_queue_),
        supervisor_(scenario, layout),
        playback_{scenario, layout, clock_, history_, supervisor_} {}

  [[noreturn]] void run(std::optional<pid_t> owner_pid) {
    if (const Result<> result = fork_routers(); !result) stop_lab(result);
    lower_priority_if_large(layout_);
    if (const Result<> result = supervisor_.start_wan(); !result) stop_lab(result);
    sigset_t signals;
    sigemptyset(&signals);
    for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGCHLD}) sigaddset(&signals, number);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    if (history_queue_.receiver) {
      std::thread([this] {
        stop_lab(drain_history_queue(history_queue_, layout_.paths.get_history_file()));
      }).detach();
    }
    std::thread([this] {
      if (const Result<> result = start_alliance(); !result) stop_lab(result);
      play_scenario();
    }).detach();

    while (true) {
      const timespec owner_poll_interval{0, 200'000'000};
      const int number = sigtimedwait(&signals, nullptr, &owner_poll_interval);
      if (number > 0 && number != SIGCHLD) stop_lab({});
      if (owner_pid && !is_process_alive(*owner_pid)) stop_lab({});
      if (number != SIGCHLD) continue;
      for (const ProcessExit& process : supervisor_.reap_children()) record_exit(process);
    }
  }

 private:
  [[noreturn]] void stop_lab(const Result<>& cause) {
    const Result<> result = supervisor_.stop_processes();
    exit_with(cause ? result : cause);
  }

  // Forked routers share the parsed scenario, the clock and the history queue with the player.
  Result<> fork_routers() {
    constexpr size_t kMaxDirectWriterCount = 100;
    if (layout_.list_local_networks().size() > kMaxDirectWriterCount) {
      BIFROST_ASSIGN(history_queue_, create_history_queue());
    }
    for (const NetworkLayout* network : layout_.list_local_networks()) {
      const pid_t pid = fork();
      if (pid < 0) return make_system_error("start", "a router");
      if (pid == 0) {
        prctl(PR_SET_NAME, "bifrost-router");
        close_descriptors_except(history_queue_.sender);
        exit_with(run_router(scenario_, layout_, clock_, history_queue_, network->asn));
      }
      supervisor_.add_router(network->asn, pid);
    }
    return {};
  }

  Result<> start_alliance() {
    const Duration timeout = layout_.hosts.names.empty() ? kReadyTimeout : kMultiHostReadyTimeout;
    BIFROST_TRY(provision_nodes(scenario_, layout_));
    BIFROST_TRY(supervisor_.start_daemons([&](const NetworkLayout& network) {
      return wait_for_managers(network, has_own_nodes, timeout);
    }));
    for (const NetworkLayout* network : layout_.list_local_networks()) {
      BIFROST_TRY(wait_for_managers(*network, is_manager_ready, timeout));
      BIFROST_ASSIGN(const std::string token,
                     read_file(layout_.paths.get_token_file(network->asn)));
      playback_.clients.try_emplace(network->asn, *network, token, clock_, history_);
    }
    BIFROST_ASSIGN(const WallTime ready_time, wait_for_hosts(layout_.hosts, timeout));
    clock_.start(ready_time + from_seconds(scenario_.warm_up_s));
    return {};
  }

  Result<> wait_for_managers(const NetworkLayout& network, bool (*condition)(const Json& status),
                             Duration timeout) const {
    BIFROST_ASSIGN(const std::string token, read_file(layout_.paths.get_token_file(network.asn)));
    for (const NodeLayout& manager : network.managers) {
      BIFROST_ASSIGN(const auto client, HttpClient::create({to_string(manager.api), token, 5s}));
      std::string status_text;
      const auto is_ready = [&] {
        const Result<HttpResponse> response = client->send({"GET", "/v1/status"});
        status_text = response ? response->body : response.error().message;
        return condition(Json::parse(status_text, nullptr, /*allow_exceptions=*/false));
      };
      if (wait_until(is_ready, timeout)) continue;
      return make_error(ErrorCode::kTimeout, "{} is not ready after {} s: {}", manager.id,
                        to_seconds(timeout), status_text);
    }
    return {};
  }

  void play_scenario() {
    clock_.sleep_until(0);
    is_playing_ = true;
    history_.append("start", {}, 0);
    start_faults(playback_);
    start_usage_sampling(playback_);
    start_activity_sampling(playback_);
    start_alerts(playback_);
    start_actions(playback_);
    start_traces(playback_);
    start_query_loads(playback_);
    clock_.sleep_until(scenario_.duration_s);
    wait_until([this] { return !has_pending_work(); }, 3 * kRequestTimeout);
    history_.append("end", {});
  }

  // P5 applies to every attempt of a hedged trace, so stopping the managers must not end one.
  bool has_pending_work() const {
    return playback_.pending_task_count > 0 ||
           std::ranges::any_of(playback_.clients, [](const auto& entry) {
             return entry.second.has_pending_attempt("/v1/traces");
           });
  }

  void record_exit(const ProcessExit& process) {
    const bool is_signaled = WIFSIGNALED(process.wait_status);
    const char* kind = is_signaled ? "signal" : "exit_code";
    const int value =
        is_signaled ? WTERMSIG(process.wait_status) : WEXITSTATUS(process.wait_status);
    if (!is_playing_) {
      stop_lab(make_error(ErrorCode::kUnavailable, "{}\n{} ended during the start ({} {}); see {}",
                          read_log_tail(process.log_file), process.target, kind, value,
                          process.log_file.string()));
    }
    history_.append("exit", {{"target", process.target}, {kind, value}});
  }

  const Scenario& scenario_;
  const Layout& layout_;
  ScenarioClock clock_;
  HistoryQueue history_queue_;
  HistoryWriter history_;
  Supervisor supervisor_;
  Playback playback_;
  std::atomic<bool> is_playing_ = false;
};

}  // namespace

Result<> run_player(const LabOptions& options) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  BIFROST_ASSIGN(const Scenario scenario, load_scenario(options.scenario_file));
  BIFROST_ASSIGN(const HostList hosts, load_host_list(options.hosts_file, options.host));
  if (needs_wan(scenario)) {
    if (!hosts.names.empty()) return make_input_error("an impair fault needs a lab on one machine");
    BIFROST_TRY(enter_wan_namespace());
  }
  BIFROST_ASSIGN(Layout layout, create_layout(scenario, {options.directory}, hosts));
  layout.program_file =
      options.program_file.empty() ? get_program_directory() / "bifrost" : options.program_file;
  Player(scenario, layout).run(options.owner_pid);
}

}  // namespace bifrost::lab
