// Revocations and audit records when a manager's copy of the lease table is outdated.
#include <gtest/gtest-spi.h>

#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

class RevocationTest : public MemberFixture {
 protected:
  const wire::LeaseStatus& get_last_record(size_t index) {
    return replicas_[index].log.events.back().lease().leases().at(0);
  }

  MemoryEventLog restarted_log_{loop_};
};

TEST_F(RevocationTest, SingleCopyIsNotAcknowledgedAndEnforcerRepeatsItsWrite) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  is_enforcer_disk_full_ = true;
  EXPECT_EQ(revoke_lease(lease).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(count_rules(), 0);
  is_enforcer_disk_full_ = false;
  loop_.run_for(2s);
  EXPECT_EQ(stored_decisions_.value().decisions_size(), 1);
}

TEST_F(RevocationTest, IsolatedReplicaReportsNeitherCompleteListNorSuccess) {
  start_member();
  EXPECT_TRUE(fetch_leases().second);
  isolate_manager(1);
  place_order(make_order());
  replica_index_ = 1;
  EXPECT_FALSE(fetch_leases().second);
  EXPECT_EQ(revoke_all_leases().error().code, ErrorCode::kUnavailable);
}

TEST_F(RevocationTest, RevokeAllCoversRulesThatAreRestoredLate) {
  start_member();
  place_order(make_order());
  kill_enforcer();
  router_.set_available(false);
  start_enforcer();
  loop_.run_for(3s);
  EXPECT_FALSE(fetch_leases().second);
  EXPECT_EQ(revoke_all_leases().error().code, ErrorCode::kUnavailable);
  router_.set_available(true);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(RevocationTest, RevokeAllCoversLeasesThatARestartLost) {
  start_member();
  place_order(make_order());
  kill_enforcer();
  router_.get_rules().clear();
  start_enforcer();
  EXPECT_EQ(revoke_all_leases().value().leases.size(), 1);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(RevocationTest, RestartedManagerRevokesWhileEnforcerIsDown) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  kill_enforcer();
  restarted_log_.copy_count = 2;
  restart_manager(0, restarted_log_, replicas_[0].log.events);
  EXPECT_EQ(revoke_lease({}).error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(revoke_lease(lease));
  start_enforcer();
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(RevocationTest, RouterWideRevocationCoversEveryLink) {
  router_.traits.is_router_wide = true;
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  wire::Order order = make_order();
  get_limit(order).set_link("customer");
  place_order(order);
  EXPECT_EQ(revoke_lease(lease).value().leases.size(), 2);
  EXPECT_EQ(count_rules(), 0);

  ASSERT_TRUE(revoke_lease(place_order(make_order("198.18.0.2"))));
  order = make_order("198.18.0.2");
  get_limit(order).set_link("customer");
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_REVOKED);
}

class RouterWideDecisionTest : public RevocationTest {
 protected:
  RouterWideDecisionTest() { router_.traits.is_router_wide = true; }

  wire::LeaseStatus order_on_second_link() {
    wire::Order order = make_order();
    get_limit(order).set_link("customer");
    return place_order(order);
  }
};

TEST_F(RouterWideDecisionTest, RevocationOverridesOlderApprovalOfAnotherLink) {
  policy_.defaults.mode = wire::POLICY_MODE_MANUAL;
  start_member();
  const wire::LeaseStatus approved = order_on_second_link();
  ASSERT_TRUE(approve_lease(approved));
  place_order(make_withdrawal(approved));
  loop_.run_for(1s);
  ASSERT_TRUE(revoke_lease(place_order(make_order())));
  const wire::LeaseStatus revoked = order_on_second_link();
  EXPECT_EQ(revoked.state(), wire::LEASE_STATE_REVOKED);
  EXPECT_EQ(count_rules(), 0);
  EXPECT_FALSE(approve_lease(revoked));
  ASSERT_TRUE(approve_lease(revoked, {}, revoked.revocation_id()));
  EXPECT_TRUE(has_rule(order_on_second_link().state()));
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(RouterWideDecisionTest, HoldCoversEveryLink) {
  start_member();
  ASSERT_TRUE(revoke_lease(place_order(make_order())));
  kill_enforcer();
  start_enforcer();
  incident_id_ = "second";
  const wire::LeaseStatus held = order_on_second_link();
  EXPECT_EQ(held.state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(count_rules(), 0);
  ASSERT_TRUE(approve_lease(held, wire::LEASE_STATE_AWAITING_APPROVAL));
  EXPECT_EQ(count_rules(), 1);
}

TEST_F(RouterWideDecisionTest, ApprovalFailsUntilTheManagerKnowsWhatARevocationCovers) {
  start_member();
  ASSERT_TRUE(revoke_lease(place_order(make_order())));
  const wire::LeaseStatus revoked = order_on_second_link();
  loop_.run_for(kSettleTime);
  kill_enforcer();
  restarted_log_.copy_count = 2;
  restart_manager(0, restarted_log_, replicas_[0].log.events);
  EXPECT_FALSE(approve_lease(revoked));
  start_enforcer();
  ASSERT_TRUE(approve_lease(revoked));
  EXPECT_TRUE(has_rule(order_on_second_link().state()));
}

TEST_F(RouterWideDecisionTest, LiftedRevocationAllowsEveryLink) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  ASSERT_TRUE(revoke_lease(lease));
  ASSERT_TRUE(approve_lease(lease));
  EXPECT_TRUE(has_rule(order_on_second_link().state()));
}

TEST_F(RouterWideDecisionTest, RevocationSparesTheLinksOfAnotherEnforcer) {
  start_member();
  ASSERT_TRUE(revoke_lease(place_order(make_order())));
  probes_.links[0].enforcer_name = "1";
  restart_manager(0, restarted_log_, replicas_[0].log.events);
  network_.connect(replicas_[0].node, enforcer_node_);
  loop_.run_for(1s);
  EXPECT_TRUE(has_rule(order_on_second_link().state()));
}

TEST_F(RevocationTest, RevokeAllCoversAnApprovedLeaseThatHasNotReturned) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  uint64_t revocation_id = revoke_lease(lease).value().leases.at(0).revocation_id();
  for (const bool has_refused_order : {false, true}) {
    loop_.run_for(5min);
    EXPECT_TRUE(revoke_all_leases().value().leases.empty());
    ASSERT_TRUE(approve_lease(lease, {}, revocation_id));
    if (has_refused_order) place_order(make_renewal());
    EXPECT_EQ(revoke_all_leases().value().leases.size(), 1);
    revocation_id = place_order(make_order()).revocation_id();
    ASSERT_EQ(count_rules(), 0);
  }
}

TEST_F(RevocationTest, EnforcerWarnsWhileItCannotStoreDecisions) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  is_enforcer_disk_full_ = true;
  std::ignore = revoke_lease(lease);
  EXPECT_EQ(get_service().list_enforcers().at(0).warnings.size(), 1);
  is_enforcer_disk_full_ = false;
  loop_.run_for(6s);
  EXPECT_TRUE(get_service().list_enforcers().at(0).warnings.empty());
}

TEST_F(RevocationTest, RecordIsRecoveredFromEnforcersFile) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  replicas_[0].log.is_full = true;
  ASSERT_TRUE(revoke_lease(lease));
  kill_enforcer();
  restart_manager(0, restarted_log_, replicas_[0].log.events);
  start_enforcer({0});
  loop_.run_for(4s);
  EXPECT_EQ(restarted_log_.events.at(0).actor(), "noc");
  EXPECT_EQ(restarted_log_.events.at(0).lease().action(), wire::LEASE_ACTION_REVOKED);
  EXPECT_EQ(restarted_log_.events.at(0).lease().leases(0).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(RevocationTest, LeaseThatExpiresWithoutManagersIsRecordedAsEnded) {
  start_member();
  place_order(make_order());
  kill_enforcer();
  restart_manager(0, restarted_log_, replicas_[0].log.events);
  loop_.run_for(70s);
  start_enforcer({0});
  loop_.run_for(20s);
  ASSERT_EQ(restarted_log_.events.size(), 1);
  EXPECT_EQ(restarted_log_.events[0].lease().leases(0).state(), wire::LEASE_STATE_EXPIRED);
}

TEST_F(RevocationTest, LeaseThatExpiresWithoutManagersAndReturnsHasBothRecords) {
  start_member();
  place_order(make_order());
  network_.disconnect(replicas_[1].node, enforcer_node_);
  restarted_log_.events = replicas_[0].log.events;
  restart_manager(0, restarted_log_, replicas_[0].log.events);
  loop_.run_for(71s);
  reconnect_manager(0);
  place_order(make_order());
  loop_.run_for(20s);
  std::vector<std::string> states;
  for (const wire::Event& event : restarted_log_.events) {
    for (const auto& lease : event.lease().leases()) states.push_back(to_string(lease.state()));
  }
  EXPECT_EQ(states, (std::vector<std::string>{"active", "expired", "active"}));
}

TEST_F(RevocationTest, LostLeaseKeepsItsDropCount) {
  start_member();
  place_order(make_order());
  router_.get_rules().begin()->second.dropped_packet_count = 700;
  loop_.run_for(6s);
  kill_enforcer();
  loop_.run_for(70s);
  start_enforcer();
  EXPECT_EQ(get_last_record(0).state(), wire::LEASE_STATE_EXPIRED);
  EXPECT_EQ(get_last_record(0).dropped_packet_count(), 700);
}

TEST_F(RevocationTest, OtherReplicaRecordsTheEndWhenTheAuditorHasFailed) {
  start_member();
  replica_index_ = 1;
  const wire::LeaseStatus lease = place_order(make_order());
  isolate_manager(0);
  place_order(make_withdrawal(lease));
  loop_.run_for(7s);
  network_.set_responsive(replicas_[0].node, enforcer_node_, false);
  loop_.run_for(6s);
  EXPECT_EQ(get_last_record(1).state(), wire::LEASE_STATE_WITHDRAWN);
}

TEST_F(RevocationTest, ReconnectedReplicaDoesNotRecordARevokedLeaseAsExpired) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  isolate_manager(0);
  replica_index_ = 1;
  ASSERT_TRUE(revoke_lease(lease));
  reconnect_manager(0);
  EXPECT_EQ(get_last_record(0).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(RevocationTest, ReplicaThatOnceCaughtUpIsNoQuorumForAWipedEnforcer) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  network_.disconnect(replicas_[1].node, enforcer_node_);
  replicas_[1].log.state = HistoryState::kPossiblyStale;
  ASSERT_TRUE(revoke_lease(lease));
  kill_enforcer();
  stored_decisions_.reset();
  start_enforcer({1});
  replica_index_ = 1;
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
}

// The enforcer has lost its disk, and its only manager has the approval but not the revocation.
class LostRevocationTest : public RevocationTest {
 protected:
  void SetUp() override {
    policy_.defaults.mode = wire::POLICY_MODE_MANUAL;
    start_member();
    lease_ = place_order(make_order());
    ASSERT_TRUE(approve_lease(lease_, wire::LEASE_STATE_AWAITING_APPROVAL));
    network_.disconnect(replicas_[1].node, enforcer_node_);
    replicas_[1].log.state = HistoryState::kPossiblyStale;
    ASSERT_TRUE(revoke_lease(lease_));
    kill_enforcer();
    stored_decisions_.reset();
    start_enforcer({1});
    replica_index_ = 1;
  }

  wire::LeaseStatus lease_;
};

TEST_F(LostRevocationTest, EarlierApprovalInstallsNoRule) {
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  place_order(make_renewal());
  EXPECT_EQ(count_rules(), 0);
  network_.connect(replicas_[0].node, enforcer_node_);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(LostRevocationTest, NewConditionalApprovalAppliesUntilTheRevocationReturns) {
  place_order(make_order());
  ASSERT_TRUE(approve_lease(lease_, wire::LEASE_STATE_AWAITING_APPROVAL));
  place_order(make_renewal());
  EXPECT_EQ(count_rules(), 1);
  network_.connect(replicas_[0].node, enforcer_node_);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(RevocationTest, EarlierApprovalAppliesOnceTheDecisionsAreComplete) {
  policy_.defaults.mode = wire::POLICY_MODE_MANUAL;
  start_member();
  ASSERT_TRUE(approve_lease(place_order(make_order())));
  for (Replica& replica : replicas_) replica.log.state = HistoryState::kPossiblyStale;
  kill_enforcer();
  router_.get_rules().clear();
  stored_decisions_.reset();
  start_enforcer({0});
  place_order(make_order());
  EXPECT_EQ(count_rules(), 0);
  network_.connect(replicas_[1].node, enforcer_node_);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 1);
}

TEST_F(RevocationTest, LeaseIsNotRecordedAsExpiredBeforeItsRuleIsRead) {
  start_member();
  place_order(make_order());
  place_order(make_order("198.18.0.2"));
  kill_enforcer();
  router_.get_rules().erase(router_.get_rules().begin());
  router_.set_available(false);
  start_enforcer();
  loop_.run_for(4s);
  EXPECT_EQ(replicas_[0].log.events.size(), 2);
  router_.set_available(true);
  loop_.run_for(2s);
  EXPECT_EQ(replicas_[0].log.events.size(), 3);
  EXPECT_EQ(get_last_record(0).state(), wire::LEASE_STATE_EXPIRED);
}

TEST_F(RevocationTest, CopyOfADecisionIsRedundantOnceTheReplicasMeet) {
  start_member();
  for (Replica& replica : replicas_) replica.log.state = HistoryState::kPossiblyStale;
  ASSERT_TRUE(revoke_lease(place_order(make_order())));
  loop_.run_for(7s);
  ASSERT_EQ(replicas_[1].log.events.size(), 1);
  const wire::Event copy = replicas_[1].log.events[0];
  EXPECT_TRUE(replicas_[1].service->get_decisions().get_redundant_copies().empty());
  for (const size_t index : {0, 1}) {
    replicas_[index].log.replay(replicas_[1 - index].log.events);
    EXPECT_EQ(replicas_[index].service->get_decisions().get_redundant_copies(),
              (std::set{EventId{copy.writer_id(), copy.sequence()}}));
  }
}

TEST_F(RevocationTest, GrantThatBothReplicasRecordIsListedOnce) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  replica_index_ = 1;
  place_order(make_order("198.18.0.2"));
  place_order(make_order());
  loop_.run_for(kSettleTime);
  ASSERT_EQ(replicas_[1].log.events.size(), 2);
  const std::set<EventId> expected_ids = {{0, replicas_[1].log.events[1].sequence()}};
  for (const size_t index : {0, 1}) {
    replicas_[index].log.replay(replicas_[1 - index].log.events);
    EXPECT_EQ(replicas_[index].service->list_redundant_records(), expected_ids);
  }

  replica_index_ = 0;
  place_order(make_withdrawal(lease));
  loop_.run_for(kSettleTime);
  ASSERT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(get_service().list_redundant_records(), expected_ids);
}

TEST_F(RevocationTest, RecoveredRecordHasTheTimeOfItsDecision) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  const std::vector<wire::Event> backup = replicas_[0].log.events;
  const int64_t revocation_ms = to_unix_ms(loop_.wall_now());
  ASSERT_TRUE(revoke_lease(lease));
  loop_.run_for(30s);
  restart_manager(0, restarted_log_, backup);
  network_.connect(replicas_[0].node, enforcer_node_);
  loop_.run_for(4s);
  const wire::Event& record = restarted_log_.events.back();
  ASSERT_EQ(record.lease().action(), wire::LEASE_ACTION_REVOKED);
  EXPECT_EQ(get_record_unix_ms(record), revocation_ms);
}

TEST_F(RevocationTest, PartitionedReplicasTogetherAreAQuorum) {
  for (Replica& replica : replicas_) replica.log.state = HistoryState::kPossiblyStale;
  start_member();
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
}

// A snapshot keeps each file's identity, so both nodes take their disks for intact.
class SnapshotTest : public RevocationTest {
 protected:
  void SetUp() override {
    start_member();
    const wire::LeaseStatus lease = place_order(make_order());
    const auto snapshot = stored_decisions_;
    network_.disconnect(replicas_[1].node, enforcer_node_);
    replicas_[1].log.state = HistoryState::kPossiblyStale;
    ASSERT_TRUE(revoke_lease(lease));
    revocation_id_ = get_report().leases().at(0).revocation_id();
    ASSERT_EQ(place_order(make_order()).revocation_id(), revocation_id_);
    kill_enforcer();
    stored_decisions_ = snapshot;
    start_enforcer({1});
    replica_index_ = 1;
  }

  uint64_t revocation_id_ = 0;
};

TEST_F(SnapshotTest, RequesterThatKnowsTheRevocationWaitsForTheOtherReplica) {
  wire::Order order = make_order();
  order.set_revocation_id(revocation_id_);
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(place_order(make_order("198.18.0.2")).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  requester_ = kOtherVictim;
  EXPECT_EQ(place_order(make_order("198.18.0.3")).state(), wire::LEASE_STATE_ACTIVE);
  network_.connect(replicas_[0].node, enforcer_node_);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 2);
  requester_ = kVictim;
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_REVOKED);
}

