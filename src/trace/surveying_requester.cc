#include "trace/surveying_requester.h"

#include <algorithm>
#include <set>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "packet/network_slot.h"
#include "packet/sample_batch.h"
#include "packet/traffic_filter.h"
#include "trace/destination_index.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

constexpr size_t kMinSampleCount = 256;
constexpr size_t kMinSamplesPerSlot = 4;
constexpr size_t kMaxAppliedGapCount = 64;  // Of one link direction. Bounds the origin's work.
// A query to fewer than kMinSurveyMemberCount members is surveyed from this many samples in all.
constexpr size_t kMinSurveyedSampleCount = 16384;
constexpr Duration kMinBatchDelay = 20ms;
constexpr Duration kMaxBatchDelay = 200ms;
// Nearly all members answer a survey within this time, so its candidates share one request.
constexpr Duration kDeferredBatchDelay = 700ms;
// A signed survey costs every member two signature operations, and would delay the limits of the
// other incidents in a burst. So it starts this long after the query, per member and such incident.
constexpr Duration kSurveyDelayPerMember = 300us;
constexpr Duration kMaxSurveyDelay = 2500ms;
// More slow members than this indicate overload, to which their lookups would add.
constexpr size_t kMaxUnsurveyedSlowMemberCount = 8;

bool places_limits(const wire::Request& request) {
  return request.priority() == wire::PRIORITY_FIRST_ROUND && request.query().has_limit_request();
}

// Returns one sample per distinct pair of slots, each with `time`. A watch covers the slots of its
// prefix, so it needs only the first sample, for the window.
std::vector<Sample> select_representatives(const wire::Query& query, const SampleBatchView& samples,
                                           TimePoint time) {
  if (query.has_watch() && from_wire(get_destination(query.watch().filter()))
                               ->contains(samples.get_common_destination())) {
    return {{samples.get_input(0), time}};
  }
  std::set<std::pair<DestinationSlot, DestinationSlot>> slots;
  std::vector<Sample> representatives;
  for (size_t index = 0; index < samples.size(); ++index) {
    const DigestInput input = samples.get_input(index);
    if (slots.insert({get_destination_slot(input), get_network_slot(input)}).second) {
      representatives.push_back({input, time});
    }
  }
  return representatives;
}

// Turns the answer of a member that has no traffic into the one that a lookup of `samples` would
// give: a sample is unknown where its window overlaps a gap. Returns false if that is too large.
bool apply_gaps(const SampleBatchView& samples, wire::QueryAnswer& answer) {
  if (answer.links_size() * wire::Direction_ARRAYSIZE * samples.size() > kMaxLinkSamplePairCount)
    return false;
  for (wire::LinkResult& link : *answer.mutable_links()) {
    auto& results = *link.mutable_results();
    for (wire::DirectionResult& result : results) {
      if (!result.matches().empty() || std::cmp_greater(result.gaps_size(), kMaxAppliedGapCount))
        return false;
      std::vector<uint32_t> unknown_indexes;
      for (uint32_t index = 0; index < samples.size(); ++index) {
        const Duration age = samples.get_age(index);
        const auto overlaps_window = [&](const wire::Gap& gap) {
          return 1ms * gap.end_age_ms() <= age + samples.get_window_before() &&
                 1ms * gap.start_age_ms() >= age - samples.get_window_after();
        };
        if (std::ranges::any_of(result.gaps(), overlaps_window)) unknown_indexes.push_back(index);
      }
      result.clear_unknown();
      if (!unknown_indexes.empty()) *result.mutable_unknown() = encode_index_set(unknown_indexes);
    }
    results.erase(std::ranges::remove(results, false, &wire::DirectionResult::has_unknown).begin(),
                  results.end());
  }
  auto& links = *answer.mutable_links();
  links.erase(std::ranges::remove(links, 0, &wire::LinkResult::results_size).begin(), links.end());
  return true;
}

// The handlers of its outstanding requests own it.
class SurveyedQuery : public std::enable_shared_from_this<SurveyedQuery> {
 public:
  SurveyedQuery(EventLoop& loop, Requester& requester, Surveyor& surveyor,
                std::shared_ptr<const Roster> roster, wire::Request request, wire::Query survey,
                RequestOptions options, Requester::AnswerHandler on_answer,
                Requester::CompletionHandler on_done)
      : loop_(loop),
        requester_(requester),
        surveyor_(surveyor),
        roster_(std::move(roster)),
        request_(std::move(request)),
        options_(std::move(options)),
        start_time_(loop.now()),
        on_answer_(std::move(on_answer)),
        on_done_(std::move(on_done)),
        survey_(std::move(survey)) {}

