#include "bench/cost.h"

#include <CLI/CLI.hpp>
#include <random>

#include "bench/lab_runs.h"
#include "lab/scenario/generator.h"

namespace bifrost::bench {
namespace {

using lab::Json;

constexpr double kFirstPhaseSeconds = 3;
// The lab reads the daemons' usage one after another, and must finish before the alert.
constexpr double kSampleLeadSeconds = 1.5;
constexpr double kFloodRampSeconds = 0.5;
constexpr double kCostWarmUpSeconds = 11;

struct CostOptions {
  lab::GeneratorOptions generator{.seed = std::random_device{}(),
                                  .round_trip_ms = 80,
                                  .flood_pps = 3000,
                                  .min_flood_pps = 3000,
                                  .samples_per_s = 0,
                                  .trace_count = 0};
  int first_incident_count = 4;
  int steady_incident_count = 20;
  double steady_start_s = 16;
  double steady_window_s = 30;  // Has one audit.
  bool has_shared_probes = false;
  bool lists_counters = false;
  LabRunOptions lab;
};

// Two usage intervals of equal length, both with the floods: one without incidents, one with.
struct WindowPair {
  double idle_start_s = 0;
  double busy_start_s = 0;
};

// Maps "ROLE SERIES" to an amount. The series "cpu_s" is the CPU time.
using Amounts = std::map<std::string, double>;

Amounts compute_net_amounts(const lab::Report& report, const WindowPair& windows) {
  Amounts amounts;
  for (const lab::UsageReport& usage : report.usage) {
    if (usage.start_s != windows.idle_start_s && usage.start_s != windows.busy_start_s) continue;
    const double weight_s =
        (usage.stop_s - usage.start_s) * (usage.start_s == windows.busy_start_s ? 1 : -1);
    amounts[usage.role + " cpu_s"] += weight_s * usage.cores.sum;
    for (const auto& [series, rate] : usage.counter_rates) {
      amounts[usage.role + ' ' + series] += weight_s * rate.sum;
    }
  }
  return amounts;
}

Report summarize_amounts(const Amounts& amounts, double divisor, bool lists_counters) {
  const auto sum_series = [&](std::string_view pattern) {
    double sum = 0;
    for (const auto& [name, amount] : amounts) sum += name.find(pattern) != name.npos ? amount : 0;
    return sum / divisor;
  };
  const double byte_count =
      sum_series("rpc_sent_bytes_total") + sum_series("rpc_sent_datagram_bytes_total");
  Report summary = {{"manager_cpu_ms", round_for_report(1e3 * sum_series("manager cpu_s"))},
                    {"probe_cpu_ms", round_for_report(1e3 * sum_series("probe cpu_s"))},
                    {"enforcer_cpu_ms", round_for_report(1e3 * sum_series("enforcer cpu_s"))},
                    {"sent_kb", round_for_report(byte_count / 1e3)},
                    {"frames", round_for_report(sum_series("rpc_sent_messages_total"))},
                    {"manager_fsyncs", round_for_report(sum_series("manager lab_syncs_total"))},
                    {"enforcer_fsyncs", round_for_report(sum_series("enforcer lab_syncs_total"))},
                    {"signature_checks", round_for_report(sum_series("signature_checks_total"))}};
  for (const auto& [name, amount] : amounts) {
    if (lists_counters) summary["counters"][name] = round_for_report(amount / divisor);
  }
  return summary;
}

void add_usage_samples(Json& scenario, std::initializer_list<double> times_s) {
  for (const double time_s : times_s) scenario["usage_samples"].push_back({{"at_s", time_s}});
}

Result<Json> generate_cost_scenario(lab::GeneratorOptions options, int incident_count,
                                    double duration_s) {
  options.incident_count = incident_count;
  options.duration_s = duration_s;
  BIFROST_ASSIGN(Json scenario, lab::generate_scenario(options));
  scenario.update({{"warm_up_s", kCostWarmUpSeconds}, {"verdict_policy", "gated"}});
  return Result<Json>(tl::in_place, std::move(scenario));
}

// Fails unless the lab kept every promise and limited every entry.
Result<Report> measure_windows(const CostOptions& options, const std::string& name, Json scenario,
                               const std::vector<WindowPair>& pairs, double divisor) {
  scenario["shared_probes"] = options.has_shared_probes;
  BIFROST_ASSIGN(const LabRun run, play_lab(options.lab, name, scenario));
  if (!run.report.violations.empty() || run.report.innocent_limit_count > 0) {
    return make_error(ErrorCode::kUnavailable,
                      "the lab {} had {} violations and {} innocent limits", name,
                      run.report.violations.size(), run.report.innocent_limit_count);
  }
  for (const lab::IncidentReport& incident : run.report.incidents) {
    if (incident.limited_s) continue;
    return make_error(ErrorCode::kUnavailable, "the lab {} did not limit every entry of {}", name,
                      incident.alert);
  }
  Amounts total;
  for (const WindowPair& pair : pairs) {
    for (const auto& [series, amount] : compute_net_amounts(run.report, pair)) {
      total[series] += amount;
    }
  }
  Report summary = summarize_amounts(total, divisor, options.lists_counters);
  for (const lab::UsageReport& usage : run.report.usage) {
    if (usage.role != "manager" || usage.start_s != pairs[0].idle_start_s) continue;
    summary["idle_ms_per_manager_s"] =
        round_for_report(1e3 * usage.cores.sum / usage.process_count);
  }
  summary["named"] = summarize_entry_times(run.report, &lab::EntryReport::named_s);
  summary["limited"] = summarize_entry_times(run.report, &lab::EntryReport::limited_s);
  return summary;
}

// Plays one incident at a time, and averages them.
Result<Report> measure_first_phase(const CostOptions& options) {
  constexpr double kWindowSeconds = kSampleLeadSeconds + kFirstPhaseSeconds;
  constexpr double kPeriodSeconds = kFloodRampSeconds + 2 * kWindowSeconds + 2.5;
  const int count = options.first_incident_count;
  BIFROST_ASSIGN(Json scenario,
                 generate_cost_scenario(options.generator, count, count * kPeriodSeconds + 3));
  std::vector<WindowPair> pairs;
  for (int index = 0; index < count; ++index) {
    const double idle_s = index * kPeriodSeconds + kFloodRampSeconds;
    const double busy_s = idle_s + kWindowSeconds;
    const double end_s = busy_s + kWindowSeconds;
    const double close_s = end_s + kSampleLeadSeconds;
    // The generator emits a flood and then its legitimate flow for each incident.
    scenario["flows"][2 * index].update(
        {{"start_s", idle_s - kFloodRampSeconds}, {"stop_s", close_s}});
    scenario["alerts"][index].update({{"at_s", busy_s + kSampleLeadSeconds},
                                      {"close_s", close_s},
                                      {"poll_until_s", close_s + 0.5}});
    add_usage_samples(scenario, {idle_s, busy_s, end_s});
    pairs.push_back({idle_s, busy_s});
  }
  return measure_windows(options, "first", scenario, pairs, count);
}

// The lab's polls of the API end before the window.
Result<Report> measure_steady_state(const CostOptions& options) {
  const int count = options.steady_incident_count;
  const double idle_end_s = kFloodRampSeconds + options.steady_window_s;
  const double alert_s = idle_end_s + kSampleLeadSeconds;
  const double busy_s = alert_s + options.steady_start_s;
  const double end_s = busy_s + options.steady_window_s;
  BIFROST_ASSIGN(Json scenario, generate_cost_scenario(options.generator, count, end_s + 2));
  for (int index = 0; index < count; ++index) {
    scenario["flows"][2 * index].update({{"start_s", 0}, {"stop_s", end_s + 2}});
    scenario["alerts"][index].update(
        {{"at_s", alert_s + 1.0 * index / count}, {"poll_until_s", busy_s - 2}});
  }
  add_usage_samples(scenario, {kFloodRampSeconds, idle_end_s, busy_s, end_s});
  return measure_windows(options, "steady", scenario, {{kFloodRampSeconds, busy_s}},
                         count * options.steady_window_s);
}

Result<Report> run_cost_benchmark(const CostOptions& options) {
  Report report = {{"seed", options.generator.seed}, {"networks", options.generator.network_count}};
  if (options.first_incident_count > 0) {
    BIFROST_ASSIGN(report["first_3_s"], measure_first_phase(options));
  }
  if (options.steady_incident_count > 0) {
    BIFROST_ASSIGN(report["steady_per_s"], measure_steady_state(options));
  }
  return report;
}

}  // namespace

void add_cost_benchmark(CLI::App& app) {
  const auto options = std::make_shared<CostOptions>();
  CLI::App& command =
      add_benchmark(app, "cost", "CPU time, bytes, frames and fsyncs per incident, net of idle",
                    [options] { return run_cost_benchmark(*options); });
  command.option_defaults()->always_capture_default();
  lab::GeneratorOptions& generator = options->generator;
  command.add_option("--networks", generator.network_count, "Number of networks")
      ->check(CLI::Range(2, lab::kMaxNetworkCount));
  command.add_option("--probes", generator.probe_count,
                     "Number of probes (default: 15 per network)");
  command.add_option("--round-trip-ms", generator.round_trip_ms, "Between neighbors' managers")
      ->check(CLI::Range(1.0, 1000.0));
  command.add_option("--seed", generator.seed, "Seed of the scenarios")->default_str("random");
  command
      .add_option("--first-incidents", options->first_incident_count,
                  "Consecutive incidents whose first 3 s are averaged; 0 omits that lab")
      ->check(CLI::Range(0, 100));
  command
      .add_option("--steady-incidents", options->steady_incident_count,
                  "Concurrent incidents of the steady state; 0 omits that lab")
      ->check(CLI::Range(0, 10000));
  command.add_option("--steady-start-s", options->steady_start_s, "From the alerts to the window")
      ->check(CLI::Range(12.0, 3600.0));
  command.add_option("--steady-window-s", options->steady_window_s, "Length of that window")
      ->check(CLI::Range(2.0, 600.0));
  command.add_flag("--shared-probes", options->has_shared_probes, "One probe process per network");
  command.add_flag("--counters", options->lists_counters, "Also reports every counter, by role");
  add_lab_run_options(command, options->lab);
}

}  // namespace bifrost::bench
