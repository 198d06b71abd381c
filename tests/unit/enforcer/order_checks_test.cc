#include <gmock/gmock.h>

#include <cmath>

#include "common/recent_warnings.h"
#include "evidence/false_match_bound.h"
#include "lease/shared_prefixes.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

class OrderChecksTest : public MemberFixture {
 protected:
  wire::Order make_outbound_order() {
    wire::Order order = make_order();
    get_limit(order).set_link("transit");
    get_limit(order).set_direction(wire::DIRECTION_OUT);
    return order;
  }
};

TEST_F(OrderChecksTest, InstallsIpv4AndIpv6LimitsWithEnoughEvidence) {
  start_member();
  for (const char* destination : {"198.18.0.1", "2001:db8::1"}) {
    const wire::LeaseStatus lease = place_order(make_order(destination));
    EXPECT_EQ(lease.state(), wire::LEASE_STATE_ACTIVE);
    EXPECT_EQ(lease.match_count(), 100);
    EXPECT_EQ(lease.required_match_count(), 16);
    EXPECT_NEAR(lease.expires_in_ms(), 60'000, 10);
  }
  EXPECT_EQ(count_rules(), 2);
  EXPECT_EQ(get_report().leases_size(), 1);
  EXPECT_EQ(get_report().free_rule_count(), 8);
}

TEST_F(OrderChecksTest, RefusesForeignPrefixBeforeAskingTheProbe) {
  const CounterWatcher refusals("ordered_limits_total",
                                {{"state", "refused"}, {"refusal", "forbidden"}});
  start_member();
  EXPECT_EQ(place_order(make_order("198.18.4.1")).refusal(), wire::REFUSAL_FORBIDDEN);
  EXPECT_EQ(place_order(make_order("198.18.0.0/21")).refusal(), wire::REFUSAL_FORBIDDEN);
  EXPECT_EQ(probes_.evaluation_count, 0);
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(refusals.get_increase(), 2);
}

TEST_F(OrderChecksTest, RefusesOrderForAnotherTarget) {
  const CounterWatcher invalid_orders("invalid_orders_total");
  start_member();
  wire::Order order = make_order();
  for (const uint32_t target : {0U, kOtherVictim.value}) {
    order.set_target_asn(target);
    EXPECT_TRUE(send_order(order).has_refusal());
  }
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(invalid_orders.get_increase(), 2);
}

TEST_F(OrderChecksTest, RefusesMalformedLimits) {
  start_member();
  const std::vector<std::function<void(wire::Order&)>> alterations = {
      [](auto& order) { get_limit(order).set_rate_pps(0); },
      [](auto& order) { get_limit(order).set_rate_pps(NAN); },
      [](auto& order) { get_limit(order).set_link("absent"); },
      [](auto& order) { get_limit(order).set_link("edge\"; flush ruleset"); },
      [](auto& order) { get_limit(order).set_direction(static_cast<Direction>(7)); },
      [](auto& order) { get_limit(order).set_placement(static_cast<wire::Placement>(7)); },
      [](auto& order) { get_limit(order).clear_filter(); },
      [](auto& order) { order.mutable_limits(0)->set_lifetime_ms(0); },
      [](auto& order) { order.mutable_limits(0)->mutable_evidence()->set_digest_inputs("x"); }};
  for (const auto& alter_order : alterations) {
    wire::Order order = make_order();
    alter_order(order);
    EXPECT_EQ(place_order(order).refusal(), wire::REFUSAL_INVALID);
  }
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(OrderChecksTest, LimitsTransitLinkOnlyAsOptInFallback) {
  start_member();
  wire::Order order = make_order();
  get_limit(order).set_link("transit");
  EXPECT_EQ(place_order(order).refusal(), wire::REFUSAL_FORBIDDEN);
  get_limit(order).set_placement(wire::PLACEMENT_REENTRY);
  EXPECT_EQ(place_order(order).refusal(), wire::REFUSAL_FORBIDDEN);
  get_limit(order).set_placement(wire::PLACEMENT_FALLBACK);
  EXPECT_EQ(place_order(order).refusal(), wire::REFUSAL_POLICY);
  EXPECT_EQ(place_order(make_outbound_order()).refusal(), wire::REFUSAL_FORBIDDEN);
  EXPECT_EQ(count_rules(), 0);

  get_service().set_policy({.defaults = {.allow_fallback = true}});
  EXPECT_TRUE(get_report().allows_fallback());
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(OrderChecksTest, OutboundLimitCountsOnlySamplesNotSeenInbound) {
  probes_.links.push_back({{"unprobed"}, wire::LINK_KIND_CUSTOMER});
  start_member();
  // Samples 0 to 47 are seen and samples 48 to 87 are unknown, which leaves 12.
  wire::DirectionResult& inbound = *probes_.lookup_responses["edge"].add_results();
  inbound.add_matches()->mutable_samples()->set_bitmap(std::string(6, '\xff'));
  inbound.mutable_unknown()->set_bitmap(std::string(6, '\0') + std::string(5, '\xff'));
  const wire::LeaseStatus refused = place_order(make_outbound_order());
  EXPECT_EQ(refused.refusal(), wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  EXPECT_EQ(refused.match_count(), 12);

  inbound.clear_unknown();
  probes_.is_down = true;
  EXPECT_EQ(place_order(make_outbound_order()).refusal(), wire::REFUSAL_UNAVAILABLE);
  probes_.is_down = false;
  EXPECT_EQ(place_order(make_outbound_order()).match_count(), 52);
  EXPECT_EQ(get_only_rule().match.direction, wire::DIRECTION_OUT);
}

TEST_F(OrderChecksTest, UnprobedMemberLinkDoesNotExcuseTransitFromProbedOne) {
  probes_.links.push_back({{"unprobed"}, wire::LINK_KIND_CUSTOMER});
  probes_.links.push_back({{"unprobed-peer"}, wire::LINK_KIND_MEMBER, kOtherVictim});
  start_member();
  const auto order_exit_limit = [&](const std::string& inbound_link,
                                    const std::vector<std::string>& outbound_links) {
    probes_.lookup_responses.clear();
    const auto add_matches = [&](const std::string& link, Direction direction) {
      wire::DirectionResult& result = *probes_.lookup_responses[link].add_results();
      result.set_direction(direction);
      result.add_matches()->mutable_samples()->set_bitmap(std::string(12, '\xff'));
    };
    add_matches(inbound_link, wire::DIRECTION_IN);
    for (const std::string& link : outbound_links) add_matches(link, wire::DIRECTION_OUT);
    incident_id_ += "x";
    wire::Order order = make_outbound_order();
    get_limit(order).set_link("customer");
    return place_order(order).refusal();
  };
  EXPECT_EQ(order_exit_limit("transit", {"customer"}), wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  EXPECT_EQ(order_exit_limit("transit", {"customer", "edge"}), wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  EXPECT_EQ(order_exit_limit("edge", {"customer"}), wire::REFUSAL_INSUFFICIENT_EVIDENCE);
}

TEST_F(OrderChecksTest, RequiredMatchCountFollowsTheProbesTrialCount) {
  start_member();
  EXPECT_EQ(place_order(make_renewal()).refusal(), wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  EXPECT_EQ(place_order(make_order("198.18.0.1", 15)).refusal(),
            wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  probes_.expected_false_matches = 100;
  EXPECT_EQ(place_order(make_order()).refusal(), wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(OrderChecksTest, BoundsHourlyEvaluationsAcrossReplicasAndIncidentIds) {
  const CounterWatcher busy_refusals("ordered_limits_total",
                                     {{"state", "refused"}, {"refusal", "busy"}});
  const CounterWatcher lost_records("lease_audit_records_lost_total", {{"cause", "rate_limit"}});
  start_member();
  const TimePoint end = loop_.now() + 1h;
  for (int attempt = 0; loop_.now() < end; ++attempt) {
    replica_index_ = attempt % 2;
    incident_id_ = std::to_string(attempt);
    place_order(make_order("198.18.0.1", 1));
    loop_.run_for(60ms);
  }
  EXPECT_LE(probes_.evaluation_count, kMaxEvaluationsPerHour);
  EXPECT_GT(probes_.evaluation_count, 0.99 * kMaxEvaluationsPerHour);
  EXPECT_LE(replicas_[0].log.events.size(), 560);

  requester_ = kOtherVictim;
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_GT(busy_refusals.get_increase(), 0);
  EXPECT_GT(lost_records.get_increase(), 0);
}

TEST_F(OrderChecksTest, RefusesAlteredForeignAndExpiredNonces) {
  start_member();
  const wire::Order original = make_order();
  for (size_t index = 0; index < original.nonce().size(); ++index) {
    wire::Order altered = original;
    (*altered.mutable_nonce())[index] ^= 1;
    EXPECT_EQ(place_order(altered).refusal(), wire::REFUSAL_STALE_NONCE);
  }
  requester_ = kOtherVictim;
  EXPECT_EQ(place_order(original).refusal(), wire::REFUSAL_STALE_NONCE);
  requester_ = kVictim;
  loop_.run_for(kNonceLifetime);
  EXPECT_EQ(place_order(original).refusal(), wire::REFUSAL_STALE_NONCE);
  EXPECT_EQ(probes_.evaluation_count, 0);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(OrderChecksTest, MemberCannotSeeOrEndAnotherMembersLease) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  requester_ = kOtherVictim;
  EXPECT_EQ(get_report().leases_size(), 0);
  wire::Order order = make_withdrawal(lease);
  const wire::LeaseStatus refusal = place_order(order);
  EXPECT_EQ(refusal.state(), wire::LEASE_STATE_REFUSED);
  EXPECT_FALSE(refusal.has_limit());
  order.set_close_incident(true);
  EXPECT_EQ(send_order(order).order().leases_size(), 0);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 1);
}

TEST_F(OrderChecksTest, WaitsForTheEventLogToCatchUp) {
  start_member();
  replicas_[0].log.state = HistoryState::kCatchingUp;
  EXPECT_TRUE(send_order(make_order()).has_busy_retry_after_ms());
  loop_.post_after(400ms, [&] {
    EXPECT_EQ(count_rules(), 0);
    replicas_[0].log.state = HistoryState::kCurrent;
  });
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(replicas_[0].log.state, HistoryState::kCurrent);
}

TEST_F(OrderChecksTest, ManagerStartGivesABurstOfStricterEvaluationsOnly) {
  probes_.expected_false_matches = 5;
  // A thousandth of the bound, for two replicas that each keep up 1,000 evaluations a second.
  const EvidenceTest startup_test{.max_error_probability = 1e-12, .evaluation_count = 7.2e6};
  start_member(0s);
  int regular_count = 0;
  for (const TimePoint end = loop_.now() + 2s; loop_.now() < end; loop_.run_for(1ms)) {
    const uint32_t required_count = place_order(make_order("198.18.0.1", 1)).required_match_count();
    if (required_count > 0 && required_count < startup_test.get_required_match_count(5)) {
      ++regular_count;
    }
  }
  EXPECT_EQ(regular_count, 9);  // One of two replicas gains 4.83 per second.
  EXPECT_EQ(probes_.evaluation_count - regular_count, 600);
}

TEST_F(OrderChecksTest, StartupEvaluationsStartEmptyAndAccrueOnePerMillisecond) {
  const TimePoint start_time = loop_.now();
  start_member(0s);
  for (int round = 0; round < 3; ++round) {
    wire::Order order = make_order("198.18.0.1", 1);
    for (int port = 1; port <= 700; ++port) {
      wire::LimitOrder& limit = *order.add_limits() = order.limits(0);
      limit.mutable_limit()->mutable_filter()->set_destination_port(port);
    }
    const int64_t uptime_ms = to_milliseconds(loop_.now() - start_time);
    send_order(order);
    EXPECT_NEAR(probes_.evaluation_count, uptime_ms, 1);
    loop_.run_for(50ms);
  }
}

TEST_F(OrderChecksTest, StartupEvaluationRefusesACountThatARegularOneConfirms) {
  probes_.expected_false_matches = 5;
  const int match_count = static_cast<int>(EvidenceTest().get_required_match_count(5));
  start_member(0s);
  EXPECT_EQ(place_order(make_order("198.18.0.1", match_count)).refusal(),
            wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  loop_.run_for(1s);
  EXPECT_EQ(place_order(make_order("198.18.0.1", match_count)).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(OrderChecksTest, LargerAllianceNeedsMoreMatches) {
  std::vector<Member> members = roster_.get()->get_members();
  while (members.size() < 5000) members.push_back({.asn = {uint32_t(100'000 + members.size())}});
  roster_.set(make_test_roster(members));
  probes_.expected_false_matches = 1;
  start_member();
  EXPECT_EQ(place_order(make_order("198.18.0.1", 22)).refusal(),
            wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  EXPECT_EQ(place_order(make_order("198.18.0.1", 23)).state(), wire::LEASE_STATE_ACTIVE);
}

class JoinedMemberTest : public OrderChecksTest {
 protected:
  void SetUp() override {
    probes_.links.back().peer_join_version = 2;
    start_member();
  }

  wire::LeaseStatus order_transit_limit(uint64_t roster_version) {
    const auto request = std::make_shared<wire::Request>();
    request->set_roster_version(roster_version);
    *request->mutable_order() = make_order();
    get_limit(*request->mutable_order()).set_link("transit");
    const auto answer = wait_for_result<wire::Answer>([&](auto reply) {
      get_service().handle_order({requester_, request, {loop_.now()}, loop_.now() + 3s}, reply);
    });
    return answer.order().leases().at(0);
  }
};

TEST_F(JoinedMemberTest, UnderstatedRosterVersionGetsNoLimitOnMemberLink) {
  EXPECT_EQ(order_transit_limit(2).refusal(), wire::REFUSAL_FORBIDDEN);
  EXPECT_EQ(order_transit_limit(1).refusal(), wire::REFUSAL_POLICY);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(JoinedMemberTest, RequesterWithOlderRosterGetsLimitIfFallbacksAreAllowed) {
  policy_.defaults.allow_fallback = true;
  for (Replica& replica : replicas_) replica.service->set_policy(policy_);
  EXPECT_EQ(order_transit_limit(1).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(JoinedMemberTest, LeaseFromBeforeTheJoinIsRenewedUntilItsRequesterHasTheRoster) {
  probes_.links.back().kind = wire::LINK_KIND_EXTERNAL;
  ASSERT_EQ(order_transit_limit(1).state(), wire::LEASE_STATE_ACTIVE);
  probes_.links.back().kind = wire::LINK_KIND_MEMBER;
  roster_.set(roster_.get());
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 1);
  EXPECT_EQ(order_transit_limit(1).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(order_transit_limit(2).refusal(), wire::REFUSAL_FORBIDDEN);
}

TEST_F(JoinedMemberTest, LeaseFromBeforeTheJoinReturnsOnlySoonAfterItsLoss) {
  probes_.links.back().kind = wire::LINK_KIND_EXTERNAL;
  order_transit_limit(1);
  probes_.links.back().kind = wire::LINK_KIND_MEMBER;
  kill_enforcer();
  router_.get_rules().clear();
  start_enforcer();
  EXPECT_EQ(order_transit_limit(1).state(), wire::LEASE_STATE_ACTIVE);
  loop_.run_for(4min);
  EXPECT_EQ(order_transit_limit(1).refusal(), wire::REFUSAL_POLICY);
}

TEST_F(OrderChecksTest, LimitOnAPrefixThatAnotherMemberAlsoListsNeedsApproval) {
  policy_.defaults.shared_prefix_mode = wire::POLICY_MODE_MANUAL;
  start_member();
  const auto has_warning = testing::Contains(testing::HasSubstr("both list 198.18.0.0/22"));
  EXPECT_THAT(list_recent_warnings(), has_warning);
  requester_ = kOtherVictim;
  const wire::LeaseStatus lease = place_order(make_order());
  EXPECT_EQ(lease.state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(count_rules(), 0);
  ASSERT_TRUE(approve_lease(lease));
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
  update_shared_prefix_warning({}, *roster_.get(), Asn{2});
  EXPECT_THAT(list_recent_warnings(), testing::Not(has_warning));
}

TEST_F(OrderChecksTest, RuleOnASharedPrefixOutlastsTheNeedForApproval) {
  start_member();
  ASSERT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
  policy_.defaults.shared_prefix_mode = wire::POLICY_MODE_MANUAL;
  get_service().set_policy(policy_);
  loop_.run_for(20s);
  EXPECT_EQ(place_order(make_renewal()).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(place_order(make_order("198.18.0.2")).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
}

TEST(SharedPrefixTest, OnlyTheMemberWithTheLongestPrefixNeedsNoApproval) {
  const auto roster = make_test_roster({make_test_member({1}, {"10.0.0.0/16", "10.0.1.128/25"}),
                                        make_test_member({2}, {"10.0.1.0/24", "10.2.0.0/16"}),
                                        make_test_member({3}, {"10.2.0.0/16"})});
  const Policy policy{.defaults = {.shared_prefix_mode = wire::POLICY_MODE_MANUAL}};
  const auto needs_approval = [&](uint32_t requester, const char* destination) {
    return select_policy_mode(policy, *roster, Asn{3}, Asn{requester},
                              *parse_prefix(destination)) == wire::POLICY_MODE_MANUAL;
  };
  EXPECT_FALSE(needs_approval(1, "10.0.0.1"));
  EXPECT_TRUE(needs_approval(1, "10.0.1.1"));
  EXPECT_TRUE(needs_approval(1, "10.0.0.0/23"));
  EXPECT_FALSE(needs_approval(1, "10.0.1.129"));
  EXPECT_FALSE(needs_approval(2, "10.0.1.1"));
  EXPECT_TRUE(needs_approval(2, "10.0.1.129"));
  EXPECT_TRUE(needs_approval(2, "10.2.0.1"));
  EXPECT_FALSE(needs_approval(3, "10.2.0.1"));  // On its own links.
}

}  // namespace
}  // namespace bifrost
