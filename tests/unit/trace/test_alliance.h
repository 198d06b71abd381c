// Delegation services on a simulated network. Member N may protect 10.N.0.0/16 (N modulo 256).
#pragma once

#include <map>
#include <set>

#include "common/enum_names.h"
#include "tests/support/simulated_network.h"
#include "tests/support/test_roster.h"
#include "trace/delegation_service.h"

namespace bifrost {

using Edges = std::vector<std::pair<uint32_t, uint32_t>>;

// A connected graph in which each member has up to two neighbors with lower ASNs, mostly hubs.
Edges generate_edges(uint32_t member_count, uint64_t seed);
NodeId make_manager_id(uint32_t asn, int replica_index = 0);
// A first round of an incident of member 1, with one sample.
wire::Request make_query(std::string_view destination = "10.1.0.1");

struct RequestResult {
  std::multiset<uint32_t> answered;
  std::map<uint32_t, std::string> failures;  // The reason, by ASN.
  std::set<uint32_t> unroutable;             // Passed to on_no_route.
  Duration last_answer_delay{};
  std::optional<Duration> completion_delay;
};

class TestAlliance {
 public:
  static constexpr Duration kRoundTrip = 20ms;
  static constexpr Duration kTimeout = 3s;

  struct Manager {
    RosterHolder roster;
    FakeSigner signer;
    std::unique_ptr<EventLoop> loop;
    std::unique_ptr<DelegationService> service;
  };

  // Without `get_round_trip`, every edge has kRoundTrip.
  explicit TestAlliance(
      const Edges& edges, int replica_count = 1, DelegationLimits limits = {},
      const std::function<Duration(uint32_t, uint32_t)>& get_round_trip = nullptr);

  // The result is filled in as the loop runs.
  std::shared_ptr<RequestResult> start_request(wire::Request request = make_query(),
                                               std::vector<Asn> targets = {}, uint32_t origin = 1);
  // Sends from member 1 and runs the loop until the timeout has passed.
  RequestResult run_request(wire::Request request = make_query(), std::vector<Asn> targets = {});

  void kill_manager(const NodeId& node);
  // The manager stays connected, but neither sends nor receives.
  void partition_manager(const NodeId& node);
  // The same, and its peers have detected the missed heartbeats.
  void freeze_manager(const NodeId& node);
  // Sets PeerStatus::is_responsive on all connections of `node`.
  void set_responsive(const NodeId& node, bool is_responsive);

  SimulatedLoop loop;
  SimulatedNetwork network{loop};
  std::map<NodeId, Manager> managers;
  SimulatedNetwork::Interceptor interceptor;  // Sees no pings.
  // If set, receives the callback of each due timer of a manager, and must run it.
  std::function<void(const NodeId&, std::function<void()>)> timer_interceptor;
  // If set, gives the CPU time that a manager has used since the loop's clock last advanced. Its
  // posted callbacks then pass `timer_interceptor` too.
  std::function<Duration(const NodeId&)> get_used_time;
  // If set, gives each manager's EventLoop::get_busy_duration().
  std::function<Duration(const NodeId&)> get_busy_duration;
  // Replaces a member's default, an empty QueryAnswer after 5 ms.
  std::map<uint32_t, RequestHandler> handlers;
  std::map<uint32_t, int> execution_counts;
  std::map<uint32_t, int> reply_counts;  // By sender.
  int delegation_count = 0;
  int ping_count = 0;  // Includes the replies.

 private:
  void add_manager(const NodeId& node, const std::shared_ptr<const Roster>& roster,
                   const DelegationLimits& limits);

  std::set<NodeId> frozen_;
};

}  // namespace bifrost
