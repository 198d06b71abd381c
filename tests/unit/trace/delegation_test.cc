#include <gmock/gmock.h>

#include "roster/revocations.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/trace/test_alliance.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Member 4 is behind 2, with a longer path through 3 and 5.
const Edges kRing = {{1, 2}, {2, 4}, {1, 3}, {3, 5}, {5, 4}};
const Edges kLine = {{1, 2}, {2, 3}, {3, 4}};

TEST(DelegationTest, HealthyQueryCostsOneDelegationPerMember) {
  const CounterWatcher sent_delegations("delegations_sent_total");
  const CounterWatcher answer_checks("signature_checks_total", {{"message", "answer"}});
  for (const uint32_t member_count : {40, 1000}) {
    TestAlliance alliance(generate_edges(member_count, 7), 2);
    const RequestResult result = alliance.run_request();
    EXPECT_EQ(result.answered.size(), member_count);
    EXPECT_THAT(result.failures, IsEmpty());
    EXPECT_EQ(alliance.delegation_count, member_count - 1);
  }
  EXPECT_GT(sent_delegations.get_increase(), 0);
  EXPECT_GT(answer_checks.get_increase(), 0);
}

TEST(DelegationTest, RequestToOneMemberRunsOnlyThere) {
  TestAlliance alliance(kLine);
  const RequestResult result = alliance.run_request(make_query(), {{4}, {9}});
  EXPECT_THAT(result.answered, ElementsAre(4));
  EXPECT_THAT(result.failures, ElementsAre(Pair(9, "not_in_roster")));
  EXPECT_THAT(alliance.execution_counts, ElementsAre(Pair(4, 1)));
  EXPECT_EQ(result.completion_delay, 3 * TestAlliance::kRoundTrip + 5ms);
}

TEST(DelegationTest, FollowingMatchesStopsAtTheFirstMemberWithoutOne) {
  TestAlliance alliance(kRing);
  alliance.handlers[1] = [](const IncomingRequest&, const ReplyFunction& reply) {
    wire::Answer answer;
    wire::LinkResult& link = *answer.mutable_query()->add_links();
    link.set_link("to-3");
    link.set_peer_asn(3);
    link.add_results()->add_matches()->mutable_samples()->add_deltas(0);
    reply(answer);
  };
  wire::Request request = make_query();
  request.mutable_query()->set_recursion(wire::RECURSION_FOLLOW_MATCHES);
  EXPECT_THAT(alliance.run_request(request).failures,
              ElementsAre(Pair(2, "not_asked"), Pair(4, "not_asked"), Pair(5, "not_asked")));
  EXPECT_EQ(alliance.delegation_count, 1);
}

TEST(DelegationTest, OriginListsTheMembersOfADelegationWithoutRoutes) {
  TestAlliance alliance(generate_edges(40, 7));
  alliance.interceptor = [](const NodeId&, const NodeId&, wire::Envelope& message) {
    if (message.has_delegation()) message.mutable_delegation()->clear_route_asns();
    return true;
  };
  const RequestResult result = alliance.run_request();
  EXPECT_LT(result.answered.size(), 40);
  EXPECT_EQ(result.answered.size() + result.failures.size(), 40);
}

TEST(DelegationTest, HubCoalescesAnswers) {
  Edges edges = {{1, 2}};
  for (uint32_t asn = 3; asn < 303; ++asn) edges.emplace_back(2, asn);
  TestAlliance alliance(edges);
  EXPECT_EQ(alliance.run_request().answered.size(), 302);
  EXPECT_LE(alliance.reply_counts[2], 2);
}

TEST(DelegationTest, SurveysUseOneReplicaAndOtherQueriesUseAll) {
  for (const bool is_survey : {true, false}) {
    TestAlliance alliance({{1, 2}}, 2);
    std::set<NodeId> receivers;
    alliance.interceptor = [&](const NodeId&, const NodeId& receiver, wire::Envelope& message) {
      if (message.has_delegation()) receivers.insert(receiver);
      return true;
    };
    wire::Request request = make_query();
    request.mutable_query()->set_is_survey(is_survey);
    for (int index = 0; index < 20; ++index) alliance.run_request(request);
    ASSERT_EQ(receivers.size(), is_survey ? 1 : 2);
    alliance.kill_manager(*receivers.begin());
    EXPECT_THAT(alliance.run_request(request).failures, IsEmpty());
  }
}

