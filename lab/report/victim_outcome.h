// What the limits did for a victim, from the routers' counts alone.
#pragma once

#include "lab/report/report.h"
#include "lab/scenario/victim_generator.h"

namespace bifrost::lab {

// Fractions of what was offered, from kSettlingSeconds after the first alert until the end.
struct VictimLosses {
  double flood_removed = 0;
  double legitimate_limited = 0;  // Packets that rules dropped.
  double legitimate_lost = 0;     // Those and the packets beyond a link's or a service's capacity.
  double connections_failed = 0;
  double saturated_time = 0;  // Of the seconds in which a bottleneck shed over 5% of its load.
};

struct VictimOutcome {
  VictimLosses with_limits;
  VictimLosses without_limits;
  std::set<std::string> flooded_links;
  std::set<std::string> floodless_links;  // The other entries.
  std::set<std::string> innocent_links;   // No flood crosses them, but they had a rule.
  std::set<std::string> missed_links;     // Entries of a flood from which no rule dropped a packet.
};

inline constexpr double kSettlingSeconds = 5;

// Plays the scenario's traffic once more, without daemons, for `without_limits`. Requires an alert.
VictimOutcome measure_victim_outcome(const Scenario& scenario, const std::vector<Json>& events);

// The goals that docs/performance.md defines.
inline constexpr std::array<std::string_view, 5> kVictimGoalNames = {
    "no_harm", "flood_removed", "clients_spared", "not_saturated", "no_innocent_limit"};

// Maps each goal that applies to the case to whether it is met.
std::map<std::string_view, bool> check_victim_goals(const VictimCase& victim_case,
                                                    const VictimOutcome& outcome);

}  // namespace bifrost::lab
