#pragma once

#include "lab/cluster/layout.h"

namespace bifrost::lab {

// The probes' settings that depend on the whole lab.
struct ProbeSizing {
  std::vector<double> peak_rates;  // Indexed by link.
  int64_t sync_interval_s = 1;
};

ProbeSizing compute_probe_sizing(const Scenario& scenario, const Layout& layout);

// Every array in `root` must hold objects.
std::string format_toml_document(const Json& root);

// Returns the text of a daemon's configuration file.
std::string format_node_config(const Scenario& scenario, const NetworkLayout& network,
                               const NodeLayout& node, const ProbeSizing& sizing);

// Returns the network's [[prefixes]] entries. The prefix of a reflection's victim gets
// `multihomed = false` if the scenario has no such setting for it, and no real query from it enters
// at another network.
Json list_prefix_settings(const Scenario& scenario, const NetworkSpec& network);

}  // namespace bifrost::lab
