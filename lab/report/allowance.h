// How much of an entry's flood a limit may pass and still count as a limit.
#pragma once

#include "lab/report/flood_entries.h"

namespace bifrost::lab {

class Allowance {
 public:
  // `order_times` are those at which the victim can change the entry's limits.
  Allowance(const GroundTruth& truth, const OpenIncident& incident, const FloodEntry& entry,
            const DueTimes& due_times, const TimeSet& order_times);

  // Returns the most that may pass at `time_s`, of a flood that has `vector_count` vectors.
  double compute_max_pps(double time_s, size_t vector_count = 1) const;
  // True if the operator's tolerated_pps covers the flood at some time in the interval, so that the
  // entry needs no limit.
  bool is_tolerated(double from_s, double to_s) const;

 private:
  // One alert's tolerated_pps.
  struct Tolerance {
    std::optional<double> pps;  // Absent for the default.
    double start_s = -kNever;
    double replaced_s = kNever;  // From then on, the driver has a later alert's value.
    double end_s = kNever;       // From then on, so has the router.
  };

  void index_tolerances(const GroundTruth& truth, const TimeSet& order_times);

  const OpenIncident& incident_;
  std::vector<Tolerance> tolerances_;
  CountSeries legitimate_counts_;  // On the entry's link.
  double legitimate_factor_ = 0;
  TimeSet class_times_;  // Labels show the flood, and classes separate it from the clients.
  double flood_peak_pps_ = 0;
  double capacity_pps_ = 0;  // What the victim can serve, if a limit may pass that much.
  double max_share_ = 1;     // Of the tolerated rate.
};

}  // namespace bifrost::lab
