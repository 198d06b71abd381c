// Rules on a reflection's requests have the life cycle of other rules, and spare real queries.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/reflection_fixture.h"

namespace bifrost {
namespace {

class RequestRuleTest : public ReflectionTest {
 protected:
  inline static const Path kFromSite = {"c-edge", "b-c", "b-edge2"};

  Flow& start_limited_attack() {
    start_alliance();
    Flow& forged = add_forged_requests();
    alert_victim();
    run_for(5s);
    EXPECT_EQ(get_request_links(), Names{"c-edge"});
    return forged;
  }

  // Returns the forged requests of the hosts 198.18.0.0 and up, each of which has an alert.
  std::vector<Flow*> attack_hosts(int host_count, const Path& path, double pps, Duration interval) {
    std::vector<Flow*> floods;
    for (int index = 0; index < host_count; ++index) {
      victim_ = fmt::format("198.18.0.{}", index);
      floods.push_back(&add_forged_requests(path, pps));
    }
    run_for(1s);
    // The even hosts come first, so that no smaller prefix is dense earlier.
    for (const int first_index : {0, 1}) {
      for (int index = first_index; index < host_count; index += 2) {
        Alert alert = make_alert(fmt::format("198.18.0.{}", index));
        alert.filter.vector = wire::VECTOR_UDP;
        id_ = submit_alert(alert).value().incident.id;
        run_for(interval);
      }
    }
    return floods;
  }

