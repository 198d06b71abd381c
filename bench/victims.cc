#include "bench/victims.h"

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <random>
#include <thread>

#include "common/files.h"
#include "lab/cluster/history.h"
#include "lab/lab.h"
#include "lab/report/victim_outcome.h"
#include "lab/scenario/generator.h"
#include "lab/scenario/json_reader.h"
#include "tests/simulation/simulation.h"
#include "tests/support/temporary_directory.h"

namespace bifrost::bench {
namespace {

struct VictimsOptions {
  std::vector<uint64_t> first_seeds = {std::random_device{}()};
  uint64_t seed_count = 14;
  bool is_mixed = false;
  std::vector<std::string> case_names;
  double rate_scale = 1;
  unsigned thread_count = 1;
  bool uses_daemons = false;
  bool shows_logs = false;
  std::filesystem::path program_file;
  std::string scenario_patch = "{}";
  std::string prefix_patch = "{}";
  std::optional<bool> has_configured_capacities;
  std::filesystem::path output_directory;
};

struct VictimResult {
  lab::VictimCase victim_case;
  Result<lab::VictimOutcome> outcome;
};

std::vector<VictimResult> list_victim_cases(const VictimsOptions& options) {
  std::vector<VictimResult> results;
  for (lab::VictimCase& victim_case : lab::list_named_victim_cases()) {
    if (std::ranges::count(options.case_names, victim_case.name) +
            std::ranges::count(options.case_names, "all") >
        0) {
      results.push_back({std::move(victim_case)});
    }
  }
  for (const uint64_t first_seed : options.first_seeds) {
    for (uint64_t index = 0; index < options.seed_count && options.case_names.empty(); ++index) {
      const uint64_t seed = first_seed + index;
      results.push_back({options.is_mixed ? lab::generate_mixed_victim_case(seed)
                                          : lab::generate_victim_case(seed)});
    }
  }
  for (VictimResult& result : results) {
    bool& is_configured = result.victim_case.has_configured_capacities;
    is_configured = options.has_configured_capacities.value_or(is_configured);
  }
  return results;
}

Result<std::vector<lab::Json>> play_on_daemons(const VictimsOptions& options,
                                               const std::filesystem::path& directory) {
  BIFROST_TRY(lab::run_lab({.scenario_file = directory / "scenario.json",
                            .directory = directory,
                            .program_file = options.program_file}));
  return lab::read_histories({directory / "history.jsonl"});
}

Result<std::vector<lab::Json>> play_in_simulation(const lab::Scenario& scenario,
                                                  const std::filesystem::path& directory) {
  std::vector<lab::Json> events = simulation::run_simulation(scenario);
  std::string lines;
  for (const lab::Json& event : events) lines += event.dump() + '\n';
  BIFROST_TRY(write_file_atomically(directory / "history.jsonl", lines));
  return Result<std::vector<lab::Json>>(tl::in_place, std::move(events));
}

Result<lab::VictimOutcome> play_victim_case(const VictimsOptions& options,
                                            const lab::VictimCase& victim_case) try {
  lab::Json document = lab::build_victim_scenario(victim_case, options.rate_scale);
  BIFROST_ASSIGN(const lab::Json prefix_patch, lab::parse_json(options.prefix_patch));
  BIFROST_ASSIGN(const lab::Json scenario_patch, lab::parse_json(options.scenario_patch));
  document["networks"][0]["prefix_settings"][0].merge_patch(prefix_patch);
  if (!options.program_file.empty()) {
    // Commit 3ceab89 rejects this setting of the lab, and no prefix is shared.
    for (lab::Json& network : document["networks"])
      network["policy"]["shared_prefix_mode"] = nullptr;
  }
  document.merge_patch(scenario_patch);
  BIFROST_ASSIGN(const lab::Scenario scenario, lab::parse_scenario(document));

  const TemporaryDirectory temporary_directory;
  const std::filesystem::path directory = options.output_directory.empty()
                                              ? temporary_directory.get_path()
                                              : options.output_directory / victim_case.name;
  std::filesystem::create_directories(directory);
  BIFROST_TRY(write_file_atomically(directory / "scenario.json", lab::format_scenario(document)));
  BIFROST_ASSIGN(const std::vector<lab::Json> events,
                 options.uses_daemons || !options.program_file.empty()
                     ? play_on_daemons(options, directory)
                     : play_in_simulation(scenario, directory));
  return lab::measure_victim_outcome(scenario, events);
} catch (const std::exception& error) {
  return make_input_error("{}", error.what());
}

void print_victim_result(const lab::VictimCase& victim_case, const lab::VictimOutcome& outcome) {
  std::vector<std::string_view> failed_goals;
  for (const auto& [goal, is_met] : lab::check_victim_goals(victim_case, outcome)) {
    if (!is_met) failed_goals.push_back(goal);
  }
  const auto& [with, without] = std::tie(outcome.with_limits, outcome.without_limits);
  fmt::print(stderr,
             "{} ({}): removed {:.1f}%, limited {:.1f}%, lost {:.1f}% ({:.1f}%), connections "
             "failed {:.1f}% ({:.1f}%), saturated {:.0f}% ({:.0f}%), innocent {}, missed {}/{}: "
             "{}{}\n",
             victim_case.name, victim_case.describe(), 100 * with.flood_removed,
             100 * with.legitimate_limited, 100 * with.legitimate_lost,
             100 * without.legitimate_lost, 100 * with.connections_failed,
             100 * without.connections_failed, 100 * with.saturated_time,
             100 * without.saturated_time, outcome.innocent_links.size(),
             outcome.missed_links.size(), outcome.flooded_links.size(),
             failed_goals.empty() ? "ok" : "FAILED ", fmt::join(failed_goals, " "));
}

Report summarize_victim_losses(const std::vector<VictimResult>& results,
                               lab::VictimLosses lab::VictimOutcome::* losses) {
  using lab::VictimLosses;
  Report report;
  for (const auto& [name, field] : {std::pair{"flood_removed", &VictimLosses::flood_removed},
                                    {"legitimate_limited", &VictimLosses::legitimate_limited},
                                    {"legitimate_lost", &VictimLosses::legitimate_lost},
                                    {"connections_failed", &VictimLosses::connections_failed},
                                    {"saturated_time", &VictimLosses::saturated_time}}) {
    double sum = 0;
    double count = 0;
    for (const VictimResult& result : results) {
      if (field == &VictimLosses::flood_removed && result.victim_case.floods.empty()) continue;
      sum += (*result.outcome).*losses.*field;
      ++count;
    }
    report[fmt::format("mean_{}_fraction", name)] = round_for_report(sum / std::max(count, 1.0));
  }
  return report;
}

Report summarize_victim_results(const std::vector<VictimResult>& results) {
  using lab::VictimOutcome;
  Report report = {{"case_count", results.size()}};
  for (const auto& [name, links] :
       {std::pair{"innocent_link_count", &VictimOutcome::innocent_links},
        {"floodless_entry_count", &VictimOutcome::floodless_links},
        {"missed_entry_count", &VictimOutcome::missed_links},
        {"flooded_entry_count", &VictimOutcome::flooded_links}}) {
    size_t count = 0;
    for (const VictimResult& result : results) count += ((*result.outcome).*links).size();
    report[name] = count;
  }
  report["with_limits"] = summarize_victim_losses(results, &VictimOutcome::with_limits);
  report["without_limits"] = summarize_victim_losses(results, &VictimOutcome::without_limits);
  for (const std::string_view name : lab::kVictimGoalNames) {
    int case_count = 0;
    Report failed_cases = Report::array();
    for (const auto& [victim_case, outcome] : results) {
      const auto goals = lab::check_victim_goals(victim_case, *outcome);
      if (!goals.contains(name)) continue;
      ++case_count;
      if (!goals.at(name)) failed_cases.push_back(victim_case.name);
    }
    report["goals"][name] = {{"case_count", case_count},
                             {"failure_count", failed_cases.size()},
                             {"failed_cases", failed_cases}};
  }
  return report;
}

Result<Report> run_victims_benchmark(const VictimsOptions& options) {
  simulation::use_scenario_time_in_logs();
  spdlog::set_level(options.shows_logs ? spdlog::level::debug : spdlog::level::off);
  std::vector<VictimResult> results = list_victim_cases(options);
  std::atomic<size_t> next_index = 0;
  const auto run_worker = [&] {
    for (size_t index = 0; (index = next_index++) < results.size();) {
      auto& [victim_case, outcome] = results[index];
      outcome = play_victim_case(options, victim_case);
      if (outcome) print_victim_result(victim_case, *outcome);
    }
  };
  {
    std::vector<std::jthread> workers(options.thread_count);
    for (std::jthread& worker : workers) worker = std::jthread(run_worker);
  }
  for (const auto& [victim_case, outcome] : results) {
    if (!outcome) return make_input_error("case {}: {}", victim_case.name, outcome.error().message);
  }
  return Result<Report>(tl::in_place, summarize_victim_results(results));
}

}  // namespace

void add_victims_benchmark(CLI::App& app) {
  const auto options = std::make_shared<VictimsOptions>();
  CLI::App& command = add_benchmark(
      app, "victims",
      "Client losses of realistic victims at production rates. Each case's line has the values "
      "without limits in parentheses",
      [options] { return run_victims_benchmark(*options); });
  command.add_option("--seed", options->first_seeds, "First seed, or several (default: random)")
      ->delimiter(',');
  command.add_option("--count", options->seed_count, "Number of consecutive seeds")
      ->capture_default_str();
  command.add_flag(
      "--mixed", options->is_mixed,
      "Equal parts of floods, floods beside crowds, crowds, new services and false alerts");
  std::vector<std::string> names = {"all"};
  for (const lab::VictimCase& named : lab::list_named_victim_cases()) names.push_back(named.name);
  command.add_option("--case", options->case_names, "Play these named cases instead of seeds")
      ->delimiter(',')
      ->check(CLI::IsMember(names))
      ->excludes("--seed", "--count");
  command.add_option("--rate-scale", options->rate_scale, "Divide all rates by this")
      ->check(CLI::Range(1.0, 1000.0))
      ->capture_default_str();
  command.add_option("--threads", options->thread_count, "Cases that play at once")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_flag("--daemons", options->uses_daemons, "Play in the lab, not in simulated time");
  command.add_option("--program", options->program_file, "Play in the lab with this bifrost")
      ->check(CLI::ExistingFile);
  command.add_option("--patch", options->scenario_patch, "JSON merge patch for each scenario");
  command.add_option("--prefix-patch", options->prefix_patch,
                     "JSON merge patch for the victim's [[prefixes]] entry");
  command.add_option("--capacities", options->has_configured_capacities,
                     "Whether that entry has the victim's capacities (default: as the case says)");
  command.add_option("--output-directory", options->output_directory,
                     "Keep each case's scenario and history here");
  command.add_flag("--log", options->shows_logs, "Print the simulated daemons' log lines");
}

}  // namespace bifrost::bench
