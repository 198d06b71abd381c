#include "lab/cluster/cpu_assignment.h"

#include <sched.h>

#include <algorithm>
#include <cmath>

#include "lab/cluster/budget.h"

namespace bifrost::lab {
namespace {

constexpr double kMinDaemonsPerCore = 100;
// A hub has more than this many times the mean number of links.
constexpr size_t kHubLinkFactor = 5;
// The hubs' share of the CPUs, relative to their share of the links.
constexpr double kHubCpuFactor = 1;
// Of the scheduler's weights for two consecutive nice values.
constexpr double kNiceStepRatio = 1.25;

}  // namespace

bool is_dense_lab(const Layout& layout) {
  size_t daemon_count = 0;
  for (const auto& [asn, network] : layout.networks) daemon_count += network.list_nodes().size();
  return layout.hosts.names.empty() && daemon_count >= kMinDaemonsPerCore * count_available_cores();
}

CpuList list_allowed_cpus() {
  cpu_set_t mask;
  if (sched_getaffinity(0, sizeof(mask), &mask) != 0) return {};
  CpuList cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

CpuAssignment assign_cpus(std::vector<const NetworkLayout*> networks, const CpuList& cpus) {
  if (cpus.size() < 2) return {};
  std::ranges::stable_sort(networks, std::greater(),
                           [](const NetworkLayout* network) { return network->links.size(); });
  size_t link_count = 0;
  for (const NetworkLayout* network : networks) link_count += network->links.size();
  const auto is_hub_size = [&](size_t count) {
    return count * networks.size() > kHubLinkFactor * link_count;
  };
  const auto is_hub = [&](const NetworkLayout* network) {
    return is_hub_size(network->links.size());
  };
  double hub_share = 0;
  for (const NetworkLayout* network : networks) {
    if (is_hub(network)) hub_share += kHubCpuFactor * network->links.size() / link_count;
  }
  const int64_t hub_cpu_count = std::clamp<int64_t>(std::llround(hub_share * cpus.size()),
                                                    hub_share > 0 ? 1 : 0, std::ssize(cpus) - 1);
  const CpuList hub_cpus(cpus.end() - hub_cpu_count, cpus.end());
  const CpuList other_cpus(cpus.begin(), cpus.end() - hub_cpu_count);

  CpuAssignment assignment;
  for (const NetworkLayout* network : networks) {
    assignment.routers[network->asn] = is_hub(network) ? hub_cpus : other_cpus;
    for (const NodeLayout* node : network->list_nodes()) {
      const size_t served_link_count = node->id.role == Role::kProbe
                                           ? network->list_served_probes(*node).size()
                                           : network->links.size();
      const bool uses_hub_cpus = is_hub_size(served_link_count);
      assignment.daemons[node->id] = uses_hub_cpus ? hub_cpus : other_cpus;
      if (!uses_hub_cpus || node->id.role == Role::kEnforcer) continue;
      const double link_ratio = 1.0 * networks.front()->links.size() / served_link_count;
      assignment.nice_increments[node->id] = int(std::log(link_ratio) / std::log(kNiceStepRatio));
    }
  }
  return assignment;
}

void pin_process(pid_t pid, const CpuList& cpus) {
  if (cpus.empty()) return;
  cpu_set_t mask;
  CPU_ZERO(&mask);
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  sched_setaffinity(pid, sizeof(mask), &mask);
  const sched_param parameters{};
  sched_setscheduler(pid, SCHED_BATCH, &parameters);
}

}  // namespace bifrost::lab
