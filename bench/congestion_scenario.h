// Scenarios in which the victim reaches all other members through one transit member, so that no
// route avoids an impaired one. Only the case without that hub has a second.
#pragma once

#include "lab/scenario/json_reader.h"

namespace bifrost::bench {

struct CongestionOptions {
  int network_count = 40;
  int incident_count = 30;
  double incident_duration_s = 12;
  uint64_t seed = 1;
  bool samples_usage = false;
};

std::vector<std::string> list_congestion_cases();

// `name` is one of list_congestion_cases().
lab::Json generate_congestion_scenario(const std::string& name, CongestionOptions options);

}  // namespace bifrost::bench
