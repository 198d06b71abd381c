#include "common/protocol_limits.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

using RatesTest = ProbeTest;

TEST_F(RatesTest, FirstReportResolvesAFloodOneSecondOld) {
  add_flow({make_spec(kVictim), 40});
  add_flow({make_spec("198.18.0.2"), 45'000});
  add_flow({make_spec("198.18.1.0"), 500, kOut, 60'000});
  loop_.run_for(12'100ms);
  add_flow({make_spec(kVictim), 3000});
  loop_.run_for(1s);
  const wire::RateReport report = watch_rates(make_filter(kVictim));
  EXPECT_FALSE(report.is_exact());
  EXPECT_NEAR(report.offered_pps(), 3040, 400);
  EXPECT_NEAR(report.mean_ttl(), 60, 0.01);
}

TEST_F(RatesTest, SwitchesToTheExactCountWithoutADip) {
  add_flow({make_spec("2001:db8::1"), 30'000});
  loop_.run_for(3s);
  wire::RateReport report;
  for (int i = 0; i < 100; ++i) {
    report = watch_rates(make_filter("2001:db8::/48"));
    EXPECT_NEAR(report.offered_pps(), 30'000, report.is_exact() ? 10 : 1500);
    loop_.run_for(25ms);
  }
  EXPECT_TRUE(report.is_exact());
}

TEST_F(RatesTest, ReportsTheBitsOfIpPackets) {
  for (const auto& [destination, size] : {std::pair("198.18.0.1", 1028), {"2001:db8::1", 1048}}) {
    PacketSpec spec = make_spec(destination, wire::VECTOR_UDP);
    spec.payload_size = 1000;
    add_flow({spec, 30'000});
    loop_.run_for(3s);
    for (const bool is_exact : {false, true}) {
      const wire::RateReport report = watch_rates(make_filter(destination, wire::VECTOR_UDP));
      EXPECT_EQ(report.is_exact(), is_exact);
      EXPECT_NEAR(report.offered_bps() / report.offered_pps(), 8 * size, 0.1);
      loop_.run_for(2s);
    }
  }
}

TEST_F(RatesTest, EstimatesAFilterWithAPort) {
  PacketSpec spec = make_spec(kVictim, wire::VECTOR_UDP);
  add_flow({spec, 1000});
  loop_.run_for(12s);
  spec.source_port = 123;
  add_flow({spec, 30'000});
  loop_.run_for(1s);
  TrafficFilter filter = make_filter(kVictim, wire::VECTOR_UDP);
  filter.source_port = 123;
  const wire::RateReport report = watch_rates(filter);
  EXPECT_NEAR(report.offered_pps(), 30'000, 12'000);
}

TEST_F(RatesTest, PeakOfAPortExcludesTheVectorsOtherPorts) {
  PacketSpec spec = make_spec(kVictim, wire::VECTOR_UDP);
  for (const auto& [port, pps] : {std::pair(443, 3600), {123, 300}}) {
    spec.source_port = port;
    add_flow({spec, double(pps)});
  }
  loop_.run_for(60s);
  TrafficFilter filter = make_filter(kVictim, wire::VECTOR_UDP);
  filter.source_port = 123;
  const wire::RateReport report = watch_rates(filter);
  EXPECT_LE(report.peak_pps(), 330);
  EXPECT_NEAR(report.offered_pps(), 300, 150);
  filter.source_port = 443;
  EXPECT_NEAR(watch_rates(filter).peak_pps(), 3300, 400);
}

TEST_F(RatesTest, ReportsThePeakOfAFloodThatEnded) {
  Flow& flow = add_flow({make_spec(kVictim), 2000});
  loop_.run_for(5s);
  flow.pps = 0;
  loop_.run_for(40s);
  const wire::RateReport report = watch_rates(make_filter(kVictim));
  EXPECT_EQ(report.offered_pps(), 0);
  EXPECT_NEAR(report.peak_pps(), 2000, 20);
}

TEST_F(RatesTest, PeakHasItsAgeAndExpiresAfterAMinute) {
  loop_.run_for(60s);
  Flow& flow = add_flow({make_spec(kVictim), 2000});
  loop_.run_for(1s);
  drain_flows();
  flow.pps = 10;
  loop_.run_for(30s);
  const wire::RateReport report = watch_rates(make_filter(kVictim));
  EXPECT_NEAR(report.peak_age_ms(), 30'000, 1000);
  EXPECT_EQ(report.counted_ms(), 60'000);
  loop_.run_for(32s);
  EXPECT_NEAR(watch_rates(make_filter(kVictim)).peak_pps(), 10, 2);
}

TEST_F(RatesTest, PeakIncludesAFloodYoungerThanASecond) {
  loop_.run_for(10s);
  add_flow({make_spec(kVictim), 5000});
  loop_.run_for(200ms);
  EXPECT_NEAR(watch_rates(make_filter(kVictim)).peak_pps(), 1000, 50);
}

TEST_F(RatesTest, BacklogOfAStallDoesNotInflateThePeak) {
  add_flow({make_spec(kVictim), 1000});
  watch_rates(make_filter(kVictim));
  loop_.run_for(60s);
  is_input_stalled_ = true;
  loop_.run_for(4s);
  is_input_stalled_ = false;
  loop_.run_for(3s);
  for (const auto* destination : {"198.18.0.1", "198.18.0.0/24"}) {
    const wire::RateReport report = watch_rates(make_filter(destination));
    EXPECT_NEAR(report.peak_pps(), 1000, 100);
    EXPECT_NEAR(report.counted_ms(), 56'000, 1200);
  }
}

TEST_F(RatesTest, BacklogOfAFloodDoesNotInflateItsPeak) {
  Flow& flood = add_flow({make_spec(kVictim), 0});
  loop_.run_for(10s);
  watch_rates(make_filter(kVictim));
  flood.pps = 1500;
  loop_.run_for(3s);
  drain_flows();
  flood.pps = 0;
  loop_.run_for(9s);
  record_packets(flood, 13'500);
  flood.pps = 1500;
  loop_.run_for(3s);
  EXPECT_LT(watch_rates(make_filter(kVictim)).peak_pps(), 3000);
}

TEST_F(RatesTest, BurstAfterASilenceIsABacklogOnlyUpToTheCeiling) {
  for (const bool is_watched : {false, true}) {
    for (const size_t burst_count : {900, 30'000}) {
      Flow& flow = add_flow({make_spec(kVictim), 100});
      rate_disk_->files.clear();
      start_probe();
      loop_.run_for(10s);
      if (is_watched) watch_rates(make_filter(kVictim));
      drain_flows();
      flow.pps = 0;
      loop_.run_for(9s);
      record_packets(flow, burst_count);
      flow.pps = 100;
      loop_.run_for(6s);
      const wire::RateReport report = watch_rates(make_filter(kVictim));
      flow.pps = 0;
      if (burst_count == 900) {
        EXPECT_LT(report.peak_pps(), 150);
      } else {
        EXPECT_GT(report.peak_pps(), 25'000);
      }
    }
  }
}

TEST_F(RatesTest, SamplingErrorDoesNotLiftThePeakOfAQuietHostAboveItsCeiling) {
  add_flow({make_spec(kVictim), 5});
  start_probe();
  loop_.run_for(70s);
  add_flow({make_spec("198.18.0.2"), 1'000'000});
  loop_.run_for(3s);
  const wire::RateReport report = watch_rates(make_filter(kVictim));
  EXPECT_LT(report.peak_pps(), 8);
  EXPECT_GT(report.ceiling_pps(), 20);
}

TEST_F(RatesTest, WatchAmongManyStartsWithTheNextSlice) {
  add_flow({make_spec(kVictim), 2000});
  loop_.run_for(5s);
  for (int host = 100; host < 140; ++host)
    watch_rates(make_filter(fmt::format("198.18.0.{}", host)));
  TrafficFilter filter = make_filter(kVictim);
  EXPECT_NEAR(watch_rates(filter).offered_pps(), 2000, 100);
  filter.pattern.ttls = {1, 255};
  watch_rates(filter);

  loop_.run_for(600ms);
  const wire::RateReport report = watch_rates(filter);
  EXPECT_NEAR(report.offered_pps(), 2000, 100);
  EXPECT_GT(report.counted_ms(), 0);
  EXPECT_LT(report.counted_ms(), 600);
}

TEST_F(RatesTest, AmongHundredsOfWatchesAFloodsStartsAtOnceAndASilentOneWithin2Seconds) {
  add_flow({make_spec(kVictim), 2000});
  for (int subnet = 0; subnet < 400; ++subnet)
    watch_rates(make_filter(fmt::format("198.18.{}.{}", 1 + subnet / 2, subnet % 2)));
  loop_.run_for(3s);
  watch_rates(make_filter(kVictim));
  loop_.run_for(1500ms);
  EXPECT_TRUE(watch_rates(make_filter(kVictim)).is_exact());

  const TrafficFilter late_filter = make_filter("198.18.0.2");
  watch_rates(late_filter);
  loop_.run_for(2s);
  add_flow({make_spec("198.18.0.2"), 100});
  loop_.run_for(1500ms);
  const wire::RateReport report = watch_rates(late_filter);
  EXPECT_TRUE(report.is_exact());
  EXPECT_NEAR(report.offered_pps(), 100, 5);
}

TEST_F(RatesTest, SubscriptionOfASilentWatchReportsNewTraffic) {
  int change_count = 0;
  network_.get_transport(manager_).set_handler(
      wire::Envelope::kCountChange, [&](const NodeId&, wire::Envelope&) { ++change_count; });
  wire::Envelope message = build_lookup({});
  *message.mutable_lookup_request()->mutable_watch()->mutable_filter() =
      to_wire(make_filter(kVictim));
  message.mutable_lookup_request()->set_subscription_id(1);
  send_message(message);
  loop_.run_for(8s);
  EXPECT_EQ(change_count, 0);
  add_flow({make_spec(kVictim), 1000});
  loop_.run_for(2s);
  EXPECT_EQ(change_count, 1);
}

TEST_F(RatesTest, CountsFurtherFiltersWithPatterns) {
  PacketSpec spec = make_spec(kVictim);
  add_flow({spec, 300});
  spec.tcp_window = 512;
  add_flow({spec, 2000});
  loop_.run_for(5s);
  const auto look_up_further_rates = [&] {
    wire::Envelope message = build_lookup({});
    wire::Watch& watch = *message.mutable_lookup_request()->mutable_watch();
    TrafficFilter filter = make_filter(kVictim);
    *watch.mutable_filter() = to_wire(make_filter("198.18.0.0/24", wire::VECTOR_ANY));
    *watch.add_further_filters() = to_wire(filter);
    filter.pattern.tcp_window = 512;
    *watch.add_further_filters() = to_wire(filter);
    filter.pattern.ttls = {61, 255};
    *watch.add_further_filters() = to_wire(filter);
    return call_probe(message, wire::Envelope::kLookupResponse)
        .lookup_response()
        .results(0)
        .further_rates();
  };
  auto rates = look_up_further_rates();
  ASSERT_EQ(rates.size(), 3);
  EXPECT_NEAR(rates[0].peak_pps(), 2300, 10);
  EXPECT_EQ(rates[1].counted_ms(), 0);
  loop_.run_for(3s);
  rates = look_up_further_rates();
  EXPECT_NEAR(rates[1].peak_pps(), 2000, 10);
  EXPECT_NEAR(rates[1].offered_pps(), 2000, 10);
  EXPECT_NEAR(rates[1].counted_ms(), 3000, 260);
  EXPECT_EQ(rates[1].ceiling_pps(), rates[0].ceiling_pps());
  EXPECT_EQ(rates[2].peak_pps(), 0);
}

TEST_F(RatesTest, RefusesAFurtherFilterOutsideTheWatch) {
  wire::Envelope message = build_lookup({});
  wire::Watch& watch = *message.mutable_lookup_request()->mutable_watch();
  *watch.mutable_filter() = to_wire(make_filter(kVictim));
  *watch.add_further_filters() = to_wire(make_filter("198.18.0.0/24"));
  EXPECT_TRUE(call_probe(message, wire::Envelope::kLookupResponse).lookup_response().is_busy());
}

TEST_F(RatesTest, EstimatesAFloodSpreadOverMoreHostsThanTheTableHolds) {
  add_flow({make_spec("198.18.0.0"), 40'000, kOut, 1 << 16});
  loop_.run_for(2s);
  EXPECT_NEAR(watch_rates(make_filter("198.18.0.0/17")).offered_pps(), 20'000, 2000);
}

TEST_F(RatesTest, EstimatesRatesWhenTheWatchTableIsFull) {
  const CounterWatcher refused_watches("probe_refused_watches_total");
  add_flow({make_spec(kVictim), 100});
  TrafficFilter filter = make_filter("198.18.0.2");
  for (size_t port = 0; port < TrafficMonitor::kMaxWatchCount;) {
    wire::Envelope message = build_lookup({});
    wire::Watch& watch = *message.mutable_lookup_request()->mutable_watch();
    filter.destination_port = port++;
    *watch.mutable_filter() = to_wire(filter);
    while (watch.further_filters_size() < kMaxFurtherFilterCount &&
           port < TrafficMonitor::kMaxWatchCount) {
      filter.destination_port = port++;
      *watch.add_further_filters() = to_wire(filter);
    }
    call_probe(message, wire::Envelope::kLookupResponse);
  }
  EXPECT_EQ(refused_watches.get_increase(), 0);
  watch_rates(make_filter(kVictim));
  loop_.run_for(5s);
  const wire::RateReport report = watch_rates(make_filter(kVictim));
  EXPECT_FALSE(report.is_exact());
  EXPECT_NEAR(report.offered_pps(), 100, 5);
  EXPECT_GT(refused_watches.get_increase(), 0);
}

TEST_F(RatesTest, RequesterWithTooManyFiltersGetsBusyAndYieldsItsWatches) {
  add_flow({make_spec(kVictim), 100});
  TrafficFilter filter = make_filter("198.18.0.2");
  bool is_busy = false;
  for (uint16_t port = 0; port < 30'000 && !is_busy;) {
    wire::Envelope message = build_lookup({});
    message.mutable_lookup_request()->set_requester_asn(7);
    wire::Watch& watch = *message.mutable_lookup_request()->mutable_watch();
    *watch.mutable_filter() = to_wire(filter);
    while (watch.further_filters_size() < kMaxFurtherFilterCount) {
      filter.destination_port = port++;
      *watch.add_further_filters() = to_wire(filter);
    }
    is_busy = call_probe(message, wire::Envelope::kLookupResponse).lookup_response().is_busy();
  }
  EXPECT_TRUE(is_busy);
  watch_rates(make_filter(kVictim));
  loop_.run_for(5s);
  EXPECT_TRUE(watch_rates(make_filter(kVictim)).is_exact());
}

TEST_F(RatesTest, SteadyLagOfAnOverloadedInputDoesNotLowerItsRates) {
  input_lag_ = 400ms;
  add_flow({make_spec(kVictim), 10'000});
  watch_rates(make_filter(kVictim));
  run_overloaded(3s, 10'000, 2);
  EXPECT_NEAR(watch_rates(make_filter(kVictim)).offered_pps(), 20'000, 1000);
}

TEST_F(RatesTest, IncludesTheLostPacketsOfAnOverloadedInput) {
  add_flow({make_spec(kVictim), 15'000});
  add_flow({make_spec("198.18.0.2"), 5000});
  watch_rates(make_filter(kVictim));
  for (const double factor : {2, 10}) {
    for (int second = 0; second < 8; ++second) {
      run_overloaded(1s, 20'000, factor);
      const wire::RateReport report = watch_rates(make_filter(kVictim));
      if (second == 0 && factor == 10) continue;  // That second has both factors.
      EXPECT_NEAR(report.offered_pps(), 15'000 * factor, 1500 * factor);
      EXPECT_LT(report.peak_pps(), 16'000 * factor);
    }
    const wire::SampleResponse response =
        call_sampler(make_sample_request(make_filter(kVictim), 1s));
    EXPECT_NEAR(response.rates().lost_fraction(), 1 - 1 / factor, 0.02);
    EXPECT_NEAR(response.offered_count(), 15'000 * factor, 3000 * factor);
  }
  loop_.run_for(20s);
  const wire::RateReport report = watch_rates(make_filter(kVictim));
  EXPECT_NEAR(report.offered_pps(), 15'000, 100);
  EXPECT_EQ(report.lost_fraction(), 0);
}

}  // namespace
}  // namespace bifrost
