#include "bench/congestion.h"

#include <CLI/CLI.hpp>
#include <random>

#include "bench/congestion_scenario.h"
#include "bench/lab_runs.h"

namespace bifrost::bench {
namespace {

struct CongestionBenchmarkOptions {
  CongestionOptions scenario{.seed = std::random_device{}()};
  std::vector<std::string> cases = {"lossless", "victim_50", "victim_90", "transit_50"};
  LabRunOptions lab;
};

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
                                    const CongestionBenchmarkOptions& options) {
  BIFROST_ASSIGN(const LabRun run,
                 play_lab(options.lab, name, generate_congestion_scenario(name, options.scenario)));
  const lab::Report& report = run.report;
  return Report{{"named", summarize_entry_times(report, &lab::EntryReport::named_s)},
                {"limited", summarize_entry_times(report, &lab::EntryReport::limited_s)},
                {"lapse_count", count_lapses(run)},
                {"innocent_limit_count", report.innocent_limit_count},
                {"violation_count", report.violations.size()},
                {"usage", summarize_growth(report)}};
}

Result<Report> run_congestion_benchmark(const CongestionBenchmarkOptions& options) {
  Report report = {{"seed", options.scenario.seed},
                   {"incident_count", options.scenario.incident_count}};
  for (const std::string& name : options.cases) {
    BIFROST_ASSIGN(report[name], play_congestion_case(name, options));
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
  command.add_option("--seed", scenario.seed, "Seed of the scenarios")->default_str("random");
  add_lab_run_options(command, options->lab);
}

}  // namespace bifrost::bench
