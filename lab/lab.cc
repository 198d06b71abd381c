#include "lab/lab.h"

#include <sys/wait.h>

#include <csignal>

#include "lab/cluster/budget.h"
#include "lab/cluster/history.h"
#include "lab/cluster/processes.h"
#include "lab/cluster/provision.h"

namespace bifrost::lab {
namespace {

namespace fs = std::filesystem;

Result<LabPaths> resolve_paths(const Path& directory) {
  std::error_code error;
  LabPaths paths{fs::weakly_canonical(fs::current_path() / directory, error)};
  if (!error) return paths;
  return make_error(ErrorCode::kIo, "cannot resolve {}: {}", directory.string(), error.message());
}

// Removes only what an earlier lab wrote.
Result<> prepare_directory(const LabPaths& paths, const std::string& scenario_text) {
  // SQLite opens no path over 512 bytes, and the managers' databases are below the directory.
  constexpr size_t kMaxDirectoryLength = 400;
  if (const size_t length = paths.root.native().size(); length > kMaxDirectoryLength) {
    return make_input_error(
        "the absolute path of --directory has {} bytes; SQLite's path limit allows at most {}",
        length, kMaxDirectoryLength);
  }
  if (!find_lab_processes(paths).empty()) {
    return make_input_error(
        "a lab is running in {0}; stop it with: bifrost-lab down --directory {0}",
        paths.root.string());
  }
  const Path state_directory = paths.get_state_directory();
  try {
    if (fs::exists(state_directory) && !fs::exists(paths.get_player_log())) {
      return make_input_error("{} exists and is not a lab's", state_directory.string());
    }
    fs::remove_all(state_directory);
    fs::remove(paths.get_cluster_file());
    fs::remove(paths.get_report_file());
    fs::create_directories(paths.get_capture_directory());
    fs::permissions(state_directory, fs::perms::owner_all);  // It holds keys and tokens.
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::kIo, "{}", error.what());
  }
  BIFROST_TRY(write_lab_file(paths.get_player_log(), ""));
  BIFROST_TRY(write_lab_file(paths.get_history_file(), ""));
  return write_lab_file(paths.get_scenario_file(), scenario_text);
}

Result<pid_t> spawn_player(const LabOptions& options, const LabPaths& paths) {
  Command command = {get_program_directory() / "bifrost-lab",
                     "play",
                     "--config",
                     paths.get_scenario_file(),
                     "--directory",
                     paths.root};
  if (!options.hosts_file.empty()) {
    command.insert(command.end(), {"--hosts", options.hosts_file, "--host", options.host});
  }
  if (!options.program_file.empty()) {
    command.insert(command.end(), {"--program", fs::absolute(options.program_file)});
  }
  if (options.owner_pid) {
    command.insert(command.end(), {"--owner-pid", std::to_string(*options.owner_pid)});
  }
  return spawn_process(command, paths.get_player_log(), /*starts_session=*/true);
}

Result<> wait_for_event(std::string_view type, const LabOptions& options, const LabPaths& paths,
                        pid_t player_pid) {
  HistoryReader reader(paths.get_history_file());
  const auto has_event = [&] {
    while (const std::optional<Json> event = reader.read_event()) {
      if (options.on_event) options.on_event(*event);
      if (event->value("event", "") == type) return true;
    }
    return false;
  };
  while (!wait_until(has_event, 200ms)) {
    if (options.is_cancelled && options.is_cancelled()) {
      return make_error(ErrorCode::kUnavailable, "interrupted");
    }
    if (!is_process_alive(player_pid)) {
      return make_error(ErrorCode::kUnavailable, "the lab stopped before the scenario's {}\n{}",
                        type, read_log_tail(paths.get_player_log()));
    }
  }
  return {};
}

Result<Scenario> play_until_event(std::string_view type, const LabOptions& options) {
  // The file may be a pipe, which can be read only once.
  BIFROST_ASSIGN(const std::string scenario_text, read_file(options.scenario_file));
  BIFROST_ASSIGN(Scenario scenario, parse_scenario_text(scenario_text, options.scenario_file));
  BIFROST_ASSIGN(const HostList hosts, load_host_list(options.hosts_file, options.host));
  const Resources needed = estimate_resources(scenario, hosts);
  const Resources available = measure_available_resources();
  BIFROST_TRY(check_budget(needed, available));
  if (const auto shortage = describe_core_shortage(needed, available)) {
    fmt::print(stderr, "warning: {}\n", *shortage);
  }
  BIFROST_ASSIGN(const LabPaths paths, resolve_paths(options.directory));
  BIFROST_TRY(prepare_directory(paths, scenario_text));
  BIFROST_ASSIGN(const pid_t player_pid, spawn_player(options, paths));
  const Result<> result = wait_for_event(type, options, paths, player_pid);
  if (result) return scenario;
  BIFROST_TRY(stop_lab(options.directory));
  return tl::unexpected(result.error());
}

}  // namespace

Result<> start_lab(const LabOptions& options) {
  BIFROST_TRY(play_until_event("start", options));
  return {};
}

Result<> stop_lab(const Path& directory) {
  BIFROST_ASSIGN(const LabPaths paths, resolve_paths(directory));
  // The player stops its own children, so that none remains as a zombie.
  for (const auto& process : find_lab_processes(paths)) {
    const pid_t pid = process.second;
    if (process.first != paths.get_scenario_file() || getsid(pid) != pid) continue;
    kill(pid, SIGTERM);
    kill(pid, SIGCONT);
    wait_until([&] { return !is_process_alive(pid); }, 60s);
    waitpid(pid, nullptr, WNOHANG);
  }
  return kill_lab_processes(paths);
}

Result<Report> run_lab(LabOptions options, bool keeps_running) {
  if (!keeps_running && !options.owner_pid) options.owner_pid = getpid();
  BIFROST_ASSIGN(const Scenario scenario, play_until_event("end", options));
  if (!keeps_running) BIFROST_TRY(stop_lab(options.directory));
  BIFROST_ASSIGN(const LabPaths paths, resolve_paths(options.directory));
  BIFROST_ASSIGN(const std::vector<Json> events, read_histories({paths.get_history_file()}));
  BIFROST_ASSIGN(Report report, check_history(scenario, events));
  BIFROST_TRY(write_lab_file(paths.get_report_file(), convert_report(report).dump(1) + '\n'));
  return report;
}

}  // namespace bifrost::lab
