// What an approval covers, and how it is ordered against revocations.
#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

class ApprovalTest : public MemberFixture {
 protected:
  ApprovalTest() { policy_.defaults.mode = wire::POLICY_MODE_MANUAL; }

  wire::LeaseStatus order_filter(Vector vector, const HeaderPattern& pattern = {}) {
    wire::Order order = make_order();
    *get_limit(order).mutable_filter() = to_wire(TrafficFilter{
        .destination = *parse_prefix("198.18.0.1"), .vector = vector, .pattern = pattern});
    return place_order(order);
  }

  wire::LeaseStatus order_for_prefix(Vector vector) {
    wire::Order order = make_order();
    *get_limit(order).mutable_filter() =
        to_wire(TrafficFilter{*parse_prefix("198.18.0.0/24"), vector});
    order.set_incident_id("prefix");
    order.add_merged_incident_ids(incident_id_);
    return place_order(order);
  }

  wire::LeaseState order_as_duplicate() {
    wire::Order order = make_order();
    order.set_incident_id("duplicate");
    order.add_merged_incident_ids(incident_id_);
    return place_order(order).state();
  }
};

TEST_F(ApprovalTest, WaitingLeaseHasNewGrantIdOnlyAfterItHasEnded) {
  start_member();
  const auto order_lease = [&] { return send_order(make_order()).order().leases().at(0); };
  const wire::LeaseStatus first = order_lease();
  ASSERT_EQ(first.state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  loop_.run_for(1s);
  EXPECT_EQ(order_lease().first_grant_id(), first.first_grant_id());
  loop_.run_for(70s);
  EXPECT_NE(order_lease().first_grant_id(), first.first_grant_id());
}

TEST_F(ApprovalTest, CoversNoWiderPattern) {
  max_rules_ = 20;
  start_member();
  const HeaderPattern approved{.sources = {*parse_prefix("203.0.113.0/24")},
                               .excluded_sources = {*parse_prefix("203.0.113.0/28")},
                               .upper_layer_lengths = FieldRange{20, 40},
                               .tcp_flags = 2,
                               .tcp_window = 512,
                               .ttls = FieldRange{129, 255}};
  ASSERT_TRUE(approve_lease(order_filter(wire::VECTOR_TCP_SYN, approved)));
  std::vector<HeaderPattern> wider(9, approved);
  wider[0] = {};
  wider[1].sources.clear();
  wider[2].sources = {*parse_prefix("203.0.112.0/23")};
  wider[3].excluded_sources = {*parse_prefix("203.0.113.0/29")};
  wider[4].upper_layer_lengths = {20, 41};
  wider[5].tcp_flags.reset();
  wider[6].tcp_window = 513;
  wider[7].ttls = {128, 255};
  wider[8].ttls.reset();
  for (const HeaderPattern& pattern : wider) {
    EXPECT_EQ(order_filter(wire::VECTOR_TCP_SYN, pattern).state(),
              wire::LEASE_STATE_AWAITING_APPROVAL)
        << to_string(pattern);
  }
  HeaderPattern narrower = approved;
  narrower.sources = {*parse_prefix("203.0.113.0/25")};
  narrower.excluded_sources = {*parse_prefix("203.0.113.0/27")};
  narrower.ttls = {200, 250};
  EXPECT_EQ(order_filter(wire::VECTOR_TCP_SYN, narrower).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(ApprovalTest, ApprovalAtStaleReplicaLosesToUnseenRevocation) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  isolate_manager(1);
  ASSERT_TRUE(revoke_lease(lease));
  loop_.run_for(5s);
  replica_index_ = 1;
  EXPECT_FALSE(approve_lease(lease, wire::LEASE_STATE_AWAITING_APPROVAL));
  EXPECT_FALSE(approve_lease(lease));
  reconnect_manager(1);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(ApprovalTest, RepetitionLiftsNoNewerRevocation) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  ASSERT_TRUE(approve_lease(lease));
  const uint64_t first_id = revoke_lease(lease).value().leases.at(0).revocation_id();
  EXPECT_EQ(approve_lease(lease).error().code, ErrorCode::kConflict);
  EXPECT_EQ(approve_lease(lease, wire::LEASE_STATE_REVOKED).error().code, ErrorCode::kConflict);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);

  ASSERT_TRUE(approve_lease(lease, {}, first_id));
  ASSERT_TRUE(approve_lease(lease, {}, first_id));
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
  ASSERT_TRUE(revoke_lease(lease));
  EXPECT_EQ(approve_lease(lease, {}, first_id).error().code, ErrorCode::kConflict);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
}

// The request may be a delayed approval of the waiting lease.
TEST_F(ApprovalTest, UnconditionalApprovalLiftsNoRevocationOnASharedPrefix) {
  policy_.defaults.mode = wire::POLICY_MODE_AUTOMATIC;
  policy_.defaults.shared_prefix_mode = wire::POLICY_MODE_MANUAL;
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  ASSERT_EQ(lease.state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  ASSERT_TRUE(revoke_lease(lease));
  ASSERT_FALSE(approve_lease(lease));
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
  EXPECT_TRUE(approve_lease(lease, wire::LEASE_STATE_REVOKED));
}

TEST_F(ApprovalTest, LiftingRestoresNoEarlierApproval) {
  start_member();
  const wire::LeaseStatus udp = order_filter(wire::VECTOR_UDP);
  const wire::LeaseStatus syn = order_filter(wire::VECTOR_TCP_SYN);
  ASSERT_TRUE(approve_lease(udp));
  ASSERT_TRUE(revoke_lease(udp));
  ASSERT_TRUE(approve_lease(syn, wire::LEASE_STATE_REVOKED));
  EXPECT_EQ(order_filter(wire::VECTOR_TCP_SYN).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(order_filter(wire::VECTOR_UDP).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
}

TEST_F(ApprovalTest, DecisionsCoverMergedIdentifiers) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  ASSERT_TRUE(approve_lease(lease));
  EXPECT_EQ(order_as_duplicate(), wire::LEASE_STATE_ACTIVE);
  ASSERT_TRUE(revoke_lease(lease));
  EXPECT_EQ(count_rules(), 0);
  loop_.run_for(2 * policy_.revocation_hold);
  EXPECT_EQ(order_as_duplicate(), wire::LEASE_STATE_REVOKED);
}

// Only the later of the two orders can list the other's identifier.
TEST_F(ApprovalTest, RevocationCoversOtherTargetBeforeItsNextOrder) {
  start_member();
  for (const bool revokes_later_lease : {false, true}) {
    const std::string network = revokes_later_lease ? "198.18.1." : "198.18.2.";
    incident_id_ = revokes_later_lease ? "prefix1" : "prefix2";
    const wire::LeaseStatus earlier = place_order(make_order(network + "0/24"));
    wire::Order order = make_order(network + "1");
    order.set_incident_id("host-of-" + incident_id_);
    for (int index = 0; index < 1000; ++index) order.add_merged_incident_ids(std::to_string(index));
    order.add_merged_incident_ids(incident_id_);
    const wire::LeaseStatus later = place_order(order);
    ASSERT_TRUE(revoke_lease(revokes_later_lease ? later : earlier));
    const wire::LeaseStatus& other = revokes_later_lease ? earlier : later;
    const Result<DecisionOutcome> outcome =
        approve_lease(other, wire::LEASE_STATE_AWAITING_APPROVAL);
    ASSERT_FALSE(outcome) << other.incident_id();
    EXPECT_EQ(outcome.error().code, ErrorCode::kConflict);
    EXPECT_EQ(count_rules(), 0);
  }
}

TEST_F(ApprovalTest, ApprovalOfOneHostLiftsNoRevocationOfOtherAddresses) {
  policy_.defaults.mode = wire::POLICY_MODE_AUTOMATIC;
  start_member();
  int third_octet = 0;
  // The empty suffix revokes all leases.
  for (const std::string revoked_suffix : {"0/24", "2", ""}) {
    const std::string network = fmt::format("198.18.{}.", ++third_octet);
    incident_id_ = fmt::format("incident{}", third_octet);
    std::map<std::string, wire::LeaseStatus> leases;
    for (const char* suffix : {"1", "2", "0/24"}) {
      leases[suffix] = place_order(make_order(network + suffix));
    }
    ASSERT_TRUE(revoke_lease(leases["1"]));
    ASSERT_TRUE(revoked_suffix.empty() ? revoke_all_leases()
                                       : revoke_lease(leases[revoked_suffix]));
    ASSERT_TRUE(revoke_lease(leases["1"]));
    ASSERT_TRUE(approve_lease(leases["1"], wire::LEASE_STATE_REVOKED));
    EXPECT_EQ(place_order(make_order(network + "1")).state(), wire::LEASE_STATE_ACTIVE);
    for (const char* suffix : {"2", "0/24"}) {
      EXPECT_EQ(place_order(make_order(network + suffix)).state(), wire::LEASE_STATE_REVOKED)
          << suffix << " after the revocation of " << revoked_suffix;
    }
  }
}

TEST_F(ApprovalTest, LiftingTheOnlyRevokedHostRestoresItsPrefix) {
  policy_.defaults.mode = wire::POLICY_MODE_AUTOMATIC;
  start_member();
  const wire::LeaseStatus host = place_order(make_order());
  ASSERT_TRUE(revoke_lease(host));
  EXPECT_EQ(place_order(make_order("198.18.0.0/24")).state(), wire::LEASE_STATE_REVOKED);
  ASSERT_TRUE(approve_lease(host));
  EXPECT_EQ(place_order(make_order("198.18.0.0/24")).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(ApprovalTest, ApprovalLiftsTheOtherTargetsRevocationThatEndedTheLease) {
  policy_.defaults.mode = wire::POLICY_MODE_AUTOMATIC;
  start_member();
  ASSERT_TRUE(revoke_lease(place_order(make_order())));
  const wire::LeaseStatus prefix = order_for_prefix(wire::VECTOR_TCP_SYN);
  ASSERT_EQ(prefix.state(), wire::LEASE_STATE_REVOKED);
  ASSERT_TRUE(approve_lease(prefix));
  kill_enforcer();
  start_enforcer();
  EXPECT_EQ(order_for_prefix(wire::VECTOR_UDP).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(ApprovalTest, ApprovalLiftsNoRevocationOfIncidentThatMergesLater) {
  policy_.defaults.mode = wire::POLICY_MODE_AUTOMATIC;
  start_member();
  wire::Order third = make_order("198.18.0.2/32");
  third.set_incident_id("third");
  ASSERT_TRUE(revoke_lease(place_order(third)));
  ASSERT_TRUE(revoke_lease(place_order(make_order())));
  ASSERT_TRUE(approve_lease(order_for_prefix(wire::VECTOR_TCP_SYN), wire::LEASE_STATE_REVOKED));
  ASSERT_EQ(place_order(third).state(), wire::LEASE_STATE_REVOKED);
  third.add_merged_incident_ids("prefix");
  for (const Vector vector : {wire::VECTOR_TCP_SYN, wire::VECTOR_UDP}) {
    get_limit(third).mutable_filter()->set_vector(vector);
    EXPECT_EQ(to_string(place_order(third).state()), "revoked") << to_string(vector);
  }
}

TEST_F(ApprovalTest, ApprovalAfterRevokeAllCoversEveryVectorOfItsTarget) {
  policy_.defaults.mode = wire::POLICY_MODE_AUTOMATIC;
  start_member();
  place_order(make_order());
  const wire::LeaseStatus prefix = order_for_prefix(wire::VECTOR_TCP_SYN);
  ASSERT_TRUE(revoke_all_leases());
  ASSERT_TRUE(approve_lease(prefix, wire::LEASE_STATE_REVOKED));
  EXPECT_EQ(order_for_prefix(wire::VECTOR_UDP).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(ApprovalTest, MergeWithARestoredIncidentLiftsNoRevocation) {
  policy_.defaults.mode = wire::POLICY_MODE_AUTOMATIC;
  start_member();
  place_order(make_order());
  incident_id_ = "second";
  const wire::LeaseStatus second = order_filter(wire::VECTOR_DNS_RESPONSE);
  ASSERT_TRUE(revoke_all_leases());
  ASSERT_TRUE(approve_lease(second));
  wire::Order order = make_order();
  order.set_incident_id("first");
  order.add_merged_incident_ids("second");
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(ApprovalTest, EnforcerRestartKeepsRuleThatAnotherTargetsApprovalAllowed) {
  policy_.defaults.mode = wire::POLICY_MODE_AUTOMATIC;
  start_member();
  const wire::LeaseStatus host = place_order(make_order());
  ASSERT_TRUE(revoke_lease(host));
  ASSERT_TRUE(approve_lease(host));
  ASSERT_EQ(order_for_prefix(wire::VECTOR_TCP_SYN).state(), wire::LEASE_STATE_ACTIVE);
  kill_enforcer();
  start_enforcer();
  EXPECT_EQ(count_rules(), 1);
}

TEST_F(ApprovalTest, RevocationCoversOtherTargetAfterEnforcerRestart) {
  policy_.defaults.mode = wire::POLICY_MODE_AUTOMATIC;
  start_member();
  const wire::LeaseStatus host = place_order(make_order());
  const wire::LeaseStatus prefix = order_for_prefix(wire::VECTOR_TCP_SYN);
  kill_enforcer();
  start_enforcer();
  ASSERT_TRUE(revoke_lease(host));
  EXPECT_FALSE(approve_lease(prefix, wire::LEASE_STATE_AWAITING_APPROVAL));
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(ApprovalTest, RevocationCoversOtherTargetWhileEnforcerIsDown) {
  policy_.defaults.mode = wire::POLICY_MODE_AUTOMATIC;
  policy_.revocation_hold = 0s;
  start_member();
  const wire::LeaseStatus host = place_order(make_order());
  incident_id_ = "prefix";
  const wire::LeaseStatus prefix = place_order(make_order("198.18.0.0/24"));
  incident_id_ = "first";
  order_for_prefix(wire::VECTOR_TCP_SYN);  // Only this renewal lists the host's identifier.
  kill_enforcer();
  MemoryEventLog log(loop_);
  log.copy_count = 2;
  restart_manager(0, log, replicas_[0].log.events);
  EXPECT_TRUE(revoke_lease(host));
  EXPECT_FALSE(approve_lease(prefix, wire::LEASE_STATE_AWAITING_APPROVAL));
  start_enforcer({0});
  EXPECT_EQ(count_rules(), 0);
  replicas_[0].service.reset();
}

TEST_F(ApprovalTest, MergeWithAnApprovedIncidentLiftsNoRevocation) {
  policy_.defaults.mode = wire::POLICY_MODE_AUTOMATIC;
  start_member();
  ASSERT_TRUE(revoke_lease(place_order(make_order())));
  incident_id_ = "second";
  ASSERT_TRUE(approve_lease(order_filter(wire::VECTOR_DNS_RESPONSE)));
  wire::Order order = make_order();
  order.set_incident_id("first");
  order.add_merged_incident_ids("second");
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(ApprovalTest, ClosedIncidentLendsNoApproval) {
  start_member();
  ASSERT_TRUE(approve_lease(place_order(make_order())));
  send_order(make_close());
  EXPECT_EQ(order_as_duplicate(), wire::LEASE_STATE_AWAITING_APPROVAL);
}

TEST_F(ApprovalTest, RevokedLeaseOfClosedIncidentCannotBeApproved) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  ASSERT_TRUE(revoke_lease(lease));
  EXPECT_NE(get_service().list_ended_leases().at(0).revocation_id(), 0);
  send_order(make_close());
  EXPECT_EQ(get_service().list_ended_leases().at(0).revocation_id(), 0);
  const Result<DecisionOutcome> outcome = approve_lease(lease);
  ASSERT_FALSE(outcome);
  EXPECT_EQ(outcome.error().code, ErrorCode::kConflict);
}

TEST_F(ApprovalTest, OtherReplicaLearnsTheCloseOfAnIncidentWithOnlyRevokedLeases) {
  start_member();
  for (const Duration close_delay : {Duration(0s), Duration(200s)}) {
    replica_index_ = 0;
    incident_id_ = fmt::format("incident{}", close_delay.count());
    const wire::LeaseStatus lease = place_order(make_order());
    ASSERT_TRUE(revoke_lease(lease));
    loop_.run_for(close_delay);
    send_order(make_close());
    loop_.run_for(kSettleTime);
    replicas_[1].log.replay(replicas_[0].log.events);
    replica_index_ = 1;
    const Result<DecisionOutcome> outcome = approve_lease(lease, wire::LEASE_STATE_REVOKED);
    ASSERT_FALSE(outcome);
    EXPECT_TRUE(outcome.error().message.ends_with("is closed")) << outcome.error().message;
  }
}

TEST_F(ApprovalTest, AuditLogHasTheApprovedRuleAndItsLargeRateChanges) {
  start_member();
  ASSERT_TRUE(approve_lease(place_order(make_order())));
  const auto list_accepted_rates = [&] {
    loop_.run_for(kSettleTime);
    std::vector<double> rates;
    for (const wire::Event& event : replicas_[0].log.events) {
      if (!has_rule(event.lease().leases(0).state())) continue;
      rates.push_back(event.lease().leases(0).limit().rate_pps());
    }
    return rates;
  };
  EXPECT_EQ(list_accepted_rates(), std::vector<double>{500});
  for (const double rate_pps : {900, 5000, 4000, 200}) {
    wire::Order order = make_renewal();
    get_limit(order).set_rate_pps(rate_pps);
    place_order(order);
  }
  EXPECT_EQ(list_accepted_rates(), (std::vector<double>{500, 5000, 200}));
}

TEST_F(ApprovalTest, LeaseThatEndedWithAnotherNeedsNoConditionAndRestoresOnlyItself) {
  start_member();
  const wire::LeaseStatus syn_lease = order_filter(wire::VECTOR_TCP_SYN);
  const wire::LeaseStatus udp_lease = order_filter(wire::VECTOR_UDP);
  ASSERT_TRUE(approve_lease(udp_lease));
  ASSERT_TRUE(revoke_lease(udp_lease));
  EXPECT_TRUE(approve_lease(syn_lease));
  EXPECT_EQ(order_filter(wire::VECTOR_TCP_SYN).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(order_filter(wire::VECTOR_UDP).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
}

TEST_F(ApprovalTest, RetryOfAFailedApprovalLiftsNoRevocationOfAnotherLease) {
  start_member();
  const wire::LeaseStatus syn_lease = order_filter(wire::VECTOR_TCP_SYN);
  const wire::LeaseStatus udp_lease = order_filter(wire::VECTOR_UDP);
  isolate_manager(1);
  for (Replica& replica : replicas_) replica.log.state = HistoryState::kPossiblyStale;
  replica_index_ = 1;
  ASSERT_FALSE(approve_lease(syn_lease));
  replica_index_ = 0;
  ASSERT_TRUE(revoke_lease(udp_lease));
  EXPECT_FALSE(approve_lease(syn_lease));
  replicas_[0].log.replay(replicas_[1].log.events);
  replicas_[0].log.state = HistoryState::kCurrent;
  EXPECT_FALSE(approve_lease(syn_lease));
  EXPECT_EQ(order_filter(wire::VECTOR_TCP_SYN).state(), wire::LEASE_STATE_REVOKED);
}

TEST_F(ApprovalTest, RetryOfAFailedApprovalLiftsNoNewerRevocation) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  isolate_manager(1);
  replica_index_ = 1;
  ASSERT_FALSE(approve_lease(lease));
  replica_index_ = 0;
  ASSERT_TRUE(revoke_lease(lease));
  EXPECT_FALSE(approve_lease(lease));
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_REVOKED);
  EXPECT_TRUE(approve_lease(lease, wire::LEASE_STATE_REVOKED));
  EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
}

}  // namespace
}  // namespace bifrost
