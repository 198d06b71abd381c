// Compares the suspect traffic at the victim with what the incident's rules pass. While the two
// agree and the rules' counts stay the same, a round would only find the known entries again, so
// the victim checks its samples by itself. See journal/steady-state.md.
#pragma once

#include "incident/scheduling/observation_set.h"

namespace bifrost {

class FloodBalance {
 public:
  explicit FloodBalance(const ObservationSet& observations) : observations_(observations) {}

  // Call after the plan that follows an outcome of the victim's samples.
  void record_round(TimePoint start_time);
  // Call with each batch of the victim's samples, once the stream's groups describe it.
  void record_samples(const WeightedSamples& samples);

  // True if the latest samples have no suspect traffic that the rules do not account for.
  bool are_samples_explained() const { return are_samples_explained_; }
  // True if the latest round's samples were explained too, so that it can stand for later ones, and
  // if counts alone keep every lease and none has changed since then.
  bool are_limits_steady() const;
  // Returns the smallest entry that the latest samples' floods may have (L4), or 0 if unknown.
  double get_min_entry_pps() const { return min_entry_pps_; }

 private:
  bool is_kept_by_counts(const LeaseKey& key, const TrackedLease& lease) const;

  ObservationSet observations_;
  TimePoint round_time_ = TimePoint::min();
  std::map<LeaseKey, double> round_counts_pps_;
  double max_victim_pps_ = 0;
  bool are_samples_explained_ = false;
  bool is_round_explained_ = false;
  double min_entry_pps_ = 0;
};

}  // namespace bifrost
