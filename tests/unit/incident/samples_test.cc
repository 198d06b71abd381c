// Sources of samples: the victim's link, inbound links, uploads and sFlow.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using testing::IsEmpty;

const std::set<std::string> kVictimEnds = {"a-victim@a", "a-edge@a", "a-edge2@a", "a-b@a", "a-d@a"};

TEST_F(IncidentTest, SamplesInboundLinksIfVictimLinkIsUnprobed) {
  unprobed_ends_ = {"a-victim@a"};
  add_flow(kFromD, 300);
  start_alliance();
  add_flow(kFromC, 3000);
  add_flow({"a-edge", "a-victim"}, 3000);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"a-edge", "c-edge"}, 70s);
}

TEST_F(IncidentTest, SamplesInboundLinksIfVictimProbeIsDown) {
  add_flow(kFromD, 300);
  start_alliance();
  kill_probe("a-victim@a");
  add_flow(kFromC, 3000);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"c-edge"}, 10s);
}

TEST_F(IncidentTest, EntryHistoryReplacesThatOfRestartedVictimProbe) {
  add_flow(kFromD, 300);
  start_alliance();
  add_flow(kFromC, 3000);
  run_for(2s);
  kill_probe("a-victim@a");
  start_probe("a-victim@a");
  open_incident();
  run_for(1s);
  expect_limits_throughout({"c-edge"}, 20s);
}

TEST_F(IncidentTest, UploadsAtStandbyServeVictimWithoutProbes) {
  unprobed_ends_ = kVictimEnds;
  add_flow(kFromD, 300);
  start_alliance();
  add_flow(kFromC, 3000);
  open_incident();
  for (int upload = 0; upload < 100; ++upload) {
    ASSERT_TRUE(get_service(1).add_samples(id_, capture_delivered(200ms)));
    if (upload == 2) {
      EXPECT_EQ(get_limited_links(), Names{"c-edge"});
    }
  }
  expect_limits_throughout({"c-edge"}, 70s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, FalseAlertOfVictimWithoutProbesLimitsNothing) {
  unprobed_ends_ = kVictimEnds;
  add_flow(kFromD, 300);
  start_alliance();
  open_incident();
  for (int upload = 0; upload < 20; ++upload) get_service().add_flow_samples(capture_delivered(1s));
  EXPECT_THAT(get_named_links(), IsEmpty());
  add_flow(kFromC, 3000);
  for (int upload = 0; upload < 10; ++upload) get_service().add_flow_samples(capture_delivered(1s));
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, FlowSamplesFromBeforeAlertAreUsed) {
  unprobed_ends_ = kVictimEnds;
  start_alliance();
  add_flow(kFromC, 3000);
  SampleSet samples = capture_delivered(2s);
  samples.samples = select_evenly(samples.samples, 40);
  get_service().add_flow_samples(samples);
  open_incident();
  run_for(500ms);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, LateUploadNamesEntriesOfEndedFlood) {
  add_flow(kFromD, 200);
  start_alliance();
  Flow& flood = add_flow(kFromC, 3000);
  const SampleSet samples = capture_delivered(5s);
  flood.pps = 0;
  run_for(45s);
  open_incident();
  EXPECT_EQ(get_service().add_samples(id_, samples).value(), samples.samples.size());
  run_for(3s);
  ASSERT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_NEAR(get_view().findings.ingress(0).share(), 3000.0 / 3200, 0.03);
  run_for(19s);  // 70 s after the flood.
  EXPECT_THAT(get_limited_links(), IsEmpty());
  EXPECT_EQ(get_service().add_samples(id_, samples).value(), 0);
}

TEST_F(IncidentTest, RepeatedSamplePlacesNoLimit) {
  unprobed_ends_ = kVictimEnds;
  start_alliance();
  add_flow(kFromC, 3000);
  open_incident();
  const SampleSet samples{std::vector(10'000, capture_delivered(100ms).samples.at(0)), 4s, 4s};
  for (int upload = 0; upload < 20; ++upload) {
    ASSERT_TRUE(get_service().add_samples(id_, samples));
    expect_limits_throughout({}, 1s);
  }
  EXPECT_THAT(get_named_links(), IsEmpty());
  EXPECT_GT(get_view().findings.used_sample_count(), 0);
  EXPECT_GT(get_view().findings.unused_sample_count(), 100'000);
}

TEST_F(IncidentTest, LateUploadNamesEntryForVictimWithoutProbes) {
  unprobed_ends_ = kVictimEnds;
  add_flow(kFromD, 200);
  start_alliance();
  Flow& flood = add_flow(kFromC, 3000);
  const SampleSet samples = capture_delivered(1s);
  flood.pps = 0;
  run_for(20s);
  open_incident();
  ASSERT_TRUE(get_service().add_samples(id_, samples));
  run_for(3s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, SamplesFromBeforeFloodDoNotDecideVector) {
  add_flow(kFromD, 1000).spec.vector = wire::VECTOR_TCP_ACK;
  start_alliance();
  add_flow(kFromC, 3000);
  run_for(800ms);
  ASSERT_TRUE(submit_alert({.filter = {make_alert().filter.destination}, .infers_vector = true}));
  run_for(2s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, UploadFromBeforeFloodDoesNotDecideVector) {
  add_flow(kFromD, 200).spec.vector = wire::VECTOR_TCP_ACK;
  start_alliance();
  open_incident({.filter = {make_alert().filter.destination}, .infers_vector = true});
  ASSERT_TRUE(get_service().add_samples(id_, capture_delivered(1s)));
  run_for(2s);
  add_flow(kFromC, 3000);
  run_for(2s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, InfersVectorBeforeReply) {
  add_flow(kFromC, 500).spec.vector = wire::VECTOR_TCP_ACK;
  start_alliance();
  add_flow(kFromC, 3000).spec.vector = wire::VECTOR_DNS_RESPONSE;
  const Alert alert{.filter = {make_alert().filter.destination}, .infers_vector = true};
  open_incident(alert);
  EXPECT_EQ(get_view().filter.vector, wire::VECTOR_DNS_RESPONSE);
  run_for(90s);
  ASSERT_EQ(get_rules().size(), 1);
  EXPECT_EQ(get_rules()[0].match.filter.vector, wire::VECTOR_DNS_RESPONSE);
  EXPECT_EQ(submit_alert(alert, 1).value().incident.id, id_);
}

}  // namespace
}  // namespace bifrost
