// Leases and closes while the members' managers refuse requests for lack of CPU time.
#include <gtest/gtest.h>

#include "common/protocol_limits.h"
#include "tests/unit/incident/incident_fixture.h"
#include "trace/member_outcome.h"

namespace bifrost {
namespace {

class OverloadedRelayTest : public IncidentTest {
 protected:
  Flow& start_limited_flood(bool counts_drops = true) {
    traffic_.counts_drops = counts_drops;
    start_alliance();
    Flow& flood = add_flow(kFromC, 2000);
    open_incident();
    run_for(5s);
    return flood;
  }

  // Each manager then rejects the delegations that `is_refused` selects.
  void refuse_requests(std::function<bool(const wire::Order&)> is_refused) {
    network_.set_interceptor([this, is_refused = std::move(is_refused)](const NodeId& sender,
                                                                        const NodeId& receiver,
                                                                        wire::Envelope& message) {
      wire::Request request;
      request.ParseFromString(message.delegation().request().payload());
      if (!message.has_delegation() || !is_refused(request.order())) return true;
      ++refusal_count_;
      wire::Envelope reply;
      reply.mutable_delegation_reply()->set_delegation_id(message.delegation().delegation_id());
      *reply.mutable_delegation_reply()->mutable_rejection() = to_wire(
          MemberFailure{.reason = wire::FAILURE_REASON_BUSY, .retry_after = kOverloadRetryDelay});
      loop_.post([=, this] { network_.get_transport(receiver).send(sender, reply); });
      return false;
    });
  }

  void refuse_all_but_renewals() {
    refuse_requests([](const wire::Order& order) { return order.limits().empty(); });
  }

  int refusal_count_ = 0;
};

TEST_F(OverloadedRelayTest, LeaseLastsWithoutCountsUntilItsFloodEnds) {
  Flow& flood = start_limited_flood();
  refuse_all_but_renewals();
  expect_limits_throughout({"c-edge"}, 200s);
  flood.pps = 0;
  run_for(kLimitHoldTime + 30s + kDefaultLeaseLifetime);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(OverloadedRelayTest, LeaseWithAnAgedNonceEndsWithItsVictim) {
  start_limited_flood();
  refuse_all_but_renewals();
  expect_limits_throughout({"c-edge"}, 100s);
  kill_managers('a');
  run_for(kDefaultLeaseLifetime + 1s);
  EXPECT_EQ(get_limited_links(), Names{});
}

class TakeoverWithoutCountsTest : public OverloadedRelayTest,
                                  public testing::WithParamInterface<int> {};

TEST_P(TakeoverWithoutCountsTest, KeepsTheLeaseWhateverTheAgeOfTheLastCount) {
  start_limited_flood(false);
  refuse_all_but_renewals();
  run_for(1s * GetParam());
  const int driver_index = std::stoi(get_view().driver_name);
  kill_manager('a', driver_index);
  expect_limits_throughout({"c-edge"}, 100s);
}

INSTANTIATE_TEST_SUITE_P(Seconds, TakeoverWithoutCountsTest, testing::Values(5, 10, 15));

TEST_F(OverloadedRelayTest, RefusedBroadcastOfACloseBacksOffAndDelaysNoHolder) {
  start_limited_flood();
  bool is_overloaded = true;
  int delivered_count = 0;
  refuse_requests([&](const wire::Order& order) {
    if (!order.close_incident() || order.target_asn() != 0) return false;
    delivered_count += is_overloaded ? 0 : 1;
    return is_overloaded;
  });
  ASSERT_TRUE(close_incident());
  run_for(1s);
  EXPECT_EQ(get_limited_links(), Names{});
  const int first_attempts_count = std::exchange(refusal_count_, 0);
  run_for(20s);
  EXPECT_GT(refusal_count_, 0);
  EXPECT_LE(refusal_count_, 4 * first_attempts_count);
  is_overloaded = false;
  run_for(5s);
  EXPECT_GT(delivered_count, 0);
}

}  // namespace
}  // namespace bifrost
