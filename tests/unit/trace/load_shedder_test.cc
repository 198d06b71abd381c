#include "trace/load_shedder.h"

#include <gmock/gmock.h>

#include "tests/unit/trace/shared_cpu.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LoadShedderTest : public testing::Test {
 protected:
  static constexpr Duration kTimeout = 3s;

  // `name` is also the delegation's signature, by which the callbacks identify it.
  bool defer_request(const std::string& name, const wire::Request& request, Duration wait = 50ms,
                     Asn origin = {1}) {
    wire::Delegation delegation;
    delegation.mutable_request()->set_signer_asn(origin.value);
    delegation.mutable_request()->set_payload(request.SerializeAsString());
    delegation.mutable_request()->set_signature(name);
    return shedder_.defer_delegation(make_manager_id(origin.value), delegation, wait,
                                     loop_.now() - wait + kTimeout);
  }

  static wire::Request make_close(uint32_t target_asn) {
    wire::Request request;
    request.mutable_order()->set_close_incident(true);
    request.mutable_order()->set_target_asn(target_asn);
    return request;
  }

  SimulatedLoop loop_;
  std::vector<std::string> admitted_;
  std::vector<std::string> refused_;
  LoadShedder shedder_{
      loop_,
      {.on_admitted =
           [this](auto& entry) { admitted_.push_back(entry.delegation.request().signature()); },
       .on_refused =
           [this](auto& entry) { refused_.push_back(entry.delegation.request().signature()); },
       .on_waiting = [](auto& /*entry*/) {}}};
};

TEST_F(LoadShedderTest, NeverDefersARenewal) {
  wire::Request order;
  order.mutable_order()->add_limits();
  EXPECT_TRUE(defer_request("query", make_query()));
  EXPECT_FALSE(defer_request("renewal", order, kTimeout - 1ms));
  order.mutable_order()->add_limits()->mutable_evidence();
  EXPECT_TRUE(defer_request("new limit", order));
}

TEST_F(LoadShedderTest, PromptRequestWaitsOnlyBehindQueuedOnes) {
  EXPECT_FALSE(defer_request("first", make_query(), 0s));
  EXPECT_TRUE(defer_request("late", make_query()));
  EXPECT_TRUE(defer_request("behind", make_query(), 0s));
  loop_.run_for(1ms);
  EXPECT_THAT(admitted_, ElementsAre("late", "behind"));
  EXPECT_FALSE(defer_request("last", make_query(), 0s));
}

TEST_F(LoadShedderTest, AdmitsByClassAndNotByArrival) {
  wire::Request survey = make_query();
  survey.mutable_query()->set_is_survey(true);
  wire::Request later_round = make_query();
  later_round.set_priority(wire::PRIORITY_LATER_ROUND);
  wire::Request trace = make_query();
  trace.clear_incident_id();
  defer_request("trace", trace);
  defer_request("broadcast close", make_close(0));
  defer_request("later round", later_round);
  defer_request("survey", survey);
  defer_request("first round", make_query());
  defer_request("holder's close", make_close(2));
  loop_.run_for(1ms);
  EXPECT_THAT(admitted_, ElementsAre("holder's close", "first round", "survey", "later round",
                                     "broadcast close", "trace"));
  EXPECT_THAT(refused_, IsEmpty());
}

TEST_F(LoadShedderTest, CountsFollowFirstRoundsAndPrecedeLaterRounds) {
  wire::Request poll = make_query();
  poll.mutable_query()->clear_samples();
  wire::Request report;
  report.mutable_order()->set_count_report("counts");
  wire::Request later_round = make_query();
  later_round.set_priority(wire::PRIORITY_LATER_ROUND);
  defer_request("later round", later_round);
  defer_request("counts", poll);
  defer_request("counts", report);
  defer_request("first round", make_query());
  loop_.run_for(1ms);
  EXPECT_THAT(admitted_, ElementsAre("first round", "counts", "counts", "later round"));
}

TEST_F(LoadShedderTest, FirstRoundIsNotRefusedForItsWaitInSocketsThatCarryTraces) {
  wire::Request trace = make_query();
  trace.clear_incident_id();
  defer_request("trace", trace, 900ms);
  defer_request("first round", make_query(), 900ms);
  defer_request("hopeless first round", make_query(), 1600ms);
  loop_.run_for(4s);
  defer_request("first round without traces", make_query(), 900ms);
  EXPECT_THAT(admitted_, ElementsAre("first round"));
  EXPECT_THAT(refused_, ElementsAre("trace", "hopeless first round", "first round without traces"));
}

