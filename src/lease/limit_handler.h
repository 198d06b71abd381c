// Checks one ordered limit against the roster, the member's links, its policy and its own probes'
// evidence, and then passes it to the link's enforcer. Also passes on withdrawals.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lease/enforcer_pool.h"
#include "lease/evidence_checker.h"
#include "lease/lease_auditor.h"
#include "lease/peer_tracker.h"
#include "lease/policy.h"
#include "roster/roster.h"
#include "trace/request_handler.h"

namespace bifrost {

class LimitHandler {
 public:
  using StatusCallback = std::function<void(wire::LeaseStatus status)>;

  struct Dependencies {
    EventLoop& loop;
    Asn local_asn;
    RosterHolder& roster;
    ProbeClient& probes;
    const Policy& policy;
    EnforcerPool& enforcers;
    const LeaseAudit& audit;
    LeaseAuditor& auditor;
    std::function<size_t()> get_replica_count;
  };

  explicit LimitHandler(const Dependencies& dependencies);

  // `lease` is the decoded `limit` of the order in `request`.
  void handle_limit(const IncomingRequest& request, const wire::LimitOrder& limit,
                    const Result<Lease>& lease, const StatusCallback& on_done);
  void withdraw_lease(const IncomingRequest& request, const std::string& lease_id,
                      StatusCallback on_done);
  // Ends a lease at its link's previous enforcer once the new one has the rule.
  void complete_move(const wire::LeaseStatus& status);
  PeerTracker& get_peer_tracker() { return peer_tracker_; }
  wire::PolicyMode select_mode(const Lease& lease) const;

 private:
  std::optional<Lease> find_predecessor(const Lease& lease) const;
  bool lacks_rule_capacity(const Lease& lease) const;
  void grant_lease(const Lease& lease, wire::LeaseCommand command, StatusCallback on_done);

  Asn local_asn_;
  RosterHolder& roster_;
  const std::vector<Link>& links_;
  const Policy& policy_;
  EnforcerPool& enforcers_;
  const LeaseAudit& audit_;
  LeaseAuditor& auditor_;
  std::function<size_t()> get_replica_count_;
  EvidenceChecker evidence_;
  PeerTracker peer_tracker_;
  // Ordered through this replica at a link's new enforcer while the previous one holds them.
  std::set<std::string> moving_lease_ids_;
};

}  // namespace bifrost