TEST(DelegationTest, SlowMemberDelaysNoOtherAndCausesNoHedge) {
  TestAlliance alliance(kLine, 2);
  alliance.handlers[3] = [](const IncomingRequest&, const ReplyFunction&) {};
  const auto result = alliance.start_request();
  alliance.loop.run_for(2s);
  EXPECT_THAT(result->answered, ElementsAre(1, 2, 4));
  EXPECT_LT(result->last_answer_delay, 100ms);
  EXPECT_EQ(alliance.delegation_count, 3);
  alliance.loop.run_for(1s);
  EXPECT_THAT(result->failures, ElementsAre(Pair(3, "timeout")));
}

TEST(DelegationTest, DeadMemberIsBypassedAndReportedQuickly) {
  TestAlliance alliance(kRing);
  alliance.kill_manager(make_manager_id(2));
  const RequestResult result = alliance.run_request();
  EXPECT_THAT(result.failures, ElementsAre(Pair(2, "unreachable")));
  EXPECT_LT(result.completion_delay, 100ms);
}

TEST(DelegationTest, MembersBehindDeadOnlyRelayAreListed) {
  TestAlliance alliance(kLine);
  alliance.kill_manager(make_manager_id(3));
  const RequestResult result = alliance.run_request();
  EXPECT_THAT(result.failures, ElementsAre(Pair(3, "unreachable"), Pair(4, "unreachable")));
  EXPECT_LT(result.completion_delay, 50ms);
}

TEST(DelegationTest, OriginReroutesWhenRelayHasNoOtherPath) {
  const CounterWatcher failed_hops("hops_failed_total");
  const CounterWatcher retries("member_retries_total");
  TestAlliance alliance(kRing);
  alliance.network.disconnect(make_manager_id(2), make_manager_id(4));
  EXPECT_THAT(alliance.run_request().answered, ElementsAre(1, 2, 3, 4, 5));
  EXPECT_GT(failed_hops.get_increase(), 0);
  EXPECT_GT(retries.get_increase(), 0);
}

TEST(DelegationTest, ReplicaReplacesManagerThatFailsAtAnyMoment) {
  const CounterWatcher failed_delegations("delegations_failed_total");
  const CounterWatcher hedges("delegations_hedged_total");
  const CounterWatcher lost_replies("delegation_replies_lost_total");
  for (const auto fault : {&TestAlliance::kill_manager, &TestAlliance::freeze_manager}) {
    for (int step = 0; step < 32; ++step) {
      TestAlliance alliance(kLine, 2);
      const auto result = alliance.start_request();
      alliance.loop.run_for(step / 2 * 5ms);
      (alliance.*fault)(make_manager_id(3, step % 2));
      alliance.loop.run_for(500ms);
      EXPECT_THAT(result->answered, ElementsAre(1, 2, 3, 4)) << "step " << step;
      EXPECT_TRUE(result->completion_delay);
    }
  }
  EXPECT_GT(failed_delegations.get_increase(), 0);
  EXPECT_GT(hedges.get_increase(), 0);
  EXPECT_GT(lost_replies.get_increase(), 0);
}

TEST(DelegationTest, FrozenMemberDelaysOnlyTheFirstTrace) {
  wire::Request trace = make_query();
  trace.clear_incident_id();
  TestAlliance alliance(kRing);
  alliance.freeze_manager(make_manager_id(2));
  const RequestResult first = alliance.run_request(trace);
  EXPECT_THAT(first.answered, ElementsAre(1, 3, 4, 5));
  EXPECT_LT(first.last_answer_delay, 400ms);
  alliance.loop.run_for(1s);
  const RequestResult second = alliance.run_request(trace);
  EXPECT_THAT(second.failures, ElementsAre(Pair(2, "unreachable")));
  EXPECT_LT(second.completion_delay, 100ms);
}

TEST(DelegationTest, IncidentKeepsUsingConnectedRelayAfterLongSilence) {
  TestAlliance alliance(kLine);
  alliance.set_responsive(make_manager_id(2), false);
  alliance.interceptor = [](const NodeId&, const NodeId&, wire::Envelope&) { return false; };
  EXPECT_THAT(alliance.run_request().failures, testing::Each(Pair(testing::_, "timeout")));
  alliance.interceptor = nullptr;
  EXPECT_THAT(alliance.run_request().answered, ElementsAre(1, 2, 3, 4));
}

TEST(DelegationTest, OneWayPartitionIsBypassedAndDuplicatesShareOneExecution) {
  for (const uint32_t blocked_sender : {1, 2}) {
    TestAlliance alliance(kRing);
    alliance.network.set_responsive(make_manager_id(1), make_manager_id(2), false);
    alliance.interceptor = [&](const NodeId& sender, const NodeId& receiver, wire::Envelope&) {
      return sender.asn.value != blocked_sender || receiver.asn.value != 3 - blocked_sender;
    };
    EXPECT_THAT(alliance.run_request().answered, ElementsAre(1, 2, 3, 4, 5));
    EXPECT_THAT(alliance.execution_counts, testing::Each(Pair(testing::_, 1)));
  }
}

