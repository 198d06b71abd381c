// Generates a scenario from a seed. The same options always give the same document.
#pragma once

#include "lab/scenario/scenario.h"

namespace bifrost::lab {

struct GeneratorOptions {
  int network_count = 40;
  std::filesystem::path topology_file;  // A GML file that replaces the tiered topology.
  std::optional<int> probe_count;       // Default: 15 per network.
  int incident_count = 1;
  uint64_t seed = 1;
  double duration_s = 40;
  double alert_spread_s = 1;
  double round_trip_ms = 20;
  double background_pps = 200;
  int background_destination_count = 16;
  int entry_count = 12;      // Per flood.
  double flood_pps = 45000;  // The flood of rank k has flood_pps / k.
  double min_flood_pps = 2000;
  bool has_reflections = false;  // Each flood is a reflection, whose spoofers are its entries.
  double samples_per_s = 5000;   // Uploaded, divided evenly among the incidents.
  int trace_count = 2;
  double query_packets_per_s = 0;
  std::vector<double> usage_times_s;
  int fault_count = 0;
  std::vector<std::string> fault_actions;  // Empty: kDefaultFaultActionNames.
  double failed_manager_fraction = 0;      // Killed or paused just before the first alert.
  bool is_varied = false;                  // See variations.h.
};

Result<Json> generate_scenario(const GeneratorOptions& options);

// Serializes `scenario` with one line per network, link, flow, alert, trace and fault.
std::string format_scenario(const Json& scenario);

}  // namespace bifrost::lab
