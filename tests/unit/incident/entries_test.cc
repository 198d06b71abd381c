// Entries behind non-members, unprobed links, failed members and members that lie.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using testing::IsEmpty;

void claim_all_samples(wire::LinkResult& link, Direction direction, size_t sample_count) {
  std::vector<uint32_t> indexes(sample_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  wire::DirectionResult& result = *link.add_results();
  result.set_direction(direction);
  *result.add_matches()->mutable_samples() = encode_index_set(indexes);
  wire::RateReport& rates = *result.mutable_rates();
  rates.set_offered_pps(1e9);
  rates.set_observed_packet_count(1e9);
  rates.set_is_exact(true);
  rates.set_mean_ttl(255);
}

void claim_link(wire::QueryAnswer& answer, const std::string& name, Asn peer, size_t sample_count) {
  wire::LinkResult& link = *answer.add_links();
  link.set_link(name);
  link.set_kind(peer == Asn{} ? wire::LINK_KIND_EXTERNAL : wire::LINK_KIND_MEMBER);
  link.set_peer_asn(peer.value);
  for (const Direction direction : kDirections) claim_all_samples(link, direction, sample_count);
}

TEST_F(IncidentTest, ReentryIsLabelledAndHasNoShareOfItsOwn) {
  add_flow(kFromD, 200);
  start_alliance();
  add_flow(kFromCViaD, 4000);
  open_incident();
  run_for(100ms);
  expect_limits_throughout({"c-edge", "d-edge"}, 40s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_NEAR(get_view().findings.ingress(0).share(), 4000.0 / 4200, 0.05);
  EXPECT_EQ(get_links(get_view().findings.reentries()), Names{"d-edge"});
}

TEST_F(IncidentTest, ClientsOnDirectRouteDoNotHideFloodThatReenters) {
  traffic_.are_answers_visible = true;
  add_clients(kFromC, 500);
  start_alliance();
  add_flow(kFromCViaD, 100);
  open_incident();
  run_for(5s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, LimitKeepsItsClassesWhenItBecomesReentry) {
  traffic_.are_answers_visible = true;
  add_clients(kFromD, 200);
  start_alliance();
  add_flow(kFromCViaD, 4000);
  open_incident();
  for (int step = 0; step < 60; ++step) {
    run_for(500ms);
    const IncidentView view = get_view();
    ASSERT_EQ(get_links(view.findings.reentries()), Names{"d-edge"}) << step;
    ASSERT_EQ(view.findings.limits_size(), 2);
    for (const auto& lease : view.findings.limits())
      ASSERT_TRUE(lease.status().limit().has_classes()) << step;
  }
}

TEST_F(IncidentTest, LimitOfReentryEndsOnceFirstEntryIsLimited) {
  const Flow& legitimate = add_flow(kFromD, 200);
  start_alliance();
  add_flow(kFromCViaD, 4000);
  open_incident();
  run_for(1s);
  EXPECT_NEAR(measure_delivered_pps(legitimate, 69s), 200, 10);
  expect_limits_throughout({"c-edge"}, 30s);
}

TEST_F(IncidentTest, ReentryAtSameMemberIsOrderedByTtl) {
  start_alliance();
  add_flow({"b-edge2", "b-c", "c-edge", "b-edge", "a-b", "a-victim"}, 3000).spec.headers.ttl = 64;
  open_incident();
  run_for(15s);
  EXPECT_EQ(get_named_links(), Names{"b-edge2"});
  EXPECT_EQ(get_links(get_view().findings.reentries()), Names{"b-edge"});
}

TEST_F(IncidentTest, ReentryIsLimitedIfFirstEntryDeclines) {
  policies_['c'].defaults.mode = wire::POLICY_MODE_DRY_RUN;
  start_alliance();
  add_flow(kFromCViaD, 3000);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"d-edge"}, 70s);

  const wire::IncidentFindings findings = get_view().findings;
  EXPECT_EQ(get_links(findings.ingress()), Names{"c-edge"});
  ASSERT_EQ(findings.limits_size(), 2);
  EXPECT_EQ(findings.limits(0).status().state(), wire::LEASE_STATE_DRY_RUN);
  EXPECT_EQ(findings.limits(1).status().limit().placement(), wire::PLACEMENT_REENTRY);
}

// A link's mean TTL includes its other traffic.
TEST_F(IncidentTest, KnownIssueMixedTtlsSwapEntryAndReentry) {
  add_flow(kFromB, 200).spec.headers.ttl = 255;
  start_alliance();
  add_flow({"b-edge2", "b-c", "c-edge", "b-edge", "a-b", "a-victim"}, 3000);
  open_incident();
  run_for(15s);
  ASSERT_EQ(get_limited_links(), (Names{"b-edge", "b-edge2"}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_named_links(), Names{"b-edge2"}), "b-edge2");
}

// The entry has the flood's header value and 120 packets in 10 s, but under 0.1% of the flood.
TEST_F(IncidentTest, KnownIssueVerySmallEntryIsNotNamed) {
  start_alliance();
  add_flow(kFromC, 30'000).spec.headers.tcp_window = 512;
  add_flow(kFromD, 12).spec.headers.tcp_window = 512;
  open_incident();
  run_for(10s);
  ASSERT_TRUE(get_named_links().contains("c-edge"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_named_links().contains("d-edge")), "d-edge");
}

TEST_F(IncidentTest, ReentryIsReleasedWhenFirstEntryAnswers) {
  add_flow(kFromD, 100);
  start_alliance();
  kill_managers('c');
  add_flow(kFromCViaD, 3000);
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"d-edge"});
  start_managers('c');
  run_for(5s);
  expect_limits_throughout({"c-edge", "d-edge"}, 55s);
  run_for(15s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, FindsOwnEntryThatIsSampledOnlyOnItsExitLink) {
  add_flow(kFromB, 200);
  start_alliance();
  kill_probe("a-victim@a");
  add_flow({"a-edge", "a-edge2", "d-edge", "a-d", "a-victim"}, 3000);
  kill_probe("a-d@a");
  open_incident();
  run_for(1s);
  start_probe("a-victim@a");
  expect_limits_throughout({"a-edge", "d-edge"}, 20s);
  EXPECT_EQ(get_named_links(), Names{"a-edge"});
}

TEST_F(IncidentTest, FindsEntryBehindUnprobedMember) {
  unprobed_ends_ = {"a-b@b", "b-c@b", "b-edge@b", "b-edge2@b"};
  start_alliance();
  add_flow(kFromC, 3000);
  open_incident();
  run_for(100ms);
  expect_limits_throughout({"c-edge"}, 10s);
  EXPECT_THAT(get_view().findings.boundaries(), IsEmpty());
  EXPECT_THAT(get_view().unreached, IsEmpty());
}

TEST_F(IncidentTest, FindsEntryBehindDeadMember) {
  start_alliance();
  kill_managers('b');
  add_flow(kFromC, 3000);
  open_incident();
  run_for(1200ms);
  expect_limits_throughout({"c-edge"}, 10s);
  EXPECT_THAT(get_view().findings.boundaries(), IsEmpty());
  ASSERT_EQ(get_view(1).unreached.size(), 1);
  EXPECT_EQ(get_view(1).unreached[0].asn, get_asn('b'));
}

TEST_F(IncidentTest, SilentMemberDelaysLimitsByOneSecondAtMost) {
  start_alliance();
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    if (sender.asn == get_asn('d') && message.has_delegation_reply()) {
      message.mutable_delegation_reply()->clear_answers();
    }
    return true;
  });
  add_flow(kFromC, 3000);
  open_incident();
  run_for(1100ms);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, UnprobedEdgeIsLimitedOnOutboundLink) {
  unprobed_ends_ = {"c-edge@c"};
  start_alliance();
  add_flow(kFromC, 3000);
  open_incident();
  run_for(1s);
  ASSERT_EQ(get_limited_links(), Names{"b-c"});
  EXPECT_EQ(get_rules()[0].match.direction, wire::DIRECTION_OUT);
  EXPECT_EQ(get_view().findings.ingress(0).asn(), get_asn('c').value);
}

