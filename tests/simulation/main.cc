#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "common/command.h"
#include "common/files.h"
#include "lab/scenario/generator.h"
#include "lab/scenario/json_reader.h"
#include "tests/simulation/schedule_check.h"
#include "tests/simulation/schedule_list.h"
#include "tests/simulation/shrinker.h"

namespace bifrost::simulation {
namespace {

struct Options {
  std::vector<uint64_t> first_seeds = {1};
  uint64_t seed_count = 1;
  uint64_t first_timing = 0;
  uint64_t timing_count = 1;
  ScheduleFamily family = ScheduleFamily::kDefault;
  std::optional<Mutant> mutant;
  bool is_gated = false;
  bool is_strict = false;
  std::filesystem::path list_file;
  bool plays_list = false;
  size_t list_stride = 1;
  bool updates_list = false;
  bool shrinks_scenario = false;
  unsigned thread_count = std::thread::hardware_concurrency();
  std::filesystem::path scenario_file;
  std::filesystem::path output_directory;
  bool shows_logs = false;
  bool shows_debug_logs = false;
};

// The sums over all schedules that were played.
struct Summary {
  uint64_t failure_count = 0;
  uint64_t expected_failure_count = 0;
  std::map<std::string, uint64_t> unchecked_counts;  // By promise.
  lab::BandReport band;
};

std::vector<RunId> list_runs(const Options& options, const ScheduleList& list) {
  std::vector<RunId> runs;
  if (options.plays_list) {
    size_t index = 0;
    for (const auto& [run, failures] : list) {
      if (run.is_gated == options.is_strict) continue;
      if (index++ % options.list_stride == 0 || !failures.empty()) runs.push_back(run);
    }
    return runs;
  }
  for (const uint64_t first_seed : options.first_seeds) {
    for (uint64_t index = 0; index < options.seed_count * options.timing_count; ++index) {
      runs.push_back({options.family, first_seed + index / options.timing_count,
                      options.first_timing + index % options.timing_count, !options.is_strict});
    }
  }
  return runs;
}

std::string format_run_id(const Options& options, const RunId& run) {
  std::string seed =
      run.timing == 0 ? std::to_string(run.seed) : fmt::format("{}.{}", run.seed, run.timing);
  if (!options.plays_list) return seed;
  return fmt::format("{}-{}", kScheduleFamilyNames.at(static_cast<size_t>(run.family)), seed);
}

Result<> write_run(const std::filesystem::path& directory, const lab::Json& document,
                   const std::vector<lab::Json>& history) {
  std::string lines;
  for (const lab::Json& event : history) lines += event.dump() + '\n';
  std::filesystem::create_directories(directory);
  BIFROST_TRY(write_file_atomically(directory / "scenario.json", lab::format_scenario(document)));
  return write_file_atomically(directory / "history.jsonl", lines);
}

Result<lab::Json> build_document(const Options& options, const RunId& run) {
  lab::Json document;
  if (options.scenario_file.empty()) {
    document = generate_schedule(run.seed, run.family);
  } else {
    BIFROST_ASSIGN(document, lab::load_json(options.scenario_file));
  }
  // Without either flag, a scenario file keeps its own policy.
  if (options.is_gated) document["verdict_policy"] = "gated";
  if (options.is_strict) document["verdict_policy"] = "strict";
  document["seed"] = run.seed + (run.timing << 32);
  return Result<lab::Json>(tl::in_place, std::move(document));
}

// Shrinks `schedule` to what its first violation needs.
Result<CheckedSchedule> shrink_schedule(CheckedSchedule schedule) {
  shrink_scenario(schedule.document, [&](const lab::Scenario& scenario) {
    const Result<lab::Report> report = lab::check_history(scenario, run_simulation(scenario));
    return report &&
           std::ranges::any_of(report->violations,
                               std::bind_front(is_same_violation, schedule.report.violations[0]));
  });
  return check_schedule(std::move(schedule.document));
}

Result<lab::Report> run_schedule(const Options& options, const RunId& run) try {
  BIFROST_ASSIGN(lab::Json document, build_document(options, run));
  BIFROST_ASSIGN(CheckedSchedule schedule, check_schedule(std::move(document), options.mutant));
  if (options.shrinks_scenario && !schedule.report.violations.empty()) {
    BIFROST_ASSIGN(schedule, shrink_schedule(std::move(schedule)));
    if (options.output_directory.empty()) fmt::print("{}", lab::format_scenario(schedule.document));
  }
  if (!options.output_directory.empty()) {
    BIFROST_TRY(write_run(options.output_directory / format_run_id(options, run), schedule.document,
                          schedule.history));
  }
  return std::move(schedule.report);
} catch (const std::exception& error) {
  return make_input_error("{}", error.what());
}

// Prints what is unexpected about one run, and adds the run to `summary`.
void record_result(const Options& options, const ScheduleList& list, const RunId& run,
                   const Result<lab::Report>& report, Summary& summary) {
  const std::vector<std::string> lines =
      report ? list_unexpected_results(list, run, report->violations)
             : std::vector{report.error().message};
  for (const std::string& line : lines)
    fmt::print("seed {}: {}\n", format_run_id(options, run), line);
  std::fflush(stdout);
  summary.failure_count += lines.empty() ? 0 : 1;
  if (!report) return;
  summary.expected_failure_count += lines.empty() && !report->violations.empty() ? 1 : 0;
  summary.band.add_report(report->band);
  for (const lab::Violation& obligation : report->unchecked) {
    ++summary.unchecked_counts[obligation.promise];
  }
}

Result<> run_schedules(const Options& options) {
  use_scenario_time_in_logs();
  if (!options.shows_logs) spdlog::set_level(spdlog::level::off);
  if (options.shows_debug_logs) spdlog::set_level(spdlog::level::debug);
  if (!options.scenario_file.empty()) BIFROST_TRY(lab::load_scenario(options.scenario_file));
  ScheduleList list;
  if (!options.list_file.empty()) {
    BIFROST_ASSIGN(const lab::Json document, lab::load_json(options.list_file));
    BIFROST_ASSIGN(list, parse_schedule_list(document));
  }
  const std::vector<RunId> runs = list_runs(options, list);
  std::atomic<size_t> next_index = 0;
  std::mutex summary_mutex;
  Summary summary;
  const auto run_worker = [&] {
    for (size_t index = 0; (index = next_index++) < runs.size();) {
      const Result<lab::Report> report = run_schedule(options, runs[index]);
      const std::scoped_lock lock(summary_mutex);
      record_result(options, list, runs[index], report, summary);
      if (options.updates_list && report) record_violations(runs[index], report->violations, list);
    }
  };
  {
    std::vector<std::jthread> workers(options.thread_count);
    for (std::jthread& worker : workers) worker = std::jthread(run_worker);
  }
  if (options.updates_list) {
    BIFROST_TRY(write_file_atomically(options.list_file, format_schedule_list(list)));
  }
  fmt::print("{}Unchecked at the end of their schedules: {} deadlines, {} releases\n",
             lab::format_band(summary.band), summary.unchecked_counts["deadline"],
             summary.unchecked_counts["release"]);
  if (summary.failure_count > 0) {
    return make_input_error("{} of {} schedules violated a promise", summary.failure_count,
                            runs.size());
  }
  fmt::print("no violation in {} schedules", runs.size() - summary.expected_failure_count);
  if (summary.expected_failure_count > 0) {
    fmt::print("; {} others failed as listed", summary.expected_failure_count);
  }
  fmt::print("\n");
  return {};
}

}  // namespace
}  // namespace bifrost::simulation

