// Operator decisions under lost disks, full disks and unreachable replicas. The fixture's event
// logs do not replicate, so the replicas share only what the enforcer passes on.
#include <list>

#include "tests/support/counter_watcher.h"
#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

class DecisionsTest : public MemberFixture {
 protected:
  // Restarts the enforcer and replica 0. Replica 1 stays unreachable.
  void restart_without_second_replica(bool keeps_manager_disk, bool keeps_enforcer_disk) {
    kill_enforcer();
    if (!keeps_enforcer_disk) stored_decisions_.reset();
    MemoryEventLog& log = restarted_logs_.emplace_back(loop_);
    log.state = HistoryState::kPossiblyStale;
    log.is_disk_verified = keeps_manager_disk;
    restart_manager(0, log,
                    keeps_manager_disk ? replicas_[0].log.events : std::vector<wire::Event>());
    loop_.run_for(10s);
    start_enforcer({0});
  }

  wire::LeaseStatus place_revoked_lease() {
    start_member();
    wire::LeaseStatus lease = place_order(make_order());
    EXPECT_TRUE(revoke_lease(lease).value().is_stored_by_enforcer);
    return lease;
  }

  wire::LeaseState order_limit(const std::string& destination = "198.18.0.1") {
    return place_order(make_order(destination)).state();
  }

  std::list<MemoryEventLog> restarted_logs_;
};

