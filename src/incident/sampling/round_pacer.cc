#include "incident/sampling/round_pacer.h"

#include "common/fault_counter.h"
#include "trace/surveying_requester.h"

namespace bifrost {
namespace {

// The next timeout is this many times the latency of a slow round's last answer.
constexpr int kSlowTimeoutFactor = 3;
constexpr int kMaxCongestionExponent = 3;
constexpr Duration kMaxCongestionDelay = 20s;
// Older samples may no longer show where the flood enters.
constexpr Duration kMaxResumedRoundAge = 30s;

}  // namespace

void RoundPacer::record_outcome(const RoundOutcome& outcome) {
  // A fast outcome of an earlier query says nothing about the present load.
  const bool is_latest = outcome.query_time >= latest_query_time_;
  if (!is_latest && !outcome.is_slow) return;
  latest_query_time_ = std::max(latest_query_time_, outcome.query_time);
  if (is_latest) incomplete_round_.reset();
  if (is_latest && (outcome.is_final || !outcome.is_slow)) {
    has_lost_answers_ = outcome.is_slow && !outcome.late_members.empty();
    if (std::exchange(has_retry_token_, false) && !has_lost_answers_)
      retry_budget_.return_token(loop_.now());
  }
  if (!outcome.is_slow) {
    // Nor does a resumed round, which asks only a few members.
    if (outcome.query_time == outcome.start_time) min_timeout_ = {};
    if (!outcome.is_update) backoff_exponent_ = std::max(0, backoff_exponent_ - 1);
    return;
  }
  min_timeout_ = std::clamp<Duration>(
      kSlowTimeoutFactor * (outcome.last_answer_time - outcome.query_time), 1s, kMaxRequestTimeout);
  earliest_round_time_ = outcome.deadline + 1s;
  if (!outcome.is_final) return;

  const Duration duration = outcome.end_time - outcome.query_time;
  static FaultCounter counter("incident_slow_rounds_total",
                              "Rounds in which a quarter of the responses were late or busy.");
  counter.record(loop_, "backing off: a round took {} ms, and {} members timed out or were busy",
                 to_milliseconds(duration), outcome.late_members.size());
  if (!outcome.late_members.empty()) {
    backoff_exponent_ = std::min(backoff_exponent_ + 1, kMaxCongestionExponent);
    if (is_latest && outcome.last_answer_time > outcome.query_time) incomplete_round_ = outcome;
  }
  // Answers are also late after a partition, so only lost answers cause a delay. The shortest one
  // lets a status round refresh the nonces.
  if (backoff_exponent_ == 0) {
    // In a large alliance, the other incidents of a burst still await their deferred surveys.
    const bool is_surveyed = outcome.result->get_members().size() >= kMinSurveyMemberCount;
    earliest_round_time_ = loop_.now() + (is_surveyed ? duration / 2 : 1ms);
    return;
  }
  const Duration max_delay = std::min(
      std::max<Duration>(duration, 1s) / 2 * (1 << backoff_exponent_), kMaxCongestionDelay);
  earliest_round_time_ = loop_.now() + Duration(1 + loop_.generate_random() % max_delay.count());
}

// In a burst, the next rounds of the fastest incidents would delay the first rounds of the others.
TimePoint RoundPacer::get_earliest_round_time() const {
  return std::max(earliest_round_time_,
                  latest_query_time_ + compute_overload_allowance(loop_.get_scheduling_delay()));
}

bool RoundPacer::admit_round() {
  if (!has_lost_answers_ || has_retry_token_) return true;
  has_retry_token_ = retry_budget_.take_token(loop_.now());
  return has_retry_token_;
}

std::optional<RoundOutcome> RoundPacer::take_incomplete_round() {
  std::optional<RoundOutcome> round = std::exchange(incomplete_round_, std::nullopt);
  const bool is_useful = round && round->result->get_sample_count() > 0 &&
                         loop_.now() - round->start_time <= kMaxResumedRoundAge;
  return is_useful ? round : std::nullopt;
}

}  // namespace bifrost
