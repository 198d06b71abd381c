#include "incident/sampling/query_round.h"

#include "common/fault_counter.h"
#include "common/link_result.h"
#include "evidence/false_match_bound.h"
#include "trace/match_forwarder.h"
#include "trace/member_outcome.h"
#include "trace/surveying_requester.h"

namespace bifrost {
namespace {

constexpr Duration kRoundTimeout = 3s;
// As long as a member waits for a probe that has just frozen.
constexpr Duration kProbeFailureDelay = 200ms;
// Many missing members indicate overload or a partition, which an early evaluation does not help.
constexpr Duration kMinOverdueDelay = 1s;
// Of one hop of the delegation tree.
constexpr Duration kMaxHopRoundTrip = 500ms;
// Answers that arrive after an evaluation are collected for up to this long.
constexpr Duration kMaxUpdateDelay = 500ms;
// Entries that answer within this time share a preliminary outcome.
constexpr Duration kMinEntryDelay = 200ms;
// The members of a PathDelayCheck have just answered the round.
constexpr Duration kMinDelayCheckTimeout = 1s;

// A status query has no samples, and asks for none.
bool is_sampling_round(const RoundRequest& request) {
  return request.is_alliance_wide || request.resumed_round;
}

// A large alliance is surveyed first, which takes a second pass over the delegation tree.
Duration get_survey_allowance(const RoundRequest& request) {
  return is_sampling_round(request) && request.members.size() >= kMinSurveyMemberCount ? 1s : 0s;
}

// A burst of first rounds can exceed a large alliance's CPU before any round has shown that it is
// slow. A deadline that they all miss would discard their work. Evaluations do not wait for it.
Duration get_min_lifetime(size_t member_count) {
  return std::min<Duration>(int64_t(member_count) * 10ms, kMaxRequestTimeout);
}

// True if `link` is an edge link that enough samples have entered to confirm it.
bool may_be_entry(const wire::LinkResult& link, size_t sample_count) {
  if (get_link_kind(link) == wire::LINK_KIND_MEMBER) return false;
  size_t match_count = 0;
  for (const wire::DirectionResult& result : link.results()) {
    if (result.direction() != wire::DIRECTION_IN) continue;
    for (const wire::BucketMatches& matches : result.matches()) {
      if (const auto samples = decode_index_set(matches.samples(), sample_count))
        match_count += samples->size();
    }
  }
  return match_count >= EvidenceTest().min_match_count;
}

class QueryRound : public std::enable_shared_from_this<QueryRound> {
 public:
  QueryRound(EventLoop& loop, AnswerBudget& budget, RoundRequest request,
             std::shared_ptr<RoundResult> result, std::shared_ptr<PathDelayCheck> delay_check,
             std::function<void(const RoundOutcome&)> on_outcome)
      : loop_(loop),
        budget_(budget),
        delay_check_(std::move(delay_check)),
        usual_timeout_(kRoundTimeout + get_survey_allowance(request)),
        timeout_(std::max(usual_timeout_, request.min_timeout)),
        min_overdue_delay_(
            from_seconds(to_seconds(kMinOverdueDelay + get_survey_allowance(request)) *
                         to_seconds(timeout_) / to_seconds(usual_timeout_))),
        member_count_(request.members.size()),
        preliminary_outcomes_(request.preliminary_outcomes),
        pending_members_(std::move(request.members)),
        awaited_members_(pending_members_),
        start_wall_time_(loop.wall_now()),
        outcome_{
            .query_time = loop.now(),
            .deadline = loop.now() + std::max(timeout_, get_min_lifetime(member_count_)),
            .filters = std::make_shared<std::vector<TrafficFilter>>(std::move(request.filters)),
            .result = std::move(result)},
        on_outcome_(std::move(on_outcome)) {
    outcome_.start_time = outcome_.last_answer_time = outcome_.query_time;
    outcome_.has_headers = is_sampling_round(request);
    for (const Asn asn : request.silent_members) awaited_members_.erase(asn);
    if (preliminary_outcomes_ != PreliminaryOutcomes::kNone)
      path_members_ = {outcome_.result->get_origin()};
    if (request.resumed_round) resume_round(*request.resumed_round);
    if (!request.is_alliance_wide && !awaited_members_.empty()) schedule_first_outcome();
  }

  Duration get_lifetime() const { return outcome_.deadline - outcome_.query_time; }

