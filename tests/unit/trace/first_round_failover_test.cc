// Compares hedging after a ping with a duplicate first round. See journal/first-round-failover.md.
#include <gtest/gtest.h>

#include "packet/packet_builder.h"
#include "packet/sample_batch.h"
#include "tests/unit/trace/test_alliance.h"

namespace bifrost {
namespace {

constexpr uint32_t kFailoverMemberCount = 40;

struct RoundCost {
  Duration last_arrival_delay{};
  Duration last_answer_delay{};
  int delegation_count = 0;
  int execution_count = 0;
  int ping_count = 0;
};

struct RoundSetup {
  bool is_duplicated = false;
  int frozen_replica_mask = 0;
  Duration freeze_delay{};  // From the start of the round.
  Duration overload_allowance{};
};

wire::Request make_large_query() {
  constexpr uint16_t kSampleCount = 4096;
  std::vector<Sample> samples;
  samples.reserve(kSampleCount);
  for (uint16_t port = 0; port < kSampleCount; ++port) {
    samples.push_back(
        {build_digest_input({.destination = *parse_address("10.1.0.1"), .source_port = port})});
  }
  wire::Request request = make_query();
  *request.mutable_query()->mutable_samples() = encode_sample_batch(samples, {}, 1s, 1s);
  request.mutable_query()->mutable_limit_request();
  return request;
}

RoundCost measure_round(const RoundSetup& setup, uint32_t frozen_asn = 2) {
  const Edges edges = generate_edges(kFailoverMemberCount, 1);
  TestAlliance alliance(edges, 2, {.duplicates_first_rounds = setup.is_duplicated});
  alliance.loop.run_for(10s);
  for (const auto& [left, right] : edges) {
    for (int pair = 0; pair < 4; ++pair) {
      alliance.network.set_overload_allowance(make_manager_id(left, pair / 2),
                                              make_manager_id(right, pair % 2),
                                              setup.overload_allowance);
    }
  }
  alliance.loop.post_after(setup.freeze_delay, [&] {
    for (int index = 0; index < 2; ++index) {
      if ((setup.frozen_replica_mask >> index & 1) != 0) {
        alliance.partition_manager(make_manager_id(frozen_asn, index));
      }
    }
  });
  std::map<uint32_t, Duration> arrival_delays;
  const TimePoint start_time = alliance.loop.now();
  for (uint32_t asn = 1; asn <= kFailoverMemberCount; ++asn) {
    alliance.handlers[asn] = [&, asn](const IncomingRequest&, const ReplyFunction& reply) {
      arrival_delays.try_emplace(asn, alliance.loop.now() - start_time);
      wire::Answer answer;
      answer.mutable_query();
      alliance.loop.post_after(5ms, [reply, answer] { reply(answer); });
    };
  }
  const auto result = alliance.start_request(make_large_query());
  alliance.loop.run_for(TestAlliance::kTimeout);
  RoundCost cost{.last_answer_delay = result->last_answer_delay,
                 .delegation_count = alliance.delegation_count,
                 .ping_count = alliance.ping_count};
  for (const auto& [asn, delay] : arrival_delays) {
    cost.last_arrival_delay = std::max(cost.last_arrival_delay, delay);
    cost.execution_count += alliance.execution_counts[asn];
  }
  return cost;
}

// The maximum over all members that can be frozen, other than the origin.
Duration measure_worst_delay(const RoundSetup& setup,
                             Duration RoundCost::* delay = &RoundCost::last_arrival_delay) {
  Duration worst_delay{};
  for (uint32_t asn = 2; asn <= kFailoverMemberCount; ++asn) {
    worst_delay = std::max(worst_delay, measure_round(setup, asn).*delay);
  }
  testing::Test::RecordProperty(
      fmt::format("delay_ms_{}_{}", setup.is_duplicated, setup.frozen_replica_mask),
      static_cast<int>(to_milliseconds(worst_delay)));
  return worst_delay;
}

TEST(FirstRoundFailoverTest, PingBoundsTheDelayOfFrozenManagers) {
  const Duration healthy_delay = measure_worst_delay({});
  EXPECT_LE(measure_worst_delay({.frozen_replica_mask = 0b01}), healthy_delay + 60ms);
  EXPECT_LE(measure_worst_delay({.frozen_replica_mask = 0b10}), healthy_delay + 60ms);
  EXPECT_LE(measure_worst_delay({.frozen_replica_mask = 0b11}), 150ms);
  const RoundCost cost = measure_round({});
  EXPECT_EQ(cost.delegation_count, kFailoverMemberCount - 1);
  EXPECT_LE(cost.ping_count, 5 * cost.delegation_count);
  RecordProperty("ping_count", cost.ping_count);
}

TEST(FirstRoundFailoverTest, ManagerThatFreezesAfterItsPingReplyIsPingedAgain) {
  EXPECT_LE(measure_worst_delay({.frozen_replica_mask = 0b11, .freeze_delay = 25ms},
                                &RoundCost::last_answer_delay),
            250ms);
}

TEST(FirstRoundFailoverTest, OnlyLastingOverloadExtendsThePingTimeout) {
  EXPECT_LE(measure_worst_delay({.frozen_replica_mask = 0b11, .overload_allowance = 900ms}), 150ms);
  EXPECT_GE(
      measure_round({.frozen_replica_mask = 0b11, .overload_allowance = 2s}).last_arrival_delay,
      1s);
}

TEST(FirstRoundFailoverTest, DuplicateAvoidsThePingTimeoutAndDoublesTheLoad) {
  EXPECT_LT(measure_worst_delay({.is_duplicated = true, .frozen_replica_mask = 0b01}),
            measure_worst_delay({.frozen_replica_mask = 0b01}));
  EXPECT_LE(measure_worst_delay({.is_duplicated = true, .frozen_replica_mask = 0b11}), 250ms);
  const RoundCost cost = measure_round({.is_duplicated = true});
  EXPECT_EQ(cost.delegation_count, 2 * (kFailoverMemberCount - 1));
  EXPECT_EQ(cost.execution_count, 2 * kFailoverMemberCount - 1);
}

}  // namespace
}  // namespace bifrost
