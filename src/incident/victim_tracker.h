// Keeps what a driver knows about the traffic at its victim: the latest measurement, the flood
// profile, and the rates that follow from them.
#pragma once

#include "incident/entry_table.h"
#include "incident/flood_profiler.h"
#include "incident/victim_monitor.h"

namespace bifrost {

class VictimTracker {
 public:
  // The arguments are read on every later call and must outlive the tracker.
  VictimTracker(const IncidentSettings& settings, const EntryTable& entries)
      : settings_(settings), entries_(entries) {}
  VictimTracker(const VictimTracker&) = delete;
  VictimTracker& operator=(const VictimTracker&) = delete;

  // Call when the settings have changed. `has_new_id`: the incident was merged into another one.
  void apply_settings(bool has_new_id);
  void inherit_rate(double delivered_pps) { state_.delivered_pps = delivered_pps; }
  // `is_poll`: only the rate was measured, at the probes that had traffic.
  void record_measurement(const Measurement& measurement, bool is_poll);
  // Updates the state from the profiler and the entries. Returns true if the profile has changed
  // enough to be stored again.
  bool update_profile();
  // Returns true, once per rise, if the delivered rate has risen from its lowest value.
  bool take_rate_rise();

  const VictimState& get_state() const { return state_; }
  FloodProfiler& get_profiler() { return profiler_; }

  bool has_reachable_probe() const { return has_reachable_probe_; }
  // True if no traffic bypassed the latest own samples.
  bool is_measurement_complete() const { return is_measurement_complete_; }
  bool receives_flood() const;
  // True if the victim receives more than its baseline and the limits explain.
  bool receives_excess() const;
  // True if there is a flood that the victim's own samples cannot show.
  bool is_flood_hidden() const;

 private:
  const IncidentSettings& settings_;
  const EntryTable& entries_;
  FloodProfiler profiler_{
      [this](const DirectedLink& link) { return entries_.get_entries().contains(link); }};
  VictimState state_;
  std::optional<FloodProfile> stored_profile_;
  RateEstimate delivered_rate_;
  double lowest_delivered_pps_ = 0;  // Since the latest rise.
  bool has_reachable_probe_ = false;
  bool is_measurement_complete_ = false;
};

}  // namespace bifrost
