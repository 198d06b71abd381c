#include "lab/cluster/budget.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>

#include "common/protocol_limits.h"
#include "lab/cluster/processes.h"
#include "lab/scenario/link_rates.h"

namespace bifrost::lab {
namespace {

constexpr int64_t kMebibyte = 1 << 20;
constexpr int64_t kUnlimited = int64_t{1} << 60;

// Measured per process, including kernel memory; see docs/capacity.md.
constexpr int64_t kManagerThreadCount = 4;
constexpr int64_t kProbeThreadCount = 2;
constexpr int64_t kManagerBytes = 12 * kMebibyte;
constexpr int64_t kManagerBytesPerMember = 2 << 10;
constexpr int64_t kProbeBytes = 5 * kMebibyte;
constexpr int64_t kFurtherLinkBytes = kMebibyte / 2;  // In another link's process.
constexpr int64_t kEnforcerAndRouterBytes = 6 * kMebibyte;
constexpr double kDigestBytesPerPacket = 2.5;
constexpr int64_t kSpareDescriptorCount = 256;
constexpr double kIdleCoresPerManager = 0.0022;
constexpr double kIdleCoresPerProbe = 0.0008;
constexpr double kCoresPerPath = 0.001;
// From an alert until its entries are named.
constexpr double kIncidentSecondsPerNetwork = 0.0018;
constexpr double kIncidentSecondsPerProbe = 0.0001;
constexpr double kIncidentSecondsPerPath = 0.02;

int64_t get_hard_limit(int resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return static_cast<int64_t>(std::min<rlim_t>(limit.rlim_max, kUnlimited));
}

// This process's cgroup and its ancestors.
std::vector<Path> list_cgroup_directories() {
  const Path root = "/sys/fs/cgroup";
  Path group;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with("0::/")) group = line.substr(4);
  }
  std::vector<Path> directories = {root};
  for (; !group.empty(); group = group.parent_path()) directories.push_back(root / group);
  return directories;
}

void apply_cgroup_limits(Resources& available) {
  for (const Path& directory : list_cgroup_directories()) {
    available.thread_count =
        std::min(available.thread_count, read_kernel_number(directory / "pids.max", kUnlimited) -
                                             read_kernel_number(directory / "pids.current", 0));
    available.memory_bytes = std::min(
        available.memory_bytes, read_kernel_number(directory / "memory.max", kUnlimited) -
                                    read_kernel_number(directory / "memory.stat", 0, "anon "));
  }
}

double estimate_core_count(const Scenario& scenario) {
  double burst_s = std::max(scenario.name_deadline_s, 1.0);
  if (!scenario.alerts.empty()) {
    const auto [first, last] = std::ranges::minmax_element(scenario.alerts, {}, &AlertSpec::at_s);
    burst_s = std::max(burst_s, last->at_s - first->at_s);
  }
  const double incident_rate = std::min(std::ranges::count_if(scenario.flows, &FlowSpec::is_attack),
                                        std::ssize(scenario.alerts)) /
                               burst_s;
  double core_count = 0;
  for (const NetworkSpec& network : scenario.networks) {
    core_count +=
        network.manager_count * kIdleCoresPerManager + incident_rate * kIncidentSecondsPerNetwork;
  }
  for (const LinkSpec& link : scenario.links) {
    core_count += std::ranges::count_if(link.ends, &LinkEnd::has_probe) *
                  (kIdleCoresPerProbe + incident_rate * kIncidentSecondsPerProbe);
  }
  for (const FlowSpec& flow : scenario.flows) {
    core_count += flow.paths.size() *
                  (kCoresPerPath + (flow.is_attack ? kIncidentSecondsPerPath / burst_s : 0));
  }
  return core_count;
}

}  // namespace

