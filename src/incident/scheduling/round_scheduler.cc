#include "incident/scheduling/round_scheduler.h"

#include <cmath>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "incident/scheduling/hiding_links.h"
#include "trace/member_outcome.h"
#include "trace/surveying_requester.h"

namespace bifrost {
namespace {

constexpr Duration kMinEvaluationInterval = from_seconds(3600 / kMaxEvaluationsPerHour);
// Bound the rounds that erratic rates or a flapping member can cause.
constexpr double kBackoffResetBurst = 3;
constexpr double kBackoffResetsPerSecond = 1.0 / 10;
constexpr double kRiseDeviations = 4;
constexpr double kMeanRateGain = 0.05;  // Per poll.
// Samples show the effect of new limits only after this time. See journal/incident-latency.md.
constexpr Duration kLimitSettlingTime = 1s;
constexpr Duration kHistoryRoundInterval = 700ms;
// A rise earns this many unpaced rounds. Their samples cover the time in which L4 is due.
constexpr int kUnpacedRoundCount = 3;
constexpr Duration kFirstUnpacedRoundDelay = 1s;
// A missed round is repeated after one to three times this. The incidents that share a busy link
// and have no entry yet go first.
constexpr Duration kFirstEntryRepeatDelay = 1s;
constexpr Duration kFurtherEntryRepeatDelay = 4s;
// More refused members than this were hidden from a survey, and are not likely to hold leases.
constexpr size_t kMaxPolledRefusedMemberCount = 16;

std::vector<Asn> list_overloaded_members(const std::vector<UnreachedMember>& members) {
  std::vector<Asn> asns;
  for (const UnreachedMember& member : members) {
    if (member.failure && shows_overload(*member.failure)) asns.push_back(member.asn);
  }
  return asns;
}

// True while overloaded managers keep refusing an incident's rounds, as they did while its flood
// was unexplained. The members behind them may have entries, or leases that nobody renews.
bool has_refused_first_round(const RoundSender& rounds, const MissedRounds& missed_rounds) {
  return !list_overloaded_members(rounds.get_unreached()).empty() &&
         !list_overloaded_members(missed_rounds.add_missing_members({})).empty();
}

}  // namespace

RoundScheduler::RoundScheduler(const DriverEnvironment& environment,
                               const ObservationSet& observations, const VictimMonitor& monitor,
                               RoundSender& rounds, const OfferedSampleQueue& offered_samples)
    : environment_(environment),
      observations_(observations),
      monitor_(monitor),
      rounds_(rounds),
      offered_samples_(offered_samples),
      reset_budget_(kBackoffResetBurst, loop_.now()) {
  history_.add_range(start_time_ - kMaxFloodSampleAge, start_time_ - kMaxSampledDuration);
}

void RoundScheduler::advance_time() {
  if (is_urgent()) {
    urgent_time_ = loop_.now();
  } else {
    unpaced_round_count_ = 0;
  }
  if (!rounds_.get_pacer().is_congested())
    missed_rounds_.queue_due_repetitions(history_, loop_.now());
  history_.remove_expired(loop_.now());
  missed_rounds_.remove_expired(loop_.now());
  if (!rounds_.is_round_outstanding() && !monitor_.is_measuring() &&
      !streams_.history.unsent_samples && !streams_.history.is_second_look_due) {
    missed_rounds_.remove_repeated_rounds(history_);
  }
  // Without a name, the first rounds cover a flood that has only just begun.
  is_steady_ = balance_.are_samples_explained() && !needs_samples() && !has_recent_recovery() &&
               (has_named_entry_ || loop_.now() > start_time_ + kEvidenceWindow) &&
               victim_.is_complete && rounds_.has_only_outages() && balance_.are_limits_steady() &&
               get_hiding_links().empty();
}

bool RoundScheduler::has_recent_recovery() const {
  return recovery_time_ > loop_.now() - kEvidenceWindow;
}

// True if a link without a limit has failed handshakes. A crowd may hide its flood now.
bool RoundScheduler::has_unlimited_failures() const {
  const auto is_unlimited = [&](const ConfirmedEntry& entry) {
    return entry.key.kind == EntryKind::kIngress &&
           std::ranges::any_of(entry.traffic, &LinkTraffic::incomplete_count) &&
           leases_.find_link_leases(entry.key.link).empty();
  };
  return std::ranges::any_of(streams_.own.found.entries, is_unlimited) ||
         std::ranges::any_of(streams_.history.found.entries, is_unlimited);
}

// True if the latest rounds were too small to show the clients that pass a limit. Without them,
// their count would pass for a flood and renew that limit.
bool RoundScheduler::may_lose_clients() const {
  const TimePoint round_time = streams_.own.schedule.get_last_round_time();
  return std::ranges::any_of(streams_.own.client_times, [&](const auto& element) {
    const auto& [link, time] = element;
    return time + kMaxSampledDuration < round_time && time > loop_.now() - kRetentionWindow &&
           !leases_.find_link_leases(link).empty();
  });
}

bool RoundScheduler::needs_samples() const {
  return leases_.lacks_evidence() || rise_time_ > loop_.now() - kEvidenceWindow;
}

// What the rules of small entries pass has too few samples to confirm them, and so looks
// unexplained.
bool RoundScheduler::is_urgent() const {
  return !is_steady_ && (!has_named_entry_ || has_unexplained_flood_ || needs_samples());
}

bool RoundScheduler::is_urgent(const SampleStream& stream) const {
  if (stream.source == SampleSource::kLinks && has_recent_recovery()) return true;
  // A probe that has just returned has no samples yet.
  if (&stream == &streams_.own && has_recent_recovery() && !victim_.is_complete) return true;
  // Only a backoff keeps such rounds from adding to the overload.
  if (&stream == &streams_.own && rounds_.get_pacer().is_congested() &&
      has_refused_first_round(rounds_, missed_rounds_)) {
    return true;
  }
  if (stream.source != SampleSource::kOffered) return is_urgent();
  return !has_named_entry_ || !victim_.is_complete || victim_.offered_pps == 0;
}

// The history is urgent if the present shows no flood, or a member has just recovered.
TimePoint RoundScheduler::get_history_due_time() const {
  if (monitor_.is_measuring() || rounds_.get_round_count() == 0 || !victim_.is_available ||
      !has_requested_profile_ || history_.is_empty()) {
    return TimePoint::max();
  }
  // The few rounds that get through go to the flood that still lasts.
  if (victim_.offered_pps > 0 && rounds_.get_pacer().is_congested() &&
      has_refused_first_round(rounds_, missed_rounds_)) {
    return TimePoint::max();
  }
  const Duration interval = has_named_entry_ && !has_recent_recovery() ? kHistoryRoundInterval : 0s;
  return std::max(start_time_, streams_.history.schedule.get_last_round_time()) + interval;
}

TimePoint RoundScheduler::get_due_time(const SampleStream& stream) const {
  if (stream.unsent_samples || stream.is_second_look_due || stream.window.awaits_second_lookup())
    return TimePoint::min();
  bool has_samples = !stream.is_collecting;
  switch (stream.source) {
    case SampleSource::kVictim:
      has_samples = !monitor_.is_measuring();
      if (const auto time = stream.schedule.get_check_time(); time && has_samples && is_steady_)
        return *time;
      break;
    case SampleSource::kOffered:
      // A round right after the first would find the same, and delay other incidents' first rounds.
      has_samples = has_samples && offered_samples_.get_size() > 0 &&
                    (is_urgent(stream) || loop_.now() >= start_time_ + kEvidenceWindow);
      // They are from the same packets as the victim's own.
      if (has_samples && is_steady_ && has_named_entry_ && !is_urgent(stream))
        return stream.schedule.get_last_round_time() + kAuditInterval;
      break;
    case SampleSource::kHistory:
      return get_history_due_time();
    case SampleSource::kLinks:
      has_samples = has_samples && !get_hiding_links().empty();
      break;
  }
  return has_samples ? stream.schedule.get_due_time(is_urgent(stream), get_member_count())
                     : TimePoint::max();
}

bool RoundScheduler::is_unpaced_round_due() const {
  return unpaced_round_count_ > 0 && rounds_.get_pacer().is_congested() &&
         !rounds_.is_round_outstanding() &&
         loop_.now() >= std::max(unpaced_round_time_, get_due_time(streams_.own));
}

TimePoint RoundScheduler::get_earliest_round_time() const {
  if (is_unpaced_round_due()) return next_evaluation_time_;
  // A second look waits neither for the survey of the first nor for its evaluation interval, which
  // the next round makes up for.
  if (streams_.own.is_second_look_due) return rounds_.get_pacer().get_earliest_round_time();
  if (rounds_.is_round_outstanding()) return TimePoint::max();
  return std::max(next_evaluation_time_, rounds_.get_pacer().get_earliest_round_time());
}

TimePoint RoundScheduler::get_status_round_time() const {
  const size_t member_count = get_status_members().size();
  if (member_count == 0) return TimePoint::max();
  return last_round_time_ + (is_steady_ ? kMaxStatusInterval : get_status_interval(member_count));
}

std::set<Asn> RoundScheduler::get_status_members() const {
  std::set<Asn> members;
  for (const auto& [key, lease] : leases_.get_leases()) members.insert(key.link.asn);
  if (observations_.settings.scrubber) members.insert(environment_.local_asn);
  // A status query also shows when the member behind a boundary, or a victim's probe, recovers.
  // Any member that has been down may also hold leases that this driver has not discovered.
  if (!rounds_.get_unreached().empty() &&
      (has_unexplained_flood_ || !victim_.is_complete || (members.empty() && !is_urgent()))) {
    members.insert(environment_.local_asn);
  }
  // A member whose answer was lost may hold a lease. Its rule hides it from forwarded queries, and
  // the samples that follow a survey have a low priority, so only a poll finds it before the
  // expiry.
  if (get_member_count() >= kMinSurveyMemberCount && !is_urgent() &&
      has_refused_first_round(rounds_, missed_rounds_)) {
    const std::vector<Asn> refused = list_overloaded_members(rounds_.get_unreached());
    if (refused.size() <= kMaxPolledRefusedMemberCount)
      members.insert(refused.begin(), refused.end());
  }
  return members;
}

std::vector<DirectedLink> RoundScheduler::get_hiding_links() const {
  return list_hiding_links(observations_, environment_.local_asn, environment_.probes.get_links(),
                           has_recent_recovery());
}

bool RoundScheduler::has_priority(const SampleStream& stream) const {
  // A refused round does not show that further ones would make no progress.
  if ((&stream == &streams_.own || &stream == &streams_.history) &&
      has_refused_first_round(rounds_, missed_rounds_)) {
    return true;
  }
  return is_urgent(stream) && stream.schedule.expects_progress();
}

size_t RoundScheduler::get_sample_count(const SampleStream& stream) const {
  if (&stream == &streams_.offered) return stream.schedule.get_sample_count(is_urgent(stream));
  // The history may be all that shows a small entry of a flood that has paused or moved.
  const bool is_thorough =
      is_urgent() || (&stream == &streams_.own && may_lose_clients()) ||
      (&stream == &streams_.history &&
       (has_history_name_ || has_recent_recovery() || has_unlimited_failures()));
  // Once limits have removed the large entries, fewer samples show the smallest of the remainder.
  const bool seeks_remainder = &stream == &streams_.own && has_named_entry_ &&
                               rise_time_ < sampling_time_ && victim_.is_complete &&
                               !leases_.lacks_evidence() && !may_lose_clients();
  return stream.schedule.get_sample_count(
      is_thorough,
      seeks_remainder ? balance_.get_min_entry_pps() / std::max(1.0, victim_.offered_pps) : 0);
}

void RoundScheduler::record_measurement(const SampleStream* stream, const Measurement& measurement,
                                        double sought_pps) {
  has_requested_profile_ |= stream == &streams_.own && measurement.is_available;
  if (measurement.lacks_outbound_samples) history_.repeat_last_interval();
  if (measurement.is_available) {
    const TimePoint now = loop_.now();
    const TimePoint previous_time = std::exchange(measurement_time_, now);
    if (previous_time < now - kMaxSampledDuration) {
      history_.add_range(std::max(previous_time - kHistoryStep, now - kMaxFloodSampleAge), now);
      urgent_time_ = now;
    }
    if (stream == &streams_.own) {
      // A pulse may have begun and ended while a slow round was outstanding.
      const TimePoint sampled_time = now - kMaxSampledDuration;
      if (std::exchange(sampling_time_, now) < rise_time_ && rise_time_ < sampled_time)
        history_.add_range(rise_time_ - kMaxSampledDuration, sampled_time);
    }
  }
  detect_rise(measurement, sought_pps);
}

bool RoundScheduler::skip_round(SampleStream& stream, const WeightedSamples& samples) {
  if (&stream != &streams_.own) return false;
  balance_.record_samples(samples);
  advance_time();
  if (!is_steady_ || !stream.schedule.may_skip_round(loop_.now())) return false;
  static auto& counter = get_counter("incident_skipped_rounds_total",
                                     "Rounds that the victim's own check of its samples replaced.");
  counter.Increment();
  stream.schedule.record_skipped_round(loop_.now());
  stream.record_explained_samples(samples);
  return true;
}

// A new entry, a pulse or a changed signature shows first as a rise at the victim.
void RoundScheduler::detect_rise(const Measurement& measurement, double sought_pps) {
  const double pps = measurement.offered_pps;
  const double change_pps = pps - mean_victim_pps_.value_or(pps);
  const double noise_pps =
      kRiseDeviations * pps / std::sqrt(std::max(1.0, measurement.packet_count));
  const bool is_step = std::abs(change_pps) > std::max(sought_pps, noise_pps);
  mean_victim_pps_ = is_step ? pps : pps - (1 - kMeanRateGain) * change_pps;
  if (!is_step || change_pps < 0) return;
  const TimePoint now = loop_.now();
  const bool is_new_rise = std::exchange(rise_time_, now) < now - kMaxSampledDuration;
  if (is_new_rise && reset_budget_.take_token(kBackoffResetsPerSecond, now)) {
    streams_.own.schedule.reset_backoff();
    // The rise of an incident's first flood would add rounds to a burst of alerts.
    unpaced_round_count_ = has_named_entry_ ? kUnpacedRoundCount : 0;
    unpaced_round_time_ = now + kFirstUnpacedRoundDelay;
  }
}

void RoundScheduler::record_plan(bool has_named_entry, bool has_unexplained_flood) {
  has_named_entry_ = has_named_entry;
  has_unexplained_flood_ = has_unexplained_flood;
}

void RoundScheduler::record_round_start(SampleStream& stream) {
  last_round_time_ = loop_.now();
  stream.schedule.record_round(last_round_time_);
  if (&stream == &streams_.own && unpaced_round_count_ > 0 &&
      last_round_time_ >= unpaced_round_time_) {
    --unpaced_round_count_;
    unpaced_round_time_ = last_round_time_ + kMaxSampledDuration;
  }
  next_evaluation_time_ =
      std::max(next_evaluation_time_, last_round_time_) + kMinEvaluationInterval;
}

void RoundScheduler::record_round_outcome(SampleStream& stream, const RoundOutcome& outcome,
                                          bool has_new_name) {
  record_missed_round(stream, outcome);
  if (&stream == &streams_.own) balance_.record_round(outcome.start_time);
  if (has_new_name && &stream == &streams_.own) stream.schedule.record_new_name(loop_.now());
  has_history_name_ |= has_new_name && &stream == &streams_.history;
  if (has_new_name && &stream == &streams_.own && !has_unexplained_flood_) {
    // Another round now would find the same entries, and delay other incidents' first rounds.
    stream.schedule.defer_rounds(outcome.start_time + kLimitSettlingTime);
  } else if (has_new_name) {
    stream.schedule.reset_backoff();
  } else if (!outcome.is_update && has_named_entry_) {
    next_evaluation_time_ = std::max(
        next_evaluation_time_, outcome.start_time + get_min_repeat_interval(get_member_count()));
  }
}

void RoundScheduler::record_missed_round(const SampleStream& stream, const RoundOutcome& outcome) {
  missed_rounds_.record_answers(outcome);
  if ((&stream != &streams_.own && &stream != &streams_.history) ||
      outcome.result->get_sample_count() == 0 ||
      outcome.result->get_samples().get_oldest_time() > urgent_time_) {
    return;
  }
  const Duration delay = has_named_entry_ ? kFurtherEntryRepeatDelay : kFirstEntryRepeatDelay;
  const Duration jitter(outcome.unreached.empty() ? 0
                                                  : loop_.generate_random() % (2 * delay).count());
  missed_rounds_.record_outcome(outcome, loop_.now() + delay + jitter);
}

void RoundScheduler::handle_recoveries() {
  const auto restart_stream = [&](SampleStream& stream) {
    stream.schedule.request_round();
    if (!rounds_.get_pacer().is_congested()) stream.schedule.reset_backoff();
  };
  // The member that has recovered may have an entry.
  if (rounds_.take_recovery() && reset_budget_.take_token(kBackoffResetsPerSecond, loop_.now())) {
    awaits_recovered_member_ = true;
    restart_stream(streams_.own);
    restart_stream(streams_.links);
  }
  // Further samples are useless while the member answers only status queries.
  if (!rounds_.take_traced_recovery()) return;
  if (awaits_recovered_member_ || !rounds_.get_pacer().is_congested()) {
    history_.add_range(loop_.now() - kMaxFloodSampleAge, urgent_time_);
  }
  if (std::exchange(awaits_recovered_member_, false)) {
    recovery_time_ = loop_.now();
    restart_stream(streams_.links);
  }
}

}  // namespace bifrost
