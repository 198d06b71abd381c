#include "bench/lab_runs.h"

#include <CLI/CLI.hpp>

#include "common/files.h"
#include "lab/cluster/history.h"
#include "lab/lab.h"
#include "lab/scenario/generator.h"
#include "tests/support/temporary_directory.h"

namespace bifrost::bench {

void add_lab_run_options(CLI::App& command, LabRunOptions& options) {
  command.add_option("--program", options.program_file, "Run the daemons of this bifrost program")
      ->check(CLI::ExistingFile);
  command
      .add_option("--output-directory", options.output_directory, "Keeps scenarios and labs here")
      ->check(CLI::ExistingDirectory);
}

Result<LabRun> play_lab(const LabRunOptions& options, const std::string& name,
                        const lab::Json& document) {
  const TemporaryDirectory temporary_directory;
  const std::filesystem::path directory =
      options.output_directory.empty() ? temporary_directory.get_path() : options.output_directory;
  const std::filesystem::path scenario_file = directory / (name + ".json");
  BIFROST_TRY(write_file_atomically(scenario_file, lab::format_scenario(document)));
  const lab::LabPaths paths{directory / name};
  const auto on_event = [&](const lab::Json& event) {
    if (!options.on_start || event["event"] != "start") return;
    options.on_start(lab::Json::parse(read_file(paths.get_cluster_file()).value()));
  };
  LabRun run;
  BIFROST_ASSIGN(run.scenario, lab::load_scenario(scenario_file));
  BIFROST_ASSIGN(run.report, lab::run_lab({.scenario_file = scenario_file,
                                           .directory = directory / name,
                                           .program_file = options.program_file,
                                           .on_event = on_event}));
  BIFROST_ASSIGN(run.events, lab::read_histories({paths.get_history_file()}));
  for (const lab::Violation& violation : run.report.violations) {
    if (!options.prints_violations) break;
    fmt::print(stderr, "{}: {}: {}\n", name, violation.promise, violation.message);
  }
  return run;
}

Report summarize_entry_times(const lab::Report& report,
                             std::optional<double> lab::EntryReport::* time_s) {
  constexpr double kMissedSeconds = 1e9;
  std::vector<double> times_s;
  for (const lab::IncidentReport& incident : report.incidents) {
    double& last_s = times_s.emplace_back(incident.entries.empty() ? kMissedSeconds : 0);
    for (const lab::EntryReport& entry : incident.entries) {
      if (!(entry.*time_s) && entry.exemption == "unreachable") continue;
      last_s = std::max(last_s, (entry.*time_s).value_or(kMissedSeconds));
    }
  }
  const auto get_time = [&](double fraction) -> Report {
    const double value = lab::compute_quantile(times_s, fraction).value();
    return value < kMissedSeconds / 1000 ? Report(round_for_report(value)) : Report();
  };
  return {{"p50_s", get_time(0.5)},
          {"p99_s", get_time(0.99)},
          {"missed_incident_count", std::ranges::count(times_s, kMissedSeconds)}};
}

int count_lapses(const LabRun& run) {
  std::map<std::string, double> close_times_s;
  for (const lab::AlertSpec& alert : run.scenario.alerts) {
    close_times_s[to_string(alert.destination)] = alert.close_s.value_or(run.scenario.duration_s);
  }
  std::map<std::pair<std::string, std::string>, int> rule_counts;
  int lapse_count = 0;
  for (const lab::Json& event : run.events) {
    if (event.at("event") != "rule" || event.at("action") == "renew") continue;
    const std::string destination = event.at("destination");
    int& rule_count = rule_counts[{event.at("link"), destination}];
    rule_count += event.at("action") == "install" ? 1 : -1;
    lapse_count += rule_count == 0 && event.at("t_s") < close_times_s[destination];
  }
  return lapse_count;
}

}  // namespace bifrost::bench
