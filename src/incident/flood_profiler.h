// Derives an incident's FloodProfile from the victim's rate history.
//
// An alert may be false or may precede its flood, so the present traffic is the baseline until the
// history shows a flood. If the victim's probes have no history from before the flood, the onset
// comes from the other links' probes, and the baseline is the sum over the edge links.
//
// A history that is short, or that limits have changed, may show only a later stage of the flood.
// So every round checks the onset against the links' own histories, and may move it earlier.
#pragma once

#include <optional>

#include "evidence/flood_test.h"
#include "evidence/link_histories.h"
#include "incident/incident_settings.h"
#include "incident/victim_monitor.h"

namespace bifrost {

class FloodProfiler {
 public:
  explicit FloodProfiler(LinkPredicate is_named) : is_named_(std::move(is_named)) {}

  // Has no effect if the profiler's own profile is final and `stored` does not supersede it.
  void adopt_profile(const FloodProfile& stored);
  void record_history(const Measurement& measurement, const IncidentSettings& settings);
  // `round` started at `start_time`. Returns false if its evidence must wait for the links'
  // baselines or for a sign of a flood.
  bool record_round(const RoundResult& round, TimePoint start_time, TimePoint now,
                    const IncidentSettings& settings);
  void record_rate(double pps) { profile_.peak_pps = std::max(profile_.peak_pps, pps); }
  // Limits change the history, so a flood that is limited keeps its profile even without an onset.
  void record_naming();

  const FloodProfile& get_profile() const { return profile_; }
  // Returns the part of the baseline that the probes of `measurement` may see.
  double get_visible_baseline_pps(const Measurement& measurement) const;
  bool needs_history() const { return state_ <= State::kNoOnset || must_find_onset_; }
  bool shows_flood() const { return state_ >= State::kNoOnset && profile_.peak_pps > 0; }
  // The baseline and the peak only grow, until the next revision.
  bool is_final() const { return state_ == State::kFinal; }

 private:
  enum class State { kSteady, kTooSmall, kNoOnset, kAwaitingBaselines, kFinal };
  struct SteadyTraffic {
    double pps = 0;
    size_t second_count = 0;
  };

  void find_adopted_onset(const Measurement& measurement);
  void update_completeness(const Measurement& measurement);
  void find_link_onset(const RoundResult& round, TimePoint start_time, TimePoint now);
  void replace_partial_onset(const RoundResult& round, TimePoint start_time, TimePoint now);
  void revise_onset(const RoundResult& round, TimePoint start_time, TimePoint now,
                    const IncidentSettings& settings);
  bool is_flood_stage(const TrafficRise& rise, const RoundResult& round) const;
  void set_link_onset(const TrafficRise& rise, TimePoint start_time, TimePoint now);

  LinkPredicate is_named_;
  State state_ = State::kNoOnset;
  FloodProfile profile_{.has_partial_baseline = true};
  size_t recorded_second_count_ = 0;
  SteadyTraffic steady_traffic_;            // The largest that was found legitimate.
  std::optional<TimePoint> undated_since_;  // The first round of a final profile without an onset.
  // The peak and the end of the partial history that gave the onset.
  std::optional<std::pair<double, TimePoint>> partial_history_;
  TimePoint first_round_time_ = TimePoint::max();
  size_t link_onset_count_ = 0;
  bool must_find_onset_ = false;  // Of an adopted profile.
  // The baseline as measured or adopted, without the links' reports. Absent if there is none.
  std::optional<double> own_baseline_pps_;
  std::vector<SamplingPoint> history_points_;  // Where the onset was measured.
  // The victim's probes recorded the time from here to the onset.
  TimePoint history_start_time_ = TimePoint::max();
};

}  // namespace bifrost
