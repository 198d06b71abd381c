// Leases with the conditions and rates of protocol revision 2, and dry runs.
#include "lease/lease.h"
#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

class ExtendedRulesTest : public MemberFixture {
 protected:
  wire::LeaseStatus place_limit(double rate_bps, bool is_dry_run = false) {
    wire::Order order = make_order(to_string(filter_.destination));
    wire::Limit limit = get_limit(order);
    *limit.mutable_filter() = to_wire(filter_);
    limit.set_rate_bps(rate_bps);
    limit.set_is_dry_run(is_dry_run);
    set_ordered_limit(*order.mutable_limits(0), limit);
    EXPECT_EQ(order.limits(0).has_limit(), rate_bps == 0 && !is_dry_run) << "older nodes read it";
    return place_order(order);
  }

  wire::LeaseStatus count_packets(uint64_t packet_count) {
    router_.drop_counts[router_.counting_rules.begin()->first] = packet_count;
    loop_.run_for(6s);
    return fetch_leases().first.at(0);
  }

  TrafficFilter filter_{*parse_prefix("198.18.0.1"), wire::VECTOR_TCP_SYN};
};

TEST_F(ExtendedRulesTest, BitRateAndExclusionsSurviveARestart) {
  filter_.pattern.destination_ports = complement_ranges(FieldSet{{443, 443}});
  incident_id_ = std::string(64, 'a');
  start_member();
  ASSERT_EQ(place_limit(2e6).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_LE(get_only_rule().annotations.at(0).size(), kMaxAnnotationLength);
  kill_enforcer();
  start_enforcer();
  loop_.run_for(6s);
  EXPECT_EQ(router_.set_count, 1);
  EXPECT_EQ(get_only_rule().bit_rate, BitRate{2e6});
  const Lease restored = from_wire(get_service().list_leases().at(0)).value();
  EXPECT_EQ(restored.match.filter, filter_);
  EXPECT_EQ(restored.bit_rate, BitRate{2e6});
}

TEST_F(ExtendedRulesTest, SharedRuleHasTheLowestBitRateOnlyWhileItsLeaseLasts) {
  start_member();
  place_limit(2e6);
  loop_.run_for(30s);
  requester_ = kOtherVictim;
  place_limit(0);
  EXPECT_EQ(get_only_rule().bit_rate, BitRate{2e6});
  EXPECT_LE(get_only_rule().expiry, loop_.now() + 32s);
  loop_.run_for(31s);
  EXPECT_EQ(get_only_rule().bit_rate, std::nullopt);
}

TEST_F(ExtendedRulesTest, BitRateCannotUndercutThePolicysLowestRate) {
  start_member();
  EXPECT_EQ(place_limit(8).limit().rate_bps(), 50 * 1500 * 8);
  EXPECT_EQ(place_limit(-1).refusal(), wire::REFUSAL_INVALID);
}

TEST_F(ExtendedRulesTest, DataPlaneOfRevision1RefusesEachExtension) {
  router_.traits.features = kRevision1RuleFeatures;
  start_member();
  EXPECT_EQ(place_limit(2e6).detail(), "the data plane does not support bit_rate");
  EXPECT_EQ(place_limit(0, true).detail(), "the data plane does not support count_only");
  filter_.pattern.is_fragment = false;
  EXPECT_EQ(place_limit(0).refusal(), wire::REFUSAL_UNSUPPORTED);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(ExtendedRulesTest, DryRunCountsWhatItWouldDropAndEnforcingStartsAtZero) {
  start_member();
  ASSERT_EQ(place_limit(0, true).state(), wire::LEASE_STATE_DRY_RUN);
  EXPECT_EQ(count_rules(), 0);
  ASSERT_EQ(router_.counting_rules.size(), 1);
  const wire::LeaseStatus status = count_packets(700);
  EXPECT_EQ(status.would_drop_packet_count(), 700);
  EXPECT_FALSE(status.has_dropped_packet_count());

  EXPECT_EQ(place_limit(0).state(), wire::LEASE_STATE_ACTIVE);
  loop_.run_for(6s);
  EXPECT_TRUE(router_.counting_rules.empty());
  EXPECT_EQ(fetch_leases().first.at(0).dropped_packet_count(), 0);
  EXPECT_FALSE(fetch_leases().first.at(0).has_would_drop_packet_count());
}

TEST_F(ExtendedRulesTest, PolicysDryRunCountsIfTheDataPlaneCan) {
  policy_.defaults.mode = wire::POLICY_MODE_DRY_RUN;
  start_member();
  place_limit(0);
  EXPECT_EQ(count_packets(700).would_drop_packet_count(), 700);
  router_.traits.features = kRevision1RuleFeatures;
  loop_.run_for(6s);
  EXPECT_TRUE(router_.counting_rules.empty());
  EXPECT_EQ(place_limit(0).state(), wire::LEASE_STATE_DRY_RUN);
  EXPECT_FALSE(fetch_leases().first.at(0).has_would_drop_packet_count());
}

TEST_F(ExtendedRulesTest, CountingRuleYieldsItsCapacityAndIsNeverRestored) {
  max_rules_ = 1;
  start_member();
  place_limit(0, true);
  filter_.destination = *parse_prefix("198.18.0.2");
  const wire::LeaseStatus enforced = place_limit(0);
  EXPECT_EQ(enforced.state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_TRUE(router_.counting_rules.empty());
  place_order(make_withdrawal(enforced));
  EXPECT_EQ(router_.counting_rules.size(), 1);
  kill_enforcer();
  start_enforcer();
  EXPECT_TRUE(router_.counting_rules.empty());
  EXPECT_EQ(count_rules(), 0);
}

}  // namespace
}  // namespace bifrost