TEST_F(LoadShedderTest, RankOfAnIncidentDoesNotDependOnArrival) {
  const auto list_admissions = [&](const std::vector<std::string>& ids) {
    for (const std::string& id : ids) {
      wire::Request request = make_query();
      request.set_incident_id(id);
      defer_request(id, request);
    }
    loop_.run_for(1ms);
    return std::exchange(admitted_, {});
  };
  EXPECT_EQ(list_admissions({"a", "b", "c", "d"}), list_admissions({"d", "c", "b", "a"}));
}

TEST_F(LoadShedderTest, RefusesAQueryEarlierThanAQueryForCounts) {
  wire::Request counts = make_query();
  counts.mutable_query()->clear_samples();
  wire::Request link_samples = counts;
  link_samples.mutable_query()->set_samples_all_links(true);
  defer_request("query", make_query(), 400ms);
  defer_request("link samples", link_samples, 400ms);
  defer_request("counts", counts, 1400ms);
  defer_request("late counts", counts, 1600ms);
  loop_.run_for(1ms);
  EXPECT_THAT(refused_, ElementsAre("query", "link samples", "late counts"));
  EXPECT_THAT(admitted_, ElementsAre("counts"));
}

TEST_F(LoadShedderTest, OriginWithMostQueriesIsAdmittedLast) {
  for (int index = 0; index < 20; ++index) shedder_.record_request(make_query(), {1});
  shedder_.record_request(make_query(), {2});
  defer_request("dominant", make_query());
  for (uint32_t asn = 2; asn < 20; ++asn) defer_request("other", make_query(), 50ms, {asn});
  loop_.run_for(1ms);
  EXPECT_EQ(admitted_.back(), "dominant");
}

TEST_F(LoadShedderTest, FullQueueRefusesItsLastRequest) {
  wire::Request large = make_query();
  large.set_request_id(std::string(7 << 20, 'x'));
  large.set_priority(wire::PRIORITY_LATER_ROUND);
  defer_request("later round", large);
  large.set_priority(wire::PRIORITY_FIRST_ROUND);
  for (int index = 0; index < 9; ++index) defer_request("first round", large);
  EXPECT_THAT(refused_, ElementsAre("later round"));
}

TEST_F(LoadShedderTest, DiscardsTheRequestsOfADisconnectedSender) {
  defer_request("disconnected", make_query(), 50ms, {1});
  defer_request("connected", make_query(), 50ms, {2});
  shedder_.remove_sender(make_manager_id(1));
  loop_.run_for(1ms);
  EXPECT_THAT(admitted_, ElementsAre("connected"));
}

// Member 2 relays for member 3, and its replicas or member 4 could take over.
TEST(SlowRelayTest, TraceUsesAnotherReplicaOrRoute) {
  for (const int replica_count : {1, 2}) {
    for (int attempt = 0; attempt < 8; ++attempt) {
      TestAlliance alliance({{1, 2}, {2, 3}, {1, 4}, {4, 5}, {5, 3}}, replica_count);
      const NodeId slow_relay = make_manager_id(2, attempt % replica_count);
      alliance.get_busy_duration = [&](const NodeId& node) { return node == slow_relay ? 1s : 0s; };
      alliance.interceptor = [&](const NodeId&, const NodeId& receiver, wire::Envelope& message) {
        if (receiver != slow_relay || !message.has_delegation()) return true;
        wire::QueueReport& report = *message.mutable_delegation()->mutable_queue_report();
        report.set_sent_ns(report.sent_ns() - Duration(600ms).count());
        return true;
      };
      wire::Request trace = make_query();
      trace.clear_incident_id();
      const RequestResult result = alliance.run_request(trace);
      EXPECT_TRUE(result.answered.contains(3));
      EXPECT_EQ(result.answered.contains(2), replica_count == 2);
    }
  }
}

