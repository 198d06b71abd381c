// A changed policy applies to existing leases, and requesters share an enforcer fairly.
#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

class ReloadTest : public MemberFixture {
 protected:
  void reload_policy() {
    for (Replica& replica : replicas_) replica.service->set_policy(policy_);
    loop_.run_for(kSettleTime);
  }

  // Returns how many of the limits for consecutive hosts became active.
  int order_hosts(int first_host, int host_count) {
    int active_count = 0;
    for (int host = first_host; host < first_host + host_count; ++host) {
      const auto status = place_order(make_order(fmt::format("198.18.0.{}", host)));
      if (status.state() == wire::LEASE_STATE_ACTIVE) ++active_count;
    }
    return active_count;
  }
};

using SharingTest = ReloadTest;

TEST_F(ReloadTest, LowerMaxRulesEndsTheExcessLeases) {
  start_member();
  order_hosts(1, 4);
  policy_.defaults.max_rules = 1;
  reload_policy();
  EXPECT_EQ(count_rules(), 1);
}

TEST_F(ReloadTest, AuditLogHasTheDropsOfARuleWhoseLeaseRemains) {
  start_member();
  uint64_t total_count = 0;
  for (const auto mode : {wire::POLICY_MODE_MANUAL, wire::POLICY_MODE_DRY_RUN}) {
    policy_.defaults.mode = wire::POLICY_MODE_AUTOMATIC;
    reload_policy();
    ASSERT_EQ(order_hosts(1, 1), 1);
    router_.get_rules().begin()->second.dropped_packet_count = 100;
    loop_.run_for(6s);
    router_.get_rules().begin()->second.dropped_packet_count = 150;
    policy_.defaults.mode = mode;
    reload_policy();
    const wire::LeaseStatus& record = replicas_[0].log.events.back().lease().leases(0);
    EXPECT_FALSE(has_rule(record.state()));
    total_count += 150;
    EXPECT_EQ(record.dropped_packet_count(), total_count);
  }
}

