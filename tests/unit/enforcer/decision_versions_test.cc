// Decisions that arrive late or twice, that too few nodes store, or that a restore has lost.
#include <gmock/gmock.h>

#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

// The operator read the state at replica 1, and the request then waited there for 5 s.
class DelayedDecisionTest : public MemberFixture {
 protected:
  void SetUp() override {
    start_member();
    lease_ = place_order(make_order());
    delayed_version_ = read_version();
    loop_.run_for(5s);
  }

  Version read_version() { return replicas_[1].registers->create_version(); }

  // Replica 1 receives the registers of replica 0, and takes the following requests.
  void resume_replica() {
    const auto entries = replicas_[0].registers->get_registers() | std::views::values;
    replicas_[1].registers->merge_registers({entries.begin(), entries.end()});
    replica_index_ = 1;
    version_ = delayed_version_;
  }

  wire::LeaseStatus lease_;
  Version delayed_version_;
};

TEST_F(DelayedDecisionTest, RevocationOfAllSparesLeaseThatFollowedItsRepetition) {
  ASSERT_TRUE(revoke_all_leases());
  requester_ = kOtherVictim;
  place_order(make_order("198.18.0.2"));
  resume_replica();
  EXPECT_EQ(revoke_all_leases().error().code, ErrorCode::kConflict);
  EXPECT_EQ(count_rules(), 1);
  version_ = read_version();
  loop_.run_for(5s);
  EXPECT_TRUE(revoke_all_leases());
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(DelayedDecisionTest, SecondCopyOfRevocationOfAllChangesNothing) {
  version_ = delayed_version_;
  ASSERT_TRUE(revoke_all_leases());
  requester_ = kOtherVictim;
  place_order(make_order("198.18.0.2"));
  resume_replica();
  EXPECT_EQ(revoke_all_leases().value().leases.at(0).lease_id(), lease_.lease_id());
  EXPECT_EQ(count_rules(), 1);
  EXPECT_THAT(replicas_[1].log.events, testing::IsEmpty());
}

TEST_F(DelayedDecisionTest, RepeatedRevocationOfAllCoversWhatTheFirstAttemptMissed) {
  network_.disconnect(replicas_[1].node, enforcer_node_);
  place_order(make_order("198.18.0.2"));
  resume_replica();
  EXPECT_EQ(revoke_all_leases().error().code, ErrorCode::kUnavailable);
  reconnect_manager(1);
  EXPECT_TRUE(revoke_all_leases());
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(DelayedDecisionTest, RevocationDoesNotUndoLaterApproval) {
  ASSERT_TRUE(revoke_lease(lease_));
  ASSERT_TRUE(approve_lease(lease_, wire::LEASE_STATE_REVOKED));
  place_order(make_order());
  resume_replica();
  EXPECT_EQ(revoke_lease(lease_).error().code, ErrorCode::kConflict);
  EXPECT_EQ(revoke_all_leases().error().code, ErrorCode::kConflict);
  EXPECT_EQ(count_rules(), 1);
}

TEST_F(DelayedDecisionTest, RevocationIgnoresLaterApprovalOfAnotherDestination) {
  ASSERT_TRUE(approve_lease(place_order(make_order("198.18.0.2"))));
  resume_replica();
  EXPECT_TRUE(revoke_lease(lease_));
  EXPECT_EQ(count_rules(), 1);
}

TEST_F(DelayedDecisionTest, VersionsOrderRequestsThatWaitedAtOneReplica) {
  const Version approval_version = {delayed_version_.time_us + 100'000};
  resume_replica();
  version_ = approval_version;
  ASSERT_TRUE(approve_lease(lease_));
  version_ = delayed_version_;
  EXPECT_FALSE(revoke_lease(lease_));
  EXPECT_FALSE(revoke_all_leases());
  EXPECT_EQ(count_rules(), 1);
  version_ = approval_version;
  EXPECT_TRUE(revoke_lease(lease_));
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(DelayedDecisionTest, ApprovalDoesNotLiftLaterRevocation) {
  ASSERT_TRUE(revoke_lease(lease_));
  resume_replica();
  EXPECT_EQ(approve_lease(lease_).error().code, ErrorCode::kConflict);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(DelayedDecisionTest, RevocationOfAllLearnsItsRepetitionFromEnforcer) {
  ASSERT_TRUE(revoke_all_leases());
  requester_ = kOtherVictim;
  place_order(make_order("198.18.0.2"));
  replica_index_ = 1;
  version_ = delayed_version_;
  EXPECT_FALSE(revoke_all_leases());
  EXPECT_EQ(count_rules(), 1);
}

TEST_F(DelayedDecisionTest, IsolatedReplicaDoesNotUndoLaterApproval) {
  network_.disconnect(replicas_[1].node, enforcer_node_);
  ASSERT_TRUE(revoke_lease(lease_));
  ASSERT_TRUE(approve_lease(lease_));
  place_order(make_order());
  loop_.run_for(1s);
  replica_index_ = 1;
  version_ = delayed_version_;
  EXPECT_FALSE(revoke_lease(lease_));
  reconnect_manager(1);
  EXPECT_EQ(count_rules(), 1);
  EXPECT_EQ(place_order(make_renewal()).state(), wire::LEASE_STATE_ACTIVE);
}

class DecisionStorageTest : public MemberFixture {
 protected:
  MemoryEventLog restarted_log_{loop_};
};

TEST_F(DecisionStorageTest, RevocationWithoutAMajorityIsInForceButUnconfirmed) {
  start_member();
  replicas_[0].registers->outcome = {.copy_count = 1, .required_count = 2};
  EXPECT_THAT(revoke_lease(place_order(make_order())).error().message,
              testing::StartsWith("the decision is in force, but is not confirmed: 1 of the "));
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(DecisionStorageTest, RegistersAloneRestoreARevocationAndItsAuditRecord) {
  start_member();
  ASSERT_TRUE(revoke_lease(place_order(make_order())));
  const auto values = replicas_[0].registers->get_registers() | std::views::values;
  const std::vector<wire::Register> entries(values.begin(), values.end());
  kill_enforcer();
  stored_decisions_.reset();
  restart_manager(0, restarted_log_, {});
  replicas_[0].registers->merge_registers(entries);
  start_enforcer({0});
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
  loop_.run_for(4s);
  EXPECT_THAT(restarted_log_.events,
              testing::Contains(testing::Property(&wire::Event::actor, "noc")));
}

TEST_F(DecisionStorageTest, RegistersOfEvictedDecisionsAreDeleted) {
  start_member();
  wire::Event event = make_lease_event(wire::LEASE_ACTION_REVOKED, {place_order(make_order())}, "");
  kill_enforcer();
  constexpr size_t kSlack = kMaxOperatorDecisionCount / 20;
  event.mutable_lease()->mutable_leases(0)->set_state(wire::LEASE_STATE_REVOKED);
  for (size_t time = 1; time <= kMaxOperatorDecisionCount + kSlack; ++time) {
    event.set_decision_time(time);
    replicas_[0].log.replay({event});
  }
  EXPECT_EQ(std::ranges::count_if(replicas_[0].registers->get_registers() | std::views::values,
                                  &wire::Register::has_value),
            kMaxOperatorDecisionCount);
}

// The manager has lost its audit records, and the other one is down. The lease has no rule.
class UnauditedLeaseTest : public DecisionStorageTest {
 protected:
  void SetUp() override {
    start_member();
    lease_ = place_order(make_order());
    ASSERT_TRUE(revoke_lease(lease_));
  }

  void erase_manager_disk() {
    restarted_log_.state = HistoryState::kPossiblyStale;
    restart_manager(0, restarted_log_, {});
    reconnect_manager(0);
    ASSERT_THAT(fetch_leases().first, testing::IsEmpty());
  }

  wire::LeaseStatus lease_;
};

TEST_F(UnauditedLeaseTest, RevocationCanBeLifted) {
  erase_manager_disk();
  ASSERT_TRUE(approve_lease(lease_, wire::LEASE_STATE_REVOKED));
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(UnauditedLeaseTest, ApprovedLeaseCanBeRevoked) {
  ASSERT_TRUE(approve_lease(lease_));
  erase_manager_disk();
  ASSERT_TRUE(revoke_lease(lease_));
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(UnauditedLeaseTest, RevocationOfAllCoversApprovedLease) {
  ASSERT_TRUE(approve_lease(lease_));
  erase_manager_disk();
  ASSERT_TRUE(revoke_all_leases());
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(UnauditedLeaseTest, UnknownLeaseIsDeniedOnlyWithACurrentHistory) {
  erase_manager_disk();
  EXPECT_EQ(revoke_lease({}).error().code, ErrorCode::kUnavailable);
  restarted_log_.state = HistoryState::kCurrent;
  EXPECT_EQ(revoke_lease({}).error().code, ErrorCode::kNotFound);
}

// Every disk of the member is restored, so only the requester knows of the revocation.
TEST_F(DecisionStorageTest, ApprovalInABackupDoesNotUndoAReportedRevocation) {
  policy_.defaults.mode = wire::POLICY_MODE_MANUAL;
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  ASSERT_TRUE(approve_lease(lease, wire::LEASE_STATE_AWAITING_APPROVAL));
  const auto enforcer_backup = stored_decisions_;
  const std::vector<wire::Event> manager_backup = replicas_[0].log.events;
  loop_.run_for(1s);
  const uint64_t revocation_id = revoke_lease(lease).value().leases.at(0).revocation_id();
  kill_enforcer();
  stored_decisions_ = enforcer_backup;
  restart_manager(0, restarted_log_, manager_backup);
  start_enforcer({0});
  const auto send_reporting_order = [&] {
    wire::Order order = make_order();
    order.set_revocation_id(revocation_id);
    return place_order(order).state();
  };
  EXPECT_EQ(send_reporting_order(), wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(count_rules(), 0);
  ASSERT_TRUE(approve_lease(lease, wire::LEASE_STATE_AWAITING_APPROVAL));
  EXPECT_EQ(count_rules(), 1);
  EXPECT_EQ(send_reporting_order(), wire::LEASE_STATE_ACTIVE);
}

}  // namespace
}  // namespace bifrost
