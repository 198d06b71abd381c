#include <csignal>

#include "common/command.h"
#include "lab/cluster/history.h"
#include "lab/lab.h"
#include "lab/player/player.h"
#include "lab/scenario/generator.h"
#include "lab/scenario/json_reader.h"

namespace bifrost::lab {
namespace {

volatile std::sig_atomic_t is_interrupted = 0;

struct Arguments {
  GeneratorOptions generator;
  LabOptions lab;
  bool keeps_running = false;
  bool prints_json = false;
  std::vector<Path> history_files;
};

// Prints one line for each of the first few events of each kind.
class ProgressPrinter {
 public:
  explicit ProgressPrinter(LabPaths paths) : paths_(std::move(paths)) {}

  void operator()(const Json& event) {
    constexpr int kMaxLinesPerType = 12;
    const auto get_text = [&](const char* key) { return event.value(key, ""); };
    const std::string type = get_text("event");
    std::string line;
    if (type == "start") {
      line = describe_start().value_or("started");
    } else if (type == "alert") {
      line = fmt::format("alert {}: status {}", get_text("alert"), event.value("status", 0));
    } else if (type == "rule" && get_text("action") == "install") {
      line = fmt::format("AS{} limits {} to {} on link {}", event.value("asn", 0U),
                         get_text("vector"), get_text("destination"), get_text("link"));
    } else if (type == "fault") {
      line = fmt::format("{} of {} {}", get_text("phase"), get_text("action"), get_text("target"));
    }
    if (line.empty() || ++line_counts_[type] > kMaxLinesPerType) return;
    fmt::print(stderr, "{:7.2f} s  {}\n", event.value("t_s", 0.0), line);
  }

 private:
  Result<std::string> describe_start() const {
    BIFROST_ASSIGN(const Scenario scenario, load_scenario(paths_.get_scenario_file()));
    BIFROST_ASSIGN(const Json cluster, load_json(paths_.get_cluster_file()));
    const Asn victim = scenario.alerts.empty() ? scenario.networks[0].asn : scenario.alerts[0].asn;
    size_t probe_count = 0;
    std::string console;
    for (const Json& network : cluster.at("networks")) {
      probe_count += network.at("probes").size();
      if (network.at("asn") != victim.value) continue;
      const Json& manager = network.at("managers").at(0);
      console = fmt::format("\n{0:11}console of {1}: {2}/\n{0:11}token file: {3}", "", victim,
                            manager.value("api_url", ""), manager.value("token_file", ""));
    }
    return fmt::format("{} networks and {} probes are connected; playing for {} s{}",
                       cluster.at("networks").size(), probe_count, scenario.duration_s, console);
  }

