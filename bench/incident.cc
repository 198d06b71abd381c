#include "bench/incident.h"

#include <CLI/CLI.hpp>
#include <numeric>
#include <random>
#include <ranges>

#include "bench/incident_scenario.h"
#include "common/files.h"
#include "lab/lab.h"
#include "lab/scenario/generator.h"
#include "tests/support/temporary_directory.h"

namespace bifrost::bench {
namespace {

// No lab starts that would probably end later than this.
constexpr Duration kTimeLimit = 560s;

struct IncidentBenchmarkOptions {
  WaveOptions waves{.seed = std::random_device{}()};
  int lab_count = 5;
  int fault_lab_count = 1;
  std::filesystem::path output_directory;
};

Report get_quantile(std::vector<double> values, double fraction) {
  const std::optional<double> quantile = lab::compute_quantile(std::move(values), fraction);
  if (!quantile) return nullptr;
  return round_for_report(*quantile);
}

Report get_mean(const std::vector<double>& values) {
  if (values.empty()) return nullptr;
  return round_for_report(std::accumulate(values.begin(), values.end(), 0.0) / values.size());
}

// False if, before the entry's limit, its own probe failed or members that lost both replicas
// separated it from the victim.
bool is_reachable(const lab::EntryReport& entry, const lab::IncidentReport& incident,
                  const lab::Scenario& scenario) {
  const auto alert = std::ranges::find(scenario.alerts, incident.alert, &lab::AlertSpec::id);
  const double end_s = entry.limited_s ? incident.sent_s + *entry.limited_s : *alert->close_s;
  std::set<Asn> failed_members;
  for (const lab::FaultSpec& fault : scenario.faults) {
    if (fault.at_s >= end_s || fault.until_s <= incident.sent_s) continue;
    if (fault.nodes[0] == NodeId{entry.asn, Role::kProbe, entry.link}) return false;
    if (fault.nodes.size() > 1) failed_members.insert(fault.nodes[0].asn);
  }
  return scenario.count_hops(incident.asn, failed_members).contains(entry.asn);
}

// One element per incident with a reachable entry.
struct IncidentResults {
  std::vector<double> named_s;
  std::vector<double> limited_s;
  std::vector<double> propagation_floor_s;
  std::vector<double> protocol_floor_s;
  std::vector<double> flood_removed_fractions;
  std::vector<double> legitimate_lost_fractions;
  // Of all processes of a role while the waves run, including their idle load.
  std::map<std::string, double> cpu_s;
  double manager_sent_bytes = 0;
  int missed_entry_count = 0;
  int unreachable_entry_count = 0;
  int innocent_limit_count = 0;

  void add_report(const lab::Report& report, const lab::Scenario& scenario) {
    innocent_limit_count += report.innocent_limit_count;
    for (const lab::IncidentReport& incident : report.incidents) add_incident(incident, scenario);
    for (const lab::UsageReport& usage : report.usage) {
      const double duration_s = usage.stop_s - usage.start_s;
      cpu_s[usage.role] += usage.cores.sum * duration_s;
      const auto rate = usage.counter_rates.find("bifrost_rpc_sent_bytes_total");
      if (usage.role == "manager" && rate != usage.counter_rates.end()) {
        manager_sent_bytes += rate->second.sum * duration_s;
      }
    }
  }

  Report compute_cost_per_incident() const {
    if (limited_s.empty()) return nullptr;
    Report cost{{"manager_sent_mb", round_for_report(manager_sent_bytes / 1e6 / limited_s.size())}};
    for (const auto& [role, total_s] : cpu_s) {
      cost[role + "_cpu_s"] = round_for_report(total_s / limited_s.size());
    }
    return cost;
  }

