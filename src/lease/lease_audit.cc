#include "lease/lease_audit.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr size_t kMaxRecordCount = 32'768;
// Refusals cost a requester nothing, so it could otherwise fill the disk with them.
constexpr double kRefusalBurst = 200;
constexpr double kRefusalsPerSecond = 0.1;
// The log is never pruned. The burst fills an enforcer's lease table once.
constexpr int kGrantBurst = 20'000;
constexpr Duration kGrantInterval = 1s;
constexpr int kMergedIdsPerGrant = 4;  // They take about as many bytes as a record.
constexpr double kMinAuditedRateRatio = 4;

bool is_same_outcome(const wire::LeaseStatus& left, const wire::LeaseStatus& right) {
  return (has_rule(left.state()) && has_rule(right.state())) ||
         (left.state() == right.state() && left.refusal() == right.refusal());
}

bool has_new_rate(const wire::LeaseStatus& previous, const wire::LeaseStatus& status) {
  const double ratio = status.limit().rate_pps() / previous.limit().rate_pps();
  return has_rule(status.state()) && std::max(ratio, 1 / ratio) >= kMinAuditedRateRatio;
}

void count_lost_record(const char* cause) {
  get_counter("lease_audit_records_lost_total", "Lease audit records that were not stored",
              {{"cause", cause}})
      .Increment();
}

}  // namespace

LeaseAudit::LeaseAudit(const Clock& clock, EventLog& event_log)
    : clock_(clock), event_log_(event_log) {
  event_log_.subscribe([this](const wire::Event& event) { apply_event(event); });
}

void LeaseAudit::record_outcome(const wire::LeaseStatus& status,
                                std::span<const std::string> merged_incident_ids) {
  const wire::LeaseStatus* previous = find_status(status.lease_id());
  // A decision is recorded before the rule's removal, and so before its final count.
  const bool has_further_drops = previous != nullptr && !has_rule(status.state()) &&
                                 status.dropped_packet_count() > previous->dropped_packet_count();
  const bool is_renewal =
      previous != nullptr && is_same_outcome(*previous, status) && !has_further_drops;
  if (is_renewal && !has_new_rate(*previous, status)) return;
  const Result<Lease> lease = from_wire(status);
  if (!lease) return;

  wire::LeaseAction action = wire::LEASE_ACTION_ACCEPTED;
  const bool was_live = previous != nullptr && is_live(previous->state());
  if (!is_live(status.state())) {
    action = was_live || status.state() != wire::LEASE_STATE_REFUSED ? wire::LEASE_ACTION_ENDED
                                                                     : wire::LEASE_ACTION_REFUSED;
  } else if (!is_renewal) {
    TimePoint& refill_time =
        quota_refill_times_.try_emplace(lease->requester, clock_.now()).first->second;
    refill_time = std::max(refill_time, clock_.now()) +
                  kGrantInterval * (1 + std::ssize(merged_incident_ids) / kMergedIdsPerGrant);
  }
  if (is_renewal || (!was_live && !is_live(status.state()) && !has_further_drops)) {
    auto& budgets = is_renewal ? rate_change_budgets_ : refusal_budgets_;
    const auto budget = budgets.try_emplace(lease->requester, kRefusalBurst, clock_.now());
    if (!budget.first->second.take_token(kRefusalsPerSecond, clock_.now())) {
      if (log_throttle_.admit_record(clock_.now())) {
        spdlog::warn("not auditing all {} of {}: they exceed the rate limit",
                     is_renewal ? "rate changes" : "refusals", lease->requester);
      }
      return count_lost_record("rate_limit");
    }
  }
  spdlog::info("{} is {}{}{}", *lease, to_string(status.state()),
               status.detail().empty() ? "" : ": ", status.detail());

  wire::Event event;
  event.mutable_lease()->set_is_first_record(
      is_live(status.state()) && !was_live && status.first_grant_id() != 0 &&
      (previous == nullptr || previous->first_grant_id() != status.first_grant_id()));
  expect_record(status);
  const bool is_local_cause =
      action == wire::LEASE_ACTION_ENDED && status.state() != wire::LEASE_STATE_WITHDRAWN;
  event.set_actor(is_local_cause ? "enforcer" : to_string(lease->requester));
  event.mutable_lease()->set_action(action);
  *event.mutable_lease()->add_leases() = status;
  if (is_live(status.state()) && !is_renewal) {
    event.mutable_lease()->mutable_merged_incident_ids()->Assign(merged_incident_ids.begin(),
                                                                 merged_incident_ids.end());
  }
  event_log_.append_deferred(std::move(event), [](const Result<int>& copy_count) {
    if (copy_count) return;
    spdlog::error("cannot store a lease audit record yet: {}", copy_count.error().message);
    if (copy_count.error().code == ErrorCode::kBusy) count_lost_record("storage");
  });
}

// Suppresses duplicates until the event, whose version is higher, comes from the log.
void LeaseAudit::expect_record(const wire::LeaseStatus& status) {
  store_record(record_order_.empty() ? Version{} : record_order_.rbegin()->first, status,
               to_unix_ms(clock_.wall_now()));
}

bool LeaseAudit::is_over_grant_quota(Asn requester) const {
  const auto entry = quota_refill_times_.find(requester);
  return entry != quota_refill_times_.end() &&
         entry->second >= clock_.now() + kGrantBurst * kGrantInterval;
}

