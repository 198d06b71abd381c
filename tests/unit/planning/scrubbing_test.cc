#include "incident/planning/scrubbing.h"

#include "planning_fixture.h"

namespace bifrost {
namespace {

// Two links have 60,000 and 30,000 pps of a flood, and the first also 1,000 pps of clients.
class ScrubbingTest : public PlanningTest {
 protected:
  ScrubbingTest() {
    const size_t flood = add_signature_group(123, 4000);
    const size_t clients = add_plain_group(4000);
    stream_.groups[clients].is_outside_flood = true;
    add_traffic(kEdge, flood, 60'000, 2000);
    add_traffic(kOtherEdge, flood, 30'000, 2000);
    add_traffic(kEdge, clients, 1000, 2000, {.source_port = 40'000});
  }

  void set_usable_pps(double pps) {
    settings_.scrubber = {{"scrubber"}, PacketRate{pps / kSaturatedFraction}};
  }

  LimitPlan get_scrubbed_plan() {
    LimitPlan plan = get_plan();
    limit_only_excess(get_input(), plan);
    return plan;
  }

  LimitKey get_key(const DirectedLink& link) const { return {link, get_filter(0)}; }

  // Returns what the limits pass on both links, without the clients.
  std::pair<double, double> get_passed_pps() {
    const LimitPlan plan = get_scrubbed_plan();
    const auto get_pps = [&](const DirectedLink& link, double flood_pps) {
      const auto limit = plan.limits.find(get_key(link));
      return limit == plan.limits.end() ? flood_pps : limit->second.limit.rate_pps();
    };
    return {get_pps(kEdge, 60'000), get_pps(kOtherEdge, 30'000)};
  }
};

TEST_F(ScrubbingTest, FloodWithinTheCapacityGetsNoLimit) {
  set_usable_pps(91'001);
  ASSERT_EQ(get_plan().limits.size(), 2);
  LimitPlan plan = get_scrubbed_plan();
  EXPECT_TRUE(plan.limits.empty());
  EXPECT_EQ(plan.limit_states[kEdge], wire::LIMIT_STATE_SCRUBBED);
}

TEST_F(ScrubbingTest, LimitsFillTheCapacityWithTheFewestRules) {
  for (const double usable_pps : {90'000, 51'000, 20'000, 2000}) {
    set_usable_pps(usable_pps);
    const auto [first_pps, second_pps] = get_passed_pps();
    EXPECT_NEAR(first_pps + second_pps + 1000, usable_pps, 2);
    EXPECT_EQ(get_scrubbed_plan().limits.size(), usable_pps > 32'000 ? 1 : 2);
  }
  set_usable_pps(1);
  EXPECT_EQ(get_passed_pps().first, get_plan().limits.at(get_key(kEdge)).limit.rate_pps());
}

TEST_F(ScrubbingTest, LineRateIncludesTheFraming) {
  settings_.scrubber = {{"scrubber"}, {}, BitRate{51'000 * 800 / kSaturatedFraction}};
  EXPECT_NEAR(get_passed_pps().first, 20'000, 2);
}

TEST_F(ScrubbingTest, NextRuleTakesTheExcessOfADeclinedOne) {
  set_usable_pps(81'000);
  add_lease(get_key(kEdge), 50'000).status->set_state(wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_NEAR(get_passed_pps().second, 20'000, 2);
}

TEST_F(ScrubbingTest, HeldRuleKeepsTheExcess) {
  set_usable_pps(81'000);
  add_lease(get_key(kOtherEdge), 20'000);
  EXPECT_EQ(get_passed_pps().first, 60'000);
  EXPECT_NEAR(get_passed_pps().second, 20'000, 2);
}

TEST_F(ScrubbingTest, HeldRuleStaysUntilTheEntriesAreKnown) {
  set_usable_pps(81'000);
  add_lease(get_key(kOtherEdge), 20'000);
  stream_.found.entries.clear();
  EXPECT_EQ(get_passed_pps().second, 20'000);
}

TEST_F(ScrubbingTest, HeldRuleStaysUntilALessHarmfulOneIsInForce) {
  set_usable_pps(81'000);
  add_lease(get_key(kOtherEdge), 20'000);
  const auto has_both_limits = [&] {
    LimitPlan plan = get_plan();
    plan.limits.at(get_key(kOtherEdge)).legitimate_loss = 0.5;
    limit_only_excess(get_input(), plan);
    return plan.limits.size() == 2;
  };
  EXPECT_TRUE(has_both_limits());
  add_lease(get_key(kEdge), 50'000);
  EXPECT_FALSE(has_both_limits());
}

// The first link's count includes the 30,000 pps that entered at the second.
TEST_F(ScrubbingTest, TransitCountsOnceAndIsLimitedAtItsEntryFirst) {
  for (const double usable_pps : {51'000, 21'000}) {
    set_usable_pps(usable_pps);
    LimitPlan plan = get_plan();
    DesiredLimit& downstream = plan.limits.at(get_key(kEdge));
    downstream.limit.set_placement(wire::PLACEMENT_FALLBACK);
    downstream.delivered_pps = 30'000;
    EXPECT_EQ(measure_scrubber_load(get_input(), plan).pps, 61'000);
    limit_only_excess(get_input(), plan);
    const LimitKey last = get_key(usable_pps > 31'000 ? kOtherEdge : kEdge);
    EXPECT_EQ(plan.limits.size(), usable_pps > 31'000 ? 1 : 2);
    EXPECT_NEAR(plan.limits.at(last).limit.rate_pps(), 20'000, 2);
  }
}

TEST_F(ScrubbingTest, OperatorsRateStaysAndLowersTheExcess) {
  set_usable_pps(70'000);
  add_override(kOtherEdge, LinkOverride::MODE_PINNED).set_rate_pps(5000);
  EXPECT_EQ(get_passed_pps(), std::pair(60'000.0, 5000.0));
}

TEST_F(ScrubbingTest, IncidentsShareTheCapacityInProportion) {
  set_usable_pps(91'000);
  settings_.other_scrubbed_rate = {91'000};
  const auto [first_pps, second_pps] = get_passed_pps();
  EXPECT_NEAR(first_pps + second_pps + 1000, 45'500, 2);
}

TEST_F(ScrubbingTest, OnlyANewCountAboveTheCeilingShowsAPassedFlood) {
  set_usable_pps(100'000);
  const LimitPlan plan = get_plan();
  const std::array victim_links{kOtherEdge};
  EXPECT_TRUE(passes_scrubber(get_input(), plan, victim_links, now_));
  EXPECT_FALSE(passes_scrubber(get_input(), plan, victim_links, now_ + 1s));
  set_count(get_key(kOtherEdge), 1900, 2000);
  EXPECT_FALSE(passes_scrubber(get_input(), plan, victim_links, now_));
}

}  // namespace
}  // namespace bifrost
