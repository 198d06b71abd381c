#include "incident/leasing/lease_controller.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "common/text.h"
#include "incident/leasing/order_timing.h"
#include "incident/leasing/reported_status.h"
#include "incident/planning/packet_sizes.h"
#include "lease/lease.h"
#include "lease/lease_table.h"
#include "lease/limit_checks.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

constexpr double kMinClassReductionFactor = 3;
// A high rate is a victim's capacity, and each percent that it lacks drops as many clients' SYNs.
constexpr double kMinHighRateRaiseFactor = 1.02;
constexpr double kMinHighRateRaisePps = 100;
// Likewise, each percent that it has too much overloads the victim.
constexpr double kMinHighRateReductionFactor = 1.03;

// The clients' rate is an estimate, so a class is lowered more reluctantly than it is raised.
bool needs_update(const TrackedLease& lease, const DesiredLimit& desired) {
  const wire::Limit& limit = desired.limit;
  if (desired.has_operator_rate && limit.rate_pps() != lease.get_total_pps()) return true;
  const auto has_changed = [](double old_pps, double new_pps, double min_reduction_factor) {
    return new_pps > std::min(kMinRateChangeFactor * old_pps + 1,
                              kMinHighRateRaiseFactor * old_pps + kMinHighRateRaisePps) ||
           old_pps > min_reduction_factor * new_pps + 1;
  };
  const wire::Limit& old = lease.requested;
  return has_changed(old.rate_pps(), limit.rate_pps(), kMinRateChangeFactor) ||
         old.rate_pps() > kMinHighRateReductionFactor * limit.rate_pps() + kMinHighRateRaisePps ||
         has_changed(old.classes().verified_pps(), limit.classes().verified_pps(),
                     kMinClassReductionFactor) ||
         has_changed(old.classes().retransmitted_pps(), limit.classes().retransmitted_pps(),
                     kMinClassReductionFactor) ||
         (limit.mean_length() > 0 && !is_similar_length(old.mean_length(), limit.mean_length())) ||
         old.placement() != limit.placement() || old.is_dry_run() != limit.is_dry_run() ||
         (limit.is_forgery_proven() && !old.is_forgery_proven());
}

void record_own_count(const DirectedLink& link, TrackedLease& lease) {
  if (link.direction != wire::DIRECTION_OUT || !lease.count) return;
  const double own_fraction = 1 - lease.sum_upstream_fractions(link);
  auto& peaks = lease.own_peaks;
  if (peaks.empty() && own_fraction == 1) return;
  const TimePoint time = lease.count->time;
  const double own_pps = std::max(0.0, own_fraction) * lease.count->offered_pps;
  std::erase_if(peaks, [&](const auto& peak) {
    return peak.time < time - kRetentionWindow || peak.own_pps <= own_pps;
  });
  peaks.push_back({time, own_pps});
}

}  // namespace

void LeaseController::MemberState::store_nonce(const std::string& value, TimePoint arrival_time) {
  if (!is_valid_nonce(value)) return;
  nonce = value;
  nonce_arrival_time = arrival_time;
}

bool LeaseController::MemberState::has_valid_nonce(TimePoint time) const {
  return std::max(nonce_time, order_nonce_time) >= time - kMaxNonceAge;
}

void LeaseController::apply_settings(const IncidentSettings& settings) {
  filter_ = settings.filter;
  scope_ = settings.members;
  // An aggregate with a sole member replaces no lease on requests.
  if (kind_ == LeaseKind::kSourceLimit) scope_.excluded_members.clear();
  may_lack_override_ = settings.may_lack_override;
  set_settings_version(settings.settings_version);
  lifted_links_.clear();
  for (const auto& choice : settings.link_overrides) {
    if (choice.mode() == wire::IncidentEvent::LinkOverride::MODE_LIFTED && may_lack_override_ &&
        settings_version_.has_quorum()) {
      lifted_links_[Asn{choice.asn()}].insert(choice.link());
    }
  }
  overridden_members_.clear();
  for (const auto* choices : {&settings.link_overrides, &settings.request_overrides}) {
    for (const auto& choice : *choices) overridden_members_.insert(Asn{choice.asn()});
  }
  merged_ids_ = settings.merged_ids;
  merged_ids_.insert(settings.id);
  overlapping_ids_ = settings.overlapping_ids;
  overlapping_ids_.insert(merged_ids_.begin(), merged_ids_.end());
  legacy_vector_ids_ = settings.legacy_vector_ids;
  is_known_id_ = settings.is_known_id;
  // A new lease keeps the first id while that is open, so that a merge does not order it again.
  if (!is_own_id(incident_id_)) incident_id_ = settings.id;
  const std::optional<TimePoint>& time = settings.latest_alert_time;
  if (std::exchange(latest_alert_time_, time) >= time) return;
  // A new alert must not wait for the backoff of the orders that a close has rejected.
  for (auto& [key, lease] : leases_) {
    if (lease.status && lease.status->state() == wire::LEASE_STATE_WITHDRAWN) {
      lease.failure_count = 0;
    }
  }
}

