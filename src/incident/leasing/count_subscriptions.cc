#include "incident/leasing/count_subscriptions.h"

#include "trace/count_subscription.h"
#include "trace/member_outcome.h"

namespace bifrost {
namespace {

constexpr Duration kMaxReportDelay = 1500ms;
// The members' periodic reports leave together, so one plan can follow all of them.
constexpr Duration kPeriodicCollectionTime = 300ms;
constexpr Duration kChangeCollectionDelay = 20ms;
// Reports that are counted within this time share an outcome, which has the earliest time.
constexpr Duration kMaxOutcomeSpan = 500ms;
// The delay of a poll doubles between these with each query that an overloaded manager refuses.
constexpr Duration kMinPollBackoff = 4s;
constexpr Duration kMaxPollBackoff = 16s;

}  // namespace

CountSubscriptions::~CountSubscriptions() {
  while (!subscriptions_.empty()) end_subscription(subscriptions_.begin()->first);
}

void CountSubscriptions::end_subscription(Asn asn) {
  if (const auto ended = subscriptions_.extract(asn))
    receiver_->remove_subscription(asn, ended.mapped().id);
}

void CountSubscriptions::update_scope(const std::set<Asn>& members,
                                      const std::vector<TrafficFilter>& filters,
                                      uint64_t roster_version) {
  const bool has_changed = std::exchange(roster_version_, roster_version) != roster_version ||
                           !filters_ || !std::ranges::is_permutation(*filters_, filters);
  if (has_changed) filters_ = std::make_shared<std::vector<TrafficFilter>>(filters);
  members_ = members;
  for (auto next = subscriptions_.begin(); next != subscriptions_.end();) {
    const Asn asn = (next++)->first;
    if (has_changed || !members.contains(asn)) end_subscription(asn);
  }
}

TimePoint CountSubscriptions::get_poll_time(Asn asn) const {
  const auto subscription = subscriptions_.find(asn);
  if (subscription != subscriptions_.end() && subscription->second.arrival_time)
    return *subscription->second.arrival_time + kCountReportInterval + kMaxReportDelay;
  const auto backoff = poll_backoffs_.find(asn);
  return backoff == poll_backoffs_.end() ? TimePoint::min() : backoff->second.end_time;
}

void CountSubscriptions::subscribe_members(RoundRequest& request) {
  if (receiver_ == nullptr ||
      std::ranges::none_of(request.members, [&](Asn asn) { return members_.contains(asn); })) {
    return;
  }
  request.filters = *filters_;
  request.subscription = receiver_->create_subscription();
  for (const Asn asn : request.members) {
    if (!members_.contains(asn)) continue;
    end_subscription(asn);
    subscriptions_[asn] = {.id = request.subscription->id(), .query_time = loop_.now()};
    receiver_->add_subscription(asn, request.subscription->id(), *this);
  }
}

void CountSubscriptions::record_outcome(const RoundOutcome& outcome) {
  for (const UnreachedMember& member : outcome.unreached) {
    // A round has samples, and its refusal does not show that a poll would be refused.
    if (outcome.has_headers || !member.failure || !shows_overload(*member.failure)) continue;
    PollBackoff& backoff = poll_backoffs_[member.asn];
    backoff.delay = std::clamp(2 * backoff.delay, kMinPollBackoff, kMaxPollBackoff);
    backoff.end_time = loop_.now() + backoff.delay;
  }
  for (const auto& [asn, report] : outcome.reports) {
    if (!outcome.has_headers) poll_backoffs_.erase(asn);
    const auto entry = subscriptions_.find(asn);
    if (entry == subscriptions_.end()) continue;
    Subscription& subscription = entry->second;
    const std::vector<LinkObservation>& links = outcome.result->find_member(asn)->links;
    if (report.subscription_id() == subscription.id && !subscription.arrival_time) {
      subscription.arrival_time = outcome.last_answer_time;
      for (const LinkObservation& link : links) subscription.links.insert(link.link.id);
      for (const wire::LeaseStatus& lease : report.leases())
        subscription.links.insert({lease.limit().link()});
    } else if (subscription.arrival_time &&
               std::ranges::any_of(links, [&](const LinkObservation& link) {
                 return link.get_offered_pps() > 0 && !subscription.links.contains(link.link.id);
               })) {
      end_subscription(asn);
    }
  }
}

void CountSubscriptions::handle_entry(Asn asn, wire::CountReport::Entry entry) {
  Subscription& subscription = subscriptions_.at(asn);
  if (entry.elapsed_ms() <= subscription.elapsed_ms) return;  // Replayed, or overtaken.
  subscription.elapsed_ms = entry.elapsed_ms();
  // A report may overtake the answer that accepts its subscription.
  if (subscription.arrival_time) subscription.arrival_time = loop_.now();
  has_change_ |= !entry.is_periodic() || !entry.has_answer();
  const Duration delay = entry.is_periodic() ? kPeriodicCollectionTime : kChangeCollectionDelay;
  if (entry.has_answer()) {
    subscription.undelivered_entry = std::move(entry);
  } else {
    end_subscription(asn);
  }
  if (loop_.now() + delay >= delivery_time_) return;
  delivery_time_ = loop_.now() + delay;
  receiver_->schedule_delivery(delay, guard_.wrap_callback([this, time = delivery_time_] {
    if (time == delivery_time_) deliver_entries();
  }));
}

void CountSubscriptions::deliver_entries() {
  const TimePoint now = loop_.now();
  delivery_time_ = TimePoint::max();
  std::multimap<TimePoint, std::pair<Asn, wire::CountReport::Entry>> entries;
  for (auto& [asn, subscription] : subscriptions_) {
    if (auto entry = std::exchange(subscription.undelivered_entry, std::nullopt)) {
      const TimePoint time = std::min(now, subscription.query_time + 1ms * entry->elapsed_ms());
      entries.emplace(time, std::pair(asn, std::move(*entry)));
    }
  }

  std::vector<RoundOutcome> outcomes;
  for (auto& [time, element] : entries) {
    auto& [asn, entry] = element;
    if (outcomes.empty() || time > outcomes.back().query_time + kMaxOutcomeSpan) {
      outcomes.push_back({.start_time = time,
                          .query_time = time,
                          .last_answer_time = now,
                          .end_time = now,
                          .deadline = now,
                          .filters = filters_,
                          .result = std::make_shared<RoundResult>(local_asn_, WeightedSamples{}),
                          .is_final = true});
      outcomes.back().result->set_query_time(time);
    }
    outcomes.back().result->add_answer(asn, entry.answer());
    outcomes.back().reports[asn] = std::move(*entry.mutable_answer()->mutable_enforcement());
  }
  on_outcomes_(outcomes, std::exchange(has_change_, false));
}

}  // namespace bifrost