int main(int argc, char** argv) {
  CLI::App app("Checks the production state machines under seeded fault schedules",
               "bifrost-simulate");
  bifrost::simulation::Options options;
  app.add_option("--seed", options.first_seeds, "First seed, or several separated by commas")
      ->delimiter(',')
      ->capture_default_str();
  app.add_option("--count", options.seed_count, "Number of consecutive seeds")
      ->capture_default_str();
  app.add_option("--timing", options.first_timing,
                 "First timing: the same scenario with other delays and packet contents")
      ->capture_default_str();
  app.add_option("--timing-count", options.timing_count, "Number of timings per seed")
      ->capture_default_str();
  using bifrost::simulation::ScheduleFamily;
  const auto& family_names = bifrost::simulation::kScheduleFamilyNames;
  app.add_option_function<std::string>(
         "--family",
         [&](const std::string& name) {
           options.family = bifrost::simulation::parse_schedule_family(name).value();
         },
         "Family of generated schedules")
      ->check(CLI::IsMember(std::vector<std::string>(family_names.begin(), family_names.end())));
  app.add_flag_callback(
         "--focused", [&] { options.family = ScheduleFamily::kFocused; },
         "Same as --family focused")
      ->excludes("--family");
  app.add_flag("--shrink", options.shrinks_scenario,
               "Remove what a schedule's first violation does not need. Prints the scenario, or "
               "writes it to --output-directory");
  const auto& mutant_names = bifrost::simulation::kMutantNames;
  app.add_option_function<std::string>(
         "--mutant",
         [&](const std::string& name) {
           options.mutant = static_cast<bifrost::simulation::Mutant>(
               std::ranges::find(mutant_names, name) - mutant_names.begin());
         },
         "Check the histories of a faulty product instead, which should fail")
      ->check(CLI::IsMember(std::vector<std::string>(mutant_names.begin(), mutant_names.end())))
      ->excludes("--shrink");
  app.add_option("--schedule-list", options.list_file,
                 "File of schedules that have failed. Its expected failures must occur");
  app.add_flag("--gated", options.is_gated, "Play and check the gate, as by default");
  app.add_flag("--strict", options.is_strict, "Play and check the strict policy")
      ->excludes("--gated");
  app.add_flag("--listed", options.plays_list, "Play the schedules of --schedule-list")
      ->needs("--schedule-list");
  app.add_option("--stride", options.list_stride,
                 "Play only every STRIDE-th listed schedule, and those with expected failures")
      ->check(CLI::PositiveNumber)
      ->needs("--listed");
  app.add_flag("--update-list", options.updates_list, "Record the results in --schedule-list")
      ->needs("--schedule-list")
      ->excludes("--mutant")
      ->excludes("--shrink");
  app.add_option("--threads", options.thread_count, "Default: one per core")
      ->check(CLI::PositiveNumber);
  app.add_option("--scenario", options.scenario_file,
                 "Play this lab scenario instead of generated ones")
      ->excludes("--schedule-list");
  app.add_option("--output-directory", options.output_directory,
                 "Write each seed's scenario and history here");
  app.add_flag("--log", options.shows_logs, "Print the daemons' log lines");
  app.add_flag("--debug", options.shows_debug_logs, "Also print each round's groups and verdicts");
  bifrost::set_command_action(app, [&] { return bifrost::simulation::run_schedules(options); });
  return bifrost::run_command_line(app, argc, argv);
}
