// A manager's connections to its own enforcers. It keeps a copy of each lease table, creates
// nonces, and gives every enforcer all known decisions before any command.
// It also merges the enforcers' decisions, which another replica may have made.
//
// An enforcer without a link may have been shut down for good, so the pool depends on it only while
// it is connected and holds a live lease.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "common/event_loop.h"
#include "common/link.h"
#include "common/transport.h"
#include "lease/decision_table.h"
#include "lease/enforcer_channel.h"
#include "lease/enforcer_view.h"
#include "lease/final_drop_counts.h"
#include "lease/lease_copies.h"
#include "lease/nonce_issuer.h"

namespace bifrost {

class EnforcerPool {
 public:
  using CommandResult = EnforcerChannel::CommandResult;
  using CommandCallback = EnforcerChannel::CommandCallback;
  using LeasePredicate = std::function<bool(const Lease& lease, wire::LeaseState state)>;

  struct Callbacks {
    // `is_auditor` is true at one of the member's replicas.
    std::function<void(const wire::LeaseStatus& status, bool is_auditor)> on_change;
    // A report for `prefix` has changed in more than its expiries and drop totals. Without a
    // prefix, that holds for all reports, or for their nonces.
    std::function<void(const std::optional<Prefix>& prefix)> on_report_change;
    std::function<void()> on_connected;  // An enforcer has sent its whole table.
    // An enforcer has passed on a decision that this replica lacked. `is_new` is false for one
    // from its whole table.
    std::function<void(const wire::Decision& decision, bool is_new)> on_decision;
    // Each enforcer has now sent a table with all decisions.
    std::function<void()> on_complete_decisions;
    std::function<size_t()> get_replica_count;
    std::function<wire::DecisionHistory()> get_history;  // Of the event log alone.
  };

  EnforcerPool(EventLoop& loop, Transport& transport, const std::vector<Link>& links,
               Callbacks callbacks);

  // Call after the constructor's `links` have changed.
  void update_links();

  // `on_done` runs once; during the call if the enforcer is not connected.
  void send_command(const std::string& enforcer_name, wire::LeaseCommand command,
                    CommandCallback on_done);
  // Returns false if `decision` is known already, or is only an audit record.
  bool add_decision(const wire::Decision& decision);
  // Applies to earlier revocations too, here and at the enforcers.
  void set_hold_duration(Duration duration);
  // Passes true to `on_done` if every enforcer has applied all decisions that were added so far.
  void confirm_decisions(std::function<void(bool is_confirmed)> on_done);
  // Succeeds if every enforcer has answered and has restored its leases, so that the copies of the
  // leases and decisions are complete and no older than this call.
  void refresh_leases(std::function<void(Result<>)> on_done);
  // Passes true to `on_done` if each enforcer in `names` has those decisions on its disk.
  void confirm_storage(const std::set<std::string>& names, std::function<void(bool)> on_done);
  LeaseVerdict get_verdict(const Lease& lease) const;
  // True if another link has a later revocation, which covers `lease` only if its enforcer is
  // router-wide, and that enforcer has not connected yet.
  bool has_ambiguous_revocation(const Lease& lease) const;
  const DecisionTable& get_decisions() const { return decisions_; }
  // Raises the dropped_packet_count of a status without a rule to that of its last rule.
  void add_final_drop_count(wire::LeaseStatus& status) const;
  std::vector<std::string> list_lease_ids_with_final_count() const;

  // For the instant `age` ago. Empty when no enforcer is connected.
  std::string create_nonce(Asn requester, Duration age = {}) const;
  // See NonceIssuer.
  std::string advance_nonce(const std::string& enforcer_name, Asn requester, std::string_view nonce,
                            Duration age) const;
  // Fails with kUnavailable if the enforcer is not connected, and kTimeout for a stale nonce.
  Result<> check_nonce(const std::string& enforcer_name, Asn requester,
                       std::string_view nonce) const;

