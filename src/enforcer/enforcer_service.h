// The enforcer's state machine: it executes its managers' commands on the lease table, keeps the
// data plane equal to the table, and sends every change to all connected managers.
//
// After a restart, leases come from the data plane's rules and decisions from the decision storage
// and the managers, and a new nonce key invalidates every earlier order.
#pragma once

#include <map>
#include <vector>

#include "common/event_loop.h"
#include "common/metrics.h"
#include "common/transport.h"
#include "dataplane/data_plane.h"
#include "enforcer/decision_keeper.h"
#include "enforcer/rule_synchronizer.h"
#include "lease/final_drop_counts.h"
#include "lease/lease_table.h"
#include "lease/nonce.h"
#include "lease/settings_version_table.h"

namespace bifrost {

class EnforcerService {
 public:
  EnforcerService(EventLoop& loop, Transport& transport, DataPlane& data_plane, size_t max_rules);

  // Applies `stored`, which is absent for a missing or corrupt file. Call before the loop runs.
  void attach_decision_storage(const std::optional<wire::StoredDecisions>& stored,
                               DecisionKeeper::StoreFunction store) {
    keeper_.attach_storage(stored, std::move(store));
  }

  // Continues the drop counts of `stored`. Call before the loop runs.
  void attach_counter_storage(const wire::StoredDropCounters& stored,
                              RuleSynchronizer::StoreFunction store);

  // Call before the loop runs.
  void attach_lease_storage(wire::StoredLeases stored, LeaseSnapshot::StoreFunction store) {
    synchronizer_.attach_lease_storage(std::move(stored), std::move(store));
  }

  // Fails while the data plane is unavailable.
  Result<> check_health() const { return synchronizer_.get_readiness(); }

  // The managers get a warning while `has_failed` is set.
  void set_register_write_failed(bool has_failed) {
    if (std::exchange(has_register_write_failed_, has_failed) != has_failed) schedule_processing();
  }

  // The status lists these for the managers' `doctor`.
  void set_process_warnings(std::vector<std::string> warnings);
  // Takes the result of DataPlane::list_links() after a reload, and ends the other links' leases.
  void set_links(std::optional<std::vector<LinkId>> links);

 private:
  struct Manager {
    bool needs_whole_table = true;
    bool may_be_delayed = false;  // Its connection has not been current since an isolation.
    wire::EnforcerResponse unsent_response;
  };
  // Changes to the leases of one rule, held back until the data plane has confirmed them.
  struct PendingUpdate {
    struct WaitingCommand {
      NodeId manager;
      uint64_t command_id = 0;
      wire::LeaseStatus status;
      bool is_new_lease = false;
    };

    TimePoint deadline;
    std::map<std::string, wire::LeaseStatus> changed_leases;
    std::vector<WaitingCommand> commands;
  };
  struct CommandOutcome {
    wire::LeaseStatus status;
    std::optional<RuleMatch> rule_match;  // The result waits for this rule.
    bool is_new_lease = false;
  };

  void handle_request(const NodeId& sender, const wire::EnforcerRequest& request);
  CommandOutcome execute_command(const wire::LeaseCommand& command, TimePoint now);
  CommandOutcome grant_lease(const wire::LeaseCommand::Grant& grant,
                             const wire::SettingsVersion& version, TimePoint now);
  void expire_leases(TimePoint now);
  void hold_grant(LeaseGrant& grant);
  void release_held_grants(TimePoint now);
  void confirm_storage(const NodeId& manager, uint64_t command_id);
  CommandOutcome withdraw_lease(const wire::LeaseCommand::Withdrawal& withdrawal, TimePoint now);

  // Coalesces the data plane's events of one loop iteration.
  void schedule_processing();
  // Runs after every event.
  void process_changes();
  PendingUpdate& get_pending_update(const RuleMatch& rule_match);
  void add_result(const PendingUpdate::WaitingCommand& command, bool is_applied);
  void publish_updates(TimePoint now);
  void send_to_managers(const wire::EnforcerStatus& changes, TimePoint now);
  void add_whole_table(TimePoint now, wire::EnforcerStatus& status) const;
  wire::EnforcerStatus build_summary(TimePoint now) const;
  // Returns nullopt if the lease is not in the table.
  std::optional<wire::LeaseStatus> find_status(const std::string& lease_id, TimePoint now) const;
  void schedule_wakeup(TimePoint now);

  EventLoop& loop_;
  Transport& transport_;
  DataPlaneTraits traits_;
  std::optional<std::vector<LinkId>> links_;
  NonceKey nonce_key_;
  Duration known_suspended_duration_ = loop_.get_suspended_duration();
  // Until then, or until the data plane is ready, the table is incomplete and is not published.
  std::optional<TimePoint> startup_deadline_;
  LeaseTable table_;
  DecisionKeeper keeper_{loop_, transport_.get_local_node().asn, table_,
                         [this] { schedule_processing(); }};
  SettingsVersionTable settings_versions_;
  std::vector<wire::Decision> unsent_decisions_;
  // Grants that await approval only because the decisions may be incomplete, by lease id.
  std::map<std::string, LeaseGrant> held_grants_;
  std::vector<std::string> process_warnings_;
  bool was_complete_ = false;
  bool was_restoring_ = false;
  bool has_register_write_failed_ = false;
  RuleSynchronizer synchronizer_;
  std::map<NodeId, Manager> managers_;
  std::map<RuleMatch, PendingUpdate> pending_updates_;
  FinalDropCounts final_drop_counts_;
  bool was_data_plane_ready_ = false;
  std::vector<std::string> published_warnings_;
  bool is_processing_scheduled_ = false;
  Timer wakeup_timer_;
  prometheus::Gauge& rule_gauge_;
  prometheus::Gauge& readiness_gauge_;
};

}  // namespace bifrost