  void start_forwarding() {
    wire::Request request = request_;
    request.mutable_query()->set_forwards_on_match(true);
    const auto self = shared_from_this();
    requester_.send_request(std::move(request),
                            {.reference = options_.reference,
                             .timeout = options_.timeout,
                             .on_no_route = [self](Asn) { self->end_forwarding(); },
                             .on_overload = make_overload_handler()},
                            std::bind_front(&SurveyedQuery::handle_forwarded_answer, self),
                            [self](const std::vector<MemberFailure>& failures) {
                              self->has_reached_entries_ =
                                  failures.empty() && !self->may_miss_members_;
                              self->end_forwarding();
                            });
    schedule_survey();
  }

  void send_survey() {
    static auto& surveys = get_counter("surveys_total", "Queries that included a survey.");
    surveys.Increment();
    has_sent_survey_ = true;
    send_samples_to_slow_members();
    const auto self = shared_from_this();
    surveyor_.start_survey(
        survey_,
        {list_unsurveyed_members(), options_.reference, get_remaining_time() * 3 / 4,
         places_limits(request_) && !has_reached_entries_},
        std::bind_front(&SurveyedQuery::handle_verdict, self),
        [self] { self->schedule_signed_survey(); });
  }

 private:
  Duration get_remaining_time() const {
    return std::max<Duration>(start_time_ + options_.timeout - loop_.now(), 0s);
  }

  // The forwarded query may outlast the completion, and repeat a member that has answered a survey.
  std::function<void(Asn)> make_overload_handler() {
    return [self = shared_from_this()](Asn asn) {
      if (!self->is_complete_ && !self->answered_.contains(asn) && self->options_.on_overload)
        self->options_.on_overload(asn);
    };
  }

  std::vector<Asn> list_unsurveyed_members() {
    std::vector<Asn> targets = options_.targets;
    if (targets.empty()) {
      for (const Member& member : roster_->get_members()) targets.push_back(member.asn);
    }
    std::ranges::sort(targets);
    std::ranges::sort(surveyed_members_);
    std::vector<Asn> asns;
    std::ranges::set_difference(targets, surveyed_members_, std::back_inserter(asns));
    return asns;
  }

  // The two surveys and the samples would take such a member three round trips.
  void send_samples_to_slow_members() {
    const std::vector<Asn> slow_members = requester_.list_slow_members();
    if (slow_members.empty() || slow_members.size() > kMaxUnsurveyedSlowMemberCount ||
        compute_overload_allowance(loop_.get_scheduling_delay()) > 0s) {
      return;
    }
    std::ranges::set_intersection(list_unsurveyed_members(), slow_members,
                                  std::back_inserter(candidates_));
    std::ranges::copy(candidates_, std::back_inserter(surveyed_members_));
    send_samples();
  }

  void handle_verdict(Asn responder, wire::SurveyVerdict verdict) {
    if (verdict == wire::SURVEY_VERDICT_NEEDS_SIGNED_SURVEY) return;
    surveyed_members_.push_back(responder);
    if (verdict == wire::SURVEY_VERDICT_NEEDS_SAMPLES) return add_candidate(responder);
    wire::Answer answer;
    answer.mutable_query()->set_is_scope_absent(true);
    answer.mutable_query()->set_has_unprobed_edge_links(verdict != wire::SURVEY_VERDICT_ABSENT);
    answer.mutable_query()->set_has_unprobed_ixp_links(
        verdict == wire::SURVEY_VERDICT_ABSENT_WITH_UNPROBED_IXP);
    // No relay can have shifted the reference time, which these ages express.
    answer.set_max_reference_age_on_arrival_ns((start_time_ - options_.reference.time).count());
    answer.set_min_reference_age_on_signing_ns((loop_.now() - options_.reference.time).count());
    deliver_answer(responder, answer);
  }

  // The timer owns this object until it fires.
  void schedule_signed_survey() {
    const Duration delay = start_time_ + survey_delay_ - loop_.now();
    if (delay <= 0s || list_unsurveyed_members().size() < kMinSurveyMemberCount) {
      return send_signed_survey();
    }
    survey_timer_ =
        loop_.schedule(delay, [self = shared_from_this()] { self->send_signed_survey(); });
  }