  void handle_answer(Asn responder, wire::QueryAnswer answer) {
    pending_members_.erase(responder);
    overloaded_members_.erase(responder);
    has_remote_answer_ |= responder != outcome_.result->get_origin();
    follow_paths(responder, answer);
    answers_.emplace_back(responder, std::move(answer));
    outcome_.last_answer_time = loop_.now();
    count_response(get_elapsed_time() > usual_timeout_ / 2);
    if (outcome_.is_update && answers_.size() == 1) {
      schedule_outcome(std::min(kMaxUpdateDelay, get_elapsed_time() / 2));
    }
    stop_awaiting(responder);
  }

  void handle_missing_route(Asn asn) {
    unroutable_members_.insert(asn);
    if (path_members_ && path_members_->erase(asn) > 0) check_paths();
    stop_awaiting(asn);
  }

  void handle_overload(Asn asn) { overloaded_members_.insert(asn); }

  void handle_completion(std::vector<MemberFailure> failures) {
    for (MemberFailure& failure : failures) failure = explain_failure(std::move(failure));
    timer_.cancel();
    pending_members_.clear();
    tracker_.add_failures(failures);
    for (const MemberFailure& failure : failures) {
      const bool is_busy = failure.reason == wire::FAILURE_REASON_BUSY;
      if (is_busy) count_response(true);
      if (shows_overload(failure)) overloaded_members_.insert(failure.asn);
      if (is_busy || (failure.reason == wire::FAILURE_REASON_TIMEOUT &&
                      !unroutable_members_.contains(failure.asn))) {
        outcome_.late_members.insert(failure.asn);
      }
    }
    outcome_.is_final = true;
    deliver_outcome();
  }

 private:
  Duration get_elapsed_time() const { return loop_.now() - outcome_.query_time; }

  void resume_round(const RoundOutcome& earlier) {
    outcome_.start_time = earlier.start_time;
    for (const UnreachedMember& member : earlier.unreached) {
      if (pending_members_.contains(member.asn)) continue;
      if (member.failure) tracker_.add_failures({*member.failure});
      for (const LinkGap& gap : member.gaps) tracker_.add_gap(member.asn, gap);
    }
  }

  Result<> add_charged_answer(Asn responder, const wire::QueryAnswer& answer) const {
    RoundResult& result = *outcome_.result;
    result.add_answer(responder, answer);
    if (responder == result.get_origin()) return {};
    return budget_
        .charge_answer(responder, result.find_member(responder)->estimate_memory_size(),
                       result.get_sample_count())
        .map([&](std::shared_ptr<void> charge) {
          result.set_memory_charge(responder, std::move(charge));
        })
        .or_else([&](const Error&) { result.remove_answer(responder); });
  }

  void follow_paths(Asn responder, const wire::QueryAnswer& answer) {
    if (!path_members_) return;
    const bool was_awaited = path_members_->erase(responder) > 0;
    const auto await_member = [&](Asn asn) {
      if (awaited_members_.contains(asn)) path_members_->insert(asn);
    };
    const size_t sample_count = outcome_.result->get_sample_count();
    bool has_entry = false;
    for (const wire::LinkResult& link : answer.links()) {
      if (leads_to_source(link, sample_count)) await_member(Asn{link.peer_asn()});
      has_entry = has_entry || may_be_entry(link, sample_count);
    }
    if (!was_awaited && !has_entry) return;
    for (const uint32_t asn : answer.unprobed_peer_asns()) await_member(Asn{asn});
    // The delay grows with the round's age, so a slow round has few more outcomes than a fast one.
    if (has_entry && !std::exchange(has_new_entry_, true) &&
        preliminary_outcomes_ == PreliminaryOutcomes::kForEachEntry) {
      entry_timer_ = schedule_preliminary_outcome(std::max(kMinEntryDelay, get_elapsed_time() / 4));
    }
    check_paths();
  }

  void check_paths() {
    path_timer_.cancel();
    if (!path_members_->empty()) return;
    path_timer_ = schedule_preliminary_outcome(0s);
  }

  Timer schedule_preliminary_outcome(Duration delay) {
    // Without a survey, healthy members answer shortly, and one may show that an entry is a
    // reentry.
    if (member_count_ < kMinSurveyMemberCount) delay = std::max(delay, compute_answer_wait());
    return loop_.schedule(delay, [this] {
      if (path_members_ && !awaited_members_.empty() && std::exchange(has_new_entry_, false))
        deliver_outcome(true);
    });
  }

  void count_response(bool is_late) {
    ++response_count_;
    late_response_count_ += is_late ? 1 : 0;
  }

  // One slow member does not make the alliance slow.
  bool has_late_responses() const {
    return late_response_count_ >= std::max<size_t>(2, response_count_ / 4);
  }

