#include "incident/identifier_verifier.h"

#include "common/fault_counter.h"
#include "common/protocol_limits.h"
#include "incident/findings/lease_lists.h"

namespace bifrost {
namespace {

// A close normally reaches this replica before its order reaches the members.
constexpr Duration kCloseReplicationTimeout = 3s;

}  // namespace

std::vector<std::string> IdentifierVerifier::find_closed_ids() {
  if (log_.get_state() != HistoryState::kCurrent) stale_time_ = clock_.wall_now();
  auto previous_times = std::exchange(rejection_times_, {});
  std::erase_if(grant_times_,
                [&](const auto& element) { return !catalog_.find_target(element.first); });
  std::vector<std::string> ids;
  for (const IncidentRecord* record : catalog_.get_open_records()) {
    if (!is_closed_at_members(*record)) continue;
    const auto rejection = previous_times.try_emplace(record->id, clock_.now()).first;
    if (clock_.now() - rejection->second < kCloseReplicationTimeout) {
      rejection_times_.insert(*rejection);
      continue;
    }
    static FaultCounter counter("incident_closes_from_enforcers_total",
                                "Closes that this replica learned from a member's enforcer.");
    counter.record(clock_, "incident {}: an enforcer has recorded its close", record->id);
    ids.push_back(record->id);
  }
  return ids;
}

std::vector<const IncidentRecord*> IdentifierVerifier::find_open_incidents(
    bool are_enforcers_connected) const {
  std::vector<const IncidentRecord*> primaries = catalog_.get_open_primaries();
  std::erase_if(primaries, [&](const IncidentRecord* primary) {
    if (catalog_.is_verified(*primary)) return true;
    bool has_lease = false;
    bool has_unconfirmed_order = false;
    for (const IncidentRecord* target : catalog_.get_targets(*primary)) {
      const IncidentReplica* replica = find_driving_replica(*target);
      if (replica == nullptr || !replica->has_completed_round()) return true;
      for (const auto* limit : list_all_leases(replica->get_reported_findings())) {
        const wire::LeaseState state = limit->status().state();
        has_lease |= limit->status().expires_in_ms() > 0 &&
                     catalog_.find_primary(limit->status().incident_id()) == primary;
        has_unconfirmed_order |=
            state == wire::LEASE_STATE_PENDING || state == wire::LEASE_STATE_WITHDRAWN;
      }
    }
    return !has_lease && (has_unconfirmed_order || !are_enforcers_connected);
  });
  return primaries;
}

const IncidentReplica* IdentifierVerifier::find_driving_replica(
    const IncidentRecord& record) const {
  const IncidentRecord* target = catalog_.find_target(record.id);
  const IncidentReplica* replica = target ? supervisor_.find_replica(target->id) : nullptr;
  return replica != nullptr && replica->get_driver() != nullptr ? replica : nullptr;
}

// Another member may lie, so it is believed only if this replica can have missed a close, and no
// member holds a lease of the incident.
bool IdentifierVerifier::is_closed_at_members(const IncidentRecord& record) {
  const IncidentReplica* replica = find_driving_replica(record);
  if (replica == nullptr) return false;
  const bool is_current = log_.get_state() == HistoryState::kCurrent;
  const bool may_lack_close = !is_current || record.opened_at <= stale_time_;
  // Until the history is current, the duplicate's close or a later alert may still arrive.
  const bool may_lack_duplicate =
      is_current && (replica->has_unshared_opening() || record.is_refused);
  bool is_closed = false;
  bool has_lease = false;
  for (const auto* limit : list_all_leases(replica->get_reported_findings())) {
    const wire::LeaseStatus& status = limit->status();
    if (status.incident_id() != record.id) continue;
    if (status.expires_in_ms() > 0) {
      has_lease = true;
      TimePoint& time = grant_times_.try_emplace(record.id, TimePoint::min()).first->second;
      time = std::max(
          time, replica->get_report_time() + 1ms * status.expires_in_ms() - kDefaultLeaseLifetime);
    }
    is_closed |= (may_lack_close && status.cause() == wire::CAUSE_INCIDENT_CLOSED) ||
                 (may_lack_duplicate && status.cause() == wire::CAUSE_DUPLICATE_CLOSED);
  }
  return is_closed && !has_lease;
}

bool IdentifierVerifier::may_follow_close(const TargetEntry& alert,
                                          const IncidentRecord& record) const {
  const WallTime time = from_unix_ms(alert.value.alert().unix_ms());
  const auto grant = grant_times_.find(record.id);
  return catalog_.find_record(alert.value.alert().incident_id()) == nullptr &&
         time >= start_time_ &&
         (grant == grant_times_.end() ||
          clock_.now() - (clock_.wall_now() - time) + kCloseReplicationTimeout >= grant->second);
}

}  // namespace bifrost
