// First entries whose packets a limit drops before the victim can sample them.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class HiddenEntryTest : public IncidentTest {
 protected:
  // The victim is multihomed, so other members share samples only of limited links.
  HiddenEntryTest() { prefixes_of_d_ = {"198.18.0.0/24"}; }

  // Each limit passes only its link's ceiling.
  void open_strict_incident() {
    Alert alert = make_alert();
    alert.tolerated_rate = PacketRate{0};
    open_incident(alert);
  }

  void place_fallback() {
    policies_['b'].defaults.allow_fallback = true;
    start_alliance();
    kill_managers('c');
    add_flow(kFromC, 1000);
    open_strict_incident();
    run_for(90s);  // The probes no longer hold the samples from before the limit.
    ASSERT_EQ(get_limited_links(), Names{"b-c"});
  }

  // Afterwards, only link samples can show an entry.
  void place_fallback_without_victim_probes() {
    place_fallback();
    for (const char* end : {"a-victim@a", "a-edge@a", "a-edge2@a", "a-b@a", "a-d@a"}) {
      kill_probe(end);
    }
    run_for(10s);
  }

  void run_until_round_ends() {
    const uint64_t round_count = get_view().findings.round_count();
    while (get_view().findings.round_count() == round_count) run_for(10ms);
    run_for(200ms);
  }
};

