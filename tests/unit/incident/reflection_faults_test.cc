// How soon a reflection's requests are limited under faults, and what a routing change costs.
#include <gtest/gtest-spi.h>

#include "tests/support/counter_watcher.h"
#include "tests/unit/incident/reflection_fixture.h"

namespace bifrost {
namespace {

class ReflectionFaultTest : public ReflectionTest {
 protected:
  static constexpr Duration kTargetTime = 2s;
  // From the end of a fault. The transport's time to reconnect is not part of it.
  static constexpr Duration kRecoveryTime = 1500ms;

  static NodeId get_manager_id(char member, int index) {
    return {get_asn(member), Role::kManager, std::to_string(index)};
  }

  // The node neither sends nor receives, and its connections stay open.
  void freeze_node(const NodeId& node) {
    network_.set_interceptor([node](const NodeId& sender, const NodeId& receiver, wire::Envelope&) {
      return sender != node && receiver != node;
    });
  }

  // Its further members are offline, for which two replicas would take over from each other.
  void start_large_alliance() {
    offline_member_count_ = 100;
    start_alliance();
    kill_manager('a', 1);
  }

  void connect_enforcer(char member, bool is_connected) {
    const NodeId enforcer{get_asn(member), Role::kEnforcer, "0"};
    for (const int index : {0, 1}) {
      const NodeId manager = get_manager_id(member, index);
      is_connected ? network_.connect(manager, enforcer) : network_.disconnect(manager, enforcer);
    }
  }

  void expect_limit_within(Duration duration, const std::string& link = "c-edge") {
    run_for(duration);
    EXPECT_EQ(get_request_links(), Names{link});
  }

