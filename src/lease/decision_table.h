// A requester renews its leases, narrows their filters and opens new incidents, and none of that
// may undo an operator's revocation. So a decision applies to a scope, not to a lease id:
//
//   approved         the same incident, link and direction, with the same or a narrower filter
//   revoked          the same requester and link, with an overlapping destination. The links of a
//                    router-wide enforcer's scope count as one
//   revoked_all      the same requester on any link, with an overlapping destination or the same
//                    incident
//   incident_closed  the same incident
//
// The latest operator decision whose scope contains a lease governs it, in whatever order the
// decisions were added. An approval also lifts the earlier revocations of its own incident_id for
// every filter, but only on its link and for the addresses of its destination. If the lease was
// revoked under a merged identifier only, it also lifts those of the incidents that were merged
// then, and for its own target those that the same command gave the others. It restores no approval
// from before them.
// Otherwise an incident is the same under each of a lease's merged identifiers, except for a close.
//
// The table is bounded. It evicts the oldest operator decision, and the oldest close of the
// requester that has the most.
#pragma once

#include <deque>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "lease/lease.h"
#include "lease/prefix_multimap.h"
#include "lease/rule_scope.h"
#include "lease/timed_filter.h"
#include "proto/enforcer.pb.h"

namespace bifrost {

enum class LeaseVerdict {
  kUndecided,
  kApproved,
  kNeedsApproval,  // Another incident's lease was revoked recently.
  kRevoked,
  kIncidentClosed,
};

class DecisionTable {
 public:
  // Ignores a decision that is malformed or already present, and then returns false.
  bool add_decision(const wire::Decision& decision, TimePoint now);
  // The ages so far come from a wall clock. add_decision() replaces one with a lower age, and then
  // returns true.
  void mark_ages_estimated();
  // Sets the duration of every hold, earlier ones included. Returns true if one has changed.
  bool set_hold_duration(Duration duration);
  // Sets the groups of links that share a router-wide enforcer's rules. Returns true for a change.
  bool set_router_links(const std::string& enforcer_name, LinkGroups groups);
  bool has_shared_rules(const LinkId& left, const LinkId& right) const;
  bool contains(const wire::Decision& decision) const;
  bool has_revocation(Asn requester, uint64_t logical_time) const;
  bool has_operator_decision(Asn requester) const { return !find_decisions(requester).empty(); }
  bool is_closed(Asn requester, const std::string& incident_id) const {
    return closed_incidents_.contains({requester, incident_id});
  }
  // Of all operator decisions that were added; 0 for none.
  uint64_t get_latest_logical_time() const { return latest_logical_time_; }
  LeaseVerdict get_verdict(const Lease& lease, TimePoint now) const;
  // True if revocations affect `lease`, and each of them names only a part of its destination.
  bool is_partly_revoked(const Lease& lease, TimePoint now) const;
  // Returns the logical time of the latest revocation whose scope contains `lease`, or 0.
  uint64_t find_revocation_time(const Lease& lease) const;
  // True if `lease` itself was approved, and only before its latest revocation.
  bool has_revoked_approval(const Lease& lease) const;
  // False if every revocation that covers `lease` was requested for another lease.
  bool is_revoked_directly(const Lease& lease) const;
  // True if an approval that covers `lease` was requested after the decision at `logical_time`.
  bool has_approval_after(const Lease& lease, uint64_t logical_time) const;
  size_t count_revocations(const Lease& lease) const;  // Of those that cover it.
  // Returns, sorted, the incidents with a decision on the link and destination of `lease`.
  std::vector<std::string> list_overlapping_incidents(const Lease& lease) const;
  // Likewise, with the incidents whose revocation of all leases covers `lease`.
  std::vector<std::string> list_deciding_incidents(const Lease& lease) const;
  // Returns, sorted, those of `incident_ids` that an operator decision on `requester` names.
  std::vector<std::string> select_decided_incidents(
      Asn requester, const google::protobuf::RepeatedPtrField<std::string>& incident_ids) const;
  // True if an operator of `requester` closed an incident that covers `alert`, after `alert.time`.
  bool has_close_after(Asn requester, const TimedFilter& alert) const;
  std::vector<wire::Decision> list_decisions(TimePoint now) const;

 private:
  struct Key {
    Asn requester;
    uint64_t logical_time = 0;
    wire::LeaseAction action{};  // A revocation sorts after a concurrent approval.
    std::string lease_id;
    auto operator<=>(const Key&) const = default;
  };
  struct Scope {
    Lease lease;
    TimePoint hold_end;
    std::string actor;
    int64_t unix_ms = 0;
    bool was_revoked = false;  // For an approval: the state of its lease.
    std::optional<TimePoint> hold_start;
    bool is_start_estimated = false;
  };
  using Incident = std::pair<Asn, std::string>;

  using OperatorDecisions = std::map<Key, Scope, std::greater<>>;

  bool is_in_scope(const Lease& lease, wire::LeaseAction action, const Lease& subject) const;
  // Newest first.
  std::ranges::subrange<OperatorDecisions::const_iterator> find_decisions(Asn requester) const;
  // Absent unless the latest earlier decision on the approved lease's incident_id is a revocation.
  std::optional<uint64_t> find_own_revocation_time(const Key& approval) const;
  // True if `lease` is revoked under its own identifier, which `approved` did not have.
  bool has_unrelated_revocation(const Lease& lease, const Lease& approved, TimePoint now) const;
  bool update_hold(Scope& scope) const;
  void evict_decision();
  void evict_closed_incident();
  bool add_closed_incident(const Incident& incident,
                           const std::optional<TimedFilter>& operator_close);

  OperatorDecisions operator_decisions_;
  std::map<Incident, std::optional<TimedFilter>> closed_incidents_;  // With the operator's close.
  std::map<Asn, std::deque<std::string>> closing_orders_;
  std::set<std::pair<int, Asn>> negated_close_counts_;  // The sizes of `closing_orders_`.
  PrefixMultimap<Incident> operator_closes_;            // By destination.
  std::map<std::string, LinkGroups> router_links_;      // By enforcer name.
  uint64_t latest_logical_time_ = 0;
  std::optional<Duration> hold_duration_;  // Absent: each decision has its own.
};

// Returns the final status of `lease` if `verdict` ends it.
std::optional<wire::LeaseStatus> get_final_status(const Lease& lease, LeaseVerdict verdict);

}  // namespace bifrost
