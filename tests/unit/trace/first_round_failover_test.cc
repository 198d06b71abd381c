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
  int delegation_count = 0;
  int execution_count = 0;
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
  return request;
}

// Freezes the replicas of `frozen_asn` whose bits are set in `replica_mask`, and then sends a
// round.
RoundCost measure_round(bool is_duplicated, uint32_t frozen_asn, int replica_mask) {
  TestAlliance alliance(generate_edges(kFailoverMemberCount, 1), 2,
                        {.duplicates_first_rounds = is_duplicated});
  alliance.loop.run_for(10s);
  for (int index = 0; index < 2; ++index) {
    if ((replica_mask >> index & 1) != 0) {
      alliance.partition_manager(make_manager_id(frozen_asn, index));
    }
  }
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
  alliance.start_request(make_large_query());
  alliance.loop.run_for(1s);
  RoundCost cost{.delegation_count = alliance.delegation_count};
  for (const auto& [asn, delay] : arrival_delays) {
    cost.last_arrival_delay = std::max(cost.last_arrival_delay, delay);
    cost.execution_count += alliance.execution_counts[asn];
  }
  return cost;
}

// The maximum over all members that can be frozen, other than the origin.
Duration measure_worst_delay(bool is_duplicated, int replica_mask) {
  Duration worst_delay{};
  for (uint32_t asn = 2; asn <= kFailoverMemberCount; ++asn) {
    worst_delay =
        std::max(worst_delay, measure_round(is_duplicated, asn, replica_mask).last_arrival_delay);
  }
  testing::Test::RecordProperty(fmt::format("delay_ms_{}_{}", is_duplicated, replica_mask),
                                static_cast<int>(to_milliseconds(worst_delay)));
  return worst_delay;
}

TEST(FirstRoundFailoverTest, PingBoundsTheDelayOfFrozenManagers) {
  const Duration healthy_delay = measure_worst_delay(false, 0b00);
  EXPECT_LE(measure_worst_delay(false, 0b01), healthy_delay + 60ms);
  EXPECT_LE(measure_worst_delay(false, 0b10), healthy_delay + 60ms);
  EXPECT_LE(measure_worst_delay(false, 0b11), 250ms);
  EXPECT_EQ(measure_round(false, 2, 0).delegation_count, kFailoverMemberCount - 1);
}

TEST(FirstRoundFailoverTest, DuplicateAvoidsThePingTimeoutAndDoublesTheLoad) {
  EXPECT_LT(measure_worst_delay(true, 0b01), measure_worst_delay(false, 0b01));
  EXPECT_LE(measure_worst_delay(true, 0b11), 250ms);
  const RoundCost cost = measure_round(true, 2, 0);
  EXPECT_EQ(cost.delegation_count, 2 * (kFailoverMemberCount - 1));
  EXPECT_EQ(cost.execution_count, 2 * kFailoverMemberCount - 1);
}

}  // namespace
}  // namespace bifrost
