#include "lease/lease_table.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <random>

#include "common/protocol_limits.h"
#include "lease/lease_annotation.h"

namespace bifrost {
namespace {

int pick_index(int count) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(0, count));
}

// Draws from few identities, so that leases often share a rule or a decision's scope.
Lease generate_lease() {
  wire::Limit limit;
  limit.set_link(fmt::format("link{}", pick_index(2)));
  *limit.mutable_filter() =
      to_wire(TrafficFilter{make_prefix(*parse_address("198.18.0.1"), 31 + pick_index(2))});
  limit.set_rate_pps((1 + pick_index(4)) / 3.0);
  return create_lease(Asn(1 + pick_index(2)), std::string(63 + pick_index(2), 'i'), limit).value();
}

TEST(LeaseTableTest, NoRateOutlastsItsOrderByMoreThanTheBound) {
  EXPECT_TRUE(rc::check([] {
    const Duration removal_delay = 1s * pick_index(30);
    LeaseTable table({.max_rules = 3, .removal_delay = removal_delay});
    std::map<std::pair<RuleMatch, double>, TimePoint> last_order_times;
    TimePoint now(1h);
    for (int step = 0; step < 100; ++step) {
      now += 1s * pick_index(15);
      table.expire_leases(now);
      const Lease lease = generate_lease();
      const TimePoint nonce_time = now - 1s * pick_index(12);
      if (pick_index(5) == 0) {
        table.withdraw_lease(lease.id, lease.requester, now, now);
        RC_ASSERT(table.grant_lease({lease, nonce_time, 60s, true}, now).has_value());
      } else if (!table.grant_lease({lease, nonce_time, 1s * pick_index(300), true}, now)) {
        TimePoint& last_time = last_order_times[{lease.match, lease.rate.pps}];
        last_time = std::max(last_time, nonce_time);
      }
      RC_ASSERT(table.get_rule_count() <= 3U);
      for (const RuleMatch& match : table.list_rule_matches()) {
        const Rule rule = table.build_rule(match).value();
        const TimePoint order_time = last_order_times.at({match, rule.rate.pps});
        RC_ASSERT(rule.expiry > now);
        RC_ASSERT(rule.expiry + removal_delay <= order_time + kMaxRuleLifetime);
      }
    }
  }));
}

TEST(LeaseTableTest, EvictedTombstoneStillRejectsEarlierOrders) {
  LeaseTable table({.max_rules = 1});
  const TimePoint now(1h);
  const Lease lease{.id = "withdrawn", .requester = Asn{1}, .rate = {1}};
  table.withdraw_lease(lease.id, lease.requester, now, now);
  for (int index = 0; index < 70'000; ++index) {
    table.withdraw_lease(std::to_string(index), Asn{2}, now, now + 1s);
  }
  EXPECT_TRUE(table.grant_lease({lease, now, 60s, true}, now + 2s).has_value());
  EXPECT_FALSE(table.grant_lease({lease, now + 2s, 60s, true}, now + 2s).has_value());
}

TEST(LeaseTableTest, EachWaitForApprovalHasItsOwnGrantId) {
  LeaseTable table({.max_rules = 1});
  const TimePoint now(1h);
  const Lease lease{.id = "lease", .requester = Asn{1}, .rate = {1}};
  const auto grant_in_manual_mode = [&](TimePoint time) {
    LeaseGrant grant{lease, time, 60s, true};
    grant.mode = wire::POLICY_MODE_MANUAL;
    EXPECT_FALSE(table.grant_lease(grant, time).has_value());
    return table.find_status(lease.id, time).value().first_grant_id();
  };
  const uint64_t first_id = grant_in_manual_mode(now);
  EXPECT_EQ(grant_in_manual_mode(now + 1s), first_id);
  table.set_mode(lease.id, wire::POLICY_MODE_AUTOMATIC, now + 2s);
  table.set_mode(lease.id, wire::POLICY_MODE_MANUAL, now + 3s);
  const uint64_t second_id = grant_in_manual_mode(now + 4s);
  EXPECT_NE(second_id, first_id);
  EXPECT_EQ(grant_in_manual_mode(now + 5s), second_id);
}

TEST(DecisionTableTest, VerdictIsIndependentOfArrivalOrder) {
  EXPECT_TRUE(rc::check([](uint32_t seed) {
    const TimePoint now(1h);
    DecisionTable original;
    for (int count = pick_index(12); count > 0; --count) {
      wire::Decision decision;
      decision.set_action(static_cast<wire::LeaseAction>(pick_index(wire::LeaseAction_ARRAYSIZE)));
      *decision.mutable_lease() = to_wire(generate_lease(), {});
      decision.set_logical_time(pick_index(4));
      decision.set_hold_ms(pick_index(2) * 1000);
      original.add_decision(decision, now);
    }
    std::vector<wire::Decision> decisions = original.list_decisions(now);
    std::ranges::shuffle(decisions, std::mt19937(seed));
    DecisionTable copy;
    for (const wire::Decision& decision : decisions) RC_ASSERT(copy.add_decision(decision, now));
    const Lease lease = generate_lease();
    RC_ASSERT(copy.get_verdict(lease, now) == original.get_verdict(lease, now));
  }));
}

TEST(LeaseAnnotationTest, RoundTripsWithinTheLengthLimit) {
  EXPECT_TRUE(rc::check([](uint32_t match_count, int16_t offset_ms) {
    Lease lease = generate_lease();
    lease.evidence = {match_count, 17, 1e-300};
    if (match_count % 2 == 0) {
      lease.match.filter.vector = wire::VECTOR_TCP_SYN;
      lease.classes = {{match_count / 3.0}, {0.1}};
      lease = from_wire(to_wire(lease, {})).value();
    }
    const std::string annotation = format_annotation({lease, 1ms * offset_ms});
    RC_ASSERT(annotation.size() <= kMaxAnnotationLength);
    const AnnotatedLease parsed = parse_annotation(annotation, lease.match).value();
    RC_ASSERT(to_wire(parsed.lease, {}).SerializeAsString() ==
              to_wire(lease, {}).SerializeAsString());
    RC_ASSERT(parsed.expiry_offset == 1ms * offset_ms);
    RC_ASSERT(!parse_annotation(annotation.substr(0, pick_index(annotation.size())), lease.match));
  }));
}

TEST(LeaseTableTest, CapacityCountsTheCostOfEachRule) {
  LeaseTable table({.max_rules = 5, .get_rule_cost = [](const TrafficFilter&) { return 2; }});
  const TimePoint now(1h);
  const auto is_granted = [&](const std::string& link) {
    return !table.grant_lease({{.id = link, .match = {{link}}, .rate = {1}}, now, 60s, true}, now);
  };
  EXPECT_TRUE(is_granted("a") && is_granted("b") && is_granted("b"));
  EXPECT_FALSE(is_granted("c"));
  EXPECT_EQ(table.get_rule_count(), 4);
  table.terminate_lease("a", "");
  EXPECT_TRUE(is_granted("c"));
}

TEST(LeaseTableTest, WithdrawalsOfOneRequesterDoNotInvalidateAnothersNonce) {
  LeaseTable table({.max_rules = 1});
  const TimePoint now(1h);
  for (int index = 0; index < 70'000; ++index) {
    table.withdraw_lease(std::to_string(index), Asn{2}, now, now + 1s);
  }
  const Lease lease{.id = "new", .requester = Asn{1}, .rate = {1}};
  EXPECT_FALSE(table.grant_lease({lease, now, 60s, true}, now + 2s).has_value());
}

}  // namespace
}  // namespace bifrost
