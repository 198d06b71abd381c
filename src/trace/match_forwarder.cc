#include "trace/match_forwarder.h"

#include "common/link_result.h"
#include "common/metrics.h"
#include "packet/sample_batch.h"

namespace bifrost {
namespace {

// A lookup of 4,096 samples expects about 0.2 false matches. An entry needs 16 true ones, which
// may take several paths.
constexpr size_t kMinForwardedMatchCount = 4;
// No limit waits for an outcome, so those of one interval share a message.
constexpr Duration kOutcomeAlignment = 20ms;
constexpr Duration kArrivalWindow = 2s;
constexpr size_t kMinBurstRequestCount = 2;
// Beyond this, requests are answered but not forwarded.
constexpr size_t kMaxForwardedRequestCount = 16384;
// A late probe process makes all of a hub's links unknown. The survey is then far cheaper than
// sending the samples to each neighbor.
constexpr size_t kMaxForwardedUnknownLinkCount = 4;

bool has_inbound_match(const wire::LinkResult& link) {
  return std::ranges::any_of(link.results(), [](const wire::DirectionResult& result) {
    return result.direction() == wire::DIRECTION_IN && !result.matches().empty();
  });
}

}  // namespace

bool leads_to_source(const wire::LinkResult& link, size_t sample_count) {
  if (get_link_kind(link) != wire::LINK_KIND_MEMBER) return false;
  const auto count_samples = [&](const wire::IndexSet& samples) {
    return decode_index_set(samples, sample_count).value_or(std::vector<uint32_t>()).size();
  };
  size_t count = 0;
  for (const wire::DirectionResult& result : link.results()) {
    if (result.direction() != wire::DIRECTION_IN) continue;
    count += count_samples(result.unknown());
    for (const wire::BucketMatches& matches : result.matches()) {
      count += count_samples(matches.samples());
    }
  }
  return count >= kMinForwardedMatchCount;
}

void MatchForwarder::add_request(VerifiedRequest& request, const wire::Signed& message,
                                 Source source) {
  if (entries_.size() >= kMaxForwardedRequestCount || entries_.contains(request.hash)) return;
  const TimePoint now = context_.loop.now();
  request.is_in_burst |= count_recent_requests() >= kMinBurstRequestCount;
  arrival_times_.push_back(now);
  Entry& entry = entries_[request.hash];
  entry.request_hash = request.hash;
  entry.delivery = std::make_unique<Delivery>(request, make_delegation(message, request.reference),
                                              std::move(source.memory_charge));
  entry.source = std::move(source);
  entry.expiry_timer = context_.loop.schedule(
      request.deadline - now, [this, hash = request.hash] { entries_.erase(hash); });
  request.on_link_result = std::bind_front(&MatchForwarder::handle_link_result, this, request.hash);
}

size_t MatchForwarder::count_recent_requests() {
  const TimePoint start = context_.loop.now() - kArrivalWindow;
  while (!arrival_times_.empty() && arrival_times_.front() < start) arrival_times_.pop_front();
  return arrival_times_.size();
}

void MatchForwarder::handle_link_result(const std::string& request_hash,
                                        const wire::LinkResult& link) {
  const auto found = entries_.find(request_hash);
  if (found == entries_.end() || !found->second.delivery) return;
  Entry& entry = found->second;
  Delivery& delivery = *entry.delivery;
  const Asn neighbor{link.peer_asn()};
  const bool has_request = neighbor == delivery.request.origin ||
                           (entry.source.sender && neighbor == entry.source.sender->asn) ||
                           entry.reported_members.contains(neighbor);
  if (has_request || !delivery.has_open_lookups ||
      !leads_to_source(link, delivery.request.request->query().samples().ages_ms_size())) {
    return;
  }
  if (!has_inbound_match(link) && ++delivery.unknown_link_count > kMaxForwardedUnknownLinkCount) {
    // One failure starts the origin's survey.
    if (delivery.unknown_link_count > kMaxForwardedUnknownLinkCount + 1) return;
    return add_outcome(entry,
                       tl::unexpected(MemberFailure{neighbor, wire::FAILURE_REASON_NOT_ASKED}));
  }
  static auto& forwarded =
      get_counter("queries_forwarded_total", "Queries passed to a neighbor whose link matched.");
  forwarded.Increment();
  entry.reported_members[neighbor] = {neighbor};
  RouteTree routes(context_.get_local_asn());
  routes.add_hop({context_.get_local_asn(), neighbor});
  DelegationTask::Callbacks callbacks{
      .on_answer = [this, &entry](wire::Signed& answer) -> Result<> {
        finish_task(entry, std::move(answer));
        return {};
      },
      .on_failure =
          [this, &entry](MemberFailure failure) {
            finish_task(entry, tl::unexpected(std::move(failure)));
          },
      // The neighbor may still answer, but the origin should not wait for it.
      .on_failed_hop =
          [this, &entry, neighbor](Hop hop) {
            if (hop.to != neighbor) return;
            add_outcome(entry,
                        tl::unexpected(MemberFailure{neighbor, wire::FAILURE_REASON_UNREACHABLE}));
          }};
  ++delivery.open_task_count;
  delivery.tasks
      .emplace_back(context_, delivery.request, delivery.envelope, std::move(routes), 0,
                    std::move(callbacks))
      .start({neighbor});
}

void MatchForwarder::finish_lookups(const std::string& request_hash) {
  const auto found = entries_.find(request_hash);
  if (found == entries_.end() || !found->second.delivery) return;
  found->second.delivery->has_open_lookups = false;
  release_if_delivered(found->second);
}

void MatchForwarder::finish_task(Entry& entry, MemberOutcome outcome) {
  --entry.delivery->open_task_count;
  release_if_delivered(entry);
  add_outcome(entry, std::move(outcome));
}

// From a timer, because a task's callback must not destroy the task.
void MatchForwarder::release_if_delivered(Entry& entry) {
  Delivery& delivery = *entry.delivery;
  if (delivery.has_open_lookups || delivery.open_task_count > 0) return;
  delivery.release_timer = context_.loop.schedule(0s, [&entry] { entry.delivery.reset(); });
}

void MatchForwarder::handle_outcomes(Asn sender, wire::ForwardedOutcomes& outcomes) {
  const auto found = entries_.find(outcomes.request_hash());
  if (found == entries_.end() || !found->second.reported_members.contains(sender)) return;
  Entry& entry = found->second;
  const auto add_member = [&](std::set<Asn>& members, Asn asn) {
    return context_.graph->get_roster().find_member(asn) != nullptr && members.insert(asn).second;
  };
  for (wire::Signed& answer : *outcomes.mutable_answers()) {
    if (!add_member(entry.reported_members.at(sender), {answer.signer_asn()})) continue;
    add_outcome(entry, std::move(answer));
  }
  for (const wire::Failure& failure : outcomes.failures()) {
    if (!add_member(entry.failed_members, {failure.asn()})) continue;
    add_outcome(entry, tl::unexpected(from_wire(failure)));
  }
}

void MatchForwarder::add_outcome(Entry& entry, MemberOutcome outcome) {
  if (!entry.source.sender) return entry.source.on_outcome(std::move(outcome));
  const size_t byte_count = outcome ? outcome->ByteSizeLong() : 0;
  if (entry.reply_byte_count > 0 && entry.reply_byte_count + byte_count > kMaxReplyBytes) {
    send_reply(entry);
  }
  if (!entry.reply.has_delegation_reply()) {
    const TimePoint now = context_.loop.now();
    const Duration interval = context_.queue_delays.scale_interval(kOutcomeAlignment);
    entry.reply_timer = context_.loop.schedule(get_next_multiple(now, interval) - now,
                                               [this, &entry] { send_reply(entry); });
  }
  entry.reply_byte_count += byte_count;
  append_outcome(std::move(outcome), *entry.reply.mutable_delegation_reply()->mutable_forwarded());
}

void MatchForwarder::send_reply(Entry& entry) {
  entry.reply.mutable_delegation_reply()->mutable_forwarded()->set_request_hash(entry.request_hash);
  context_.transport.send(*entry.source.sender, entry.reply);
  entry.reply.Clear();
  entry.reply_byte_count = 0;
}

}  // namespace bifrost
