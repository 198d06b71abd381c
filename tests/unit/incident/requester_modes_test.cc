// The verdict policy and the modes of a prefix, through whole incidents.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class PrefixPolicyTest : public IncidentTest {
 protected:
  // Starts 1,000 pps of UDP clients and then a flood with a signature, both through c-edge.
  Flow& start_flood(double pps, const PrefixSettings& settings) {
    add_flow(kFromC, 1000).spec.vector = wire::VECTOR_UDP;
    start_alliance();
    apply_settings(settings);
    run_for(5s);
    Flow& flood = add_flow(kFromC, pps);
    flood.spec.vector = wire::VECTOR_UDP;
    flood.spec.source_port = 123;
    open_incident({.filter = {make_alert().filter.destination, wire::VECTOR_UDP}});
    return flood;
  }

  void apply_settings(PrefixSettings settings) {
    settings.prefix = make_alert().filter.destination;
    for (const int index : {0, 1}) get_service(index).set_prefix_settings({settings});
  }
};

TEST_F(PrefixPolicyTest, GateProposesASmallFloodAndLimitsItOnceItExceedsTheBudget) {
  Flow& flood = start_flood(300, {.verdict_policy = wire::VERDICT_POLICY_GATED});
  expect_limits_throughout({}, 15s);
  EXPECT_EQ(flood.dropped_count, 0);
  EXPECT_EQ(get_links(get_view().findings.undecided_entries()), Names{"c-edge"});
  EXPECT_EQ(get_view(1).findings.proposals_size(), 1);
  flood.pps = 3000;
  run_for(5s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_LT(measure_delivered_pps(flood, 5s), 0.01 * flood.pps);
}

TEST_F(PrefixPolicyTest, OnlyTheGateLimitsACrowdBesideASignatureAboveTheCapacity) {
  Flow& clients = add_flow(kFromD, 1000);
  clients.spec.vector = wire::VECTOR_UDP;
  start_flood(20'000, {.capacity = PacketRate{5000}});
  clients.pps = 7000;
  run_for(2s);
  expect_limits_throughout({"c-edge"}, 20s);
  EXPECT_EQ(get_links(get_view().findings.undecided_entries()), Names{"d-edge"});
  EXPECT_EQ(get_view().findings.proposals_size(), 1);
  EXPECT_EQ(get_view().findings.overload_cause(), wire::OVERLOAD_CAUSE_POSSIBLE_CROWD);
  apply_settings({.capacity = PacketRate{5000}, .verdict_policy = wire::VERDICT_POLICY_GATED});
  run_for(15s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
  EXPECT_NEAR(measure_delivered_pps(clients, 5s), 3500, 400);
}

TEST_F(PrefixPolicyTest, OrderedProposalSurvivesATakeover) {
  const Flow& flood = start_flood(300, {.verdict_policy = wire::VERDICT_POLICY_GATED});
  run_for(5s);
  override_link("c-edge", LinkOverride::MODE_ORDERED);
  run_for(2s);
  kill_manager('a', 0);
  expect_limits_throughout({"c-edge"}, 100s);
  EXPECT_LT(measure_delivered_pps(flood, 5s), 0.02 * flood.pps);
}

TEST_F(PrefixPolicyTest, OrderOfAProposalDoesNotMoveToTheClientsAfterItsFlood) {
  Flow& flood = start_flood(300, {.verdict_policy = wire::VERDICT_POLICY_GATED});
  run_for(5s);
  override_link("c-edge", LinkOverride::MODE_ORDERED, 100);
  run_for(5s);
  ASSERT_EQ(get_rule("c-edge").match.filter.source_port, 123);
  flood.pps = 0;
  run_for(75s);
  expect_limits_throughout({}, 10s);
  kill_manager('a', 0);
  expect_limits_throughout({}, 20s);
  flood.pps = 300;
  run_for(15s);
  EXPECT_EQ(get_rule("c-edge").match.filter.source_port, 123);
}

TEST_F(PrefixPolicyTest, LargestVectorIsProposedWhileNoProbeHasACeiling) {
  start_alliance();
  add_flow(kFromC, 100).spec.vector = wire::VECTOR_TCP_ACK;
  add_flow(kFromD, 100).spec.vector = wire::VECTOR_TCP_ACK;
  Flow& flood = add_flow(kFromC, 3000);
  flood.spec.vector = wire::VECTOR_UDP;
  for (const std::string end : {"a-victim@a", "c-edge@c", "d-edge@d"}) {
    kill_probe(end);
    start_probe(end);
  }
  open_incident({.filter = {make_alert().filter.destination}});
  expect_limits_throughout({}, 15s);
  const auto proposals = get_view().findings.proposals();
  ASSERT_EQ(proposals.size(), 1);
  EXPECT_EQ(proposals[0].limit().link(), "c-edge");
  EXPECT_GT(proposals[0].legitimate_loss_fraction(), 0.9);
  override_link("c-edge", LinkOverride::MODE_ORDERED);
  run_for(2s);
  EXPECT_EQ(get_rule("c-edge").match.filter.vector, wire::VECTOR_UDP);
  EXPECT_LT(measure_delivered_pps(flood, 5s), 0.02 * flood.pps);
}

TEST_F(PrefixPolicyTest, DryRunSurvivesATakeoverWithoutTheMembersReport) {
  const Flow& flood = start_flood(3000, {.mode = wire::REQUESTER_MODE_OBSERVE});
  run_for(5s);
  network_.set_interceptor([](const NodeId& sender, const NodeId& receiver, wire::Envelope&) {
    return receiver.asn != get_asn('a') || sender.asn == receiver.asn;
  });
  kill_manager('a', 0);
  for (int step = 0; step < 100; ++step) {
    const auto leases = get_manager('c').get_orders().list_leases();
    ASSERT_EQ(std::ranges::count(leases, wire::LEASE_STATE_DRY_RUN, &wire::LeaseStatus::state), 1)
        << "at step " << step;
    // A proposal would replace the dry run, which a one-way order would then withdraw.
    ASSERT_EQ(get_view(1).findings.proposals_size(), 0) << "at step " << step;
    run_for(100ms);
  }
  EXPECT_EQ(get_view(1).driver_name, "1");
  EXPECT_EQ(flood.dropped_count, 0);
}

TEST_F(PrefixPolicyTest, ModeChangesApplyToAnOpenIncident) {
  const Flow& flood = start_flood(3000, {.mode = wire::REQUESTER_MODE_MANUAL});
  expect_limits_throughout({}, 10s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_EQ(flood.dropped_count, 0);
  for (const auto mode : {wire::REQUESTER_MODE_AUTOMATIC, wire::REQUESTER_MODE_OBSERVE,
                          wire::REQUESTER_MODE_AUTOMATIC}) {
    apply_settings({.mode = mode});
    run_for(5s);
    EXPECT_NEAR(measure_delivered_pps(flood, 5s) / flood.pps,
                mode == wire::REQUESTER_MODE_OBSERVE ? 1 : 0, 0.05);
  }
}

}  // namespace
}  // namespace bifrost
