#include "lease/decision_table.h"

#include <algorithm>
#include <set>

#include "common/protocol_limits.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

constexpr size_t kMaxClosedIncidentCount = 16'384;
constexpr uint64_t kMaxDecisionAgeMs = UINT32_MAX;  // No hold is longer.

struct LaterApproval {
  const Lease* lease = nullptr;
  bool was_revoked = false;
  std::optional<uint64_t> own_revocation_time;

  // True if it undoes what the revocation of `revoked` means for `subject`.
  bool lifts_revocation(const Lease& revoked, uint64_t time, const Lease& subject) const {
    const Prefix& destination = get_owned_prefix(lease->match.filter);
    // Revoking all leases adds one decision for each target of an incident.
    const bool is_same_decision = own_revocation_time == time &&
                                  subject.incident_id == lease->incident_id &&
                                  get_owned_prefix(revoked.match.filter) != destination;
    const bool has_ended_lease =
        !own_revocation_time && has_incident_id(*lease, revoked.incident_id);
    return ((was_revoked && (has_ended_lease || is_same_decision)) ||
            lease->incident_id == revoked.incident_id) &&
           (destination.contains(get_owned_prefix(subject.match.filter)) ||
            destination.contains(get_owned_prefix(revoked.match.filter)));
  }
};

}  // namespace

bool DecisionTable::has_shared_rules(const LinkId& left, const LinkId& right) const {
  const auto has_both = [&](const std::set<LinkId>& links) {
    return links.contains(left) && links.contains(right);
  };
  return left == right || std::ranges::any_of(router_links_, [&](const auto& router) {
           return std::ranges::any_of(router.second, has_both);
         });
}

bool DecisionTable::is_in_scope(const Lease& lease, wire::LeaseAction action,
                                const Lease& subject) const {
  const bool is_same_incident = has_incident_id(lease, subject.incident_id);
  const bool is_same_link = lease.match.link == subject.match.link;
  if (action == wire::LEASE_ACTION_APPROVED) {
    return is_same_incident && is_same_link && lease.match.direction == subject.match.direction &&
           bifrost::contains(subject.match.filter, lease.match.filter);
  }
  const bool overlaps =
      get_owned_prefix(lease.match.filter).overlaps(get_owned_prefix(subject.match.filter));
  return action == wire::LEASE_ACTION_REVOKED
             ? overlaps && has_shared_rules(lease.match.link, subject.match.link)
             : is_same_incident || overlaps;
}

bool DecisionTable::set_router_links(const std::string& enforcer_name, LinkGroups groups) {
  std::swap(router_links_[enforcer_name], groups);
  return router_links_[enforcer_name] != groups;
}

bool DecisionTable::add_decision(const wire::Decision& decision, TimePoint now) {
  const wire::LeaseAction action = decision.action();
  if (action == wire::LEASE_ACTION_INCIDENT_CLOSED) {
    std::optional<TimedFilter> operator_close = from_wire(decision.operator_close());
    if (operator_close) operator_close->time = std::min(operator_close->time, now);
    return add_closed_incident(
        {Asn{decision.lease().requester_asn()}, decision.lease().incident_id()}, operator_close);
  }
  if (action != wire::LEASE_ACTION_APPROVED && action != wire::LEASE_ACTION_REVOKED &&
      action != wire::LEASE_ACTION_REVOKED_ALL) {
    return false;
  }
  Result<Lease> lease = from_wire(decision.lease());
  if (!lease) return false;
  add_merged_ids(*lease, decision.merged_incident_ids());
  const Key key{lease->requester, decision.logical_time(), action, lease->id};
  const Scope scope{*lease, now + std::chrono::milliseconds(decision.hold_ms()), decision.actor(),
                    decision.unix_ms(),
                    action == wire::LEASE_ACTION_APPROVED &&
                        decision.lease().state() == wire::LEASE_STATE_REVOKED};
  const auto [entry, is_new] = operator_decisions_.emplace(key, scope);
  Scope& stored = entry->second;
  const TimePoint hold_start =
      now - std::chrono::milliseconds(std::min(decision.age_ms(), kMaxDecisionAgeMs));
  const bool is_corrected = decision.has_age_ms() && stored.is_start_estimated &&
                            stored.hold_start && hold_start > *stored.hold_start + kMaxClockSkew;
  if (is_corrected || (decision.has_age_ms() && !stored.hold_start)) {
    stored.hold_start = hold_start;
    update_hold(stored);
  }
  if (!is_new) return is_corrected;
  latest_logical_time_ = std::max(latest_logical_time_, key.logical_time);
  if (operator_decisions_.size() > kMaxOperatorDecisionCount) evict_decision();
  return operator_decisions_.contains(key);
}

