#include "lease/decision_registers.h"

#include <algorithm>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr const char* kDecisionKeyPrefix = "decision/";
// Has the version of the latest revocation of all leases that reached every enforcer.
constexpr const char* kRevocationOfAllKey = "revoked_all";
constexpr size_t kDecisionsPerDeletion = kMaxOperatorDecisionCount / 20;

// The end of the millisecond, so that every later version has a later request time.
Version get_decision_version(uint64_t request_time) {
  return {request_time * 1000 + 999};
}

uint64_t get_register_time(const wire::Register& entry) {
  return entry.time_us() / 1000;
}

std::string get_link_key_prefix(const wire::LeaseStatus& lease) {
  return fmt::format("{}{}/{}/", kDecisionKeyPrefix, lease.requester_asn(), lease.limit().link());
}

std::optional<Prefix> find_destination(const wire::LeaseStatus& status) {
  const Result<Lease> lease = from_wire(status);
  return lease ? std::optional(get_owned_prefix(lease->match.filter)) : std::nullopt;
}

std::string get_decision_key(const wire::Decision& decision) {
  return fmt::format("{}{}/{}/{}/{}", get_link_key_prefix(decision.lease()),
                     find_destination(decision.lease()).value_or(Prefix()), decision.logical_time(),
                     static_cast<int>(decision.action()), decision.lease().lease_id());
}

// The hold depends on the time of reading and on the policy.
RegisterWrite make_decision_write(wire::Decision decision) {
  decision.clear_hold_ms();
  decision.clear_age_ms();
  return {get_decision_key(decision), decision.SerializeAsString()};
}

std::optional<wire::Decision> parse_decision(const wire::Register& entry) {
  wire::Decision decision;
  if (entry.has_value() && decision.ParseFromString(entry.value())) return decision;
  return std::nullopt;
}

auto make_superseded_error(std::string_view later_decision) {
  return make_error(ErrorCode::kConflict,
                    "an operator {} after this revocation was requested; send a new request if it "
                    "still applies",
                    later_decision);
}

}  // namespace

DecisionRegisters::DecisionRegisters(RegisterStore& store, const DecisionTable& table,
                                     std::function<void(wire::Decision)> on_decision)
    : store_(store), table_(table) {
  store_.subscribe(kDecisionKeyPrefix, [this, on_decision = std::move(on_decision)](
                                           std::span<const wire::Register> changes) {
    for (const wire::Register& entry : changes) {
      if (std::optional<wire::Decision> decision = parse_decision(entry)) {
        on_decision(std::move(*decision));
        ++new_decision_count_;
      }
    }
    if (new_decision_count_ >= kDecisionsPerDeletion) delete_evicted_decisions();
  });
}

uint64_t DecisionRegisters::get_request_time(std::optional<Version> version) {
  if (version) return version->time_us / 1000;
  return std::max(table_.get_latest_logical_time() + 1, store_.create_version().time_us / 1000);
}

Result<> DecisionRegisters::check_revocation(const wire::LeaseStatus& lease,
                                             uint64_t request_time) const {
  const std::optional<Prefix> destination = find_destination(lease);
  for (const wire::Decision& later : list_decisions(get_link_key_prefix(lease), request_time + 1)) {
    const std::optional<Prefix> approved = find_destination(later.lease());
    if (later.action() == wire::LEASE_ACTION_APPROVED && approved && destination &&
        approved->overlaps(*destination)) {
      return make_superseded_error("approved lease " + later.lease().lease_id());
    }
  }
  return {};
}

Result<> DecisionRegisters::check_revocation_of_all(uint64_t request_time) const {
  const wire::Register* latest = store_.find_register(kRevocationOfAllKey);
  if (latest != nullptr && get_register_time(*latest) > request_time) {
    return make_superseded_error("revoked all leases");
  }
  for (const wire::Decision& later : list_decisions(kDecisionKeyPrefix, request_time + 1)) {
    if (later.action() == wire::LEASE_ACTION_REVOKED) continue;
    return make_superseded_error(later.action() == wire::LEASE_ACTION_APPROVED
                                     ? "approved lease " + later.lease().lease_id()
                                     : "revoked all leases");
  }
  return {};
}

std::optional<std::vector<wire::LeaseStatus>> DecisionRegisters::find_revocation_of_all(
    uint64_t request_time) const {
  const wire::Register* latest = store_.find_register(kRevocationOfAllKey);
  if (latest == nullptr || get_register_time(*latest) != request_time) return std::nullopt;
  std::vector<wire::LeaseStatus> leases;
  for (const wire::Decision& decision : list_decisions(kDecisionKeyPrefix, request_time)) {
    if (decision.action() == wire::LEASE_ACTION_REVOKED_ALL) leases.push_back(decision.lease());
  }
  return leases;
}

bool DecisionRegisters::contains(const wire::Decision& decision) const {
  return store_.get_registers().contains(get_decision_key(decision));
}

void DecisionRegisters::write_decisions(const std::vector<wire::Decision>& decisions,
                                        uint64_t request_time, bool completes_revocation_of_all,
                                        std::function<void(WriteOutcome)> on_done) {
  const Version version = get_decision_version(request_time);
  for (const wire::Decision& decision : decisions) {
    if (!contains(decision)) store_.merge_register(version, make_decision_write(decision));
  }
  if (completes_revocation_of_all) store_.merge_register(version, {kRevocationOfAllKey, ""});
  // Without keys there is no conflict. Another replica's import may have a higher version.
  std::ignore = store_.write(version, {}, [on_done = std::move(on_done)](const auto& outcome) {
    on_done(outcome.value_or(WriteOutcome()));
  });
}

// A conditional approval sorts directly after a revocation, however much later it was requested.
void DecisionRegisters::import_decision(const wire::Decision& decision) {
  if (contains(decision) || !find_destination(decision.lease())) return;
  const int64_t approval_time = decision.action() == wire::LEASE_ACTION_APPROVED
                                    ? std::max<int64_t>(0, decision.unix_ms())
                                    : 0;
  store_.merge_register(
      get_decision_version(std::max<uint64_t>(decision.logical_time(), approval_time)),
      make_decision_write(decision));
}

std::vector<wire::Decision> DecisionRegisters::list_decisions(const std::string& key_prefix,
                                                              uint64_t min_request_time) const {
  std::vector<wire::Decision> decisions;
  const RegisterStore::Registers& registers = store_.get_registers();
  for (auto entry = registers.lower_bound(key_prefix);
       entry != registers.end() && entry->first.starts_with(key_prefix); ++entry) {
    if (get_register_time(entry->second) < min_request_time) continue;
    if (auto decision = parse_decision(entry->second)) decisions.push_back(std::move(*decision));
  }
  return decisions;
}

void DecisionRegisters::delete_evicted_decisions() {
  new_decision_count_ = 0;
  if (store_.get_registers().size() <= kMaxOperatorDecisionCount) return;
  for (const wire::Decision& decision : list_decisions(kDecisionKeyPrefix, 0)) {
    const wire::Register* entry = store_.find_register(get_decision_key(decision));
    if (entry == nullptr || table_.contains(decision)) continue;
    store_.merge_register({entry->time_us(), entry->writer_id() + 1}, {entry->key()});
  }
}

}  // namespace bifrost
