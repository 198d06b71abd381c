// The requester's side of an incident's leases: sends the orders that bring the members' leases in
// line with the desired limits. The members' answers are the source of truth, so leases that
// another replica ordered are renewed like the controller's own.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "common/callback_guard.h"
#include "common/event_loop.h"
#include "incident/incident_settings.h"
#include "incident/planning/lease_set.h"
#include "proto/incident.pb.h"
#include "trace/requester.h"
#include "trace/unreached.h"

namespace bifrost {

using MemberNonces = google::protobuf::RepeatedPtrField<wire::MemberNonce>;

enum class LeaseKind { kLimit, kRedirect, kSourceLimit };

class LeaseController {
 public:
  // `on_change` runs when an order or an expiry is due, and after an order has ended, unless it has
  // only renewed its leases. Leases of another kind than `kind` are ignored.
  LeaseController(EventLoop& loop, Requester& requester, std::function<void()> on_change,
                  LeaseKind kind = LeaseKind::kLimit)
      : loop_(loop), requester_(requester), kind_(kind), on_change_(std::move(on_change)) {}

  // The controller owns the leases of `settings.id` and `settings.merged_ids`. It also adopts those
  // of an unknown id for its own destination, which is a duplicate that this replica lacks.
  void apply_settings(const IncidentSettings& settings);
  void set_verified_sources(std::span<const Prefix> sources) {
    verified_sources_ = encode_source_networks(sources);
  }
  // With this, members reject new leases if an operator has closed a duplicate since the alert.
  std::optional<wire::AgedFilter> encode_latest_alert() const;
  // Absent while every replica has the settings, because then no driver can lack them.
  std::optional<wire::SettingsVersion> find_query_settings_version() const;
  // With these, members apply their operators' decisions to a lease of `incident_id`.
  google::protobuf::RepeatedPtrField<std::string> list_other_ids(
      const std::string& incident_id) const;
  // With these, a member that was restored from old disks detects that it lacks a revocation.
  void add_revocations(wire::LimitRequest& request) const;

  // Later renewals go through `batcher`, which must outlive the controller. May be null.
  void set_renewal_batcher(Requester* batcher) { renewal_batcher_ = batcher; }
  // Extends the timeout of later orders, for an alliance that answers slowly.
  void set_min_order_timeout(Duration timeout) { min_order_timeout_ = timeout; }

  // `report` answers a query that was sent at `query_time`.
  void record_report(Asn asn, const wire::EnforcementReport& report, TimePoint query_time);
  // The member has pushed a report, and its next nonce may take `report_interval` to arrive. So the
  // renewals that are due until then become due now, which also aligns those of all incidents.
  // Returns true if an order for the member is due.
  bool advance_renewals(Asn asn, Duration report_interval);
  // True if a lease of the member would be close to its expiry after one lost report.
  bool needs_frequent_nonces(Asn asn) const;
  // Calls the next two methods for the members that a round has not reached.
  void record_failures(std::span<const UnreachedMember> unreached);
  // The member has refused a query, so only the answer to an order can report a lease's end.
  void record_query_refusal(Asn asn);
  // An overloaded manager has refused a query for the member, and may refuse every poll. Until the
  // member's next report, orders therefore fetch their own nonces.
  void record_overload(Asn asn) { members_[asn].is_overloaded = true; }
  // Takes over a lease that the previous driver reported at `report_time`. Of a known lease, it
  // takes only the flood's age, and only until this driver has seen the flood itself.
  void inherit_lease(const wire::IncidentFindings::Lease& lease, TimePoint report_time);

  // Also forgets, without a withdrawal, the leases that now belong to another target.
  MemberNonces list_nonces() const;  // Of the members with leases.
  // `arrival_time` is no earlier than the call of list_nonces().
  void inherit_nonces(const MemberNonces& nonces, TimePoint arrival_time);
  void expire_leases();
  // Orders, renews and withdraws what is due.
  void send_orders(const DesiredLimits& desired, bool may_create);

  // The id of new leases.
  const std::string& get_incident_id() const { return incident_id_; }
  const LeaseSet& get_lease_set() const { return lease_set_; }
  void add_limits(wire::IncidentFindings& findings) const;

 private:
  struct MemberState {
    std::string nonce;
    std::optional<TimePoint> nonce_time;  // No later than the nonce's issue.
    TimePoint nonce_arrival_time;
    // Likewise, for a nonce from an order's answer. Set only while `is_overloaded`.
    std::optional<TimePoint> order_nonce_time;
    TimePoint next_nonce_request_time = TimePoint::min();
    bool is_overloaded = false;  // See record_overload().
    std::optional<TimePoint> last_answer_time;
    TimePoint next_order_time = TimePoint::min();
    int timeout_count = 0;  // Of consecutive orders.
    bool has_order_in_flight = false;
    bool has_news =
        false;  // The order in flight has changed a lease, or has delayed another order.
    bool reads_further_orders = false;
    bool has_refused_query = false;  // Since its latest report or order.
    uint64_t announced_time_us = 0;  // Of the latest settings version that it has answered.
    TimePoint next_announcement_time = TimePoint::min();
    TimePoint next_lift_report_time = TimePoint::min();
    uint64_t revocation_id = 0;  // See wire::Order.

    void store_nonce(const std::string& value, TimePoint arrival_time);
    bool has_valid_nonce(TimePoint time) const;
  };

  // One order: all of its leases have the same member and incident.
  struct OrderPlan {
    std::vector<LeaseKey> limits;
    std::vector<LeaseKey> withdrawals;
    uint64_t settings_time_us = 0;  // If the order has a quorum.
    bool has_aged_nonce = false;
    bool is_renewal = true;  // It only extends leases.
  };

  enum class Action { kNone, kOrder, kWithdraw };

  void set_settings_version(const wire::SettingsVersion& version);
  void announce_settings_version();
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
  void schedule_next_order();
  void request_nonce(Asn asn);
  void send_one_way_order(Asn asn, const std::string& incident_id, OrderPlan plan,
                          const DesiredLimits& desired);
  void send_urgent_renewals(Asn asn, const std::string& incident_id, OrderPlan plan,
                            const DesiredLimits& desired);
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
  Requester* renewal_batcher_ = nullptr;
  LeaseKind kind_;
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
  wire::SettingsVersion settings_version_;
  std::set<Asn> overridden_members_;
  std::map<Asn, std::set<std::string>> lifted_links_;  // See wire::SettingsVersion.
  bool has_outdated_settings_ = false;                 // A member knows a later version.
  std::function<void()> on_change_;
  std::map<Asn, MemberState> members_;
  wire::SourceNetworks verified_sources_;
  LeaseSet lease_set_;
  LeaseSet::Leases& leases_ = lease_set_.get_leases();
  std::vector<LeaseKey> update_keys_;  // Their new rates wait for kMinRateChangeInterval.
  Timer order_timer_;
  CallbackGuard guard_;
};

}  // namespace bifrost
