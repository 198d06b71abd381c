// Plays lab scenarios against the production state machines in one thread, on simulated time,
// network and disks. The same scenario always gives the same history.
#pragma once

#include "lab/scenario/scenario.h"

namespace bifrost::simulation {

enum class ScheduleFamily {
  kDefault,
  kFocused,    // More detours, unprobed links and closes, with the faults of focused_faults.h.
  kEarly,      // See traffic_schedule.h.
  kVaried,     // See traffic_schedule.h.
  kIrregular,  // Like kEarly, with the changes of irregularities.h.
  kRestart,    // Like kEarly, with the probe faults of focused_faults.h.
  // See mixed_schedule.h for the following ones.
  kClients,
  kFloods,
  kVisibility,
  kBacklog,
  kOperator,
  kDegraded,
  kLong,
  kOverrides,
  kReflections,  // Not a mixed schedule: reflection attacks under the default family's faults.
  kFaultlessReflections,
  kCapacities,  // Like kClients or kFloods, and the victim declares capacities.
  kQueues,      // Like kEarly, with the queues of queued_schedule.h.
};

// Indexed by ScheduleFamily.
inline constexpr std::array<std::string_view, 18> kScheduleFamilyNames = {
    "default",    "focused",   "early",       "varied",
    "irregular",  "restart",   "clients",     "floods",
    "visibility", "backlog",   "operator",    "degraded",
    "long",       "overrides", "reflections", "faultless_reflections",
    "capacities", "queues"};

Result<ScheduleFamily> parse_schedule_family(std::string_view text);

// Returns a small scenario document whose topology, traffic and faults all follow from `seed`.
lab::Json generate_schedule(uint64_t seed, ScheduleFamily family = ScheduleFamily::kDefault);

// Returns the events that the lab would write to history.jsonl, ordered by time.
std::vector<lab::Json> run_simulation(const lab::Scenario& scenario);

// Stamps log lines with the time of the scenario that the logging thread plays.
void use_scenario_time_in_logs();

}  // namespace bifrost::simulation
