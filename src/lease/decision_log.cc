#include "lease/decision_log.h"

#include "common/fault_counter.h"
#include "common/protocol_limits.h"

namespace bifrost {
namespace {

// Longer than a replica waits for the others' disks.
constexpr Duration kDecisionRetryDelay = 3s;

}  // namespace

void DecisionLog::append_decisions(const std::vector<wire::Decision>& decisions, wire::Event event,
                                   EventLog::AppendCallback on_done) {
  event_log_.append(std::move(event),
                    [this, decisions, on_done = std::move(on_done)](const Result<int>& copy_count) {
                      if (!copy_count) {
                        for (const wire::Decision& decision : decisions) {
                          expect_decision(decision, true);
                        }
                      }
                      if (on_done) on_done(copy_count);
                    });
}

void DecisionLog::expect_decision(const wire::Decision& decision, bool is_new) {
  if (missing_.size() >= kMaxOperatorDecisionCount) return;
  if (missing_.empty()) {
    retry_timer_ = loop_.schedule(kDecisionRetryDelay, [this] { append_missing_decisions(); });
  }
  missing_.try_emplace(get_key(decision), decision, loop_.now() + kDecisionRetryDelay, is_new);
}

void DecisionLog::confirm_decision(const wire::Decision& decision, const wire::Event& event) {
  missing_.erase(get_key(decision));
  if (decision.action() == wire::LEASE_ACTION_INCIDENT_CLOSED) return;
  Record record{
      event.has_original_unix_ms(), event.logical_time(), {event.writer_id(), event.sequence()}};
  Record& listed = records_.try_emplace(get_key(decision), record).first->second;
  if (record < listed) std::swap(record, listed);
  if (record.is_copy && record != listed) redundant_copies_.insert(record.event_id);
  if (records_.size() > kMaxOperatorDecisionCount) records_.erase(records_.begin());
}

void DecisionLog::append_missing_decisions() {
  static FaultCounter counter("decision_rewrites_total",
                              "Writes of operator decisions that the event log lacked.");
  for (auto entry = missing_.begin(); entry != missing_.end();) {
    if (entry->second.retry_time > loop_.now() ||
        (!entry->second.is_new && event_log_.get_state() != HistoryState::kCurrent)) {
      ++entry;
      continue;
    }
    const wire::Decision decision = std::move(missing_.extract(entry++).mapped().decision);
    counter.record(loop_, "the event log lacks a decision on lease {}; writing it",
                   decision.lease().lease_id());
    wire::Event event;
    event.set_actor(decision.actor());
    event.set_decision_time(decision.logical_time());
    event.set_original_unix_ms(decision.unix_ms() != 0 ? decision.unix_ms()
                                                       : to_unix_ms(loop_.wall_now()));
    event.mutable_lease()->set_action(decision.action());
    *event.mutable_lease()->mutable_merged_incident_ids() = decision.merged_incident_ids();
    wire::LeaseStatus& status = *event.mutable_lease()->add_leases() = decision.lease();
    // An enforcer's table keeps no state for a revocation.
    if (decision.action() == wire::LEASE_ACTION_REVOKED ||
        decision.action() == wire::LEASE_ACTION_REVOKED_ALL) {
      status.set_state(wire::LEASE_STATE_REVOKED);
    }
    append_decisions({decision}, std::move(event), nullptr);
  }
  if (missing_.empty()) return;
  retry_timer_ = loop_.schedule(kDecisionRetryDelay, [this] { append_missing_decisions(); });
}

}  // namespace bifrost
