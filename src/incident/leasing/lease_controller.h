// The requester's side of an incident's leases: sends the orders that bring the members' leases in
// line with the desired limits. The members' answers are the source of truth, so leases that
// another replica ordered are renewed like the controller's own.
#pragma once

#include <functional>
#include <map>
#include <ranges>
#include <set>

#include "common/callback_guard.h"
#include "common/event_loop.h"
#include "incident/incident_settings.h"
#include "incident/sampling/link_counts.h"
#include "proto/incident.pb.h"
#include "trace/requester.h"

namespace bifrost {

struct LimitKey {
  DirectedLink link;
  TrafficFilter rule;
  auto operator<=>(const LimitKey&) const = default;
};

// Absent if the filter is invalid.
std::optional<LimitKey> parse_limit_key(const wire::IncidentFindings::Lease& lease);

// The latest count of a rule that showed no flood.
struct FloodPause {
  TimePoint time = TimePoint::min();
  TimePoint flood_time = TimePoint::min();  // The latest sign of the flood until then.
  double max_later_pps = 0;
};

// The fractions of a limit's packets that other limits count too: those of entries upstream, and
// those of a wider vector on the same link.
using LimitOverlaps = std::map<LimitKey, double>;

struct OwnCount {
  TimePoint time;
  double own_pps = 0;
};

struct DesiredLimit {
  wire::Limit limit;
  const SampleSet* evidence = nullptr;      // Without it, an existing lease can only be renewed.
  TimePoint flood_time = TimePoint::min();  // The latest sign of the flood.
  std::optional<LinkCount> count;           // Of the rule's match.
  LimitOverlaps overlaps;
  // The judged traffic before any limit, and at the victim. 0 if unknown.
  double flood_pps = 0;
  double delivered_pps = 0;
  double flood_threshold_pps = 0;  // See LimitDecision.
  FloodPause pause;
  bool corrects_flood_time = false;  // The signs after `pause` were solicited traffic.
  std::optional<double> legitimate_loss;
  bool is_manual = false;          // An operator has ordered a limit on the link.
  bool hides_flood = false;        // Its count shows a flood that began behind the operator's rule.
  bool has_operator_rate = false;  // Not an estimate, so even a small change is sent at once.
  // A member without capacity may end these to make room, because this rule matches their floods.
  std::vector<std::string> replaceable_lease_ids;

  double get_peak_pps() const { return count ? count->peak_pps : 0; }
};

using DesiredLimits = std::map<LimitKey, DesiredLimit>;

struct LeaseKey {
  DirectedLink link;
  TrafficFilter rule;
  std::string incident_id;
  auto operator<=>(const LeaseKey&) const = default;
};

struct TrackedLease {
  std::optional<wire::LeaseStatus> status;  // Absent until the member has answered.
  TimePoint expiry_time;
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
  TimePoint flood_time = state_time;
  TimePoint count_time = state_time;
  TimePoint drop_time = state_time;  // When the rule's drop counter last changed.
  std::optional<LinkCount> count;
  LimitOverlaps overlaps;
  // For an outbound link that has had transit: its counts without that transit, within the
  // retention window. Each is higher than all later ones.
  std::vector<OwnCount> own_peaks;
  FloodPause pause;
  double max_offered_pps = 0;  // Of all counts.
  std::optional<double> min_peak_pps;
  std::optional<double> legitimate_loss;
  uint64_t reported_drop_count = 0;  // At `drop_time`.

  bool is_in_force() const;
  bool is_unenforced() const { return is_desired && !is_in_force(); }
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

class LeaseController {
 public:
  using Leases = std::map<LeaseKey, TrackedLease>;
  using LeaseSelector = std::function<bool(const LeaseKey&)>;

  // `on_change` runs after the answer to an order, or its failure.
  LeaseController(EventLoop& loop, Requester& requester, std::function<void()> on_change)
      : loop_(loop), requester_(requester), on_change_(std::move(on_change)) {}

  // The controller owns the leases of `settings.id` and `settings.merged_ids`. It also adopts those
  // of an unknown id for its own destination, which is a duplicate that this replica lacks.
  void apply_settings(const IncidentSettings& settings);
  void set_verified_sources(std::span<const Prefix> sources) {
    verified_sources_ = encode_source_networks(sources);
  }
  // With this, members reject new leases if an operator has closed a duplicate since the alert.
  std::optional<wire::AgedFilter> encode_latest_alert() const;
  // With these, members apply their operators' decisions to a lease of `incident_id`.
  google::protobuf::RepeatedPtrField<std::string> list_other_ids(
      const std::string& incident_id) const;
  // With these, a member that was restored from old disks detects that it lacks a revocation.
  void add_revocations(wire::LimitRequest& request) const;

