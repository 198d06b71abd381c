// Alerts without a vector whose destination is flooded with several vectors.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class SiblingTest : public IncidentTest {
 protected:
  static Alert make_vectorless_alert() {
    return {.filter = {make_alert().filter.destination}, .infers_vector = true};
  }

  Flow& add_vector_flow(Vector vector, const Path& path, double pps) {
    Flow& flow = add_flow(path, pps);
    apply_vector(vector, flow.spec);
    return flow;
  }

  Flow& limit_syn_flood(const Alert& alert = make_vectorless_alert()) {
    start_alliance();
    Flow& flood = add_flow(kFromC, 2000);
    open_incident(alert);
    run_for(3s);
    EXPECT_EQ(get_limited_links(), Names{"c-edge"});
    return flood;
  }

  Flow& limit_udp_flood() {
    Flow& flood = add_vector_flow(wire::VECTOR_UDP, kFromD, 500);
    run_for(3s);
    EXPECT_EQ(get_limited_links(), kBothEntries);
    return flood;
  }

  inline static const Names kBothEntries = {"c-edge", "d-edge"};
};

TEST_F(SiblingTest, LaterVectorIsShownAndClosedWithIncidentAtEveryReplica) {
  limit_syn_flood();
  limit_udp_flood();
  for (const int index : {0, 1}) {
    const IncidentView view = get_view(index);
    EXPECT_EQ(view.filter.vector, wire::VECTOR_ANY);
    EXPECT_EQ(get_links(view.findings.ingress()), kBothEntries);
    EXPECT_NEAR(view.findings.ingress(0).share(), 0.8, 0.05);
    EXPECT_EQ(view.findings.limits_size(), 2);
    EXPECT_EQ(get_service(index).list_incidents().size(), 1);
  }
  ASSERT_TRUE(close_incident(1));
  run_for(1s);
  expect_limits_throughout({}, 5s);
  EXPECT_EQ(get_named_links(), kBothEntries);
  EXPECT_EQ(get_view().filter.vector, wire::VECTOR_ANY);
}

TEST_F(SiblingTest, RuleOfFurtherVectorSparesLegitimateTrafficOnItsLink) {
  const Flow& legitimate = add_vector_flow(wire::VECTOR_TCP_ACK, kFromD, 300);
  limit_syn_flood();
  add_vector_flow(wire::VECTOR_ICMP, kFromD, 300);
  run_for(4s);
  EXPECT_EQ(get_limited_links(), kBothEntries);
  EXPECT_EQ(legitimate.dropped_count, 0);
}

TEST_F(SiblingTest, SmallLegitimateVectorThatStartsDuringIncidentIsNotLimited) {
  limit_syn_flood();
  add_vector_flow(wire::VECTOR_UDP, kFromD, 150);
  expect_limits_throughout({"c-edge"}, 10s);
}

TEST_F(SiblingTest, LargestVectorSetsMinimumSizeOfFurtherOne) {
  limit_syn_flood();
  add_vector_flow(wire::VECTOR_UDP, kFromD, 6000);
  run_for(4s);
  add_vector_flow(wire::VECTOR_ICMP, kFromB, 400);
  expect_limits_throughout(kBothEntries, 6s);
}

TEST_F(SiblingTest, ReplacingVectorOnSameLinkGetsSecondRuleAndOneEntry) {
  limit_syn_flood().pps = 0;
  const Flow& flood = add_vector_flow(wire::VECTOR_UDP, kFromC, 2000);
  run_for(3s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 30);
  EXPECT_EQ(get_rules().size(), 2);
  EXPECT_EQ(get_view().findings.ingress_size(), 1);
}

TEST_F(SiblingTest, LegitimateVectorThatRecoversIsNotLimited) {
  Flow& legitimate = add_vector_flow(wire::VECTOR_TCP_ACK, kFromD, 300);
  limit_syn_flood();
  legitimate.pps = 10;
  run_for(70s);
  legitimate.pps = 300;
  expect_limits_throughout({"c-edge"}, 8s);
  EXPECT_EQ(get_view().filter.vector, wire::VECTOR_TCP_SYN);
}

TEST_F(SiblingTest, IncidentWithVectorGetsSiblingsOnlyAfterVectorlessAlert) {
  limit_syn_flood(make_alert());
  add_vector_flow(wire::VECTOR_UDP, kFromD, 500);
  expect_limits_throughout({"c-edge"}, 4s);
  EXPECT_EQ(submit_alert(make_vectorless_alert(), 1)->incident.id, id_);
  run_for(3s);
  EXPECT_EQ(get_limited_links(), kBothEntries);
}

TEST_F(SiblingTest, AlertForVectorOfSiblingReturnsParent) {
  limit_syn_flood();
  limit_udp_flood();
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_UDP;
  EXPECT_EQ(submit_alert(alert)->incident.id, id_);
  EXPECT_EQ(get_service().get_incident(get_view().merged_ids.at(0))->id, id_);
}

TEST_F(SiblingTest, ToleratedRateAppliesToSibling) {
  Alert alert = make_vectorless_alert();
  alert.tolerated_rate = PacketRate{100};
  limit_syn_flood(alert);
  EXPECT_NEAR(measure_delivered_pps(limit_udp_flood(), 3s), 100, 20);
}

