#include "bench/congestion.h"

#include <CLI/CLI.hpp>
#include <random>

#include "bench/congestion_scenario.h"
#include "common/files.h"
#include "lab/cluster/history.h"
#include "lab/lab.h"
#include "lab/scenario/generator.h"
#include "tests/support/temporary_directory.h"

namespace bifrost::bench {
namespace {

struct CongestionBenchmarkOptions {
  CongestionOptions scenario{.seed = std::random_device{}()};
  std::vector<std::string> cases = {"lossless", "victim_50", "victim_90", "transit_50"};
  std::filesystem::path output_directory;
  std::filesystem::path program_file;
};

// Of the times for the last entry of each incident. A missed entry makes that time null, unless its
// member was down.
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

// Counts the times that a link lost its last rule for a destination before the incident's close.
int count_lapses(const lab::Scenario& scenario, const std::vector<lab::Json>& events) {
  std::map<std::string, double> close_times_s;
  for (const lab::AlertSpec& alert : scenario.alerts) {
    close_times_s[to_string(alert.destination)] = *alert.close_s;
  }
  std::map<std::pair<std::string, std::string>, int> rule_counts;
  int lapse_count = 0;
  for (const lab::Json& event : events) {
    if (event.at("event") != "rule" || event.at("action") == "renew") continue;
    const std::string destination = event.at("destination");
    int& rule_count = rule_counts[{event.at("link"), destination}];
    rule_count += event.at("action") == "install" ? 1 : -1;
    lapse_count += rule_count == 0 && event.at("t_s") < close_times_s[destination];
  }
  return lapse_count;
}

// Maps each role to its largest process at the end of each interval.
Report summarize_growth(const lab::Report& report) {
  Report roles = Report::object();
  for (const lab::UsageReport& usage : report.usage) {
    Report& role = roles[usage.role];
    role["cores"].push_back(round_for_report(usage.cores.max));
    role["peak_resident_kib"].push_back(usage.peak_resident_bytes >> 10);
    role["descriptor_count"].push_back(usage.descriptor_count);
    role["disk_kib"].push_back(usage.disk_bytes >> 10);
  }
  return roles;
}

Result<Report> play_congestion_case(const std::string& name,
                                    const CongestionBenchmarkOptions& options,
                                    const std::filesystem::path& directory) {
  const std::filesystem::path scenario_file = directory / (name + ".json");
  BIFROST_TRY(write_file_atomically(
      scenario_file, lab::format_scenario(generate_congestion_scenario(name, options.scenario))));
  BIFROST_ASSIGN(const lab::Scenario scenario, lab::load_scenario(scenario_file));
  BIFROST_ASSIGN(const lab::Report report, lab::run_lab({.scenario_file = scenario_file,
                                                         .directory = directory / name,
                                                         .program_file = options.program_file}));
  BIFROST_ASSIGN(const std::vector<lab::Json> events,
                 lab::read_histories({lab::LabPaths{directory / name}.get_history_file()}));
  for (const lab::Violation& violation : report.violations) {
    fmt::print(stderr, "{}: {}: {}\n", name, violation.promise, violation.message);
  }
  return Report{{"named", summarize_entry_times(report, &lab::EntryReport::named_s)},
                {"limited", summarize_entry_times(report, &lab::EntryReport::limited_s)},
                {"lapse_count", count_lapses(scenario, events)},
                {"innocent_limit_count", report.innocent_limit_count},
                {"violation_count", report.violations.size()},
                {"usage", summarize_growth(report)}};
}

Result<Report> run_congestion_benchmark(const CongestionBenchmarkOptions& options) {
  const TemporaryDirectory temporary_directory;
  const std::filesystem::path directory =
      options.output_directory.empty() ? temporary_directory.get_path() : options.output_directory;
  Report report = {{"seed", options.scenario.seed},
                   {"incident_count", options.scenario.incident_count}};
  for (const std::string& name : options.cases) {
    BIFROST_ASSIGN(report[name], play_congestion_case(name, options, directory));
  }
  return report;
}

}  // namespace

void add_congestion_benchmark(CLI::App& app) {
  const auto options = std::make_shared<CongestionBenchmarkOptions>();
  CLI::App& command = add_benchmark(
      app, "congestion", "Names, limits and lapses on impaired control links (needs root)",
      [options] { return run_congestion_benchmark(*options); });
  command.option_defaults()->always_capture_default();
  CongestionOptions& scenario = options->scenario;
  command.add_option("--cases", options->cases, "One lab is played for each")
      ->delimiter(',')
      ->check(CLI::IsMember(list_congestion_cases()));
  command.add_option("--networks", scenario.network_count, "Number of networks")
      ->check(CLI::Range(3, 100));
  command.add_option("--incidents", scenario.incident_count, "Alerts per case, 2 s apart")
      ->check(CLI::Range(1, 10000));
  command.add_option("--duration-s", scenario.incident_duration_s, "From each alert to its close")
      ->check(CLI::Range(1, 7200));
  command.add_flag("--usage", scenario.samples_usage, "Reports resource use in six intervals");
  command.add_option("--program", options->program_file, "Run the daemons of this bifrost program")
      ->check(CLI::ExistingFile);
  command.add_option("--seed", scenario.seed, "Seed of the scenarios")->default_str("random");
  command
      .add_option("--output-directory", options->output_directory, "Keeps scenarios and labs here")
      ->check(CLI::ExistingDirectory);
}

}  // namespace bifrost::bench