  // A request to every member also lists those of a pending roster, so it is sent even if all
  // others are excluded.
  void send_signed_survey() {
    std::vector<Asn> targets = list_unsurveyed_members();
    static auto& members = get_counter("signed_survey_members_total",
                                       "Members that an unsigned survey left to a signed one.");
    members.Increment(targets.size());
    if (targets.empty() && !options_.targets.empty()) return handle_completion(true, {});
    if (options_.targets.empty()) targets.clear();
    wire::Request request;
    request.set_incident_id(request_.incident_id());
    *request.mutable_query() = std::move(survey_);
    send_request(std::move(request), std::move(targets),
                 std::bind_front(&SurveyedQuery::handle_survey_answer, shared_from_this()));
  }

  // A deferred survey is cheaper in a burst, but names the entries about 1 s later.
  wire::Priority get_priority() const {
    return has_reached_entries_ && survey_delay_ > 0s ? wire::PRIORITY_LATER_ROUND
                                                      : request_.priority();
  }

  void handle_forwarded_answer(Asn responder, wire::Answer& answer) {
    const int64_t other_count = std::clamp<int64_t>(answer.recent_forwarded_count(), 1, 1000) - 1;
    survey_delay_ =
        std::clamp(kSurveyDelayPerMember * other_count * std::ssize(roster_->get_members()),
                   survey_delay_, kMaxSurveyDelay);
    // Only a request to every member reports those of a responder's newer roster.
    if (answer.roster_asns().empty()) surveyed_members_.push_back(responder);
    may_miss_members_ |= !answer.query().unprobed_peer_asns().empty();
    may_miss_members_ ? end_forwarding() : schedule_survey();
    deliver_answer(responder, answer);
  }

  // Forwarding has reached all the members that it can, or is known to miss one.
  void end_forwarding() {
    if (!forwarding_end_) forwarding_end_ = loop_.now();
    schedule_survey();
  }

  // A failed hop is reported, so silence usually means that the hubs are busy with a burst.
  // The timer owns this object until it fires.
  void schedule_survey() {
    if (has_sent_survey_) return;
    const TimePoint time = forwarding_end_.value_or(start_time_ + options_.timeout * 2 / 5);
    survey_timer_ = loop_.schedule(std::max<Duration>(time - loop_.now(), 0s),
                                   [self = shared_from_this()] { self->send_survey(); });
  }

  void send_request(wire::Request request, std::vector<Asn> targets,
                    Requester::AnswerHandler on_answer) {
    const bool is_survey = request.query().is_survey();
    request.set_priority(get_priority());
    if (!is_survey) ++pending_request_count_;
    requester_.send_request(
        std::move(request),
        {std::move(targets), options_.reference, get_remaining_time(), options_.on_no_route,
         is_survey ? surveyed_members_ : std::vector<Asn>(), make_overload_handler()},
        std::move(on_answer),
        std::bind_front(&SurveyedQuery::handle_completion, shared_from_this(), is_survey));
  }

  void deliver_answer(Asn responder, wire::Answer& answer) {
    if (!is_complete_ && answered_.insert(responder).second && on_answer_) {
      on_answer_(responder, answer);
    }
  }

  // Members that answer close together share one request, and so one copy on their common path.
  // A slow member delays the others by at most this time, which overload extends by up to 1 s.
  Duration get_batch_delay() const {
    const bool has_watch = request_.query().has_watch();
    const Duration allowance =
        has_watch ? compute_overload_allowance(loop_.get_scheduling_delay()) : 0s;
    if (has_watch && get_priority() == wire::PRIORITY_LATER_ROUND) {
      return kDeferredBatchDelay + allowance / 4;
    }
    // The candidates place limits when the samples arrive, so only overload justifies a long delay.
    if (places_limits(request_) && !has_reached_entries_ && allowance == 0s) return kMinBatchDelay;
    return std::clamp((loop_.now() - start_time_) / 2, kMinBatchDelay,
                      kMaxBatchDelay + allowance / 4);
  }

  void handle_survey_answer(Asn responder, wire::Answer& answer) {
    if (answer.query().is_scope_absent() &&
        (answer.query().links().empty() ||
         apply_gaps(*SampleBatchView::create(request_.query().samples()),
                    *answer.mutable_query()))) {
      return deliver_answer(responder, answer);
    }
    add_candidate(responder);
  }

  void add_candidate(Asn responder) {
    if (answered_.contains(responder)) return;
    candidates_.push_back(responder);
    if (candidates_.size() > 1) return;
    batch_timer_ = loop_.schedule(get_batch_delay(), [this] { send_samples(); });
  }

