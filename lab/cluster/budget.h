// A lab that exhausts process identifiers, descriptors or memory fails obscurely and harms the
// machine's other programs, so its needs are estimated before it starts.
#pragma once

#include "lab/cluster/layout.h"

namespace bifrost::lab {

struct Resources {
  int64_t thread_count = 0;
  int64_t descriptor_count = 0;  // Of the process that has the most.
  int64_t memory_bytes = 0;
  double core_count = 0;
};

// Covers this host's share of the scenario.
Resources estimate_resources(const Scenario& scenario, const HostList& hosts);

// Takes the CPU affinity and the cgroup's quota into account.
double count_available_cores();

// Takes kernel limits, hard resource limits and the cgroup's limits into account.
Resources measure_available_resources();

// The error names the resource, both amounts and the setting to raise.
Result<> check_budget(const Resources& needed, const Resources& available);

// A lab with too few cores harms nothing and gives right answers, but late ones.
std::optional<std::string> describe_core_shortage(const Resources& needed,
                                                  const Resources& available);

}  // namespace bifrost::lab
