#include "incident/flood_profiler.h"

#include "evidence/onset.h"

namespace bifrost {
namespace {

// Traffic without an onset is either legitimate or a flood that is older than the probes. It is
// taken for a flood for this many seconds of history, and for kLongHistorySeconds if its rate is
// within kMaxMatchingRateRatio of the alert's figure.
constexpr size_t kMinSteadySeconds = 5;
constexpr double kMaxMatchingRateRatio = 1.5;
// Traffic this many times smaller than the alert's figure is not the flood that it reports. A
// saturated link may deliver only a few percent of a flood.
constexpr double kMaxObservedRateRatio = 100;
// A link's baseline covers at most this much time before the onset.
constexpr Duration kBaselineWindow = 15s;
// A history needs this much time before a rise to give a baseline.
constexpr Duration kMinBaselineDuration = 3s;
// The time that a flood needs to show in a probe's history.
constexpr Duration kMaxRiseDelay = 1s;
// Each onset from the links costs a round, so a member that lies must not supply more.
constexpr size_t kMaxLinkOnsetCount = 4;
// The duration of a probe's oldest time slices.
constexpr Duration kMaxHistoryResolution = 30s;
// Of all traffic. It is small because the flood's largest links may have lost their history.
constexpr double kMinFirstRiseFraction = 0.05;
// Of all traffic, for a rise that changes a final profile.
constexpr double kMinRevisingRiseFraction = 0.2;

bool is_legitimate(size_t steady_seconds, double pps, const IncidentSettings& settings) {
  const double observed_pps = settings.observed_rate.value_or(PacketRate{}).pps;
  const bool matches_alert =
      std::max(pps, observed_pps) <= kMaxMatchingRateRatio * std::min(pps, observed_pps);
  if (pps == 0) return false;
  if (!matches_alert) return steady_seconds >= kMinSteadySeconds;
  // With a tolerated rate too, the operator has stated how much of this traffic is acceptable.
  return !settings.tolerated_rate && steady_seconds >= kLongHistorySeconds;
}

}  // namespace

void FloodProfiler::adopt_profile(const FloodProfile& stored) {
  if ((is_final() || profile_.revision > 0) && !supersedes(stored, profile_)) return;
  const FloodProfile previous = std::exchange(profile_, stored);
  if (!stored.onset) {
    profile_.onset = previous.onset;
    profile_.onset_change_time = previous.onset_change_time;
  }
  state_ = State::kFinal;
  must_find_onset_ = !profile_.onset;
  own_baseline_pps_ = stored.baseline_pps;
  history_points_.clear();
  partial_history_ = {stored.peak_pps, TimePoint::max()};
  history_start_time_ = stored.has_partial_baseline ? TimePoint::max() : TimePoint::min();
}

// Without an onset, probes report the baselines that they keep for as long as they are watched.
void FloodProfiler::find_adopted_onset(const Measurement& measurement) {
  const HistoryAnalysis analysis =
      analyze_history(measurement.history_pps, profile_.peak_pps, Duration::max());
  must_find_onset_ = analysis.recorded_second_count == 0;
  if (const auto age = analysis.get_onset_age(); age && analysis.peak_pps > profile_.peak_pps / 2) {
    profile_.onset = measurement.history_end_time - *age;
  }
}

// A baseline is complete while all traffic crosses the probes that measured it. A probe that has
// just started may not show its traffic yet.
void FloodProfiler::update_completeness(const Measurement& measurement) {
  if (!own_baseline_pps_ || history_points_.empty() || !measurement.is_complete) return;
  const bool is_complete = std::ranges::includes(history_points_, measurement.active_points);
  if (is_complete && profile_.has_partial_baseline) {
    profile_.has_partial_baseline = false;
    profile_.baseline_pps = *own_baseline_pps_;
  } else if (!is_complete && !profile_.has_partial_baseline &&
             history_points_[0].second == measurement.active_points[0].second) {
    profile_.has_partial_baseline = true;
    ++profile_.revision;
    history_points_.clear();
  }
}

double FloodProfiler::get_visible_baseline_pps(const Measurement& measurement) const {
  const bool has_same_probes = !measurement.active_points.empty() &&
                               std::ranges::includes(history_points_, measurement.active_points);
  return has_same_probes ? own_baseline_pps_.value_or(profile_.baseline_pps)
                         : profile_.baseline_pps;
}

void FloodProfiler::record_history(const Measurement& measurement,
                                   const IncidentSettings& settings) {
  if (must_find_onset_) return find_adopted_onset(measurement);
  if (!needs_history()) return update_completeness(measurement);
  const HistoryAnalysis analysis =
      analyze_history(measurement.history_pps, settings.observed_rate.value_or(PacketRate{}).pps);
  if (state_ < State::kNoOnset && analysis.recorded_second_count == 0) return;
  recorded_second_count_ = analysis.recorded_second_count;
  // Without an onset the baseline is unknown, unless the operator has stated what is acceptable.
  profile_ = {.peak_pps = analysis.peak_pps,
              .has_partial_baseline = !(settings.observed_rate && settings.tolerated_rate)};
  const std::optional<Duration> onset_age = analysis.get_onset_age();
  const bool is_too_small = settings.observed_rate && analysis.peak_pps > 0 &&
                            !(onset_age && analysis.baseline_pps > 0) &&
                            settings.observed_rate->pps > kMaxObservedRateRatio * analysis.peak_pps;
  // A probe that restarts does not make steady traffic a flood.
  const size_t steady_seconds =
      std::max(recorded_second_count_,
               analysis.baseline_pps <= 2 * steady_traffic_.pps ? steady_traffic_.second_count : 0);
  const bool is_steady = !onset_age && is_legitimate(steady_seconds, analysis.peak_pps, settings);
  if (is_steady && 2 * analysis.baseline_pps >= steady_traffic_.pps) {
    steady_traffic_ = {std::max(analysis.baseline_pps, steady_traffic_.pps), steady_seconds};
  }
  if (is_steady || (is_too_small && !settings.tolerated_rate)) {
    profile_.has_partial_baseline = !measurement.is_complete;
    state_ = is_steady ? State::kSteady : State::kTooSmall;
    profile_.baseline_pps = is_steady ? analysis.baseline_pps : analysis.peak_pps;
    return;
  }
  state_ = onset_age ? State::kFinal : State::kNoOnset;
  if (!onset_age) return;
  const TimePoint onset = measurement.history_end_time - *onset_age;
  profile_ = {onset, analysis.baseline_pps, analysis.peak_pps, analysis.has_short_baseline,
              !measurement.is_complete};
  if (!measurement.is_complete && settings.earlier_floods.empty()) {
    partial_history_ = {analysis.peak_pps, measurement.history_end_time};
  }
  own_baseline_pps_ = analysis.baseline_pps;
  history_points_ = measurement.active_points;
  history_start_time_ = measurement.history_end_time -
                        std::chrono::seconds(measurement.history_pps.size()) + kMinBaselineDuration;
  for (const EarlierFlood& flood : settings.earlier_floods) {
    if (onset < flood.end + kBaselineWindow)
      profile_.onset = std::min(*profile_.onset, flood.onset);
  }
}

bool FloodProfiler::record_round(const RoundResult& round, TimePoint start_time, TimePoint now,
                                 const IncidentSettings& settings) {
  replace_partial_onset(round, start_time, now);
  if (!profile_.onset) {
    find_link_onset(round, start_time, now);
  } else if (start_time >= profile_.onset_change_time) {
    revise_onset(round, start_time, now, settings);
  }
  if (start_time < profile_.onset_change_time) return false;
  // A partial measurement says nothing about the traffic that bypasses the victim's probes.
  const bool lacks_baseline =
      state_ == State::kNoOnset || (state_ < State::kNoOnset && profile_.has_partial_baseline);
  if (lacks_baseline &&
      is_legitimate(get_steady_second_count(round), get_total_offered_pps(round), settings)) {
    return false;
  }
  // An alert may match steady traffic by chance, while its flood is too recent to show.
  first_round_time_ = std::min(first_round_time_, start_time);
  if (lacks_baseline && start_time < first_round_time_ + kMaxRiseDelay &&
      get_steady_second_count(round) >= kMinSteadySeconds) {
    return false;
  }
  if (state_ == State::kAwaitingBaselines) state_ = State::kFinal;
  if (profile_.has_partial_baseline) {
    profile_.baseline_pps = std::max(
        profile_.baseline_pps, get_total_baseline_pps(round, profile_, start_time, is_named_));
  }
  return true;
}

void FloodProfiler::find_link_onset(const RoundResult& round, TimePoint start_time, TimePoint now) {
  if (is_final() && !undated_since_) undated_since_ = start_time;
  const double min_added_pps = kMinFirstRiseFraction * get_total_peak_pps(round);
  std::optional<TrafficRise> rise = find_peak_rise(round, profile_.peak_pps);
  const std::optional<TrafficRise> undated_rise = find_undated_rise(round);
  if (!rise || rise->added_pps < min_added_pps) {
    rise = undated_rise;
  } else if (undated_rise && undated_rise->members.contains(round.get_origin())) {
    rise->is_corroborated |= rise->age <= undated_rise->max_age + kMaxHistoryResolution;
  }
  if (!rise || rise->added_pps < min_added_pps || state_ == State::kTooSmall) return;
  if (is_final()) {
    // A rise after the flood was known is a later stage.
    if (start_time - rise->age < *undated_since_ && is_flood_stage(*rise, round))
      set_link_onset(*rise, start_time, now);
    return;
  }
  // One member alone overrules a long history of the victim's own probes only if the other members'
  // links are too small to be named without a baseline.
  const size_t steady_seconds = state_ == State::kSteady ? recorded_second_count_ : 0;
  if (steady_seconds >= kLongHistorySeconds && !rise->is_corroborated &&
      sum_other_edge_rates(round, *rise->members.begin()) >
          2 * kMaxUnseenBaselineFraction * profile_.peak_pps) {
    return;
  }
  // An entry's probe may see the onset first. The victim's earlier rate is still its baseline.
  if (std::chrono::seconds(steady_seconds) > rise->max_age + kMinBaselineDuration) {
    own_baseline_pps_ = profile_.baseline_pps;
  }
  profile_ = {.baseline_pps = own_baseline_pps_.value_or(0),
              .peak_pps = profile_.peak_pps,
              .has_partial_baseline = true};
  state_ = State::kAwaitingBaselines;
  set_link_onset(*rise, start_time, now);
}

// Beside a small part of the flood, the start of legitimate traffic looks like an earlier stage.
void FloodProfiler::replace_partial_onset(const RoundResult& round, TimePoint start_time,
                                          TimePoint now) {
  if (!partial_history_ || !profile_.onset || !profile_.has_partial_baseline) return;
  auto& [peak_pps, end_time] = *partial_history_;
  end_time = std::min(end_time, start_time);
  const std::optional<TrafficRise> rise = find_peak_rise(round, profile_.peak_pps);
  if (!rise || !rise->is_corroborated || rise->added_pps < 2 * peak_pps) return;
  const TimePoint onset = start_time - rise->age;
  if (onset < *profile_.onset + kMinBaselineDuration || onset > end_time) return;
  own_baseline_pps_.reset();
  history_start_time_ = TimePoint::max();
  set_link_onset(*rise, start_time, now);
}

void FloodProfiler::revise_onset(const RoundResult& round, TimePoint start_time, TimePoint now,
                                 const IncidentSettings& settings) {
  std::optional<TrafficRise> rise = find_baseline_rise(round, start_time - *profile_.onset);
  if (!rise || !is_flood_stage(*rise, round) || link_onset_count_ >= kMaxLinkOnsetCount) return;
  // A rise that fits into the victim's baseline may be the start of its legitimate traffic.
  rise->is_corroborated &= rise->corroborated_pps > 2 * own_baseline_pps_.value_or(0);
  if (const auto& stored = settings.stored_onset;
      stored && *stored < *profile_.onset - kMinBaselineDuration &&
      std::chrono::abs(start_time - rise->age - *stored) <= kMaxHistoryResolution) {
    rise->max_age = rise->age = start_time - *stored;
    rise->is_corroborated = true;
  }
  const TimePoint onset = start_time - rise->age;
  // A rise that the victim's baseline lacks was dropped by limits, or the onset was found anew.
  const bool is_baseline_valid = own_baseline_pps_ && rise->added_pps > 2 * *own_baseline_pps_;
  if (!is_baseline_valid) {
    // The victim's own history decides about the time that it covers.
    const bool is_recent = *profile_.onset - onset <= std::chrono::seconds(kMaxRampSeconds);
    if (onset >= history_start_time_ || !is_recent) return;
    own_baseline_pps_.reset();
    profile_.has_partial_baseline = true;
  } else if (!profile_.has_partial_baseline && !rise->is_corroborated) {
    return;
  }
  if (profile_.baseline_pps > own_baseline_pps_.value_or(0)) {
    profile_.baseline_pps = own_baseline_pps_.value_or(0);
    ++profile_.revision;
    state_ = State::kAwaitingBaselines;
  }
  set_link_onset(*rise, start_time, now);
}

// Like a flood, a stage doubles the traffic.
bool FloodProfiler::is_flood_stage(const TrafficRise& rise, const RoundResult& round) const {
  const double peak_pps = std::max(profile_.peak_pps, get_total_offered_pps(round));
  return rise.added_pps > std::max(rise.earlier_pps, kMinRevisingRiseFraction * peak_pps);
}

void FloodProfiler::set_link_onset(const TrafficRise& rise, TimePoint start_time, TimePoint now) {
  profile_.onset = start_time - rise.age;
  profile_.onset_error = std::max<Duration>(rise.max_age - rise.age, 0s);
  profile_.has_uncorroborated_onset = !rise.is_corroborated;
  profile_.onset_change_time = now;
  must_find_onset_ = false;
  partial_history_.reset();
  ++link_onset_count_;
}

void FloodProfiler::record_naming() {
  if (state_ == State::kNoOnset) state_ = State::kFinal;
}

}  // namespace bifrost