void LeaseController::set_settings_version(const wire::SettingsVersion& version) {
  const bool has_changed = version.time_us() != settings_version_.time_us() ||
                           version.override_time_us() != settings_version_.override_time_us() ||
                           version.has_quorum() != settings_version_.has_quorum();
  settings_version_ = version;
  if (!has_changed || !std::exchange(has_outdated_settings_, false)) return;
  for (auto& [key, lease] : leases_) {
    if (!lease.is_held()) lease.next_order_time = loop_.now();
  }
}

std::optional<wire::SettingsVersion> LeaseController::find_query_settings_version() const {
  const bool is_needed = may_lack_override_ || !settings_version_.has_quorum();
  if (!is_needed || settings_version_.time_us() == 0) return std::nullopt;
  return settings_version_;
}

std::optional<wire::AgedFilter> LeaseController::encode_latest_alert() const {
  if (!latest_alert_time_) return std::nullopt;
  const Duration age = loop_.now() - *latest_alert_time_;
  wire::AgedFilter alert;
  *alert.mutable_filter() = to_wire(filter_);
  alert.set_age_ms(
      std::min<int64_t>(to_milliseconds(age - age / kAlertAgeDriftDivisor), UINT32_MAX));
  return alert;
}

google::protobuf::RepeatedPtrField<std::string> LeaseController::list_other_ids(
    const std::string& incident_id) const {
  google::protobuf::RepeatedPtrField<std::string> ids;
  for (const std::string& id : overlapping_ids_) {
    if (id != incident_id && ids.size() < kMaxMergedIncidentIdCount) *ids.Add() = id;
  }
  return ids;
}

void LeaseController::add_revocations(wire::LimitRequest& request) const {
  for (const auto& [asn, member] : members_) {
    if (member.revocation_id == 0) continue;
    wire::LimitRequest::Revocation& revocation = *request.add_revocations();
    revocation.set_asn(asn.value);
    revocation.set_revocation_id(member.revocation_id);
  }
}

TrackedLease& LeaseController::track_lease(const LeaseKey& key) {
  return leases_.try_emplace(key, TrackedLease{.state_time = loop_.now()}).first->second;
}

bool LeaseController::is_own_id(const std::string& incident_id) const {
  return merged_ids_.contains(incident_id);
}

bool LeaseController::owns_lease(const LeaseKey& key) const {
  if (!scope_.includes(key.link.asn)) return false;
  if (is_own_id(key.incident_id)) return true;
  return !is_known_id_(key.incident_id) &&
         (filter_ == TrafficFilter{key.rule.destination, key.rule.vector} ||
          filter_ == TrafficFilter{key.rule.destination});
}

// The hosts of an aggregate with a sole member keep their drivers, which set their leases' rates.
bool LeaseController::is_shared_with_host(const LeaseKey& key) const {
  return scope_.sole_member && key.rule.destination != filter_.destination;
}

void LeaseController::expire_leases() {
  std::erase_if(leases_, [&](const auto& element) {
    return !owns_lease(element.first) && !members_[element.first.link.asn].has_order_in_flight;
  });
  for (auto& [key, lease] : leases_) {
    if (lease.is_in_force() &&
        lease.confirmed_expiry_time.value_or(TimePoint::max()) <= loop_.now()) {
      end_lease(lease, wire::LEASE_STATE_PENDING, loop_.now());
    }
    if (!lease.is_held() || lease.expiry_time > loop_.now()) continue;
    end_lease(lease, wire::LEASE_STATE_EXPIRED, loop_.now());
  }
}

