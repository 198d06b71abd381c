// When the driver sends the samples of each source, and which of them it tallies together.
#include <gtest/gtest-spi.h>

#include "tests/support/counter_watcher.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class SampleStreamTest : public IncidentTest {
 protected:
  // Afterwards the victim samples only what arrives from member d, whose flood is limited.
  void limit_flood_and_lose_probes() {
    add_flow(kFromD2, 100);
    start_alliance();
    add_flow(kFromD, 2000);
    open_incident();
    run_for(5s);
    ASSERT_EQ(get_limited_links(), Names{"d-edge"});
    kill_probe("a-victim@a");
    kill_probe("a-b@a");
  }

  // Only the profile from before the flood shows that the flood on c-edge has a signature.
  void wipe_victim_probe_while_entry_is_down() {
    add_flow(kFromC, 500);
    add_flow(kFromD, 500);
    start_alliance();
    kill_managers('c');
    add_flow(kFromC, 300).spec.headers.tcp_window = 512;
    open_incident();
    run_for(1s);
    kill_probe("a-victim@a");
    run_for(4s);
    start_probe("a-victim@a");
  }

  void upload_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      ASSERT_TRUE(get_service().add_samples(id_, capture_delivered(100ms)));
    }
  }

  void disable_link_samples() {
    for (const char member : {'a', 'b', 'c', 'd'}) policies_[member].defaults.share_samples = false;
  }

  // Runs until the driver has asked its probes for samples.
  void run_until_own_round() {
    const auto has_sampled = std::make_shared<bool>();
    network_.set_interceptor([has_sampled](const NodeId&, const NodeId&, wire::Envelope& message) {
      *has_sampled |= message.sample_request().max_count() > 0;
      return true;
    });
    while (!*has_sampled) run_for(10ms);
  }
};