// No running node has any trace of the revocation. See journal/decision-quorum.md for the proof.
TEST_F(SnapshotTest, RevocationThatTheRequesterLacksReturnsWithTheThirdNode) {
  place_order(make_order());
  EXPECT_EQ(count_rules(), 1);
  network_.connect(replicas_[0].node, enforcer_node_);
  loop_.run_for(kSettleTime);
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(RevocationTest, ReportedRevocationThatAllNodesLackRequiresApproval) {
  start_member();
  wire::Order order = make_order();
  order.set_revocation_id(7);
  const wire::LeaseStatus lease = place_order(order);
  reconnect_manager(0);
  EXPECT_EQ(count_rules(), 0);
  ASSERT_TRUE(approve_lease(lease));
  order.set_nonce(get_report().nonce());
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(RevocationTest, SavedRulesetRevivesNoLeaseThatEndedBeforeItsClose) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  Rule saved_rule = get_only_rule();
  place_order(make_withdrawal(lease));
  send_order(make_close());
  loop_.run_for(3min);
  kill_enforcer();
  restart_manager(0, restarted_log_, replicas_[0].log.events);
  saved_rule.expiry += 3min;
  router_.get_rules()[saved_rule.match] = saved_rule;
  start_enforcer({0});
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(RevocationTest, RepeatedRevokeAllIsNotAppliedWhileARuleMayRemain) {
  start_member();
  place_order(make_order());
  router_.set_available(false);
  loop_.run_for(kSettleTime);
  EXPECT_FALSE(revoke_all_leases().value().is_applied);
  EXPECT_FALSE(revoke_all_leases().value().is_applied);
  EXPECT_EQ(count_rules(), 1);
  router_.set_available(true);
  loop_.run_for(kSettleTime);
  EXPECT_TRUE(revoke_all_leases().value().is_applied);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(RevocationTest, ManagerThatRosterRemovedAcceptsNoDecision) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  network_.disconnect(replicas_[0].node, enforcer_node_);
  std::vector<Member> members = roster_.get()->get_members();
  members[1].managers.erase(members[1].managers.begin());
  roster_.set(std::make_shared<Roster>(2, members));
  for (const auto& outcome : {revoke_lease(lease), approve_lease(lease), revoke_all_leases()}) {
    ASSERT_FALSE(outcome);
    EXPECT_EQ(outcome.error().code, ErrorCode::kUnavailable);
    EXPECT_TRUE(outcome.error().message.starts_with("the roster does not list manager 0"));
  }
  replica_index_ = 1;
  EXPECT_TRUE(revoke_lease(lease));
  EXPECT_EQ(count_rules(), 0);
}

// The enforcer grants a lease, but the command's result is lost.
class UnansweredGrantTest : public RevocationTest {
 protected:
  void start_unanswered_order() {
    network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope& message) {
      if (message.has_enforcer_response()) message.mutable_enforcer_response()->clear_results();
      return true;
    });
    const auto request = std::make_shared<wire::Request>();
    *request->mutable_order() = make_order();
    get_service().handle_order({requester_, request, {loop_.now()}, loop_.now() + 3s},
                               [](const wire::Answer&) {});
    loop_.run_for(300ms);
    network_.set_interceptor(nullptr);
    ASSERT_EQ(count_rules(), 1);
  }

  std::vector<wire::LeaseAction> list_actions() const {
    std::vector<wire::LeaseAction> actions;
    for (const wire::Event& event : replicas_[0].log.events) {
      actions.push_back(event.lease().action());
    }
    return actions;
  }
};

