// An enforcer's leases and the rules that they need, as a state machine without I/O or timers.
//
// A lease's lifetime starts at the time in its order's nonce, not at the order's arrival, so a
// delayed or replayed order never extends it. A withdrawal leaves a tombstone that rejects every
// order with an earlier nonce. When the table is full, a requester's lease preempts the newest
// ones of a requester that holds more than it would. Call expire_leases() before any other method
// with a later `now`.
//
// A dry run gets a count-only rule while the enforcing rules leave room for it.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "lease/decision_table.h"
#include "lease/lease_entry.h"
#include "lease/rule_scope.h"
#include "lease/withdrawal_tombstones.h"

namespace bifrost {

inline constexpr int kMaxReplaceableLeaseCount = 32;

struct LeaseTableOptions {
  size_t max_rules = 0;
  bool is_router_wide = false;  // Rules cannot match a link.
  Duration removal_delay{};     // Longest time by which a rule can outlast its expiry.
  // How much of `max_rules` the rule for a filter uses. Null: 1.
  std::function<size_t(const TrafficFilter&)> get_rule_cost;
  RuleScopes scopes;  // Only if `is_router_wide`.
};

// The longest lifetime with which a rule ends within kMaxRuleLifetime of its last renewal.
Duration get_max_lease_lifetime(Duration removal_delay);

struct LeaseGrant {
  Lease lease;
  TimePoint nonce_time;
  Duration lifetime{};
  bool has_evidence = false;
  wire::PolicyMode mode = wire::POLICY_MODE_AUTOMATIC;
  size_t max_requester_rules = SIZE_MAX;
  std::optional<TimedFilter> latest_alert;  // Present if the requester may lack a close.
  std::optional<std::vector<Prefix>> verified_sources;  // Absent: the lease keeps its list.
  std::optional<PacketRate> requested_rate;        // Present if the policy raised `lease.rate`.
  std::vector<std::string> replaceable_lease_ids;  // See wire::LimitOrder.
  // A missing revocation may have replaced the approvals that the table has.
  bool needs_new_approval = false;
  uint64_t reported_revocation_id = 0;  // See wire::Order.
  bool has_outdated_settings = false;   // It may only extend a lease. See wire::SettingsVersion.
};

struct LeaseChange {
  RuleMatch rule_match;
  wire::LeaseStatus status;
};

class LeaseTable {
 public:
  explicit LeaseTable(LeaseTableOptions options) : options_(std::move(options)) {}

  // Creates or renews a lease. Returns the final status if the grant is rejected.
  std::optional<wire::LeaseStatus> grant_lease(const LeaseGrant& grant, TimePoint now);
  // Returns false if the lease is another requester's, or was created after `nonce_time`.
  bool withdraw_lease(const std::string& lease_id, Asn requester, TimePoint nonce_time,
                      TimePoint now);
  void terminate_lease(const std::string& lease_id, const std::string& detail);
  // Sets the links that its rules can limit. Has no effect unless the data plane is router-wide.
  void set_router_links(std::set<LinkId> links, TimePoint now);
  void set_mode(const std::string& lease_id, wire::PolicyMode mode, TimePoint now);
  void set_peer_scope(const std::string& lease_id, PeerScope scope);
  void set_min_rate(const std::string& lease_id, PacketRate min_rate, TimePoint now);
  // Returns true if the hold of a revocation has changed.
  bool set_hold_duration(Duration duration, TimePoint now);
  // Returns true if an operator's decision was new, or the close of an incident that had a lease
  // here. Every close in the alliance reaches every enforcer, so the others do not justify a disk
  // write.
  bool apply_decisions(const google::protobuf::RepeatedPtrField<wire::Decision>& decisions,
                       TimePoint now);
  void expire_leases(TimePoint now);
  void shorten_leases(Duration duration);
  // After a restart: adds the leases in the annotations of a rule that is in force.
  void restore_leases(const Rule& rule, TimePoint now);
  // Has no effect once an order has renewed the restored lease.
  void complete_restored_lease(const wire::LeaseCommand::Restoration& restoration, TimePoint now);

  // Returns the changes since the last call, oldest first.
  std::vector<LeaseChange> take_changes() { return std::exchange(changes_, {}); }

