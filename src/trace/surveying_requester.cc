#include "trace/surveying_requester.h"

#include <algorithm>
#include <set>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "packet/network_slot.h"
#include "packet/sample_batch.h"
#include "packet/traffic_filter.h"
#include "trace/destination_index.h"

namespace bifrost {
namespace {

constexpr size_t kMinSampleCount = 256;
constexpr size_t kMinSamplesPerSlot = 4;
constexpr Duration kMinBatchDelay = 20ms;
constexpr Duration kMaxBatchDelay = 200ms;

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

// The handlers of its outstanding requests own it.
class SurveyedQuery : public std::enable_shared_from_this<SurveyedQuery> {
 public:
  SurveyedQuery(EventLoop& loop, Requester& requester, wire::Request request,
                RequestOptions options, Requester::AnswerHandler on_answer,
                Requester::CompletionHandler on_done)
      : loop_(loop),
        requester_(requester),
        request_(std::move(request)),
        options_(std::move(options)),
        start_time_(loop.now()),
        on_answer_(std::move(on_answer)),
        on_done_(std::move(on_done)) {}

  void send_survey(wire::Query survey) {
    static auto& surveys = get_counter("surveys_total", "Queries that began with a survey.");
    surveys.Increment();
    wire::Request request = request_;
    *request.mutable_query() = std::move(survey);
    send_request(std::move(request), options_,
                 std::bind_front(&SurveyedQuery::handle_survey_answer, shared_from_this()));
  }

 private:
  void send_request(wire::Request request, RequestOptions options,
                    Requester::AnswerHandler on_answer) {
    const bool is_survey = request.query().is_survey();
    ++pending_request_count_;
    requester_.send_request(
        std::move(request), std::move(options), std::move(on_answer),
        std::bind_front(&SurveyedQuery::handle_completion, shared_from_this(), is_survey));
  }

  // Members that answer close together share one request, and so one copy on their common path.
  // A slow member delays the others by at most the batch delay, which overload extends by up to 1
  // s.
  void handle_survey_answer(Asn responder, wire::Answer& answer) {
    if (answer.query().is_scope_absent() && answer.query().links().empty()) {
      if (on_answer_) on_answer_(responder, answer);
      return;
    }
    candidates_.push_back(responder);
    if (candidates_.size() > 1) return;
    const Duration allowance = request_.query().has_watch()
                                   ? compute_overload_allowance(loop_.get_scheduling_delay())
                                   : 0s;
    // The candidates place limits when the samples arrive, so only overload justifies a long delay.
    const bool is_urgent = places_limits(request_) && allowance == 0s;
    const Duration delay = std::clamp((loop_.now() - start_time_) / 2, kMinBatchDelay,
                                      is_urgent ? kMinBatchDelay : kMaxBatchDelay + allowance / 4);
    batch_timer_ = loop_.schedule(delay, [this] { send_samples(); });
  }

  void send_samples() {
    batch_timer_.cancel();
    if (candidates_.empty()) return;
    static auto& members =
        get_counter("survey_candidates_total", "Members that received samples after a survey.");
    members.Increment(candidates_.size());
    const Duration timeout = std::max<Duration>(start_time_ + options_.timeout - loop_.now(), 0s);
    send_request(
        request_,
        {std::exchange(candidates_, {}), options_.reference, timeout, options_.on_no_route},
        on_answer_);
  }

  void handle_completion(bool is_survey, std::vector<MemberFailure> failures) {
    std::ranges::move(failures, std::back_inserter(failures_));
    if (is_survey) send_samples();
    if (--pending_request_count_ > 0 || !on_done_) return;
    std::ranges::sort(failures_, {}, &MemberFailure::asn);
    on_done_(std::move(failures_));
  }

  EventLoop& loop_;
  Requester& requester_;
  const wire::Request request_;
  const RequestOptions options_;
  const TimePoint start_time_;
  const Requester::AnswerHandler on_answer_;
  const Requester::CompletionHandler on_done_;
  std::vector<Asn> candidates_;  // Have answered the survey and await the samples.
  std::vector<MemberFailure> failures_;
  int pending_request_count_ = 0;
  Timer batch_timer_;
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
  const size_t target_count =
      options.targets.empty() ? roster_.get()->get_members().size() : options.targets.size();
  std::optional<wire::Query> survey =
      target_count >= kMinSurveyMemberCount ? make_survey(request.query()) : std::nullopt;
  if (!survey) {
    requester_.send_request(std::move(request), std::move(options), std::move(on_answer),
                            std::move(on_done));
    return;
  }
  if (has_fast_path_ && places_limits(request)) {
    wire::Request copy = request;
    copy.mutable_query()->set_recursion(wire::RECURSION_FOLLOW_MATCHES);
    requester_.send_request(std::move(copy), {options.targets, options.reference, options.timeout},
                            nullptr, nullptr);
  }
  std::make_shared<SurveyedQuery>(loop_, requester_, std::move(request), std::move(options),
                                  std::move(on_answer), std::move(on_done))
      ->send_survey(std::move(*survey));
}

}  // namespace bifrost