TEST_F(UnansweredGrantTest, GetsOneRecordAfterOneSecond) {
  start_member();
  start_unanswered_order();
  loop_.run_for(1s);
  EXPECT_EQ(list_actions(), std::vector{wire::LEASE_ACTION_ACCEPTED});
  loop_.run_for(11s);
  EXPECT_EQ(list_actions(), std::vector{wire::LEASE_ACTION_ACCEPTED});
}

TEST_F(UnansweredGrantTest, RecordPrecedesThatOfAnImmediateClose) {
  start_member();
  start_unanswered_order();
  send_order(make_close());
  loop_.run_for(11s);
  EXPECT_EQ(list_actions(),
            (std::vector{wire::LEASE_ACTION_ACCEPTED, wire::LEASE_ACTION_INCIDENT_CLOSED}));
}

TEST_F(UnansweredGrantTest, RecordPrecedesThatOfAnImmediateWithdrawal) {
  start_member();
  start_unanswered_order();
  send_order(make_withdrawal(fetch_leases().first.at(0)));
  loop_.run_for(11s);
  EXPECT_EQ(list_actions(), (std::vector{wire::LEASE_ACTION_ACCEPTED, wire::LEASE_ACTION_ENDED}));
}

TEST_F(RevocationTest, RecordHasTheDropsUpToTheRemoval) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  router_.get_rules().begin()->second.dropped_packet_count = 100;
  loop_.run_for(6s);
  router_.get_rules().begin()->second.dropped_packet_count = 150;
  ASSERT_TRUE(revoke_lease(lease));
  loop_.run_for(kSettleTime);
  EXPECT_EQ(replicas_[0].log.events.back().lease().leases(0).dropped_packet_count(), 150);
}

