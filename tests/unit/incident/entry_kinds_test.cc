// A link's kind while observations come and go, and outbound links that may carry only transit.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

TEST_F(IncidentTest, ReentryKeepsItsKindWhileFirstEntryIsUnobserved) {
  policies_['c'].defaults.mode = wire::POLICY_MODE_DRY_RUN;
  start_alliance();
  add_flow(kFromCViaD, 3000);
  open_incident();
  run_for(5s);
  kill_managers('c');
  expect_limits_throughout({"d-edge"}, 30s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, ReentryWithLegitimateTrafficIsReleasedWhenFirstEntryAnswers) {
  add_flow(kFromD, 600);
  start_alliance();
  kill_managers('c');
  add_flow(kFromCViaD, 3000);
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_named_links(), Names{"d-edge"});
  start_managers('c');
  run_for(25s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, ReentryIsRecognizedBehindLimitThatPolicyRaised) {
  min_rate_ = {100};
  add_flow(kFromD, 40);
  start_alliance();
  kill_managers('c');
  add_flow(kFromCViaD, 600);
  open_incident();
  run_for(10s);
  start_managers('c');
  run_for(25s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, ReentryWithOwnFloodStaysAnIngress) {
  start_alliance();
  add_flow(kFromCViaD, 3000);
  add_flow(kFromD, 1000);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"c-edge", "d-edge"}, 30s);
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(IncidentTest, ReentryWithSmallOwnFloodStaysAnIngress) {
  start_alliance();
  add_flow(kFromCViaD, 6000);
  add_flow(kFromD, 300);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"c-edge", "d-edge"}, 15s);
}

TEST_F(IncidentTest, FindsUnprobedEntryOfIdenticalPacketsBesideTransitOfOthers) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  add_flow(kFromC, 2000).has_identical_packets = true;
  Flow& flow = add_flow(kFromB, 2000);
  flow.has_identical_packets = true;
  ++flow.spec.tcp_sequence;
  open_incident();
  run_for(8s);
  EXPECT_EQ(get_limited_links(), (Names{"a-b", "c-edge"}));
}

TEST_F(IncidentTest, LimitsUnprobedEntryOfFloodThatReturnsToItsMember) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  add_flow({"b-edge", "b-edge2", "c-edge", "b-c", "a-b", "a-victim"}, 3000);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"b-edge2"}, 10s);
}

TEST_F(IncidentTest, LimitsUnprobedEntryOfFloodThatReturnsAndLeavesUnobserved) {
  unprobed_ends_ = {"b-edge@b", "a-b@b"};
  start_alliance();
  add_flow({"b-edge", "b-edge2", "c-edge", "b-c", "a-b", "a-victim"}, 3000);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"b-edge2"}, 10s);
}

TEST_F(IncidentTest, FormerBoundaryIsNoReentryOfItsTransit) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  kill_probe("b-edge2@b");
  add_flow(kFromC, 3000);
  Flow& own_flood = add_flow(kFromB, 2000);
  open_incident();
  run_for(2s);
  start_probe("b-edge2@b");
  run_for(15s);
  own_flood.pps = 0;
  expect_limits_throughout({"a-b", "c-edge"}, 20s);
  EXPECT_EQ(get_named_links(), (Names{"a-b", "c-edge"}));
}

TEST_F(IncidentTest, TransitGetsNoUnprobedReentryLimited) {
  unprobed_ends_ = {"b-edge@b"};
  policies_['c'].defaults.mode = wire::POLICY_MODE_DRY_RUN;
  start_alliance();
  add_flow({"d-edge", "d-edge2", "b-edge", "a-b", "a-victim"}, 3000);
  add_flow(kFromC, 1000);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"d-edge"}, 20s);
}

TEST_F(IncidentTest, RuleIsWidenedIfMatchingSamplesKeepArriving) {
  start_alliance();
  add_flow(kFromC, 3000).has_ip_options = true;
  add_flow(kFromD, 3000);
  open_incident();
  run_for(15s);
  ASSERT_EQ(get_rules().size(), 2);
  for (const Rule& rule : get_rules()) {
    EXPECT_EQ(rule.match.filter.upper_layer_length.has_value(), rule.match.link.value == "d-edge");
  }
}

TEST_F(IncidentTest, UploadsNameUnprobedEntryThatOwnProbesMiss) {
  unprobed_ends_ = {"a-victim@a", "a-b@a", "b-edge@b"};
  add_flow(kFromD, 100);
  start_alliance();
  add_flow(kFromB, 2000);
  add_flow(kFromC, 2000);
  open_incident();
  for (int upload = 0; upload < 16; ++upload) {
    ASSERT_TRUE(get_service().add_samples(id_, capture_delivered(500ms)));
  }
  EXPECT_EQ(get_limited_links(), (Names{"a-b", "c-edge"}));
}

TEST_F(IncidentTest, UploadsWithoutTheTransitNameNoOutboundLink) {
  unprobed_ends_ = {"b-edge@b"};
  policies_['c'].defaults.mode = wire::POLICY_MODE_DRY_RUN;
  add_flow(kFromB, 200).spec.destination_port = 443;
  start_alliance();
  add_flow(kFromC, 3000);
  open_incident();
  TrafficFilter legitimate_filter = make_alert().filter;
  legitimate_filter.destination_port = 443;
  for (int upload = 0; upload < 40; ++upload) {
    SampleSet samples = capture_delivered(500ms);
    std::erase_if(samples.samples,
                  [&](const Sample& sample) { return !legitimate_filter.matches(sample.input); });
    ASSERT_TRUE(get_service().add_samples(id_, samples));
  }
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

}  // namespace
}  // namespace bifrost
