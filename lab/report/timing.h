// Where the time of the main job went, and whether the lab itself kept its schedule.
#pragma once

#include "lab/scenario/scenario.h"

namespace bifrost::lab {

// Seconds from each alert to the end of one phase.
struct PhaseReport {
  std::string name;
  int unfinished_count = 0;
  // Of the incidents that finished the phase, at kPhaseQuantiles.
  std::vector<double> quantiles_s;
};

inline constexpr std::array kPhaseQuantiles = {0.5, 0.9, 0.99, 1.0};

// Seconds, bytes and counts, summed over the processes of one role.
struct RoleActivity {
  double process_s = 0;  // Processes times the interval.
  std::map<std::string, double> sums;
};

struct TimingReport {
  std::vector<PhaseReport> phases;

  // The activity lasts from the first alert until 90% of the incidents are limited.
  double start_s = 0;
  double stop_s = 0;
  double host_busy_s = 0;
  double host_idle_s = 0;
  double host_steal_s = 0;
  std::map<std::string, RoleActivity> roles;

  // From a router's due time for a batch, from a packet's sending to its delivery, and from an
  // alert's time in the scenario to its sending.
  double max_tick_delay_s = 0;
  double max_packet_delay_s = 0;
  double max_alert_delay_s = 0;
  // Of one router's tick, and from its start to the tick in which the next router has the packet.
  double max_tick_duration_s = 0;
  double max_hop_delay_s = 0;
  // Mirrored by one router and not yet accepted by its probes' sockets. It delays no packet.
  int64_t max_mirror_backlog_bytes = 0;

  // True if the lab delayed packets or alerts by more than the protocol assumes of a path.
  bool is_lab_late() const;
};

Json convert_timing(const TimingReport& timing);
std::string format_time_table(const TimingReport& timing);
// Is empty unless the lab was late.
std::string format_lateness(const TimingReport& timing);

}  // namespace bifrost::lab
