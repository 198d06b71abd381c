#include "lease/lease_auditor.h"

#include "common/metrics.h"
#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr Duration kLostLeaseAuditInterval = 5s;
// Leaves an answered grant's record to the replica that received the order.
constexpr Duration kUnansweredGrantAuditDelay = 1s;

}  // namespace

LeaseAuditor::LeaseAuditor(EventLoop& loop, const EventLog& event_log, LeaseAudit& audit,
                           EnforcerPool& enforcers)
    : loop_(loop),
      event_log_(event_log),
      audit_(audit),
      enforcers_(enforcers),
      audit_timer_(loop.schedule(kLostLeaseAuditInterval, [this] { audit_lost_leases(); })) {}

void LeaseAuditor::handle_lease_change(const wire::LeaseStatus& status, bool is_auditor) {
  if (is_live(status.state())) {
    if (!is_auditor) return;
    audit_rule_change(status);
    return expect_grant_record(status);
  }
  // At another enforcer, after a move.
  const auto remaining = enforcers_.find_live_lease(status.lease_id());
  if (!is_auditor) {
    if (!remaining) unaudited_ends_[status.lease_id()] = status;
    return;
  }
  audit_lease_end(status);
  if (remaining && status.state() != wire::LEASE_STATE_REVOKED &&
      status.state() != wire::LEASE_STATE_WITHDRAWN) {
    audit_.record_outcome(*remaining);
  }
}

void LeaseAuditor::record_outcome(const wire::LeaseStatus& status,
                                  const std::vector<std::string>& merged_ids) {
  get_counter("ordered_limits_total", "Limits that other members ordered or renewed here",
              {{"state", to_string(status.state())}, {"refusal", to_string(status.refusal())}})
      .Increment();
  const bool is_transient = status.refusal() == wire::REFUSAL_STALE_NONCE ||
                            status.refusal() == wire::REFUSAL_UNAVAILABLE ||
                            status.refusal() == wire::REFUSAL_BUSY;
  const bool is_refused_renewal =
      status.state() == wire::LEASE_STATE_REFUSED && enforcers_.find_live_lease(status.lease_id());
  if (!is_transient && !is_refused_renewal) audit_.record_outcome(status, merged_ids);
}

// The enforcer reports it with the lease's end, which may precede an inspection.
void LeaseAuditor::add_final_drop_count(wire::LeaseStatus& status) const {
  const auto end = unaudited_ends_.find(status.lease_id());
  const wire::LeaseStatus* latest =
      end != unaudited_ends_.end() ? &end->second : audit_.find_status(status.lease_id());
  if (latest != nullptr && latest->dropped_packet_count() > status.dropped_packet_count()) {
    status.set_dropped_packet_count(latest->dropped_packet_count());
  }
  enforcers_.add_final_drop_count(status);
}

// A decision or a reload gives a live lease its rule, or removes it, without an order.
void LeaseAuditor::audit_rule_change(const wire::LeaseStatus& status) {
  const wire::LeaseStatus* recorded = audit_.find_status(status.lease_id());
  if (recorded == nullptr || !is_live(recorded->state())) return;
  if (has_rule(status.state()) != has_rule(recorded->state()) ||
      (!has_rule(status.state()) && status.has_dropped_packet_count())) {
    audit_.record_outcome(status);
  }
}

// A replica that was disconnected from the enforcer takes every missing lease for expired.
void LeaseAuditor::audit_lease_end(wire::LeaseStatus status) {
  if (const auto grant = unrecorded_grants_.extract(status.lease_id())) {
    audit_grant_before_end(grant.mapped().status);
  }
  const wire::LeaseStatus* recorded = audit_.find_status(status.lease_id());
  const Result<Lease> lease = from_wire(status);
  if (lease && status.state() == wire::LEASE_STATE_EXPIRED) {
    if (recorded != nullptr && !is_live(recorded->state())) {
      if (const auto end = find_undercounted_end(lease->id)) audit_.record_outcome(*end);
      return;
    }
    if (const auto decided = get_final_status(*lease, enforcers_.get_verdict(*lease))) {
      status.set_state(decided->state());
      status.set_detail(decided->detail());
    }
  }
  enforcers_.add_final_drop_count(status);
  audit_.record_outcome(status);
}

// An order can create a lease again before the end of the previous one with its id is recorded.
void LeaseAuditor::audit_previous_lease_end(const Lease& lease, uint64_t drop_count) {
  if (!has_grant_record(lease.id)) return;
  const auto end = unaudited_ends_.extract(lease.id);
  if (end && !enforcers_.get_link_enforcer(lease.match.link).is_auditor) {
    return audit_.expect_record(end.mapped());
  }
  wire::LeaseStatus status = end ? end.mapped() : make_lost_status(*audit_.find_status(lease.id));
  // The new rule may continue the count, which only the identifier shows.
  if (status.drop_counter_id() != 0 && drop_count > status.dropped_packet_count()) {
    status.set_dropped_packet_count(drop_count);
  }
  audit_.record_outcome(status);
}