TEST_F(ReloadTest, ManualModeAppliesWhenTheEnforcerReturns) {
  start_member();
  ASSERT_EQ(order_hosts(1, 1), 1);
  kill_enforcer();
  policy_.defaults.mode = wire::POLICY_MODE_MANUAL;
  reload_policy();
  reload_policy();
  start_enforcer();
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(ReloadTest, HoldDurationAppliesToEarlierRevocations) {
  start_member();
  ASSERT_TRUE(revoke_lease(place_order(make_order())));
  incident_id_ = "second";
  ASSERT_EQ(order_hosts(1, 1), 0);
  policy_.revocation_hold = 0s;
  reload_policy();
  EXPECT_EQ(count_rules(), 1);

  policy_.revocation_hold = 2h;
  reload_policy();
  EXPECT_EQ(count_rules(), 0);
  kill_enforcer();
  loop_.run_for(119min);
  start_enforcer();
  EXPECT_EQ(order_hosts(1, 1), 0);
  loop_.run_for(2min);
  EXPECT_EQ(order_hosts(1, 1), 1);
}

TEST_F(ReloadTest, MinRateAppliesAtOnce) {
  start_member();
  place_order(make_order());
  policy_.defaults.min_rate = {900};
  reload_policy();
  EXPECT_EQ(get_only_rule().rate.pps, 900);
  place_order(make_renewal());
  EXPECT_EQ(get_only_rule().rate.pps, 900);
  const TimePoint expiry = get_only_rule().expiry;
  policy_.defaults.min_rate = {50};
  reload_policy();
  EXPECT_EQ(get_only_rule().rate.pps, 500);
  EXPECT_EQ(get_only_rule().expiry, expiry);
}

TEST_F(ReloadTest, LowerMinRateAppliesAtOnceToARestoredLease) {
  policy_.defaults.min_rate = {900};
  start_member();
  place_order(make_order());
  kill_enforcer();
  start_enforcer();
  policy_.defaults.min_rate = {50};
  reload_policy();
  EXPECT_EQ(get_only_rule().rate.pps, 500);
}

TEST_F(ReloadTest, RestoredLeasesKeepSharingTheMinRate) {
  policy_.defaults.min_rate = {2000};
  start_member();
  for (const int port : {80, 443}) {
    wire::Order order = make_order();
    get_limit(order).mutable_filter()->set_destination_port(port);
    place_order(order);
  }
  kill_enforcer();
  start_enforcer();
  ASSERT_EQ(count_rules(), 2);
  for (const auto& [match, rule] : router_.get_rules()) EXPECT_EQ(rule.rate.pps, 1000);
}

TEST_F(ReloadTest, DryRunRemovesRulesAndRefusesApprovals) {
  policy_.defaults.mode = wire::POLICY_MODE_MANUAL;
  start_member();
  ASSERT_TRUE(approve_lease(place_order(make_order())));
  const wire::LeaseStatus waiting = place_order(make_order("198.18.0.2"));
  policy_.defaults.mode = wire::POLICY_MODE_DRY_RUN;
  reload_policy();
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(approve_lease(waiting).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(ReloadTest, ManualModeKeepsOnlyApprovedRules) {
  start_member();
  ASSERT_TRUE(approve_lease(place_order(make_order())));
  place_order(make_order("198.18.0.2"));
  policy_.defaults.mode = wire::POLICY_MODE_MANUAL;
  reload_policy();
  EXPECT_EQ(get_only_rule().match.filter.destination, *parse_prefix("198.18.0.1"));
}

TEST_F(ReloadTest, StricterSampledLinkModeEndsAnUnapprovedRule) {
  policy_.defaults.sampled_link_mode = wire::POLICY_MODE_AUTOMATIC;
  start_member();
  place_order(make_order());
  probes_.links[0].is_sampled = true;
  reload_policy();
  ASSERT_EQ(count_rules(), 1);
  policy_.defaults.sampled_link_mode = wire::POLICY_MODE_MANUAL;
  reload_policy();
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(ReloadTest, AppliesToLeasesThatAreRestoredLate) {
  start_member();
  place_order(make_order());
  kill_enforcer();
  router_.set_available(false);
  start_enforcer();
  loop_.run_for(3s);
  policy_.protected_destinations = {*parse_prefix("198.18.0.0/24")};
  reload_policy();
  router_.set_available(true);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 0);
}

// The limited link moves to enforcer "1". If the parameter is true, so do all other links.
class MovedLinkTest : public ReloadTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_member();
    lease_ = place_order(make_order());
    for (Link& link : probes_.links) {
      if (GetParam() || link.id.value == "edge") link.enforcer_name = new_node_.name;
    }
    log_.copy_count = 2;
    restart_manager(0, log_, replicas_[0].log.events);
    network_.disconnect(replicas_[1].node, enforcer_node_);
  }
  void TearDown() override { replicas_[0].service.reset(); }

  void connect_enforcer(const NodeId& node) {
    network_.connect(replicas_[0].node, node);
    loop_.run_for(kSettleTime);
  }

  void connect_both_enforcers() {
    connect_enforcer(enforcer_node_);
    connect_enforcer(new_node_);
  }

  NodeId new_node_{kIngress, Role::kEnforcer, "1"};
  MemoryDataPlane new_router_{loop_};
  EnforcerService new_enforcer_{loop_, network_.get_transport(new_node_), new_router_, max_rules_};
  MemoryEventLog log_{loop_};
  wire::LeaseStatus lease_;
};

INSTANTIATE_TEST_SUITE_P(MovesAllLinks, MovedLinkTest, testing::Bool());

TEST_P(MovedLinkTest, OldRuleLastsUntilTheNewOneIsConfirmed) {
  connect_both_enforcers();
  EXPECT_TRUE(get_report().leases().empty());
  new_router_.reply_delay = 900ms;
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_PENDING);
  EXPECT_EQ(count_rules(), 1);
  EXPECT_EQ(get_service().list_leases().size(), 1);
  loop_.run_for(500ms);
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(new_router_.get_rules().size(), 1);
  EXPECT_EQ(get_report().leases().size(), 1);
}

