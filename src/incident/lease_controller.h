// The requester's side of an incident's leases: sends the orders that bring the members' leases in
// line with the desired limits. The members' answers are the source of truth, so leases that
// another replica ordered are renewed like the controller's own.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "common/callback_guard.h"
#include "common/event_loop.h"
#include "evidence/round_result.h"
#include "packet/traffic_filter.h"
#include "proto/incident.pb.h"
#include "trace/requester.h"

namespace bifrost {

struct DesiredLimit {
  // Absent: the link's existing leases are renewed. Otherwise a lease with this rule replaces them.
  std::optional<TrafficFilter> rule;
  double rate_pps = 0;
  wire::Placement placement = wire::PLACEMENT_INGRESS;
  const SampleSet* evidence = nullptr;
  double offered_pps = 0;  // Larger entries come first in an order.
};

using DesiredLimits = std::map<DirectedLink, DesiredLimit>;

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
  std::optional<TimePoint> last_drop_time;  // When the rule's drop counter last changed.
  wire::Limit requested;                    // The member's policy may grant a higher rate.
  int failure_count = 0;

  bool is_in_force() const;
  // The member keeps the lease: it is in force, pending, awaiting approval or in dry run.
  bool is_held() const;
  // The member decided not to enforce the lease, at least for now.
  bool is_declined() const;
};

class LeaseController {
 public:
  // `on_change` runs after the answer to an order, or its failure.
  LeaseController(EventLoop& loop, Requester& requester, std::string incident_id,
                  const TrafficFilter& filter, std::function<void()> on_change);

  // The leases of merged incidents belong to this incident too, as do all that its filter covers:
  // their incident is a duplicate that this replica has not heard of.
  void set_merged_ids(std::set<std::string> merged_ids) { merged_ids_ = std::move(merged_ids); }

  // With a `time`, members reject new leases if an operator has closed a duplicate since then.
  void set_latest_alert_time(std::optional<TimePoint> time);

  // Extends the timeout of later orders, for an alliance that answers slowly.
  void set_min_order_timeout(Duration timeout) { min_order_timeout_ = timeout; }

  // `report` answers a query that was sent at `query_time`.
  void record_report(Asn asn, const wire::EnforcementReport& report, TimePoint query_time);
  // Takes over a lease that the previous driver reported at `report_time`.
  void inherit_lease(const wire::IncidentFindings::Lease& lease, TimePoint report_time);

  void expire_leases();
  // Orders, renews and withdraws what is due.
  void send_orders(const DesiredLimits& desired);

  const std::map<LeaseKey, TrackedLease>& get_leases() const { return leases_; }
  // Returns the lease of `link` that is closest to being in force, or null.
  const TrackedLease* find_best_lease(const DirectedLink& link) const;
  bool allows_fallback(Asn asn) const;
  // True if a member refused an order for lack of evidence, so that new samples are needed.
  bool lacks_evidence() const;
  void add_limits(wire::IncidentFindings& findings) const;

 private:
  struct MemberState {
    std::string nonce;
    std::optional<TimePoint> nonce_time;  // No later than the nonce's issue.
    std::optional<TimePoint> last_answer_time;
    TimePoint next_order_time = TimePoint::min();
    bool allows_fallback = false;
    bool has_order_in_flight = false;
  };

  // One order: all of its leases have the same member and incident.
  struct OrderPlan {
    std::vector<LeaseKey> limits;
    std::vector<LeaseKey> withdrawals;
  };

  enum class Action { kNone, kOrder, kWithdraw };

  bool is_own_id(const std::string& incident_id) const;
  std::optional<LeaseKey> parse_key(Asn asn, const wire::LeaseStatus& status) const;
  void record_status(const LeaseKey& key, const wire::LeaseStatus& status, TimePoint time);
  LeaseKey select_primary_lease(const DirectedLink& link, const TrafficFilter& rule);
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
  std::set<std::string> merged_ids_;
  Duration min_order_timeout_{};
  std::optional<TimePoint> latest_alert_time_;
  std::function<void()> on_change_;
  std::map<Asn, MemberState> members_;
  std::map<LeaseKey, TrackedLease> leases_;
  CallbackGuard guard_;
};

}  // namespace bifrost
