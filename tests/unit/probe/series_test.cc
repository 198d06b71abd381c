#include "evidence/rate_series.h"
#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

class SeriesTest : public ProbeTest {
 protected:
  // Returns -1 for an unknown rate.
  double measure_pps(const TrafficFilter& filter, Duration start_age, Duration end_age) {
    const TimePoint now = loop_.now();
    const auto rate =
        RateSeries(watch_rates(filter), now).measure_mean_rate({now - start_age, now - end_age});
    return rate ? rate->pps : -1;
  }
};

TEST_F(SeriesTest, FirstReportCoversEvidenceWindow) {
  Flow& flow = add_flow({make_spec(kVictim), 1000});
  loop_.run_for(12s);
  flow.pps = 3000;
  loop_.run_for(2s);
  EXPECT_NEAR(measure_pps(make_filter(kVictim), 10s, 2500ms), 1000, 10);
  EXPECT_NEAR(measure_pps(make_filter(kVictim), 1500ms, 500ms), 3000, 30);
  EXPECT_LT(watch_rates(make_filter(kVictim)).series().ByteSizeLong(), 110);
}

TEST_F(SeriesTest, FilterWithPortHasOnlyExactCounts) {
  PacketSpec spec = make_spec(kVictim, wire::VECTOR_UDP);
  add_flow({spec, 30'000});
  spec.source_port = 123;
  add_flow({spec, 1000});
  TrafficFilter filter = make_filter(kVictim, wire::VECTOR_UDP);
  filter.source_port = 123;
  loop_.run_for(3s);
  watch_rates(filter);
  loop_.run_for(1s);
  EXPECT_EQ(measure_pps(filter, 3s, 2s), -1);
  loop_.run_for(15s);
  EXPECT_NEAR(measure_pps(filter, 10s, 9s), 1000, 5);
  EXPECT_NEAR(measure_pps(filter, 2s, 1s), 1000, 5);
}

TEST_F(SeriesTest, StallHasNoRate) {
  add_flow({make_spec(kVictim), 1000});
  loop_.run_for(3s);
  is_input_stalled_ = true;
  loop_.run_for(4s);
  is_input_stalled_ = false;
  loop_.run_for(2s);
  EXPECT_EQ(measure_pps(make_filter(kVictim), 2250ms, 1500ms), -1);
  EXPECT_NEAR(measure_pps(make_filter(kVictim), 1500ms, 500ms), 1000, 10);
}

TEST_F(SeriesTest, MatchingBucketDatesItsSamples) {
  const std::vector<Sample> samples = record_packets(syn_flow_, 10);
  loop_.run_for(3s);
  const wire::DirectionResult result = look_up(samples, kOut, make_filter(kVictim));
  ASSERT_EQ(result.matches_size(), 1);
  EXPECT_NEAR(result.matches(0).start_age_ms(), 3600, 600);
  EXPECT_NEAR(result.matches(0).end_age_ms(), 2400, 600);
}

}  // namespace
}  // namespace bifrost
