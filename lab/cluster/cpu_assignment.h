// With hundreds of runnable processes per core, a hub's manager gets the same share as any other,
// although most requests pass through it. A dense lab therefore reserves CPUs for the routers,
// managers and shared probes of hubs. See journal/match-forwarding.md.
#pragma once

#include <sys/types.h>

#include "lab/cluster/layout.h"

namespace bifrost::lab {

using CpuList = std::vector<int>;

struct CpuAssignment {
  std::map<Asn, CpuList> routers;
  std::map<NodeId, CpuList> daemons;
  // Divide the hubs' CPUs among their managers and probes in proportion to their links.
  std::map<NodeId, int> nice_increments;
};

// True for a lab on one machine with at least 100 daemons per core.
bool is_dense_lab(const Layout& layout);

// Returns the calling thread's affinity, or an empty list if it cannot be read.
CpuList list_allowed_cpus();

// The result is empty if `cpus` has fewer than two elements.
CpuAssignment assign_cpus(std::vector<const NetworkLayout*> networks, const CpuList& cpus);

// Sets the affinity and SCHED_BATCH, so that a wakeup does not preempt its sender. Does nothing if
// `cpus` is empty. A failure only costs speed and is ignored.
void pin_process(pid_t pid, const CpuList& cpus);

}  // namespace bifrost::lab
