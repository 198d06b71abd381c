#include "tests/unit/incident/reflection_fixture.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ReflectedServiceTest : public ReflectionTest,
                             public testing::WithParamInterface<std::tuple<uint16_t, bool>> {};

TEST_P(ReflectedServiceTest, LimitsTheSpoofersLinkAndSparesTheVictimsQueries) {
  port_ = std::get<0>(GetParam());
  if (std::get<1>(GetParam())) {
    victim_ = "2001:db8::1";
    reflectors_ = "2001:db9::/120";
    servers_ = "2001:dba::/126";
  }
  const Flow& queries = add_queries();
  start_alliance();
  const Flow& forged = add_forged_requests();
  alert_victim();
  run_for(1s);
  EXPECT_THAT(get_request_links(), ElementsAre("c-edge"));
  const wire::Reflection reflection = get_reflection();
  ASSERT_THAT(get_links(reflection.entries()), ElementsAre("c-edge"));
  EXPECT_TRUE(reflection.entries(0).is_forgery_proven());
  EXPECT_THAT(get_links(reflection.path()), ElementsAre("b-c", "b-edge", "c-edge"));
  EXPECT_LT(measure_delivered_pps(forged, 3s), 0.01 * forged.pps);
  EXPECT_EQ(queries.dropped_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Services, ReflectedServiceTest,
                         testing::Combine(testing::Values(53, 123, 389), testing::Bool()));

TEST_F(ReflectionTest, RenewsTheLimitWithFewRoundsAndEndsItAfterTheRequests) {
  start_alliance();
  Flow& forged = add_forged_requests();
  alert_victim();
  run_for(15s);
  const uint64_t round_count = get_reflection().round_count();
  expect_request_links_throughout({"c-edge"}, 100s);
  EXPECT_LE(get_reflection().round_count() - round_count, 21);
  EXPECT_TRUE(get_view().findings.is_flooded());
  forged.pps = 0;
  expect_request_links_throughout({"c-edge"}, 55s);
  run_for(20s);
  EXPECT_THAT(get_request_links(), IsEmpty());
  const wire::Reflection ended = get_reflection();
  EXPECT_THAT(get_links(ended.entries()), ElementsAre("c-edge"));
  run_for(30s);
  EXPECT_EQ(get_reflection().round_count(), ended.round_count());
}

TEST_F(ReflectionTest, OtherFloodsCauseNoSourceQuery) {
  add_queries();
  start_alliance();
  add_flow(kFromC, 3000);
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_ANY;
  open_incident(alert);
  run_for(10s);
  EXPECT_THAT(get_limited_links(), ElementsAre("c-edge"));
  EXPECT_THAT(get_view().findings.reflections(), IsEmpty());
}

TEST_F(ReflectionTest, FindsASecondSpooferAndANewRequestLength) {
  start_alliance();
  Flow& first = add_forged_requests();
  alert_victim();
  run_for(20s);
  add_forged_requests({"d-edge", "d-edge2"});
  run_for(6s);
  EXPECT_THAT(get_request_links(), ElementsAre("c-edge", "d-edge"));
  first.spec.headers.payload_size = kForgedPayloadSize + 1;
  run_for(10s);
  EXPECT_LT(measure_delivered_pps(first, 3s), 0.01 * first.pps);
}

TEST_F(ReflectionTest, LimitsRequestsThatCrossTheVictimsMember) {
  const Flow& queries = add_queries({"a-victim", "a-edge"});
  start_alliance();
  add_forged_requests({"d-edge", "a-d", "a-b", "b-edge"});
  alert_victim();
  run_for(1s);
  expect_request_links_throughout({"d-edge"}, 15s);
  EXPECT_EQ(queries.dropped_count, 0);
}

TEST_F(ReflectionTest, RequestsInTransitAreNoOwnQueriesWhileTheInboundProbeIsDown) {
  add_queries({"a-victim", "a-edge"});
  start_alliance();
  add_forged_requests({"d-edge", "a-d", "a-b", "b-edge"}, 10'000);
  alert_victim();
  run_for(1s);
  kill_probe("a-d@a");
  expect_request_links_throughout({"d-edge"}, 15s);
}

TEST_F(ReflectionTest, LimitsTheExitOfAMemberWhoseEntryIsUnprobed) {
  unprobed_ends_ = {"c-edge@c"};
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(2s);
  EXPECT_THAT(get_request_links(), ElementsAre("b-c"));
}

TEST_F(ReflectionTest, LimitsIdenticalRequests) {
  victim_ = "2001:db8::1";
  reflectors_ = "2001:db9::/124";
  start_alliance();
  Flow& forged = add_forged_requests();
  forged.spec.source_port = 80;
  forged.payload_prefix = 0x1700032a00000000;
  alert_victim();
  run_for(2s);
  EXPECT_THAT(get_request_links(), ElementsAre("c-edge"));
}

TEST_F(ReflectionTest, FollowsTheMatchesUpstreamInALargeAlliance) {
  offline_member_count_ = 100;
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(8s);
  EXPECT_THAT(get_request_links(), ElementsAre("c-edge"));
  EXPECT_THAT(get_reflection().unreached(), IsEmpty()) << "an offline member was asked";
}

TEST_F(ReflectionTest, ReportsRequestsThatNeverCrossTheAlliance) {
  start_alliance();
  Flow& replies = add_flow(kFromB, 3000);
  replies.spec.vector = wire::VECTOR_DNS_RESPONSE;
  alert_victim();
  run_for(120s);
  EXPECT_THAT(get_reflection().entries(), IsEmpty());
  EXPECT_GT(get_reflection().round_count(), 0);
  EXPECT_LE(get_reflection().round_count(), 6);
}

TEST_F(ReflectionTest, NamesABoundaryAtASilentMemberUntilItReturns) {
  start_alliance();
  kill_managers('c');
  add_forged_requests();
  alert_victim();
  run_for(5s);
  const wire::Reflection reflection = get_reflection();
  ASSERT_THAT(get_links(reflection.entries()), ElementsAre("b-c"));
  EXPECT_EQ(reflection.entries(0).boundary_asn(), get_asn('c').value);
  ASSERT_EQ(reflection.unreached_size(), 1);
  EXPECT_EQ(reflection.unreached(0).asn(), get_asn('c').value);
  start_managers('c');
  run_for(10s);
  EXPECT_THAT(get_request_links(), ElementsAre("c-edge"));
  EXPECT_THAT(get_links(get_reflection().entries()), ElementsAre("c-edge"));
  EXPECT_THAT(get_reflection().unreached(), IsEmpty());
}

TEST_F(ReflectionTest, MemberThatSharesNoSamplesIsStillTracedAndLimited) {
  policies_['c'].defaults.share_samples = false;
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(1s);
  expect_request_links_throughout({"c-edge"}, 70s);
}

TEST_F(ReflectionTest, NoMemberThatSharesSamplesMeansNoEntry) {
  for (const char member : {'b', 'c'}) policies_[member].defaults.share_samples = false;
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(5s);
  EXPECT_THAT(get_reflection().entries(), IsEmpty());
}

TEST_F(ReflectionTest, LimitOutlastsATakeoverAndFailedProbes) {
  add_queries();
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(5s);
  kill_manager('a', 0);
  kill_probe("a-d@a");
  kill_probe("c-edge@c");
  expect_request_links_throughout({"c-edge"}, 130s);
  EXPECT_THAT(get_links(get_reflection(1).entries()), ElementsAre("c-edge"));
}

TEST_F(ReflectionTest, LimitOutlastsARestartOfAllManagers) {
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(100s);
  kill_managers('a');
  start_managers('a');
  expect_request_links_throughout({"c-edge"}, 100s);
}

TEST_F(ReflectionTest, CloseWithdrawsTheLimitAndKeepsTheName) {
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(3s);
  ASSERT_TRUE(close_incident());
  run_for(2s);
  EXPECT_THAT(get_rules(), IsEmpty());
  for (const int index : {0, 1}) {
    EXPECT_THAT(get_links(get_reflection(index).entries()), ElementsAre("c-edge"));
    EXPECT_EQ(get_view(index).findings.request_limits().at(0).status().state(),
              wire::LEASE_STATE_WITHDRAWN);
  }
}

TEST_F(ReflectionTest, LimitOfARemovedPrefixIsNotListedAsActive) {
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(15s);
  const auto count_active_limits = [&] {
    const wire::IncidentFindings findings = get_view().findings;
    return std::ranges::count_if(findings.request_limits(), [](const auto& limit) {
      return limit.status().state() == wire::LEASE_STATE_ACTIVE;
    });
  };
  ASSERT_EQ(count_active_limits(), 1);
  for (const char member : {'a', 'b', 'c', 'd'}) {
    for (const char* name : {"0", "1"}) {
      RosterHolder& roster = get_roster_holder({get_asn(member), Role::kManager, name});
      std::vector<Member> members = roster.get()->get_members();
      members.front().prefixes.clear();
      roster.set(std::make_shared<Roster>(roster.get()->get_version() + 1, members));
    }
  }
  run_for(6s);
  ASSERT_THAT(get_request_links(), IsEmpty());
  EXPECT_EQ(count_active_limits(), 0);
  run_for(40s);
  EXPECT_EQ(count_active_limits(), 0);
}

TEST_F(ReflectionTest, UnprobedExitNeedsAnOrderForTheRequests) {
  unprobed_ends_ = {"a-edge2@a"};
  start_alliance();
  expect_no_automatic_limit(wire::REQUEST_RISK_UNPROBED_EXIT);
  override_link("c-edge", LinkOverride::MODE_ORDERED);
  expect_request_links_throughout({}, 6s);
  override_requests("c-edge", LinkOverride::MODE_ORDERED);
  run_for(1s);
  EXPECT_THAT(get_request_links(), ElementsAre("c-edge"));
  EXPECT_FALSE(get_view().findings.request_limits().at(0).status().limit().is_forgery_proven());
  override_requests("c-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(1s);
  EXPECT_THAT(get_request_links(), IsEmpty());
}

TEST_F(ReflectionTest, LiftEndsTheLimit) {
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(2s);
  override_requests("c-edge", LinkOverride::MODE_LIFTED);
  run_for(1s);
  expect_request_links_throughout({}, 10s);
}

TEST_F(ReflectionTest, GapProvesNothingUntilItEnds) {
  const Flow& queries = add_queries();
  start_alliance();
  kill_probe("a-edge@a");
  expect_no_automatic_limit(wire::REQUEST_RISK_COVERAGE_GAP);
  start_probe("a-edge@a");
  run_for(8s);
  EXPECT_THAT(get_request_links(), ElementsAre("c-edge"));
  EXPECT_EQ(queries.dropped_count, 0);
}

TEST_F(ReflectionTest, PrefixOfTwoMembersIsNotSampledOnExternalLinks) {
  prefixes_of_d_ = {"198.18.0.0/20"};
  start_alliance();
  add_forged_requests();
  alert_victim();
  expect_request_links_throughout({}, 12s);
  EXPECT_THAT(get_reflection().entries(), IsEmpty());
}

TEST_F(ReflectionTest, DeclaredMultihomingProvesNothing) {
  prefix_settings_ = {{.prefix = *parse_prefix("198.18.0.0/24"), .is_multihomed = true}};
  start_alliance();
  expect_no_automatic_limit(wire::REQUEST_RISK_MULTIHOMED);
}

TEST_F(ReflectionTest, SpooferAtTheVictimsMemberNeedsApproval) {
  has_second_victim_link_ = true;
  start_alliance();
  expect_no_automatic_limit(wire::REQUEST_RISK_SENT_BY_MEMBER, {"a-victim2", "a-b", "b-edge"});
}

TEST_F(ReflectionTest, QueriesThatLeaveByAnotherUpstreamPreventTheLimit) {
  add_queries({"c-edge", "b-c", "b-edge2"});
  start_alliance();
  expect_no_automatic_limit(wire::REQUEST_RISK_UNSEEN_QUERIES);
}

TEST_F(ReflectionTest, QueriesOfAnUndeclaredSiteOnTheSpoofersLinkPreventTheLimit) {
  add_queries({"c-edge", "b-c", "b-edge2"}, {});
  start_alliance();
  expect_no_automatic_limit(wire::REQUEST_RISK_OTHER_REQUESTS);
}

TEST_F(ReflectionTest, LinkWithOnlyQueriesOfAnUndeclaredSiteIsNoEntry) {
  port_ = 123;
  Flow& queries = add_queries({"d-edge", "d-edge2"}, {});
  queries.spec.payload_sizes.clear();
  queries.spec.headers.payload_size = kForgedPayloadSize;
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(1s);
  expect_request_links_throughout({"c-edge"}, 10s);
  EXPECT_THAT(get_links(get_reflection().entries()), ElementsAre("c-edge"));
}

TEST_F(ReflectionTest, QueriesOnTheSpoofersLinkPreventARuleThatMatchesThem) {
  add_queries(kViaSpoofer);
  start_alliance();
  expect_no_automatic_limit(wire::REQUEST_RISK_SHARED_LINK);
  EXPECT_TRUE(get_reflection().entries().at(0).is_forgery_proven());
}

TEST_F(ReflectionTest, QueriesOnTheSpoofersLinkAllowARuleThatSparesThem) {
  const Flow& queries = add_queries(kViaSpoofer);
  start_alliance();
  add_forged_requests().spec.source_port = 80;
  alert_victim();
  run_for(4s);
  expect_request_links_throughout({"c-edge"}, 20s);
  EXPECT_EQ(queries.dropped_count, 0);
}

TEST_F(ReflectionTest, QueriesThatMoveToTheLimitedLinkEndTheLimit) {
  Flow& queries = add_queries();
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(20s);
  ASSERT_THAT(get_request_links(), ElementsAre("c-edge"));
  queries.path = kViaSpoofer;
  run_for(6s);
  expect_request_links_throughout({}, 20s);
}

TEST_F(ReflectionTest, RouterWideRuleMustSpareTheQueriesOnEveryLink) {
  data_plane_traits_['c'] = {.is_router_wide = true, .features = kAllRuleFeatures};
  add_queries({"a-victim", "a-edge", "c-edge2", "b-c", "b-edge2"});
  start_alliance();
  expect_no_automatic_limit(wire::REQUEST_RISK_SHARED_LINK);
}

TEST_F(ReflectionTest, StalledMirrorAtTheVictimHidesNoQuery) {
  add_queries(kViaSpoofer);
  start_alliance();
  traffic_.hold_mirror("a-edge@a", true);
  add_forged_requests();
  alert_victim();
  expect_request_links_throughout({}, 12s);
}

}  // namespace
}  // namespace bifrost
