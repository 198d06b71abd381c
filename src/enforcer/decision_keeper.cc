#include "enforcer/decision_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace bifrost {
namespace {

constexpr Duration kWriteRetryInterval = 1s;
// As many as the table keeps, so that a replacement adds a constant to the cost of each close.
constexpr size_t kMaxAppendedCloseCount = 16'384;

}  // namespace

void DecisionKeeper::attach_storage(const std::optional<wire::StoredDecisions>& stored,
                                    StoreFunction store) {
  store_ = std::move(store);
  if (!stored) return;
  has_complete_file_ = !stored->is_incomplete();
  has_granted_lease_ = !stored->has_no_lease_history();
  const int64_t now_ms = to_unix_ms(loop_.wall_now());
  const int64_t age_ms = now_ms - std::clamp(stored->unix_ms(), now_ms - UINT32_MAX, now_ms);
  auto decisions = stored->decisions();
  for (wire::Decision& decision : decisions) {
    decision.set_hold_ms(std::max<int64_t>(0, decision.hold_ms() - age_ms));
    if (decision.has_age_ms()) decision.set_age_ms(decision.age_ms() + age_ms);
  }
  table_.apply_decisions(decisions, loop_.now());
  table_.mark_decision_ages_estimated();
}

std::vector<wire::Decision> DecisionKeeper::apply_request(const std::string& manager_name,
                                                          const wire::EnforcerRequest& request,
                                                          bool may_be_delayed) {
  std::vector<wire::Decision> new_decisions;
  for (const wire::Decision& decision : request.decisions()) {
    if (!is_shared(decision) || table_.get_decisions().contains(decision)) continue;
    new_decisions.emplace_back(decision).clear_operator_close();
  }
  bool has_changed = request.has_revocation_hold_ms() &&
                     table_.set_hold_duration(
                         std::chrono::milliseconds(request.revocation_hold_ms()), loop_.now());
  needs_replacement_ |= has_changed;
  record_unstored_decisions(request);
  has_changed |= table_.apply_decisions(request.decisions(), loop_.now());
  // A full table rejects a decision that is older than all others.
  std::erase_if(new_decisions, [&](const wire::Decision& decision) {
    return !table_.get_decisions().contains(decision);
  });
  has_changed |= !new_decisions.empty();
  if (!may_be_delayed && record_history(manager_name, request))
    has_changed = needs_replacement_ = true;
  is_dirty_ |= has_changed;
  if (has_changed) start_write();
  return new_decisions;
}

bool DecisionKeeper::record_history(const std::string& manager_name,
                                    const wire::EnforcerRequest& request) {
  const wire::DecisionHistory history = request.history();
  reported_managers_.insert(manager_name);
  has_all_histories_ |= history == wire::DECISION_HISTORY_COMPLETE ||
                        reported_managers_.size() >= request.replica_count();
  if (has_all_histories_) requesters_with_missing_revocation_.clear();
  const bool has_quorum =
      has_all_histories_ ||
      (has_complete_file_ && (history == wire::DECISION_HISTORY_STORED || !has_granted_lease_));
  return has_quorum && !std::exchange(is_complete_, true) &&
         !std::exchange(has_complete_file_, true);
}

void DecisionKeeper::handle_isolation() {
  reported_managers_.clear();
  has_all_histories_ = is_complete_ = false;
}

void DecisionKeeper::record_unstored_decisions(const wire::EnforcerRequest& request) {
  for (const wire::Decision& decision : request.decisions()) {
    if (needs_replacement_) return;
    if (table_.get_decisions().contains(decision)) continue;
    wire::Decision& close = *unstored_closes_.add_decisions();
    close.set_action(decision.action());
    close.mutable_lease()->set_requester_asn(decision.lease().requester_asn());
    close.mutable_lease()->set_incident_id(decision.lease().incident_id());
    needs_replacement_ = decision.action() != wire::LEASE_ACTION_INCIDENT_CLOSED ||
                         ++appended_close_count_ > kMaxAppendedCloseCount;
  }
}