Resources estimate_resources(const Scenario& scenario, const HostList& hosts) {
  const std::map<Asn, size_t> host_indexes = assign_hosts(scenario, hosts);
  const auto is_local = [&](Asn asn) { return host_indexes.at(asn) == hosts.local_index; };
  Resources needed;
  // The player has a thread and a socket for each client, and reserves each manager's API port.
  needed.thread_count = std::ssize(scenario.alerts) + std::ssize(scenario.traces);
  needed.descriptor_count = needed.thread_count;
  for (const NetworkSpec& network : scenario.networks) {
    if (!is_local(network.asn)) continue;
    needed.thread_count += network.manager_count * kManagerThreadCount + 2;
    needed.descriptor_count += network.manager_count;
    needed.memory_bytes +=
        kEnforcerAndRouterBytes +
        network.manager_count * (kManagerBytes + kManagerBytesPerMember * std::ssize(host_indexes));
  }
  const std::vector<double> peak_rates = compute_peak_rates(scenario);
  const std::map<NodeId, std::string> process_names = assign_probe_processes(scenario);
  std::map<Asn, int64_t> connection_counts;
  for (size_t index = 0; index < scenario.links.size(); ++index) {
    const LinkSpec& link = scenario.links[index];
    for (const LinkEnd& end : link.ends) {
      if (!is_local(end.asn)) continue;
      // Bounds both a router (two feeds, two router streams) and a manager (a probe, the peers).
      connection_counts[end.asn] +=
          3 + scenario.get_network(link.get_far_asn(end.asn)).manager_count;
      needed.descriptor_count = std::max(needed.descriptor_count, connection_counts[end.asn]);
      if (!end.has_probe) continue;
      const bool has_process = process_names.at({end.asn, Role::kProbe, link.id}) == link.id;
      needed.thread_count += has_process ? kProbeThreadCount : 0;
      needed.memory_bytes +=
          (has_process ? kProbeBytes : kFurtherLinkBytes) +
          std::llround(peak_rates[index] * kDigestBytesPerPacket * to_seconds(kBucketLifetime));
    }
  }
  needed.descriptor_count += kSpareDescriptorCount;
  needed.core_count = estimate_core_count(scenario) / std::max(hosts.names.size(), 1UL);
  return needed;
}

double count_available_cores() {
  cpu_set_t cpus;
  // The call fails on a machine with more than CPU_SETSIZE cores.
  double core_count =
      sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
  for (const Path& directory : list_cgroup_directories()) {
    double quota_us = 0;
    double period_us = 0;
    if (std::ifstream(directory / "cpu.max") >> quota_us >> period_us) {
      core_count = std::min(core_count, quota_us / period_us);
    }
  }
  return core_count;
}

Resources measure_available_resources() {
  const int64_t thread_limit =
      std::min({read_kernel_number("/proc/sys/kernel/pid_max", kUnlimited),
                read_kernel_number("/proc/sys/kernel/threads-max", kUnlimited),
                get_hard_limit(RLIMIT_NPROC)});
  Resources available{thread_limit - read_kernel_number("/proc/loadavg", 0, "/"),
                      get_hard_limit(RLIMIT_NOFILE),
                      read_kernel_number("/proc/meminfo", kUnlimited >> 10, "MemAvailable:") << 10,
                      count_available_cores()};
  apply_cgroup_limits(available);
  return available;
}

Result<> check_budget(const Resources& needed, const Resources& available) {
  std::vector<std::string> shortages;
  const auto compare = [&](int64_t need, int64_t supply, const char* unit, const char* remedy) {
    if (need <= supply) return;
    shortages.push_back(
        fmt::format("it needs about {} {} and {} are available ({})", need, unit, supply, remedy));
  };
  compare(needed.thread_count, available.thread_count, "threads",
          "raise kernel.pid_max, ulimit -u or the cgroup's pids.max");
  compare(needed.descriptor_count, available.descriptor_count, "file descriptors in one process",
          "raise ulimit -n");
  compare(needed.memory_bytes / kMebibyte, available.memory_bytes / kMebibyte, "MiB of memory",
          "use fewer probes, or more machines with --hosts");
  if (shortages.empty()) return {};
  return make_error(ErrorCode::kTooLarge, "the scenario does not fit this machine: {}",
                    fmt::join(shortages, "; "));
}

std::optional<std::string> describe_core_shortage(const Resources& needed,
                                                  const Resources& available) {
  if (needed.core_count <= available.core_count) return std::nullopt;
  return fmt::format(
      "the scenario needs about {:.1f} cores and {:g} are available, so incidents may miss their "
      "deadlines (use fewer incidents or networks, or more machines with --hosts)",
      needed.core_count, available.core_count);
}

}  // namespace bifrost::lab