  // A reachable entry that was missed counts with the scenario's deadline as its time.
  void add_incident(const lab::IncidentReport& incident, const lab::Scenario& scenario) {
    std::optional<double> last_named_s;
    double last_limited_s = 0;
    bool is_fully_reachable = true;
    for (const lab::EntryReport& entry : incident.entries) {
      if (entry.exemption == "minor") continue;
      if (!is_reachable(entry, incident, scenario)) {
        ++unreachable_entry_count;
        is_fully_reachable = false;
        continue;
      }
      missed_entry_count += entry.limited_s ? 0 : 1;
      last_named_s =
          std::max(last_named_s.value_or(0), entry.named_s.value_or(scenario.name_deadline_s));
      last_limited_s =
          std::max(last_limited_s, entry.limited_s.value_or(scenario.limit_deadline_s));
    }
    if (!last_named_s) return;
    named_s.push_back(*last_named_s);
    limited_s.push_back(last_limited_s);
    propagation_floor_s.push_back(incident.propagation_delay_s);
    const std::map<Asn, int> hop_counts = scenario.count_hops(incident.asn);
    const int max_hop_count = std::ranges::max(hop_counts | std::views::values);
    protocol_floor_s.push_back(max_hop_count * scenario.round_trip_ms / 1000 +
                               incident.propagation_delay_s);
    if (is_fully_reachable && incident.flood_removed_fraction &&
        incident.legitimate_lost_fraction) {
      flood_removed_fractions.push_back(*incident.flood_removed_fraction);
      legitimate_lost_fractions.push_back(*incident.legitimate_lost_fraction);
    }
  }
};

// Plays one lab, adds its incidents to `results` and returns its own summary.
Result<Report> play_waves(const WaveOptions& options, const std::filesystem::path& directory,
                          IncidentResults& results) {
  BIFROST_ASSIGN(const lab::Json document, generate_wave_scenario(options));
  const std::filesystem::path scenario_file = directory / fmt::format("{}.json", options.seed);
  BIFROST_TRY(write_file_atomically(scenario_file, lab::format_scenario(document)));
  BIFROST_ASSIGN(const lab::Scenario scenario, lab::load_scenario(scenario_file));
  BIFROST_ASSIGN(const lab::Report report,
                 lab::run_lab({scenario_file, directory / std::to_string(options.seed)}));
  for (const lab::Violation& violation : report.violations) {
    fmt::print(stderr, "{}: {}\n", violation.promise, violation.message);
  }
  results.add_report(report, scenario);
  IncidentResults own_results;
  own_results.add_report(report, scenario);
  return Report{{"seed", options.seed},
                {"has_faults", options.has_faults},
                {"limited_p50_s", get_quantile(own_results.limited_s, 0.5)},
                {"limited_p99_s", get_quantile(own_results.limited_s, 0.99)},
                {"limited_max_s", get_quantile(own_results.limited_s, 1)},
                {"violation_count", report.violations.size()}};
}

Report summarize_results(const IncidentResults& healthy, const IncidentResults& faulty) {
  return {{"incident_count", healthy.limited_s.size()},
          {"named_p50_s", get_quantile(healthy.named_s, 0.5)},
          {"named_p99_s", get_quantile(healthy.named_s, 0.99)},
          {"limited_p50_s", get_quantile(healthy.limited_s, 0.5)},
          {"limited_p99_s", get_quantile(healthy.limited_s, 0.99)},
          {"propagation_floor_s", get_quantile(healthy.propagation_floor_s, 0.5)},
          {"protocol_floor_s", get_quantile(healthy.protocol_floor_s, 0.5)},
          {"cost_per_incident", healthy.compute_cost_per_incident()},
          {"incident_count_with_faults", faulty.limited_s.size()},
          {"limited_p50_with_faults_s", get_quantile(faulty.limited_s, 0.5)},
          {"limited_p99_with_faults_s", get_quantile(faulty.limited_s, 0.99)},
          {"limited_max_with_faults_s", get_quantile(faulty.limited_s, 1)},
          {"innocent_limit_count", healthy.innocent_limit_count + faulty.innocent_limit_count},
          {"missed_entry_count", healthy.missed_entry_count + faulty.missed_entry_count},
          {"unreachable_entry_count", faulty.unreachable_entry_count},
          {"flood_removed_fraction", get_mean(healthy.flood_removed_fractions)},
          {"min_flood_removed_fraction", get_quantile(healthy.flood_removed_fractions, 0)},
          {"legitimate_lost_fraction", get_mean(healthy.legitimate_lost_fractions)}};
}

Result<Report> run_incident_benchmark(const IncidentBenchmarkOptions& options) {
  const TemporaryDirectory temporary_directory;
  const std::filesystem::path directory =
      options.output_directory.empty() ? temporary_directory.get_path() : options.output_directory;
  const SystemClock clock;
  const TimePoint deadline = clock.now() + kTimeLimit;
  IncidentResults healthy;
  IncidentResults faulty;
  Report labs;
  Duration healthy_lab_duration{};
  WaveOptions waves = options.waves;
  // The labs with faults come first, so that a slow machine omits only repetitions.
  for (int index = 0; index < options.fault_lab_count + options.lab_count; ++index, ++waves.seed) {
    const TimePoint start_time = clock.now();
    if (start_time + healthy_lab_duration > deadline) break;
    waves.has_faults = index < options.fault_lab_count;
    BIFROST_ASSIGN(const Report summary,
                   play_waves(waves, directory, waves.has_faults ? faulty : healthy));
    fmt::print(stderr, "{}\n", summary.dump());
    labs.push_back(summary);
    if (!waves.has_faults) healthy_lab_duration = clock.now() - start_time;
  }
  Report report = summarize_results(healthy, faulty);
  report["labs"] = labs;
  return report;
}

}  // namespace

void add_incident_benchmark(CLI::App& app) {
  const auto options = std::make_shared<IncidentBenchmarkOptions>();
  CLI::App& command =
      add_benchmark(app, "incident", "Time from an alert to the rules at the flood's entries",
                    [options] { return run_incident_benchmark(*options); });
  command.option_defaults()->always_capture_default();
  WaveOptions& waves = options->waves;
  command.add_option("--networks", waves.network_count, "Number of networks");
  command.add_option("--probes", waves.probe_count, "Number of probes (default: 15 per network)");
  command.add_option("--seed", waves.seed, "Seed of the first lab")->default_str("random");
  command.add_option("--waves", waves.wave_count, "Waves of 20 incidents in each lab")
      ->check(CLI::Range(1, 50));
  command.add_option("--alert-spread-s", waves.alert_spread_s, "Interval of a wave's alerts")
      ->check(CLI::Range(0.0, 10.0));
  command
      .add_option("--background-destinations", waves.background_destination_count,
                  "Destinations per link")
      ->check(CLI::Range(1, 100'000'000));
  command.add_option("--labs", options->lab_count, "Labs without faults")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--fault-labs", options->fault_lab_count, "Labs with faults")
      ->check(CLI::NonNegativeNumber);
  const std::map<std::string, FaultKind> fault_kinds = {{"managers", FaultKind::kManagers},
                                                        {"driver", FaultKind::kDriver},
                                                        {"probe", FaultKind::kProbe},
                                                        {"transit", FaultKind::kTransit}};
  command
      .add_option_function<std::string>(
          "--fault",
          [&waves, fault_kinds](const std::string& name) {
            waves.fault_kind = fault_kinds.at(name);
          },
          "What fails in those labs")
      ->check(CLI::IsMember(fault_kinds))
      ->default_str("managers");
  command
      .add_option("--alert-hedge-ms", waves.alert_hedge_ms,
                  "Delay until an unacknowledged alert goes to the next replica")
      ->check(CLI::Range(0.0, 10000.0));
  command
      .add_option("--output-directory", options->output_directory, "Keeps scenarios and labs here")
      ->check(CLI::ExistingDirectory);
}

}  // namespace bifrost::bench
