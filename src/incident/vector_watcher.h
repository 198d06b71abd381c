// An alert without a vector asks for protection against every flood, but a driver measures only one
// vector. The watcher samples all traffic to the destination at the member's own probes, and
// reports each further vector that floods it. It sends nothing to other members.
//
// A vector floods if its own history has an onset, and its rate exceeds `min_excess_pps` plus
// twice its peak from before the incident's onset. Traffic that is older than the incident's flood,
// or that recovers once that flood is limited, is therefore never reported.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "incident/victim_monitor.h"

namespace bifrost {

class VectorWatcher {
 public:
  struct Settings {
    std::set<Vector> covered_vectors;  // Of the incident and its siblings.
    TimePoint onset;                   // Traffic from before it is legitimate.
    double min_excess_pps = 0;

    // Returns the most specific vector of `input`, unless a covered vector matches it.
    std::optional<Vector> find_uncovered_vector(const DigestInput& input) const;
    bool exceeds_baseline(const RateEstimate& rate, double baseline_pps) const;
  };
  // Must not destroy the watcher during the call.
  using VectorHandler = std::function<void(Vector)>;

  // `on_undated` gets each large vector whose history at the probes is too short to tell.
  VectorWatcher(EventLoop& loop, ProbeClient& probes, const Prefix& destination,
                VectorHandler on_flood, VectorHandler on_undated);

  void update_settings(Settings settings);

 private:
  void schedule_sampling();
  void sample_traffic();
  void check_next_candidate();
  // Returns nullopt if the history is too short.
  std::optional<bool> detect_flood(Vector vector, const RateEstimate& rate,
                                   const Measurement& measurement);

  EventLoop& loop_;
  ProbeClient& probes_;
  const Prefix destination_;
  VectorHandler on_flood_;
  VectorHandler on_undated_;
  Settings settings_;
  std::optional<VictimMonitor> monitor_;
  std::map<Vector, RateEstimate> candidate_rates_;  // Of the latest samples; not checked yet.
  // From before the onset. Saves history requests, and outlasts the probes' history.
  std::map<Vector, double> earlier_peak_pps_;
  Timer timer_;
};

}  // namespace bifrost
