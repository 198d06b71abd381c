#include "trace/relayed_request.h"

#include <algorithm>

#include "common/fault_counter.h"

namespace bifrost {
namespace {

// A partial reply waits for the next multiple of this on the clock. Answers that arrive close
// together then share a message, and the replies for all incidents share a write.
constexpr Duration kReplyAlignment = 4ms;
// A survey has the most answers, and its origin collects the candidates for at least this long.
constexpr Duration kSurveyReplyAlignment = 20ms;

}  // namespace

RelayedRequest::RelayedRequest(DelegationContext& context, NodeId sender,
                               wire::Delegation& delegation, VerifiedRequest request,
                               std::function<void()> on_done)
    : context_(context),
      sender_(std::move(sender)),
      delegation_id_(delegation.delegation_id()),
      first_reply_delay_(get_progress_interval(delegation.queue_report())),
      request_(std::move(request)),
      on_done_(std::move(on_done)),
      delegation_(make_delegation(std::move(*delegation.mutable_request()), request_.reference)),
      task_(context, request_, delegation_,
            follows_matches(request_) ? RouteTree(context.get_local_asn())
                                      : RouteTree::read_from(delegation, context.get_local_asn()),
            delegation.replica_offset(),
            {.on_answer = [this](wire::Signed& answer) -> Result<> {
               add_outcome(std::move(answer));
               return {};
             },
             .on_failure =
                 [this](MemberFailure failure) { add_outcome(tl::unexpected(std::move(failure))); },
             .on_failed_hop = [this](Hop hop) { add_failed_hop(hop); }}) {
  *delegation_.mutable_delegation()->mutable_upstream_asns() = delegation.upstream_asns();
  for (const uint32_t asn : delegation.delegated_asns()) pending_.insert(pending_.end(), Asn{asn});
}

void RelayedRequest::start() {
  schedule_reply(context_.loop.now() + first_reply_delay_);
  std::vector<Asn> remote_targets;
  std::ranges::remove_copy(pending_, std::back_inserter(remote_targets), context_.get_local_asn());
  if (remote_targets.empty() || !is_deferred_survey(request_)) return task_.start(remote_targets);
  const TimePoint now = context_.loop.now();
  start_timer_ =
      context_.loop.schedule(get_next_multiple(now, kProgressInterval) - now,
                             [this, targets = std::move(remote_targets)] { task_.start(targets); });
}

void RelayedRequest::add_outcome(MemberOutcome outcome) {
  const size_t byte_count = outcome ? outcome->ByteSizeLong() : 0;
  if (reply_byte_count_ > 0 && reply_byte_count_ + byte_count > kMaxReplyBytes) send_reply();
  reply_byte_count_ += byte_count;
  pending_.erase(outcome ? Asn{outcome->signer_asn()} : outcome.error().asn);
  append_outcome(std::move(outcome), *reply_.mutable_delegation_reply());
  // A trace has no result before its last answer, but its origin can verify the others meanwhile.
  if (pending_.empty()) {
    schedule_reply(context_.loop.now());
  } else if (request_.priority != wire::PRIORITY_TRACE) {
    schedule_aligned_reply();
  } else {
    schedule_reply(context_.loop.now() + kProgressInterval);
  }
}

void RelayedRequest::add_failed_hop(Hop hop) {
  failed_hops_.insert(hop);
  schedule_aligned_reply();
}

void RelayedRequest::schedule_aligned_reply() {
  Duration alignment = kReplyAlignment;
  if (request_.request->query().is_survey()) {
    alignment = is_deferred_survey(request_) ? kProgressInterval : kSurveyReplyAlignment;
  }
  schedule_reply(
      get_next_multiple(context_.loop.now(), context_.queue_delays.scale_interval(alignment)));
}

void RelayedRequest::schedule_reply(TimePoint time) {
  time = std::min(time, request_.deadline);
  if (time >= reply_time_) return;
  reply_time_ = time;
  reply_timer_ =
      context_.loop.schedule(time - context_.loop.now(), [this] { handle_reply_timer(); });
}

void RelayedRequest::handle_reply_timer() {
  if (reply_time_ >= request_.deadline) {
    while (!pending_.empty()) {
      add_outcome(tl::unexpected(MemberFailure{*pending_.begin(), wire::FAILURE_REASON_TIMEOUT}));
    }
  }
  const wire::DelegationReply& reply = reply_.delegation_reply();
  if (!reply.answers().empty() || !reply.failures().empty() || !failed_hops_.empty() ||
      get_progress_time() <= context_.loop.now()) {
    send_reply();
  }
  // After a lost reply, further progress replies would only keep the sender from hedging.
  if (pending_.empty() || has_lost_reply_) {
    std::exchange(on_done_, nullptr)();
    return;
  }
  reply_time_ = TimePoint::max();
  schedule_reply(get_progress_time());
}

// A reply to any of the sender's delegations shows progress. Empty replies to each of them would
// grow with the backlog of an overloaded alliance.
TimePoint RelayedRequest::get_progress_time() const {
  const auto entry = context_.progress_times.find(sender_);
  return entry == context_.progress_times.end() ? TimePoint::min() : entry->second;
}

void RelayedRequest::send_reply() {
  wire::DelegationReply& reply = *reply_.mutable_delegation_reply();
  reply.set_delegation_id(delegation_id_);
  *reply.mutable_queue_report() = context_.queue_delays.make_report();
  for (const Hop hop : std::exchange(failed_hops_, {})) {
    wire::FailedHop& message = *reply.add_failed_hops();
    message.set_from_asn(hop.from.value);
    message.set_to_asn(hop.to.value);
  }
  if (context_.transport.send(sender_, reply_)) {
    context_.progress_times[sender_] =
        context_.loop.now() + get_progress_interval(reply.queue_report());
  } else {
    static FaultCounter lost("delegation_replies_lost_total", "Replies that could not be sent.");
    lost.record(context_.loop, "cannot reply to {}: disconnected, or send queue full", sender_);
    has_lost_reply_ = true;
  }
  reply.Clear();
  reply_byte_count_ = 0;
}

}  // namespace bifrost
