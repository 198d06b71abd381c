// Plans without a ceiling, or without the rate of another incident's rule.
#include "planning_fixture.h"

namespace bifrost {
namespace {

using MissingBaselineTest = PlanningTest;

TEST_F(MissingBaselineTest, OrderWithoutCeilingsDoesNotMoveToTheClientsBehindItsRule) {
  const size_t acks = add_plain_group(0);
  TrafficGroup& group = stream_.groups[acks];
  group.filter.vector = group.plain_filter.vector = wire::VECTOR_TCP_ACK;
  group.ceiling_pps.reset();
  add_traffic(kEdge, acks, 1000, 0);
  const LimitKey clients{kEdge, get_filter(acks)};
  set_count(clients, 1000, 0).clear_ceiling_pps();
  ASSERT_TRUE(get_plan().proposals.contains(clients));
  add_override(kEdge, LinkOverride::MODE_ORDERED).set_rate_pps(100);
  PlanInput input = get_input();
  input.ordered_rules = {{kEdge, kUdp}};
  const LimitPlan plan = plan_limits(input);
  EXPECT_FALSE(plan.limits.contains(clients));
  EXPECT_FALSE(plan.proposals.contains(clients));
}

TEST_F(MissingBaselineTest, AckRuleWhoseCounterIsUnchangedAfterAReadingIsIdle) {
  LinkCounts counts;
  const auto is_unmeasured = [&](Duration time, uint64_t dropped_count) {
    RoundOutcome outcome{.query_time = now_ + time,
                         .filters = std::make_shared<std::vector<TrafficFilter>>(1, kUdp),
                         .result = std::make_shared<RoundResult>(Asn{1}, WeightedSamples())};
    outcome.result->add_answer(kMember, {});
    wire::LeaseStatus& lease = *outcome.reports[kMember].add_leases();
    lease.set_state(wire::LEASE_STATE_ACTIVE);
    lease.mutable_limit()->set_link(kEdge.id.value);
    *lease.mutable_limit()->mutable_filter() =
        to_wire(TrafficFilter{*parse_prefix("198.18.0.0/24"), wire::VECTOR_TCP_ACK});
    lease.set_dropped_packet_count(dropped_count);
    counts.record_outcome(outcome);
    return counts.has_unmeasured_ack_rule(kEdge);
  };
  EXPECT_TRUE(is_unmeasured(0s, 500));
  EXPECT_TRUE(is_unmeasured(4s, 500));
  EXPECT_FALSE(is_unmeasured(7s, 500));
  EXPECT_TRUE(is_unmeasured(9s, 900));
}

}  // namespace
}  // namespace bifrost
