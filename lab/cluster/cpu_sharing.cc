#include "lab/cluster/cpu_sharing.h"

#include <sched.h>
#include <sys/personality.h>
#include <sys/resource.h>

#include <algorithm>
#include <cmath>

#include "lab/cluster/budget.h"

namespace bifrost::lab {
namespace {

constexpr double kMinDenseDaemonsPerCore = 100;

// Makes a manager's scheduling weight proportional to its links, from those of a stub network up.
int count_nice_steps(const NetworkLayout& network) {
  constexpr double kStubLinkCount = 4;
  constexpr double kWeightRatioPerStep = 1.25;
  const double weight = std::max(network.links.size() / kStubLinkCount, 1.0);
  return static_cast<int>(std::log(weight) / std::log(kWeightRatioPerStep));
}

}  // namespace

CpuSharing::CpuSharing(const Layout& layout) : layout_(layout) {
  size_t daemon_count = 0;
  int max_step_count = 0;
  for (const NetworkLayout* network : layout.list_local_networks()) {
    daemon_count += network->list_nodes().size();
    max_step_count = std::max(max_step_count, count_nice_steps(*network));
  }
  is_dense_ = daemon_count >= kMinDenseDaemonsPerCore * count_available_cores();
  // A large increment also yields the CPU to the machine's other programs.
  if (is_dense_)
    max_nice_increment_ = std::clamp(max_step_count, max_nice_increment_, PRIO_MAX - 1);
}

void CpuSharing::set_address_layout() const {
  // A container may refuse this, which only costs time.
  if (is_dense_ && layout_.hosts.names.empty()) personality(ADDR_NO_RANDOMIZE);
}

void CpuSharing::set_priority(const NodeId& node, pid_t pid) const {
  const int step_count =
      node.role == Role::kManager ? count_nice_steps(layout_.networks.at(node.asn)) : 0;
  setpriority(PRIO_PROCESS, pid,
              getpriority(PRIO_PROCESS, 0) + std::max(max_nice_increment_ - step_count, 0));
  // A probe that a manager wakes must not preempt that manager.
  const sched_param parameters{};
  if (node.role == Role::kProbe) sched_setscheduler(pid, SCHED_BATCH, &parameters);
}

}  // namespace bifrost::lab