void DecisionKeeper::check_reported_revocation(Asn requester, uint64_t revocation_id) {
  if (revocation_id == 0 || has_all_histories_ ||
      table_.get_decisions().has_revocation(requester, revocation_id)) {
    return;
  }
  if (requesters_with_missing_revocation_.insert(requester).second) {
    spdlog::warn("{} reports revocation {}, which this enforcer lacks", requester, revocation_id);
  }
}

bool DecisionKeeper::is_shared(const wire::Decision& decision) const {
  return decision.action() != wire::LEASE_ACTION_INCIDENT_CLOSED ||
         decision.lease().requester_asn() == local_asn_.value;
}

std::vector<wire::Decision> DecisionKeeper::list_shared_decisions() const {
  std::vector<wire::Decision> decisions = table_.get_decisions().list_decisions(loop_.now());
  std::erase_if(decisions, [&](const wire::Decision& decision) { return !is_shared(decision); });
  for (wire::Decision& decision : decisions) decision.clear_operator_close();
  return decisions;
}

LeaseGrant DecisionKeeper::restrict_grant(LeaseGrant grant) const {
  const uint64_t revocation_id = grant.reported_revocation_id;
  const DecisionTable& decisions = table_.get_decisions();
  if (revocation_id == 0 || grant.mode == wire::POLICY_MODE_DRY_RUN ||
      decisions.has_revocation(grant.lease.requester, revocation_id)) {
    return grant;
  }
  const auto previous = table_.find_status(grant.lease.id, loop_.now());
  if (previous && has_rule(previous->state())) return grant;
  grant.mode = wire::POLICY_MODE_MANUAL;
  grant.needs_new_approval |= !decisions.has_approval_after(grant.lease, revocation_id);
  return grant;
}

void DecisionKeeper::record_lease() {
  if (std::exchange(has_granted_lease_, true)) return;
  is_dirty_ = needs_replacement_ = true;
  start_write();
}

void DecisionKeeper::confirm_storage(StoreCallback on_done) {
  if (!store_ || (!is_dirty_ && !is_writing_)) return on_done(store_ != nullptr);
  callbacks_.push_back(std::move(on_done));
  start_write();
}

wire::StoredDecisions DecisionKeeper::encode_all_decisions() const {
  wire::StoredDecisions stored;
  for (wire::Decision& decision : table_.get_decisions().list_decisions(loop_.now())) {
    decision.clear_operator_close();
    *stored.add_decisions() = std::move(decision);
  }
  stored.set_unix_ms(to_unix_ms(loop_.wall_now()));
  stored.set_is_incomplete(!has_complete_file_);
  stored.set_has_no_lease_history(!has_granted_lease_);
  return stored;
}

// Changes that arrive during a write share the next one.
void DecisionKeeper::start_write() {
  if (!store_ || std::exchange(is_writing_, true)) return;
  is_dirty_ = false;
  retry_timer_.cancel();
  const WriteMode mode =
      std::exchange(needs_replacement_, false) ? WriteMode::kReplace : WriteMode::kAppend;
  wire::StoredDecisions stored = std::exchange(unstored_closes_, {});
  if (mode == WriteMode::kReplace) {
    stored = encode_all_decisions();
    appended_close_count_ = 0;
  }
  store_(stored, mode, [this, callbacks = std::exchange(callbacks_, {})](bool is_stored) mutable {
    needs_replacement_ |= !is_stored;
    is_writing_ = false;
    if (std::exchange(has_last_write_failed_, !is_stored) == is_stored) on_write_state_change_();
    if (is_dirty_) {
      start_write();
    } else {
      std::ranges::move(std::exchange(callbacks_, {}), std::back_inserter(callbacks));
      is_dirty_ = !is_stored;
      if (is_dirty_) retry_timer_ = loop_.schedule(kWriteRetryInterval, [this] { start_write(); });
    }
    for (const StoreCallback& callback : callbacks) callback(is_stored);
  });
}

}  // namespace bifrost