void LeaseController::send_orders(const DesiredLimits& desired, bool may_create) {
  if (scope_.only_withdraws && !desired.empty()) return send_orders({}, false);
  std::map<LimitKey, LeaseKey> primary_keys;
  for (const auto& [key, limit] : desired) {
    if (!scope_.includes(key.link.asn)) continue;
    const bool is_held = std::ranges::any_of(
        lease_set_.find_link_leases(key.link), [&key = key](const auto& element) {
          return element.second.is_held() && (element.first.rule == key.rule ||
                                              adds_only_exemptions(element.first.rule, key.rule));
        });
    // The entry behind a fallback may be lifted.
    const bool is_blocked =
        has_outdated_settings_ && limit.limit.placement() == wire::PLACEMENT_FALLBACK;
    if (is_held || (may_create && !is_blocked && limit.may_create_lease())) {
      primary_keys.emplace(key, select_primary_lease(key));
    }
  }
  const auto find_value = [](const auto& values, const LeaseKey& key) {
    const auto found = values.find({key.link, key.rule});
    return found == values.end() ? nullptr : &found->second;
  };
  std::erase_if(leases_, [&](const auto& element) {
    const auto& [key, lease] = element;
    const LeaseKey* primary_key = find_value(primary_keys, key);
    return !lease.is_held() && !members_[key.link.asn].has_order_in_flight &&
           (primary_key == nullptr || *primary_key != key);
  });

  std::map<std::pair<Asn, std::string>, OrderPlan> plans;
  update_keys_.clear();
  for (auto& [key, lease] : leases_) {
    const DesiredLimit* limit = find_value(desired, key);
    lease.is_desired = limit != nullptr;
    if (limit != nullptr) {
      if (limit->corrects_flood_time || limit->flood_time > lease.flood_time) {
        lease.flood_time = limit->flood_time;
        if (!limit->count && limit->evidence == nullptr)
          lease.assumed_flood_time = lease.flood_time;
      }
      lease.pause = limit->pause;
      lease.peak_threshold = limit->peak_threshold;
      lease.is_foreign_override = false;
      lease.count = limit->count;
      lease.overlaps = limit->overlaps;
      record_own_count(key.link, lease);
      lease.max_offered_pps = std::max(lease.max_offered_pps, limit->get_peak_pps());
      lease.legitimate_loss = limit->legitimate_loss;
      if (lease.count) lease.count_time = lease.count->time;
    }
    const Action action = select_action(key, lease, limit, find_value(primary_keys, key));
    const bool has_new_limit = limit != nullptr && lease.is_held() && needs_update(lease, *limit);
    if (action == Action::kNone) {
      if (has_new_limit) update_keys_.push_back(key);
      continue;
    }
    OrderPlan& plan = plans[{key.link.asn, key.incident_id}];
    (action == Action::kOrder ? plan.limits : plan.withdrawals).push_back(key);
    plan.is_renewal &= action == Action::kOrder && lease.is_held() && !has_new_limit;
  }
  for (auto& [target, plan] : plans) {
    MemberState& member = members_[target.first];
    member.has_news |= member.has_order_in_flight;
    if (member.has_order_in_flight) continue;
    if (loop_.now() < member.next_order_time) continue;
    const bool is_renewal = plan.is_renewal;
    if (member.has_valid_nonce(loop_.now()) || member.has_refused_query) {
      send_order(target.first, target.second, std::move(plan), desired);
    } else if (!member.nonce.empty() && requester_.is_one_way()) {
      send_one_way_order(target.first, target.second, std::move(plan), desired);
    } else if (!member.nonce.empty()) {
      send_urgent_renewals(target.first, target.second, std::move(plan), desired);
    }
    if (!is_renewal && member.is_overloaded) request_nonce(target.first);
  }
  announce_settings_version();
  schedule_next_order();
}

// The answer to an order without limits has a nonce, and so has that of an order in flight.
void LeaseController::request_nonce(Asn asn) {
  MemberState& member = members_[asn];
  if (member.has_order_in_flight || loop_.now() < member.next_nonce_request_time) return;
  member.next_nonce_request_time = loop_.now() + kMaxRetryDelay;
  send_order(asn, incident_id_, {.is_renewal = false}, {});
}