  // Gives the unused capacity to count-only rules, or removes them all unless `is_supported`.
  // Returns the matches of those that may have changed since the last call.
  std::set<RuleMatch> update_counting_rules(bool is_supported);

  // A lease that has a rule is reported as pending.
  std::optional<wire::LeaseStatus> find_status(const std::string& lease_id, TimePoint now) const;
  const Lease* find_lease(const std::string& lease_id) const;
  std::vector<std::string> list_lease_ids() const;
  std::set<std::string> list_lease_ids(const RuleMatch& rule_match) const;
  std::optional<TimePoint> get_next_expiry() const;

  RuleMatch get_rule_match(const Lease& lease) const;
  RuleMatch get_counting_match(const Lease& lease) const;
  std::optional<Rule> build_rule(const RuleMatch& rule_match) const;
  std::vector<RuleMatch> list_rule_matches() const;
  void mark_decision_ages_estimated() { decisions_.mark_ages_estimated(); }
  const DecisionTable& get_decisions() const { return decisions_; }
  size_t get_rule_count() const { return rule_count_; }  // The sum of the rules' costs.
  // A shared rule counts for each of its requesters.
  const std::map<Asn, size_t>& get_requester_rule_counts() const { return requester_rule_counts_; }
  size_t get_rule_cost(const RuleMatch& rule_match) const;
  const LeaseTableOptions& get_options() const { return options_; }

 private:
  using Entry = LeaseEntry;
  using RateGroup = std::tuple<Asn, std::string, LinkId, Direction, Prefix>;

  std::optional<wire::LeaseStatus> apply_grant(const LeaseGrant& grant, TimePoint now);
  std::optional<wire::LeaseStatus> check_new_lease(const LeaseGrant& grant) const;
  // Preempts other requesters' leases if that makes room for `entry`, or else returns its refusal.
  std::optional<wire::LeaseStatus> reserve_capacity(const Entry& entry);
  bool preempt_rules(Asn requester, size_t cost);
  // Ends one of `lease_ids` if its requester has at least two more of them than `requester`.
  bool preempt_lease(Asn requester, const std::vector<std::string>& lease_ids);
  void end_preempted_lease(const std::string& lease_id);
  bool has_requester(const std::set<std::string>& lease_ids, Asn requester) const;
  // Adds the lease's incident_id to the leases of the incidents that it lists as merged.
  void propagate_incident_id(const std::string& lease_id);
  void infer_merged_ids(Lease& lease, TimePoint now) const;
  RuleScope get_scope(const LinkId& link) const;
  static RateGroup get_rate_group(const Lease& lease);
  void share_min_rate(const RateGroup& group);
  // Stores `entry` in the state that the decisions and its mode give it, or else ends it and
  // returns its final status.
  std::optional<wire::LeaseStatus> admit_entry(Entry entry, TimePoint now);
  // Applies the current verdicts of these leases. Returns true if a close ended one.
  bool apply_verdicts(const std::vector<std::string>& lease_ids, TimePoint now);
  void insert_entry(const Entry& entry);
  void erase_entry(const std::string& lease_id);
  void end_lease(const wire::LeaseStatus& final_status);

  LeaseTableOptions options_;
  DecisionTable decisions_;
  std::map<std::string, Entry> entries_;
  std::map<RuleMatch, std::set<std::string>> rule_leases_;
  size_t rule_count_ = 0;
  std::map<RuleMatch, std::set<std::string>> dry_run_leases_;  // By count-only match.
  std::set<RuleMatch> counting_matches_;                       // Those that have a rule.
  std::set<RuleMatch> changed_counting_matches_;
  std::map<Asn, size_t> requester_lease_counts_;
  std::map<Asn, size_t> requester_rule_counts_;
  std::map<RateGroup, std::set<std::string>> rate_groups_;  // The leases that have a rule.
  std::set<std::tuple<Asn, std::string, std::string>> incident_leases_;  // With the lease ids.
  std::set<std::pair<TimePoint, std::string>> expiries_;
  WithdrawalTombstones tombstones_;
  std::map<Asn, std::set<std::string>> leased_incident_ids_;  // Of ended leases, until closed.
  std::vector<LeaseChange> changes_;
};

}  // namespace bifrost
