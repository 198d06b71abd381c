#include "incident/flood_profiler.h"

#include <cmath>
#include <limits>

#include "evidence/rate_total.h"

namespace bifrost {
namespace {

// Traffic without an onset is either legitimate or a flood that is older than the probes. It is
// taken for a flood for kMinSteadyLinkSeconds of history, and for kLongHistorySeconds if its rate
// is within this factor of the alert's figure.
constexpr double kMaxMatchingRateRatio = 1.5;
// Traffic this many times smaller than the alert's figure is not the flood that it reports. A
// saturated link may deliver only a few percent of a flood.
constexpr double kMaxObservedRateRatio = 100;
// A link's baseline covers at most this much time before the onset.
constexpr Duration kBaselineWindow = 15s;
// A history needs this much time before a rise to show it. Closer onsets date the same rise.
constexpr Duration kMinBaselineDuration = 3s;
// The time from an early alert until its flood shows in a probe's history.
constexpr Duration kMaxRiseDelay = 3s;
// Each move of the onset costs a round, so a member that lies must not cause more.
constexpr size_t kMaxStageCount = 4;
// The duration of a probe's oldest time slices.
constexpr Duration kMaxHistoryResolution = 30s;
// Of all traffic, for a rise on the victim's own links. It is small because the flood's largest
// links may have lost their history.
constexpr double kMinOwnRiseFraction = 0.05;
// Of all traffic, for a rise that other members report.
constexpr double kMinRiseFraction = 0.2;
constexpr double kCertainRisePps = std::numeric_limits<double>::infinity();

bool is_legitimate(size_t steady_seconds, double pps, const IncidentSettings& settings) {
  const double observed_pps = settings.observed_rate.value_or(PacketRate{}).pps;
  const bool matches_alert =
      !settings.is_flood_dated &&
      std::max(pps, observed_pps) <= kMaxMatchingRateRatio * std::min(pps, observed_pps);
  if (pps == 0) return false;
  if (!matches_alert) return steady_seconds >= kMinSteadyLinkSeconds;
  // With a tolerated rate too, the operator has stated how much of this traffic is acceptable.
  return !settings.tolerated_rate && steady_seconds >= kLongHistorySeconds;
}

bool is_too_small(double pps, const IncidentSettings& settings) {
  return settings.observed_rate && !settings.tolerated_rate && pps > 0 &&
         settings.observed_rate->pps > kMaxObservedRateRatio * pps;
}

bool is_substantial(const TrafficRise& rise) {
  return rise.added_pps >= kMinRiseFraction * rise.total_pps ||
         rise.victim_added_pps >= kMinOwnRiseFraction * rise.total_pps;
}

// Like a flood, a stage doubles the traffic.
bool is_flood_stage(const TrafficRise& rise) {
  return rise.added_pps > std::max(rise.earlier_pps, kMinRiseFraction * rise.total_pps);
}

// Returns the earliest of `rises` that satisfies `is_valid`, and records each one that does.
std::optional<TrafficRise> record_member_onsets(
    const std::map<Asn, TrafficRise>& rises,
    const std::function<bool(const TrafficRise&)>& is_valid, TimePoint start_time,
    FloodProfile& profile) {
  std::optional<TrafficRise> earliest;
  for (const auto& [asn, rise] : rises) {
    if (!is_valid(rise)) continue;
    TimePoint& onset = profile.member_onsets.try_emplace(asn, TimePoint::max()).first->second;
    onset = std::min(onset, start_time - rise.max_age);
    if (!earliest || rise.age > earliest->age) earliest = rise;
  }
  return earliest;
}

// Moves `rise` into a range of ages, if it is as close to it as a history's resolution allows.
std::optional<TrafficRise> fit_rise(TrafficRise rise, Duration min_age, Duration max_age) {
  const Duration age = std::clamp(rise.age, min_age, max_age);
  if (std::chrono::abs(age - rise.age) > kMaxHistoryResolution) return std::nullopt;
  rise.age = age;
  rise.max_age = std::clamp(rise.max_age, age, max_age);
  return rise;
}

// The victim's stored onset and the probes' stored rates are too inexact to date a flood, but they
// corroborate one member's `rise`.
std::optional<TrafficRise> corroborate_rise(const std::optional<TrafficRise>& rise,
                                            const RoundResult& round, double peak_pps,
                                            TimePoint start_time,
                                            const IncidentSettings& settings) {
  if (!rise) return std::nullopt;
  if (settings.stored_onset && settings.profile && !settings.profile->has_uncorroborated_onset) {
    const Duration age = start_time - *settings.stored_onset;
    if (const auto fitted = fit_rise(*rise, age, age + settings.profile->onset_error))
      return fitted;
  }
  const auto undated = LinkRises::find_peak_rises(round, peak_pps, true).get_corroborated_rise();
  if (!undated || undated->age == undated->max_age || !is_substantial(*undated))
    return std::nullopt;
  return fit_rise(*rise, undated->age, undated->max_age);
}

}  // namespace

void FloodProfiler::adopt_profile(const FloodProfile& stored) {
  if (is_final_ && !supersedes(stored, profile_)) return;
  FloodProfile previous = std::exchange(profile_, stored);
  profile_.member_onsets = std::move(previous.member_onsets);
  profile_.has_bypass_samples = has_bypass_samples_;
  if (stored.onset) {
    is_onset_corroborated_ = !stored.has_uncorroborated_onset;
  } else {
    profile_.onset = previous.onset;
    profile_.onset_change_time = previous.onset_change_time;
  }
  is_final_ = true;
  awaits_baselines_ = false;
  must_find_onset_ = !profile_.onset && !stored.has_uncorroborated_onset;
  added_pps_ = stored.peak_pps - stored.baseline_pps;
  victim_baseline_.reset_rate();
  if (!stored.has_partial_baseline) victim_baseline_.adopt_rate(stored.baseline_pps);
  if (stored.has_uncorroborated_onset) return;
  onset_rise_pps_ = stored.has_partial_baseline ? stored.peak_pps : kCertainRisePps;
  covered_period_ = {stored.has_partial_baseline ? TimePoint::max() : TimePoint::min(),
                     stored.baseline_pps};
}

double FloodProfiler::get_visible_baseline_pps(const Measurement& measurement) const {
  return victim_baseline_.covers_points(measurement.active_points) ? *victim_baseline_.get_pps()
                                                                   : profile_.baseline_pps;
}

bool FloodProfiler::shows_flood() const {
  return profile_.peak_pps > 0 &&
         (is_final_ || !profile_.member_onsets.empty() || traffic_ == Traffic::kUndatedFlood);
}

void FloodProfiler::record_naming() {
  is_final_ |= profile_.onset || traffic_ == Traffic::kUndatedFlood;
}

void FloodProfiler::record_history(const Measurement& measurement,
                                   const IncidentSettings& settings) {
  has_bypass_samples_ |= measurement.includes_bypass;
  victim_baseline_.record_points(measurement);
  apply_victim_baseline();
  if (must_find_onset_) find_adopted_onset(measurement, settings);
  if (!is_provisional()) return;
  const HistoryAnalysis analysis =
      analyze_history(measurement.history_pps, settings.observed_rate.value_or(PacketRate{}).pps);
  if (analysis.recorded_second_count == 0 && traffic_ != Traffic::kUndatedFlood) return;
  const bool has_onset = analysis.last_baseline_index &&
                         (analysis.baseline_pps > 0 || !is_too_small(analysis.peak_pps, settings));
  if (analysis.recorded_second_count > 0) {
    covered_period_ = {
        measurement.history_end_time + kMinBaselineDuration -
            std::chrono::seconds(analysis.recorded_second_count),
        has_onset ? analysis.baseline_pps : std::min(analysis.initial_pps, analysis.baseline_pps),
        !measurement.is_complete && !analysis.has_idle_start};
  }
  if (has_onset) return set_victim_onset(analysis, measurement, settings);

  classify_traffic(analysis, settings);
  record_rate(analysis.peak_pps);
  if (profile_.onset || is_final_) return;
  if (traffic_ == Traffic::kLegitimate || traffic_ == Traffic::kTooSmall) {
    const bool is_steady = traffic_ == Traffic::kLegitimate;
    profile_ = {.baseline_pps = is_steady ? analysis.baseline_pps : analysis.peak_pps,
                .peak_pps = analysis.peak_pps,
                .has_partial_baseline = !measurement.is_complete};
  } else {
    // The baseline is unknown, unless the operator has stated what is acceptable.
    profile_ = {.peak_pps = analysis.peak_pps,
                .has_partial_baseline = !(settings.observed_rate && settings.tolerated_rate)};
  }
}

void FloodProfiler::set_victim_onset(const HistoryAnalysis& analysis,
                                     const Measurement& measurement,
                                     const IncidentSettings& settings) {
  const TimePoint onset = measurement.history_end_time - *analysis.get_onset_age();
  profile_ = {.onset = onset,
              .baseline_pps = analysis.baseline_pps,
              .peak_pps = std::max(analysis.peak_pps, is_final_ ? profile_.peak_pps : 0),
              .has_short_baseline = analysis.has_short_baseline,
              .has_partial_baseline = true,
              .revision = profile_.revision + (is_final_ ? 1 : 0),
              .onset_change_time = measurement.time};
  for (const EarlierFlood& flood : settings.earlier_floods) {
    if (onset < flood.end + kBaselineWindow)
      profile_.onset = std::min(*profile_.onset, flood.onset);
  }
  is_final_ = is_onset_corroborated_ = true;
  const bool is_certain = measurement.is_complete || !settings.earlier_floods.empty();
  onset_rise_pps_ = is_certain ? kCertainRisePps : analysis.peak_pps;
  max_onset_ = measurement.history_end_time;
  added_pps_ = analysis.peak_pps - analysis.baseline_pps;
  // The only second before the rise may be a part of it. The probes' finer slices decide.
  awaits_baselines_ = analysis.baseline_second_count == 1;
  victim_baseline_.reset_rate();
  if (!awaits_baselines_) victim_baseline_.set_measured_rate(analysis.baseline_pps);
  apply_victim_baseline();
}

// Without an onset, probes report the baselines that they keep for as long as they are watched.
void FloodProfiler::find_adopted_onset(const Measurement& measurement,
                                       const IncidentSettings& settings) {
  const HistoryAnalysis analysis =
      analyze_history(measurement.history_pps, profile_.peak_pps, Duration::max());
  must_find_onset_ = analysis.recorded_second_count == 0;
  const std::optional<Duration> age = analysis.get_onset_age();
  if (!age || analysis.peak_pps <= profile_.peak_pps / 2) return;
  const TimePoint onset = measurement.history_end_time - *age;
  if (follows_stored_onset(onset, settings)) return;
  profile_.onset = onset;
  is_onset_corroborated_ = true;
}

// An onset that is found anew may be a later stage, or the expiry of the limits.
bool FloodProfiler::follows_stored_onset(std::optional<TimePoint> onset,
                                         const IncidentSettings& settings) const {
  return !is_provisional() && settings.stored_onset && settings.profile &&
         profile_.revision <= settings.profile->revision &&
         onset > *settings.stored_onset + kMinBaselineDuration;
}

void FloodProfiler::classify_traffic(const HistoryAnalysis& analysis,
                                     const IncidentSettings& settings) {
  // A probe that restarts does not make steady traffic a flood.
  const size_t second_count =
      std::max(analysis.recorded_second_count,
               analysis.baseline_pps <= 2 * steady_traffic_.pps ? steady_traffic_.second_count : 0);
  // A flood that is older than the history matches the alert from the history's start. A rate that
  // is still rising matches it in passing.
  if (!analysis.last_baseline_index &&
      (is_legitimate(second_count, analysis.peak_pps, settings) ||
       is_legitimate(second_count, analysis.initial_pps, settings))) {
    traffic_ = Traffic::kLegitimate;
    if (2 * analysis.baseline_pps >= steady_traffic_.pps) {
      steady_traffic_ = {std::max(analysis.baseline_pps, steady_traffic_.pps), second_count};
    }
  } else if (is_too_small(analysis.peak_pps, settings)) {
    traffic_ = Traffic::kTooSmall;
  } else {
    const bool must_wait =
        second_count >= kMinSteadyLinkSeconds && analysis.peak_pps > 0 && !profile_.may_be_undated;
    traffic_ = must_wait ? Traffic::kMatching : Traffic::kUndatedFlood;
  }
}

bool FloodProfiler::record_round(const RoundResult& round, TimePoint start_time, TimePoint now,
                                 const IncidentSettings& settings) {
  const TimedRound timed_round{round, start_time, now};
  profile_.has_bypass_samples = has_bypass_samples_;
  // A rise after the flood was known is a later stage.
  if (!is_provisional()) max_onset_ = std::min(max_onset_, start_time);
  if (!profile_.onset || onset_rise_pps_ < kCertainRisePps) find_link_onset(timed_round, settings);
  if (profile_.onset && start_time >= profile_.onset_change_time) {
    find_earlier_stage(timed_round, settings);
  }
  profile_.may_have_late_onset = follows_stored_onset(profile_.onset, settings);
  if (start_time < profile_.onset_change_time) return false;
  update_baseline(timed_round);
  if (profile_.onset && is_provisional()) confirm_flood(round);
  if (!is_provisional()) return true;
  profile_.may_be_undated = shows_undated_flood(timed_round, settings);
  const bool has_steady_baseline = profile_.baseline_pps > 0 && !profile_.has_partial_baseline;
  return profile_.onset || is_final_ || profile_.may_be_undated || has_steady_baseline;
}

bool FloodProfiler::shows_undated_flood(const TimedRound& round, const IncidentSettings& settings) {
  // A partial measurement says nothing about the traffic that bypasses the victim's probes.
  const bool is_possible = traffic_ >= Traffic::kMatching || !victim_baseline_.sees_all_traffic();
  const size_t second_count = get_steady_second_count(round.result);
  if (!is_possible ||
      is_legitimate(second_count, sum_rates(round.result, &wire::RateReport::peak_pps).get_pps(),
                    settings)) {
    undated_since_ = TimePoint::max();
    return false;
  }
  undated_since_ = std::min(undated_since_, round.start_time);
  const bool is_steady = second_count >= kMinSteadyLinkSeconds || traffic_ == Traffic::kMatching;
  if (is_steady && round.start_time < undated_since_ + kMaxRiseDelay) return false;
  if (traffic_ == Traffic::kMatching) traffic_ = Traffic::kUndatedFlood;
  return true;
}

void FloodProfiler::find_link_onset(const TimedRound& round, const IncidentSettings& settings) {
  const auto find_corroborated_rise = [&](const LinkRises& rises) {
    const std::optional<TrafficRise> rise = rises.get_corroborated_rise();
    return rise && is_substantial(*rise) && may_be_onset(*rise, round.start_time) ? rise
                                                                                  : std::nullopt;
  };
  std::optional<TrafficRise> rise =
      find_corroborated_rise(LinkRises::find_peak_rises(round.result, profile_.peak_pps, false));
  std::optional<TrafficRise> member_rise;
  if (!profile_.onset || is_provisional()) {
    const LinkRises rises = LinkRises::find_peak_rises(round.result, profile_.peak_pps, true);
    for (const auto& [asn, member] : round.result.get_members()) {
      if (std::ranges::none_of(member.links, is_named_, &LinkObservation::link))
        profile_.member_onsets.erase(asn);
    }
    const auto is_valid = [&](const TrafficRise& candidate) {
      return is_flood_stage(candidate) && may_be_onset(candidate, round.start_time);
    };
    member_rise = record_member_onsets(rises.get_member_rises(kMinRiseFraction), is_valid,
                                       round.start_time, profile_);
    if (!rise)
      rise = corroborate_rise(member_rise, round.result, profile_.peak_pps, round.start_time,
                              settings);
    if (!rise) rise = find_corroborated_rise(rises);
  }
  if (const auto& best = rise ? rise : member_rise;
      best && !is_final_ && std::isinf(other_pps_) && !std::isinf(best->other_pps)) {
    other_pps_ = best->other_pps;
    discard_baseline();
  }
  choose_link_onset(rise, member_rise, round);
}

void FloodProfiler::choose_link_onset(const std::optional<TrafficRise>& rise,
                                      const std::optional<TrafficRise>& member_rise,
                                      const TimedRound& round) {
  if (!rise) {
    // An adopted profile needs no onset, and one member must not make it provisional again.
    if (member_rise && !profile_.onset && is_provisional()) {
      discard_baseline();
      set_link_onset(*member_rise, false, round);
    }
  } else if (!profile_.onset) {
    if (is_provisional()) {
      discard_baseline();
    } else {
      profile_.member_onsets.clear();
    }
    set_link_onset(*rise, true, round);
  } else if (const Duration delay = round.start_time - rise->age - *profile_.onset;
             std::chrono::abs(delay) < kMinBaselineDuration) {
    is_onset_corroborated_ = true;
  } else if (rise->added_pps > 2 * onset_rise_pps_ &&
             (is_provisional() || (delay > 0s && !has_named_link(round.result)))) {
    discard_baseline();
    profile_.member_onsets.clear();
    set_link_onset(*rise, true, round);
  }
}

bool FloodProfiler::has_named_link(const RoundResult& round) const {
  return std::ranges::any_of(find_reporting_links(round), is_named_, &LinkObservation::link);
}

bool FloodProfiler::may_be_onset(const TrafficRise& rise, TimePoint start_time) const {
  const TimePoint onset = start_time - rise.age;
  if (!is_provisional()) return onset <= max_onset_ && is_flood_stage(rise);
  // An entry's probe may see the flood first, or congestion may hide it from the victim.
  return traffic_ != Traffic::kTooSmall &&
         (onset < covered_period_.start || rise.added_pps > covered_period_.pps / 2);
}

void FloodProfiler::find_earlier_stage(const TimedRound& round, const IncidentSettings& settings) {
  const LinkRises rises = LinkRises::find_baseline_rises(round.result, profile_.peak_pps,
                                                         round.start_time - *profile_.onset);
  const auto is_valid = [&](const TrafficRise& rise) {
    return is_earlier_stage(rise, round.start_time);
  };
  std::optional<TrafficRise> rise = rises.get_corroborated_rise();
  bool is_corroborated = rise && is_valid(*rise) && stage_count_ < kMaxStageCount;
  if (!is_corroborated) {
    rise = record_member_onsets(rises.get_member_rises(kMinRiseFraction), is_valid,
                                round.start_time, profile_);
    const auto stored =
        corroborate_rise(rise, round.result, profile_.peak_pps, round.start_time, settings);
    is_corroborated =
        stored && round.start_time - stored->age < *profile_.onset - kMinBaselineDuration;
    if (is_corroborated) rise = stored;
  }
  // Another member may have made the onset so late that the baseline is the flood itself.
  const bool has_failed = !is_final_ && !awaits_baselines_ && is_onset_corroborated_;
  if (!rise || !(is_corroborated || has_failed)) return;
  ++stage_count_;
  if (!is_outside_baseline(*rise)) {
    discard_baseline();
  } else if (profile_.has_partial_baseline) {
    const VictimBaseline valid_baseline = victim_baseline_;
    discard_baseline();
    victim_baseline_ = valid_baseline;
  }
  set_link_onset(*rise, is_corroborated, round);
}

bool FloodProfiler::is_earlier_stage(const TrafficRise& rise, TimePoint start_time) const {
  if (is_outside_baseline(rise)) return is_flood_stage(rise);
  const TimePoint onset = start_time - rise.age;
  if (*profile_.onset - onset > std::chrono::seconds(kMaxRampSeconds)) return false;
  if (onset < covered_period_.start) return is_flood_stage(rise);
  const bool is_recent = *profile_.onset - onset < std::chrono::seconds(kEstablishedSeconds);
  // The victim's own history decides about the period that it covers, by the same criterion.
  return covered_period_.may_hide_stage && is_substantial(rise) &&
         (is_recent || rise.added_pps >= kMinRiseFraction * rise.total_pps) &&
         rise.earlier_pps + rise.added_pps > kMaxBaselineVariation * rise.earlier_pps;
}

// A rise that the victim's baseline lacks was dropped by limits, or bypassed the victim's probes.
bool FloodProfiler::is_outside_baseline(const TrafficRise& rise) const {
  return victim_baseline_.get_pps() && rise.added_pps > 2 * *victim_baseline_.get_pps();
}

void FloodProfiler::set_link_onset(const TrafficRise& rise, bool is_corroborated,
                                   const TimedRound& round) {
  profile_.has_uncorroborated_onset = is_provisional();
  profile_.onset = round.start_time - rise.age;
  profile_.onset_error = rise.max_age - rise.age;
  profile_.onset_change_time = round.now;
  must_find_onset_ = false;
  is_onset_corroborated_ = is_corroborated;
  if (is_corroborated) onset_rise_pps_ = std::max(onset_rise_pps_, rise.added_pps);
  if (is_provisional()) added_pps_ = rise.added_pps;
  if (is_provisional()) other_pps_ = rise.other_pps;
}

void FloodProfiler::discard_baseline() {
  victim_baseline_.reset_rate();
  profile_.has_partial_baseline = true;
  profile_.has_short_baseline = false;
  if (is_final()) ++profile_.revision;
  awaits_baselines_ = true;
}

void FloodProfiler::update_baseline(const TimedRound& round) {
  if (awaits_baselines_ && round.result.get_members().empty()) return;
  if (std::exchange(awaits_baselines_, false)) profile_.baseline_pps = 0;
  if (profile_.onset && !profile_.may_have_late_onset)
    victim_baseline_.record_round(round.result, profile_, round.start_time);
  apply_victim_baseline();
  if (!profile_.has_partial_baseline) return;
  // A member's baseline cannot exceed the traffic that has not risen.
  added_pps_ = std::max(added_pps_, get_corroborated_increase_pps(round.result));
  const double max_member_pps = std::max({other_pps_, profile_.peak_pps - added_pps_,
                                          2 * kMaxUnseenBaselineFraction * profile_.peak_pps});
  profile_.baseline_pps = std::max(
      profile_.baseline_pps,
      get_total_baseline_pps(round.result, profile_, round.start_time, is_named_, max_member_pps));
}

void FloodProfiler::apply_victim_baseline() {
  const std::optional<double> pps = victim_baseline_.get_pps();
  if (!pps) return;
  const bool is_partial = !victim_baseline_.is_complete();
  if (is_partial && !profile_.has_partial_baseline && is_final_) ++profile_.revision;
  // Traffic that began shortly before the onset may be a small part of the complete baseline.
  profile_.has_short_baseline &= *pps <= 2 * covered_period_.pps;
  profile_.has_partial_baseline = is_partial;
  profile_.baseline_pps = std::max(*pps, is_partial ? profile_.baseline_pps : 0);
}

void FloodProfiler::confirm_flood(const RoundResult& round) {
  double peak_pps = victim_baseline_.is_comparable() ? profile_.peak_pps : 0;
  if (is_onset_corroborated_) {
    peak_pps = std::max({profile_.peak_pps, get_corroborated_peak_pps(round),
                         profile_.baseline_pps + get_corroborated_increase_pps(round)});
  }
  if (peak_pps <= 2 * profile_.baseline_pps) return;
  if (is_final_) ++profile_.revision;
  is_final_ = is_onset_corroborated_ = true;
  profile_.has_uncorroborated_onset = false;
  onset_rise_pps_ = std::max(onset_rise_pps_, peak_pps);
}

}  // namespace bifrost