void DecisionTable::mark_ages_estimated() {
  for (auto& [key, scope] : operator_decisions_) scope.is_start_estimated = true;
}

bool DecisionTable::set_hold_duration(Duration duration) {
  hold_duration_ = duration;
  bool has_changed = false;
  for (auto& [key, scope] : operator_decisions_) has_changed |= update_hold(scope);
  return has_changed;
}

bool DecisionTable::update_hold(Scope& scope) const {
  if (!scope.hold_start || !hold_duration_) return false;
  const TimePoint hold_end = *scope.hold_start + *hold_duration_;
  return std::exchange(scope.hold_end, hold_end) != hold_end;
}

// Revoking all leases adds one decision per lease, so a requester controls the number of its own.
void DecisionTable::evict_decision() {
  std::map<Asn, size_t> counts;
  for (const auto& [key, scope] : operator_decisions_) ++counts[key.requester];
  const Asn requester =
      std::ranges::max_element(counts, {}, &std::pair<const Asn, size_t>::second)->first;
  operator_decisions_.erase(
      std::ranges::min_element(find_decisions(requester), {}, [](const auto& entry) {
        return std::max<uint64_t>(entry.first.logical_time, entry.second.unix_ms);
      }));
}

bool DecisionTable::contains(const wire::Decision& decision) const {
  const Asn requester{decision.lease().requester_asn()};
  if (decision.action() == wire::LEASE_ACTION_INCIDENT_CLOSED) {
    return is_closed(requester, decision.lease().incident_id());
  }
  return operator_decisions_.contains(
      {requester, decision.logical_time(), decision.action(), decision.lease().lease_id()});
}

bool DecisionTable::has_revocation(Asn requester, uint64_t logical_time) const {
  return std::ranges::any_of(find_decisions(requester) | std::views::keys, [&](const Key& key) {
    return key.logical_time == logical_time && key.action != wire::LEASE_ACTION_APPROVED;
  });
}

bool DecisionTable::add_closed_incident(const Incident& incident,
                                        const std::optional<TimedFilter>& operator_close) {
  if (!validate_name(incident.second)) return false;
  if (const auto [entry, is_new] = closed_incidents_.emplace(incident, operator_close); !is_new) {
    // The first time is kept, so that a replayed order cannot move a close past a new alert.
    if (entry->second || !operator_close) return false;
    entry->second = operator_close;
  } else {
    std::deque<std::string>& incident_ids = closing_orders_[incident.first];
    negated_close_counts_.erase({-std::ssize(incident_ids), incident.first});
    incident_ids.push_back(incident.second);
    negated_close_counts_.emplace(-std::ssize(incident_ids), incident.first);
  }
  if (operator_close) operator_closes_.insert(operator_close->filter.destination, incident);
  if (closed_incidents_.size() > kMaxClosedIncidentCount) evict_closed_incident();
  return true;
}

void DecisionTable::evict_closed_incident() {
  const auto [negated_count, requester] =
      negated_close_counts_.extract(negated_close_counts_.begin()).value();
  negated_close_counts_.emplace(negated_count + 1, requester);
  std::deque<std::string>& incident_ids = closing_orders_.at(requester);
  const auto oldest = closed_incidents_.extract({requester, incident_ids.front()});
  if (oldest.mapped()) operator_closes_.erase(oldest.mapped()->filter.destination, oldest.key());
  incident_ids.pop_front();
}

std::ranges::subrange<DecisionTable::OperatorDecisions::const_iterator>
DecisionTable::find_decisions(Asn requester) const {
  return {operator_decisions_.lower_bound({requester, UINT64_MAX}),
          operator_decisions_.upper_bound({requester})};
}

std::optional<uint64_t> DecisionTable::find_own_revocation_time(const Key& approval) const {
  const Lease& approved = operator_decisions_.at(approval).lease;
  const std::ranges::subrange earlier(operator_decisions_.upper_bound(approval),
                                      find_decisions(approval.requester).end());
  for (const auto& [key, scope] : earlier) {
    if (scope.lease.incident_id == approved.incident_id &&
        is_in_scope(approved, key.action, scope.lease)) {
      if (key.action == wire::LEASE_ACTION_APPROVED) break;
      return key.logical_time;
    }
  }
  return std::nullopt;
}

