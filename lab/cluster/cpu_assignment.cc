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
// The load of a manager, relative to that of one link with its probe.
constexpr double kManagerLoad = 2;
// Excludes the link's load on the hub's managers and router.
constexpr double kHubProbeLoad = 0.6;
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
  const auto is_hub = [&](const NetworkLayout* network) {
    return network->links.size() * networks.size() > kHubLinkFactor * link_count;
  };
  double hub_share = 0;
  for (const NetworkLayout* network : networks) {
    if (is_hub(network)) hub_share += kHubCpuFactor * network->links.size() / link_count;
  }
  const int64_t hub_cpu_count = std::clamp<int64_t>(std::llround(hub_share * cpus.size()),
                                                    hub_share > 0 ? 1 : 0, std::ssize(cpus) - 1);
  const CpuList hub_cpus(cpus.end() - hub_cpu_count, cpus.end());

  std::vector<double> loads(cpus.size() - hub_cpu_count);
  const auto allocate_cpu = [&](double load) {
    const auto least_loaded = std::ranges::min_element(loads);
    *least_loaded += load;
    return CpuList{cpus[least_loaded - loads.begin()]};
  };
  CpuAssignment assignment;
  for (const NetworkLayout* network : networks) {
    const double load = network->links.size() + kManagerLoad * network->managers.size();
    const CpuList network_cpus = is_hub(network) ? hub_cpus : allocate_cpu(load);
    assignment.routers[network->asn] = network_cpus;
    for (const NodeLayout* node : network->list_nodes()) {
      if (is_hub(network) && node->id.role == Role::kManager) {
        const double link_ratio = 1.0 * networks.front()->links.size() / network->links.size();
        assignment.nice_increments[node->id] = int(std::log(link_ratio) / std::log(kNiceStepRatio));
      }
      const bool is_hub_probe = is_hub(network) && node->id.role == Role::kProbe;
      assignment.daemons[node->id] = is_hub_probe ? allocate_cpu(kHubProbeLoad) : network_cpus;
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
