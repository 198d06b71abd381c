// Renewals from a requester that has received no answer since its nonce.
#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

class OneWayRenewalTest : public MemberFixture {
 protected:
  OneWayRenewalTest() {
    start_member();
    EXPECT_EQ(place_order(make_order()).state(), wire::LEASE_STATE_ACTIVE);
    renewal_ = make_renewal();
    nonce_arrival_time_ = loop_.now();
  }

  wire::Order add_nonce_age(wire::Order order, Duration excess = 0s) const {
    order.set_nonce(renewal_.nonce());
    order.set_nonce_age_ms(to_milliseconds(loop_.now() - nonce_arrival_time_ + excess));
    return order;
  }

  wire::Order renewal_;
  TimePoint nonce_arrival_time_;
};

TEST_F(OneWayRenewalTest, RuleLastsWhileTheyArriveAndThenExpires) {
  for (int index = 0; index < 30; ++index) {
    loop_.run_for(20s);
    ASSERT_EQ(place_order(add_nonce_age(renewal_)).state(), wire::LEASE_STATE_ACTIVE);
    ASSERT_EQ(count_rules(), 1);
  }
  loop_.run_for(kDefaultLeaseLifetime + 1s);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(OneWayRenewalTest, DelayedOrRepeatedOrderExtendsNothing) {
  loop_.run_for(30s);
  const wire::Order order = add_nonce_age(renewal_);
  loop_.run_for(8s);
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_ACTIVE);
  loop_.run_for(8s);
  EXPECT_EQ(place_order(order).refusal(), wire::REFUSAL_STALE_NONCE);
  loop_.run_for(kDefaultLeaseLifetime - 15s);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(OneWayRenewalTest, AgeInTheFutureIsRefused) {
  loop_.run_for(30s);
  EXPECT_EQ(place_order(add_nonce_age(renewal_, 5s)).refusal(), wire::REFUSAL_STALE_NONCE);
}

TEST_F(OneWayRenewalTest, CreatesNoLease) {
  loop_.run_for(30s);
  EXPECT_EQ(place_order(add_nonce_age(make_order("198.18.0.2"))).refusal(),
            wire::REFUSAL_STALE_NONCE);
  EXPECT_EQ(count_rules(), 1);
}

TEST_F(OneWayRenewalTest, RuleOutlastsRestartsOfTheEnforcer) {
  for (int index = 0; index < 8; ++index) {
    loop_.run_for(10s);
    if (index % 4 == 0) {
      kill_enforcer();
      start_enforcer();
    }
    loop_.run_for(10s);
    ASSERT_EQ(place_order(add_nonce_age(renewal_)).state(), wire::LEASE_STATE_ACTIVE);
  }
  loop_.run_for(kDefaultLeaseLifetime + 1s);
  EXPECT_EQ(count_rules(), 0);
}

// The clocks stop, so an order from the suspension would look current after it.
TEST_F(OneWayRenewalTest, SuspensionOfTheHostEndsThem) {
  loop_.add_suspension(10s);
  loop_.run_for(20s);
  EXPECT_EQ(place_order(add_nonce_age(renewal_)).refusal(), wire::REFUSAL_STALE_NONCE);
}

TEST_F(OneWayRenewalTest, RestartOfTheEnforcerAdmitsNoEarlierOrFutureOrder) {
  loop_.run_for(30s);
  const wire::Order earlier_order = add_nonce_age(renewal_);
  loop_.run_for(1s);
  kill_enforcer();
  start_enforcer();
  EXPECT_EQ(place_order(earlier_order).refusal(), wire::REFUSAL_STALE_NONCE);
  loop_.run_for(1s);
  EXPECT_EQ(place_order(add_nonce_age(renewal_, 5s)).refusal(), wire::REFUSAL_STALE_NONCE);
  EXPECT_EQ(place_order(add_nonce_age(make_order("198.18.0.2"))).refusal(),
            wire::REFUSAL_STALE_NONCE);
  const wire::Order order = add_nonce_age(renewal_);
  loop_.run_for(8s);
  EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_ACTIVE);
  loop_.run_for(8s);
  EXPECT_EQ(place_order(order).refusal(), wire::REFUSAL_STALE_NONCE);
  loop_.run_for(kDefaultLeaseLifetime - 15s);
  EXPECT_EQ(count_rules(), 0);
}

}  // namespace
}  // namespace bifrost
