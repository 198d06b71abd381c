// What the victim must do so that an ingress member's decisions and rule features stay in effect.
#include "tests/unit/incident/incident_fixture.h"
#include "trace/neighbor_monitor.h"

namespace bifrost {
namespace {

using IngressDecisionTest = IncidentTest;

// The lease has the identifier of the replica that alerted later, which the merge replaces.
TEST_F(IngressDecisionTest, RevocationOutlastsMergeAndTakeover) {
  policies_['c'].revocation_hold = 1s;
  start_alliance();
  connect_replicas(false);
  ASSERT_TRUE(submit_alert(make_alert(), 0));
  kill_manager('a', 0);
  add_flow(kFromC, 2000);
  run_for(3s);
  id_ = submit_alert(make_alert(), 1)->incident.id;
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

TEST_F(IngressDecisionTest, ReportsOfAnEarlierReleaseDoNotWidenASignature) {
  add_clients(kFromC, 100);
  start_alliance();
  run_for(70s);
  add_flow(kFromC, 3000).spec.headers.tcp_window = 512;
  open_incident();
  run_for(5s);
  const TrafficFilter filter = get_rule("c-edge").match.filter;
  ASSERT_FALSE(filter.pattern.is_empty());
  edit_answers('c', [answer_count = std::make_shared<int>()](wire::QueryAnswer& answer, size_t) {
    if (++*answer_count % 2 == 0) return;
    answer.mutable_enforcement()->clear_rule_support();
    answer.mutable_enforcement()->clear_leases();
  });
  for (int step = 0; step < 300; ++step) {
    run_for(100ms);
    ASSERT_EQ(get_rules().size(), 1);
    ASSERT_EQ(get_rule("c-edge").match.filter, filter);
  }
}

}  // namespace
}  // namespace bifrost
