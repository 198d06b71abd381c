#include "planning_fixture.h"

namespace bifrost {
namespace {

class LimitStatesTest : public PlanningTest {
 protected:
  wire::LimitState get_state() { return get_plan().limit_states[kEdge]; }
};

TEST_F(LimitStatesTest, EachFloodOfALinkNeedsARuleOrALift) {
  const size_t ntp = add_signature_group(123, 200);
  const size_t ssdp = add_signature_group(1900, 200);
  add_traffic(kEdge, ntp, 9000, 200);
  add_traffic(kEdge, ssdp, 9000, 200, {.source_port = 1900});
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_UNLIMITED);
  add_lease({kEdge, get_filter(ntp)}, 45);
  wire::LeaseStatus& status = *add_lease({kEdge, get_filter(ssdp)}, 45).status;
  for (LinkTraffic& traffic : stream_.found.entries[0].traffic) traffic.delivered_pps = 45;
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_LIMITED);
  status.set_state(wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_UNLIMITED);
  LinkOverride& lift = add_override(kEdge, LinkOverride::MODE_LIFTED);
  *lift.mutable_scope() = to_wire(get_filter(ssdp));
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_LIFTED);
  lift.set_vector(wire::VECTOR_TCP_SYN);
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_UNLIMITED);
}

TEST_F(LimitStatesTest, RuleOnAnotherFieldCountsOnlyIfItMatchesTheSamples) {
  add_traffic(kEdge, add_signature_group(123, 200), 9000, 200, {.destination_port = 443});
  for (const uint16_t port : {80, 443}) {
    TrafficFilter rule = kUdp;
    rule.destination_port = port;
    // Both counts equal that of the flood.
    set_count({kEdge, rule}, 9000, 200);
    add_lease({kEdge, rule}, 45);
    EXPECT_EQ(get_state(), port == 443 ? wire::LIMIT_STATE_LIMITED : wire::LIMIT_STATE_UNLIMITED);
  }
}

TEST_F(LimitStatesTest, HostRuleCoversAPrefixOnlyIfTheFloodGoesToThatHost) {
  const size_t signature = add_signature_group(123, 200);
  stream_.groups[signature].filter.destination = *parse_prefix("198.18.0.0/24");
  add_traffic(kEdge, signature, 9000, 200);
  add_lease({kEdge, {*parse_prefix("198.18.0.2"), wire::VECTOR_UDP}}, 45);
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_UNLIMITED);
  add_lease({kEdge, kUdp}, 45);
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_LIMITED);
}

TEST_F(LimitStatesTest, AnnouncedRuleIsIneffectiveIfLaterSamplesShowItsFlood) {
  add_traffic(kEdge, add_signature_group(123, 200), 9000, 200);
  TrackedLease& lease = add_lease({kEdge, get_filter(0)}, 45);
  lease.status->set_state(wire::LEASE_STATE_ANNOUNCED);
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_INEFFECTIVE);
  lease.state_time = now_ - 1s;
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_LIMITED);
  lease.state_time = now_ - 30s;
  // A byte rate for large packets passes many small ones.
  stream_.found.entries[0].traffic[0].delivered_pps = 25 * 45;
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_LIMITED);
}

TEST_F(LimitStatesTest, ActiveRuleIsIneffectiveIfItDropsNoneOfItsFlood) {
  add_traffic(kEdge, add_signature_group(123, 200), 9000, 200);
  TrackedLease& lease = add_lease({kEdge, get_filter(0)}, 45);
  lease.status->set_dropped_packet_count(0);
  lease.drop_time = lease.state_time;
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_INEFFECTIVE);
  lease.status->set_dropped_packet_count(1000);
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_INEFFECTIVE);
  // The counter may be outdated, so it needs the samples' confirmation.
  stream_.found.entries[0].traffic[0].delivered_pps = 45;
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_LIMITED);
  lease.status->set_dropped_packet_count(0);
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_INEFFECTIVE);
  lease.pause.time = now_ - 1s;  // The flood has just resumed.
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_LIMITED);
}

TEST_F(LimitStatesTest, RuleThatDropsOnlyAPartOfItsFloodIsIneffective) {
  add_traffic(kEdge, add_signature_group(123, 200), 9000, 200);
  TrackedLease& lease = add_lease({kEdge, get_filter(0)}, 45);
  lease.status->set_dropped_packet_count(1000);
  lease.drop_time = now_ - 1s;
  for (const auto state : {wire::LEASE_STATE_ACTIVE, wire::LEASE_STATE_ANNOUNCED}) {
    lease.status->set_state(state);
    stream_.found.entries[0].traffic[0].delivered_pps = 4500;
    EXPECT_EQ(get_state(), wire::LIMIT_STATE_INEFFECTIVE) << state;
    stream_.found.entries[0].traffic[0].delivered_pps = 45;
    EXPECT_EQ(get_state(), wire::LIMIT_STATE_LIMITED) << state;
  }
}

TEST_F(LimitStatesTest, OrderAboveTheFloodsRateDoesNotLimitIt) {
  add_traffic(kEdge, add_plain_group(200), 9000, 200);
  add_override(kEdge, LinkOverride::MODE_ORDERED).set_rate_pps(20'000);
  add_lease({kEdge, kUdp}, 20'000);
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_PASSED);
}

TEST_F(LimitStatesTest, BitRateLimitsAFloodBelowThePacketRate) {
  constexpr double kBitRate = 500 * 8000;
  add_traffic(kEdge, add_plain_group(200), 500, 200);
  add_override(kEdge, LinkOverride::MODE_PINNED).set_rate_pps(2000);
  wire::LeaseStatus& status = *add_lease({kEdge, kUdp}, 2000).status;
  status.mutable_limit()->set_rate_bps(kBitRate);
  // The probe counts only what the rule passes.
  set_count({kEdge, kUdp}, 500, 200).set_offered_bps(kBitRate);
  status.mutable_hidden_drops()->set_rate_pps(900);
  *report_.add_leases() = status;
  EXPECT_EQ(get_input().counts.find_count(kEdge, kUdp, now_).value().offered_pps, 1400);
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_LIMITED);
}

TEST_F(LimitStatesTest, FloodBehindABoundaryIsUnlimitedUntilItsFallback) {
  add_traffic(kEdge, add_plain_group(200), 9000, 200);
  stream_.found.entries[0].key.kind = EntryKind::kBoundary;
  stream_.found.entries[0].groups[0].min_pps = 9000;
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_UNLIMITED);
  add_lease({kEdge, kUdp}, 250).requested.set_placement(wire::PLACEMENT_FALLBACK);
  EXPECT_EQ(get_state(), wire::LIMIT_STATE_LIMITED);
}

}  // namespace
}  // namespace bifrost