  // Checks every 100 ms, and counts a rule that exists at the start.
  int count_installations(Duration duration) {
    int installation_count = 0;
    bool has_rule = false;
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      const bool had_rule = std::exchange(has_rule, !get_request_links().empty());
      installation_count += has_rule && !had_rule;
      run_for(100ms);
    }
    return installation_count;
  }
};

TEST_F(RequestRuleTest, LiftOfTheLinkEndsAnEarlierOrderButNoLaterOne) {
  prefix_settings_.front().is_multihomed = true;
  start_alliance();
  expect_no_automatic_limit(wire::REQUEST_RISK_MULTIHOMED);
  override_requests("c-edge", LinkOverride::MODE_ORDERED);
  run_for(1s);
  ASSERT_EQ(get_request_links(), Names{"c-edge"});
  for (const auto mode : {LinkOverride::MODE_LIFTED, LinkOverride::MODE_AUTOMATIC}) {
    override_link("c-edge", mode);
    run_for(1s);
    expect_request_links_throughout({}, 6s);
  }
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  override_requests("c-edge", LinkOverride::MODE_ORDERED);
  run_for(1s);
  EXPECT_EQ(get_request_links(), Names{"c-edge"});
}

TEST_F(RequestRuleTest, PrefixAlertKeepsThePinnedRateOfAHost) {
  const Flow& forged = start_limited_attack();
  override_requests("c-edge", LinkOverride::MODE_PINNED, 1000);
  run_for(5s);
  victim_ = "198.18.0.0/24";
  alert_victim();
  run_for(20s);
  EXPECT_NEAR(measure_delivered_pps(forged, 5s), 1000, 100);
}

TEST_F(RequestRuleTest, PinnedRuleKeepsItsIncidentOpen) {
  Flow& forged = start_limited_attack();
  override_requests("c-edge", LinkOverride::MODE_PINNED);
  forged.pps = 0;
  run_for(18min);
  EXPECT_TRUE(get_view().is_open());
  EXPECT_EQ(get_request_links(), Names{"c-edge"});
}

TEST_F(RequestRuleTest, ClosedIncidentShowsTheRuleUntilItsMemberConfirmsOrItExpires) {
  start_limited_attack();
  kill_managers('c');
  ASSERT_TRUE(close_incident());
  const auto get_state = [&] {
    return get_view().findings.request_limits().at(0).status().state();
  };
  run_for(10s);
  ASSERT_EQ(get_request_links(), Names{"c-edge"});
  EXPECT_EQ(get_state(), wire::LEASE_STATE_ACTIVE);
  run_for(60s);
  ASSERT_EQ(get_request_links(), Names{});
  EXPECT_EQ(get_state(), wire::LEASE_STATE_WITHDRAWN);
}

TEST_F(RequestRuleTest, AggregateForAFullMemberLeavesTheRulesOfItsHosts) {
  max_rules_ = 4;
  start_alliance();
  const std::vector<Flow*> floods = attack_hosts(3, {"b-edge2", "b-edge"}, 1000, 2s);
  run_for(20s);
  // The first host's rule precedes the aggregate.
  EXPECT_LT(measure_delivered_pps(*floods.front(), 30s), 5);
}

TEST_F(RequestRuleTest, RateOfAnAggregateLeavesTheRulesOfItsHosts) {
  max_rules_ = 4;
  start_alliance();
  const std::vector<Flow*> floods = attack_hosts(3, {"b-edge2", "b-edge"}, 1000, 2s);
  run_for(10s);
  const std::vector<IncidentView> incidents = get_service().list_incidents();
  const auto aggregate = std::ranges::find(incidents, "bifrost", &IncidentView::opened_by);
  ASSERT_NE(aggregate, incidents.end());
  id_ = aggregate->id;
  set_tolerated_pps(100);
  EXPECT_LT(measure_delivered_pps(*floods.front(), 90s), 5);
}

TEST_F(RequestRuleTest, HostsAreTargetsAgainIfTheSpoofersMemberRefusesTheirPrefix) {
  policies_['c'].defaults.min_ipv4_prefix_length = 28;
  start_alliance();
  const std::vector<Flow*> floods = attack_hosts(20, kFromSpoofer, 200, 0s);
  run_for(40s);
  for (const Flow* forged : floods) EXPECT_LT(measure_delivered_pps(*forged, 1s), 20);
}

TEST_F(RequestRuleTest, MultihomedHostDoesNotEndTheRulesOfItsNeighbors) {
  prefix_settings_.push_back({.prefix = *parse_prefix("198.18.0.15"), .is_multihomed = true});
  start_alliance();
  const std::vector<Flow*> floods = attack_hosts(16, kFromSpoofer, 200, 0s);
  run_for(20s);
  EXPECT_LT(measure_delivered_pps(*floods.front(), 1s), 20);
  EXPECT_EQ(floods.back()->dropped_count, 0);
}

TEST_F(RequestRuleTest, GapDoesNotEndTheRuleOnAnOutboundLink) {
  unprobed_ends_ = {"c-edge@c"};
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(5s);
  kill_probe("c-edge2@c");
  expect_request_links_throughout({"b-c"}, 80s);
}

TEST_F(RequestRuleTest, DropCounterEndsTheRuleWhileTheProbeIsDown) {
  traffic_.counts_drops = true;
  Flow& forged = start_limited_attack();
  kill_probe("c-edge@c");
  expect_request_links_throughout({"c-edge"}, 80s);
  forged.pps = 0;
  expect_request_links_throughout({"c-edge"}, 55s);
  run_for(25s);
  EXPECT_EQ(get_request_links(), Names{});
}

TEST_F(RequestRuleTest, OwnQueriesDoNotKeepAnOrderedRule) {
  traffic_.counts_drops = true;
  add_queries_of_forged_length(kViaSpoofer);
  start_alliance();
  Flow& forged = add_forged_requests();
  alert_victim();
  run_for(5s);
  override_requests("c-edge", LinkOverride::MODE_ORDERED);
  run_for(1s);
  expect_request_links_throughout({"c-edge"}, 80s);
  forged.pps = 0;
  run_for(30s);
  kill_probe("a-victim@a");
  run_for(50s);
  expect_request_links_throughout({}, 20s);
}

TEST_F(RequestRuleTest, MatchedQueryOnASharedLinkHolds) {
  add_queries(kViaSpoofer).spec.payload_sizes = {{1, {40, 60}}};
  Flow& matched = add_queries_of_forged_length(kViaSpoofer);
  start_alliance();
  add_forged_requests();
  alert_victim();
  run_for(5s);
  matched.pps = 0;
  EXPECT_EQ(count_installations(60s), 0);
  expect_proposal("c-edge", wire::REQUEST_RISK_SHARED_LINK);
}

TEST_F(RequestRuleTest, SignOfOtherRequestsOutlastsATakeover) {
  Flow& queries = add_queries(kFromSite, {});
  start_alliance();
  expect_no_automatic_limit(wire::REQUEST_RISK_OTHER_REQUESTS);
  queries.pps = 0;
  run_for(15s);
  kill_manager('a', 0);
  EXPECT_EQ(count_installations(60s), 0);
}

TEST_F(RequestRuleTest, GapDoesNotHideASignFromTheNextDriver) {
  Flow& queries = add_queries(kFromSite, {});
  start_alliance();
  expect_no_automatic_limit(wire::REQUEST_RISK_OTHER_REQUESTS);
  queries.pps = 0;
  kill_probe("a-edge@a");
  run_for(15s);
  kill_manager('a', 0);
  start_probe("a-edge@a");
  EXPECT_EQ(count_installations(60s), 0);
}

TEST_F(RequestRuleTest, GapDoesNotHideAMatchedQueryFromTheNextDriver) {
  add_queries(kViaSpoofer).spec.payload_sizes = {{1, {40, 60}}};
  Flow& matched = add_queries_of_forged_length(kViaSpoofer);
  start_alliance();
  expect_no_automatic_limit(wire::REQUEST_RISK_SHARED_LINK);
  matched.pps = 0;
  kill_probe("a-edge2@a");
  run_for(15s);
  kill_manager('a', 0);
  start_probe("a-edge2@a");
  EXPECT_EQ(count_installations(60s), 0);
}

TEST_F(RequestRuleTest, SecondUpstreamWithOnlyRealQueriesIsNoEntry) {
  port_ = 123;
  servers_ = "192.0.2.0/27";
  for (const Path& path : {kFromVictim, Path{"c-edge2", "b-c", "b-edge2"}}) {
    Flow& queries = add_queries(path);
    queries.spec.payload_sizes.clear();
    queries.spec.headers.payload_size = 48;
  }
  start_limited_attack();
  expect_request_links_throughout({"c-edge"}, 30s);
  EXPECT_EQ(get_links(get_reflection().entries()), Names{"c-edge"});
}

// One rule for the hosts' replies and one for their requests would fit.
TEST_F(RequestRuleTest, KnownIssueRefusedRequestRuleIsPlacedAtAFullMember) {
  max_rules_ = 4;
  start_alliance();
  const std::vector<Flow*> floods = attack_hosts(5, {"b-edge2", "b-edge"}, 500, 2s);
  run_for(40s);
  double request_pps = 0;
  for (const Flow* forged : floods) request_pps += measure_delivered_pps(*forged, 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(request_pps, 100), "request_pps");
}

TEST_F(RequestRuleTest, ClientBetweenTwoPollsGetsARuleAtOnce) {
  port_ = 123;
  Flow& queries = add_queries();
  queries.pps = 4;
  add_clients(kFromD, 100);
  start_alliance();
  queries.pps = 0;
  run_for(24s);
  add_forged_requests();
  alert_victim();
  run_for(2s);
  EXPECT_EQ(get_request_links(), Names{"c-edge"});
}

}  // namespace
}  // namespace bifrost