  // Beside a refusal, silence is no sign of an outage. Nearly all members of a large alliance
  // answer an unsigned survey, which no relay refuses, so a few refusals there can hide every
  // entry.
  bool is_held_up_by_overload() const {
    const size_t missing_count = pending_members_.size() + outcome_.late_members.size();
    return (!overloaded_members_.empty() &&
            missing_count >= std::max<size_t>(2, member_count_ / 4)) ||
           (overloaded_members_.size() >= 2 && member_count_ >= kMinSurveyMemberCount);
  }

  // Replaces the timeout of a member whose request has been refused.
  MemberFailure explain_failure(MemberFailure failure) const {
    if (failure.reason != wire::FAILURE_REASON_TIMEOUT ||
        !overloaded_members_.contains(failure.asn))
      return failure;
    return {failure.asn, wire::FAILURE_REASON_BUSY, kOverloadRetryDelay};
  }

  void stop_awaiting(Asn asn) {
    if (awaited_members_.erase(asn) > 0 && !outcome_.is_update) schedule_first_outcome();
  }

  // Returns the time from now within which a healthy member answers.
  Duration compute_answer_wait() const {
    const Duration elapsed = get_elapsed_time();
    // A healthy member may be one hop beyond the latest responder, and may await a failed probe.
    const Duration hop_round_trip =
        has_remote_answer_ ? std::min(elapsed, kMaxHopRoundTrip) : kMaxHopRoundTrip;
    // Only a survey or a slow earlier round raises `min_overdue_delay_`.
    const Duration overdue_delay = std::max(
        min_overdue_delay_ > kMinOverdueDelay ? min_overdue_delay_ : 0s,
        kProbeFailureDelay + 2 * hop_round_trip +
            std::min(compute_overload_allowance(loop_.get_scheduling_delay()), kMinOverdueDelay));
    return std::max({overdue_delay - elapsed, elapsed / 4, hop_round_trip});
  }

  // The more members are missing, the longer the answers must have stopped arriving.
  void schedule_first_outcome() {
    const Duration elapsed = get_elapsed_time();
    if (awaited_members_.empty()) {
      schedule_outcome(elapsed / 2);
    } else if (awaited_members_.size() <= std::max<size_t>(2, member_count_ / 10)) {
      schedule_outcome(compute_answer_wait());
    } else if (awaited_members_.size() < member_count_ / 2) {
      schedule_outcome(std::max(min_overdue_delay_, elapsed));
    } else {
      // The requester extends the timeout for slow members. Otherwise its completion comes first.
      const Duration margin = get_lifetime() > timeout_ ? 0s : kProbeFailureDelay;
      schedule_outcome(std::max(min_overdue_delay_, timeout_ + margin - elapsed));
    }
  }

  void schedule_outcome(Duration delay) {
    timer_ = loop_.schedule(delay, [this] { deliver_outcome(); });
  }

  void deliver_outcome(bool is_preliminary = false) {
    outcome_.is_preliminary = is_preliminary;
    if (!is_preliminary) path_members_.reset();
    if (is_checking_delay_) return;
    outcome_.result->set_preliminary(is_preliminary);
    outcome_.end_time = loop_.now();
    // In a burst, the members on the flood's paths answer long before the survey reaches the rest.
    if (!is_preliminary && (!outcome_.is_final || awaited_members_.size() <= member_count_ / 2)) {
      lacks_majority_ = has_remote_answer_ && member_count_ >= kMinSurveyMemberCount &&
                        awaited_members_.size() > member_count_ / 2;
    }
    outcome_.is_slow = lacks_majority_ || has_late_responses() || is_held_up_by_overload();
    for (auto& [responder, answer] : std::exchange(answers_, {})) {
      if (const Result<> added = add_charged_answer(responder, answer); !added) {
        static FaultCounter refusals("answers_over_budget_total",
                                     "Answers refused for their member's memory use.");
        refusals.record(loop_, "discarded an answer of {}: {}", responder, added.error().message);
        tracker_.add_failures(
            {{responder, wire::FAILURE_REASON_INVALID_ANSWER, {}, added.error().message}});
        continue;
      }
      tracker_.add_answer(responder, answer, start_wall_time_);
      outcome_.reports[responder] = std::move(*answer.mutable_enforcement());
      if (!answer.flow_links().empty())
        outcome_.flow_links[responder] = std::move(*answer.mutable_flow_links());
    }
    const Duration check_timeout = std::max(kMinDelayCheckTimeout, get_elapsed_time());
    is_checking_delay_ =
        delay_check_->verify_entries(*outcome_.result, check_timeout, [self = shared_from_this()] {
          self->is_checking_delay_ = false;
          if (!self->outcome_.is_preliminary) self->timer_.cancel();
          self->deliver_outcome(self->outcome_.is_preliminary);
        });
    if (is_checking_delay_) return;
    outcome_.has_short_window = delay_check_->has_found_delay();
    UnreachedTracker tracker = tracker_;
    for (const Asn asn : pending_members_) tracker.add_failures({explain_failure({.asn = asn})});
    outcome_.unreached = tracker.get_members();
    for (UnreachedMember& member : outcome_.unreached)
      member.is_pending = is_preliminary && awaited_members_.contains(member.asn) &&
                          !overloaded_members_.contains(member.asn);
    on_outcome_(outcome_);
    outcome_.is_update = !is_preliminary;
    outcome_.reports.clear();
    outcome_.flow_links.clear();
  }

