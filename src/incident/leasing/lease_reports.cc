// Records what members and other drivers report about a LeaseController's leases.
#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

#include "common/protocol_limits.h"
#include "common/text.h"
#include "incident/leasing/lease_controller.h"
#include "incident/leasing/order_timing.h"
#include "incident/leasing/reported_status.h"
#include "lease/lease.h"
#include "lease/lease_table.h"
#include "lease/limit_checks.h"
#include "packet/filter_algebra.h"
#include "trace/member_outcome.h"

namespace bifrost {
namespace {

// Another replica of the member may learn of an order's result this much later.
constexpr Duration kMaxReportLag = 1s;
// If an unknown duplicate's lease ends early, another replica has probably closed that duplicate.
// The close gets this long to arrive before the limit is ordered again.
constexpr Duration kCloseArrivalDelay = 3s;
// After a longer gap in the counts, a driver dates the flood by inference, as the present.
constexpr Duration kMaxCountedFloodAge = 25s;
constexpr size_t kMaxLeasesPerMember = 1024;
// Each other replica, and each lost disk, can leave one duplicate that this replica lacks.
constexpr size_t kMaxAdoptedIdsPerMember = 8;

LeaseKind get_lease_kind(const wire::Limit& limit) {
  if (limit.placement() == wire::PLACEMENT_REDIRECT) return LeaseKind::kRedirect;
  return limit.filter().has_source() ? LeaseKind::kSourceLimit : LeaseKind::kLimit;
}

}  // namespace

// A member can invent leases and ids, so each has its own bounds.
bool LeaseController::has_room_for(const LeaseKey& key) const {
  size_t lease_count = 0;
  std::set<std::string_view> adopted_ids{key.incident_id};
  for (const LeaseKey& other : lease_set_.find_member_leases(key.link.asn) | std::views::keys) {
    ++lease_count;
    if (!is_own_id(other.incident_id)) adopted_ids.insert(other.incident_id);
  }
  return lease_count < kMaxLeasesPerMember &&
         (is_own_id(key.incident_id) || adopted_ids.size() <= kMaxAdoptedIdsPerMember);
}

std::optional<LeaseKey> LeaseController::parse_key(Asn asn, const wire::LeaseStatus& status) const {
  const wire::Limit& limit = status.limit();
  if (get_lease_kind(limit) != kind_) return std::nullopt;
  const auto rule = from_wire(limit.filter());
  if (!rule || !validate_name(limit.link()) || !validate_name(status.incident_id()) ||
      !wire::Direction_IsValid(limit.direction())) {
    return std::nullopt;
  }
  LeaseKey key{{asn, LinkId{limit.link()}, limit.direction()}, *rule, status.incident_id()};
  return owns_lease(key) ? std::optional(std::move(key)) : std::nullopt;
}

void LeaseController::record_status(const LeaseKey& key, const wire::LeaseStatus& status,
                                    TimePoint time) {
  const double rate_pps = status.limit().rate_pps();
  const wire::ClassRates& classes = status.limit().classes();
  const auto is_rate = [](double pps) { return std::isfinite(pps) && pps >= 0; };
  if (!wire::LeaseState_IsValid(status.state()) || !is_rate(rate_pps) ||
      !is_rate(classes.verified_pps()) || !is_rate(classes.retransmitted_pps())) {
    return;
  }
  const bool is_new = !leases_.contains(key);
  if (is_new && !has_room_for(key)) return;
  if (status.revocation_id() != 0) {
    uint64_t& revocation_id = members_[key.link.asn].revocation_id;
    revocation_id = std::max(revocation_id, status.revocation_id());
  }
  TrackedLease& lease = track_lease(key);
  if (is_new && status.limit().lacks_flood()) {
    lease.flood_time -= kMaxRuleLifetime;
    lease.is_foreign_override = true;
  }
  const bool was_held = lease.is_held();
  const bool was_in_force = lease.is_in_force();
  if (!lease.status || lease.status->state() != status.state()) {
    spdlog::info(
        "incident {}: {} at {} link {} is {}{}", incident_id_,
        kind_ != LeaseKind::kRedirect ? fmt::format("limit of {:.0f} pps", rate_pps) : "redirect",
        key.link.asn, key.link.id, to_string(status.state()),
        status.detail().empty() ? "" : ": " + quote_text(status.detail()));
  }
  const bool is_lowered =
      was_in_force && kMinRateChangeFactor * rate_pps < lease.status->limit().rate_pps();
  const auto get_rates = [](const wire::Limit& limit) {
    return std::array{limit.rate_pps(), limit.classes().verified_pps(),
                      limit.classes().retransmitted_pps()};
  };
  const bool has_new_rate =
      was_held && get_rates(status.limit()) != get_rates(lease.status->limit());
  lease.status = bound_lease_status(status, key.rule);
  if (lease.is_in_force() != was_in_force || is_lowered) lease.state_time = loop_.now();
  const TimePoint assumed_expiry_time = lease.expiry_time;
  lease.confirmed_expiry_time.reset();
  lease.expiry_time = time + std::min<Duration>(std::chrono::milliseconds(status.expires_in_ms()),
                                                kMaxRuleLifetime);
  if (!lease.is_held()) return;
  // Another driver has ordered the lease, or changed one of its rates.
  if ((!was_held || has_new_rate) && lease.last_order_time < time)
    lease.requested = lease.status->limit();
  const TimePoint renewal_time =
      lease.expiry_time - (kDefaultLeaseLifetime - kLeaseRenewalInterval);
  if (is_shared_with_host(key)) {
    // Renews only if that driver does not, as with a smaller aggregate's lease.
    lease.next_order_time = std::max(lease.expiry_time - kDefaultLeaseLifetime / 2,
                                     lease.last_order_time + kMaxRetryDelay);
    lease.requested = lease.status->limit();
  } else if (!was_held) {
    lease.next_order_time = renewal_time;
  } else if (lease.expiry_time < assumed_expiry_time - kOrderTimeout) {
    // An inherited expiry is too late by the time that the report waited at a paused replica.
    lease.next_order_time = std::min(lease.next_order_time, renewal_time);
  }
}

void LeaseController::record_report(Asn asn, const wire::EnforcementReport& report,
                                    TimePoint query_time) {
  MemberState& member = members_[asn];
  if (member.nonce_time > query_time) return;
  member.store_nonce(report.nonce(), loop_.now());
  member.nonce_time = query_time;
  member.order_nonce_time.reset();
  member.has_refused_query = member.is_overloaded = false;
  member.reads_further_orders = report.reads_further_orders();
  lease_set_.set_report(asn, bound_enforcement_report(report));
  // The nonce may come from an enforcer that has returned. Such reports have a backoff of their
  // own.
  if (kind_ == LeaseKind::kSourceLimit && !report.nonce().empty()) {
    for (auto& [key, lease] : lease_set_.find_member_leases(asn)) {
      if (!lease.status || lease.is_refused_for(wire::REFUSAL_UNAVAILABLE) ||
          lease.is_refused_for(wire::REFUSAL_STALE_NONCE))
        lease.next_order_time = std::min(lease.next_order_time, loop_.now());
    }
  }
  LeaseSet::ExpiredLeases& expired = lease_set_.get_expired_leases();
  std::erase_if(expired, [&](const auto& element) { return element.first.asn == asn; });
  for (const auto& status : report.expired_leases() | std::views::take(kMaxLeasesPerMember)) {
    if (const auto key = parse_key(asn, status))
      expired[key->link] = bound_lease_status(status, key->rule);
  }
  const bool may_be_outdated =
      member.has_order_in_flight || member.last_answer_time > query_time - kMaxReportLag;

  std::set<LeaseKey> reported_keys;
  for (const wire::LeaseStatus& status : report.leases()) {
    const auto key = parse_key(asn, status);
    if (!key) continue;
    if (const auto known = leases_.find(*key); known != leases_.end() && known->second.status) {
      // An outdated report cannot have a higher count, and retried orders may outdate every report.
      if (known->second.status->dropped_packet_count() < status.dropped_packet_count() &&
          std::exchange(known->second.reported_drop_count, status.dropped_packet_count()) !=
              status.dropped_packet_count()) {
        known->second.drop_time = query_time;
      }
      if (may_be_outdated) continue;
    }
    reported_keys.insert(*key);
    record_status(*key, status, query_time);
  }
  // Without a nonce, the responder had no enforcer to ask.
  if (may_be_outdated || report.nonce().empty()) return;
  for (auto& [key, lease] : lease_set_.find_member_leases(asn)) {
    if (!lease.is_held() || reported_keys.contains(key)) continue;
    if (!is_own_id(key.incident_id) && lease.expiry_time > loop_.now()) {
      member.next_order_time = loop_.now() + kCloseArrivalDelay;
    }
    lease.expiry_time = query_time;
  }
}

void LeaseController::record_failures(std::span<const UnreachedMember> unreached) {
  for (const UnreachedMember& member : unreached) {
    if (!member.failure) continue;
    if (member.failure->reason == wire::FAILURE_REASON_REFUSED) record_query_refusal(member.asn);
    if (shows_overload(*member.failure)) record_overload(member.asn);
  }
}

void LeaseController::record_query_refusal(Asn asn) {
  for (auto& [key, lease] : lease_set_.find_member_leases(asn)) {
    if (!lease.is_held()) continue;
    members_[asn].has_refused_query = true;
    lease.next_order_time = std::min(lease.next_order_time, lease.last_order_time + kMaxRetryDelay);
  }
}

void LeaseController::inherit_lease(const wire::IncidentFindings::Lease& lease,
                                    TimePoint report_time) {
  const auto key = parse_key(Asn{lease.asn()}, lease.status());
  if (!key) return;
  // The member's own report is newer.
  const bool has_member_report = !members_[key->link.asn].nonce.empty();
  const bool is_new = !leases_.contains(*key) && !has_member_report;
  if (is_new) record_status(*key, lease.status(), report_time);
  const auto known = leases_.find(*key);
  // A pulse may have passed since the report, so only a recent one continues the hold time.
  if (known == leases_.end() || report_time <= loop_.now() - kEvidenceWindow) return;
  TrackedLease& tracked = known->second;
  // The reporter may have inferred a later time, which this driver's own counts would show.
  const TimePoint flood_time = report_time - 1ms * lease.flood_age_ms();
  if (is_new || (tracked.flood_time == tracked.assumed_flood_time &&
                 (flood_time < tracked.flood_time || !has_member_report))) {
    tracked.flood_time = tracked.assumed_flood_time = flood_time;
  }
  // The reporter's last count showed the flood, so the time since then is a gap and not a pause.
  if (is_new && 1ms * lease.flood_age_ms() <= kMaxCountedFloodAge &&
      (!lease.has_matched_pps() || lease.matched_pps() > tracked.get_total_pps())) {
    tracked.count_time = std::min(tracked.count_time, tracked.flood_time + kEvidenceWindow);
  }
}

MemberNonces LeaseController::list_nonces() const {
  MemberNonces nonces;
  for (const auto& [asn, member] : members_) {
    if (member.nonce.empty() || lease_set_.find_member_leases(asn).empty()) continue;
    wire::MemberNonce& message = *nonces.Add();
    message.set_asn(asn.value);
    message.set_nonce(member.nonce);
    message.set_age_ms(to_milliseconds(loop_.now() - member.nonce_arrival_time));
  }
  return nonces;
}

void LeaseController::inherit_nonces(const MemberNonces& nonces, TimePoint arrival_time) {
  for (const wire::MemberNonce& message : nonces) {
    members_[Asn{message.asn()}].store_nonce(message.nonce(),
                                             arrival_time - 1ms * message.age_ms());
  }
}

}  // namespace bifrost