  void expect_recovery(int duration_s, const std::function<void()>& end_fault,
                       const Path& path = kFromSpoofer) {
    add_forged_requests(path);
    alert_victim();
    expect_request_links_throughout({}, 1s * duration_s);
    end_fault();
    expect_limit_within(kRecoveryTime);
  }
};

class ReflectionRecoveryTest : public ReflectionFaultTest,
                               public testing::WithParamInterface<int> {};

TEST_P(ReflectionRecoveryTest, LimitFollowsTheReturnOfTheVictimsProbe) {
  add_queries();
  start_alliance();
  kill_probe("a-edge@a");
  expect_recovery(GetParam(), [&] { start_probe("a-edge@a"); });
}

TEST_P(ReflectionRecoveryTest, LimitFollowsTheReturnOfTheEntrysProbe) {
  start_alliance();
  kill_probe("c-edge@c");
  expect_recovery(GetParam(), [&] { start_probe("c-edge@c"); });
}

TEST_P(ReflectionRecoveryTest, LimitFollowsTheReturnOfTheEntrysManagers) {
  start_alliance();
  kill_managers('c');
  expect_recovery(GetParam(), [&] { start_managers('c'); });
}

TEST_P(ReflectionRecoveryTest, LimitFollowsTheReturnOfTheOnlyMemberOnThePath) {
  start_alliance();
  kill_managers('c');
  expect_recovery(GetParam(), [&] { start_managers('c'); }, {"c-edge", "c-edge2"});
}

TEST_P(ReflectionRecoveryTest, LimitFollowsTheReturnOfAMemberInALargeAlliance) {
  start_large_alliance();
  kill_managers('c');
  expect_recovery(GetParam() + 5, [&] { start_managers('c'); });
}

TEST_P(ReflectionRecoveryTest, LimitFollowsTheReturnOfTheEntrysEnforcer) {
  start_alliance();
  connect_enforcer('c', false);
  expect_recovery(GetParam(), [&] { connect_enforcer('c', true); });
}

INSTANTIATE_TEST_SUITE_P(Seconds, ReflectionRecoveryTest, testing::Values(5, 9));

class FrozenManagerTest : public ReflectionFaultTest,
                          public testing::WithParamInterface<std::tuple<char, int, int>> {};

TEST_P(FrozenManagerTest, DelaysTheLimitLessThanTheTarget) {
  const auto [member, index, delay_ms] = GetParam();
  add_queries();
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(1ms * delay_ms);
  ASSERT_THAT(get_request_links(), testing::IsEmpty());
  freeze_node(get_manager_id(member, index));
  expect_limit_within(kTargetTime / 2);
}

INSTANTIATE_TEST_SUITE_P(Replicas, FrozenManagerTest,
                         testing::Combine(testing::Values('a', 'c'), testing::Values(0, 1),
                                          testing::Values(100, 250)));

TEST_F(ReflectionFaultTest, RetriesOfALongFaultBecomeRare) {
  start_alliance();
  kill_managers('c');
  add_forged_requests();
  alert_victim();
  run_for(120s);
  const CounterWatcher rounds("reflection_rounds_total");
  run_for(60s);
  EXPECT_LE(rounds.get_increase(), 16);
  EXPECT_EQ(get_reflection().entries(0).boundary_asn(), get_asn('c').value);
}

TEST_F(ReflectionFaultTest, ProposalOutlastsARestartOfAllManagers) {
  unprobed_ends_ = {"a-edge2@a"};
  policies_['b'].defaults.share_samples = false;
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(1s);
  // Too few replies then pass for the new driver to recognize the reflection.
  override_link("b-edge", LinkOverride::MODE_PINNED, 1);
  run_for(100s);
  kill_managers('a');
  start_managers('a');
  run_for(10s);
  expect_proposal("c-edge", wire::REQUEST_RISK_UNPROBED_EXIT);
  override_requests("c-edge", LinkOverride::MODE_ORDERED);
  expect_limit_within(kTargetTime);
}

TEST_F(ReflectionFaultTest, NewDriverContinuesASearchThatHasFoundNoEntry) {
  policies_['b'].defaults.share_samples = false;
  start_alliance();
  kill_managers('c');
  add_forged_requests();
  alert_victim();
  run_for(1s);
  override_link("b-edge", LinkOverride::MODE_PINNED, 1);
  run_for(100s);
  kill_manager('a', 0);
  run_for(5s);
  start_managers('c');
  expect_limit_within(60s);
}

TEST_F(ReflectionFaultTest, EntryWhoseRequestsHaveEndedStaysEndedAfterARestart) {
  start_alliance();
  Flow& forged = add_forged_requests();
  alert_victim();
  run_for(5s);
  forged.pps = 0;
  add_flow(kFromD, 3000).spec.vector = wire::VECTOR_UDP;
  run_for(80s);
  kill_managers('a');
  start_managers('a');
  expect_request_links_throughout({}, 10s);
  EXPECT_EQ(get_reflection().entries().at(0).action(), wire::Reflection::ACTION_NONE);
}

TEST_F(ReflectionFaultTest, RerouteCostsUnderOnePercentOfAMinutesQueries) {
  Flow& queries = add_queries_of_forged_length();
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(16s);
  ASSERT_EQ(get_request_links(), Names{"c-edge"});
  queries.path = kViaSpoofer;
  run_for(10s);
  EXPECT_THAT(get_request_links(), testing::IsEmpty());
  EXPECT_LT(queries.dropped_count, 0.01 * 60 * queries.pps);
}

TEST_F(ReflectionFaultTest, RuleThatMatchesFewQueriesGetsNoRouteChecks) {
  add_queries();
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(15s);
  const CounterWatcher rounds("reflection_rounds_total");
  expect_request_links_throughout({"c-edge"}, 30s);
  EXPECT_LE(rounds.get_increase(), 7);
}

// The site's queries differ from the forged requests in nothing that a probe sees.
TEST_F(ReflectionFaultTest, UndeclaredSiteBehindTheSpoofersLinkKeepsItsQueries) {
  prefix_settings_.clear();
  const Flow& queries = add_queries_of_forged_length({"c-edge", "b-c", "b-edge2"}, {});
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(5s);
  EXPECT_EQ(queries.dropped_count, 0);
  expect_proposal("c-edge", wire::REQUEST_RISK_MULTIHOMED);
  EXPECT_FALSE(get_reflection().entries().at(0).is_forgery_proven());
  override_requests("c-edge", LinkOverride::MODE_ORDERED);
  expect_limit_within(1s);
  EXPECT_FALSE(get_view().findings.request_limits().at(0).status().limit().is_forgery_proven());
}

// The requests enter and leave at one member, and the replies enter at another.
class DistantRequestsTest : public ReflectionFaultTest {
 protected:
  void start_attack(const Path& path) {
    start_large_alliance();
    add_forged_requests(path);
    alert_victim();
  }
};

TEST_F(DistantRequestsTest, SweepFindsThemAtAHub) {
  start_attack({"d-edge", "d-edge2"});
  // Each sweep has one member, as the directed search does, and is the hub with a chance of 1 in 3.
  for (Duration elapsed{}; elapsed < 15min && get_request_links().empty(); elapsed += 1s)
    run_for(1s);
  EXPECT_EQ(get_request_links(), Names{"d-edge"});
}

// Only a search of every member would find them in time.
TEST_F(DistantRequestsTest, KnownIssueLargeAllianceLimitsDistantRequestsInTime) {
  start_attack({"c-edge", "c-edge2"});
  EXPECT_NONFATAL_FAILURE(expect_limit_within(kTargetTime), "c-edge");
}

}  // namespace
}  // namespace bifrost