  EventLoop& loop_;
  AnswerBudget& budget_;
  const std::shared_ptr<PathDelayCheck> delay_check_;
  const Duration usual_timeout_;
  const Duration timeout_;
  const Duration min_overdue_delay_;
  const size_t member_count_;
  const PreliminaryOutcomes preliminary_outcomes_;
  std::set<Asn> pending_members_;
  std::set<Asn> awaited_members_;
  std::set<Asn> unroutable_members_;
  std::set<Asn> overloaded_members_;  // Without an answer, after a refusal for lack of CPU time.
  // The awaited members from which samples came. Absent if no preliminary outcome can follow.
  std::optional<std::set<Asn>> path_members_;
  bool has_new_entry_ = false;  // Since the latest outcome.
  bool has_remote_answer_ = false;
  bool lacks_majority_ = false;     // Most members were overdue, and have not answered since.
  bool is_checking_delay_ = false;  // The outcome waits for `delay_check_`.
  size_t response_count_ = 0;
  size_t late_response_count_ = 0;
  WallTime start_wall_time_;
  RoundOutcome outcome_;
  std::function<void(const RoundOutcome&)> on_outcome_;
  std::vector<std::pair<Asn, wire::QueryAnswer>> answers_;  // Not yet part of an outcome.
  UnreachedTracker tracker_;
  Timer timer_;
  Timer entry_timer_;
  Timer path_timer_;
};

}  // namespace

void run_query_round(EventLoop& loop, Requester& requester, RoundRequest request,
                     std::shared_ptr<RoundResult> result,
                     std::function<void(const RoundOutcome&)> on_outcome) {
  const TimePoint now = loop.now();
  if (!request.resumed_round) result->set_query_time(now);
  if (result->get_members().empty())
    result->raise_path_delay(request.path_delays->get_path_delay(now));
  wire::Request message;
  message.set_priority(request.priority);
  message.set_incident_id(request.incident_id);
  wire::Query& query = *message.mutable_query();
  *query.mutable_samples() = result->get_samples().encode_batch(now);
  *query.mutable_watch()->mutable_filter() = encode_watched_filter(request.filters.front());
  for (const TrafficFilter& filter : std::span(request.filters).subspan(1)) {
    *query.mutable_watch()->add_further_filters() = encode_watched_filter(filter);
  }
  if (is_source_keyed(request.filters.front()))
    *query.mutable_source() = query.watch().filter().source();
  query.set_requests_headers(is_sampling_round(request));
  if (request.settings_version) *query.mutable_settings_version() = *request.settings_version;
  if (request.subscription) *query.mutable_subscription() = *request.subscription;
  // A member that decides alone would take queued ACKs for lost, and retransmissions for a flood.
  if (request.limit_request && result->get_samples().path_delay <= kMaxPathDelay)
    *query.mutable_limit_request() = std::move(*request.limit_request);
  RequestOptions options{.reference = {now}};
  if (!request.is_alliance_wide) {
    options.targets.assign(request.members.begin(), request.members.end());
  }
  auto delay_check =
      std::make_shared<PathDelayCheck>(loop, requester, request.path_delays, message);
  const auto round = std::make_shared<QueryRound>(loop, requester.get_answer_budget(),
                                                  std::move(request), std::move(result),
                                                  std::move(delay_check), std::move(on_outcome));
  options.timeout = round->get_lifetime();
  options.on_no_route = [round](Asn asn) { round->handle_missing_route(asn); };
  options.on_overload = [round](Asn asn) { round->handle_overload(asn); };
  requester.send_request(
      std::move(message), std::move(options),
      [round](Asn responder, wire::Answer& answer) {
        round->handle_answer(responder, std::move(*answer.mutable_query()));
      },
      [round](std::vector<MemberFailure> failures) {
        round->handle_completion(std::move(failures));
      });
}

}  // namespace bifrost