TEST_P(MovedLinkTest, OldRulesDropsAreRecordedUnderItsCounter) {
  router_.get_rules().begin()->second.dropped_packet_count = 100;
  connect_enforcer(new_node_);
  loop_.run_for(5s);
  const wire::LeaseStatus moved = place_order(make_order());
  connect_enforcer(enforcer_node_);
  EXPECT_EQ(count_rules(), 0);
  const wire::LeaseStatus& end = log_.events.at(log_.events.size() - 2).lease().leases(0);
  EXPECT_EQ(end.dropped_packet_count(), 100);
  EXPECT_EQ(end.drop_counter_id(), lease_.drop_counter_id());
  EXPECT_EQ(log_.events.back().lease().leases(0).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(log_.events.back().lease().leases(0).drop_counter_id(), moved.drop_counter_id());
}

TEST_P(MovedLinkTest, NewRulesEndLacksTheOldRulesDrops) {
  router_.get_rules().begin()->second.dropped_packet_count = 100;
  connect_both_enforcers();
  place_order(make_order());
  loop_.run_for(6s);
  ASSERT_EQ(count_rules(), 0);
  new_router_.get_rules().begin()->second.dropped_packet_count = 30;
  loop_.run_for(6s);
  place_order(make_withdrawal(lease_));
  loop_.run_for(6s);
  EXPECT_EQ(log_.events.back().lease().leases(0).dropped_packet_count(), 30);
}

TEST_P(MovedLinkTest, OldRuleLastsWhileTheNewLeaseAwaitsApproval) {
  new_enforcer_.attach_decision_storage(std::nullopt, [](auto&&...) {});
  log_.state = HistoryState::kPossiblyStale;
  connect_both_enforcers();
  place_order(make_order());
  loop_.run_for(3s);
  ASSERT_TRUE(new_router_.get_rules().empty());
  EXPECT_EQ(count_rules(), 1);
}

TEST_P(MovedLinkTest, RenewalWithoutSamplesMovesTheLease) {
  connect_both_enforcers();
  EXPECT_EQ(place_order(make_renewal()).match_count(), lease_.match_count());
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(new_router_.get_rules().size(), 1);
}

TEST_P(MovedLinkTest, LeaseThatIsNotOrderedAgainIsReportedAndCanBeWithdrawn) {
  connect_both_enforcers();
  loop_.run_for(6s);
  EXPECT_EQ(get_report().leases().size(), 1);
  const wire::Order delayed_order = make_order();
  EXPECT_EQ(place_order(make_withdrawal(lease_)).state(), wire::LEASE_STATE_WITHDRAWN);
  EXPECT_EQ(place_order(delayed_order).refusal(), wire::REFUSAL_STALE_NONCE);
  EXPECT_EQ(count_rules(), 0);
}

TEST_P(MovedLinkTest, OldRuleIsListedAndRevocableWhileTheNewEnforcerIsDown) {
  connect_enforcer(enforcer_node_);
  EXPECT_EQ(count_rules(), 1);
  EXPECT_EQ(get_report().leases().size(), 1);
  EXPECT_TRUE(revoke_lease(lease_).value().is_applied);
  EXPECT_EQ(count_rules(), 0);
}

TEST_P(MovedLinkTest, RevocationIsNotAppliedWhileTheOldEnforcerKeepsItsRule) {
  connect_both_enforcers();
  network_.set_interceptor([this](const NodeId& sender, const NodeId& receiver, wire::Envelope&) {
    return sender != enforcer_node_ && receiver != enforcer_node_;
  });
  ASSERT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
  const Result<DecisionOutcome> outcome = revoke_lease(lease_);
  ASSERT_EQ(count_rules(), 1);
  EXPECT_FALSE(outcome.value().is_applied);
}

TEST_P(MovedLinkTest, CloseEndsTheOldRule) {
  connect_both_enforcers();
  EXPECT_EQ(send_order(make_close()).order().leases().size(), 1);
  EXPECT_EQ(count_rules(), 0);
}

TEST_P(MovedLinkTest, CloseListsTheEndedLeaseAndIsRepeatedWhileAnotherEnforcerIsDown) {
  connect_enforcer(enforcer_node_);
  const wire::OrderAnswer answer = send_order(make_close()).order();
  ASSERT_EQ(answer.leases().size(), 2);
  EXPECT_EQ(answer.leases(0).lease_id(), lease_.lease_id());
  EXPECT_EQ(answer.leases(0).state(), wire::LEASE_STATE_WITHDRAWN);
  EXPECT_EQ(answer.leases(1).state(), wire::LEASE_STATE_REFUSED);
  EXPECT_TRUE(send_order(make_close()).has_busy_retry_after_ms());
}

TEST_P(MovedLinkTest, OnlyAnEnforcerWithLinksIsMissedAfterItsShutdown) {
  connect_both_enforcers();
  kill_enforcer();
  loop_.run_for(kSettleTime);
  EXPECT_EQ(revoke_all_leases().has_value(), GetParam());
}

TEST_F(ReloadTest, LeaseLeavesAnEnforcerThatHasNoLinkLeft) {
  start_member();
  place_order(make_order());
  for (Link& link : probes_.links) link.enforcer_name = "";
  MemoryEventLog log(loop_);
  restart_manager(0, log, replicas_[0].log.events);
  network_.connect(replicas_[0].node, enforcer_node_);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 0);
  replicas_[0].service.reset();
}