// A log that may be stale lacks the records of the other replica's answered grants.
bool LeaseAuditor::may_audit_grants() const {
  const HistoryState state = event_log_.get_state();
  return state == HistoryState::kCurrent ||
         (state == HistoryState::kPossiblyStale && unanswered_grant_time_ &&
          loop_.now() < *unanswered_grant_time_ + kMaxRuleLifetime);
}

bool LeaseAuditor::has_grant_record(const std::string& lease_id) const {
  const wire::LeaseStatus* recorded = audit_.find_status(lease_id);
  return recorded != nullptr && is_live(recorded->state());
}

// A grant can take effect after its command's timeout, or after its connection has closed.
void LeaseAuditor::expect_grant_record(const wire::LeaseStatus& status) {
  const std::string& id = status.lease_id();
  if (has_grant_record(id) || unrecorded_grants_.contains(id)) return;
  unrecorded_grants_[id] = {
      status, loop_.schedule(kUnansweredGrantAuditDelay, [this, id] { audit_grant(id); })};
}

void LeaseAuditor::audit_grant(const std::string& lease_id) {
  const auto grant = unrecorded_grants_.extract(lease_id);
  const auto status = enforcers_.find_live_lease(lease_id);
  if (!status || has_grant_record(lease_id) || !may_audit_grants()) return;
  // The enforcer may not have applied a recorded revocation or close yet.
  const Result<Lease> lease = from_wire(*status);
  if (!lease || get_final_status(*lease, enforcers_.get_verdict(*lease))) return;
  // A disconnected enforcer may have ended the lease.
  if (enforcers_.get_link_enforcer(lease->match.link).is_connected) audit_.record_outcome(*status);
}

void LeaseAuditor::audit_grant_before_end(const wire::LeaseStatus& status) {
  if (audit_.find_status(status.lease_id()) == nullptr && may_audit_grants()) {
    audit_.record_outcome(status);
  }
}

// The auditor or the state of its log may have changed since the enforcer reported a lease.
void LeaseAuditor::audit_unanswered_grants() {
  const std::vector<EnforcerView> enforcers = enforcers_.list_enforcers();
  if (enforcers.empty() || !enforcers.front().is_auditor) return;
  const auto lacks_record = [this](const Lease& lease, wire::LeaseState state) {
    return is_live(state) && audit_.find_status(lease.id) == nullptr;
  };
  for (const wire::LeaseStatus& status : enforcers_.list_leases(lacks_record)) {
    expect_grant_record(status);
  }
}

// Returns the record of an end that lacks its final count, with that count.
std::optional<wire::LeaseStatus> LeaseAuditor::find_undercounted_end(
    const std::string& lease_id) const {
  const wire::LeaseStatus* recorded = audit_.find_status(lease_id);
  if (recorded == nullptr) return std::nullopt;
  // That is a later order's refusal, and not the lease's end.
  if (recorded->state() == wire::LEASE_STATE_REFUSED && !recorded->has_dropped_packet_count()) {
    return std::nullopt;
  }
  wire::LeaseStatus status = *recorded;
  enforcers_.add_final_drop_count(status);
  if (status.dropped_packet_count() == recorded->dropped_packet_count()) return std::nullopt;
  return status;
}

std::vector<wire::LeaseStatus> LeaseAuditor::list_undercounted_ends() const {
  std::vector<wire::LeaseStatus> ends;
  for (const std::string& lease_id : enforcers_.list_lease_ids_with_final_count()) {
    if (auto end = find_undercounted_end(lease_id)) ends.push_back(std::move(*end));
  }
  return ends;
}

// A lease can end while no manager is connected to its enforcer, or the auditor is about to fail.
void LeaseAuditor::audit_lost_leases() {
  audit_timer_ = loop_.schedule(kLostLeaseAuditInterval, [this] { audit_lost_leases(); });
  audit_unanswered_grants();
  std::vector<wire::LeaseStatus> leases = audit_.list_live_leases();
  std::erase_if(leases, [this](const wire::LeaseStatus& status) {
    return enforcers_.find_live_lease(status.lease_id()).has_value();
  });
  std::erase_if(unaudited_ends_, [this](const auto& entry) {
    const wire::LeaseStatus* recorded = audit_.find_status(entry.first);
    return recorded == nullptr || !is_live(recorded->state()) ||
           enforcers_.find_live_lease(entry.first);
  });
  if (event_log_.get_state() == HistoryState::kCatchingUp) return;
  if (leases.empty() && list_undercounted_ends().empty()) return;
  enforcers_.refresh_leases([this, leases](const Result<>& result) {
    const std::vector<EnforcerView> enforcers = enforcers_.list_enforcers();
    if (!result || enforcers.empty() || !enforcers.front().is_auditor) return;
    for (const wire::LeaseStatus& status : leases) {
      const wire::LeaseStatus* latest = audit_.find_status(status.lease_id());
      if (latest == nullptr || !is_live(latest->state())) continue;
      if (enforcers_.find_live_lease(status.lease_id())) continue;
      const auto end = unaudited_ends_.extract(status.lease_id());
      audit_lease_end(end ? end.mapped() : make_lost_status(*latest));
    }
    for (const wire::LeaseStatus& status : list_undercounted_ends()) audit_.record_outcome(status);
  });
}

}  // namespace bifrost