void LeaseAudit::apply_event(const wire::Event& event) {
  if (!event.has_lease() || event.lease().action() == wire::LEASE_ACTION_APPROVED) return;
  // The copy of a decision must not replace the records that followed the decision.
  const uint64_t time = event.has_original_unix_ms() ? event.decision_time() : event.logical_time();
  for (const wire::LeaseStatus& status : event.lease().leases()) {
    store_record({time, event.writer_id()}, status, event.unix_ms());
  }
}

void LeaseAudit::set_indexed(const Record& record, bool is_indexed) {
  const wire::LeaseStatus& status = record.status;
  const std::string& id = status.lease_id();
  const auto update_index = [&](auto& index, const auto& element) {
    is_indexed ? void(index.insert(element)) : void(index.erase(element));
  };
  update_index(record_order_, std::pair(record.version, id));
  if (is_live(status.state())) return update_index(live_lease_ids_, id);
  if (status.state() == wire::LEASE_STATE_REVOKED)
    update_index(revoked_leases_, std::pair(status.incident_id(), id));
  if (status.dropped_packet_count() > 0)
    update_index(counted_ends_, std::pair(status.incident_id(), id));
  const auto prefix = from_wire(get_owned_prefix(status.limit().filter()));
  if (prefix && status.state() == wire::LEASE_STATE_EXPIRED)
    is_indexed ? expired_lease_ids_.insert(*prefix, id) : expired_lease_ids_.erase(*prefix, id);
}

void LeaseAudit::store_record(Version version, const wire::LeaseStatus& status, int64_t unix_ms) {
  const auto [entry, is_new] = records_.try_emplace(status.lease_id());
  Record& record = entry->second;
  if (version < record.version) return;
  if (!is_new) set_indexed(record, false);
  record = {version, status, unix_ms};
  set_indexed(record, true);
  if (records_.size() > kMaxRecordCount)
    set_indexed(records_.extract(record_order_.begin()->second).mapped(), false);
}

const wire::LeaseStatus* LeaseAudit::find_status(const std::string& lease_id) const {
  const auto record = records_.find(lease_id);
  return record == records_.end() ? nullptr : &record->second.status;
}

bool LeaseAudit::was_recently_live(const std::string& lease_id) const {
  const auto record = records_.find(lease_id);
  if (record == records_.end()) return false;
  const wire::LeaseState state = record->second.status.state();
  return is_live(state) ||
         (state == wire::LEASE_STATE_EXPIRED &&
          record->second.unix_ms >= to_unix_ms(clock_.wall_now() - kMaxRuleLifetime));
}

std::vector<wire::LeaseStatus> LeaseAudit::list_live_leases() const {
  std::vector<wire::LeaseStatus> leases;
  leases.reserve(live_lease_ids_.size());
  for (const std::string& lease_id : live_lease_ids_) leases.push_back(*find_status(lease_id));
  return leases;
}

std::vector<wire::LeaseStatus> LeaseAudit::list_recently_ended_leases(
    wire::LeaseState state) const {
  const int64_t min_unix_ms = to_unix_ms(clock_.wall_now() - kMaxRuleLifetime);
  std::vector<wire::LeaseStatus> leases;
  for (const auto& [lease_id, record] : records_) {
    if (record.status.state() == state && record.unix_ms >= min_unix_ms) {
      leases.push_back(record.status);
    }
  }
  return leases;
}

std::vector<wire::LeaseStatus> LeaseAudit::list_incident_records(
    const std::set<std::pair<std::string, std::string>>& index, Asn requester,
    const std::string& incident_id) const {
  std::vector<wire::LeaseStatus> leases;
  for (auto next = index.lower_bound({incident_id, ""});
       next != index.end() && next->first == incident_id; ++next) {
    const wire::LeaseStatus& status = records_.at(next->second).status;
    if (status.requester_asn() == requester.value) leases.push_back(status);
  }
  return leases;
}

std::vector<wire::LeaseStatus> LeaseAudit::list_revoked_leases(
    Asn requester, const std::string& incident_id) const {
  return list_incident_records(revoked_leases_, requester, incident_id);
}

std::vector<wire::LeaseStatus> LeaseAudit::list_counted_ends(Asn requester,
                                                             const std::string& incident_id) const {
  return list_incident_records(counted_ends_, requester, incident_id);
}

std::vector<wire::LeaseStatus> LeaseAudit::list_expired_leases(Asn requester,
                                                               const Prefix& watched) const {
  const int64_t min_unix_ms = to_unix_ms(clock_.wall_now() - kRetentionWindow);
  std::multimap<int64_t, const wire::LeaseStatus*> statuses;
  for (const std::string& lease_id : expired_lease_ids_.find_overlapping(watched)) {
    const Record& record = records_.at(lease_id);
    if (record.unix_ms >= min_unix_ms && record.status.requester_asn() == requester.value &&
        watched.contains(*from_wire(get_owned_prefix(record.status.limit().filter())))) {
      statuses.emplace(record.unix_ms, &record.status);
    }
  }
  std::vector<wire::LeaseStatus> leases;
  for (const wire::LeaseStatus* status : statuses | std::views::values) leases.push_back(*status);
  return leases;
}

std::vector<wire::LeaseStatus> LeaseAudit::list_ended_leases(size_t max_count) const {
  std::vector<wire::LeaseStatus> leases;
  for (auto entry = record_order_.rbegin();
       entry != record_order_.rend() && leases.size() < max_count; ++entry) {
    const wire::LeaseStatus& status = records_.at(entry->second).status;
    if (!is_live(status.state())) leases.push_back(status);
  }
  return leases;
}

}  // namespace bifrost