TEST_F(HiddenEntryTest, FallbackMovesToEntryThatBecomesReachable) {
  place_fallback();
  start_managers('c');
  run_for(7s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(HiddenEntryTest, StatusQueryDetectsRecoveredManager) {
  place_fallback();
  run_until_round_ends();
  start_managers('c');
  run_for(3500ms);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(HiddenEntryTest, StatusQueryDetectsRecoveredProbe) {
  place_fallback();
  kill_probe("c-edge@c");
  start_managers('c');
  run_for(30s);
  run_until_round_ends();
  const uint64_t round_count = get_view().findings.round_count();
  run_for(20s);
  // The victim's samples and the link's each get one round in 4 s.
  EXPECT_LE(get_view().findings.round_count(), round_count + 10);
  run_until_round_ends();
  start_probe("c-edge@c");
  run_for(3500ms);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(HiddenEntryTest, UnansweredLinkSampleRequestDoesNotDelayUploads) {
  place_fallback();
  size_t request_count = 0;
  network_.set_interceptor([&](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    const bool is_dropped = sender.asn == get_asn('b') && message.has_sample_request();
    request_count += is_dropped ? 1 : 0;
    return !is_dropped;
  });
  const SampleSet samples = capture_delivered(5s);
  start_managers('c');
  for (int step = 0; step < 1000 && request_count == 0; ++step) run_for(10ms);
  ASSERT_EQ(request_count, 1);
  const uint64_t round_count = get_view().findings.round_count();
  ASSERT_TRUE(get_service().add_samples(id_, samples));
  run_for(200ms);
  EXPECT_GT(get_view().findings.round_count(), round_count);
}

TEST_F(HiddenEntryTest, EntryIsFoundWhileVictimTakesNoSamples) {
  place_fallback_without_victim_probes();
  start_managers('c');
  run_for(7s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(HiddenEntryTest, NewDriverFindsHiddenEntryInItsFirstRounds) {
  place_fallback();
  start_managers('c');
  run_for(100ms);
  kill_manager('a', 0);
  run_for(4s);
  EXPECT_EQ(get_named_links(1), Names{"c-edge"});
}

TEST_F(HiddenEntryTest, FallbackStaysIfItsMemberSharesNoSamples) {
  policies_['b'].defaults.share_samples = false;
  place_fallback_without_victim_probes();
  start_managers('c');
  expect_limits_throughout({"b-c"}, 20s);
}

TEST_F(HiddenEntryTest, FallbackWithoutProbePassesEnoughToConfirmEntry) {
  place_fallback();
  kill_probe("b-c@b");
  start_managers('c');
  run_for(10s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(HiddenEntryTest, SamplesWithLargeTimeErrorAreNotUsed) {
  place_fallback_without_victim_probes();
  edit_answers('b', [](wire::QueryAnswer& answer, size_t /*sample_count*/) {
    if (answer.has_link_samples()) answer.mutable_link_samples()->set_window_before_ms(9000);
  });
  start_managers('c');
  expect_limits_throughout({"b-c"}, 20s);
}

TEST_F(HiddenEntryTest, OwnInboundLinkIsSampledIfVictimSamplesOnlyDetour) {
  unprobed_ends_ = {"a-edge@a", "a-victim@a", "a-d@a"};
  start_alliance();
  add_flow({"a-edge", "a-edge2", "d-edge", "a-d", "a-victim"}, 2000);
  add_flow(kFromC, 1000);
  open_incident();
  run_for(8s);
  EXPECT_THAT(get_limited_links(), testing::Contains("c-edge"));
}

TEST_F(HiddenEntryTest, FallbackPassesEnoughToConfirmEntryIfItsMemberSharesNoSamples) {
  policies_['b'].defaults.share_samples = false;
  place_fallback();
  start_managers('c');
  run_for(7s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(HiddenEntryTest, SoleProtectorSamplesHiddenLinkItself) {
  prefixes_of_d_.clear();
  place_fallback_without_victim_probes();
  start_managers('c');
  run_for(7s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(HiddenEntryTest, SoleProtectorGetsNoSamplesFromMemberThatSharesNone) {
  prefixes_of_d_.clear();
  policies_['b'].defaults.share_samples = false;
  place_fallback_without_victim_probes();
  start_managers('c');
  expect_limits_throughout({"b-c"}, 20s);
}

TEST_F(HiddenEntryTest, LimitOfReentryMovesToFirstEntry) {
  start_alliance();
  kill_managers('c');
  add_flow(kFromCViaD, 1000);
  open_strict_incident();
  run_for(90s);
  ASSERT_EQ(get_limited_links(), Names{"d-edge"});
  start_managers('c');
  run_for(7s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
  run_for(70s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(HiddenEntryTest, LinkSamplesOfLegitimateTrafficPlaceNoLimit) {
  add_flow(kFromD, 200).spec.destination_port = 443;
  place_fallback_without_victim_probes();
  SampleSet legitimate_samples;
  size_t edit_count = 0;
  edit_answers('b', [&](wire::QueryAnswer& answer, size_t /*sample_count*/) {
    if (!answer.has_link_samples()) return;
    *answer.mutable_link_samples() = legitimate_samples.encode_batch(loop_.now());
    ++edit_count;
  });
  start_managers('c');
  for (int step = 0; step < 40; ++step) {
    legitimate_samples = capture_delivered(500ms);
    std::erase_if(legitimate_samples.samples,
                  [](const Sample& sample) { return sample.input.get_destination_port() != 443; });
    ASSERT_EQ(get_limited_links(), Names{"b-c"});
  }
  EXPECT_GT(edit_count, 0);
}

// The samples also hold what the fallback passes of the flood, which has the same headers.
TEST_F(HiddenEntryTest, LinkSamplesOfDeliveredTrafficLimitNoInnocentLink) {
  add_flow(kFromD, 200);
  place_fallback_without_victim_probes();
  SampleSet delivered_samples;
  size_t edit_count = 0;
  edit_answers('b', [&](wire::QueryAnswer& answer, size_t /*sample_count*/) {
    if (!answer.has_link_samples()) return;
    *answer.mutable_link_samples() = delivered_samples.encode_batch(loop_.now());
    ++edit_count;
  });
  start_managers('c');
  for (int step = 0; step < 40; ++step) {
    delivered_samples = capture_delivered(500ms);
    ASSERT_THAT(get_limited_links(), testing::AnyOf(Names{"b-c"}, Names{"b-c", "c-edge"}));
  }
  EXPECT_GT(edit_count, 0);
}

}  // namespace
}  // namespace bifrost
