#include "tests/support/counter_watcher.h"
#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

using PolicyTest = MemberFixture;

TEST_F(PolicyTest, ManualModeInstallsOnApprovalAtEitherReplica) {
  policy_.defaults.mode = wire::POLICY_MODE_MANUAL;
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  EXPECT_EQ(lease.state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(place_order(make_renewal()).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(count_rules(), 0);

  replica_index_ = 1;
  EXPECT_EQ(approve_lease(lease).value().leases.at(0).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(count_rules(), 1);
  replica_index_ = 0;
  EXPECT_EQ(place_order(make_renewal()).state(), wire::LEASE_STATE_ACTIVE);

  wire::Order narrower = make_order();
  get_limit(narrower).mutable_filter()->set_destination_port(80);
  EXPECT_EQ(place_order(narrower).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(place_order(make_order("198.18.0.0/24")).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  incident_id_ = "second";
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
}

TEST_F(PolicyTest, DryRunAppliesPerRequester) {
  policy_.requesters[kVictim].mode = wire::POLICY_MODE_DRY_RUN;
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  EXPECT_EQ(lease.state(), wire::LEASE_STATE_DRY_RUN);
  EXPECT_FALSE(approve_lease(lease));
  EXPECT_EQ(count_rules(), 0);
  requester_ = kOtherVictim;
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(PolicyTest, AppliesDestinationRateAndCapacityConditions) {
  policy_.defaults = {.min_rate = {700}, .min_ipv4_prefix_length = 24, .max_rules = 1};
  policy_.protected_destinations = {*parse_prefix("198.18.3.53")};
  start_member();
  EXPECT_EQ(place_order(make_order("198.18.0.0/23")).refusal(), wire::REFUSAL_POLICY);
  EXPECT_EQ(place_order(make_order("198.18.3.0/24")).refusal(), wire::REFUSAL_POLICY);
  EXPECT_EQ(place_order(make_order()).limit().rate_pps(), 700);
  EXPECT_EQ(get_report().free_rule_count(), 0);
  EXPECT_EQ(place_order(make_order("198.18.0.2")).refusal(), wire::REFUSAL_CAPACITY);
  EXPECT_EQ(get_only_rule().rate.pps, 700);
}

TEST_F(PolicyTest, RulesForOneDestinationAndLinkShareTheLowestRate) {
  policy_.defaults.min_rate = {6000};
  start_member();
  wire::Order order = make_order();
  *order.add_limits() = order.limits(0);
  get_limit(order).mutable_filter()->set_destination_port(80);
  EXPECT_EQ(place_order(order).limit().rate_pps(), 3000);

  order = make_order();
  get_limit(order).mutable_filter()->set_destination_port(443);
  EXPECT_EQ(place_order(order).limit().rate_pps(), 2000);
  EXPECT_EQ(place_order(make_renewal()).limit().rate_pps(), 2000);

  EXPECT_EQ(place_order(make_order("198.18.0.2")).limit().rate_pps(), 6000);
  get_limit(order).set_link("customer");
  EXPECT_EQ(place_order(order).limit().rate_pps(), 6000);
}

TEST_F(PolicyTest, RevocationOutlastsRenewalsAndChangedFilters) {
  start_member();
  EXPECT_TRUE(revoke_lease(place_order(make_order())).value().is_applied);
  EXPECT_EQ(count_rules(), 0);
  // The replicas' logs are not connected, so only the enforcer can refuse for replica 1.
  for (replica_index_ = 0; replica_index_ < 2; ++replica_index_) {
    EXPECT_EQ(place_order(make_renewal()).state(), wire::LEASE_STATE_REVOKED);
    EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
    wire::Order changed = make_order("198.18.0.0/31");
    get_limit(changed).mutable_filter()->set_vector(wire::VECTOR_ANY);
    EXPECT_EQ(place_order(changed).state(), wire::LEASE_STATE_REVOKED);
    loop_.run_for(24h);
  }
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(PolicyTest, RevocationMakesNewIncidentsWaitForApprovalDuringTheHold) {
  start_member();
  ASSERT_TRUE(revoke_lease(place_order(make_order())));
  EXPECT_EQ(place_order(make_order("198.18.0.2")).state(), wire::LEASE_STATE_ACTIVE);
  incident_id_ = "second";
  loop_.step_wall_clock(24h);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  loop_.run_for(policy_.revocation_hold);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(PolicyTest, ApprovalLiftsRevocation) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  ASSERT_TRUE(revoke_lease(lease));
  EXPECT_EQ(get_report().leases().at(0).state(), wire::LEASE_STATE_REVOKED);
  EXPECT_EQ(get_service().list_ended_leases().at(0).lease_id(), lease.lease_id());
  ASSERT_TRUE(approve_lease(lease));
  EXPECT_EQ(get_report().leases_size(), 0);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(PolicyTest, RevokeAllCoversEveryRequesterAndTheIncidentsOtherLinks) {
  start_member();
  place_order(make_order());
  requester_ = kOtherVictim;
  place_order(make_order("198.18.0.2"));
  EXPECT_EQ(revoke_all_leases().value().leases.size(), 2);
  wire::Order order = make_order("198.18.0.3");
  get_limit(order).set_link("customer");
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_REVOKED);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(PolicyTest, RevocationWhileTheEnforcerIsDownAppliesAtItsRestart) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  kill_enforcer();
  replicas_[0].log.copy_count = 2;
  EXPECT_FALSE(revoke_lease(lease).value().is_applied);
  EXPECT_FALSE(revoke_all_leases());
  start_enforcer();
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(PolicyTest, UnknownLeaseIsNotFound) {
  start_member();
  EXPECT_EQ(revoke_lease({}).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(approve_lease({}).error().code, ErrorCode::kNotFound);
}

TEST_F(PolicyTest, RosterAndPolicyChangesEndForbiddenLeases) {
  start_member();
  place_order(make_order());
  requester_ = kOtherVictim;
  place_order(make_order("198.18.0.2"));
  std::vector<Member> members = roster_.get()->get_members();
  members.erase(members.begin());
  roster_.set(make_test_roster(members, 2));
  loop_.run_for(kSettleTime);
  EXPECT_EQ(get_only_rule().match.filter.destination, parse_prefix("198.18.0.2"));

  kill_enforcer();
  get_service().set_policy({.protected_destinations = {*parse_prefix("198.18.0.0/24")}});
  start_enforcer();
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(PolicyTest, AuditsEachOutcomeOnce) {
  start_member();
  for (int attempt = 0; attempt < 3; ++attempt) place_order(make_order("198.18.0.1", 5));
  const wire::LeaseStatus lease = place_order(make_order());
  for (int attempt = 0; attempt < 3; ++attempt) place_order(make_renewal());
  loop_.run_for(61s);
  place_order(make_order());
  ASSERT_TRUE(revoke_lease(lease));
  place_order(make_renewal());
  loop_.run_for(kSettleTime);

  std::vector<std::string> records;
  for (const wire::Event& event : replicas_[0].log.events) {
    records.push_back(fmt::format("{} {} {}", get_action_name(event.lease().action()),
                                  event.actor(), event.lease().leases().at(0).match_count()));
  }
  const std::vector<std::string> expected = {"refused AS1 5", "accepted AS1 100",
                                             "ended enforcer 100", "accepted AS1 100",
                                             "revoked noc 100"};
  EXPECT_EQ(records, expected);
  EXPECT_TRUE(replicas_[1].log.events.empty());
}

TEST_F(PolicyTest, RevocationOutlastsEnforcerRestartWhenOnlyAStaleReplicaIsReachable) {
  start_member();
  ASSERT_TRUE(revoke_lease(place_order(make_order())));
  kill_enforcer();
  loop_.run_for(policy_.revocation_hold / 2);
  start_enforcer({1});
  replica_index_ = 1;
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
  incident_id_ = "second";
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  loop_.run_for(policy_.revocation_hold / 2);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(PolicyTest, OldEnforcerDiskDoesNotUndoALaterDecision) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  ASSERT_TRUE(revoke_lease(lease));
  const auto old_decisions = stored_decisions_;
  ASSERT_TRUE(approve_lease(lease));
  kill_enforcer();
  stored_decisions_ = old_decisions;
  start_enforcer();
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(PolicyTest, FullDiskDelaysTheAuditRecordButFailsNoOrder) {
  const CounterWatcher lost_records("lease_audit_records_lost_total", {{"cause", "storage"}});
  start_member();
  replicas_[0].log.is_full = true;
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
  loop_.run_for(2s);
  replicas_[0].log.is_full = false;
  loop_.run_for(1s);
  EXPECT_EQ(replicas_[0].log.events.size(), 1);
  EXPECT_EQ(lost_records.get_increase(), 0);
}

}  // namespace
}  // namespace bifrost
