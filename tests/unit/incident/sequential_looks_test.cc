// A first look has a part of the samples, and the rest follows only if a link needs it.
#include "incident/scheduling/sequential_looks.h"

#include "tests/support/counter_watcher.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

WeightedSamples make_syn_samples(uint32_t sample_count, uint32_t distinct_count) {
  WeightedSamples samples{.duration = 3s};
  for (uint32_t index = 0; index < sample_count; ++index) {
    PacketSpec spec;
    spec.tcp_sequence = index % distinct_count;
    samples.add_sample({build_digest_input(spec), TimePoint(1ms * index)}, {.weight = 2});
  }
  return samples;
}

TEST(SplitLooksTest, LooksAreDisjointAndEachRepresentsAllPackets) {
  WeightedSamples first_look = make_syn_samples(4000, 4000);
  const WeightedSamples second_look = split_looks(first_look, {}).value();
  EXPECT_EQ(first_look.samples.size(), kFirstLookSampleCount);
  EXPECT_EQ(first_look.select_new_inputs(second_look.samples).size(), 4000 - kFirstLookSampleCount);
  for (const WeightedSamples& look : {first_look, second_look}) {
    double weight = 0;
    for (const SampleDetail& detail : look.details) weight += detail.weight;
    EXPECT_NEAR(weight, 8000, 1e-6);
    EXPECT_EQ(look.duration, 3s);
    EXPECT_GT(look.get_newest_time() - look.get_oldest_time(), 3980ms);
  }
}

TEST(SplitLooksTest, SmallBatchOrCopiesStayWhole) {
  for (WeightedSamples samples : {make_syn_samples(2000, 2000), make_syn_samples(4000, 1000)}) {
    EXPECT_FALSE(split_looks(samples, {}));
    EXPECT_EQ(samples.look, Look::kWhole);
  }
}

TEST(SplitLooksTest, HandshakesThatLocateTheClientsStayWhole) {
  const auto is_split = [](size_t complete_count, const TrafficGroup& group) {
    WeightedSamples samples = make_syn_samples(4000, 4000);
    for (SampleDetail& detail : std::span(samples.details).first(complete_count))
      detail.handshake = Handshake::kComplete;
    return split_looks(samples, {&group, 1}).has_value();
  };
  EXPECT_FALSE(is_split(500, {.uses_handshakes = true}));
  EXPECT_FALSE(is_split(500, {.uses_handshakes = true, .is_outside_flood = true}));
  EXPECT_FALSE(is_split(100, {.is_signature = true, .uses_handshakes = true}));
  EXPECT_TRUE(is_split(500, {.is_signature = true, .uses_handshakes = true}));
}

class SequentialLooksTest : public IncidentTest {
 protected:
  // The floods end before the alert, so no later round has their packets.
  void alert_after_floods(const Path& small_path, double small_pps, Duration pause = 0s) {
    Flow& large_flood = add_flow(kFromC, 10'000 - small_pps);
    Flow& small_flood = add_flow(small_path, small_pps);
    large_flood.spec.headers.tcp_window = small_flood.spec.headers.tcp_window = 512;
    run_for(3s);
    large_flood.pps = small_flood.pps = 0;
    run_for(pause);
    id_ = submit_alert(make_alert()).value().incident.id;
  }

  const CounterWatcher second_looks_{"incident_second_looks_total"};
};

TEST_F(SequentialLooksTest, LargeEntriesAndClientsNeedOnlyTheFirstLook) {
  traffic_.are_answers_visible = true;
  add_clients(kFromB, 1500);
  start_alliance();
  alert_after_floods(kFromD, 500);
  run_for(80ms);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
  EXPECT_EQ(get_view().findings.used_sample_count(), kFirstLookSampleCount);
  run_for(3s);
  EXPECT_EQ(second_looks_.get_increase(), 0);
}

TEST_F(SequentialLooksTest, RuleWithoutItsSignatureGetsTheSecondLook) {
  traffic_.are_answers_visible = true;
  data_plane_traits_['c'] = {};
  add_clients(kFromB, 1500);
  start_alliance();
  alert_after_floods(kFromD, 500);
  run_for(80ms);
  EXPECT_EQ(second_looks_.get_increase(), 1);
}

TEST_F(SequentialLooksTest, SecondLookNamesAnUnprobedEntryWithOnePercent) {
  unprobed_ends_ = {"b-edge@b"};
  add_flow(kFromD2, 50);
  start_alliance();
  alert_after_floods(kFromB, 100);
  run_for(200ms);
  EXPECT_EQ(get_named_links(), (Names{"a-b", "c-edge"}));
  EXPECT_EQ(second_looks_.get_increase(), 1);
}

TEST_F(SequentialLooksTest, SecondLookOfTheHistoryNamesAnEntryWithOnePercent) {
  add_flow(kFromD2, 50);
  start_alliance();
  alert_after_floods(kFromD, 100, 9s);
  run_for(3s);
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
  EXPECT_EQ(second_looks_.get_increase(), 1);
}

}  // namespace
}  // namespace bifrost
