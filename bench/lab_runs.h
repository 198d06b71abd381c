// What the benchmarks that play generated scenarios on real daemons share.
#pragma once

#include "bench/benchmark.h"
#include "lab/report/report.h"

namespace bifrost::bench {

struct LabRunOptions {
  std::filesystem::path output_directory;  // Empty for a temporary one.
  std::filesystem::path program_file;      // Empty for this build's daemons.
  bool prints_violations = true;
  // Optional. Gets the lab's cluster.json when the scenario starts.
  std::function<void(const lab::Json& cluster)> on_start;
};

struct LabRun {
  lab::Scenario scenario;
  lab::Report report;
  std::vector<lab::Json> events;
};

// Adds --output-directory and --program.
void add_lab_run_options(CLI::App& command, LabRunOptions& options);

// Plays the scenario `document` in the subdirectory `name`.
Result<LabRun> play_lab(const LabRunOptions& options, const std::string& name,
                        const lab::Json& document);

// Summarizes the times for the last entry of each incident. A missed entry makes that time null,
// unless its member was down.
Report summarize_entry_times(const lab::Report& report,
                             std::optional<double> lab::EntryReport::* time_s);

// Counts the times that a link lost its last rule for a destination before the incident's close.
int count_lapses(const LabRun& run);

}  // namespace bifrost::bench
