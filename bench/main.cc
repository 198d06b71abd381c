#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "bench/alternatives/decision.h"
#include "bench/alternatives/filters.h"
#include "bench/capture.h"
#include "bench/clients/clients.h"
#include "bench/congestion.h"
#include "bench/cost.h"
#include "bench/data_plane.h"
#include "bench/history.h"
#include "bench/incident.h"
#include "bench/ingest.h"
#include "bench/lists.h"
#include "bench/lookup.h"
#include "bench/overload.h"
#include "bench/probe.h"
#include "bench/pruning.h"
#include "bench/rpc.h"
#include "bench/trace.h"
#include "bench/victims.h"
#include "common/command.h"

int main(int argc, char** argv) {
  // Standard output carries only the report.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("bench"));
  spdlog::set_level(spdlog::level::err);

  CLI::App app("Bifrost's benchmarks. Each checks its answers and measures its own baselines.",
               "bifrost-bench");
  app.require_subcommand(1);
  bifrost::bench::add_incident_benchmark(app);
  bifrost::bench::add_cost_benchmark(app);
  bifrost::bench::add_overload_benchmark(app);
  bifrost::bench::add_clients_benchmark(app);
  bifrost::bench::add_victims_benchmark(app);
  bifrost::bench::add_congestion_benchmark(app);
  bifrost::bench::add_data_plane_benchmark(app);
  bifrost::bench::add_ingest_benchmark(app);
  bifrost::bench::add_probe_benchmark(app);
  bifrost::bench::add_capture_benchmark(app);
  bifrost::bench::add_trace_benchmark(app);
  bifrost::bench::add_lookup_benchmark(app);
  bifrost::bench::add_pruning_benchmark(app);
  bifrost::bench::add_filters_benchmark(app);
  bifrost::bench::add_decision_benchmark(app);
  bifrost::bench::add_rpc_benchmark(app);
  bifrost::bench::add_history_benchmark(app);
  bifrost::bench::add_lists_benchmark(app);
  return bifrost::run_command_line(app, argc, argv);
}
