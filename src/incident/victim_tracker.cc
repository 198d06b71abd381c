#include "incident/victim_tracker.h"

namespace bifrost {
namespace {

constexpr double kDefaultToleratedFraction = 0.005;
constexpr double kMinGrowthFactor = 1.25;

bool has_outgrown(const FloodProfile& profile, const FloodProfile& stored) {
  return supersedes(profile, stored) || profile.peak_pps > kMinGrowthFactor * stored.peak_pps ||
         profile.baseline_pps > kMinGrowthFactor * stored.baseline_pps;
}

}  // namespace

void VictimTracker::apply_settings(bool has_new_id) {
  state_.reported_pps = settings_.observed_rate.value_or(PacketRate{}).pps;
  if (settings_.profile) profiler_.adopt_profile(*settings_.profile);
  if (has_new_id || !stored_profile_) stored_profile_ = settings_.profile;
}

void VictimTracker::record_measurement(const Measurement& measurement, bool is_poll) {
  // A poll's failure says nothing about the probes that it did not ask.
  has_reachable_probe_ = measurement.is_available || (has_reachable_probe_ && is_poll);
  delivered_rate_ = measurement.rate;
  state_.delivered_pps = delivered_rate_.pps;
  if (measurement.is_available) {
    lowest_delivered_pps_ = std::min(lowest_delivered_pps_, delivered_rate_.pps);
  }
  if (is_poll) return;
  is_measurement_complete_ = measurement.is_complete;
  profiler_.record_history(measurement, settings_);
}

bool VictimTracker::update_profile() {
  // The entries' own word is taken only if the victim's probes cannot see the flood.
  const bool is_victim_measured = profiler_.get_profile().peak_pps > 0;
  profiler_.record_rate(is_victim_measured ? entries_.get_corroborated_flood_pps()
                                           : entries_.get_flood_pps());
  profiler_.record_rate(state_.delivered_pps);
  const FloodProfile& profile = state_.profile = profiler_.get_profile();
  state_.tolerated_pps = settings_.tolerated_rate ? settings_.tolerated_rate->pps
                                                  : kDefaultToleratedFraction * profile.peak_pps;

  const bool is_final = profiler_.is_final() && !settings_.is_vector_pending;
  if (!is_final || (stored_profile_ && !has_outgrown(profile, *stored_profile_))) return false;
  stored_profile_ = profile;
  return true;
}

bool VictimTracker::take_rate_rise() {
  const bool has_risen = delivered_rate_.get_lower_bound() >
                         kMinGrowthFactor * lowest_delivered_pps_ + state_.tolerated_pps;
  if (has_risen) lowest_delivered_pps_ = delivered_rate_.pps;
  return has_risen;
}

bool VictimTracker::receives_flood() const {
  return delivered_rate_.get_lower_bound() > 2 * state_.profile.baseline_pps + state_.tolerated_pps;
}

bool VictimTracker::receives_excess() const {
  return delivered_rate_.get_lower_bound() >
         1.1 * state_.profile.baseline_pps + 1.5 * state_.tolerated_pps;
}

bool VictimTracker::is_flood_hidden() const {
  const double baseline_pps = state_.profile.baseline_pps;
  return profiler_.shows_flood() && (baseline_pps == 0 || state_.delivered_pps < 3 * baseline_pps);
}

}  // namespace bifrost