  LabPaths paths_;
  std::map<std::string, int> line_counts_;
};

LabOptions make_interactive(LabOptions options) {
  for (const int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { is_interrupted = 1; });
  options.is_cancelled = [] { return is_interrupted != 0; };
  options.on_event = ProgressPrinter({options.directory});
  return options;
}

Result<> print_report(const Report& report, bool prints_json) {
  fmt::print("{}",
             prints_json ? convert_report(report).dump(1) + '\n' : '\n' + format_report(report));
  std::fflush(stdout);
  if (report.violations.empty()) return {};
  return make_input_error("the history has {} violations", report.violations.size());
}

void add_generate_command(CLI::App& app, GeneratorOptions& options) {
  CLI::App& command = *app.add_subcommand("generate", "Print a generated scenario");
  const auto add_number = [&]<typename Number>(const char* name, Number& value, double min,
                                               double max, const char* description) {
    return command.add_option(name, value, description)
        ->check(CLI::Range(static_cast<Number>(min), static_cast<Number>(max)).description(""))
        ->capture_default_str();
  };
  CLI::Option* networks =
      add_number("--networks", options.network_count, 1, kMaxNetworkCount, "Number of networks");
  command.add_option("--topology", options.topology_file, "GML file with one node per network")
      ->excludes(networks);
  command.add_option("--probes", options.probe_count, "Number of probes (default: 15 per network)")
      ->check(CLI::Range(2, 1'000'000).description(""));
  add_number("--incidents", options.incident_count, 0, 1e4, "Number of simultaneous floods");
  command.add_option("--seed", options.seed, "Random seed")->capture_default_str();
  add_number("--duration-s", options.duration_s, 15, 86400, "Floods stop 5 s before this time");
  add_number("--alert-spread-s", options.alert_spread_s, 0, 86400,
             "Interval that holds all alerts");
  add_number("--round-trip-ms", options.round_trip_ms, 0, 1e4, "Between neighbors' managers");
  add_number("--background-pps", options.background_pps, 0, 1e7, "Mean rate per probe");
  add_number("--background-destinations", options.background_destination_count, 1, 1e8,
             "Destinations per link; a full routing table has about 1000000");
  add_number("--entries", options.entry_count, 1, 1e5, "Entry links per flood");
  add_number("--flood-pps", options.flood_pps, 1, 1e7, "Rate of the largest flood");
  add_number("--min-flood-pps", options.min_flood_pps, 1, 1e7, "Lower bound on a flood's rate");
  command.add_flag("--reflections", options.has_reflections,
                   "Use DNS, NTP and CLDAP reflectors; the entries are the spoofers' links");
  add_number("--samples-per-s", options.samples_per_s, 0, 1e7, "Uploaded by all victims together");
  add_number("--traces", options.trace_count, 0, 1e4, "Number of traces of flood packets");
  add_number("--query-packets-per-s", options.query_packets_per_s, 0, 1e9, "Open-loop query load");
  command
      .add_option("--usage-at-s", options.usage_times_s, "Times at which to sample resource use")
      ->delimiter(',')
      ->check(CLI::NonNegativeNumber.description(""));
  add_number("--faults", options.fault_count, 0, 1e4, "Number of random temporary faults");
  command
      .add_option("--fault-actions", options.fault_actions,
                  "Actions to draw (default: kill to step_clock)")
      ->delimiter(',');
  add_number("--failed-manager-fraction", options.failed_manager_fraction, 0, 1,
             "Managers that are killed or paused permanently at the first alert");
  command.add_flag("--varied", options.is_varied, "Add rare members, floods and fault timings");
  CLI::Option* gated = command.add_flag("--gated")->description("Use the gate, as by default");
  const CLI::Option* strict =
      command.add_flag("--strict")->description("Use the strict policy")->excludes(gated);
  const CLI::Option* shared =
      command.add_flag("--shared-probes")->description("Serve a network's links from one process");
  set_command_action(command, [&options, strict, shared] {
    return generate_scenario(options).map([strict, shared](Json scenario) {
      if (*shared) scenario["shared_probes"] = true;
      scenario["verdict_policy"] = *strict ? "strict" : "gated";
      fmt::print("{}", format_scenario(scenario));
    });
  });
}

void add_directory_option(CLI::App& command, LabOptions& options) {
  command.add_option("--directory", options.directory, "Directory of the lab's files")->required();
}

void add_local_options(CLI::App& command, LabOptions& options) {
  add_directory_option(command, options);
  command.add_option("--program", options.program_file, "Run the daemons of this bifrost program")
      ->check(CLI::ExistingFile);
  command.add_option("--owner-pid", options.owner_pid, "Stop the lab when this process ends");
}

void add_start_options(CLI::App& command, LabOptions& options) {
  add_local_options(command, options);
  CLI::Option* hosts =
      command.add_option("--hosts", options.hosts_file, "Host list of a multi-host lab");
  hosts->needs(
      command.add_option("--host", options.host, "This host's name in the list")->needs(hosts));
}

CLI::App& add_scenario_command(CLI::App& app, const char* name, const char* description,
                               LabOptions& options) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("scenario", options.scenario_file, "Scenario file")->required();
  return command;
}

void add_lab_commands(CLI::App& app, Arguments& arguments) {
  LabOptions& options = arguments.lab;
  CLI::App& up = add_scenario_command(app, "up", "Start a lab and leave it playing", options);
  add_start_options(up, options);
  set_command_action(up, [&options] { return start_lab(make_interactive(options)); });

  CLI::App& down = *app.add_subcommand("down", "Stop all of a lab's processes");
  add_directory_option(down, options);
  set_command_action(down, [&options] { return stop_lab(options.directory); });

  CLI::App& run = add_scenario_command(app, "run", "Start, play, check and stop a lab", options);
  add_local_options(run, options);
  run.add_flag("--keep", arguments.keeps_running, "Leave the lab running afterward");
  run.add_flag("--json", arguments.prints_json, "Print the report as JSON");
  set_command_action(run, [&arguments]() -> Result<> {
    BIFROST_ASSIGN(const Report report,
                   run_lab(make_interactive(arguments.lab), arguments.keeps_running));
    return print_report(report, arguments.prints_json);
  });

  CLI::App& play = *app.add_subcommand("play", "The process that up and run start")->group("");
  play.add_option("--config", options.scenario_file)->required();
  add_start_options(play, options);
  set_command_action(play, [&options] { return run_player(options); });
}

void add_history_commands(CLI::App& app, Arguments& arguments) {
  CLI::App& merge = *app.add_subcommand("merge", "Print several hosts' histories in time order");
  merge.add_option("histories", arguments.history_files, "History files")->required();
  set_command_action(merge, [&arguments]() -> Result<> {
    BIFROST_ASSIGN(const std::vector<Json> events, read_histories(arguments.history_files));
    for (const Json& event : events) fmt::print("{}\n", event.dump());
    return {};
  });

  CLI::App& check =
      add_scenario_command(app, "check", "Check histories against their scenario", arguments.lab);
  check.add_option("histories", arguments.history_files, "History files")->required();
  check.add_flag("--json", arguments.prints_json, "Print the report as JSON");
  set_command_action(check, [&arguments]() -> Result<> {
    BIFROST_ASSIGN(const Scenario scenario, load_scenario(arguments.lab.scenario_file));
    BIFROST_ASSIGN(const std::vector<Json> events, read_histories(arguments.history_files));
    BIFROST_ASSIGN(const Report report, check_history(scenario, events));
    return print_report(report, arguments.prints_json);
  });
}

}  // namespace
}  // namespace bifrost::lab

int main(int argc, char** argv) {
  CLI::App app("Runs a Bifrost alliance of real daemons with synthetic traffic", "bifrost-lab");
  app.require_subcommand(1);
  bifrost::lab::Arguments arguments;
  bifrost::lab::add_generate_command(app, arguments.generator);
  bifrost::lab::add_lab_commands(app, arguments);
  bifrost::lab::add_history_commands(app, arguments);
  return bifrost::run_command_line(app, argc, argv);
}
