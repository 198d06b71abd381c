// Sends a LeaseController's orders, and records their answers.
#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "incident/leasing/lease_controller.h"
#include "incident/leasing/order_timing.h"
#include "incident/leasing/reported_status.h"
#include "lease/lease.h"
#include "lease/lease_table.h"
#include "lease/limit_checks.h"
#include "lease/settings_version_table.h"

namespace bifrost {
namespace {

constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kDeclinedRetryDelay = 10s;
constexpr size_t kInitialEvidenceCount = 64;
constexpr size_t kMaxEvidenceCount = 1024;
constexpr int kMaxTimeoutExponent = 2;
// A renewal that is due just before a report waits for it.
constexpr Duration kMaxRenewalDelay = 1s;
// Each wakeup causes a plan, so leases that are due at almost the same time share one.
constexpr Duration kMinWakeupInterval = 250ms;

}  // namespace

bool LeaseController::advance_renewals(Asn asn, Duration report_interval) {
  bool has_due_order = false;
  for (auto& [key, lease] : lease_set_.find_member_leases(asn)) {
    if (lease.is_held() && lease.failure_count == 0 && !is_shared_with_host(key) &&
        lease.next_order_time < loop_.now() + report_interval - kMaxRenewalDelay) {
      lease.next_order_time = std::min(lease.next_order_time, loop_.now());
    }
    has_due_order |= lease.next_order_time <= loop_.now();
  }
  return has_due_order;
}

bool LeaseController::needs_frequent_nonces(Asn asn) const {
  return std::ranges::any_of(lease_set_.find_member_leases(asn), [&](const auto& element) {
    const TrackedLease& lease = element.second;
    return lease.is_held() && lease.expiry_time < loop_.now() + 2 * kNonceLifetime + kOrderTimeout;
  });
}

// An order that is overdue waits for a nonce or for another order, and their arrival starts it.
void LeaseController::schedule_next_order() {
  const TimePoint now = loop_.now();
  TimePoint due_time = TimePoint::max();
  const auto add_time = [&](TimePoint time) {
    if (time > now) due_time = std::min(due_time, std::max(time, now + kMinWakeupInterval));
  };
  for (const auto& [key, lease] : leases_) {
    const MemberState& member = members_[key.link.asn];
    if (lease.is_held())
      add_time(std::min(lease.expiry_time, lease.confirmed_expiry_time.value_or(TimePoint::max())));
    if (member.has_order_in_flight) continue;
    add_time(member.next_order_time);
    add_time(lease.next_withdrawal_time);
    add_time(member.next_nonce_request_time);
    if (member.has_valid_nonce(lease.next_order_time) || member.has_refused_query ||
        requester_.is_one_way()) {
      add_time(lease.next_order_time);
    } else if (lease.is_held()) {
      add_time(std::max(lease.next_order_time, lease.expiry_time - kUrgentRenewalMargin));
    }
  }
  for (const LeaseKey& key : update_keys_) {
    if (const auto lease = leases_.find(key); lease != leases_.end())
      add_time(lease->second.last_order_time + kMinRateChangeInterval);
  }
  order_timer_ =
      due_time == TimePoint::max() ? Timer() : loop_.schedule(due_time - now, on_change_);
}

void LeaseController::send_order(Asn asn, const std::string& incident_id, OrderPlan plan,
                                 const DesiredLimits& desired) {
  const TimePoint now = loop_.now();
  const auto get_limit = [&](const LeaseKey& key) -> const DesiredLimit& {
    return desired.at({key.link, key.rule});
  };
  std::ranges::stable_sort(plan.limits, std::greater<>{},
                           [&](const LeaseKey& key) { return get_limit(key).get_peak_pps(); });
  wire::Request request;
  const bool is_routine = plan.is_renewal && !plan.has_aged_nonce;
  request.set_priority(is_routine ? wire::PRIORITY_LATER_ROUND : wire::PRIORITY_ORDER);
  request.set_incident_id(incident_id);
  wire::Order& order = *request.mutable_order();
  order.set_incident_id(incident_id);
  order.set_target_asn(asn.value);
  order.set_revocation_id(members_[asn].revocation_id);
  if (settings_version_.time_us() != 0) *order.mutable_settings_version() = settings_version_;
  if (const auto lifted = lifted_links_.find(asn);
      lifted != lifted_links_.end() && kind_ == LeaseKind::kLimit) {
    wire::SettingsVersion& version = *order.mutable_settings_version();
    version.mutable_lifted_links()->Add(lifted->second.begin(), lifted->second.end());
    *version.mutable_filter() = to_wire(filter_);
    // The next plan can be 2.5 s later.
    members_[asn].next_lift_report_time = now + kLiftReportLifetime / 6;
  }
  if (settings_version_.has_quorum()) plan.settings_time_us = settings_version_.time_us();
  // Without a nonce, the order only asks for the state of its leases.
  if (members_[asn].has_valid_nonce(now)) order.set_nonce(members_[asn].nonce);
  if (plan.has_aged_nonce) {
    const Duration age = now - members_[asn].nonce_arrival_time;
    order.set_nonce(members_[asn].nonce);
    order.set_nonce_age_ms(to_milliseconds(age - age / kAlertAgeDriftDivisor));
  }
  members_[asn].has_refused_query = false;
  *order.mutable_merged_incident_ids() = list_other_ids(incident_id);
  if (const auto alert = encode_latest_alert()) *order.mutable_latest_alert() = *alert;
  for (const LeaseKey& key : plan.limits) {
    const DesiredLimit& limit = get_limit(key);
    *order.add_limits() = build_limit_order(key, limit, now);
    if (limit.limit.classes().verified_pps() > 0 && !verified_sources_.addresses().empty()) {
      *order.mutable_verified_sources() = verified_sources_;
    }
  }
  for (const LeaseKey& key : plan.withdrawals) {
    TrackedLease& lease = leases_.at(key);
    order.add_withdrawn_lease_ids(lease.status->lease_id());
    lease.next_withdrawal_time = now + kMaxRetryDelay;
  }
  members_[asn].has_order_in_flight = true;
  members_[asn].has_news = !plan.is_renewal;
  // Only an answer shows that the member has read the further orders.
  const bool is_batched = renewal_batcher_ != nullptr && plan.is_renewal &&
                          members_[asn].reads_further_orders && !requester_.is_one_way();
  (is_batched ? *renewal_batcher_ : requester_)
      .send_request(
          std::move(request),
          {.targets = {asn},
           .reference = {now},
           .timeout =
               std::max(kOrderTimeout * (1 << members_[asn].timeout_count), min_order_timeout_)},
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
  lease.requested = limit.limit;
  lease.requested.set_lacks_flood(limit.is_manual && lease.flood_time < now - kLimitHoldTime);
  wire::LimitOrder order;
  order.set_lifetime_ms(to_milliseconds(kDefaultLeaseLifetime));
  set_ordered_limit(order, lease.requested);
  if (!lease.is_held() && limit.evidence != nullptr) {
    SampleSet evidence{select_evenly(limit.evidence->samples, lease.failure_count == 0
                                                                  ? kInitialEvidenceCount
                                                                  : kMaxEvidenceCount)};
    evidence.widen_errors(*limit.evidence);
    *order.mutable_evidence() = evidence.encode_batch(now);
    for (const std::string& id :
         limit.replaceable_lease_ids | std::views::take(kMaxReplaceableLeaseCount)) {
      order.add_replaceable_lease_ids(id);
    }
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
  if (loop_.now() - order_time < kOrderTimeout / 2) member.timeout_count = 0;
  member.store_nonce(answer.nonce(), loop_.now());
  if (member.is_overloaded && is_valid_nonce(answer.nonce())) member.order_nonce_time = order_time;
  // Without a nonce, the responder had no enforcer to tell.
  if (!answer.nonce().empty()) {
    member.announced_time_us = plan.settings_time_us;
    member.next_announcement_time = TimePoint::min();
  }
  if (std::cmp_not_equal(answer.leases_size(), plan.limits.size() + plan.withdrawals.size())) {
    member.has_news = true;
    return;
  }
  has_outdated_settings_ |= !settings_version_.has_quorum() &&
                            std::ranges::count(answer.leases(), wire::CAUSE_OUTDATED_SETTINGS,
                                               &wire::LeaseStatus::cause) > 0;
  auto status = answer.leases().begin();
  for (const LeaseKey& key : plan.limits) {
    const std::optional<wire::LeaseStatus>& previous = leases_.at(key).status;
    member.has_news |= !previous || previous->state() != status->state() ||
                       previous->limit().rate_pps() != status->limit().rate_pps();
    // Without count reports, only the drops show that the flood lasts.
    if ((plan.has_aged_nonce || member.is_overloaded) && previous &&
        previous->dropped_packet_count() < status->dropped_packet_count()) {
      leases_.at(key).drop_time = order_time;
    }
    record_order_result(key, *status++, order_time);
  }
  for (const LeaseKey& key : plan.withdrawals) {
    if ((status++)->state() != wire::LEASE_STATE_REFUSED) {
      end_lease(leases_.at(key), wire::LEASE_STATE_WITHDRAWN, loop_.now());
      spdlog::info("incident {}: withdrew the limit at {} link {}", incident_id_, asn, key.link.id);
    }
  }
  if (plan.withdrawals.empty()) return;
  // The withdrawals may have made room for the limits that replace them.
  for (auto& [key, lease] : lease_set_.find_member_leases(asn)) {
    if (lease.is_refused_for(wire::REFUSAL_CAPACITY)) lease.next_order_time = loop_.now();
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
  const bool is_unknown =
      status.refusal() == wire::REFUSAL_INSUFFICIENT_EVIDENCE ||
      (status.refusal() == wire::REFUSAL_FORBIDDEN && status.expires_in_ms() == 0);
  if (!is_refused || !lease.is_held() || is_unknown) {
    record_status(key, status, order_time);
  }
  if (lease.is_held() && !is_refused) {
    // The member ignores an order whose nonce is older than that of another driver's order, and
    // answers with the lease as it is. The difference makes this driver order again.
    if (status.has_requested_pps() &&
        std::abs(status.requested_pps() - lease.requested.rate_pps()) > kMinRuleRate.pps) {
      lease.requested = lease.status->limit();
    }
    lease.failure_count = 0;
    lease.next_order_time = order_time + std::clamp((lease.expiry_time - order_time) / 3,
                                                    Duration(1s), kLeaseRenewalInterval);
  } else if (lease.is_declined()) {
    // An approval or a free rule can end these at any time.
    const bool is_transient =
        status.state() == wire::LEASE_STATE_REVOKED || status.refusal() == wire::REFUSAL_CAPACITY;
    lease.next_order_time = order_time + (is_transient ? kMaxRetryDelay : kDeclinedRetryDelay);
  }
}

void LeaseController::handle_completion(Asn asn, const OrderPlan& plan,
                                        const std::vector<MemberFailure>& failures) {
  members_[asn].has_order_in_flight = false;
  for (const MemberFailure& failure : failures) {
    static auto& counter =
        get_counter("incident_unanswered_orders_total", "Orders that no member answered.");
    counter.Increment();
    // A slow member must be given the time to finish, or every retry starts over.
    if (int& count = members_[asn].timeout_count; failure.reason == wire::FAILURE_REASON_TIMEOUT) {
      count = std::min(count + 1, kMaxTimeoutExponent);
    }
    spdlog::warn("incident {}: order to {} failed: {} {}", incident_id_, asn,
                 to_string(failure.reason), failure.detail);
    for (const LeaseKey& key : plan.limits) {
      TimePoint& next_order_time = leases_.at(key).next_order_time;
      next_order_time =
          std::max(next_order_time, loop_.now() + std::min(failure.retry_after, kMaxRetryDelay));
    }
  }
  members_[asn].has_news || !failures.empty() ? on_change_() : schedule_next_order();
}

}  // namespace bifrost