// The abuse report takes the highest drop count in the audit log.
TEST_F(RevocationTest, FinalDropCountThatReachesNoManagerIsRecordedAfterReconnection) {
  replicas_[0].log.copy_count = 2;
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  router_.get_rules().begin()->second.dropped_packet_count = 100;
  loop_.run_for(6s);
  // After a pause, the enforcer reads a buffered revocation, but no manager receives its replies.
  network_.set_interceptor([this](auto& sender, auto&, auto&) { return sender != enforcer_node_; });
  router_.get_rules().begin()->second.dropped_packet_count = 400;
  ASSERT_TRUE(revoke_lease(lease));
  ASSERT_EQ(count_rules(), 0);
  reconnect_manager(0);
  reconnect_manager(1);
  loop_.run_for(10s);
  uint64_t drop_count = 0;
  for (const Replica& replica : replicas_) {
    for (const wire::Event& event : replica.log.events) {
      for (const wire::LeaseStatus& record : event.lease().leases())
        drop_count = std::max(drop_count, record.dropped_packet_count());
    }
  }
  EXPECT_EQ(drop_count, 400);
  EXPECT_EQ(place_order(make_renewal()).dropped_packet_count(), 400);
  const size_t event_count = replicas_[0].log.events.size();
  reconnect_manager(0);
  loop_.run_for(10s);
  EXPECT_EQ(replicas_[0].log.events.size(), event_count);
}

