#include "trace/load_shedder.h"

#include <gtest/gtest.h>

#include "tests/unit/trace/shared_cpu.h"

namespace bifrost {
namespace {

class LoadShedderTest : public testing::Test {
 protected:
  // Returns the shortest wait, in steps of 10 ms, after which a request with 3 s is refused.
  Duration find_max_wait(const wire::Request& request, Asn origin = {1}) const {
    Duration wait{};
    while (wait < 3s && !shedder_.should_refuse(request, origin, wait, 3s - wait)) wait += 10ms;
    return wait;
  }

  SimulatedLoop loop_;
  LoadShedder shedder_{loop_};
};

TEST_F(LoadShedderTest, NeverRefusesWhatRenewalsNeed) {
  wire::Request request = make_query();
  request.mutable_query()->clear_samples();
  EXPECT_EQ(find_max_wait(request), 3s);
  request.mutable_query()->set_samples_all_links(true);
  EXPECT_LT(find_max_wait(request), 1s);
  request.mutable_order();
  EXPECT_EQ(find_max_wait(request), 3s);
}

TEST_F(LoadShedderTest, LowerClassesYieldOnlyWhileFirstRoundsArrive) {
  const wire::Request first_round = make_query();
  wire::Request survey = first_round;
  survey.mutable_query()->set_is_survey(true);
  wire::Request later_round = first_round;
  later_round.set_priority(wire::PRIORITY_LATER_ROUND);
  wire::Request trace = first_round;
  trace.set_request_id(std::exchange(*trace.mutable_incident_id(), ""));
  shedder_.record_request(first_round, {2});
  EXPECT_GT(find_max_wait(first_round), find_max_wait(survey));
  EXPECT_GT(find_max_wait(survey), find_max_wait(later_round));
  EXPECT_GT(find_max_wait(later_round), find_max_wait(trace));
  loop_.run_for(3s);
  EXPECT_EQ(find_max_wait(trace), find_max_wait(first_round));
}

TEST_F(LoadShedderTest, OriginWithMostQueriesIsRefusedFirst) {
  const Duration usual_wait = find_max_wait(make_query());
  for (int index = 0; index < 20; ++index) shedder_.record_request(make_query(), {1});
  shedder_.record_request(make_query(), {2});
  EXPECT_LT(find_max_wait(make_query()), usual_wait);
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