TEST_F(DecisionsTest, EmptyDisksGrantNothingUntilAReplicaWithHistoryConnects) {
  const CounterWatcher held_leases("held_leases_total");
  place_revoked_lease();
  restart_without_second_replica(false, false);
  EXPECT_EQ(order_limit(), wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(order_limit("198.18.0.2"), wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(held_leases.get_increase(), 2);

  // The file that was written meanwhile is no vote.
  restart_without_second_replica(true, true);
  EXPECT_EQ(order_limit("198.18.0.2"), wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(count_rules(), 0);

  network_.connect(replicas_[1].node, enforcer_node_);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(get_only_rule().match.filter.destination, *parse_prefix("198.18.0.2"));
  EXPECT_EQ(order_limit(), wire::LEASE_STATE_REVOKED);
}

TEST_F(DecisionsTest, OperatorMayApproveWhileDecisionsMayBeMissing) {
  start_member();
  restart_without_second_replica(false, false);
  EXPECT_TRUE(get_service().list_enforcers().at(0).may_lack_decisions);
  EXPECT_TRUE(approve_lease(place_order(make_order())));
  EXPECT_EQ(order_limit(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(DecisionsTest, TwoDisksAreAQuorum) {
  place_revoked_lease();
  restart_without_second_replica(true, true);
  EXPECT_EQ(order_limit(), wire::LEASE_STATE_REVOKED);
  EXPECT_EQ(order_limit("198.18.0.2"), wire::LEASE_STATE_ACTIVE);
}

TEST_F(DecisionsTest, EnforcersDiskAloneIsNoQuorum) {
  place_revoked_lease();
  restart_without_second_replica(false, true);
  EXPECT_EQ(order_limit("198.18.0.2"), wire::LEASE_STATE_AWAITING_APPROVAL);
}

TEST_F(DecisionsTest, EnforcerThatWasCutOffFromAllReplicasIsNoQuorum) {
  start_member();
  for (const Replica& replica : replicas_) network_.disconnect(replica.node, enforcer_node_);
  const auto restart_with_empty_disk = [this] {
    MemoryEventLog& log = restarted_logs_.emplace_back(loop_);
    log.state = HistoryState::kPossiblyStale;
    log.is_disk_verified = false;
    restart_manager(0, log, {});
  };
  restart_with_empty_disk();
  reconnect_manager(0);
  // Until its first lease, there is nothing that the replicas could have revoked.
  ASSERT_EQ(order_limit(), wire::LEASE_STATE_ACTIVE);
  restart_with_empty_disk();
  loop_.run_for(10s);
  reconnect_manager(0);
  EXPECT_EQ(order_limit("198.18.0.2"), wire::LEASE_STATE_AWAITING_APPROVAL);
  reconnect_manager(1);
  EXPECT_EQ(count_rules(), 2);
}

TEST_F(DecisionsTest, EnforcerThatStartsWithItsClockAheadKeepsTheHold) {
  place_revoked_lease();
  kill_enforcer();
  stored_decisions_->set_unix_ms(stored_decisions_->unix_ms() - to_milliseconds(2h));
  start_enforcer();
  incident_id_ = "next";
  EXPECT_EQ(order_limit(), wire::LEASE_STATE_AWAITING_APPROVAL);
}

TEST_F(DecisionsTest, RestartedEnforcerGetsTheSettingsVersionsFromAManager) {
  start_member();
  wire::SettingsVersion version;
  *version.mutable_destination() = to_wire(*parse_prefix("198.18.0.1"));
  version.set_time_us(5);
  version.set_override_time_us(5);
  version.set_has_quorum(true);
  get_service().record_settings_version(requester_, version);
  kill_enforcer();
  start_enforcer();
  replica_index_ = 1;
  wire::Order order = make_order();
  *order.mutable_settings_version()->mutable_destination() = version.destination();
  order.mutable_settings_version()->set_time_us(4);
  EXPECT_EQ(place_order(order).cause(), wire::CAUSE_OUTDATED_SETTINGS);
}

TEST_F(DecisionsTest, DelayedRequestOfAnUnresponsiveReplicaIsNoQuorum) {
  start_member();
  ASSERT_EQ(order_limit(), wire::LEASE_STATE_ACTIVE);
  network_.set_responsive(enforcer_node_, replicas_[1].node, false);
  MemoryEventLog& log = restarted_logs_.emplace_back(loop_);
  log.state = HistoryState::kPossiblyStale;
  log.is_disk_verified = false;
  restart_manager(0, log, {});
  loop_.run_for(10s);
  reconnect_manager(0);
  loop_.run_for(3s);
  EXPECT_EQ(order_limit("198.18.0.2"), wire::LEASE_STATE_AWAITING_APPROVAL);
  network_.set_responsive(enforcer_node_, replicas_[1].node, true);
  loop_.run_for(3s);
  EXPECT_EQ(count_rules(), 2);
}

TEST_F(DecisionsTest, RevocationAtOneReplicaSurvivesLossOfItAndOfEnforcersDisk) {
  const wire::LeaseStatus lease = place_revoked_lease();
  kill_enforcer();
  stored_decisions_.reset();
  start_enforcer({1});
  replica_index_ = 1;
  EXPECT_EQ(order_limit(), wire::LEASE_STATE_REVOKED);
  ASSERT_TRUE(approve_lease(lease));
  EXPECT_EQ(order_limit(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(DecisionsTest, SingleCopyIsNotAcknowledgedWithoutEnforcer) {
  const CounterWatcher unconfirmed("unconfirmed_decisions_total");
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  kill_enforcer();
  EXPECT_EQ(revoke_lease(lease).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(unconfirmed.get_increase(), 1);
  start_enforcer();
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(DecisionsTest, RevocationWithFullDiskIsAuditedByOtherReplica) {
  const CounterWatcher rewrites("decision_rewrites_total");
  replicas_[0].log.is_full = true;
  place_revoked_lease();
  EXPECT_EQ(count_rules(), 0);
  loop_.run_for(4s);
  EXPECT_EQ(replicas_[1].log.events.back().actor(), "noc");
  EXPECT_EQ(replicas_[1].log.events.back().lease().action(), wire::LEASE_ACTION_REVOKED);
  EXPECT_EQ(rewrites.get_increase(), 2);
}

TEST_F(DecisionsTest, RevocationRemovesRuleWhenEveryDiskIsFullAndIsStoredLater) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  replicas_[0].log.is_full = replicas_[1].log.is_full = is_enforcer_disk_full_ = true;
  EXPECT_EQ(revoke_lease(lease).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(count_rules(), 0);
  loop_.run_for(10s);
  replicas_[0].log.is_full = false;
  loop_.run_for(4s);
  EXPECT_EQ(replicas_[0].log.events.back().lease().action(), wire::LEASE_ACTION_REVOKED);
}

TEST_F(DecisionsTest, LatestDecisionWinsAcrossReplicasAndClockSteps) {
  const wire::LeaseStatus lease = place_revoked_lease();
  uint64_t revocation_id = get_service().list_ended_leases().at(0).revocation_id();
  for (int round = 0; round < 4; ++round) {
    loop_.step_wall_clock(-1h);
    replica_index_ = round % 2;
    ASSERT_TRUE(approve_lease(lease, {}, revocation_id));
    EXPECT_EQ(order_limit(), wire::LEASE_STATE_ACTIVE);
    replica_index_ = round / 2;
    revocation_id = revoke_lease(lease).value().leases.at(0).revocation_id();
    EXPECT_EQ(count_rules(), 0);
  }
}

TEST_F(DecisionsTest, ApprovalLiftsRevocationForChangedFilter) {
  ASSERT_TRUE(approve_lease(place_revoked_lease()));
  wire::Order order = make_order();
  get_limit(order).mutable_filter()->set_vector(wire::VECTOR_ANY);
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(DecisionsTest, ConditionalApprovalFailsAfterColleaguesRevocation) {
  policy_.defaults.mode = wire::POLICY_MODE_MANUAL;
  const wire::LeaseStatus lease = place_revoked_lease();
  replica_index_ = 1;
  EXPECT_EQ(approve_lease(lease, wire::LEASE_STATE_AWAITING_APPROVAL).error().code,
            ErrorCode::kConflict);
  EXPECT_EQ(order_limit(), wire::LEASE_STATE_REVOKED);
  EXPECT_TRUE(approve_lease(lease, wire::LEASE_STATE_REVOKED));
  EXPECT_EQ(order_limit(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(DecisionsTest, OrderBeyondCapacityUsesNoEvaluation) {
  max_rules_ = 1;
  start_member();
  place_order(make_order());
  EXPECT_EQ(place_order(make_order("198.18.0.2")).refusal(), wire::REFUSAL_CAPACITY);
  EXPECT_EQ(probes_.evaluation_count, 1);
}

}  // namespace
}  // namespace bifrost