TEST(SlowRelayTest, QueryIsNotRepeatedToAReplicaThatRefusedOneSecondsAgo) {
  TestAlliance alliance({{1, 2}}, 2);
  int delegation_count = 0;
  alliance.get_busy_duration = [](const NodeId& node) { return node.asn == Asn{2} ? 1s : 0s; };
  alliance.interceptor = [&](const NodeId&, const NodeId&, wire::Envelope& message) {
    if (!message.has_delegation()) return true;
    ++delegation_count;
    wire::QueueReport& report = *message.mutable_delegation()->mutable_queue_report();
    report.set_sent_ns(report.sent_ns() - Duration(600ms).count());
    return true;
  };
  alliance.start_request(make_query(), {Asn{2}});
  alliance.loop.run_for(3s);
  EXPECT_EQ(std::exchange(delegation_count, 0), 2);
  EXPECT_EQ(alliance.run_request(make_query(), {Asn{2}}).failures.at(2), "busy");
  EXPECT_EQ(delegation_count, 1);
}

TEST(RoutineOrderTest, CausesNoPingWhileItsRelayForwardsIt) {
  const auto count_pings = [](wire::Priority priority) {
    TestAlliance alliance({{1, 2}, {2, 3}, {3, 4}, {4, 5}});
    wire::Request request;
    request.set_priority(priority);
    request.mutable_order();
    alliance.run_request(request, {Asn{5}});
    return alliance.ping_count;
  };
  EXPECT_GT(count_pings(wire::PRIORITY_ORDER), 0);
  EXPECT_EQ(count_pings(wire::PRIORITY_LATER_ROUND), 0);
}

struct OverloadResult {
  double complete_per_s = 0;
  int other_failure_count = 0;  // Of requests with a failure that is not `busy`.
  Duration max_order_delay{};
};

// The members ask each other through one hub for 10 s, with an order every second.
OverloadResult play_hub_overload(int queries_per_s) {
  constexpr uint32_t kMemberCount = 200;
  constexpr int kDurationSeconds = 10;
  Edges edges;
  for (uint32_t asn = 2; asn <= kMemberCount; ++asn) edges.emplace_back(1, asn);
  TestAlliance alliance(edges);
  SharedCpu cpu(alliance, 125us, 1);
  for (auto& [node, manager] : alliance.managers) {
    manager.service->set_handler(wire::Request::kOrder,
                                 [](const IncomingRequest&, const ReplyFunction& reply) {
                                   wire::Answer answer;
                                   answer.mutable_order();
                                   reply(answer);
                                 });
  }
  std::vector<std::shared_ptr<RequestResult>> queries;
  std::vector<std::shared_ptr<RequestResult>> orders;
  for (int index = 0; index < queries_per_s * kDurationSeconds; ++index) {
    const uint32_t origin = 2 + index % (kMemberCount - 1);
    wire::Request request = make_query(fmt::format("10.{}.0.1", origin));
    request.set_incident_id(fmt::format("incident-{}", index));
    queries.push_back(alliance.start_request(request, {}, origin));
    if (index % queries_per_s == 0) {
      request.mutable_order();
      orders.push_back(alliance.start_request(request, {Asn{3}}, 2));
    }
    alliance.loop.run_for(Duration(1s) / queries_per_s);
  }
  alliance.loop.run_for(TestAlliance::kTimeout);
  OverloadResult result;
  for (const auto& query : queries) {
    result.complete_per_s += query->failures.empty() ? 1.0 / kDurationSeconds : 0;
    result.other_failure_count += std::ranges::any_of(
        query->failures, [](const auto& failure) { return failure.second != "busy"; });
  }
  for (const auto& order : orders) {
    result.max_order_delay =
        std::max(result.max_order_delay,
                 order->answered.empty() ? Duration::max() : order->last_answer_delay);
  }
  return result;
}

TEST(HubOverloadTest, TenTimesTheCapacityKeepsTheGoodputAndTheOrders) {
  constexpr int kCapacityPerSecond = 18;
  const OverloadResult peak = play_hub_overload(kCapacityPerSecond);
  EXPECT_NEAR(peak.complete_per_s, kCapacityPerSecond, 0.01);
  const OverloadResult overloaded = play_hub_overload(10 * kCapacityPerSecond);
  EXPECT_GE(overloaded.complete_per_s, 0.8 * peak.complete_per_s);
  EXPECT_EQ(overloaded.other_failure_count, 0);
  // Its origin would hedge it at half of the timeout.
  EXPECT_LT(overloaded.max_order_delay, TestAlliance::kTimeout / 2);
}

}  // namespace
}  // namespace bifrost
