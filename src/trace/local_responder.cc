#include "trace/local_responder.h"

#include "common/fault_counter.h"
#include "roster/release.h"
#include "trace/match_compaction.h"
#include "trace/reference_shift.h"

namespace bifrost {
namespace {

constexpr size_t kMaxCachedBytes = 16 << 20;

// One manager answers for its member, and the origin relies on the release of all of them.
wire::Answer make_release_answer(const std::vector<std::optional<uint32_t>>& replica_revisions) {
  constexpr uint32_t kRevisionWithoutRelease = 1;
  wire::Answer answer;
  answer.mutable_query();
  answer.set_release(get_release());
  for (const std::optional<uint32_t>& revision : replica_revisions) {
    if (!revision) answer.set_has_disconnected_replica(true);
    if (revision == kRevisionWithoutRelease) answer.clear_release();
  }
  return answer;
}

size_t estimate_cached_bytes(const wire::Signed& answer) {
  return answer.payload().size() + 512;
}

// Compacts an answer that would not fit in a frame, or else replaces it by a refusal.
void fit_answer(wire::Answer& answer) {
  // The origin can parse this many bytes of the smallest matches within kMaxParsedMessageBytes.
  constexpr size_t kMaxBodyBytes = 4 << 20;
  if (answer.ByteSizeLong() <= kMaxBodyBytes) return;
  for (wire::LinkResult& link : *answer.mutable_query()->mutable_links()) {
    for (wire::DirectionResult& result : *link.mutable_results()) {
      // Half of the size is left for the first match of each sample.
      compact_matches(result,
                      kMaxBodyBytes / 2 / answer.query().links_size() / link.results_size());
    }
  }
  if (answer.query().links().empty() || answer.ByteSizeLong() > kMaxBodyBytes) {
    answer.set_refusal(
        fmt::format("the answer exceeds {} bytes; send fewer samples", kMaxBodyBytes));
  }
}

}  // namespace

// A copy with another reference time is no duplicate: a relay may have shifted the first one.
LocalResponder::Execution* LocalResponder::find_duplicate(const VerifiedRequest& request) {
  const auto id = latest_ids_.find(request.hash);
  if (id == latest_ids_.end()) return nullptr;
  Execution& execution = executions_.at(id->second);
  const TimeEstimate& first = execution.request.reference;
  const Duration shift = std::chrono::abs(first.time - request.reference.time);
  return shift <= first.error + request.reference.error ? &execution : nullptr;
}

void LocalResponder::answer_request(const VerifiedRequest& request, Callback on_done) {
  if (request.refusal) {
    return on_done(tl::unexpected(MemberFailure{
        .asn = local_asn_, .reason = wire::FAILURE_REASON_REFUSED, .detail = *request.refusal}));
  }
  evict_answers();
  if (Execution* duplicate = find_duplicate(request)) {
    if (duplicate->answer) {
      on_done(*duplicate->answer);
    } else {
      duplicate->callbacks.push_back(std::move(on_done));
    }
    return;
  }
  if (!execution_counter_.add_execution(request, loop_.now())) {
    static FaultCounter repeats("requests_repeated_total", "Requests refused as repetitions.");
    repeats.record(loop_, "{} repeats a request of {}", request.sender, request.origin);
    return on_done(tl::unexpected(MemberFailure{local_asn_, wire::FAILURE_REASON_REFUSED}));
  }
  const ExecutionId id = next_id_++;
  latest_ids_[request.hash] = id;
  Execution& execution = executions_[id];
  execution.request = request;
  execution.arrival_time = loop_.now();
  execution.callbacks.push_back(std::move(on_done));
  // A request that has queued for half of its time is unlikely to finish in the other half.
  execution.timer = loop_.schedule((request.deadline - loop_.now()) / 2,
                                   [this, id] { fail_execution(id, wire::FAILURE_REASON_BUSY); });
  const auto on_decision = [this, id](bool is_admitted) {
    is_admitted ? start_execution(id) : fail_execution(id, wire::FAILURE_REASON_BUSY);
  };
  admission_.add_job(id, {.priority = request.priority,
                          .origin = request.origin,
                          .incident_id = request.request->incident_id(),
                          .cost = estimate_cost(*request.request),
                          .on_decision = on_decision});
}

void LocalResponder::start_execution(ExecutionId id) {
  Execution& execution = executions_.at(id);
  // A copy, because a handler may use it after it has replied.
  IncomingRequest request = static_cast<const IncomingRequest&>(execution.request);
  request.request = apply_window_margin(request.request, local_asn_,
                                        execution.arrival_time - request.reference.time);
  if (request.request->asks_release()) {
    return complete_execution(
        id, make_release_answer(neighbors_.list_replica_revisions(*roster_.get())));
  }
  const auto handler = handlers_.find(request.request->body_case());
  if (handler == handlers_.end()) {
    fail_execution(id, wire::FAILURE_REASON_REFUSED);
    return;
  }
  execution.timer = loop_.schedule(request.deadline - loop_.now(), [this, id] {
    fail_execution(id, wire::FAILURE_REASON_TIMEOUT);
  });
  handler->second(request,
                  [this, id](wire::Answer answer) { complete_execution(id, std::move(answer)); });
}

void LocalResponder::fail_execution(ExecutionId id, wire::FailureReason reason,
                                    Duration retry_delay) {
  Execution& execution = executions_.at(id);
  MemberFailure failure{.asn = local_asn_, .reason = reason};
  if (reason == wire::FAILURE_REASON_BUSY) {
    static FaultCounter busy_requests("requests_busy_total", "Requests answered with busy.");
    busy_requests.record(loop_, "busy: rejected a request from {}", execution.request.origin);
    failure.retry_after = retry_delay;
    execution_counter_.remove_execution(execution.request);
  }
  const auto callbacks = std::move(execution.callbacks);
  erase_execution(id);
  for (const Callback& callback : callbacks) callback(tl::unexpected(failure));
  admission_.remove_job(id);
}

void LocalResponder::complete_execution(ExecutionId id, wire::Answer answer) {
  const auto entry = executions_.find(id);
  if (entry == executions_.end() || entry->second.answer) return;
  // A neighbor does not read answers, so only a failure makes it try another replica.
  if (answer.has_busy_retry_after_ms()) {
    return fail_execution(
        id, wire::FAILURE_REASON_BUSY,
        std::max(kBusyRetryDelay, clamp_retry_delay(answer.busy_retry_after_ms())));
  }
  Execution& execution = entry->second;
  VerifiedRequest& request = execution.request;

  const auto roster = roster_.get();
  fit_answer(answer);
  answer.set_request_hash(request.hash);
  answer.set_roster_version(roster->get_version());
  if (roster->get_version() > request.request->roster_version()) {
    for (const Member& member : roster->get_members()) answer.add_roster_asns(member.asn.value);
  }
  for (const Asn asn : neighbors_.list_unavailable_neighbors(*roster)) {
    answer.add_unavailable_neighbor_asns(asn.value);
  }
  const auto [time, error] = request.reference;
  answer.set_max_reference_age_on_arrival_ns((execution.arrival_time - time + error).count());
  answer.set_min_reference_age_on_signing_ns((loop_.now() - time - error).count());
  answer.set_reference_unix_ns(
      (loop_.wall_now() - (loop_.now() - time)).time_since_epoch().count());
  const wire::Signed message = signer_.sign(SignatureDomain::kAnswer, answer.SerializeAsString());

  execution.answer = message;
  execution.timer.cancel();
  request.request.reset();
  answered_ids_.push_back(id);
  cached_byte_count_ += estimate_cached_bytes(message);
  for (const Callback& callback : std::exchange(execution.callbacks, {})) callback(message);
  admission_.remove_job(id);
}

void LocalResponder::erase_execution(ExecutionId id) {
  const auto node = executions_.extract(id);
  const auto latest = latest_ids_.find(node.mapped().request.hash);
  if (latest != latest_ids_.end() && latest->second == id) latest_ids_.erase(latest);
}

void LocalResponder::evict_answers() {
  for (; !answered_ids_.empty(); answered_ids_.pop_front()) {
    const Execution& oldest = executions_.at(answered_ids_.front());
    if (oldest.request.deadline > loop_.now() && cached_byte_count_ <= kMaxCachedBytes) return;
    cached_byte_count_ -= estimate_cached_bytes(*oldest.answer);
    erase_execution(answered_ids_.front());
  }
}

}  // namespace bifrost
