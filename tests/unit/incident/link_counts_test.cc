#include "incident/sampling/link_counts.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

class LinkCountsTest : public testing::Test {
 protected:
  // Returns the count after an answer at `time` with this probe rate and drop counter.
  double record_answer(Duration time, double probe_pps, uint64_t dropped_count) {
    return record_rates(time, probe_pps, dropped_count).value().offered_pps;
  }

  std::optional<LinkCount> record_rates(Duration time, double probe_pps, uint64_t dropped_count) {
    wire::QueryAnswer answer;
    wire::LinkResult& link = *answer.add_links();
    link.set_link(link_.id.value);
    wire::RateReport& rates = *link.add_results()->mutable_rates();
    rates.set_offered_pps(probe_pps);
    rates.set_peak_pps(probe_pps);
    rates.set_counted_ms(60'000);
    rates.set_missing_probe_count(missing_probe_count_);
    if (ceiling_pps_) rates.set_ceiling_pps(*ceiling_pps_);
    RoundOutcome outcome{.query_time = TimePoint(time),
                         .filters = std::make_shared<std::vector<TrafficFilter>>(1, filter_),
                         .result = std::make_shared<RoundResult>(Asn{1}, WeightedSamples())};
    outcome.result->add_answer(link_.asn, answer);
    wire::LeaseStatus& lease = *outcome.reports[link_.asn].add_leases();
    lease.mutable_limit()->set_link(link_.id.value);
    *lease.mutable_limit()->mutable_filter() = to_wire(filter_);
    lease.mutable_limit()->set_rate_pps(rule_rate_pps_);
    lease.set_dropped_packet_count(dropped_count);
    counts_.record_outcome(outcome);
    return counts_.find_count(link_, filter_, outcome.query_time);
  }

  // Returns the count after an answer without links, to a query for one sample of `sample_time`.
  double record_empty_answer(Duration time, Duration sample_time) {
    WeightedSamples samples;
    samples.add_sample({.time = TimePoint(sample_time)});
    RoundOutcome outcome{.query_time = TimePoint(time),
                         .filters = std::make_shared<std::vector<TrafficFilter>>(1, filter_),
                         .result = std::make_shared<RoundResult>(Asn{1}, std::move(samples))};
    outcome.result->add_answer(link_.asn, {});
    outcome.reports.try_emplace(link_.asn);
    counts_.record_outcome(outcome);
    return counts_.find_count(link_, filter_, outcome.query_time).value().offered_pps;
  }

  const DirectedLink link_{Asn{2}, LinkId{"edge"}, wire::DIRECTION_IN};
  const TrafficFilter filter_{*parse_prefix("198.18.0.1"), wire::VECTOR_TCP_SYN};
  LinkCounts counts_;
  uint32_t missing_probe_count_ = 0;
  std::optional<double> ceiling_pps_;
  double rule_rate_pps_ = 0;
};

TEST_F(LinkCountsTest, LagWithAMissingProbeShowsAFloodButNotItsEnd) {
  missing_probe_count_ = 1;
  rule_rate_pps_ = 500;
  ceiling_pps_ = 100;
  EXPECT_EQ(record_answer(0s, 3000, 0), 3000);
  EXPECT_FALSE(record_rates(1s, 0, 0));
  EXPECT_FALSE(record_rates(2s, 400, 0));
  ceiling_pps_ = 1000;
  EXPECT_FALSE(record_rates(3s, 900, 0));
  EXPECT_EQ(counts_.find_ceiling(link_, filter_), 1000);
  missing_probe_count_ = 0;
  EXPECT_EQ(record_answer(4s, 0, 0), 0);
}

TEST_F(LinkCountsTest, AddsDropsThatTheProbeDoesNotSee) {
  EXPECT_EQ(record_answer(0s, 100, 0), 100);
  EXPECT_EQ(record_answer(10s, 100, 29'000), 3000);
}

TEST_F(LinkCountsTest, HiddenDropsHaveThePacketSizeOfTheirRule) {
  const TrafficFilter all_vectors{filter_.destination};
  wire::QueryAnswer answer;
  wire::LinkResult& link = *answer.add_links();
  link.set_link(link_.id.value);
  wire::DirectionResult& result = *link.add_results();
  const auto set_rates = [](wire::RateReport& rates, double pps, double bps) {
    rates.set_offered_pps(pps);
    rates.set_offered_bps(bps);
    rates.set_peak_pps(pps);
    rates.set_counted_ms(60'000);
  };
  set_rates(*result.mutable_rates(), 220, 200 * 5000 + 20 * 320);
  set_rates(*result.add_further_rates(), 20, 20 * 320);
  RoundOutcome outcome{
      .filters = std::make_shared<std::vector<TrafficFilter>>(std::vector{all_vectors, filter_}),
      .result = std::make_shared<RoundResult>(Asn{1}, WeightedSamples())};
  outcome.result->add_answer(link_.asn, answer);
  wire::LeaseStatus& lease = *outcome.reports[link_.asn].add_leases();
  lease.mutable_limit()->set_link(link_.id.value);
  *lease.mutable_limit()->mutable_filter() = to_wire(filter_);
  lease.mutable_limit()->set_rate_pps(20);
  lease.mutable_hidden_drops()->set_rate_pps(2980);
  counts_.record_outcome(outcome);
  const LinkCount count = counts_.find_count(link_, all_vectors, outcome.query_time).value();
  EXPECT_EQ(count.offered_pps, 3200);
  EXPECT_NEAR(count.offered_pps * count.bits_per_packet, 200 * 5000 + 3000 * 320, 1);
}

TEST_F(LinkCountsTest, IgnoresLateReadingsOfDropsThatTheProbeCounts) {
  record_answer(0s, 3000, 0);
  EXPECT_EQ(record_answer(10s, 3000, 45'000), 3000);
  for (const Duration time : {20s, 30s, 40s, 50s}) record_answer(time, 3000, 45'000);
  EXPECT_EQ(record_answer(60s, 3000, 195'000), 3000);
}

TEST_F(LinkCountsTest, DatesDropsBeforeTheFirstReportOfTheirFinalTotal) {
  record_answer(0s, 0, 0);
  record_answer(9'900ms, 0, 6000);
  EXPECT_EQ(record_answer(20s, 0, 6000), 300);
  EXPECT_EQ(counts_.find_count(link_, filter_, TimePoint(20s)).value().time, TimePoint(0s));
}

TEST_F(LinkCountsTest, OmittedLinkIsIdleOnlyUpToTheQueriedSamples) {
  record_answer(100s, 3000, 0);
  EXPECT_EQ(record_empty_answer(101s, 95s), 3000);
  EXPECT_EQ(record_empty_answer(112s, 111s), 0);
}

}  // namespace
}  // namespace bifrost