  void send_samples() {
    batch_timer_.cancel();
    std::erase_if(candidates_, [&](Asn asn) { return answered_.contains(asn); });
    if (candidates_.empty()) return;
    static auto& members =
        get_counter("survey_candidates_total", "Members that received samples after a survey.");
    members.Increment(candidates_.size());
    send_request(request_, std::exchange(candidates_, {}),
                 std::bind_front(&SurveyedQuery::deliver_answer, shared_from_this()));
  }

  void handle_completion(bool is_survey, std::vector<MemberFailure> failures) {
    std::ranges::move(failures, std::back_inserter(failures_));
    if (is_survey) send_samples();
    if (--pending_request_count_ > 0) return;
    is_complete_ = true;
    std::erase_if(failures_, [&](const auto& failure) { return answered_.contains(failure.asn); });
    std::ranges::sort(failures_, {}, &MemberFailure::asn);
    if (on_done_) on_done_(std::move(failures_));
  }

  EventLoop& loop_;
  Requester& requester_;
  Surveyor& surveyor_;
  const std::shared_ptr<const Roster> roster_;
  const wire::Request request_;
  const RequestOptions options_;
  const TimePoint start_time_;
  const Requester::AnswerHandler on_answer_;
  const Requester::CompletionHandler on_done_;
  wire::Query survey_;
  bool has_sent_survey_ = false;
  std::vector<Asn> surveyed_members_;  // Have answered the forwarded query or the unsigned survey.
  std::set<Asn> answered_;
  std::vector<Asn> candidates_;  // Have answered the survey and await the samples.
  std::vector<MemberFailure> failures_;
  // The surveys count as one. No outcome depends on the forwarded query.
  int pending_request_count_ = 1;
  bool is_complete_ = false;
  Timer batch_timer_;

  // These describe the forwarded query.
  std::optional<TimePoint> forwarding_end_;
  bool may_miss_members_ = false;
  bool has_reached_entries_ = false;
  Duration survey_delay_{};
  Timer survey_timer_;
};

}  // namespace

std::optional<wire::Query> make_survey(const wire::Query& query) {
  const auto samples = SampleBatchView::create(query.samples());
  // An incident's small rounds are surveyed too, because all surveys share one replica's summaries.
  const size_t min_sample_count = query.has_watch() ? kMinSamplesPerSlot : kMinSampleCount;
  if (!samples || samples->size() < min_sample_count ||
      samples->get_max_age() + samples->get_window_before() >= kBucketLifetime ||
      query.recursion() != wire::RECURSION_COMPLETE || !get_query_scope(query, {})) {
    return std::nullopt;
  }
  const TimePoint reference;
  const std::vector<Sample> representatives =
      select_representatives(query, *samples, reference - samples->get_min_age());
  if (representatives.size() * kMinSamplesPerSlot > samples->size()) return std::nullopt;
  // Their window spans those of all the samples.
  const Duration age_range = samples->get_max_age() - samples->get_min_age();
  wire::Query survey;
  survey.set_is_survey(true);
  *survey.mutable_samples() =
      encode_sample_batch(representatives, reference, samples->get_window_before() + age_range,
                          samples->get_window_after());
  if (query.has_watch()) *survey.mutable_watch() = query.watch();
  return survey;
}

void SurveyingRequester::send_request(wire::Request request, RequestOptions options,
                                      AnswerHandler on_answer, CompletionHandler on_done) {
  const size_t member_count = roster_.get()->get_members().size();
  const size_t target_count = options.targets.empty() ? member_count : options.targets.size();
  // Most of the late members to which a round is sent again carry none of its packets.
  const bool is_large =
      target_count >= kMinSurveyMemberCount ||
      (member_count >= kMinSurveyMemberCount && request.query().has_watch() &&
       target_count * request.query().samples().ages_ms_size() >= kMinSurveyedSampleCount);
  std::optional<wire::Query> survey = is_large ? make_survey(request.query()) : std::nullopt;
  if (!survey) {
    requester_.send_request(std::move(request), std::move(options), std::move(on_answer),
                            std::move(on_done));
    return;
  }
  const bool is_forwarded =
      (request.query().has_watch() || places_limits(request)) && options.targets.empty();
  const auto query = std::make_shared<SurveyedQuery>(
      loop_, requester_, surveyor_, roster_.get(), std::move(request), std::move(*survey),
      std::move(options), std::move(on_answer), std::move(on_done));
  is_forwarded ? query->start_forwarding() : query->send_survey();
}

}  // namespace bifrost
