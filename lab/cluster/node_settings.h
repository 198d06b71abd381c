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

}  // namespace bifrost::lab