std::vector<std::string> DecisionTable::list_overlapping_incidents(const Lease& lease) const {
  std::set<std::string> ids;
  for (const auto& [key, scope] : find_decisions(lease.requester)) {
    if (is_in_scope(lease, wire::LEASE_ACTION_REVOKED, scope.lease))
      ids.insert(scope.lease.incident_id);
  }
  return {ids.begin(), ids.end()};
}

std::vector<std::string> DecisionTable::list_deciding_incidents(const Lease& lease) const {
  std::set<std::string> ids;
  for (const auto& [key, scope] : find_decisions(lease.requester)) {
    if (is_in_scope(lease, std::max(key.action, wire::LEASE_ACTION_REVOKED), scope.lease)) {
      ids.insert(scope.lease.incident_id);
    }
  }
  return {ids.begin(), ids.end()};
}

bool DecisionTable::has_unrelated_revocation(const Lease& lease, const Lease& approved,
                                             TimePoint now) const {
  if (has_incident_id(approved, lease.incident_id)) return false;
  Lease unmerged = lease;
  unmerged.merged_incident_ids.clear();
  return get_verdict(unmerged, now) == LeaseVerdict::kRevoked;
}

LeaseVerdict DecisionTable::get_verdict(const Lease& lease, TimePoint now) const {
  if (is_closed(lease.requester, lease.incident_id)) return LeaseVerdict::kIncidentClosed;
  bool needs_approval = false;
  bool was_revoked = false;
  std::vector<LaterApproval> later_approvals;
  for (const auto& [key, scope] : find_decisions(lease.requester)) {
    const bool is_same_incident = has_incident_id(lease, scope.lease.incident_id);
    const bool is_approval = key.action == wire::LEASE_ACTION_APPROVED;
    // A requester must not reuse a closed incident's approval by naming it as merged.
    if (is_approval && (!is_same_incident || is_closed(lease.requester, scope.lease.incident_id))) {
      continue;
    }
    if (is_approval && is_in_scope(lease, wire::LEASE_ACTION_REVOKED, scope.lease)) {
      later_approvals.push_back({&scope.lease, scope.was_revoked,
                                 scope.was_revoked ? find_own_revocation_time(key) : std::nullopt});
    }
    if (!is_in_scope(lease, key.action, scope.lease)) continue;
    if (is_approval) {
      if (has_unrelated_revocation(lease, scope.lease, now)) continue;
      if (needs_approval || was_revoked) break;
      return LeaseVerdict::kApproved;
    }
    const auto is_lifted_by = [&](const LaterApproval& approval) {
      const LinkId& link = approval.lease->match.link;
      return (link == lease.match.link ||
              (link == scope.lease.match.link && key.action == wire::LEASE_ACTION_REVOKED)) &&
             approval.lifts_revocation(scope.lease, key.logical_time, lease);
    };
    if (is_same_incident && std::ranges::none_of(later_approvals, is_lifted_by)) {
      return LeaseVerdict::kRevoked;
    }
    was_revoked |= is_same_incident;
    needs_approval |= !is_same_incident && now < scope.hold_end;
  }
  return needs_approval ? LeaseVerdict::kNeedsApproval : LeaseVerdict::kUndecided;
}

bool DecisionTable::is_partly_revoked(const Lease& lease, TimePoint now) const {
  bool has_revocation = false;
  for (const auto& [key, scope] : find_decisions(lease.requester)) {
    const bool is_same_incident = has_incident_id(lease, scope.lease.incident_id);
    if (key.action == wire::LEASE_ACTION_APPROVED || !is_in_scope(lease, key.action, scope.lease) ||
        (!is_same_incident && now >= scope.hold_end)) {
      continue;
    }
    if (get_owned_prefix(scope.lease.match.filter).contains(get_owned_prefix(lease.match.filter)))
      return false;
    has_revocation = true;
  }
  return has_revocation;
}

uint64_t DecisionTable::find_revocation_time(const Lease& lease) const {
  for (const auto& [key, scope] : find_decisions(lease.requester)) {
    if (key.action != wire::LEASE_ACTION_APPROVED && is_in_scope(lease, key.action, scope.lease)) {
      return key.logical_time;
    }
  }
  return 0;
}

bool DecisionTable::has_approval_after(const Lease& lease, uint64_t logical_time) const {
  return std::ranges::any_of(find_decisions(lease.requester), [&](const auto& decision) {
    const auto& [key, scope] = decision;
    return key.action == wire::LEASE_ACTION_APPROVED &&
           is_in_scope(lease, key.action, scope.lease) &&
           (key.logical_time > logical_time || std::cmp_greater(scope.unix_ms, logical_time));
  });
}