  // Returns the enforcer that holds the lease, or else the enforcer of `link`, or else "".
  std::string find_enforcer(const std::string& lease_id, const std::string& link) const;
  // Returns the enforcers that hold the live lease although its link has moved to another.
  std::vector<std::string> list_previous_holders(const std::string& lease_id) const;
  // Searches only the enforcer `enforcer_name`, unless that is empty.
  std::optional<wire::LeaseStatus> find_live_lease(const std::string& lease_id,
                                                   const std::string& enforcer_name = "") const;
  // The whole port for an unknown lease. No status from the pool has a scope.
  PeerScope get_peer_scope(const std::string& lease_id) const;
  // Selects among the live leases and those that were revoked within the default lifetime. The
  // leases of a disconnected enforcer remain until they expire, as their rules do.
  std::vector<wire::LeaseStatus> list_leases(const LeasePredicate& is_selected,
                                             const std::string& enforcer_name = "") const;
  // The same, among the leases whose owned prefix overlaps `prefix`.
  std::vector<wire::LeaseStatus> list_overlapping_leases(const Prefix& prefix,
                                                         const LeasePredicate& is_selected) const;
  // The same, among the leases of one incident.
  std::vector<wire::LeaseStatus> list_incident_leases(Asn requester, const std::string& incident_id,
                                                      const LeasePredicate& is_selected) const;
  size_t count_live_leases(Asn requester) const;
  // Of the enforcer that has the most.
  int64_t count_free_rules() const;
  // The result is valid until the next event.
  std::set<std::string_view> list_live_incident_ids(Asn requester) const;
  std::vector<EnforcerView> list_enforcers() const;
  // Returns a default view if the link has no enforcer.
  const EnforcerView& get_link_enforcer(const LinkId& link) const;
  void add_rule_support(wire::EnforcementReport& report) const;

 private:
  struct Enforcer {
    NodeId node;
    EnforcerView view;
    std::unique_ptr<NonceIssuer> nonces;
    LeaseCopies leases;
    // Missing from the whole table of an enforcer that has not read its router's rules yet.
    LeaseCopies::Map unlisted_leases;
    std::unique_ptr<EnforcerChannel> channel;
    FinalDropCounts final_drop_counts;  // Of the current connection.
    std::vector<std::string> missing_link_warnings;
    std::set<LinkId> links;
    wire::EnforcerStatus link_status;   // The latest whole table, without leases and decisions.
    bool has_sent_whole_table = false;  // At least once since this process started.
    bool has_sent_complete_decisions = false;  // At least once since this process started.
    Timer history_timer;
  };

  void handle_status(Enforcer& enforcer, const wire::EnforcerStatus& status);
  void store_status(Enforcer& enforcer, wire::LeaseStatus status, TimePoint status_time,
                    bool is_auditor);
  void add_selected_lease(const Enforcer& enforcer, const LeaseCopy& copy,
                          const LeasePredicate& is_selected,
                          std::vector<wire::LeaseStatus>& leases) const;
  std::set<LinkId> list_links(const Enforcer& enforcer) const;
  Enforcer& find_or_add_enforcer(const std::string& name);
  bool is_required(const Enforcer& enforcer) const;
  bool holds_live_lease(const Enforcer& enforcer, const std::string& lease_id) const;
  // True if the lease's link has moved to another enforcer, which holds the lease too.
  bool is_superseded(const LeaseCopy& copy) const;
  // Compares the configured links with those that the enforcer has reported.
  void compare_links(Enforcer& enforcer);
  void begin_whole_table(Enforcer& enforcer, const wire::EnforcerStatus& status);
  static void complete_status(const Enforcer& enforcer, TimePoint expiry,
                              wire::LeaseStatus& status);
  void merge_decisions(Enforcer& enforcer, const wire::EnforcerStatus& status, bool is_whole_table);
  // Repeats the state of the history for as long as the enforcer may lack decisions.
  void schedule_history(Enforcer& enforcer);
  void handle_response(Enforcer& enforcer, wire::EnforcerResponse& response);
  void handle_disconnection(Enforcer& enforcer);
  bool complete_request(const Enforcer& enforcer, wire::EnforcerRequest& request,
                        bool needs_all_decisions) const;
  void name_peers(const Enforcer& enforcer, wire::LeaseStatus& status) const;
  void add_affected_links(const Enforcer& enforcer, wire::LeaseStatus& status) const;
  wire::LeaseState get_state(const Enforcer& enforcer, const LeaseCopy& copy) const;
  wire::LeaseStatus get_status(const Enforcer& enforcer, const LeaseCopy& copy) const;
  std::optional<PeerStatus> find_connection(const std::string& enforcer_name) const;

  EventLoop& loop_;
  Transport& transport_;
  const std::vector<Link>& links_;
  Callbacks callbacks_;
  DecisionTable decisions_;
  Duration hold_duration_{};
  std::map<std::string, Enforcer> enforcers_;
  uint64_t first_command_id_;
};

}  // namespace bifrost
