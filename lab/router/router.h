// One network's router. It generates the flows that start there, forwards packets to the next
// network's router, mirrors every link to its probe and applies the enforcer's rules. Packets are
// processed in one batch per tick, so system calls do not grow with the packet rate.
#pragma once

#include "lab/cluster/history.h"

namespace bifrost::lab {

// Runs until the process is killed. Returns only if the router cannot listen.
Result<> run_router(const Scenario& scenario, const Layout& layout, const ScenarioClock& clock,
                    const HistoryQueue& history_queue, Asn asn);

}  // namespace bifrost::lab