size_t DecisionTable::count_revocations(const Lease& lease) const {
  std::set<uint64_t> times;
  for (const auto& [key, scope] : find_decisions(lease.requester)) {
    if (key.action != wire::LEASE_ACTION_APPROVED && is_in_scope(lease, key.action, scope.lease)) {
      times.insert(key.logical_time);
    }
  }
  return times.size();
}

bool DecisionTable::is_revoked_directly(const Lease& lease) const {
  return std::ranges::any_of(find_decisions(lease.requester), [&](const auto& decision) {
    const auto& [key, scope] = decision;
    return key.action == wire::LEASE_ACTION_REVOKED_ALL
               ? is_in_scope(lease, key.action, scope.lease)
               : key.action == wire::LEASE_ACTION_REVOKED && key.lease_id == lease.id;
  });
}

bool DecisionTable::has_revoked_approval(const Lease& lease) const {
  for (const auto& [key, scope] : find_decisions(lease.requester)) {
    if (key.action == wire::LEASE_ACTION_APPROVED && key.lease_id == lease.id) {
      return key.logical_time <= find_revocation_time(lease);
    }
  }
  return false;
}

std::vector<std::string> DecisionTable::select_decided_incidents(
    Asn requester, const google::protobuf::RepeatedPtrField<std::string>& incident_ids) const {
  if (incident_ids.empty()) return {};
  const std::set<std::string_view> candidates(incident_ids.begin(), incident_ids.end());
  std::set<std::string> selected;
  for (const auto& [key, scope] : find_decisions(requester)) {
    if (candidates.contains(scope.lease.incident_id)) selected.insert(scope.lease.incident_id);
  }
  return {selected.begin(), selected.end()};
}

bool DecisionTable::has_close_after(Asn requester, const TimedFilter& alert) const {
  return std::ranges::any_of(operator_closes_.find_overlapping(alert.filter.destination),
                             [&](const Incident& incident) {
                               const TimedFilter& close = *closed_incidents_.at(incident);
                               return incident.first == requester && close.time > alert.time &&
                                      covers_target(close.filter, alert.filter);
                             });
}

std::vector<wire::Decision> DecisionTable::list_decisions(TimePoint now) const {
  std::vector<wire::Decision> decisions;
  for (const auto& [key, scope] : operator_decisions_) {
    wire::Decision& decision = decisions.emplace_back();
    decision.set_action(key.action);
    *decision.mutable_lease() = to_wire(scope.lease, {});
    if (scope.was_revoked) decision.mutable_lease()->set_state(wire::LEASE_STATE_REVOKED);
    decision.set_logical_time(key.logical_time);
    decision.set_actor(scope.actor);
    decision.set_unix_ms(scope.unix_ms);
    decision.set_hold_ms(std::max<int64_t>(0, to_milliseconds(scope.hold_end - now)));
    if (scope.hold_start) decision.set_age_ms(to_milliseconds(now - *scope.hold_start));
    const std::vector<std::string>& merged_ids = scope.lease.merged_incident_ids;
    decision.mutable_merged_incident_ids()->Assign(merged_ids.begin(), merged_ids.end());
  }
  for (const auto& [requester, incident_ids] : closing_orders_) {
    for (const std::string& incident_id : incident_ids) {
      wire::Decision& decision = decisions.emplace_back();
      decision.set_action(wire::LEASE_ACTION_INCIDENT_CLOSED);
      decision.mutable_lease()->set_requester_asn(requester.value);
      decision.mutable_lease()->set_incident_id(incident_id);
      if (const auto& operator_close = closed_incidents_.at({requester, incident_id})) {
        *decision.mutable_operator_close() = to_wire(*operator_close);
      }
    }
  }
  return decisions;
}

std::optional<wire::LeaseStatus> get_final_status(const Lease& lease, LeaseVerdict verdict) {
  if (verdict == LeaseVerdict::kRevoked) {
    return to_wire(lease, wire::LEASE_STATE_REVOKED, "revoked by the member's operator");
  }
  if (verdict == LeaseVerdict::kIncidentClosed) {
    wire::LeaseStatus status =
        to_wire(lease, wire::LEASE_STATE_WITHDRAWN, "the incident is closed");
    status.set_cause(wire::CAUSE_INCIDENT_CLOSED);
    return status;
  }
  return std::nullopt;
}

}  // namespace bifrost
