// The ingress member's side of an order. A requester is not trusted: the service checks each limit
// against the roster, the member's links, its policy and its own probes' evidence, and only then
// passes it to the link's enforcer. The enforcers hold the leases, so any replica can renew, list,
// approve or revoke any of them.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/event_log.h"
#include "common/event_loop.h"
#include "common/transport.h"
#include "lease/decision_service.h"
#include "lease/enforcer_view.h"
#include "lease/merge_index.h"
#include "lease/policy.h"
#include "lease/redundant_grant_index.h"
#include "lease/settings_version_table.h"
#include "roster/roster.h"
#include "trace/probe_client.h"
#include "trace/request_handler.h"

namespace bifrost {

class EnforcerPool;
class LeaseAudit;
class LeaseAuditor;
class LimitHandler;
struct Lease;

class OrderService {
 public:
  using LeaseListCallback =
      std::function<void(std::vector<wire::LeaseStatus> leases, bool is_complete)>;

  // The enforcers are those that probes.get_links() names. Construct before the loop runs.
  OrderService(EventLoop& loop, Transport& transport, EventLog& event_log, RegisterStore& registers,
               RosterHolder& roster, ProbeClient& probes, Policy policy);
  ~OrderService();

  void handle_order(const IncomingRequest& request, ReplyFunction reply);
  // Passes a new version with a quorum on to the enforcers. Ignores any other.
  void record_settings_version(Asn requester, const wire::SettingsVersion& version);
  wire::EnforcementReport build_report(Asn origin, const Prefix& watched) const;
  // `handler` runs when the reports for `prefix`, or all reports, change in more than their
  // expiries and drop totals.
  void set_report_handler(std::function<void(const std::optional<Prefix>& prefix)> handler) {
    on_report_change_ = std::move(handler);
  }
  // `handler` runs once this replica has received all decisions from each enforcer.
  void set_complete_decisions_handler(std::function<void()> handler) {
    on_complete_decisions_ = std::move(handler);
  }
  // For the instant `age` ago. Empty when no enforcer is connected.
  std::string create_nonce(Asn requester, Duration age) const;

  // Leases that are pending, active, announced, awaiting approval or in dry run.
  std::vector<wire::LeaseStatus> list_leases() const;
  // Like list_leases(), but asks the enforcers first. The list is complete if all have answered.
  void fetch_leases(const LeaseListCallback& on_done);
  // The most recently refused, revoked, withdrawn and expired ones.
  std::vector<wire::LeaseStatus> list_ended_leases() const;
  std::vector<EnforcerView> list_enforcers() const;
  // Returns a default view, which has no rule features, if the link has no enforcer.
  const EnforcerView& get_link_enforcer(const LinkId& link) const;

  DecisionService& get_decisions() { return *decisions_; }
  // Returns the events that repeat another replica's record of a decision or a grant.
  std::set<EventId> list_redundant_records() const;

  // For a reload. The mode automatic applies from a lease's next renewal.
  void set_policy(Policy policy);
  // Call after probes.get_links() has changed. The next set_policy() ends removed links' leases.
  void update_links();

 private:
  void handle_batch(const IncomingRequest& request, ReplyFunction reply);
  void process_waiting_orders(TimePoint deadline);
  void process_order(const IncomingRequest& request, ReplyFunction reply);
  void record_merges(const Lease& lease);
  void complete_restored_leases();
  bool needs_order_after_move(const Lease& lease) const;
  std::vector<wire::LeaseStatus> list_revoked_leases(Asn requester,
                                                     const std::string& incident_id) const;
  void send_settings_version(Asn requester, const wire::SettingsVersion& version);
  void close_incident(const IncomingRequest& request, const ReplyFunction& reply);
  void describe_revocation(const Lease& lease, wire::LeaseStatus& status) const;
  wire::Answer build_answer(Asn origin, std::vector<wire::LeaseStatus> leases) const;
  size_t get_replica_count() const;
  wire::DecisionHistory get_history() const;
  void terminate_forbidden_leases();

  EventLoop& loop_;
  Asn local_asn_;
  EventLog& event_log_;
  RosterHolder& roster_;
  const std::vector<Link>& links_;
  Policy policy_;
  std::vector<Policy> replaced_policies_;  // Some enforcer may still hold leases under these.
  std::unique_ptr<LeaseAudit> audit_;
  MergeIndex merges_;
  RedundantGrantIndex redundant_grants_;
  SettingsVersionTable known_settings_versions_;  // For an enforcer that restarts.
  SettingsVersionTable sent_settings_versions_;   // Since the latest connection of an enforcer.
  std::function<void()> on_complete_decisions_ = [] {};
  std::unique_ptr<EnforcerPool> enforcers_;
  std::unique_ptr<LeaseAuditor> auditor_;
  std::unique_ptr<LimitHandler> limits_;
  std::unique_ptr<DecisionService> decisions_;
  std::function<void(const std::optional<Prefix>&)> on_report_change_ = [](const auto&) {};
  TimePoint enforcer_connection_time_;  // The latest.
  // Orders wait for the event log's first catch-up, because it may lack a revocation.
  std::vector<std::pair<IncomingRequest, ReplyFunction>> waiting_orders_;
  Timer catch_up_timer_;
};

}  // namespace bifrost
