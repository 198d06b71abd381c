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
  event_log_.append_with_retry(std::move(event), [](const Result<int>& copy_count) {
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

void LeaseAudit::store_record(Version version, const wire::LeaseStatus& status, int64_t unix_ms) {
  Record& record = records_[status.lease_id()];
  if (version < record.version) return;
  record_order_.erase({record.version, status.lease_id()});
  expired_leases_.erase({record.unix_ms, status.lease_id()});
  record = {version, status, unix_ms};
  if (status.state() == wire::LEASE_STATE_EXPIRED)
    expired_leases_.emplace(unix_ms, status.lease_id());
  live_lease_ids_.erase(status.lease_id());
  if (is_live(status.state())) live_lease_ids_.insert(status.lease_id());
  revoked_lease_ids_.erase(status.lease_id());
  if (status.state() == wire::LEASE_STATE_REVOKED) revoked_lease_ids_.insert(status.lease_id());
  counted_ends_.erase({status.incident_id(), status.lease_id()});
  if (!is_live(status.state()) && status.dropped_packet_count() > 0) {
    counted_ends_.emplace(status.incident_id(), status.lease_id());
  }
  record_order_.emplace(version, status.lease_id());
  if (records_.size() > kMaxRecordCount) {
    const auto oldest = records_.extract(record_order_.begin()->second);
    counted_ends_.erase({oldest.mapped().status.incident_id(), oldest.key()});
    expired_leases_.erase({oldest.mapped().unix_ms, oldest.key()});
    live_lease_ids_.erase(record_order_.begin()->second);
    revoked_lease_ids_.erase(record_order_.begin()->second);
    record_order_.erase(record_order_.begin());
  }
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

std::vector<wire::LeaseStatus> LeaseAudit::list_revoked_leases(
    Asn requester, const std::string& incident_id) const {
  std::vector<wire::LeaseStatus> leases;
  for (const std::string& lease_id : revoked_lease_ids_) {
    const wire::LeaseStatus& status = *find_status(lease_id);
    if (status.requester_asn() == requester.value && status.incident_id() == incident_id) {
      leases.push_back(status);
    }
  }
  return leases;
}

std::vector<wire::LeaseStatus> LeaseAudit::list_counted_ends(Asn requester,
                                                             const std::string& incident_id) const {
  std::vector<wire::LeaseStatus> leases;
  for (auto end = counted_ends_.lower_bound({incident_id, ""});
       end != counted_ends_.end() && end->first == incident_id; ++end) {
    const wire::LeaseStatus* status = find_status(end->second);
    if (status != nullptr && status->requester_asn() == requester.value) leases.push_back(*status);
  }
  return leases;
}

std::vector<wire::LeaseStatus> LeaseAudit::list_expired_leases(Asn requester,
                                                               const Prefix& watched) const {
  const auto first =
      expired_leases_.lower_bound({to_unix_ms(clock_.wall_now() - kRetentionWindow), ""});
  std::vector<wire::LeaseStatus> leases;
  for (const auto& [unix_ms, lease_id] : std::ranges::subrange(first, expired_leases_.end())) {
    const wire::LeaseStatus& status = *find_status(lease_id);
    if (status.requester_asn() != requester.value) continue;
    const auto destination = from_wire(get_owned_prefix(status.limit().filter()));
    if (destination && watched.contains(*destination)) leases.push_back(status);
  }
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
