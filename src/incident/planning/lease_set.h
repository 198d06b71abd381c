// An incident's leases and its members' capabilities, as a value. The lease controller keeps it
// current, and planning only reads it.
#pragma once

#include <functional>
#include <ranges>

#include "incident/planning/desired_limit.h"

namespace bifrost {

struct LeaseKey {
  DirectedLink link;
  TrafficFilter rule;
  std::string incident_id;
  auto operator<=>(const LeaseKey&) const = default;
};

struct TrackedLease {
  std::optional<wire::LeaseStatus> status;  // Absent until the member has answered.
  TimePoint expiry_time;
  // Set while only unanswered renewals support `expiry_time`: the expiry that the member confirmed.
  std::optional<TimePoint> confirmed_expiry_time;
  TimePoint last_order_time;
  TimePoint next_order_time;
  TimePoint next_withdrawal_time;
  wire::Limit requested;  // The member's policy may grant a higher rate.
  int failure_count = 0;
  // Another process ordered it for an override, and this one has never desired it.
  bool is_foreign_override = false;
  bool is_desired = true;  // By the latest send_orders().
  TimePoint state_time;    // When is_in_force() last changed, or the rate fell.

  // The times of observations. A lease that another process ordered starts with its discovery.
  TimePoint discovery_time = state_time;
  TimePoint flood_time = state_time;
  // Equals `flood_time` unless this driver has counted or sampled the flood at that time.
  TimePoint assumed_flood_time = state_time;
  TimePoint count_time = state_time;
  TimePoint drop_time = state_time;  // When the rule's drop counter last changed.
  std::optional<LinkCount> count;
  LimitOverlaps overlaps;
  // For an outbound link that has had transit: its counts without that transit, within the
  // retention window. Each is higher than all later ones.
  std::vector<OwnCount> own_peaks;
  FloodPause pause;
  PeakThreshold peak_threshold;
  double max_offered_pps = 0;  // Of all counts.
  std::optional<double> legitimate_loss;
  uint64_t reported_drop_count = 0;  // At `drop_time`.

  bool is_in_force() const;
  bool is_unenforced() const { return is_desired && !is_in_force() && !requested.is_dry_run(); }
  // The member keeps the lease: it is in force, pending, awaiting approval or in dry run.
  bool is_held() const;
  // The member decided not to enforce the lease, at least for now.
  bool is_declined() const;
  bool is_refused_for(wire::Refusal refusal) const;
  double get_total_pps() const;  // With the classes.
  double get_passed_fraction()
      const;  // Of the peak count, by the requested rate. 0 without a count.
  double sum_upstream_fractions(const DirectedLink& link) const;  // `link` is the lease's.
  // The peak of the count may include transit that has since been limited or rerouted, so a current
  // fraction of it can exceed this bound on the link's own flood.
  double bound_own_peak_pps() const;
};

class LeaseSet {
 public:
  using Leases = std::map<LeaseKey, TrackedLease>;
  using ExpiredLeases = std::map<DirectedLink, wire::LeaseStatus>;
  using LeaseSelector = std::function<bool(const LeaseKey&)>;

  const Leases& get_leases() const { return leases_; }
  Leases& get_leases() { return leases_; }
  // `report` has what the member allows and supports, and no leases.
  void set_report(Asn asn, wire::EnforcementReport report) { reports_[asn] = std::move(report); }

  // The leases that their members report as expired, by the links on which they limited a flood.
  const ExpiredLeases& get_expired_leases() const { return expired_leases_; }
  ExpiredLeases& get_expired_leases() { return expired_leases_; }

  std::ranges::subrange<Leases::iterator> find_member_leases(Asn asn);
  std::ranges::subrange<Leases::const_iterator> find_member_leases(Asn asn) const;
  std::ranges::subrange<Leases::const_iterator> find_link_leases(const DirectedLink& link) const;
  // Returns null unless a lease with this rule is in force.
  const TrackedLease* find_enforced_lease(const LimitKey& key) const;
  // Returns null unless a lease with this rule has a count.
  const TrackedLease* find_counted_lease(const LimitKey& key) const;
  bool has_held_lease(const LimitKey& key) const;
  // The member has at least one lease, and all are in force.
  bool enforces_all_limits(Asn asn) const;
  bool allows_fallback(Asn asn) const { return get_report(asn).allows_fallback(); }
  bool shares_samples(Asn asn) const { return get_report(asn).shares_samples(); }
  size_t get_free_rule_count(Asn asn) const { return get_report(asn).free_rule_count(); }
  const wire::RuleSupport& get_rule_support(const DirectedLink& link) const;
  // A packet must pass every rule that it matches. A FlowSpec router applies only the first.
  bool applies_all_rules(const DirectedLink& link) const {
    return !get_rule_support(link).is_router_wide();
  }
  // Returns the peak count of `lease` on `link` without the packets that other selected leases
  // count.
  double get_exclusive_peak_pps(const DirectedLink& link, const TrackedLease& lease,
                                const LeaseSelector& is_selected = {}) const;
  // These count a packet once, although it may match several leases.
  double sum_peak_pps(const LeaseSelector& is_selected = {}) const;
  double estimate_dropped_pps() const;
  // True if a member refused an order for lack of evidence, so that new samples are needed.
  bool lacks_evidence() const;

 private:
  const wire::EnforcementReport& get_report(Asn asn) const;

  Leases leases_;
  ExpiredLeases expired_leases_;
  std::map<Asn, wire::EnforcementReport> reports_;
};

}  // namespace bifrost
