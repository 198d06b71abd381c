#include "trace/delegation_service.h"

#include <algorithm>

#include "common/fault_counter.h"
#include "trace/origin_request.h"
#include "trace/relayed_request.h"

namespace bifrost {
namespace {

constexpr int kMaxDelegatedCount = 65536;
constexpr int kMaxUpstreamCount = 255;

// The request is held in signed and in parsed form.
size_t estimate_relayed_bytes(const wire::Delegation& delegation) {
  return 4096 + 2 * delegation.ByteSizeLong() + 256 * size_t(delegation.delegated_asns_size()) +
         32 * size_t(delegation.route_asns_size());
}

VerifiedRequest make_verified_request(wire::Request request, const wire::Signed& message,
                                      TimeEstimate reference, TimePoint deadline) {
  const wire::Priority priority = get_effective_priority(request);
  return {{.origin = {message.signer_asn()},
           .request = std::make_shared<const wire::Request>(std::move(request)),
           .reference = reference,
           .deadline = deadline},
          hash_request(message),
          priority};
}

}  // namespace

DelegationService::DelegationService(EventLoop& loop, Transport& transport, RosterHolder& roster,
                                     const Signer& signer, DelegationLimits limits)
    : signer_(signer),
      limits_(limits),
      context_{loop, transport, std::make_shared<RoutingGraph>(roster.get()),
               limits.duplicates_first_rounds},
      responder_(loop, roster, signer, context_.neighbors, transport.get_local_node().asn,
                 limits.admission) {
  roster.subscribe([this, &roster] {
    context_.graph = std::make_shared<RoutingGraph>(roster.get());
    surveys_.handle_roster_change();
  });
  transport.set_handler(wire::Envelope::kDelegation,
                        [this](const NodeId& sender, wire::Envelope& message) {
                          handle_delegation(sender, *message.mutable_delegation());
                        });
  transport.set_handler(wire::Envelope::kDelegationReply,
                        [this](const NodeId& sender, wire::Envelope& message) {
                          handle_reply(sender, *message.mutable_delegation_reply());
                        });
  transport.add_connection_handler([this](const NodeId& peer, bool is_connected) {
    if (peer.role != Role::kManager) return;
    if (is_connected) {
      context_.neighbors.record_connection(peer);
    } else {
      handle_disconnection(peer);
    }
  });
}

DelegationService::~DelegationService() = default;

void DelegationService::set_handler(wire::Request::BodyCase type, RequestHandler handler) {
  responder_.set_handler(type, [this, handler = std::move(handler)](const IncomingRequest& request,
                                                                    ReplyFunction reply) {
    if (!request.request->query().forwards_on_match()) return handler(request, std::move(reply));
    handler(request, [this, reply = std::move(reply)](wire::Answer answer) {
      answer.set_recent_forwarded_count(forwarder_.count_recent_requests());
      reply(std::move(answer));
    });
  });
}

template <typename Request>
void DelegationService::start_request(RequestTable<Request>& table, uint64_t id) {
  Request& request = *table.at(id);
  request.start();
  if (!request.is_pending(context_.get_local_asn())) return;
  responder_.answer_request(
      request.get_request(),
      [this, &table, id, hash = request.get_request().hash](MemberOutcome outcome) {
        forwarder_.finish_lookups(hash);
        const auto entry = table.find(id);
        if (entry != table.end()) entry->second->add_local_outcome(std::move(outcome));
      });
}

// Each hop takes half of its round trip from the deadline. If the whole delay is on the way to the
// member, a request therefore needs 1.5 response times to arrive.
Duration DelegationService::compute_timeout(const wire::Request& request,
                                            const RequestOptions& options) const {
  Duration response_time{};
  // A client waits for a trace, which lists the members that it has not reached.
  if (get_effective_priority(request) != wire::PRIORITY_TRACE) {
    response_time = std::max(
        context_.response_times.get_max_response_time(options.targets),
        context_.neighbors.estimate_round_trip(context_.graph->get_roster(), options.targets));
  }
  const Duration extension = response_time >= kMinSlowResponseTime ? 2 * response_time : 0s;
  return std::min(options.timeout + extension, kMaxRequestTimeout);
}

void DelegationService::send_request(wire::Request request, RequestOptions options,
                                     AnswerHandler on_answer, CompletionHandler on_done) {
  EventLoop& loop = context_.loop;
  const std::array random_words = {loop.generate_random(), loop.generate_random()};
  request.set_request_id(random_words.data(), sizeof(random_words));
  request.set_roster_version(context_.graph->get_roster().get_version());
  if (clock_id_ == 0) clock_id_ = random_words[0];
  request.set_clock_id(clock_id_);
  request.set_send_time_ns(loop.now().time_since_epoch().count());
  if (request.query().has_watch()) context_.window_margins.write_margins(request, loop.now());
  wire::Signed message = signer_.sign(SignatureDomain::kRequest, request.SerializeAsString());
  const TimePoint deadline = loop.now() + compute_timeout(request, options);
  VerifiedRequest verified =
      make_verified_request(std::move(request), message, options.reference, deadline);

  const uint64_t id = next_request_id_++;
  if (verified.request->query().forwards_on_match()) {
    const auto on_outcome = [this, id](MemberOutcome outcome) {
      const auto entry = origin_requests_.find(id);
      if (entry != origin_requests_.end()) entry->second->add_forwarded_outcome(std::move(outcome));
    };
    forwarder_.add_request(verified, message, {.on_outcome = on_outcome});
  }
  origin_requests_[id] = std::make_unique<OriginRequest>(
      context_, signer_, std::move(verified), std::move(message), options, std::move(on_answer),
      [this, id, on_done = std::move(on_done)](std::vector<MemberFailure> failures) {
        origin_requests_.erase(id);
        if (on_done) on_done(std::move(failures));
      });
  loop.post([this, id] { start_request(origin_requests_, id); });
}

bool DelegationService::is_one_way() const {
  const Roster& roster = context_.graph->get_roster();
  const Member* local_member = roster.find_member(context_.get_local_asn());
  if (local_member == nullptr) return false;
  bool has_one_way_connection = false;
  for (const Asn asn : local_member->neighbors) {
    for (const ManagerAddress& manager : roster.find_member(asn)->managers) {
      const NodeId peer{asn, Role::kManager, manager.name};
      if (context_.transport.get_peer_status(peer)) return false;
      has_one_way_connection |= context_.transport.get_one_way_status(peer).has_value();
    }
  }
  return has_one_way_connection;
}

Result<VerifiedRequest> DelegationService::verify_delegation(
    const wire::Delegation& delegation, const PeerStatus& sender_status) const {
  if (delegation.delegated_asns_size() > kMaxDelegatedCount ||
      delegation.upstream_asns_size() > kMaxUpstreamCount) {
    return make_error(ErrorCode::kTooLarge, "too many delegated ({}) or upstream ({}) members",
                      delegation.delegated_asns_size(), delegation.upstream_asns_size());
  }
  static auto& checks =
      get_counter("signature_checks_total", "Signatures verified.", {{"message", "request"}});
  checks.Increment();
  const Roster& roster = context_.graph->get_roster();
  BIFROST_ASSIGN(wire::Request request,
                 parse_signed_request(delegation.request(), signer_, roster));
  const Member& origin = *roster.find_member(Asn{delegation.request().signer_asn()});
  const Result<> validity = validate_request(request, origin.asn, roster);
  if (!validity && (validity.error().code != ErrorCode::kForbidden || !origin.published ||
                    !origin.published->has_invalid_prefixes)) {
    return tl::unexpected(validity.error());
  }
  if (request.clock_id() == 0)
    return make_input_error("{} runs release 0.4.0 or earlier, and must upgrade", origin.asn);
  VerifiedRequest verified = make_verified_request(
      std::move(request), delegation.request(), sender_status.to_local_time(delegation.reference()),
      std::min(sender_status.to_local_time(delegation.deadline_ns()),
               context_.loop.now() + kMaxRequestTimeout));
  if (!validity) verified.refusal = validity.error().message;
  return verified;
}

void DelegationService::handle_delegation(const NodeId& sender, wire::Delegation& delegation) {
  auto status = context_.transport.get_peer_status(sender);
  const bool can_reply = status.has_value();
  if (!can_reply) status = context_.transport.get_one_way_status(sender);
  if (!status) return;
  Duration wait{};
  if (can_reply && delegation.has_queue_report()) {
    wait = measure_wait(delegation.queue_report(), *status);
    context_.queue_delays.record_report(sender.asn, *status, delegation.queue_report());
  }
  const TimePoint deadline = status->to_local_time(delegation.deadline_ns());
  if (deadline <= context_.loop.now()) {
    reject_delegation(sender, delegation,
                      {.reason = wire::FAILURE_REASON_TIMEOUT, .detail = "deadline has passed"});
    return;
  }
  if (can_reply && shedder_.defer_delegation(sender, delegation, wait, deadline)) return;
  start_delegation(sender, delegation, *status, can_reply, wait > LoadShedder::kMaxPromptWait);
}

LoadShedder::Callbacks DelegationService::make_shedder_callbacks() {
  return {.on_admitted =
              [this](LoadShedder::QueuedDelegation& entry) {
                if (const auto status = context_.transport.get_peer_status(entry.sender))
                  start_delegation(entry.sender, entry.delegation, *status, true, true);
              },
          .on_refused =
              [this](const LoadShedder::QueuedDelegation& entry) {
                static auto& shed_count =
                    get_counter("requests_shed_total", "Requests refused for lack of CPU time.");
                shed_count.Increment();
                const Duration wait = context_.loop.now() - entry.wait_start;
                reject_delegation(
                    entry.sender, entry.delegation,
                    {.reason = wire::FAILURE_REASON_BUSY,
                     .retry_after = kOverloadRetryDelay,
                     .detail = fmt::format("it has waited for {} ms", to_milliseconds(wait))});
              },
          .on_waiting = std::bind_front(&DelegationService::send_progress, this)};
}

// Without this, the sender would take this manager for frozen, and hedge the delegation.
void DelegationService::send_progress(const LoadShedder::QueuedDelegation& entry) {
  const TimePoint now = context_.loop.now();
  TimePoint& progress_time = context_.progress_times.try_emplace(entry.sender, now).first->second;
  if (progress_time > now) return;
  wire::Envelope message;
  wire::DelegationReply& reply = *message.mutable_delegation_reply();
  reply.set_delegation_id(entry.delegation.delegation_id());
  *reply.mutable_queue_report() = context_.queue_delays.make_report();
  progress_time = now + get_progress_interval(reply.queue_report());
  context_.transport.send(entry.sender, message);
}

void DelegationService::start_delegation(const NodeId& sender, wire::Delegation& delegation,
                                         const PeerStatus& sender_status, bool can_reply,
                                         bool has_backlog) {
  Result<VerifiedRequest> request = verify_delegation(delegation, sender_status);
  if (!request) {
    reject_delegation(sender, delegation,
                      {.reason = wire::FAILURE_REASON_REFUSED, .detail = request.error().message});
    return;
  }
  if (!request_ages_.check_age(*request, context_.loop.now())) {
    reject_delegation(
        sender, delegation,
        {.reason = wire::FAILURE_REASON_TIMEOUT, .detail = "the request has expired"});
    return;
  }
  if (!can_reply && !request->request->has_order()) return;
  request->sender = sender.asn;
  request->is_in_burst = has_backlog;
  shedder_.record_request(*request->request, request->origin);

  const auto charge = charge_relay_memory(*request, estimate_relayed_bytes(delegation));
  if (!charge) {
    reject_delegation(sender, delegation,
                      {.reason = wire::FAILURE_REASON_BUSY,
                       .retry_after = kBusyRetryDelay,
                       .detail = fmt::format("relay memory for {} is full", request->origin)});
    return;
  }
  if (request->request->query().forwards_on_match() && !request->refusal) {
    forwarder_.add_request(*request, delegation.request(),
                           {.sender = sender, .memory_charge = charge});
  }
  const uint64_t id = next_request_id_++;
  relayed_requests_[id] =
      std::make_unique<RelayedRequest>(context_, sender, delegation, std::move(*request),
                                       [this, id, charge] { relayed_requests_.erase(id); });
  start_request(relayed_requests_, id);
}

// The measured round trip includes the backlog, but twice the clock error is that of an idle path.
// A wait in the network or during a pause does not count, because refusing would not shorten it.
Duration DelegationService::measure_wait(const wire::QueueReport& report,
                                         const PeerStatus& sender_status) const {
  return std::min(context_.loop.now() - sender_status.to_local_time(report.sent_ns()) -
                      2 * sender_status.clock_error,
                  context_.loop.get_busy_duration());
}

// Returns null if the memory is full. Otherwise the charge lasts as long as the result.
std::shared_ptr<void> DelegationService::charge_relay_memory(const VerifiedRequest& request,
                                                             size_t byte_count) {
  RelayUsage& usage = relay_usages_[request.priority];
  size_t& origin_byte_count = usage.origin_byte_counts[request.origin];
  if (usage.byte_count + origin_byte_count + byte_count > limits_.max_relayed_bytes) return nullptr;
  usage.byte_count += byte_count;
  origin_byte_count += byte_count;
  return {&usage, [byte_count, &origin_byte_count](RelayUsage* charged) {
            charged->byte_count -= byte_count;
            origin_byte_count -= byte_count;
          }};
}

void DelegationService::reject_delegation(const NodeId& sender, const wire::Delegation& delegation,
                                          const MemberFailure& cause) {
  static FaultCounter rejections("delegations_rejected_total", "Delegations not accepted.");
  rejections.record(context_.loop, "rejected a delegation from {}: {}", sender, cause.detail);
  wire::Envelope message;
  message.mutable_delegation_reply()->set_delegation_id(delegation.delegation_id());
  *message.mutable_delegation_reply()->mutable_rejection() = to_wire(cause);
  context_.transport.send(sender, message);
}

void DelegationService::handle_reply(const NodeId& sender, wire::DelegationReply& reply) {
  context_.neighbors.record_reply(sender);
  if (reply.has_forwarded()) {
    return forwarder_.handle_outcomes(sender.asn, *reply.mutable_forwarded());
  }
  const auto status = context_.transport.get_peer_status(sender);
  if (status && reply.has_queue_report()) {
    shedder_.record_wait(measure_wait(reply.queue_report(), *status));
    context_.queue_delays.record_report(sender.asn, *status, reply.queue_report());
  }
  const auto task = context_.tasks.find(reply.delegation_id());
  if (task != context_.tasks.end()) task->second->handle_reply(sender, reply);
}

void DelegationService::handle_disconnection(const NodeId& peer) {
  context_.neighbors.remove_peer(peer);
  context_.progress_times.erase(peer);
  shedder_.remove_sender(peer);
  // A copy, because each task removes the failed delegation and adds its replacements.
  for (const auto& [delegation_id, task] : std::map(context_.tasks)) {
    task->handle_disconnection(peer, delegation_id);
  }
}

}  // namespace bifrost
