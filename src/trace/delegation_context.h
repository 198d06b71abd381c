// The state that a manager's requests share. It outlives them.
#pragma once

#include <algorithm>
#include <map>

#include "common/event_loop.h"
#include "trace/failed_hop_table.h"
#include "trace/neighbor_monitor.h"
#include "trace/reference_shift.h"
#include "trace/response_time_table.h"
#include "trace/validation.h"

namespace bifrost {

class DelegationTask;

// Limits the delegations that add load to an alliance that may already be overloaded.
class RetryBudget {
 public:
  // Ten operations earn one retry.
  void record_operation() { add_tokens(0.1); }
  void refund_token() { add_tokens(1); }
  void remove_all_tokens() { token_count_ = 0; }
  bool try_spend() {
    if (token_count_ < 1) return false;
    --token_count_;
    return true;
  }

 private:
  static constexpr double kMaxTokenCount = 256;

  void add_tokens(double count) { token_count_ = std::min(token_count_ + count, kMaxTokenCount); }

  double token_count_ = kMaxTokenCount;
};

struct DelegationContext {
  EventLoop& loop;
  Transport& transport;
  std::shared_ptr<const RoutingGraph> graph;
  bool duplicates_first_rounds = false;  // See DelegationLimits.
  QueueDelayMonitor queue_delays{loop};
  NeighborMonitor neighbors{loop, transport, queue_delays, graph};
  FailedHopTable failed_hops{loop};
  WindowMarginTable window_margins;
  ResponseTimeTable response_times{loop};
  // For another replica of a late or busy neighbor. Delegations earn it.
  RetryBudget replica_budget;
  // For another path to an overdue or busy member. Answers earn it.
  RetryBudget path_budget;
  // Random, so that a reply to an earlier process of this manager matches nothing.
  uint64_t next_delegation_id = loop.generate_random() >> 16;
  std::map<uint64_t, DelegationTask*> tasks;   // By the identifier of each open delegation.
  std::map<NodeId, TimePoint> progress_times;  // When each connected manager is due a reply.

  Asn get_local_asn() const { return transport.get_local_node().asn; }

  // Call when `asn` answers or times out. The time of a trace depends on its size.
  void record_response_time(const VerifiedRequest& request, Asn asn, TimePoint send_time) {
    if (request.priority != wire::PRIORITY_TRACE)
      response_times.record_response_time(asn, loop.now() - send_time);
  }

  // Returns the costs of `failed_hops`, after updating it with this manager's own connections.
  RouteCosts compute_route_costs() {
    failed_hops.remove_expired_entries();
    const Roster& roster = graph->get_roster();
    if (const Member* member = roster.find_member(get_local_asn())) {
      failed_hops.apply_statement(*member, neighbors.list_unavailable_neighbors(roster),
                                  loop.now());
    }
    return failed_hops.compute_costs();
  }
};

}  // namespace bifrost