// The restart destroys the only copy of the 50 drops since the last listing.
TEST_F(RevocationTest, DropTotalIsALowerBoundAfterARouterRestart) {
  start_member();
  place_order(make_order());
  router_.get_rules().begin()->second.dropped_packet_count = 100;
  loop_.run_for(6s);
  router_.get_rules().begin()->second.dropped_packet_count = 150;
  router_.get_rules().clear();
  loop_.run_for(6s);
  router_.get_rules().begin()->second.dropped_packet_count = 10;
  loop_.run_for(6s);
  const uint64_t drop_count = fetch_leases().first.at(0).dropped_packet_count();
  EXPECT_EQ(drop_count, 110);
}

TEST_F(RevocationTest, LeaseThatExpiresWithoutManagersKeepsItsDrops) {
  start_member();
  place_order(make_order());
  loop_.run_for(kSettleTime);
  restart_manager(0, restarted_log_, replicas_[0].log.events);
  network_.disconnect(replicas_[1].node, enforcer_node_);
  router_.get_rules().begin()->second.dropped_packet_count = 100;
  loop_.run_for(62s);
  network_.connect(replicas_[0].node, enforcer_node_);
  loop_.run_for(kSettleTime);
  place_order(make_order());
  loop_.run_for(6s);
  const wire::LeaseStatus& end = restarted_log_.events.at(0).lease().leases(0);
  ASSERT_EQ(end.state(), wire::LEASE_STATE_EXPIRED);
  EXPECT_EQ(end.dropped_packet_count(), 100);
}