TEST_F(SampleStreamTest, UploadsAreUrgentWhileTrafficBypassesVictimProbes) {
  disable_link_samples();
  limit_flood_and_lose_probes();
  run_for(10s);
  run_until_own_round();
  upload_for(300ms);
  add_flow(kFromC, 2000);
  upload_for(4s);  // The next steady round is later.
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(SampleStreamTest, UnsampledFloodIsLimitedSoonAfterVictimProbeReturns) {
  offline_member_count_ = 96;  // Steady rounds are 10 s apart.
  disable_link_samples();
  limit_flood_and_lose_probes();
  add_flow(kFromC, 2000);
  run_for(40s);
  run_until_own_round();
  run_for(2s);
  ASSERT_EQ(get_limited_links(), Names{"d-edge"});
  start_probe("a-victim@a");
  run_for(5s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(SampleStreamTest, InboundProbesStandInForStalledVictimMirror) {
  add_flow(kFromD, 100);
  start_alliance();
  open_incident();
  run_for(2s);
  traffic_.set_mirror("a-victim@a", nullptr);
  add_flow(kFromC, 2000);
  run_for(8s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(SampleStreamTest, FindsSmallEntryThatBypassesOutboundProbes) {
  unprobed_ends_ = {"a-edge@a"};
  add_flow(kFromD, 1000);
  start_alliance();
  add_flow({"c-edge", "b-c", "a-b", "a-edge"}, 100);
  open_incident();
  run_for(8s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(SampleStreamTest, FindsBypassingEntryAlthoughInboundProbesMissMoreTraffic) {
  has_second_victim_link_ = true;
  unprobed_ends_ = {"a-victim2@a", "a-d@a"};
  add_flow(kFromD, 1000);
  start_alliance();
  add_flow({"c-edge", "b-c", "a-b", "a-victim2"}, 100);
  open_incident();
  run_for(8s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(SampleStreamTest, BacklogOfResumedProbeDoesNotOutweighLaterSamples) {
  unprobed_ends_ = {"c-edge@c"};
  add_flow({"c-edge2", "b-c", "a-b", "a-victim"}, 500);
  start_alliance();
  add_flow(kFromC, 2000);
  bool has_backlog = true;
  network_.set_interceptor([&](const NodeId&, const NodeId&, wire::Envelope& message) {
    if (!message.sample_response().samples().ages_ms().empty() &&
        std::exchange(has_backlog, false)) {
      message.mutable_sample_response()->mutable_samples()->set_window_before_ms(70'000);
      message.mutable_sample_response()->set_offered_count(140'000);
    }
    return true;
  });
  open_incident();
  run_for(2s);
  EXPECT_EQ(get_named_links(), Names{"b-c"});
}

TEST_F(SampleStreamTest, UploadsSupplyVectorWhileMeasurementIsPending) {
  start_alliance();
  add_flow(kFromC, 2000);
  network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope& message) {
    return !message.has_sample_request();
  });
  run_for(2s);
  get_service().add_flow_samples(capture_delivered(1s));
  const Alert alert{.filter = {make_alert().filter.destination}, .infers_vector = true};
  EXPECT_EQ(submit_alert(alert).value().incident.filter.vector, wire::VECTOR_TCP_SYN);
}

TEST_F(SampleStreamTest, LimitedFirstEntryIsNotSampled) {
  const CounterWatcher requests("incident_link_sample_requests_total");
  limit_flood_and_lose_probes();
  expect_limits_throughout({"d-edge"}, 20s);
  EXPECT_EQ(requests.get_increase(), 0);
}

TEST_F(SampleStreamTest, LinkSampleRequestsBackOffSlowly) {
  policies_['b'].defaults.allow_fallback = true;
  start_alliance();
  kill_managers('c');
  add_flow(kFromC, 2000);
  const CounterWatcher requests("incident_link_sample_requests_total");
  open_incident();
  for (int step = 0; step < 1000 && requests.get_increase() == 0; ++step) run_for(10ms);
  run_for(4s);
  EXPECT_GE(requests.get_increase(), 10);
}

TEST_F(SampleStreamTest, RecoveryRestartsBackoffWhileFloodArrives) {
  start_alliance();
  kill_managers('c');
  kill_managers('d');
  add_flow(kFromC, 2000);
  open_incident();
  run_for(30s);
  run_until_own_round();
  run_for(500ms);
  start_managers('d');
  const CounterWatcher rounds("incident_rounds_total");
  run_for(3s);
  EXPECT_GE(rounds.get_increase(), 4);
}

TEST_F(SampleStreamTest, MemberThatAnswersOnlyStatusQueriesCausesFewRounds) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  network_.set_interceptor([](const NodeId&, const NodeId& receiver, wire::Envelope& message) {
    wire::Request request;
    request.ParseFromString(message.delegation().request().payload());
    return receiver.asn != get_asn('d') || request.priority() != wire::PRIORITY_LATER_ROUND;
  });
  run_for(20s);
  const CounterWatcher rounds("incident_rounds_total");
  run_for(60s);
  EXPECT_LE(rounds.get_increase(), 15);  // 12 are steady rounds.
}

TEST_F(SampleStreamTest, WipedVictimProbeDoesNotReplaceProfile) {
  wipe_victim_probe_while_entry_is_down();
  run_for(15s);
  start_managers('c');
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

// The driver has no probe left, so the standby takes over.
TEST_F(SampleStreamTest, TakeoverKeepsProfileOfWipedProbe) {
  unprobed_ends_ = {"a-b@a", "a-d@a", "a-edge@a", "a-edge2@a"};
  wipe_victim_probe_while_entry_is_down();
  run_for(15s);
  start_managers('c');
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(SampleStreamTest, ShortPulseOfUnprobedEntryBesideTransitIsNamed) {
  unprobed_ends_ = {"b-edge@b"};
  add_flow(kFromD, 100);
  start_alliance();
  const std::array flows{&add_flow(kFromB, 5000), &add_flow(kFromC, 5000)};
  for (Flow* flow : flows) flow->spec.headers.tcp_window = 512;
  run_for(80ms);
  for (Flow* flow : flows) flow->pps = 0;
  run_for(1s);
  id_ = submit_alert(make_alert()).value().incident.id;
  run_for(5s);
  EXPECT_EQ(get_named_links(), (Names{"a-b", "c-edge"}));
  const IncidentView view = get_view();
  ASSERT_EQ(view.findings.ingress_size(), 2);
  EXPECT_NEAR(view.findings.ingress(0).share(), view.findings.ingress(1).share(), 0.15);
}

TEST_F(SampleStreamTest, BacklogOfEndedFloodDoesNotRestartHoldTime) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 2000);
  flood.spec.headers.tcp_window = 512;
  std::optional<wire::SampleResponse> backlog;
  bool is_backlog_due = false;
  network_.set_interceptor([&](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    if (sender.name != "a-victim" || !message.has_sample_response()) return true;
    wire::SampleResponse& response = *message.mutable_sample_response();
    if (!backlog && !response.samples().ages_ms().empty()) backlog = response;
    if (is_backlog_due) {
      backlog->set_request_id(response.request_id());
      *backlog->mutable_reference() = response.reference();
      backlog->mutable_samples()->set_window_before_ms(50'000);
      response = *backlog;
    }
    return true;
  });
  open_incident();
  run_for(1s);
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  flood.pps = 0;
  run_for(30s);
  is_backlog_due = true;
  run_for(6s);
  is_backlog_due = false;
  run_for(39s);
  EXPECT_EQ(get_limited_links(), Names{});
}

}  // namespace
}  // namespace bifrost