TEST(DelegationTest, MissedHeartbeatsAloneListNobody) {
  TestAlliance alliance(kLine);
  alliance.network.set_responsive(make_manager_id(2), make_manager_id(3), false);
  EXPECT_THAT(alliance.run_request().answered, ElementsAre(1, 2, 3, 4));
}

TEST(DelegationTest, BusyRelayIsBypassedForIncidentsButNotForTraces) {
  TestAlliance alliance(kRing);
  alliance.interceptor = [](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    if (sender.asn.value == 2 && message.has_delegation_reply()) {
      message.mutable_delegation_reply()->mutable_rejection()->set_reason(
          wire::FAILURE_REASON_BUSY);
    }
    return true;
  };
  EXPECT_THAT(alliance.run_request().failures, ElementsAre(Pair(2, "busy")));
  wire::Request trace = make_query();
  trace.clear_incident_id();
  EXPECT_THAT(alliance.run_request(trace).failures, ElementsAre(Pair(2, "busy"), Pair(4, "busy")));
}

TEST(DelegationTest, OverloadGivesAnswerOrBusyAndSparesOtherOrigins) {
  const CounterWatcher busy_requests("requests_busy_total");
  for (const DelegationLimits& limits : {DelegationLimits{.admission = {2048, 2048}},
                                         DelegationLimits{.max_relayed_bytes = 100'000}}) {
    TestAlliance alliance(kLine, 1, limits);
    std::vector<std::shared_ptr<RequestResult>> results(500);
    for (auto& result : results) result = alliance.start_request(make_query(), {{2}});
    const auto other = alliance.start_request(make_query("10.3.0.1"), {{2}}, 3);
    alliance.loop.run_for(200ms);
    size_t answer_count = 0;
    for (const auto& result : results) {
      answer_count += result->answered.size();
      if (!result->answered.empty()) continue;
      EXPECT_THAT(result->failures, ElementsAre(Pair(2, "busy")));
    }
    EXPECT_GT(answer_count, 0);
    EXPECT_LT(answer_count, 50);
    EXPECT_THAT(other->answered, ElementsAre(2));
    EXPECT_LT(other->completion_delay, 30ms);
  }
  EXPECT_GT(busy_requests.get_increase(), 0);
}

TEST(DelegationTest, MemberOfNewerRosterIsListed) {
  TestAlliance alliance(kLine);
  RosterHolder& holder = alliance.managers.at(make_manager_id(4)).roster;
  std::vector<Member> members = holder.get()->get_members();
  members.push_back(make_test_member({5}, {}, {{4}}));
  holder.set(make_test_roster(members, 2));
  EXPECT_THAT(alliance.run_request().failures, ElementsAre(Pair(5, "not_in_roster")));
  alliance.managers.at(make_manager_id(1)).roster.set(holder.get());
  EXPECT_THAT(alliance.run_request().failures, ElementsAre(Pair(5, "unreachable")));
}

TEST(DelegationTest, MemberOfReceivedRosterIsListed) {
  TestAlliance alliance(kLine);
  RosterHolder& holder = alliance.managers.at(make_manager_id(1)).roster;
  std::vector<Member> members = holder.get()->get_members();
  members.push_back(make_test_member({5}, {}, {{4}}));
  holder.set(std::make_shared<Roster>(
      apply_revocations(*holder.get(), *make_test_roster(members, 2), {1}, {})));
  EXPECT_THAT(alliance.run_request().failures, ElementsAre(Pair(5, "not_in_roster")));
}

TEST(DelegationTest, RandomFaultsLeaveExactlyOneOutcomePerMember) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    TestAlliance alliance(generate_edges(30, seed), 2);
    std::mt19937_64 random(seed);
    const auto result = alliance.start_request();
    for (int index = 0; index < 20; ++index) {
      alliance.loop.run_for(random() % 8 * 1ms);
      const uint32_t asn = 2 + random() % 29;
      const NodeId node = make_manager_id(asn, random() % 2);
      random() % 2 == 0 ? alliance.kill_manager(node) : alliance.freeze_manager(node);
    }
    alliance.loop.run_for(TestAlliance::kTimeout);
    for (uint32_t asn = 1; asn <= 30; ++asn) {
      ASSERT_EQ(result->answered.count(asn) + result->failures.count(asn), 1) << "seed " << seed;
    }
    EXPECT_LT(alliance.delegation_count, 5 * 30) << "seed " << seed;
  }
}

}  // namespace
}  // namespace bifrost