TEST_F(RevocationTest, RunningEnforcerDistinguishesASavedRulesetFromAReset) {
  start_member();
  place_order(make_order());
  const auto list_count = [this](uint64_t count, bool is_restored) {
    Rule& rule = router_.get_rules().begin()->second;
    rule.dropped_packet_count = count;
    rule.is_counter_restored = is_restored;
    loop_.run_for(6s);
    return fetch_leases().first.at(0).dropped_packet_count();
  };
  EXPECT_EQ(list_count(1000, false), 1000);
  EXPECT_EQ(list_count(600, true), 1000);
  EXPECT_EQ(list_count(610, false), 1010);
  EXPECT_EQ(list_count(5, false), 1015);
  EXPECT_EQ(list_count(600, true), 1015);
}

TEST_F(RevocationTest, EndOfAnExpiredLeaseHasTheDropsSinceTheLastListing) {
  replicas_[0].log.copy_count = 2;
  start_member();
  place_order(make_order());
  router_.get_rules().begin()->second.dropped_packet_count = 100;
  const Rule rule = get_only_rule();
  loop_.run_for(rule.expiry - loop_.now() - 1ms);
  router_.unlisted_drop_counts[rule.match] = 400;
  loop_.run_for(1s);
  EXPECT_EQ(replicas_[0].log.events.back().lease().leases(0).dropped_packet_count(), 400);
}