TEST_F(SiblingTest, SiblingsAndWatcherSurviveRestartOfAllReplicas) {
  limit_syn_flood();
  limit_udp_flood();
  kill_managers('a');
  add_vector_flow(wire::VECTOR_ICMP, kFromB, 500);
  start_managers('a');
  run_for(10s);
  EXPECT_EQ(get_named_links(), (Names{"b-edge", "c-edge", "d-edge"}));
  ASSERT_TRUE(close_incident());
  run_for(2s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(SiblingTest, SiblingUnknownToClosingReplicaIsClosedAfterPartition) {
  limit_syn_flood();
  connect_replicas(false);
  ASSERT_TRUE(close_incident(1));
  add_vector_flow(wire::VECTOR_UDP, kFromD, 500);
  run_for(5s);
  ASSERT_TRUE(get_limited_links().contains("d-edge"));
  connect_replicas(true);
  run_for(5s);
  EXPECT_EQ(get_limited_links(), Names{});
  EXPECT_TRUE(std::ranges::none_of(get_service().list_incidents(), &IncidentView::is_open));
}

TEST_F(SiblingTest, MembersDateVectorThatPrecedesRestartOfVictimProbe) {
  add_vector_flow(wire::VECTOR_TCP_ACK, kFromB, 500);
  limit_syn_flood();
  kill_probe("a-victim@a");
  start_probe("a-victim@a");
  limit_udp_flood();
  expect_limits_throughout(kBothEntries, 10s);
}

TEST_F(SiblingTest, UploadsFindVectorOfUnprobedEntry) {
  unprobed_ends_ = {"a-victim@a", "a-d@a", "d-edge@d"};
  limit_syn_flood();
  add_vector_flow(wire::VECTOR_UDP, kFromD, 1000);
  for (int upload = 0; upload < 8; ++upload) {
    ASSERT_TRUE(get_service().add_samples(id_, capture_delivered(1s)));
  }
  EXPECT_EQ(get_limited_links(), (Names{"a-d", "c-edge"}));
}

TEST_F(SiblingTest, SimultaneousVectorsShareRuleThatAllowsLinkBaseline) {
  add_vector_flow(wire::VECTOR_TCP_ACK, kFromD, 50);
  start_alliance();
  add_flow(kFromC, 2000);
  add_vector_flow(wire::VECTOR_UDP, kFromD, 400);
  open_incident(make_vectorless_alert());
  run_for(3s);
  ASSERT_EQ(get_limited_links(), kBothEntries);
  const Rule rule = get_rules().back();
  EXPECT_EQ(rule.match.filter.vector, wire::VECTOR_ANY);
  EXPECT_NEAR(rule.rate.pps, 55, 20);
}

TEST_F(SiblingTest, AlertRateDoesNotMakeWronglyInferredVectorAFlood) {
  const Flow& legitimate = add_vector_flow(wire::VECTOR_DNS_RESPONSE, kFromD, 900);
  start_alliance();
  add_vector_flow(wire::VECTOR_DNS_RESPONSE, kFromC, 300);
  add_flow(kFromC, 850);
  Alert alert = make_vectorless_alert();
  alert.observed_rate = PacketRate{1150};
  open_incident(alert);
  run_for(10s);
  EXPECT_EQ(legitimate.dropped_count, 0);
}

TEST_F(SiblingTest, UploadAtStandbyFindsFloodAfterLegitimateVectorWasInferred) {
  unprobed_ends_ = {"a-victim@a", "a-b@a", "a-d@a"};
  add_vector_flow(wire::VECTOR_TCP_ACK, kFromD, 300);
  start_alliance();
  open_incident(make_vectorless_alert());
  ASSERT_TRUE(get_service().add_samples(id_, capture_delivered(1s)));
  run_for(5s);
  ASSERT_EQ(get_view().filter.vector, wire::VECTOR_TCP_ACK);
  add_flow(kFromC, 2000);
  ASSERT_TRUE(get_service(1).add_samples(id_, capture_delivered(2s)));
  run_for(3s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(SiblingTest, LegitimateVectorInUploadsGetsNoSibling) {
  unprobed_ends_ = {"a-victim@a", "a-b@a", "a-d@a"};
  add_vector_flow(wire::VECTOR_TCP_ACK, kFromD, 30);
  start_alliance();
  add_flow(kFromC, 3000);
  open_incident(make_vectorless_alert());
  for (int count = 0; count < 8; ++count) {
    ASSERT_TRUE(get_service().add_samples(id_, capture_delivered(1s)));
  }
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_EQ(get_view().filter.vector, wire::VECTOR_TCP_SYN);
}

TEST_F(SiblingTest, IdleParentStaysOpenUntilSiblingIsIdle) {
  limit_syn_flood().pps = 0;
  Flow& flood = limit_udp_flood();
  run_for(3min);
  flood.pps = 0;
  run_for(14min);
  EXPECT_TRUE(get_view().is_open());
  run_for(2min);
  EXPECT_TRUE(std::ranges::none_of(get_service().list_incidents(), &IncidentView::is_open));
}

}  // namespace
}  // namespace bifrost
