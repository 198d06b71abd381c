// Schedules with one victim that has clients on several links, and usually a flood on the busiest
// of them. Each family always varies its own aspect; the first three also appear in the other
// families.
//
//   kClients     bursts, retries, crowds and reroutes, sometimes with an alert but no flood
//   kFloods      floods that ramp, pulse, predate the probes, copy the clients, repeat their SYNs,
//                hide behind a decoy, reflect or mix vectors; routers with fewer features
//   kVisibility  lost ACKs, hidden answers, and histories from 5 s to 10 minutes
//   kBacklog     a partition that also holds the traffic and the mirror streams
//   kOperator    a tolerated rate that is raised and lowered, revocations, approvals, a new alert
//   kDegraded    slow processes, full disks and held mirror streams
//   kLong        a flood of up to an hour that is closed and alerted again, or up to a day's
//                history
//   kOverrides   overlapping alerts, and conflicting overrides at replicas that fail
#pragma once

#include "tests/simulation/simulation.h"

namespace bifrost::simulation {

lab::Json generate_mixed_schedule(uint64_t seed, ScheduleFamily family);

}  // namespace bifrost::simulation
