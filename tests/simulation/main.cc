#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "common/command.h"
#include "common/files.h"
#include "lab/report/report.h"
#include "lab/scenario/generator.h"
#include "tests/simulation/shrinker.h"
#include "tests/simulation/simulation.h"

namespace bifrost::simulation {
namespace {

struct Options {
  std::vector<uint64_t> first_seeds = {1};
  uint64_t seed_count = 1;
  uint64_t first_timing = 0;
  uint64_t timing_count = 1;
  ScheduleFamily family = ScheduleFamily::kDefault;
  bool shrinks_scenario = false;
  unsigned thread_count = std::thread::hardware_concurrency();
  std::filesystem::path scenario_file;
  std::filesystem::path output_directory;
  bool shows_logs = false;
};

// The seed determines the scenario. Each timing plays it with other delays and packet contents.
struct RunId {
  uint64_t seed = 0;
  uint64_t timing = 0;
};

using Violations = std::vector<lab::Violation>;

RunId get_run_id(const Options& options, uint64_t run_index) {
  const uint64_t seed_index = run_index / options.timing_count;
  return {options.first_seeds[seed_index / options.seed_count] + seed_index % options.seed_count,
          options.first_timing + run_index % options.timing_count};
}

std::string format_run_id(const RunId& run) {
  return run.timing == 0 ? std::to_string(run.seed) : fmt::format("{}.{}", run.seed, run.timing);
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
    document = generate_schedule(run.seed, options.family);
  } else {
    BIFROST_TRY(lab::load_scenario(options.scenario_file));
    BIFROST_ASSIGN(const std::string text, read_file(options.scenario_file));
    document = lab::Json::parse(text, nullptr, /*allow_exceptions=*/true, /*ignore_comments=*/true);
  }
  document["seed"] = run.seed + (run.timing << 32);
  return Result<lab::Json>(tl::in_place, std::move(document));
}

// An empty `output_directory` writes no files.
Result<Violations> check_document(const lab::Json& document,
                                  const std::filesystem::path& output_directory = {}) {
  BIFROST_ASSIGN(const lab::Scenario scenario, lab::parse_scenario(document));
  const std::vector<lab::Json> history = run_simulation(scenario);
  if (!output_directory.empty()) BIFROST_TRY(write_run(output_directory, document, history));
  BIFROST_ASSIGN(lab::Report report, lab::check_history(scenario, history));
  return std::move(report.violations);
}

// Shrinks `document` to what its first violation needs.
Result<> shrink_document(lab::Json& document) {
  BIFROST_ASSIGN(const Violations original, check_document(document));
  if (original.empty()) return {};
  shrink_scenario(document, [&](const lab::Scenario& scenario) {
    const Result<lab::Report> report = lab::check_history(scenario, run_simulation(scenario));
    return report &&
           std::ranges::any_of(report->violations, std::bind_front(is_same_violation, original[0]));
  });
  return {};
}

Result<Violations> run_schedule(const Options& options, const RunId& run) try {
  BIFROST_ASSIGN(lab::Json document, build_document(options, run));
  if (options.shrinks_scenario) BIFROST_TRY(shrink_document(document));
  if (!options.output_directory.empty()) {
    return check_document(document, options.output_directory / format_run_id(run));
  }
  BIFROST_ASSIGN(Violations violations, check_document(document));
  if (options.shrinks_scenario && !violations.empty())
    fmt::print("{}", lab::format_scenario(document));
  return violations;
} catch (const std::exception& error) {
  return make_input_error("{}", error.what());
}

Result<> run_schedules(const Options& options) {
  if (!options.shows_logs) spdlog::set_level(spdlog::level::off);
  const uint64_t run_count = options.first_seeds.size() * options.seed_count * options.timing_count;
  std::atomic<uint64_t> next_index = 0;
  std::atomic<uint64_t> failure_count = 0;
  const auto run_worker = [&] {
    for (uint64_t index = 0; (index = next_index++) < run_count;) {
      const RunId run = get_run_id(options, index);
      const Result<Violations> violations = run_schedule(options, run);
      if (violations && violations->empty()) continue;
      ++failure_count;
      const std::string name = format_run_id(run);
      if (!violations) fmt::print("seed {}: {}\n", name, violations.error().message);
      for (const auto& violation : violations.value_or(Violations())) {
        fmt::print("seed {}: {}: {}\n", name, violation.promise, violation.message);
      }
      std::fflush(stdout);
    }
  };
  {
    std::vector<std::jthread> workers(options.thread_count);
    for (std::jthread& worker : workers) worker = std::jthread(run_worker);
  }
  if (failure_count > 0) {
    return make_input_error("{} of {} schedules violated a promise", failure_count.load(),
                            run_count);
  }
  fmt::print("no violation in {} schedules\n", run_count);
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
  app.add_option("--threads", options.thread_count, "Default: one per core")
      ->check(CLI::PositiveNumber);
  app.add_option("--scenario", options.scenario_file,
                 "Play this lab scenario instead of generated ones");
  app.add_option("--output-directory", options.output_directory,
                 "Write each seed's scenario and history here");
  app.add_flag("--log", options.shows_logs, "Print the daemons' log lines");
  bifrost::set_command_action(app, [&] { return bifrost::simulation::run_schedules(options); });
  return bifrost::run_command_line(app, argc, argv);
}
