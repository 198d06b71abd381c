#include "bench/overload.h"

#include <sched.h>

#include <CLI/CLI.hpp>
#include <random>

#include "bench/lab_runs.h"
#include "lab/scenario/generator.h"

namespace bifrost::bench {
namespace {

using lab::Json;

// These incidents open before the overload, and their leases must outlast it.
constexpr int kStandingIncidentCount = 5;
constexpr double kOverloadStartSeconds = 10;
constexpr double kHubPeriodMs = 100;
constexpr double kAlertDelaySeconds = 2;  // From the start of a flood.

struct OverloadOptions {
  lab::GeneratorOptions generator{.seed = std::random_device{}(),
                                  .round_trip_ms = 40,
                                  .entry_count = 6,
                                  .flood_pps = 600,
                                  .min_flood_pps = 600,
                                  .samples_per_s = 0,
                                  .trace_count = 0};
  std::vector<double> alert_rates = {2, 4, 8, 30};
  double duration_s = 70;
  double incident_lifetime_s = 10;
  int max_rule_count = 2000;
  // Each manager of this many members runs for `hub_cpu_fraction` of the time.
  int hub_count = 4;
  double hub_cpu_fraction = 0.05;
  std::optional<int> shared_cpu;  // Replaces that: all managers run on this CPU.
  LabRunOptions lab;
};

// Returns the members with the most neighbors.
std::set<uint32_t> find_hubs(const Json& scenario, size_t count) {
  std::map<uint32_t, int> degrees;
  for (const Json& link : scenario["links"]) {
    for (const Json& end : link["ends"]) degrees[end["asn"]] += link["kind"] == "member" ? 1 : 0;
  }
  std::set<uint32_t> hubs;
  while (hubs.size() < count) {
    const auto hub = std::ranges::max_element(degrees, {}, [](auto entry) { return entry.second; });
    hubs.insert(degrees.extract(hub).key());
  }
  return hubs;
}

Result<Json> generate_overload_scenario(const OverloadOptions& options, double alerts_per_s) {
  lab::GeneratorOptions generator = options.generator;
  const int hub_count = options.shared_cpu ? 0 : options.hub_count;
  if (2 * hub_count > generator.network_count) {
    return make_input_error("--hubs {} exceeds half of --networks", hub_count);
  }
  const double end_s = kOverloadStartSeconds + options.duration_s + options.incident_lifetime_s;
  const int alert_count = kStandingIncidentCount + int(alerts_per_s * options.duration_s);
  // No hub is a victim, so that the overload is that of relaying and answering.
  generator.incident_count = 2 * alert_count + generator.network_count;
  generator.duration_s = end_s + 1;
  BIFROST_ASSIGN(Json scenario, lab::generate_scenario(generator));
  const std::set<uint32_t> hubs = find_hubs(scenario, hub_count);
  Json floods = Json::array();
  Json alerts = Json::array();
  for (size_t rank = 0; std::ssize(alerts) < alert_count; ++rank) {
    if (hubs.contains(scenario["alerts"][rank]["asn"])) continue;
    const int index = std::ssize(alerts);
    const bool is_standing = index < kStandingIncidentCount;
    const double alert_s =
        is_standing ? kAlertDelaySeconds + index
                    : kOverloadStartSeconds + (index - kStandingIncidentCount) / alerts_per_s;
    const double close_s = is_standing ? end_s : alert_s + options.incident_lifetime_s;
    // The generator emits a flood and then its legitimate flow, which would load only the lab.
    floods.push_back(std::move(scenario["flows"][2 * rank]));
    floods.back().update({{"start_s", alert_s - kAlertDelaySeconds}, {"stop_s", close_s}});
    // Polls of the API would be most of the managers' load.
    alerts.push_back(std::move(scenario["alerts"][rank]));
    alerts.back().update({{"at_s", alert_s}, {"close_s", close_s}, {"poll_until_s", alert_s}});
  }
  for (const uint32_t asn : hubs) {
    scenario["faults"].push_back({{"action", "slow"},
                                  {"target", fmt::format("manager:{}", asn)},
                                  {"at_s", kOverloadStartSeconds - 1},
                                  {"until_s", end_s},
                                  {"value", options.hub_cpu_fraction * kHubPeriodMs},
                                  {"period_ms", kHubPeriodMs}});
  }
  for (Json& network : scenario["networks"]) network["max_rules"] = options.max_rule_count;
  scenario.update({{"warm_up_s", 11},
                   {"verdict_policy", "gated"},
                   {"shared_probes", true},
                   {"flows", std::move(floods)},
                   {"alerts", std::move(alerts)}});
  return Result<Json>(tl::in_place, std::move(scenario));
}

// Moves every thread of every manager to `cpu`.
void confine_managers(const Json& cluster, int cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  for (const Json& network : cluster["networks"]) {
    for (const Json& manager : network["managers"]) {
      const std::string directory = fmt::format("/proc/{}/task", manager["pid"].get<int>());
      for (const auto& thread : std::filesystem::directory_iterator(directory)) {
        sched_setaffinity(std::stoi(thread.path().filename()), sizeof(cpus), &cpus);
      }
    }
  }
}

// Returns the alerts that got status 503, or whose incident listed a busy member at its close.
std::set<std::string> find_busy_alerts(const std::vector<Json>& events) {
  std::set<std::string> alerts;
  for (const Json& event : events) {
    if (event["event"] != "alert" && event["event"] != "close") continue;
    bool is_busy = event.value("status", 0) == 503;
    if (const Json body = event.value("body", Json()); body.is_object()) {
      for (const Json& member : body.value("unreached", Json::array())) {
        is_busy |= member["reason"] == "busy";
      }
    }
    if (is_busy) alerts.insert(event["alert"]);
  }
  return alerts;
}

Result<Report> play_overload(const OverloadOptions& options, double alerts_per_s) {
  BIFROST_ASSIGN(const Json scenario, generate_overload_scenario(options, alerts_per_s));
  LabRunOptions lab_options = options.lab;
  lab_options.prints_violations = false;  // Without polls, the checker sees no names.
  lab_options.on_start = [&](const Json& cluster) {
    if (options.shared_cpu) confine_managers(cluster, *options.shared_cpu);
  };
  BIFROST_ASSIGN(LabRun run, play_lab(lab_options, fmt::format("rate-{}", alerts_per_s), scenario));
  const std::set<std::string> busy_alerts = find_busy_alerts(run.events);
  std::vector<double> times_s;
  int busy_count = 0;
  int entry_count = 0;
  int standing_count = 0;
  for (const lab::IncidentReport& incident : run.report.incidents) {
    const auto is_limited = [](const lab::EntryReport& entry) {
      return entry.limited_s.has_value();
    };
    const bool is_complete =
        !incident.entries.empty() && std::ranges::all_of(incident.entries, is_limited);
    if (incident.sent_s < kOverloadStartSeconds) {
      standing_count += is_complete ? 1 : 0;
      continue;
    }
    entry_count += std::ranges::count_if(incident.entries, is_limited);
    busy_count += !is_complete && busy_alerts.contains(incident.alert) ? 1 : 0;
    if (!is_complete) continue;
    times_s.push_back(
        *std::ranges::max(incident.entries, {}, &lab::EntryReport::limited_s).limited_s);
  }
  const int alert_count = std::ssize(run.scenario.alerts) - kStandingIncidentCount;
  return Report{
      {"alerts_per_s", alerts_per_s},
      {"limited_incidents_per_s", round_for_report(times_s.size() / options.duration_s)},
      {"limited_entries_per_s", round_for_report(entry_count / options.duration_s)},
      {"limited_p50_s", round_for_report(lab::compute_quantile(times_s, 0.5).value_or(0))},
      {"busy_count", busy_count},
      {"other_unlimited_count", alert_count - std::ssize(times_s) - busy_count},
      {"limited_standing_count", standing_count},
      {"lapse_count", count_lapses(run)},
      {"innocent_limit_count", run.report.innocent_limit_count}};
}

Result<Report> run_overload_benchmark(const OverloadOptions& options) {
  Report report = {{"seed", options.generator.seed}, {"max_rules", options.max_rule_count}};
  double peak_goodput = 0;
  double goodput = 0;
  for (const double alerts_per_s : options.alert_rates) {
    BIFROST_ASSIGN(const Report summary, play_overload(options, alerts_per_s));
    fmt::print(stderr, "{}\n", summary.dump());
    goodput = summary["limited_incidents_per_s"];
    peak_goodput = std::max(peak_goodput, goodput);
    report["labs"].push_back(summary);
  }
  if (peak_goodput == 0) return make_error(ErrorCode::kUnavailable, "no incident was limited");
  report["peak_goodput_per_s"] = peak_goodput;
  report["last_overload_factor"] = round_for_report(options.alert_rates.back() / peak_goodput);
  report["last_goodput_fraction"] = round_for_report(goodput / peak_goodput);
  return report;
}

}  // namespace

void add_overload_benchmark(CLI::App& app) {
  const auto options = std::make_shared<OverloadOptions>();
  CLI::App& command =
      add_benchmark(app, "overload", "Incidents limited per second when the hubs lack CPU time",
                    [options] { return run_overload_benchmark(*options); });
  command.option_defaults()->always_capture_default();
  command.add_option("--networks", options->generator.network_count, "Number of networks")
      ->check(CLI::Range(2, lab::kMaxNetworkCount));
  command.add_option("--rates", options->alert_rates, "Alerts per second; one lab for each")
      ->delimiter(',')
      ->check(CLI::Range(0.1, 200.0));
  command.add_option("--duration-s", options->duration_s, "Of the alerts; a lease lasts 60 s")
      ->check(CLI::Range(5.0, 600.0));
  command.add_option("--lifetime-s", options->incident_lifetime_s, "From an alert to its close")
      ->check(CLI::Range(1.0, 600.0));
  command
      .add_option("--max-rules", options->max_rule_count,
                  "Rule capacity of each router. The default exceeds the lab's 200, because a full "
                  "table preempts rules, and lapse_count includes those preemptions")
      ->check(CLI::Range(1, 1'000'000));
  command.add_option("--hubs", options->hub_count, "Members whose managers are slowed")
      ->check(CLI::Range(1, 100));
  command
      .add_option("--hub-cpu-fraction", options->hub_cpu_fraction, "Of a core, for each of those")
      ->check(CLI::Range(0.01, 0.99));
  command.add_option("--shared-cpu", options->shared_cpu, "Instead, run all managers on this CPU")
      ->check(CLI::Range(0, CPU_SETSIZE - 1));
  command.add_option("--seed", options->generator.seed, "Seed of the scenarios")
      ->default_str("random");
  add_lab_run_options(command, options->lab);
}

}  // namespace bifrost::bench
