// Runs an alliance of real daemons with synthetic traffic. The programs bifrost and bifrost-lab
// must be in the calling program's directory. See docs/lab.md.
#pragma once

#include <sys/types.h>

#include <functional>

#include "lab/cluster/layout.h"
#include "lab/report/report.h"

namespace bifrost::lab {

struct LabOptions {
  Path scenario_file;
  Path directory;
  Path hosts_file;    // Empty for a lab on one machine.
  std::string host;   // This machine's name in `hosts_file`.
  Path program_file;  // Another build's bifrost. Empty for the one beside the calling program.
  // The lab stops by itself when this process ends.
  std::optional<pid_t> owner_pid;
  // Polled while waiting. Returning true stops the lab and fails the call. May be null.
  std::function<bool()> is_cancelled;
  // Receives each history event that is recorded while waiting. May be null.
  std::function<void(const Json& event)> on_event;
};

// Returns when every node is connected and the warm-up is over. The scenario then plays, and the
// lab stays up until stop_lab(). A failed start leaves no process.
Result<> start_lab(const LabOptions& options);

// Succeeds if no lab is running in `directory`.
Result<> stop_lab(const Path& directory);

// Starts the lab, waits for the scenario's end, writes report.json and stops the lab unless
// `keeps_running` is set.
Result<Report> run_lab(LabOptions options, bool keeps_running = false);

}  // namespace bifrost::lab
