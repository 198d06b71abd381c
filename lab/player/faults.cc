// Applies the scenario's faults. Each network's steps run in order on one thread.
#include <spdlog/spdlog.h>

#include <cmath>
#include <thread>

#include "lab/player/events.h"
#include "lab/player/playback.h"

namespace bifrost::lab {
namespace {

using Schedule = std::multimap<double, std::pair<const FaultSpec*, FaultPhase>>;

// Records the seal acknowledgment that the probe has to honor after its crash (P4).
void record_seal(Playback& playback, const NodeId& probe) {
  const Exchange exchange = playback.clients.at(probe.asn).send({"GET", "/v1/probes"}, 500ms);
  const WallTime start_time =
      playback.clock.to_wall_time(0) + playback.supervisor.get_clock_offset(exchange.manager);
  if (const auto fields = describe_seal(probe, exchange.body, start_time)) {
    playback.history.append("seal", *fields);
  }
}

void run_step(Playback& playback, const FaultSpec& fault, FaultPhase phase) {
  if (phase == FaultPhase::kBegin && needs_seal_event(fault)) record_seal(playback, fault.nodes[0]);
  Json fields = describe_fault_step(fault, phase);
  const double time_s = playback.clock.get_time_s();
  const Result<> result = phase == FaultPhase::kSnapshot ? playback.supervisor.take_snapshots(fault)
                          : phase == FaultPhase::kBegin  ? playback.supervisor.begin_fault(fault)
                                                         : playback.supervisor.end_fault(fault);
  fields["completed_s"] = playback.clock.get_time_s();
  if (!result) {
    fields["error"] = result.error().message;
    spdlog::error("fault {} failed: {}", fault.index, result.error().message);
  }
  playback.history.append("fault", fields, time_s);
}

void run_slow_periods(Playback& playback, const FaultSpec& fault) {
  const double until_s = fault.until_s.value_or(INFINITY);
  for (double start_s = fault.at_s; start_s + fault.value_ms / 1000 < until_s;) {
    playback.clock.sleep_until(start_s + fault.value_ms / 1000);
    playback.supervisor.suspend_nodes(fault.nodes, 1);
    playback.clock.sleep_until(std::min(until_s, start_s + fault.period_ms / 1000));
    playback.supervisor.suspend_nodes(fault.nodes, -1);
    start_s = playback.clock.get_time_s();  // A late start does not shorten the running time.
  }
}

void run_schedule(Playback& playback, const Schedule& schedule) {
  for (const auto& [time_s, step] : schedule) {
    playback.clock.sleep_until(time_s);
    run_step(playback, *step.first, step.second);
  }
}

}  // namespace

void start_faults(Playback& playback) {
  std::map<Asn, Schedule> schedules;
  for (const FaultSpec& fault : playback.scenario.faults) {
    if (!playback.clients.contains(fault.nodes[0].asn)) continue;
    Schedule& schedule = schedules[fault.nodes[0].asn];
    if (fault.action == FaultAction::kRestoreOldDisk) {
      schedule.insert({fault.snapshot_s, {&fault, FaultPhase::kSnapshot}});
    }
    if (fault.action == FaultAction::kSlow) {
      std::thread(run_slow_periods, std::ref(playback), std::cref(fault)).detach();
    }
    schedule.insert({fault.at_s, {&fault, FaultPhase::kBegin}});
    if (fault.until_s) schedule.insert({*fault.until_s, {&fault, FaultPhase::kEnd}});
  }
  for (auto& [asn, schedule] : schedules) {
    std::thread(run_schedule, std::ref(playback), std::move(schedule)).detach();
  }
}

}  // namespace bifrost::lab
