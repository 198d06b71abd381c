// Leases and closes while the members' managers refuse requests for lack of CPU time.
#include <gtest/gtest-spi.h>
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
  void refuse_whole_requests(std::function<bool(const wire::Request&)> is_refused) {
    network_.set_interceptor([this, is_refused = std::move(is_refused)](const NodeId& sender,
                                                                        const NodeId& receiver,
                                                                        wire::Envelope& message) {
      wire::Request request;
      request.ParseFromString(message.delegation().request().payload());
      if (!message.has_delegation() || !is_refused(request)) return true;
      if (overloaded_asn_ && receiver.asn != overloaded_asn_) return true;
      ++refusal_count_;
      if (request.has_query() && !request.query().requests_headers())
        refused_poll_ids_.insert(request.request_id());
      wire::Envelope reply;
      reply.mutable_delegation_reply()->set_delegation_id(message.delegation().delegation_id());
      *reply.mutable_delegation_reply()->mutable_rejection() = to_wire(
          MemberFailure{.reason = wire::FAILURE_REASON_BUSY, .retry_after = kOverloadRetryDelay});
      loop_.post([=, this] { network_.get_transport(receiver).send(sender, reply); });
      return false;
    });
  }

  void refuse_requests(const std::function<bool(const wire::Order&)>& is_refused) {
    refuse_whole_requests(
        [=](const wire::Request& request) { return is_refused(request.order()); });
  }

  void refuse_all_but_renewals() {
    refuse_requests([](const wire::Order& order) { return order.limits().empty(); });
  }

  // Only an order of an incident has an incident_id.
  void refuse_queries_and_reports() {
    refuse_requests([](const wire::Order& order) { return order.incident_id().empty(); });
  }

  std::optional<Asn> overloaded_asn_;  // If set, the other members refuse nothing.
  int refusal_count_ = 0;
  std::set<std::string> refused_poll_ids_;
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

TEST_F(OverloadedRelayTest, OperatorsRateAndLiftNeedNoCounts) {
  start_limited_flood();
  refuse_queries_and_reports();
  expect_limits_throughout({"c-edge"}, 100s);
  override_link("c-edge", LinkOverride::MODE_PINNED, 777);
  run_for(1s);
  EXPECT_EQ(get_rule("c-edge").rate.pps, 777);
  run_for(15s);
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(1s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(OverloadedRelayTest, RefusedPollsBackOffUntilOneIsAnswered) {
  Flow& flood = start_limited_flood();
  refuse_queries_and_reports();
  run_for(40s);
  refused_poll_ids_.clear();
  run_for(48s);
  EXPECT_LE(refused_poll_ids_.size(), 3);
  flood.pps = 4000;
  network_.set_interceptor({});
  run_for(20s);
  EXPECT_NEAR(get_view().findings.limits(0).matched_pps(), 4000, 400);
}

TEST_F(OverloadedRelayTest, RefusedRoundsKeepThePriorityOfAFirstRound) {
  start_alliance();
  add_flow(kFromC, 2000);
  const TimePoint overload_end = loop_.now() + 25s;
  refuse_whole_requests([&](const wire::Request& request) {
    return request.has_query() &&
           (loop_.now() < overload_end || request.priority() != wire::PRIORITY_FIRST_ROUND);
  });
  open_incident();
  run_for(35s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

// Member c places the limit on the first round's arrival, and the victim has no answer from it.
class UnreportedLeaseTest : public OverloadedRelayTest {
 protected:
  void start_unreported_lease() {
    start_alliance();
    add_flow(kFromC, 2000);
    add_flow(kFromB, 2000);
    network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope& message) {
      return sender.asn != get_asn('c') || !message.has_delegation_reply();
    });
    open_incident();
    run_for(300ms);
    ASSERT_EQ(get_limited_links(), (Names{"b-edge", "c-edge"}));
  }
};

TEST_F(UnreportedLeaseTest, IsFoundAndRenewedWhileItsMemberRefusesSamplesInALargeAlliance) {
  offline_member_count_ = 100;
  start_unreported_lease();
  overloaded_asn_ = get_asn('c');
  refuse_whole_requests(
      [](const wire::Request& request) { return !request.query().samples().ages_ms().empty(); });
  expect_limits_throughout({"b-edge", "c-edge"}, 70s);
}

TEST_F(UnreportedLeaseTest, KnownIssueLapsesWhileItsMemberIsNeitherSampledNorPolled) {
  start_unreported_lease();
  overloaded_asn_ = get_asn('c');
  refuse_whole_requests([](const wire::Request& request) { return request.has_query(); });
  run_for(kDefaultLeaseLifetime + 1s);
  const bool is_limited = get_limited_links().contains("c-edge");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_limited), "is_limited");
}

TEST_F(UnreportedLeaseTest, KnownIssueRefusedCloseLeavesItsRule) {
  start_unreported_lease();
  refuse_requests([](const wire::Order& order) { return order.target_asn() == 0; });
  ASSERT_TRUE(close_incident());
  run_for(15s);
  const size_t rule_count = get_rules().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rule_count, 0), "rule_count");
}

TEST_F(OverloadedRelayTest, OnlyOneReplicasCloseForAHolderHasPrecedence) {
  start_limited_flood();
  std::set<std::string> request_ids;
  network_.set_interceptor([&](const NodeId&, const NodeId&, wire::Envelope& message) {
    wire::Request request;
    request.ParseFromString(message.delegation().request().payload());
    if (request.order().close_incident() && request.order().target_asn() != 0)
      request_ids.insert(request.request_id());
    return true;
  });
  ASSERT_TRUE(close_incident());
  run_for(1s);
  EXPECT_EQ(request_ids.size(), 1);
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
