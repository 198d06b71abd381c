#include "trace/origin_request.h"

#include "common/bounded_message.h"
#include "common/fault_counter.h"
#include "common/text.h"
#include "trace/match_forwarder.h"
#include "trace/surveying_requester.h"

namespace bifrost {
namespace {

// A responder's claim of further members is unverified, and each is copied to every packet of a
// trace. A valid roster that lists them arrives separately, and names them all.
constexpr size_t kMaxClaimedMemberCount = 16;
// Allows for clock drift since the offsets along the path were measured.
constexpr Duration kReferenceTolerance = 20ms;

void record_invalid_answer(const Clock& clock, Asn responder, const Error& error) {
  static FaultCounter counter("answers_invalid_total", "Answers that failed verification.");
  counter.record(clock, "discarded an answer for {}: {}", responder, error.message);
}

}  // namespace

OriginRequest::OriginRequest(DelegationContext& context, const Signer& signer,
                             VerifiedRequest request, wire::Signed message,
                             const RequestOptions& options, Requester::AnswerHandler on_answer,
                             Requester::CompletionHandler on_done)
    : context_(context),
      signer_(signer),
      graph_(context.graph),
      request_(std::move(request)),
      send_time_(context.loop.now()),
      overdue_delay_(std::min(options.timeout, kMaxRequestTimeout) / 2),
      is_broadcast_(options.targets.empty() && !request_.request->query().forwards_on_match()),
      on_answer_(std::move(on_answer)),
      on_done_(std::move(on_done)),
      on_no_route_(options.on_no_route),
      on_overload_(options.on_overload),
      pending_(options.targets.begin(), options.targets.end()),
      router_(context, request_, std::move(message),
              {.on_answer = [this](wire::Signed& answer) { return add_answer(answer); },
               .on_failure = [this](MemberFailure failure) { add_failure(std::move(failure)); },
               .on_no_route = options.on_no_route,
               .on_overload = options.on_overload,
               .on_answer_batch = std::bind_front(&OriginRequest::verify_signatures, this)}) {
  if (request_.request->query().forwards_on_match()) pending_ = {request_.origin};
  if (!is_broadcast_) return;
  for (const Member& member : graph_->get_roster().get_members()) {
    pending_.insert(pending_.end(), member.asn);
  }
  // start() lists these as not in the roster.
  const std::vector<Asn>& new_members = graph_->get_roster().get_pending_asns();
  pending_.insert(new_members.begin(), new_members.end());
  for (const Asn asn : options.excluded_members) pending_.erase(asn);
}

void OriginRequest::start() {
  const Duration timeout = pending_.empty() ? 0s : request_.deadline - context_.loop.now();
  finish_timer_ = context_.loop.schedule(timeout, [this] { finish_request(); });
  const Roster& roster = graph_->get_roster();
  const Result<> validity = validate_request(*request_.request, request_.origin, roster);
  std::vector<Asn> remote_targets;
  for (const Asn asn : std::vector(pending_.begin(), pending_.end())) {
    if (!validity) {
      add_failure({asn, wire::FAILURE_REASON_REFUSED, {}, validity.error().message});
    } else if (!roster.find_member(asn)) {
      add_failure({asn, wire::FAILURE_REASON_NOT_IN_ROSTER});
    } else if (asn != request_.origin) {
      remote_targets.push_back(asn);
    }
  }
  if (timeout > 0s) router_.start(remote_targets, overdue_delay_);
}

void OriginRequest::add_local_outcome(MemberOutcome outcome) {
  router_.follow_matches(outcome);
  context_.record_response_time(request_, request_.origin, send_time_);
  if (!outcome) {
    add_failure(std::move(outcome.error()));
  } else if (const Result<> result = add_answer(*outcome); !result) {
    add_failure({request_.origin, wire::FAILURE_REASON_INVALID_ANSWER, {}, result.error().message});
  }
}

// The failed member stays pending, because its answer may still arrive on this path or another.
void OriginRequest::add_forwarded_outcome(MemberOutcome outcome) {
  const Asn asn = outcome ? Asn{outcome->signer_asn()} : outcome.error().asn;
  if (answered_.contains(asn) || failures_.contains(asn)) return;
  if (outcome && add_answer(*outcome))
    return context_.record_response_time(request_, asn, send_time_);
  if (!outcome && shows_overload(outcome.error()) && on_overload_) on_overload_(asn);
  if (on_no_route_) on_no_route_(asn);
}

void OriginRequest::add_forwarded_targets(Asn responder, const wire::QueryAnswer& answer) {
  const wire::Query& query = request_.request->query();
  if (!query.forwards_on_match()) return;
  answered_.insert(responder);
  for (const wire::LinkResult& link : answer.links()) {
    const Asn peer{link.peer_asn()};
    if (!answered_.contains(peer) && !failures_.contains(peer) &&
        graph_->has_hop({responder, peer}) &&
        leads_to_source(link, query.samples().ages_ms_size())) {
      pending_.insert(peer);
    }
  }
}

bool OriginRequest::verify_signature(const wire::Signed& message) const {
  static auto& checks =
      get_counter("signature_checks_total", "Signatures verified.", {{"message", "answer"}});
  checks.Increment();
  // The current roster, so that a revocation applies to requests in flight.
  return signer_.verify(SignatureDomain::kAnswer, message, context_.graph->get_roster());
}

// In a large alliance, these checks are most of an origin's work.
void OriginRequest::verify_signatures(std::span<const wire::Signed* const> messages) {
  signature_results_.clear();
  if (graph_->get_roster().get_members().size() < kMinSurveyMemberCount) return;
  for (const wire::Signed* message : messages) signature_results_[message] = false;
  context_.loop.run_parallel(messages.size(), [&](size_t index) {
    signature_results_.at(messages[index]) = verify_signature(*messages[index]);
  });
}

// These errors may be a relay's fault, so another path is worth trying.
Result<wire::Answer> OriginRequest::verify_answer(const wire::Signed& message) const {
  const auto known = signature_results_.find(&message);
  if (!(known != signature_results_.end() ? known->second : verify_signature(message))) {
    return make_input_error("invalid signature");
  }
  wire::Answer answer;
  if (!parse_bounded_message(message.payload(), answer) || answer.request_hash() != request_.hash) {
    return make_input_error("the answer belongs to another request");
  }
  BIFROST_TRY(check_reference_time(answer));
  return answer;
}

// The responder received the request after `send_time_` and signed before now. A relay that shifts
// the reference time is therefore detected, unless it delays a message by as much as the shift.
Result<> OriginRequest::check_reference_time(const wire::Answer& answer) const {
  const auto [time, error] = request_.reference;
  const Duration age_on_sending = send_time_ - time + error;
  const Duration age_on_receipt = context_.loop.now() - time - error;
  if (Duration(answer.max_reference_age_on_arrival_ns()) < age_on_sending - kReferenceTolerance ||
      Duration(answer.min_reference_age_on_signing_ns()) > age_on_receipt + kReferenceTolerance) {
    return make_input_error("the responder used another reference time");
  }
  return {};
}

std::optional<MemberFailure> OriginRequest::check_body(Asn responder,
                                                       const wire::Answer& answer) const {
  if (answer.has_busy_retry_after_ms()) {
    return MemberFailure{responder, wire::FAILURE_REASON_BUSY,
                         clamp_retry_delay(answer.busy_retry_after_ms())};
  }
  if (answer.has_refusal()) {
    return MemberFailure{responder, wire::FAILURE_REASON_REFUSED, {}, quote_text(answer.refusal())};
  }
  const wire::Request& request = *request_.request;
  if (request.has_order() && answer.has_order()) return std::nullopt;
  const size_t sample_count = request.query().samples().ages_ms_size();
  Result<> validity = request.has_query() && answer.has_query()
                          ? validate_query_answer(answer.query(), sample_count)
                          : make_input_error("the answer's type differs from the request's");
  if (validity && request.query().has_watch()) {
    validity = check_link_sample_pairs(answer.query(), sample_count);
  }
  if (validity) return std::nullopt;
  record_invalid_answer(context_.loop, responder, validity.error());
  return MemberFailure{
      responder, wire::FAILURE_REASON_INVALID_ANSWER, {}, validity.error().message};
}

Result<> OriginRequest::add_answer(const wire::Signed& message) {
  const Asn responder{message.signer_asn()};
  Result<wire::Answer> answer = verify_answer(message);
  if (!answer) {
    record_invalid_answer(context_.loop, responder, answer.error());
    return tl::unexpected(answer.error());
  }
  record_failed_hops(responder, *answer);
  // No relay is between this member and itself.
  if (responder != request_.origin && request_.request->query().has_watch()) {
    context_.window_margins.record_shift(
        responder,
        estimate_reference_shift(*answer, request_.reference.time, send_time_, context_.loop),
        context_.loop.now());
  }
  if (is_broadcast_) add_unknown_members(responder, *answer);
  if (auto failure = check_body(responder, *answer)) {
    add_failure(std::move(*failure));
    return {};
  }
  add_forwarded_targets(responder, answer->query());
  remove_pending(responder);
  if (on_answer_) on_answer_(responder, *answer);
  return {};
}

// `responder` is in the current roster, which verified its signature.
void OriginRequest::record_failed_hops(Asn responder, const wire::Answer& answer) {
  std::vector<Asn> asns;
  for (const uint32_t asn : answer.unavailable_neighbor_asns()) asns.push_back({asn});
  context_.failed_hops.apply_statement(*context_.graph->get_roster().find_member(responder),
                                       std::move(asns), send_time_);
}

// The heartbeats of a prompt neighbor give its round trip, so its silence has another cause.
void OriginRequest::record_timeout(Asn asn) {
  const Member* member = graph_->get_roster().find_member(asn);
  if (member != nullptr && !context_.neighbors.is_available(*member))
    context_.record_response_time(request_, asn, send_time_);
}

void OriginRequest::add_unknown_members(Asn responder, const wire::Answer& answer) {
  if (answer.roster_version() <= request_.request->roster_version()) return;
  const size_t max_failure_count = failures_.size() + kMaxClaimedMemberCount;
  for (const uint32_t value : answer.roster_asns()) {
    const Asn asn{value};
    if (failures_.size() >= max_failure_count) return;
    if (graph_->get_roster().find_member(asn) || failures_.contains(asn)) continue;
    failures_[asn] = {.asn = asn,
                      .reason = wire::FAILURE_REASON_NOT_IN_ROSTER,
                      .detail = fmt::format("{} lists it in roster version {}", responder,
                                            answer.roster_version())};
  }
}

void OriginRequest::add_failure(MemberFailure failure) {
  const Asn asn = failure.asn;
  failures_[asn] = std::move(failure);
  remove_pending(asn);
}

void OriginRequest::remove_pending(Asn asn) {
  pending_.erase(asn);
  if (pending_.empty()) finish_timer_ = context_.loop.schedule(0s, [this] { finish_request(); });
}

void OriginRequest::finish_request() {
  router_.fail_remaining_targets();
  for (const Asn asn : pending_) failures_[asn] = {asn, wire::FAILURE_REASON_TIMEOUT};
  std::vector<MemberFailure> failures;
  failures.reserve(failures_.size());
  for (auto& [asn, failure] : failures_) {
    if (failure.reason == wire::FAILURE_REASON_TIMEOUT) record_timeout(asn);
    failures.push_back(std::move(failure));
  }
  static auto& unreached =
      get_counter("members_unreached_total", "Members without an answer, summed over requests.");
  unreached.Increment(failures.size());
  std::exchange(on_done_, nullptr)(std::move(failures));
}

}  // namespace bifrost
