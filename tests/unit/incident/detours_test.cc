// Floods that leave the alliance and return.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class DetourTest : public IncidentTest {
 protected:
  void play_flood(const Path& path) {
    start_alliance();
    add_flow(path, 2000);
    open_incident();
    run_for(20s);
  }

  Names get_reentries() { return get_links(get_view().findings.reentries()); }
};

TEST_F(DetourTest, UnprobedEntryOfAMemberThatIsCrossedTwiceIsNamed) {
  unprobed_ends_ = {"b-edge@b"};
  play_flood({"b-edge", "b-edge2", "c-edge", "b-c", "a-b", "a-victim"});
  EXPECT_EQ(get_named_links(), Names{"b-edge2"});
  EXPECT_EQ(get_reentries(), Names{"c-edge"});
}

TEST_F(DetourTest, ExitBeforeAnUnprobedReentryIsNotNamed) {
  unprobed_ends_ = {"b-edge@b"};
  play_flood({"c-edge", "b-c", "b-edge2", "b-edge", "a-b", "a-victim"});
  expect_limits_throughout({"c-edge"}, 70s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(DetourTest, KnownIssueUnprobedEntryBeforeAReentryAtTheSameMemberIsMissed) {
  unprobed_ends_ = {"d-edge@d"};
  has_third_edge_at_d_ = true;
  play_flood({"d-edge", "d-edge2", "d-edge3", "a-d", "a-victim"});
  ASSERT_EQ(get_limited_links(), Names{"d-edge3"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_named_links(), Names{"d-edge2"}), R"({ "d-edge3" })");
}

TEST_F(DetourTest, KnownIssueBusyUnprobedEntryWithoutARateBalanceIsMissedBehindAReentry) {
  unprobed_ends_ = {"c-edge@c", "b-c@b", "b-c@c"};
  add_flow(kFromCViaD, 600);
  start_alliance();
  Flow& flood = add_flow(kFromD, 8000);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{0};
  open_incident(alert);
  run_for(15s);
  flood.path = kFromCViaD;
  run_for(30s);
  ASSERT_TRUE(get_limited_links().contains("d-edge"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_named_links().contains("c-edge2")), "c-edge2");
}

// Without a limit between them, only mean TTLs order two entries of one member.
TEST_F(DetourTest, SignaturesTtlsOrderIngressAndReentry) {
  has_third_edge_at_d_ = true;
  policies_['d'].requesters[get_asn('a')].mode = wire::POLICY_MODE_DRY_RUN;
  add_flow({"d-edge3", "a-d", "a-victim"}, 200).spec.headers.ttl = 255;
  start_alliance();
  add_flow({"d-edge", "d-edge2", "d-edge3", "a-d", "a-victim"}, 2000).spec.headers.ttl = 30;
  open_incident();
  run_for(20s);
  EXPECT_EQ(get_reentries(), Names{"d-edge3"});
}

// The two paths of each pair have the same matches. Whichever entry is taken for the first, the
// flood is limited, and only on links that carry it.
class UnorderedEntriesTest : public DetourTest,
                             public testing::WithParamInterface<IncidentTraffic::Path> {};

TEST_P(UnorderedEntriesTest, FloodIsLimitedOnItsOwnLinks) {
  has_third_edge_at_d_ = true;
  unprobed_ends_ = {"b-edge@b"};
  add_flow({"d-edge3", "a-d", "a-victim"}, 200).spec.headers.ttl = 255;
  add_flow(kFromB, 200).spec.headers.ttl = 255;
  start_alliance();
  Flow& flood = add_flow(GetParam(), 4000);
  flood.spec.headers.ttl = 30;
  open_incident();
  run_for(10s);
  EXPECT_LT(measure_delivered_pps(flood, 10s), 100);
  for (const Rule& rule : get_rules()) {
    EXPECT_THAT(GetParam(), testing::Contains(rule.match.link.value));
    EXPECT_THAT(rule.match.link.value, testing::HasSubstr("edge"));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Twins, UnorderedEntriesTest,
    testing::Values(IncidentTraffic::Path{"d-edge", "d-edge2", "d-edge3", "a-d", "a-victim"},
                    IncidentTraffic::Path{"d-edge3", "d-edge2", "d-edge", "a-d", "a-victim"},
                    IncidentTraffic::Path{"b-edge", "b-c", "c-edge", "b-edge2", "a-b", "a-victim"},
                    IncidentTraffic::Path{"b-edge2", "b-c", "c-edge", "b-edge", "a-b",
                                          "a-victim"}));

// The victim's router returns packets for unused addresses by its default route.
class RoutingLoopTest : public DetourTest {
 protected:
  static Path append_loop(Path path) {
    path.insert(path.end(), 21, "a-victim");
    return path;
  }
};

TEST_F(RoutingLoopTest, VictimsLinkIsNoEntry) {
  min_rate_ = {50};
  play_flood(append_loop(kFromC));
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_EQ(get_reentries(), Names{});
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(RoutingLoopTest, ShareCountsEachPacketOnce) {
  start_alliance();
  add_flow(append_loop(kFromC), 500);
  add_flow(kFromD, 1500);
  open_incident();
  run_for(3s);
  const IncidentView view = get_view();
  ASSERT_EQ(get_links(view.findings.ingress()), (Names{"c-edge", "d-edge"}));
  for (const auto& entry : view.findings.ingress())
    EXPECT_NEAR(entry.share(), entry.link() == "c-edge" ? 0.25 : 0.75, 0.08) << entry.link();
}

TEST_F(RoutingLoopTest, ClientRateExcludesThePasses) {
  traffic_.are_answers_visible = true;
  min_rate_ = {50};
  add_clients(kFromC, 20);
  start_alliance();
  add_flow(kFromC, 100);
  // No probe of the victim sees an answer to these.
  add_flow(append_loop(kFromC), 1000).answer_path = {"d-edge"};
  open_incident();
  run_for(30s);
  const Rule rule = get_rule("c-edge");
  EXPECT_NEAR(rule.classes.value().verified_rate.pps, 55, 35);
}

TEST_F(RoutingLoopTest, FloodThatStartsOnTheVictimsLinkIsNamed) {
  play_flood({"a-victim", "a-victim"});
  EXPECT_EQ(get_named_links(), Names{"a-victim"});
}

TEST_F(RoutingLoopTest, UnprobedEntryOfTheVictimsMemberIsLimitedOutbound) {
  unprobed_ends_ = {"a-edge@a"};
  play_flood(append_loop({"a-edge", "a-victim"}));
  EXPECT_EQ(get_rule("a-victim").match.direction, wire::DIRECTION_OUT);
  run_for(70s);
  EXPECT_EQ(get_rule("a-victim").match.direction, wire::DIRECTION_OUT);
}

// The victim's replies to its own address would have the same matches.
TEST_F(RoutingLoopTest, KnownIssueLoopOfPossibleRepliesHidesAnUnprobedEntry) {
  unprobed_ends_ = {"a-edge@a"};
  start_alliance();
  Flow& flood = add_flow(append_loop({"a-edge", "a-victim"}), 2000);
  Alert alert = make_alert();
  flood.spec.vector = alert.filter.vector = wire::VECTOR_TCP_RST;
  flood.spec.source_prefixes = {alert.filter.destination};
  open_incident(alert);
  run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_rule("a-victim").match.direction, wire::DIRECTION_OUT),
                          "DIRECTION_OUT");
}

TEST_F(RoutingLoopTest, FloodThatStartsOnTheVictimsLinkIsLimitedInboundBesideAnUnprobedLink) {
  unprobed_ends_ = {"a-edge@a"};
  play_flood(append_loop({"a-victim"}));
  EXPECT_EQ(get_rule("a-victim").match.direction, wire::DIRECTION_IN);
}

TEST_F(RoutingLoopTest, IncidentRatesCountEachPacketOnce) {
  policies_['c'].requesters[get_asn('a')].mode = wire::POLICY_MODE_DRY_RUN;
  start_alliance();
  add_flow(append_loop(kFromC), 500);
  open_incident();
  run_for(10s);
  EXPECT_NEAR(get_view().findings.offered_pps(), 500, 100);
  EXPECT_NEAR(get_view().findings.delivered_pps(), 500, 100);
  add_flow(append_loop({"a-edge", "a-victim"}), 1000);
  run_for(15s);
  ASSERT_EQ(get_limited_links(), Names{"a-edge"});
  EXPECT_NEAR(get_view().findings.offered_pps(), 1500, 200);
  EXPECT_NEAR(get_view().findings.delivered_pps(), 500, 100);
}

TEST_F(RoutingLoopTest, RatesOfAnUnprobedEntryAreLowerBounds) {
  unprobed_ends_ = {"a-edge@a"};
  start_alliance();
  add_flow(append_loop({"a-edge", "a-victim"}), 500);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{100'000};
  open_incident(alert);
  run_for(5s);
  const wire::IncidentFindings findings = get_view().findings;
  EXPECT_TRUE(findings.is_delivered_unknown() && findings.is_offered_unknown());
  EXPECT_THAT(findings.delivered_pps(), testing::AllOf(testing::Gt(0), testing::Le(500)));
  EXPECT_THAT(findings.offered_pps(), testing::AllOf(testing::Gt(0), testing::Le(500)));
}

TEST_F(RoutingLoopTest, RatesCountOnePassBesideAnUnprobedLink) {
  unprobed_ends_ = {"a-edge@a"};
  policies_['c'].requesters[get_asn('a')].mode = wire::POLICY_MODE_DRY_RUN;
  start_alliance();
  add_flow(append_loop(kFromC), 500);
  open_incident();
  run_for(10s);
  EXPECT_NEAR(get_view().findings.delivered_pps(), 500, 100);
  set_tolerated_pps(100'000);
  add_flow({"a-edge", "a-victim"}, 1500);
  run_for(15s);
  EXPECT_NEAR(get_view().findings.delivered_pps(), 2000, 500);
}

TEST_F(RoutingLoopTest, SecondLinkThatReturnsThePacketsIsNoEntry) {
  has_second_victim_link_ = true;
  play_flood({"a-edge", "a-victim", "a-victim2", "a-victim", "a-victim2", "a-victim", "a-victim2"});
  expect_limits_throughout({"a-edge"}, 30s);
  EXPECT_EQ(get_named_links(), Names{"a-edge"});
}

// The matches also fit packets that left on the link whose probe is down, and returned from a
// detour.
TEST_F(RoutingLoopTest, SecondLinkIsNoEntryWhileAnEdgeProbeIsDown) {
  has_second_victim_link_ = true;
  start_alliance();
  kill_probe("a-edge2@a");
  add_flow({"a-edge", "a-victim", "a-victim2", "a-victim", "a-victim2"}, 2000);
  open_incident();
  run_for(5s);
  expect_limits_throughout({"a-edge"}, 90s);
}

TEST_F(RoutingLoopTest, DetourOverALinkWhoseProbeIsDownIsNoLoop) {
  has_second_victim_link_ = true;
  start_alliance();
  kill_probe("a-edge2@a");
  add_flow({"a-victim2", "a-edge2", "a-edge", "a-victim"}, 2000);
  open_incident();
  run_for(5s);
  EXPECT_EQ(get_named_links(), Names{"a-victim2"});
}

TEST_F(RoutingLoopTest, CopiesFromAnotherCustomerAreNoLoop) {
  has_second_victim_link_ = true;
  start_alliance();
  for (const char* link : {"a-edge", "a-victim2"}) {
    Flow& flow = add_flow({link, "a-victim"}, 1000);
    flow.has_identical_packets = true;
    flow.packet_seed = 1;
  }
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_limited_links(), (Names{"a-edge", "a-victim2"}));
}

}  // namespace
}  // namespace bifrost