TEST_F(IncidentTest, UnprobedPeerThatNeverHadSampleMakesNoBoundary) {
  unprobed_ends_ = {"b-edge@b", "b-c@b", "b-c@c"};
  start_alliance();
  add_flow(kFromB, 3000);
  open_incident();
  run_for(1s);
  EXPECT_EQ(get_limited_links(), Names{"a-b"});
}

TEST_F(IncidentTest, MatchBehindUnprobedPeerExplainsSample) {
  unprobed_ends_ = {"a-edge@a", "a-b@a", "a-b@b", "b-c@b"};
  start_alliance();
  add_flow(kFromC, 3000);
  open_incident();
  run_for(1s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, TransitWithLegitimateUnprobedEdgeIsNotLimited) {
  unprobed_ends_ = {"b-edge@b"};
  add_flow(kFromB, 200);
  start_alliance();
  add_flow(kFromC, 5000);
  open_incident();
  run_for(100ms);
  for (int upload = 0; upload < 40; ++upload) {
    ASSERT_TRUE(get_service().add_samples(id_, capture_delivered(500ms)));
    ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  }
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, ProbeGapMakesBoundaryInsteadOfIngress) {
  unprobed_ends_ = {"c-edge2@c"};
  start_alliance();
  kill_probe("c-edge@c");
  add_flow(kFromC, 3000);
  open_incident();
  expect_limits_throughout({}, 15s);
  const wire::IncidentFindings findings = get_view().findings;
  EXPECT_THAT(findings.ingress(), IsEmpty());
  ASSERT_EQ(findings.boundaries_size(), 1);
  EXPECT_EQ(findings.boundaries(0).boundary_asn(), get_asn('c').value);
}

TEST_F(IncidentTest, LimitHoldsWhileEntryProbeIsDown) {
  start_alliance();
  add_flow(kFromC, 1000);
  open_incident();
  run_for(3s);
  kill_probe("c-edge@c");
  expect_limits_throughout({"c-edge"}, 140s);
}

TEST_F(IncidentTest, BoundaryIsNotLimitedByDefault) {
  start_alliance();
  kill_managers('c');
  add_flow(kFromC, 3000);
  open_incident();
  expect_limits_throughout({}, 20s);
  EXPECT_EQ(get_links(get_view().findings.boundaries()), Names{"b-c"});
  EXPECT_THAT(get_view().findings.limits(), IsEmpty());
  EXPECT_LT(get_view().findings.round_count(), 16);
}

TEST_F(IncidentTest, FallbackFollowsGracePeriodAndIsReleased) {
  policies_['b'].defaults.allow_fallback = true;
  start_alliance();
  kill_managers('c');
  add_flow(kFromC, 3000);
  open_incident();
  expect_limits_throughout({}, 5s);
  run_for(3s);
  expect_limits_throughout({"b-c"}, 10s);
  EXPECT_THAT(get_named_links(), IsEmpty());

  start_managers('c');
  run_for(25s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_THAT(get_view().findings.boundaries(), IsEmpty());
}

TEST_F(IncidentTest, GracePeriodDoesNotRunWhileRateIsUnknown) {
  policies_['b'].defaults.allow_fallback = true;
  start_alliance();
  kill_managers('c');
  add_flow(kFromC, 3000);
  open_incident();
  run_for(2s);
  kill_probe("b-c@b");
  run_for(10s);
  start_probe("b-c@b");
  expect_limits_throughout({}, 5s);
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"b-c"});
}

