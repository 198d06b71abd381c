#include "incident/lease_controller.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "common/text.h"

namespace bifrost {
namespace {

constexpr Duration kOrderTimeout = 2s;
constexpr Duration kMaxNonceAge = kNonceLifetime - kOrderTimeout;
// Another replica of the member may learn of an order's result this much later.
constexpr Duration kMaxReportLag = 1s;
constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr Duration kDeclinedRetryDelay = 10s;
// If an unknown duplicate's lease ends early, another replica has probably closed that duplicate.
// The close gets this long to arrive before the limit is ordered again.
constexpr Duration kCloseArrivalDelay = 3s;
// A changed rate is sent before the next renewal only if it differs by this factor.
constexpr double kMinRateChangeFactor = 1.3;
constexpr Duration kMinRateChangeInterval = 2s;
// Clocks drift by up to 1,000 ppm during the age of an alert, and again during that of a close.
constexpr int kAlertAgeDriftDivisor = 500;
constexpr size_t kInitialEvidenceCount = 64;
constexpr size_t kMaxLeasesPerMember = 1024;

template <typename Leases, typename Value, typename Projection>
auto find_leases(Leases& leases, const DirectedLink& first_link, const Value& value,
                 Projection get_value) {
  const auto begin = leases.lower_bound(LeaseKey{.link = first_link});
  auto end = begin;
  while (end != leases.end() && std::invoke(get_value, end->first.link) == value) ++end;
  return std::ranges::subrange(begin, end);
}

template <typename Leases>
auto find_link_leases(Leases& leases, const DirectedLink& link) {
  return find_leases(leases, link, link, std::identity{});
}

template <typename Leases>
auto find_member_leases(Leases& leases, Asn asn) {
  return find_leases(leases, {.asn = asn}, asn, &DirectedLink::asn);
}

bool is_refused_for(const TrackedLease& lease, wire::Refusal refusal) {
  return lease.status && lease.status->state() == wire::LEASE_STATE_REFUSED &&
         lease.status->refusal() == refusal;
}

bool needs_update(const TrackedLease& lease, const DesiredLimit& limit) {
  const auto [low_pps, high_pps] = std::minmax({lease.requested.rate_pps(), limit.rate_pps});
  return lease.is_held() && (high_pps > kMinRateChangeFactor * low_pps ||
                             lease.requested.placement() != limit.placement);
}

}  // namespace

bool TrackedLease::is_in_force() const {
  return status && (status->state() == wire::LEASE_STATE_ACTIVE ||
                    status->state() == wire::LEASE_STATE_ANNOUNCED);
}

bool TrackedLease::is_held() const {
  return status && status->state() <= wire::LEASE_STATE_DRY_RUN;
}

bool TrackedLease::is_declined() const {
  return status && (status->state() == wire::LEASE_STATE_AWAITING_APPROVAL ||
                    status->state() == wire::LEASE_STATE_DRY_RUN ||
                    status->state() == wire::LEASE_STATE_REVOKED ||
                    status->refusal() >= wire::REFUSAL_CAPACITY);
}

LeaseController::LeaseController(EventLoop& loop, Requester& requester, std::string incident_id,
                                 const TrafficFilter& filter, std::function<void()> on_change)
    : loop_(loop),
      requester_(requester),
      incident_id_(std::move(incident_id)),
      filter_(filter),
      on_change_(std::move(on_change)) {}

void LeaseController::set_latest_alert_time(std::optional<TimePoint> time) {
  if (std::exchange(latest_alert_time_, time) >= time) return;
  // A new alert must not wait for the backoff of the orders that a close has rejected.
  for (auto& [key, lease] : leases_) {
    if (lease.status && lease.status->state() == wire::LEASE_STATE_WITHDRAWN) {
      lease.failure_count = 0;
    }
  }
}

bool LeaseController::is_own_id(const std::string& incident_id) const {
  return incident_id == incident_id_ || merged_ids_.contains(incident_id);
}

std::optional<LeaseKey> LeaseController::parse_key(Asn asn, const wire::LeaseStatus& status) const {
  const wire::Limit& limit = status.limit();
  const auto rule = from_wire(limit.filter());
  if (!rule || !validate_name(limit.link()) || !validate_name(status.incident_id()) ||
      !wire::Direction_IsValid(limit.direction())) {
    return std::nullopt;
  }
  const bool is_covered = filter_ == TrafficFilter{filter_.destination, rule->vector} &&
                          filter_.destination.contains(rule->destination);
  if (!is_covered && !is_own_id(status.incident_id())) return std::nullopt;
  return LeaseKey{{asn, LinkId{limit.link()}, limit.direction()}, *rule, status.incident_id()};
}

void LeaseController::record_status(const LeaseKey& key, const wire::LeaseStatus& status,
                                    TimePoint time) {
  const double rate_pps = status.limit().rate_pps();
  if (!wire::LeaseState_IsValid(status.state()) || !std::isfinite(rate_pps) || rate_pps < 0) return;
  if (!leases_.contains(key) &&
      std::cmp_greater_equal(std::ranges::distance(find_member_leases(leases_, key.link.asn)),
                             kMaxLeasesPerMember)) {
    return;
  }
  TrackedLease& lease = leases_[key];
  const bool was_held = lease.is_held();
  if (!lease.status || lease.status->state() != status.state()) {
    spdlog::info("incident {}: limit of {:.0f} pps at {} link {} is {}{}", incident_id_, rate_pps,
                 key.link.asn, key.link.id, to_string(status.state()),
                 status.detail().empty() ? "" : ": " + quote_text(status.detail()));
  }
  lease.status = status;
  const TimePoint assumed_expiry_time = lease.expiry_time;
  lease.expiry_time = time + std::min<Duration>(std::chrono::milliseconds(status.expires_in_ms()),
                                                kMaxRuleLifetime);
  if (!lease.is_held()) return;
  const TimePoint renewal_time =
      lease.expiry_time - (kDefaultLeaseLifetime - kLeaseRenewalInterval);
  if (!was_held) {
    lease.next_order_time = renewal_time;
    if (lease.requested.link().empty()) lease.requested = status.limit();
  } else if (lease.expiry_time < assumed_expiry_time - kOrderTimeout) {
    // An inherited expiry is too late by the time that the report waited at a paused replica.
    lease.next_order_time = std::min(lease.next_order_time, renewal_time);
  }
}

void LeaseController::record_report(Asn asn, const wire::EnforcementReport& report,
                                    TimePoint query_time) {
  MemberState& member = members_[asn];
  if (member.nonce_time > query_time) return;
  if (!report.nonce().empty()) member.nonce = report.nonce();
  member.nonce_time = query_time;
  member.allows_fallback = report.allows_fallback();
  const bool may_be_outdated =
      member.has_order_in_flight || member.last_answer_time > query_time - kMaxReportLag;

  std::set<LeaseKey> reported_keys;
  for (const wire::LeaseStatus& status : report.leases()) {
    const auto key = parse_key(asn, status);
    if (!key || (may_be_outdated && leases_.contains(*key))) continue;
    reported_keys.insert(*key);
    if (const auto known = leases_.find(*key);
        known != leases_.end() && known->second.status &&
        known->second.status->dropped_packet_count() < status.dropped_packet_count()) {
      known->second.last_drop_time = query_time;
    }
    record_status(*key, status, query_time);
  }
  // Without a nonce, the responder had no enforcer to ask.
  if (may_be_outdated || report.nonce().empty()) return;
  for (auto& [key, lease] : find_member_leases(leases_, asn)) {
    if (!lease.is_held() || reported_keys.contains(key)) continue;
    if (!is_own_id(key.incident_id) && lease.expiry_time > loop_.now()) {
      member.next_order_time = loop_.now() + kCloseArrivalDelay;
    }
    lease.expiry_time = query_time;
  }
}

void LeaseController::inherit_lease(const wire::IncidentFindings::Lease& lease,
                                    TimePoint report_time) {
  if (const auto key = parse_key(Asn{lease.asn()}, lease.status())) {
    record_status(*key, lease.status(), report_time);
  }
}

void LeaseController::expire_leases() {
  for (auto& [key, lease] : leases_) {
    if (!lease.is_held() || lease.expiry_time > loop_.now()) continue;
    lease.status->set_state(wire::LEASE_STATE_EXPIRED);
  }
}

void LeaseController::send_orders(const DesiredLimits& desired) {
  std::map<DirectedLink, LeaseKey> primary_keys;
  for (const auto& [link, limit] : desired) {
    if (limit.rule) primary_keys.emplace(link, select_primary_lease(link, *limit.rule));
  }
  const auto find_value = [](const auto& values, const DirectedLink& link) {
    const auto found = values.find(link);
    return found == values.end() ? nullptr : &found->second;
  };
  std::erase_if(leases_, [&](const auto& element) {
    const auto& [key, lease] = element;
    const LeaseKey* primary_key = find_value(primary_keys, key.link);
    return !lease.is_held() && !members_[key.link.asn].has_order_in_flight &&
           (primary_key == nullptr || *primary_key != key);
  });

  std::map<std::pair<Asn, std::string>, OrderPlan> plans;
  for (const auto& [key, lease] : leases_) {
    const Action action = select_action(key, lease, find_value(desired, key.link),
                                        find_value(primary_keys, key.link));
    if (action == Action::kNone) continue;
    OrderPlan& plan = plans[{key.link.asn, key.incident_id}];
    (action == Action::kOrder ? plan.limits : plan.withdrawals).push_back(key);
  }
  for (auto& [target, plan] : plans) {
    const MemberState& member = members_[target.first];
    if (member.has_order_in_flight || member.nonce_time < loop_.now() - kMaxNonceAge) continue;
    if (loop_.now() < member.next_order_time) continue;
    send_order(target.first, target.second, std::move(plan), desired);
  }
}

LeaseKey LeaseController::select_primary_lease(const DirectedLink& link,
                                               const TrafficFilter& rule) {
  for (const auto& [key, lease] : find_link_leases(leases_, link)) {
    if (key.rule == rule && (lease.is_held() || lease.is_declined())) return key;
  }
  return leases_.try_emplace({link, rule, incident_id_}).first->first;
}

LeaseController::Action LeaseController::select_action(const LeaseKey& key,
                                                       const TrackedLease& lease,
                                                       const DesiredLimit* limit,
                                                       const LeaseKey* primary_key) const {
  const TimePoint now = loop_.now();
  const bool is_primary = primary_key != nullptr && *primary_key == key;
  bool is_obsolete = limit == nullptr;
  if (primary_key != nullptr && !is_primary) {
    const TrackedLease& primary = leases_.at(*primary_key);
    is_obsolete = primary.is_in_force() || is_refused_for(primary, wire::REFUSAL_CAPACITY) ||
                  (primary.is_held() && !lease.is_in_force());
  }
  if (is_obsolete) {
    return lease.is_held() && now >= lease.next_withdrawal_time ? Action::kWithdraw : Action::kNone;
  }
  bool is_due = now >= lease.next_order_time;
  if (!lease.is_held()) {
    const bool has_ended = lease.status && lease.status->state() >= wire::LEASE_STATE_WITHDRAWN;
    is_due = is_primary && (is_due || (has_ended && lease.failure_count == 0));
  } else if (is_primary && needs_update(lease, *limit)) {
    is_due |= now >= lease.last_order_time + kMinRateChangeInterval;
  }
  return is_due ? Action::kOrder : Action::kNone;
}

void LeaseController::send_order(Asn asn, const std::string& incident_id, OrderPlan plan,
                                 const DesiredLimits& desired) {
  const TimePoint now = loop_.now();
  std::ranges::stable_sort(plan.limits, std::greater<>{},
                           [&](const LeaseKey& key) { return desired.at(key.link).offered_pps; });
  wire::Request request;
  request.set_priority(wire::PRIORITY_ORDER);
  request.set_incident_id(incident_id);
  wire::Order& order = *request.mutable_order();
  order.set_incident_id(incident_id);
  order.set_target_asn(asn.value);
  order.set_nonce(members_[asn].nonce);
  if (latest_alert_time_) {
    const Duration age = now - *latest_alert_time_;
    *order.mutable_latest_alert()->mutable_filter() = to_wire(filter_);
    order.mutable_latest_alert()->set_age_ms(
        std::min<int64_t>(to_milliseconds(age - age / kAlertAgeDriftDivisor), UINT32_MAX));
  }
  for (const LeaseKey& key : plan.limits) {
    *order.add_limits() = build_limit_order(key, desired.at(key.link), now);
  }
  for (const LeaseKey& key : plan.withdrawals) {
    TrackedLease& lease = leases_.at(key);
    order.add_withdrawn_lease_ids(lease.status->lease_id());
    lease.next_withdrawal_time = now + kMaxRetryDelay;
  }
  members_[asn].has_order_in_flight = true;
  requester_.send_request(
      std::move(request),
      {.targets = {asn},
       .reference = {now},
       .timeout = std::max(kOrderTimeout, min_order_timeout_)},
      guard_.wrap_callback([this, plan, now](Asn responder, const wire::Answer& answer) {
        handle_answer(responder, plan, answer.order(), now);
      }),
      guard_.wrap_callback([this, asn, plan](const std::vector<MemberFailure>& failures) {
        handle_completion(asn, plan, failures);
      }));
}

wire::LimitOrder LeaseController::build_limit_order(const LeaseKey& key, const DesiredLimit& limit,
                                                    TimePoint now) {
  TrackedLease& lease = leases_.at(key);
  if (limit.rule == key.rule) {
    lease.requested.set_link(key.link.id.value);
    lease.requested.set_direction(key.link.direction);
    *lease.requested.mutable_filter() = to_wire(key.rule);
    lease.requested.set_rate_pps(limit.rate_pps);
    lease.requested.set_placement(limit.placement);
  }
  wire::LimitOrder order;
  order.set_lifetime_ms(to_milliseconds(kDefaultLeaseLifetime));
  *order.mutable_limit() = lease.requested;
  if (!lease.is_held()) {
    SampleSet evidence = *limit.evidence;
    std::erase_if(evidence.samples,
                  [&](const Sample& sample) { return !key.rule.matches(sample.input); });
    if (lease.failure_count == 0) {
      evidence.samples = select_evenly(evidence.samples, kInitialEvidenceCount);
    }
    *order.mutable_evidence() = evidence.encode_batch(now);
  }
  // The order counts as failed until its answer says otherwise.
  lease.last_order_time = now;
  lease.next_order_time =
      now + std::min(kMaxRetryDelay, kMinRetryDelay * (1 << std::min(lease.failure_count++, 16)));
  return order;
}

void LeaseController::handle_answer(Asn asn, const OrderPlan& plan, const wire::OrderAnswer& answer,
                                    TimePoint order_time) {
  MemberState& member = members_[asn];
  member.last_answer_time = loop_.now();
  if (!answer.nonce().empty()) member.nonce = answer.nonce();
  if (std::cmp_not_equal(answer.leases_size(), plan.limits.size() + plan.withdrawals.size())) {
    return;
  }
  auto status = answer.leases().begin();
  for (const LeaseKey& key : plan.limits) record_order_result(key, *status++, order_time);
  for (const LeaseKey& key : plan.withdrawals) {
    if ((status++)->state() != wire::LEASE_STATE_REFUSED) {
      leases_.at(key).status->set_state(wire::LEASE_STATE_WITHDRAWN);
      spdlog::info("incident {}: withdrew the limit at {} link {}", incident_id_, asn, key.link.id);
    }
  }
}

void LeaseController::record_order_result(const LeaseKey& key, wire::LeaseStatus status,
                                          TimePoint order_time) {
  TrackedLease& lease = leases_.at(key);
  if (parse_key(key.link.asn, status) != key) {
    status.set_incident_id(key.incident_id);
    *status.mutable_limit() = lease.requested;
  }
  const bool is_refused = status.state() == wire::LEASE_STATE_REFUSED;
  // A refused renewal leaves the lease as it was, unless the member no longer knows it.
  if (!is_refused || !lease.is_held() || status.refusal() == wire::REFUSAL_INSUFFICIENT_EVIDENCE) {
    record_status(key, status, order_time);
  }
  if (lease.is_held() && !is_refused) {
    lease.failure_count = 0;
    lease.next_order_time = order_time + std::clamp((lease.expiry_time - order_time) / 3,
                                                    Duration(1s), kLeaseRenewalInterval);
  } else if (lease.is_declined() && status.refusal() != wire::REFUSAL_CAPACITY) {
    lease.next_order_time = order_time + kDeclinedRetryDelay;
  }
}

void LeaseController::handle_completion(Asn asn, const OrderPlan& plan,
                                        const std::vector<MemberFailure>& failures) {
  members_[asn].has_order_in_flight = false;
  for (const MemberFailure& failure : failures) {
    static auto& counter =
        get_counter("incident_unanswered_orders_total", "Orders that no member answered.");
    counter.Increment();
    spdlog::warn("incident {}: order to {} failed: {} {}", incident_id_, asn,
                 to_string(failure.reason), failure.detail);
    for (const LeaseKey& key : plan.limits) {
      TimePoint& next_order_time = leases_.at(key).next_order_time;
      next_order_time =
          std::max(next_order_time, loop_.now() + std::min(failure.retry_after, kMaxRetryDelay));
    }
  }
  on_change_();
}

const TrackedLease* LeaseController::find_best_lease(const DirectedLink& link) const {
  const auto leases = find_link_leases(leases_, link);
  if (leases.empty()) return nullptr;
  return &std::ranges::max_element(leases, {}, [](const auto& element) {
            return std::pair(element.second.is_in_force(), element.second.is_held());
          })->second;
}

bool LeaseController::allows_fallback(Asn asn) const {
  const auto member = members_.find(asn);
  return member != members_.end() && member->second.allows_fallback;
}

bool LeaseController::lacks_evidence() const {
  return std::ranges::any_of(leases_ | std::views::values, [](const TrackedLease& lease) {
    return is_refused_for(lease, wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  });
}

void LeaseController::add_limits(wire::IncidentFindings& findings) const {
  for (const auto& [key, lease] : leases_) {
    if (!lease.status && lease.requested.link().empty()) continue;
    wire::IncidentFindings::Lease& limit = *findings.add_limits();
    limit.set_asn(key.link.asn.value);
    wire::LeaseStatus& status = *limit.mutable_status();
    if (lease.status) {
      status = *lease.status;
    } else {
      *status.mutable_limit() = lease.requested;
      status.set_detail("the member has not answered the order");
    }
    const Duration remaining = std::max(lease.expiry_time - loop_.now(), Duration::zero());
    status.set_expires_in_ms(lease.is_held() ? to_milliseconds(remaining) : 0);
  }
}

}  // namespace bifrost
