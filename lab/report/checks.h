// The parts of check_history(). Each adds its violations and measurements to `report`.
// docs/promises.md states what they check.
#pragma once

#include "lab/report/flood_entries.h"
#include "lab/report/report.h"

namespace bifrost::lab {

void check_incidents(const GroundTruth& truth, Report& report);
void check_leases(const GroundTruth& truth, Report& report);
void check_overrides(const GroundTruth& truth, Report& report);
void check_placement(const GroundTruth& truth, Report& report);
void check_reflections(const GroundTruth& truth, Report& report);
void check_requests(const GroundTruth& truth, Report& report);
void check_stored_changes(const GroundTruth& truth, Report& report);
void check_traces(const GroundTruth& truth, Report& report);
void check_unreached(const GroundTruth& truth, Report& report);
void summarize_links(const GroundTruth& truth, Report& report);
// Requires the results of check_incidents().
void summarize_timing(const GroundTruth& truth, Report& report);
void summarize_usage(const GroundTruth& truth, Report& report);

// The parts of check_incidents().
void check_attribution(const GroundTruth& truth, const OpenIncident& incident,
                       const std::vector<FloodEntry>& entries, Report& report);
void check_clients(const GroundTruth& truth, const OpenIncident& incident,
                   const std::vector<FloodEntry>& entries, Report& report);
EntryReport check_progress(const GroundTruth& truth, const OpenIncident& incident,
                           const FloodEntry& entry, Report& report);

// Does nothing if `report` already has that violation.
template <typename... Arguments>
void add_violation(Report& report, const char* promise, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
  Violation violation{promise, fmt::format(format, std::forward<Arguments>(arguments)...)};
  if (std::ranges::count(report.violations, violation) == 0) {
    report.violations.push_back(std::move(violation));
  }
}

}  // namespace bifrost::lab
