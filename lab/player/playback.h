// What the player's clients share. Each client is a detached thread that blocks on its requests,
// so a Playback must live until the process exits.
#pragma once

#include "lab/cluster/supervisor.h"
#include "lab/player/api_client.h"

namespace bifrost::lab {

struct Playback {
  const Scenario& scenario;
  const Layout& layout;
  const ScenarioClock& clock;
  const HistoryWriter& history;
  Supervisor& supervisor;
  std::map<Asn, ApiClient> clients;  // One for each network on this host.
  std::atomic<int> pending_task_count = 0;

  // Runs `task` on its own thread at `start_s`. If that is within the scenario's duration, the
  // "end" event waits for the task.
  void schedule_task(double start_s, std::function<void()> task);
};

// Each of these starts this host's share of one part of the scenario and returns at once.
void start_alerts(Playback& playback);
void start_actions(Playback& playback);
void start_traces(Playback& playback);
void start_query_loads(Playback& playback);
void start_usage_sampling(Playback& playback);
void start_activity_sampling(Playback& playback);
void start_faults(Playback& playback);

}  // namespace bifrost::lab
