// Starting a lab takes longer than an incident, so one lab plays several waves of incidents. A wave
// has 20 simultaneous floods with Zipf sizes toward new destinations, and closes them at its end.
// The floods' entries carry most of their victims' clients.
#pragma once

#include "lab/scenario/scenario.h"

namespace bifrost::bench {

inline constexpr int kIncidentsPerWave = 20;

// What fails during each wave's alerts, until the wave ends.
enum class FaultKind {
  // A replica of four members on the floods' paths is killed or frozen. In every second wave, one
  // of those members loses both replicas.
  kManagers,
  kDriver,   // Four victims' first replicas freeze between 10 ms before and 30 ms after an alert.
  kProbe,    // The probes of two victims' links and of two transit links freeze before an alert.
  kTransit,  // Both replicas of a transit member freeze before an alert.
};

struct WaveOptions {
  int network_count = 40;
  std::optional<int> probe_count;
  int wave_count = 10;
  double alert_spread_s = 1;  // A wave's alerts are uniform over this interval.
  int background_destination_count = 16;
  uint64_t seed = 0;
  double alert_hedge_ms = 100;  // As in the FastNetMon script.
  bool has_faults = false;
  FaultKind fault_kind = FaultKind::kManagers;
};

Result<lab::Json> generate_wave_scenario(const WaveOptions& options);

}  // namespace bifrost::bench
