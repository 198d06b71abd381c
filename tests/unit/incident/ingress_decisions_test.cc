// What the victim must do so that an ingress member's decisions and rule features stay in effect.
#include "api/route.h"
#include "tests/unit/incident/incident_fixture.h"
#include "trace/neighbor_monitor.h"

namespace bifrost {
namespace {

using IngressDecisionTest = IncidentTest;

class AuditRouteTest : public IncidentTest {
 protected:
  // Returns the actions of the records in the response to GET /v1/audit.
  std::multiset<std::string> list_audit_actions(char member, int replica_index) {
    std::vector<Route> routes;
    add_audit_routes(routes);
    std::multiset<std::string> actions;
    const ApiReply reply([&](const ResponseBuilder& build_response) {
      const Json body = Json::parse(build_response().body);
      for (const Json& record : body.at("records"))
        actions.insert(record.at("action").get<std::string>());
    });
    const auto route = std::ranges::find(routes, "/v1/audit", &Route::path);
    EXPECT_TRUE(route->handle(get_manager(member, replica_index), {.reply = reply}));
    run_for(100ms);
    return actions;
  }

  int count_stored_events(const NodeId& node,
                          const std::function<bool(const wire::Event&)>& is_selected) {
    int event_count = 0;
    EXPECT_TRUE(disks_.at(node).scan_after(0, [&](const wire::Event& event) {
      event_count += is_selected(event) ? 1 : 0;
      return true;
    }));
    return event_count;
  }

  const std::array<NodeId, 2> ingress_nodes_ = {NodeId{get_asn('c'), Role::kManager, "0"},
                                                NodeId{get_asn('c'), Role::kManager, "1"}};
};

TEST_F(AuditRouteTest, RevocationDuringPartitionHasOneRecord) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(3s);
  network_.disconnect(ingress_nodes_[0], ingress_nodes_[1]);
  OrderService& orders = get_manager('c').get_orders();
  // The revocation is in force, but unconfirmed: the fixture's enforcer stores no decisions.
  orders.get_decisions().revoke_lease(orders.list_leases().at(0).lease_id(), "test",
                                      [](const auto& /*outcome*/) {});
  run_for(15s);
  ASSERT_EQ(get_limited_links(), Names{});
  for (const int index : {0, 1})
    EXPECT_EQ(list_audit_actions('c', index).count("lease_revoked"), 1);
  network_.connect(ingress_nodes_[0], ingress_nodes_[1]);
  run_for(3s);
  const auto is_revocation = [](const wire::Event& event) {
    return event.lease().action() == wire::LEASE_ACTION_REVOKED;
  };
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) {
      kill_managers('c');
      start_managers('c');
      run_for(3s);
    }
    for (const int index : {0, 1}) {
      ASSERT_EQ(count_stored_events(ingress_nodes_[index], is_revocation), 2);
      EXPECT_EQ(list_audit_actions('c', index).count("lease_revoked"), 1)
          << "replica " << index << ", is_restarted " << is_restarted;
    }
  }
}

// The lease has the identifier of the replica that alerted later, which the merge replaces.
TEST_F(IngressDecisionTest, RevocationOutlastsMergeAndTakeover) {
  policies_['c'].revocation_hold = 1s;
  start_alliance();
  partition_replicas();
  ASSERT_TRUE(submit_alert(make_alert(), 0));
  kill_manager('a', 0);
  add_flow(kFromC, 2000);
  run_for(3s);
  id_ = submit_alert(make_alert(), 1).value().incident.id;
  run_for(3s);
  ASSERT_EQ(get_manager('c').get_orders().list_leases().at(0).incident_id(), id_);
  start_manager('a', 0);
  connect_replicas(true);
  run_for(5s);
  ASSERT_NE(get_view().id, id_);

  revoke_lease('c');
  kill_manager('a', 1);
  expect_limits_throughout({}, 90s);
}

TEST_F(IngressDecisionTest, QueriesNameTheRevocationAlsoAfterATakeover) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(3s);
  revoke_lease('c');
  run_for(5s);
  kill_manager('a', 0);
  std::set<uint64_t> named_ids;
  edit_answers(
      'c', [](wire::QueryAnswer&, size_t) {},
      [&](wire::Query& query) {
        if (!query.has_limit_request()) return;
        const auto& revocations = query.limit_request().revocations();
        named_ids.insert(revocations.empty() ? 0 : revocations[0].revocation_id());
      });
  run_for(20s);
  EXPECT_EQ(named_ids,
            std::set{get_manager('c').get_orders().list_ended_leases().at(0).revocation_id()});
}

TEST_F(IngressDecisionTest, UpgradedReplicaGetsTheRequests) {
  start_alliance();
  const NodeId old_replica{get_asn('a'), Role::kManager, "1"};
  network_.set_protocol_revision({get_asn('b'), Role::kManager, "0"}, old_replica, 0);
  Transport& transport = network_.get_transport({get_asn('b'), Role::kManager, "0"});
  const QueueDelayMonitor queue_delays(loop_);
  const auto roster = get_manager('b').get_roster();
  const std::shared_ptr<const RoutingGraph> graph = std::make_shared<RoutingGraph>(roster);
  const NeighborMonitor neighbors(loop_, transport, queue_delays, graph);
  const Member& member = *roster->find_member(get_asn('a'));
  for (uint64_t seed = 0; seed < 4; ++seed) {
    EXPECT_EQ(neighbors.choose_replica(member, seed, {}, 1s).value().name, "0");
  }
  EXPECT_EQ(neighbors.choose_replica(member, 0, {{get_asn('a'), Role::kManager, "0"}}, 1s),
            old_replica);
}

}  // namespace
}  // namespace bifrost
