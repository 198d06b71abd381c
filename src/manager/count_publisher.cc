#include "manager/count_publisher.h"

#include <ranges>

#include "common/fault_counter.h"
#include "lease/collect_results.h"
#include "trace/count_subscription.h"

namespace bifrost {
namespace {

constexpr uint32_t kFirstRevisionWithCountChanges = 2;
// Twice the targets that a member can have, because a replaced subscription lasts for one report.
constexpr size_t kMaxSubscriptionsPerOrigin = 2048;
constexpr size_t kMaxSubscriptionCount = 32'768;
// So a rate that keeps changing costs no more reports than it would cost polls.
constexpr Duration kMinCountInterval = 2s;
// A count covers the last second, so the one that a change causes can mix two rates.
constexpr Duration kRateSettlingTime = 3s;
// Changes at several probes and enforcers usually have one cause.
constexpr Duration kChangeCollectionTime = 20ms;
constexpr Duration kCountTimeout = 2s;
constexpr int kMaxFailedReportCount = 2;

}  // namespace

CountPublisher::CountPublisher(EventLoop& loop, Transport& transport, Requester& requester,
                               ProbePool& probes, QueryResponder& responder)
    : loop_(loop),
      transport_(transport),
      requester_(requester),
      probes_(probes),
      responder_(responder),
      next_id_((loop.wall_now().time_since_epoch() / 1ns) | 1) {
  transport.set_handler(wire::Envelope::kCountChange, [this](auto& /*sender*/, auto& message) {
    for (const uint64_t id : message.count_change().subscription_ids()) record_change(id);
  });
  transport.add_connection_handler([this](const NodeId& peer, bool is_connected) {
    if (peer.role == Role::kProbe && !is_connected) handle_probe_disconnection(peer.name);
  });
  probes.get_roster().subscribe([this] {
    const auto roster = probes_.get_roster().get();
    for (auto& [id, subscription] : subscriptions_) {
      if (roster->may_protect(subscription.subscriber.first, subscription.destination)) continue;
      subscription.is_ending = true;
      record_change(id);
    }
  });
  probes.add_link_handler([this] {
    for (auto& [id, subscription] : subscriptions_) {
      subscription.is_ending = true;
      record_change(id);
    }
  });
}

bool CountPublisher::may_subscribe(const IncomingRequest& request) const {
  const wire::Query& query = request.request->query();
  if (!query.has_watch() || !query.samples().ages_ms().empty() || query.is_survey() ||
      query.has_source() || query.subscription().id() == 0 ||
      !validate_name(query.subscription().subscriber())) {
    return false;
  }
  const auto count = origin_counts_.find(request.origin);
  if (subscriptions_.size() < kMaxSubscriptionCount &&
      (count == origin_counts_.end() || count->second < kMaxSubscriptionsPerOrigin)) {
    return true;
  }
  static FaultCounter counter("subscriptions_refused_total",
                              "Subscriptions to counts that exceeded the table's size.");
  counter.record(loop_, "too many subscriptions; {} must poll its counts", request.origin);
  return false;
}

void CountPublisher::handle_query(const IncomingRequest& request, ReplyFunction reply) {
  if (!may_subscribe(request)) return responder_.handle_query(request, std::move(reply));
  const wire::Query& query = request.request->query();
  const uint64_t id = next_id_++;
  const TimePoint now = loop_.now();
  const Subscription& subscription =
      subscriptions_[id] = {.subscriber = {request.origin, query.subscription().subscriber()},
                            .request = request.request,
                            .destination = *from_wire(get_destination(query.watch().filter())),
                            .start_time = now,
                            .count_time = now};
  ++origin_counts_[request.origin];
  ids_by_destination_.insert(subscription.destination, id);
  Subscriber& subscriber = subscribers_[subscription.subscriber];
  subscriber.due_times.emplace(subscription.due_time, id);
  if (subscriber.due_times.size() == 1)
    subscriber.periodic_time = now + 1ms * query.subscription().report_delay_ms();
  responder_.count_links(request, {.subscription_id = id},
                         [this, id, reply = std::move(reply)](wire::Answer answer) {
                           handle_first_answer(id, answer);
                           reply(std::move(answer));
                         });
}

// False if a change of `answer` could go unnoticed.
bool CountPublisher::reports_changes(const wire::QueryAnswer& answer) const {
  const auto has_gap = [](const wire::LinkResult& link) {
    return std::ranges::any_of(link.results(), [](auto& result) { return !result.has_rates(); });
  };
  return answer.flow_links().empty() && std::ranges::none_of(answer.links(), has_gap);
}

void CountPublisher::handle_first_answer(uint64_t id, wire::Answer& answer) {
  Subscription& subscription = subscriptions_.at(id);
  std::set<LinkId>& links = subscription.links.emplace();
  for (const wire::LinkResult& link : answer.query().links()) links.insert({link.link()});
  for (const wire::LeaseStatus& lease : answer.query().enforcement().leases())
    links.insert({lease.limit().link()});

  const auto has_old_probe = [&](const Link& link) {
    return links.contains(link.id) &&
           std::ranges::any_of(link.list_probe_names(), [&](const std::string& name) {
             const auto status =
                 transport_.get_peer_status({transport_.get_local_node().asn, Role::kProbe, name});
             return !status || status->protocol_revision < kFirstRevisionWithCountChanges;
           });
  };
  if (!reports_changes(answer.query()) || std::ranges::any_of(probes_.get_links(), has_old_probe))
    return erase_subscription(id);
  answer.mutable_query()->mutable_enforcement()->set_subscription_id(
      subscription.request->query().subscription().id());
  set_due_time(id, subscription.has_change ? subscription.count_time + kMinCountInterval
                                           : get_periodic_time(subscription));
}

void CountPublisher::handle_lease_change(const std::optional<Prefix>& destination) {
  if (destination) {
    for (const uint64_t id : ids_by_destination_.find_overlapping(*destination)) record_change(id);
  } else {
    for (const uint64_t id : subscriptions_ | std::views::keys) record_change(id);
  }
}

void CountPublisher::handle_probe_disconnection(const std::string& probe_name) {
  for (const Link& link : probes_.get_links()) {
    if (std::ranges::count(link.list_probe_names(), probe_name) == 0) continue;
    for (const auto& [id, subscription] : subscriptions_) {
      if (subscription.links && subscription.links->contains(link.id)) record_change(id);
    }
  }
}

void CountPublisher::record_change(uint64_t id) {
  const auto entry = subscriptions_.find(id);
  if (entry == subscriptions_.end()) return;
  Subscription& subscription = entry->second;
  subscription.has_change = true;
  const TimePoint time =
      std::max(loop_.now() + kChangeCollectionTime, subscription.count_time + kMinCountInterval);
  if (subscription.links && time < subscription.due_time) set_due_time(id, time);
}

// The first one after the latest count.
TimePoint CountPublisher::get_periodic_time(const Subscription& subscription) const {
  const TimePoint phase = subscribers_.at(subscription.subscriber).periodic_time;
  const Duration remainder = (phase - subscription.count_time) % kCountReportInterval;
  return subscription.count_time + remainder + (remainder > 0s ? 0s : kCountReportInterval);
}

void CountPublisher::set_due_time(uint64_t id, TimePoint time) {
  Subscription& subscription = subscriptions_.at(id);
  Subscriber& subscriber = subscribers_.at(subscription.subscriber);
  subscriber.due_times.erase({std::exchange(subscription.due_time, time), id});
  subscriber.due_times.emplace(time, id);
  schedule_counts(subscription.subscriber);
}

void CountPublisher::schedule_counts(const SubscriberKey& key) {
  Subscriber& subscriber = subscribers_.at(key);
  if (subscriber.is_counting) return;
  if (subscriber.due_times.empty()) {
    subscribers_.erase(key);
    return;
  }
  const TimePoint time = subscriber.due_times.begin()->first;
  if (time == TimePoint::max()) return subscriber.timer.cancel();
  subscriber.timer = loop_.schedule(std::max<Duration>(time - loop_.now(), 0s),
                                    [this, key] { count_due_subscriptions(SubscriberKey(key)); });
}

// One report's worth at a time, so that the probes' queues stay short.
void CountPublisher::count_due_subscriptions(const SubscriberKey& key) {
  Subscriber& subscriber = subscribers_.at(key);
  std::vector<uint64_t> ids;
  for (const auto& [time, id] :
       subscriber.due_times | std::views::take(kMaxCountReportEntryCount)) {
    if (time <= loop_.now()) ids.push_back(id);
  }
  subscriber.is_counting = true;
  collect_results<wire::CountReport::Entry>(
      ids.size(),
      [&](size_t index, const auto& on_done) { count_subscription(ids[index], on_done); },
      [this, key, ids](std::vector<wire::CountReport::Entry> entries) {
        send_report(key, ids, std::move(entries));
        subscribers_.at(key).is_counting = false;
        schedule_counts(key);
      });
}

void CountPublisher::count_subscription(
    uint64_t id, const std::function<void(wire::CountReport::Entry)>& on_done) {
  Subscription& subscription = subscriptions_.at(id);
  const TimePoint now = subscription.count_time = loop_.now();
  wire::CountReport::Entry entry;
  entry.set_subscription_id(subscription.request->query().subscription().id());
  entry.set_elapsed_ms(to_milliseconds(now - subscription.start_time));
  entry.set_is_periodic(!std::exchange(subscription.has_change, false));
  if (subscription.is_ending || now >= subscription.start_time + kMaxSubscriptionLifetime) {
    erase_subscription(id);
    return on_done(std::move(entry));
  }
  const TimePoint periodic_time = get_periodic_time(subscription);
  set_due_time(
      id, entry.is_periodic() ? periodic_time : std::min(periodic_time, now + kRateSettlingTime));
  responder_.count_links(
      {subscription.subscriber.first, subscription.request, {now}, now + kCountTimeout},
      {id, subscription.links}, [this, id, entry, on_done](wire::Answer answer) mutable {
        const auto current = subscriptions_.find(id);
        const auto is_covered = [&](const wire::LeaseStatus& lease) {
          return current->second.links->contains({lease.limit().link()});
        };
        if (current != subscriptions_.end() && reports_changes(answer.query()) &&
            std::ranges::all_of(answer.query().enforcement().leases(), is_covered)) {
          *entry.mutable_answer() = std::move(*answer.mutable_query());
        } else {
          erase_subscription(id);
        }
        on_done(std::move(entry));
      });
}

void CountPublisher::send_report(const SubscriberKey& key, const std::vector<uint64_t>& ids,
                                 std::vector<wire::CountReport::Entry> entries) {
  if (entries.empty()) return;
  static auto& reports = get_counter("count_reports_total", "Orders that pushed counts.");
  reports.Increment();
  wire::CountReport report;
  report.set_subscriber(key.second);
  std::multimap<uint64_t, uint64_t> local_ids;
  for (size_t index = 0; index < ids.size(); ++index) {
    local_ids.emplace(entries[index].subscription_id(), ids[index]);
    *report.add_entries() = std::move(entries[index]);
  }
  const bool is_routine =
      std::ranges::all_of(report.entries(), &wire::CountReport::Entry::is_periodic);
  wire::Request request;
  request.set_priority(is_routine ? wire::PRIORITY_LATER_ROUND : wire::PRIORITY_ORDER);
  request.mutable_order()->set_target_asn(key.first.value);
  request.mutable_order()->set_count_report(report.SerializeAsString());
  requester_.send_request(
      std::move(request),
      {.targets = {key.first}, .reference = {loop_.now()}, .timeout = kCountTimeout},
      [this, local_ids](Asn /*responder*/, const wire::Answer& answer) {
        for (const uint64_t unknown_id : answer.order().unknown_subscription_ids()) {
          const auto [first, last] = local_ids.equal_range(unknown_id);
          for (auto id = first; id != last; ++id) erase_subscription(id->second);
        }
      },
      [this, ids](const std::vector<MemberFailure>& failures) {
        for (const uint64_t id : ids) {
          const auto entry = subscriptions_.find(id);
          if (entry == subscriptions_.end()) continue;
          int& failure_count = entry->second.failure_count;
          failure_count = failures.empty() ? 0 : failure_count + 1;
          if (failure_count >= kMaxFailedReportCount) {
            erase_subscription(id);
          } else if (failure_count > 0) {
            record_change(id);
          }
        }
      });
}

void CountPublisher::erase_subscription(uint64_t id) {
  const auto node = subscriptions_.extract(id);
  if (!node) return;
  const Subscription& subscription = node.mapped();
  const SubscriberKey& key = subscription.subscriber;
  if (--origin_counts_.at(key.first) == 0) origin_counts_.erase(key.first);
  ids_by_destination_.erase(subscription.destination, id);
  subscribers_.at(key).due_times.erase({subscription.due_time, id});
  schedule_counts(key);
}

}  // namespace bifrost
