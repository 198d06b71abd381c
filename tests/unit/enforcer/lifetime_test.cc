#include "tests/support/counter_watcher.h"
#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

using LifetimeTest = MemberFixture;

TEST_F(LifetimeTest, RenewsFromEitherReplicaWhileTheProbeIsDown) {
  start_member();
  place_order(make_order());
  probes_.is_down = true;
  for (int renewal = 1; renewal <= 9; ++renewal) {
    loop_.run_for(kLeaseRenewalInterval);
    replica_index_ = renewal % 2;
    const wire::LeaseStatus lease = place_order(renewal % 3 == 0 ? make_order() : make_renewal());
    EXPECT_EQ(lease.state(), wire::LEASE_STATE_ACTIVE);
    EXPECT_EQ(lease.match_count(), 100);
  }
  EXPECT_EQ(router_.set_count, 10);
  loop_.run_for(59s);
  EXPECT_EQ(count_rules(), 1);
  loop_.run_for(1s);
  EXPECT_EQ(count_rules(), 0);
  EXPECT_TRUE(get_service().list_leases().empty());
}

TEST_F(LifetimeTest, RuleThatEndsJustBeforeItsLeaseIsNotInstalledAgain) {
  start_member();
  // The orders are 61 s apart, so one rule's last second contains a listing.
  for (size_t order_count = 1; order_count <= 5; ++order_count) {
    place_order(make_order());
    router_.get_rules().begin()->second.expiry -= 1200ms;
    loop_.run_for(61s);
    EXPECT_EQ(router_.set_count, order_count);
  }
}

TEST_F(LifetimeTest, ClampsLifetimePlusRemovalDelay) {
  router_.traits.removal_delay = 30s;
  start_member();
  wire::Order order = make_order();
  order.mutable_limits(0)->set_lifetime_ms(UINT32_MAX);
  const TimePoint order_time = loop_.now();
  place_order(order);
  EXPECT_LE(get_only_rule().expiry + 30s, order_time + kMaxRuleLifetime);
}

TEST_F(LifetimeTest, ReplayNeitherExtendsNorRestoresAnOldRate) {
  start_member();
  const wire::Order first = make_order();
  place_order(first);
  const TimePoint expiry = get_only_rule().expiry;
  loop_.run_for(5s);
  place_order(first);
  EXPECT_EQ(get_only_rule().expiry, expiry);

  wire::Order second = make_renewal();
  get_limit(second).set_rate_pps(900);
  place_order(second);
  place_order(first);
  EXPECT_EQ(get_only_rule().rate.pps, 900);
}

TEST_F(LifetimeTest, WithdrawalRejectsEarlierOrdersOnly) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  const wire::Order delayed_order = make_order();
  const wire::Order withdrawal = make_withdrawal(lease);
  EXPECT_EQ(place_order(withdrawal).state(), wire::LEASE_STATE_WITHDRAWN);
  EXPECT_EQ(place_order(withdrawal).state(), wire::LEASE_STATE_WITHDRAWN);
  replica_index_ = 1;
  EXPECT_EQ(place_order(delayed_order).refusal(), wire::REFUSAL_STALE_NONCE);
  EXPECT_EQ(count_rules(), 0);

  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(place_order(withdrawal).refusal(), wire::REFUSAL_STALE_NONCE);
  EXPECT_EQ(count_rules(), 1);
}

TEST_F(LifetimeTest, ClosedIncidentStaysClosedAcrossEnforcerRestart) {
  start_member();
  place_order(make_order());
  EXPECT_EQ(place_order(make_close()).state(), wire::LEASE_STATE_WITHDRAWN);
  EXPECT_EQ(count_rules(), 0);
  kill_enforcer();
  stored_decisions_.reset();
  start_enforcer();
  replica_index_ = 1;
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_WITHDRAWN);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(LifetimeTest, RestartedEnforcerKeepsCloseThatNoManagerKnows) {
  start_member();
  place_order(make_order());
  place_order(make_close());
  kill_enforcer();
  start_enforcer({1});
  replica_index_ = 1;
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_WITHDRAWN);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(LifetimeTest, CloseWithoutKnownLeaseNeedsConfirmationByEnforcer) {
  start_member();
  network_.set_interceptor([](auto&&...) { return false; });
  EXPECT_TRUE(send_order(make_close()).has_busy_retry_after_ms());
  network_.set_interceptor(nullptr);
  kill_enforcer();
  EXPECT_TRUE(send_order(make_close()).has_busy_retry_after_ms());
  start_enforcer();
  EXPECT_TRUE(send_order(make_close()).has_order());
  EXPECT_TRUE(stored_decisions_->decisions().empty());
}