// A member without a lease may get no query before a partitioned replica orders one.
void LeaseController::announce_settings_version() {
  if (kind_ != LeaseKind::kLimit || !may_lack_override_ || !settings_version_.has_quorum()) return;
  for (const Asn asn : overridden_members_) {
    MemberState& member = members_[asn];
    const bool is_due =
        member.announced_time_us != settings_version_.time_us() ||
        (lifted_links_.contains(asn) && loop_.now() >= member.next_lift_report_time);
    if (!is_due || member.has_order_in_flight || loop_.now() < member.next_announcement_time)
      continue;
    member.next_announcement_time = loop_.now() + kMaxRetryDelay;
    send_order(asn, incident_id_, {.is_renewal = false}, {});
  }
}

// Such a renewal needs only its own delivery, and not a count report's before it. A member of
// protocol revision 1 refuses it, but its answer has a nonce for the retry.
void LeaseController::send_urgent_renewals(Asn asn, const std::string& incident_id, OrderPlan plan,
                                           const DesiredLimits& desired) {
  std::erase_if(plan.limits, [&](const LeaseKey& key) {
    const TrackedLease& lease = leases_.at(key);
    return !lease.is_held() || lease.expiry_time > loop_.now() + kUrgentRenewalMargin;
  });
  if (plan.limits.empty()) return;
  plan.withdrawals.clear();
  plan.has_aged_nonce = true;
  send_order(asn, incident_id, std::move(plan), desired);
}

// Such an order can renew and withdraw leases, but create none. It is assumed to succeed.
void LeaseController::send_one_way_order(Asn asn, const std::string& incident_id, OrderPlan plan,
                                         const DesiredLimits& desired) {
  std::erase_if(plan.limits, [&](const LeaseKey& key) { return !leases_.at(key).is_held(); });
  if (plan.limits.empty() && plan.withdrawals.empty()) return;
  plan.has_aged_nonce = true;
  send_order(asn, incident_id, plan, desired);
  for (const LeaseKey& key : plan.limits) {
    TrackedLease& lease = leases_.at(key);
    if (!lease.confirmed_expiry_time) lease.confirmed_expiry_time = lease.expiry_time;
    lease.expiry_time = loop_.now() + kDefaultLeaseLifetime;
    lease.next_order_time = loop_.now() + kLeaseRenewalInterval / 2;
  }
}

LeaseKey LeaseController::select_primary_lease(const LimitKey& limit_key) {
  for (const auto is_selected : {&TrackedLease::is_held, &TrackedLease::is_declined}) {
    for (const auto& [key, lease] : lease_set_.find_link_leases(limit_key.link)) {
      if (key.rule == limit_key.rule && (lease.*is_selected)()) return key;
    }
  }
  LeaseKey key{limit_key.link, limit_key.rule, incident_id_};
  for (const auto& [vector, id] : legacy_vector_ids_) {
    if (contains({key.rule.destination, vector}, key.rule)) key.incident_id = id;
  }
  // The desired limit gives the time of its flood, and an operator's limit has none.
  if (!leases_.contains(key)) track_lease(key).flood_time -= kMaxRuleLifetime;
  return key;
}

LeaseController::Action LeaseController::select_action(const LeaseKey& key,
                                                       const TrackedLease& lease,
                                                       const DesiredLimit* limit,
                                                       const LeaseKey* primary_key) const {
  const TimePoint now = loop_.now();
  const bool is_primary = primary_key != nullptr && *primary_key == key;
  bool is_obsolete = limit == nullptr;
  if (is_obsolete && lease.is_foreign_override && may_lack_override_) return Action::kNone;
  if (primary_key != nullptr && !is_primary) {
    const TrackedLease& primary = leases_.at(*primary_key);
    is_obsolete = primary.is_in_force() || primary.is_refused_for(wire::REFUSAL_CAPACITY) ||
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

void LeaseController::add_limits(wire::IncidentFindings& findings) const {
  for (const auto& [key, lease] : leases_) {
    if (!lease.status && lease.requested.link().empty()) continue;
    wire::IncidentFindings::Lease& limit = *findings.add_limits();
    limit.set_asn(key.link.asn.value);
    limit.set_flood_age_ms(
        std::clamp<int64_t>(to_milliseconds(loop_.now() - lease.flood_time), 0, UINT32_MAX));
    if (lease.count) limit.set_matched_pps(lease.count->offered_pps);
    limit.set_passed_fraction(lease.get_passed_fraction());
    if (lease.legitimate_loss && lease.is_in_force()) {
      limit.set_legitimate_loss_fraction(*lease.legitimate_loss);
    }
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
