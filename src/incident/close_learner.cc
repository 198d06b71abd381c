#include "incident/close_learner.h"

#include <ranges>

#include "common/fault_counter.h"
#include "common/protocol_limits.h"

namespace bifrost {
namespace {

// A close normally reaches the log before its order reaches the enforcers.
constexpr Duration kCloseReplicationTimeout = 3s;
// An incident without a flood would have closed itself by now.
constexpr Duration kMaxReopenedAlertAge = 15min;
// The details with which the enforcers of every release reject an order after a close.
constexpr std::string_view kClosedIncidentDetail = "the incident is closed";
constexpr std::string_view kClosedDuplicateDetail =
    "a duplicate of the incident was closed after its latest alert";

}  // namespace

std::vector<std::string> CloseLearner::find_missing_closes() {
  const bool is_current = log_.get_state() == HistoryState::kCurrent;
  if (!is_current) stale_time_ = clock_.wall_now();
  auto previous_times = std::exchange(discovery_times_, {});
  std::erase_if(open_times_, [&](const auto& element) {
    const IncidentRecord* record = catalog_.find_record(element.first);
    return record == nullptr || record->closure;
  });
  const bool are_enforcers_connected = enforcers_.are_connected();
  std::vector<std::string> ids;
  for (const IncidentRecord* record : catalog_.get_open_records()) {
    const bool is_closed_locally = enforcers_.is_closed(record->id);
    if (!is_closed_locally) update_open_times(*record, are_enforcers_connected);
    if (!is_closed_locally && !is_closed_at_members(*record)) continue;
    const auto discovery = previous_times.try_emplace(record->id, clock_.now()).first;
    if ((is_current || !is_closed_locally) &&
        clock_.now() - discovery->second < kCloseReplicationTimeout) {
      discovery_times_.insert(*discovery);
      continue;
    }
    static FaultCounter counter("incident_closes_from_enforcers_total",
                                "Closes that this replica learned from an enforcer's record.");
    counter.record(clock_, "incident {}: an enforcer has recorded its close", record->id);
    ids.push_back(record->id);
  }
  return ids;
}

std::vector<const IncidentRecord*> CloseLearner::find_open_incidents() const {
  const bool are_enforcers_connected = enforcers_.are_connected();
  std::vector<const IncidentRecord*> primaries = catalog_.get_open_primaries();
  std::erase_if(primaries, [&](const IncidentRecord* primary) {
    if (catalog_.is_verified(*primary) || enforcers_.is_closed(primary->id)) return true;
    bool has_lease = false;
    bool has_unconfirmed_order = false;
    for (const IncidentRecord* target : catalog_.get_targets(*primary)) {
      const IncidentReplica* replica = find_driving_replica(*target);
      if (replica == nullptr || !replica->has_completed_round()) return true;
      for (const wire::IncidentFindings::Lease& limit : replica->get_reported_findings().limits()) {
        const wire::LeaseState state = limit.status().state();
        has_lease |= limit.status().expires_in_ms() > 0 &&
                     catalog_.find_primary(limit.status().incident_id()) == primary;
        has_unconfirmed_order |=
            state == wire::LEASE_STATE_PENDING || state == wire::LEASE_STATE_WITHDRAWN;
      }
    }
    return !has_lease && (has_unconfirmed_order || !are_enforcers_connected);
  });
  return primaries;
}

const IncidentReplica* CloseLearner::find_driving_replica(const IncidentRecord& record) const {
  const IncidentRecord* target = catalog_.find_target(record.id);
  const IncidentReplica* replica = target ? supervisor_.find_replica(target->id) : nullptr;
  return replica != nullptr && replica->get_driver() != nullptr ? replica : nullptr;
}

void CloseLearner::update_open_times(const IncidentRecord& record, bool are_enforcers_connected) {
  OpenTimes& times = open_times_[record.id];
  if (are_enforcers_connected) times.at_enforcers = clock_.now();
  if (record.repeated_alerts.empty()) return;
  const IncidentReplica* replica = find_driving_replica(record);
  if (replica == nullptr) return;
  for (const wire::IncidentFindings::Lease& limit : replica->get_reported_findings().limits()) {
    if (limit.status().incident_id() != record.id || limit.status().expires_in_ms() == 0) continue;
    const TimePoint expiry_time = replica->get_report_time() + 1ms * limit.status().expires_in_ms();
    times.at_members = std::max(times.at_members, expiry_time - kDefaultLeaseLifetime);
  }
}

bool CloseLearner::is_recently_closed(const std::string& id, Duration max_age) const {
  const auto times = open_times_.find(id);
  return enforcers_.is_closed(id) && times != open_times_.end() &&
         times->second.at_enforcers > clock_.now() - max_age;
}

// Another member may lie, so it is believed only if this replica can have missed a close, and no
// member holds a lease of the incident.
bool CloseLearner::is_closed_at_members(const IncidentRecord& record) const {
  const IncidentReplica* replica = find_driving_replica(record);
  if (replica == nullptr) return false;
  const bool is_current = log_.get_state() == HistoryState::kCurrent;
  const bool may_lack_close = !is_current || record.opened_at <= stale_time_;
  // Until the history is current, the duplicate's close or a later alert may still arrive.
  const bool may_lack_duplicate =
      is_current && (replica->has_unshared_opening() || record.is_refused);
  bool is_closed = false;
  for (const wire::IncidentFindings::Lease& limit : replica->get_reported_findings().limits()) {
    const wire::LeaseStatus& status = limit.status();
    if (status.incident_id() != record.id) continue;
    if (status.expires_in_ms() > 0) return false;
    is_closed |= (may_lack_close && status.detail() == kClosedIncidentDetail) ||
                 (may_lack_duplicate && status.detail() == kClosedDuplicateDetail);
  }
  return is_closed;
}

// A recent alert beats the close unless the record was seen to be open after it.
uint64_t CloseLearner::find_superseded_alert_time_us(const IncidentRecord& record) const {
  const auto found = open_times_.find(record.id);
  const OpenTimes times = found == open_times_.end() ? OpenTimes{} : found->second;
  const TimePoint open_time = std::max(
      times.at_members, enforcers_.is_closed(record.id) ? times.at_enforcers : TimePoint::min());
  uint64_t time_us = 0;
  for (const auto& [order, repeat] : record.repeated_alerts | std::views::values) {
    const Duration age = clock_.wall_now() - repeat.time;
    if (repeat.time < start_time_ || age > kMaxReopenedAlertAge ||
        clock_.now() - age + kCloseReplicationTimeout < open_time ||
        enforcers_.has_close_after({repeat.alert.filter, clock_.now() - age})) {
      time_us = std::max(time_us, order.first);
    }
  }
  return time_us;
}

}  // namespace bifrost