  // Extends the timeout of later orders, for an alliance that answers slowly.
  void set_min_order_timeout(Duration timeout) { min_order_timeout_ = timeout; }

  // `report` answers a query that was sent at `query_time`.
  void record_report(Asn asn, const wire::EnforcementReport& report, TimePoint query_time);
  // The member has refused a query, so only the answer to an order can report a lease's end.
  void record_query_refusal(Asn asn);
  // Takes over a lease that the previous driver reported at `report_time`.
  void inherit_lease(const wire::IncidentFindings::Lease& lease, TimePoint report_time);

  // Also forgets, without a withdrawal, the leases that now belong to another target.
  void expire_leases();
  // Orders, renews and withdraws what is due.
  void send_orders(const DesiredLimits& desired, bool may_create);

  // The id of new leases.
  const std::string& get_incident_id() const { return incident_id_; }
  const Leases& get_leases() const { return leases_; }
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
  bool replaces_leases(Asn asn) const { return get_report(asn).replaces_leases(); }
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
  void add_limits(wire::IncidentFindings& findings) const;

 private:
  struct MemberState {
    std::string nonce;
    std::optional<TimePoint> nonce_time;  // No later than the nonce's issue.
    std::optional<TimePoint> last_answer_time;
    std::optional<TimePoint> rule_support_time;  // Of the latest report that had it.
    TimePoint next_order_time = TimePoint::min();
    wire::EnforcementReport report;  // Without the leases.
    int timeout_count = 0;           // Of consecutive orders.
    bool has_order_in_flight = false;
    bool has_refused_query = false;  // Since its latest report or order.
    uint64_t revocation_id = 0;      // See wire::Order.
  };

  // One order: all of its leases have the same member and incident.
  struct OrderPlan {
    std::vector<LeaseKey> limits;
    std::vector<LeaseKey> withdrawals;
  };

  enum class Action { kNone, kOrder, kWithdraw };

  const wire::EnforcementReport& get_report(Asn asn) const;
  TrackedLease& track_lease(const LeaseKey& key);
  bool is_own_id(const std::string& incident_id) const;
  bool owns_lease(const LeaseKey& key) const;
  bool is_shared_with_host(const LeaseKey& key) const;
  bool has_room_for(const LeaseKey& key) const;
  std::optional<LeaseKey> parse_key(Asn asn, const wire::LeaseStatus& status) const;
  void record_status(const LeaseKey& key, const wire::LeaseStatus& status, TimePoint time);
  LeaseKey select_primary_lease(const LimitKey& limit_key);
  Action select_action(const LeaseKey& key, const TrackedLease& lease, const DesiredLimit* limit,
                       const LeaseKey* primary_key) const;
  void send_order(Asn asn, const std::string& incident_id, OrderPlan plan,
                  const DesiredLimits& desired);
  wire::LimitOrder build_limit_order(const LeaseKey& key, const DesiredLimit& limit, TimePoint now);
  void handle_answer(Asn asn, const OrderPlan& plan, const wire::OrderAnswer& answer,
                     TimePoint order_time);
  void record_order_result(const LeaseKey& key, wire::LeaseStatus status, TimePoint order_time);
  void handle_completion(Asn asn, const OrderPlan& plan,
                         const std::vector<MemberFailure>& failures);

  EventLoop& loop_;
  Requester& requester_;
  std::string incident_id_;
  TrafficFilter filter_;
  MemberScope scope_;
  std::set<std::string> merged_ids_;
  std::set<std::string> overlapping_ids_;  // Includes `merged_ids_`.
  std::map<Vector, std::string> legacy_vector_ids_;
  std::function<bool(const std::string&)> is_known_id_;
  Duration min_order_timeout_{};
  std::optional<TimePoint> latest_alert_time_;
  bool may_lack_override_ = false;
  std::function<void()> on_change_;
  std::map<Asn, MemberState> members_;
  wire::SourceNetworks verified_sources_;
  Leases leases_;
  CallbackGuard guard_;
};

}  // namespace bifrost