class OperatorCloseTest : public MemberFixture {
 protected:
  static wire::AgedFilter make_aged_filter(Duration age,
                                           std::string_view destination = "198.18.0.0/24",
                                           Vector vector = wire::VECTOR_TCP_SYN) {
    wire::AgedFilter message;
    *message.mutable_filter() = to_wire(TrafficFilter{*parse_prefix(destination), vector});
    message.set_age_ms(to_milliseconds(age));
    return message;
  }

  wire::Answer send_close(const wire::AgedFilter& operator_close) {
    wire::Order order = make_close();
    *order.mutable_operator_close() = operator_close;
    return send_order(order);
  }

  wire::LeaseState order_new_lease(const wire::AgedFilter& latest_alert) {
    wire::Order order = make_order();
    order.set_incident_id(std::to_string(loop_.generate_random()));
    *order.mutable_latest_alert() = latest_alert;
    return place_order(order).state();
  }
};

TEST_F(OperatorCloseTest, RejectsOnlyEarlierCoveredAlertOfSameRequester) {
  start_member();
  send_close(make_aged_filter(5s));
  replica_index_ = 1;
  EXPECT_EQ(order_new_lease(make_aged_filter(6s)), wire::LEASE_STATE_WITHDRAWN);
  EXPECT_EQ(order_new_lease(make_aged_filter(6s, "198.18.0.1")), wire::LEASE_STATE_WITHDRAWN);
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(order_new_lease(make_aged_filter(4s)), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(order_new_lease(make_aged_filter(6s, "198.18.0.0/23")), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(order_new_lease(make_aged_filter(6s, "198.18.0.1", wire::VECTOR_ANY)),
            wire::LEASE_STATE_ACTIVE);
  requester_ = kOtherVictim;
  EXPECT_EQ(order_new_lease(make_aged_filter(6s)), wire::LEASE_STATE_ACTIVE);
}

TEST_F(OperatorCloseTest, KeepsFirstTimeAcrossReplayAndEnforcerRestart) {
  start_member();
  send_order(make_close());
  send_close(make_aged_filter(5s));
  send_close(make_aged_filter(0s));
  kill_enforcer();
  start_enforcer();
  EXPECT_EQ(order_new_lease(make_aged_filter(6s)), wire::LEASE_STATE_WITHDRAWN);
  EXPECT_EQ(order_new_lease(make_aged_filter(4s)), wire::LEASE_STATE_ACTIVE);
}

TEST_F(OperatorCloseTest, RefusesInvalidFilter) {
  start_member();
  EXPECT_TRUE(send_close({}).has_refusal());
}

TEST_F(LifetimeTest, DoesNotReportLeaseOfClosedIncident) {
  start_member();
  place_order(make_order());
  kill_enforcer();
  send_order(make_close());
  EXPECT_EQ(get_service().list_leases().size(), 1);
  EXPECT_TRUE(get_report().leases().empty());
}

TEST_F(LifetimeTest, SharedRuleHasTheLowestRateUntilThatLeaseEnds) {
  start_member();
  place_order(make_order());
  const TimePoint first_expiry = get_only_rule().expiry;
  loop_.run_for(30s);
  requester_ = kOtherVictim;
  wire::Order order = make_order();
  get_limit(order).set_rate_pps(800);
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(get_only_rule().rate.pps, 500);
  EXPECT_LE(get_only_rule().expiry, first_expiry + 2s);
  while (loop_.now() < first_expiry + 29s) {
    loop_.run_for(10ms);
    ASSERT_EQ(count_rules(), 1);
  }
  EXPECT_EQ(get_only_rule().rate.pps, 800);
}

TEST_F(LifetimeTest, RouterWideRuleSumsTheRatesOfItsLinks) {
  router_.traits = {.is_router_wide = true, .confirms_rules = false};
  start_member();
  place_order(make_order());
  wire::Order order = make_order();
  get_limit(order).set_link("customer");
  const wire::LeaseStatus lease = place_order(order);
  EXPECT_EQ(lease.state(), wire::LEASE_STATE_ANNOUNCED);
  EXPECT_EQ(lease.other_affected_links_size(), 2);
  EXPECT_EQ(get_only_rule().rate.pps, 1000);
  kill_enforcer();
  EXPECT_EQ(get_service().list_leases().at(0).state(), wire::LEASE_STATE_PENDING);
}

TEST_F(LifetimeTest, WithdrawalFreesCapacityForTheSameOrder) {
  max_rules_ = router_.capacity = 1;
  start_member();
  const wire::LeaseStatus host_lease = place_order(make_order());
  wire::Order order = make_order("198.18.0.0/24");
  EXPECT_EQ(place_order(order).refusal(), wire::REFUSAL_CAPACITY);
  order.add_withdrawn_lease_ids(host_lease.lease_id());
  const wire::OrderAnswer answer = send_order(order).order();
  EXPECT_EQ(answer.leases().at(0).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(answer.leases().at(1).state(), wire::LEASE_STATE_WITHDRAWN);
  EXPECT_EQ(get_only_rule().match.filter.destination.length, 24);
}

TEST_F(LifetimeTest, IsActiveOnlyWhileTheDataPlaneConfirms) {
  const CounterWatcher outages("data_plane_failures_total", {{"kind", "outage"}});
  const CounterWatcher refusals("data_plane_failures_total", {{"kind", "refused"}});
  router_.capacity = 0;
  start_member();
  const wire::LeaseStatus refused = place_order(make_order());
  EXPECT_EQ(refused.state(), wire::LEASE_STATE_PENDING);
  EXPECT_EQ(refused.detail(), "the router is full");
  router_.capacity = 1;
  loop_.run_for(2s);
  EXPECT_EQ(get_report().leases().at(0).state(), wire::LEASE_STATE_ACTIVE);

  router_.set_available(false);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(get_report().leases().at(0).state(), wire::LEASE_STATE_PENDING);
  EXPECT_FALSE(enforcer_->check_health());
  router_.set_available(true);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(get_report().leases().at(0).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(outages.get_increase(), 1);
  EXPECT_EQ(refusals.get_increase(), 1);
}

TEST_F(LifetimeTest, AnswersPendingWhenTheDataPlaneIsSlow) {
  start_member();
  router_.reply_delay = 3s;
  const TimePoint start_time = loop_.now();
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_PENDING);
  EXPECT_LT(loop_.now() - start_time, 600ms);
  loop_.run_for(3s);
  EXPECT_EQ(get_report().leases().at(0).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(LifetimeTest, ReinstallsLostRuleAndReportsDrops) {
  const CounterWatcher lost_rules("data_plane_failures_total", {{"kind", "lost_rule"}});
  start_member();
  place_order(make_order());
  const Rule rule = get_only_rule();
  router_.get_rules().clear();
  loop_.run_for(6s);
  EXPECT_EQ(get_only_rule().expiry, rule.expiry);
  router_.get_rules().at(rule.match).dropped_packet_count = 42;
  loop_.run_for(6s);
  EXPECT_EQ(get_report().leases().at(0).dropped_packet_count(), 42);

  // The router restarts.
  const uint64_t counter_id = get_report().leases().at(0).drop_counter_id();
  router_.set_available(false);
  router_.get_rules().clear();
  loop_.run_for(100ms);
  router_.set_available(true);
  loop_.run_for(100ms);
  router_.get_rules().at(rule.match).dropped_packet_count = 100;
  loop_.run_for(6s);
  EXPECT_EQ(get_report().leases().at(0).dropped_packet_count(), 142);
  EXPECT_EQ(get_report().leases().at(0).drop_counter_id(), counter_id);
  EXPECT_NE(counter_id, 0);
  EXPECT_EQ(lost_rules.get_increase(), 1);
  EXPECT_EQ(get_gauge("enforcer_rules", "").Value(), 1);
  EXPECT_EQ(get_gauge("enforcer_max_rules", "").Value(), 10);
}

TEST_F(LifetimeTest, DoesNotAcknowledgeWithdrawalWhileTheRuleMayRemain) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  router_.set_available(false);
  loop_.run_for(kSettleTime);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(place_order(make_withdrawal(lease)).refusal(), wire::REFUSAL_UNAVAILABLE);
  }
  router_.set_available(true);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(place_order(make_withdrawal(lease)).state(), wire::LEASE_STATE_WITHDRAWN);
}

TEST_F(LifetimeTest, RestartRestoresLeasesWithoutTouchingTheirRules) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  const wire::Order delayed_renewal = make_renewal();
  kill_enforcer();
  loop_.run_for(5s);
  EXPECT_EQ(get_service().list_leases().size(), 1);
  EXPECT_EQ(place_order(delayed_renewal).refusal(), wire::REFUSAL_UNAVAILABLE);

  start_enforcer();
  const wire::LeaseStatus restored = get_service().list_leases().at(0);
  EXPECT_EQ(restored.lease_id(), lease.lease_id());
  EXPECT_EQ(restored.state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(restored.match_count(), 100);
  EXPECT_NEAR(restored.expires_in_ms(), 54'900, 100);
  EXPECT_EQ(router_.set_count, 1);
  EXPECT_EQ(place_order(delayed_renewal).refusal(), wire::REFUSAL_STALE_NONCE);
  EXPECT_EQ(place_order(make_renewal()).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(LifetimeTest, RestartDoesNotRestoreWithdrawnLeaseOfSharedRule) {
  start_member();
  const wire::LeaseStatus remaining = place_order(make_order());
  requester_ = kOtherVictim;
  const wire::Order order = make_order();
  place_order(make_withdrawal(place_order(order)));
  kill_enforcer();
  start_enforcer();
  EXPECT_EQ(place_order(order).refusal(), wire::REFUSAL_STALE_NONCE);
  EXPECT_EQ(place_order(make_renewal()).refusal(), wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  ASSERT_EQ(get_service().list_leases().size(), 1);
  EXPECT_EQ(get_service().list_leases()[0].lease_id(), remaining.lease_id());
}

TEST_F(LifetimeTest, RestartRemovesRuleWithoutValidAnnotation) {
  const CounterWatcher invalid_annotations("invalid_lease_annotations_total");
  start_member();
  place_order(make_order());
  kill_enforcer();
  router_.get_rules().begin()->second.annotations = {"damaged"};
  start_enforcer();
  EXPECT_EQ(count_rules(), 0);
  EXPECT_TRUE(get_service().list_leases().empty());
  EXPECT_GT(invalid_annotations.get_increase(), 0);
}

TEST_F(LifetimeTest, CommandDelayedOnTheWayToTheEnforcerInstallsNothing) {
  const CounterWatcher timeouts("enforcer_command_timeouts_total");
  start_member();
  wire::Envelope delayed;
  network_.set_interceptor([&](const NodeId&, const NodeId&, wire::Envelope& message) {
    delayed = message;
    return false;
  });
  EXPECT_EQ(place_order(make_order()).refusal(), wire::REFUSAL_UNAVAILABLE);
  network_.set_interceptor(nullptr);
  loop_.run_for(kNonceLifetime);
  ASSERT_EQ(delayed.enforcer_request().commands_size(), 1);
  network_.get_transport(replicas_[0].node).send(enforcer_node_, delayed);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(timeouts.get_increase(), 1);
}

TEST_F(LifetimeTest, IdleEnforcerSendsNoMessages) {
  start_member();
  int message_count = 0;
  network_.set_interceptor([&](auto&&...) { return ++message_count > 0; });
  loop_.run_for(1h);
  EXPECT_EQ(message_count, 0);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(message_count, 3);
}

TEST_F(LifetimeTest, IdleEnforcerRemovesRestoredRuleAtNextListing) {
  start_member();
  place_order(make_order());
  const Rule rule = get_only_rule();
  send_order(make_close());
  loop_.run_for(6s);
  ASSERT_EQ(count_rules(), 0);
  router_.set_rule(rule, [](const Result<>&) {});
  ASSERT_EQ(count_rules(), 1);
  loop_.run_for(5100ms);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(LifetimeTest, IsAnnouncedOnlyWhileTheEnforcerResponds) {
  router_.traits = {.is_router_wide = true, .confirms_rules = false};
  start_member();
  place_order(make_order());
  network_.set_responsive(replicas_[0].node, enforcer_node_, false);
  EXPECT_EQ(get_report().leases().at(0).state(), wire::LEASE_STATE_PENDING);
  network_.set_responsive(replicas_[0].node, enforcer_node_, true);
  EXPECT_EQ(get_report().leases().at(0).state(), wire::LEASE_STATE_ANNOUNCED);
  isolate_manager(0);
  EXPECT_EQ(fetch_leases().first.at(0).state(), wire::LEASE_STATE_PENDING);
  network_.set_interceptor(nullptr);
  EXPECT_EQ(fetch_leases().first.at(0).state(), wire::LEASE_STATE_ANNOUNCED);
}

TEST_F(LifetimeTest, SuspensionCountsTowardTheLifetime) {
  start_member();
  place_order(make_order());
  const TimePoint expiry = get_only_rule().expiry;
  loop_.add_suspension(20s);
  loop_.run_for(6s);
  EXPECT_EQ(get_only_rule().expiry, expiry - 20s);
  EXPECT_EQ(place_order(make_renewal()).state(), wire::LEASE_STATE_ACTIVE);

  loop_.add_suspension(1h);
  router_.get_rules().clear();
  const size_t set_count = router_.set_count;
  loop_.run_for(6s);
  EXPECT_EQ(router_.set_count, set_count);
  EXPECT_TRUE(get_service().list_leases().empty());
}

TEST_F(LifetimeTest, OrderFromBeforeASuspensionInstallsNothing) {
  start_member();
  const wire::Order order = make_order();
  loop_.add_suspension(1h);
  EXPECT_EQ(place_order(order).refusal(), wire::REFUSAL_STALE_NONCE);
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(LifetimeTest, RequesterThatCyclesLeasesExhaustsOnlyItsOwnQuota) {
  start_member();
  place_order(make_order());
  int grant_count = 0;
  for (; grant_count < 30'000; ++grant_count) {
    loop_.run_for(250ms);
    if (grant_count % 100 == 0) place_order(make_renewal());
    const wire::LeaseStatus lease = place_order(make_order("198.18.0.2", 20));
    if (lease.refusal() == wire::REFUSAL_BUSY) break;
    place_order(make_withdrawal(lease));
  }
  EXPECT_GT(grant_count, 20'000);
  EXPECT_LT(grant_count, 30'000);
  EXPECT_EQ(place_order(make_renewal()).state(), wire::LEASE_STATE_ACTIVE);
  requester_ = kOtherVictim;
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(LifetimeTest, RuleThatPacketsCanBypassIsActiveOnlyOnceItDrops) {
  router_.bypass = "bridged packets bypass the rule";
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  EXPECT_EQ(lease.state(), wire::LEASE_STATE_ANNOUNCED);
  EXPECT_EQ(lease.detail(), router_.bypass);
  router_.get_rules().begin()->second.dropped_packet_count = 1;
  loop_.run_for(6s);
  EXPECT_EQ(fetch_leases().first.at(0).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(LifetimeTest, RefusedRuleIsAWarningUntilItIsInstalled) {
  start_member();
  router_.capacity = 0;
  place_order(make_order());
  EXPECT_EQ(get_service().list_enforcers().at(0).warnings,
            std::vector<std::string>{"the data plane refuses a rule change: the router is full"});
  router_.capacity = 1;
  loop_.run_for(2s);
  EXPECT_TRUE(get_service().list_enforcers().at(0).warnings.empty());
}

TEST_F(LifetimeTest, LinkThatTheEnforcerLacksIsAWarningWithoutALease) {
  router_.links = {{"edge"}, {"transit"}};
  start_member();
  place_order(make_order());
  const std::vector<std::string> warnings = get_service().list_enforcers().at(0).warnings;
  ASSERT_EQ(warnings.size(), 1);
  EXPECT_TRUE(warnings[0].starts_with("link customer cannot be limited"));
  kill_enforcer();
  router_.links->push_back({"customer"});
  start_enforcer();
  EXPECT_TRUE(get_service().list_enforcers().at(0).warnings.empty());
}

TEST_F(LifetimeTest, RestartedLoneReplicaFillsItsEnforcerAtOnce) {
  max_rules_ = 200;
  start_member(0s);
  const TimePoint start_time = loop_.now();
  for (size_t host = 0; host < max_rules_; ++host) {
    place_order(make_order(fmt::format("198.18.0.{}", host)));
  }
  EXPECT_EQ(count_rules(), max_rules_);
  EXPECT_LT(loop_.now() - start_time, 5s);
}

}  // namespace
}  // namespace bifrost