class RouterRebootTest : public RevocationTest {
 protected:
  // The router runs the enforcer and the only manager that is up.
  void restart_after_drops(uint64_t listed_count, bool keeps_rules) {
    router_.get_rules().begin()->second.dropped_packet_count = listed_count;
    loop_.run_for(6s);
    kill_enforcer();
    if (!keeps_rules) router_.get_rules().clear();
    if (!std::exchange(has_restarted_manager_, true)) {
      restart_manager(0, restarted_log_, replicas_[0].log.events);
    }
    start_enforcer({0});
  }

  bool has_restarted_manager_ = false;
};

TEST_F(RouterRebootTest, CountContinuesWhenTheLeaseReturns) {
  router_.traits.hidden_drop_directions = {wire::DIRECTION_IN};
  start_member();
  const uint64_t counter_id = place_order(make_order()).drop_counter_id();
  restart_after_drops(1000, false);
  place_order(make_order());
  router_.get_rules().begin()->second.dropped_packet_count = 10;
  loop_.run_for(5s);
  EXPECT_NEAR(fetch_leases().first.at(0).hidden_drops().rate_pps(), 2, 0.1);
  restart_after_drops(30, true);
  const wire::LeaseStatus lease = fetch_leases().first.at(0);
  EXPECT_EQ(lease.dropped_packet_count(), 1030);
  EXPECT_EQ(lease.drop_counter_id(), counter_id);

  place_order(make_withdrawal(lease));
  loop_.run_for(1s);
  const wire::LeaseStatus returned = place_order(make_order());
  EXPECT_EQ(returned.drop_counter_id(), counter_id);
  EXPECT_EQ(returned.dropped_packet_count(), 1030);
}

TEST_F(RouterRebootTest, DropsOfASavedRulesetCountOnce) {
  start_member();
  place_order(make_order());
  router_.get_rules().begin()->second.dropped_packet_count = 1000;
  loop_.run_for(6s);
  kill_enforcer();
  router_.get_rules().begin()->second.dropped_packet_count = 600;
  start_enforcer();
  router_.get_rules().begin()->second.dropped_packet_count = 610;
  loop_.run_for(6s);
  EXPECT_EQ(fetch_leases().first.at(0).dropped_packet_count(), 1010);
}

TEST_F(RouterRebootTest, RecordHasTheCountOfALeaseThatDoesNotReturn) {
  start_member();
  place_order(make_order());
  restart_after_drops(1000, false);
  loop_.run_for(6s);
  EXPECT_EQ(restarted_log_.events.at(0).lease().leases(0).dropped_packet_count(), 1000);
}

TEST_F(RevocationTest, FinalDropCountIncludesEachRuleOfTheLeaseOnce) {
  start_member();
  uint64_t total_count = 0;
  for (const uint64_t drop_count : {400, 30}) {
    const wire::LeaseStatus lease = place_order(make_order());
    const wire::Order withdrawal = make_withdrawal(lease);
    router_.get_rules().begin()->second.dropped_packet_count = drop_count;
    network_.set_interceptor([this](auto& node, auto&, auto&) { return node != enforcer_node_; });
    send_order(withdrawal);
    reconnect_manager(0);
    reconnect_manager(1);
    loop_.run_for(10s);
    total_count += drop_count;
    EXPECT_EQ(get_last_record(0).dropped_packet_count(), total_count);
  }
}

}  // namespace
}  // namespace bifrost
