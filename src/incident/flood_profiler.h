// Derives an incident's FloodProfile. The profiler chooses only the onset; every baseline is the
// rate that probes recorded before it, and is read again when it moves.
//
// The sources of an onset, from the strongest:
//   1. The victim's own history.
//   2. A corroborated rise in the links' histories.
//   3. One other member's rise. It is evidence for that member's links only.
// A flood is confirmed when the traffic has doubled since the onset, without the word of any single
// other member. Until then the onset is provisional, because an alert may be false or may precede
// its flood. Afterward it moves only to an earlier stage, or to a rise of twice its own size.
//
// Without any onset, steady traffic is a flood only if the alert's figure or the lack of all
// history says so.
#pragma once

#include <optional>

#include "evidence/flood_test.h"
#include "evidence/link_histories.h"
#include "evidence/link_rises.h"
#include "evidence/onset.h"
#include "incident/incident_settings.h"
#include "incident/victim_baseline.h"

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
  bool needs_history() const { return is_provisional() || must_find_onset_; }
  bool shows_flood() const;
  // Steady traffic matches the alert's figure, but the flood may be too recent to show.
  bool awaits_rise() const {
    return !is_final_ && !profile_.onset && traffic_ == Traffic::kMatching;
  }
  // The baseline and the peak only grow, until the next revision.
  bool is_final() const { return is_final_ && !awaits_baselines_; }

 private:
  // The class of the victim's traffic while its history has no rise.
  enum class Traffic { kLegitimate, kTooSmall, kMatching, kUndatedFlood };
  struct SteadyTraffic {
    double pps = 0;
    size_t second_count = 0;
  };
  // The period before the onset in which the victim's own history shows no flood.
  struct CoveredPeriod {
    TimePoint start = TimePoint::max();
    double pps = 0;
    bool may_hide_stage = false;  // The history is partial.
  };
  struct TimedRound {
    const RoundResult& result;
    TimePoint start_time;
    TimePoint now;
  };

  bool is_provisional() const { return !is_final_ || profile_.has_uncorroborated_onset; }
  void set_victim_onset(const HistoryAnalysis& analysis, const Measurement& measurement,
                        const IncidentSettings& settings);
  void find_adopted_onset(const Measurement& measurement, const IncidentSettings& settings);
  bool follows_stored_onset(std::optional<TimePoint> onset, const IncidentSettings& settings) const;
  void classify_traffic(const HistoryAnalysis& analysis, const IncidentSettings& settings);
  bool shows_undated_flood(const TimedRound& round, const IncidentSettings& settings);

  void find_link_onset(const TimedRound& round, const IncidentSettings& settings);
  void choose_link_onset(const std::optional<TrafficRise>& rise,
                         const std::optional<TrafficRise>& member_rise, const TimedRound& round);
  void find_earlier_stage(const TimedRound& round, const IncidentSettings& settings);
  bool has_named_link(const RoundResult& round) const;
  bool may_be_onset(const TrafficRise& rise, TimePoint start_time) const;
  bool is_earlier_stage(const TrafficRise& rise, TimePoint start_time) const;
  bool is_outside_baseline(const TrafficRise& rise) const;
  void set_link_onset(const TrafficRise& rise, bool is_corroborated, const TimedRound& round);
  void discard_baseline();
  void update_baseline(const TimedRound& round);
  void apply_victim_baseline();
  void confirm_flood(const RoundResult& round);

  LinkPredicate is_named_;
  FloodProfile profile_{.has_partial_baseline = true};
  bool is_final_ = false;
  bool must_find_onset_ = false;  // Of an adopted profile.

  Traffic traffic_ = Traffic::kUndatedFlood;
  SteadyTraffic steady_traffic_;  // The largest that was found legitimate.
  CoveredPeriod covered_period_;
  TimePoint undated_since_ = TimePoint::max();  // Steady traffic has looked like a flood since.

  bool is_onset_corroborated_ = false;
  double onset_rise_pps_ =
      0;  // The size of the rise that gave the onset. Infinite if it is certain.
  TimePoint max_onset_ = TimePoint::max();  // The flood was known by then.
  size_t stage_count_ = 0;

  VictimBaseline victim_baseline_;
  bool has_bypass_samples_ = false;
  bool awaits_baselines_ = false;  // No round has reported them since the onset moved.
  double added_pps_ = 0;           // The largest corroborated rise since the onset.
  double other_pps_ = 0;           // The traffic beside the rise that gave the onset.
};

}  // namespace bifrost