TEST_F(IncidentTest, FallbackFacesRefusingIngress) {
  policies_['a'].defaults.allow_fallback = true;
  policies_['b'].defaults.allow_fallback = true;
  policies_['c'].protected_destinations = {make_alert().filter.destination};
  start_alliance();
  add_flow(kFromC, 3000);
  add_flow(kFromD, 1000);
  open_incident();
  run_for(10s);
  expect_limits_throughout({"b-c", "d-edge"}, 20s);
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(IncidentTest, MemberThatClaimsEverythingChangesNoOtherLimit) {
  add_flow(kFromD2, 200);
  start_alliance();
  edit_answers('c', [](wire::QueryAnswer& answer, size_t sample_count) {
    answer.clear_links();
    claim_link(answer, "b-c", get_asn('b'), sample_count);
    claim_link(answer, "c-edge", {}, sample_count);
  });
  add_flow(kFromB, 4900);
  add_flow(kFromD, 100);
  open_incident();
  run_for(200ms);
  expect_limits_throughout({"b-edge", "d-edge"}, 20s);
  EXPECT_EQ(get_named_links(), (Names{"b-edge", "d-edge"}));
}

TEST_F(IncidentTest, InventedFirstEntryDoesNotDelayLimits) {
  add_flow(kFromD2, 200);
  start_alliance();
  edit_answers('c', [](wire::QueryAnswer& answer, size_t sample_count) {
    answer.clear_links();
    claim_link(answer, "c-edge", {}, sample_count);
  });
  const Flow& flood = add_flow(kFromB, 5000);
  open_incident();
  run_for(100ms);
  expect_limits_throughout({"b-edge"}, 20s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 50);
}

}  // namespace
}  // namespace bifrost