TEST_F(ReloadTest, DropCountOfAnEnforcerWithoutLinksIsRecorded) {
  start_member();
  place_order(make_order());
  router_.get_rules().begin()->second.dropped_packet_count = 100;
  for (Link& link : probes_.links) link.enforcer_name = "";
  MemoryEventLog log(loop_);
  restart_manager(0, log, replicas_[0].log.events);
  network_.connect(replicas_[0].node, enforcer_node_);
  loop_.run_for(11s);
  const uint64_t drop_count =
      log.events.empty() ? 0 : log.events.back().lease().leases(0).dropped_packet_count();
  EXPECT_EQ(drop_count, 100);
  replicas_[0].service.reset();
}

TEST_F(SharingTest, SecondRequesterGetsHalfOfAFullEnforcer) {
  start_member();
  EXPECT_EQ(order_hosts(1, 12), 10);
  requester_ = kOtherVictim;
  EXPECT_EQ(order_hosts(101, 8), 5);
  requester_ = kVictim;
  EXPECT_EQ(order_hosts(1, 12), 5);
  EXPECT_EQ(count_rules(), 10);
}

TEST_F(SharingTest, SecondRequesterJoinsARuleWithTheMostLeases) {
  start_member();
  for (size_t index = 0; index < kMaxLeasesPerMatch; ++index) {
    incident_id_ = std::to_string(index);
    ASSERT_EQ(order_hosts(1, 1), 1);
  }
  requester_ = kOtherVictim;
  EXPECT_EQ(order_hosts(1, 1), 1);
}

TEST_F(SharingTest, OnlyInstalledRulesShareTheLowestRate) {
  policy_.defaults.min_rate = {6000};
  max_rules_ = 2;
  start_member();
  wire::Order order = make_order();
  for (int port = 1; port <= 4; ++port) {
    wire::LimitOrder& limit = *order.add_limits() = order.limits(0);
    limit.mutable_limit()->mutable_filter()->set_destination_port(port);
    if (port > 2) limit.clear_evidence();
  }
  order.mutable_limits(0)->clear_evidence();
  const wire::LeaseStatus lease = send_order(order).order().leases().at(1);
  EXPECT_EQ(lease.limit().rate_pps(), 3000);
  place_order(make_withdrawal(lease));
  EXPECT_EQ(get_only_rule().rate.pps, 6000);
}

TEST_F(SharingTest, RepeatedWithdrawalRejectsNoLaterOrder) {
  start_member();
  const wire::Order withdrawal = make_withdrawal(place_order(make_order()));
  place_order(withdrawal);
  loop_.run_for(1s);
  const wire::Order order = make_order();
  place_order(withdrawal);
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_ACTIVE);
}

}  // namespace
}  // namespace bifrost
