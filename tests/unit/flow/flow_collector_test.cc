#include "flow/flow_collector.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "common/recent_warnings.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/flow_export.h"
#include "tests/support/memory_file_system.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/test_roster.h"

namespace bifrost {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

constexpr Duration kExportInterval = 50ms;

class FlowCollectorTest : public testing::Test {
 protected:
  struct Stream {
    uint32_t ifindex = 1;
    double pps = 0;
    uint8_t protocol = kProtocolTcp;
    uint16_t source_port = 0;  // 0: random.
  };

  void start_collector() {
    FlowConfig config;
    config.exporters[*parse_address(sender_.host)] = {
        {{1, LinkId{"a"}}, {2, LinkId{"b"}}, {3, LinkId{"b"}}}, {8}, configured_rate_};
    collector_.emplace(
        loop_, roster_,
        FlowCollectorOptions{Asn{64512},
                             config,
                             {},
                             file_system_,
                             [this](const wire::FloodAlert& alert) { alerts_.push_back(alert); },
                             [this](const SampleSet& set) { other_count_ += set.samples.size(); }});
  }
  void SetUp() override { start_collector(); }

  PacketSpec make_packet(const Stream& stream) {
    PacketSpec packet{.destination = filter_.destination.address,
                      .protocol = stream.protocol,
                      .source_port = stream.source_port > 0 ? stream.source_port
                                                            : uint16_t(1024 + random_() % 60000),
                      .tcp_sequence = uint32_t(random_())};
    store_big_u32(packet.source.bytes.data(), random_());
    return packet;
  }
  void send(const std::string& datagram) {
    collector_->add_datagram(sender_, to_byte_span(datagram));
  }
  void export_sflow(const std::vector<Stream>& streams, Duration duration, uint32_t rate = 2000) {
    for (Duration time{}; time < duration; time += kExportInterval) {
      loop_.run_for(kExportInterval);
      for (const Stream& stream : streams) {
        std::vector<PacketSpec> packets(
            std::poisson_distribution(stream.pps * to_seconds(kExportInterval) / rate)(random_));
        for (PacketSpec& packet : packets) packet = make_packet(stream);
        send(encode_sflow(packets, stream.ifindex, rate, sequence_number_++));
      }
    }
  }
  void send_flow(const PacketSpec& packet, uint32_t packet_count, Duration duration) {
    send(encode_netflow(encode_set(0, encode_flow_template()) +
                            encode_set(256, encode_flow(packet, packet_count, 1, duration)),
                        0, sequence_number_++));
  }
  wire::FlowLinkResult query_link(const std::string& link, bool is_local = true) {
    return collector_
        ->query_links({.filters = {filter_},
                       .reference_time = loop_.now(),
                       .links = {LinkId{link}},
                       .leased_links = {LinkId{link}},
                       .includes_headers = true,
                       .is_local = is_local})
        .at(0);
  }
  double get_pps(const std::string& link) { return query_link(link).rates().at(0).offered_pps(); }

  SimulatedLoop loop_;
  RosterHolder roster_{make_test_roster({make_test_member(Asn{64512}, {"198.18.0.0/24"})})};
  std::shared_ptr<FileSystem> file_system_ = std::make_shared<MemoryFileSystem>();
  Endpoint sender_{"192.0.2.1", 5000};
  TrafficFilter filter_{*parse_prefix("198.18.0.1")};
  uint32_t configured_rate_ = 0;
  uint32_t sequence_number_ = 0;
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<wire::FloodAlert> alerts_;
  size_t other_count_ = 0;
  std::optional<FlowCollector> collector_;
};

TEST_F(FlowCollectorTest, CorrectsEachLinksRatesAndAddsTheInterfacesOfALag) {
  export_sflow({{1, 1e6}, {2, 2e4}, {3, 2e4}}, 12s);
  EXPECT_NEAR(get_pps("a"), 1e6, 1.5e5);
  EXPECT_NEAR(get_pps("b"), 4e4, 1.2e4);
  EXPECT_NEAR(query_link("a").rates(0).offered_bps(), get_pps("a") * 40 * 8, 1);
  EXPECT_EQ(query_link("a", false).headers().ages_ms_size(), kMaxHeaderCountPerLink);
}

TEST_F(FlowCollectorTest, FollowsTheStartAndTheEndOfAFloodWithinASecond) {
  export_sflow({{1, 500}}, 20s);
  export_sflow({{1, 1e5}}, 1s);
  EXPECT_NEAR(get_pps("a"), 1e5, 4e4);
  export_sflow({{1, 1e5}}, 10s);
  export_sflow({{1, 500}}, 1s);
  // A single sample of the clients stands for 2,000 packets, but must not renew a limit.
  for (int second = 1; second < 70; ++second) {
    const wire::RateReport rates = query_link("a").rates(0);
    EXPECT_EQ(rates.offered_pps(), 0) << second;
    if (second < 50) {
      EXPECT_NEAR(rates.peak_pps(), 1e5, 3e4) << second;
      EXPECT_GE(rates.peak_age_ms(), 1000 * second);
    }
    export_sflow({{1, 500}}, 1s);
  }
  EXPECT_EQ(query_link("a").rates(0).peak_pps(), 0);
}

TEST_F(FlowCollectorTest, AveragesOverAnExportersDelays) {
  export_sflow({{1, 1e6}}, 5s);
  for (int index = 0; index < 5; ++index) {
    // Each cycle delays 400 ms of samples into the next second.
    for (const double pps : {0.6e6, 1.4e6, 1e6}) {
      export_sflow({{1, pps}}, 1s);
      EXPECT_NEAR(get_pps("a"), 1e6, 2.5e5);
    }
  }
  EXPECT_LT(query_link("a").rates(0).peak_pps(), 1.25e6);
}

TEST_F(FlowCollectorTest, KeepsRatesUnbiasedWhenItThinsItsSamples) {
  export_sflow({{1, 9e6}, {2, 1e6}}, 2s, 100);
  EXPECT_NEAR(get_pps("a"), 9e6, 9e5);
  EXPECT_NEAR(get_pps("b"), 1e6, 3e5);
}

TEST_F(FlowCollectorTest, ReportsNoRateWhileTheExporterIsSilent) {
  export_sflow({{1, 1e6}}, 2s);
  loop_.run_for(11s);
  EXPECT_TRUE(query_link("a").rates().empty());
  EXPECT_EQ(collector_->count_samples(LinkId{"a"}, filter_, false).error().code,
            ErrorCode::kUnavailable);
  EXPECT_THAT(list_recent_warnings(), Contains(HasSubstr("192.0.2.1 has sent nothing usable")));
  export_sflow({{1, 1e6}}, 1s);
  EXPECT_NEAR(get_pps("a"), 1e6, 1.5e5);
  EXPECT_THAT(list_recent_warnings(), Not(Contains(HasSubstr("has sent nothing usable"))));
}

TEST_F(FlowCollectorTest, SpreadsAFlowOverItsDurationAndDisclosesNoSyntheticHeader) {
  configured_rate_ = 1000;
  start_collector();
  for (int second = 0; second < 30; ++second) {
    // Each of the 15 flows has 1,000 sampled packets a second, and is exported every 15 s.
    send_flow(make_packet({}), 15'000, 15s);
    loop_.run_for(1s);
  }
  filter_.pattern.tcp_window = 1234;  // A flow record lacks it.
  EXPECT_NEAR(get_pps("a"), 1.5e7, 1e6);
  EXPECT_TRUE(query_link("a").is_synthetic());
  EXPECT_GT(query_link("a").headers().ages_ms_size(), 100);
  EXPECT_EQ(query_link("a", false).headers().ages_ms_size(), 0);
  EXPECT_EQ(collector_->count_samples(LinkId{"a"}, filter_, false), 0);
}

class FlowRecordFieldsTest : public FlowCollectorTest {
 protected:
  void SetUp() override {
    configured_rate_ = 1;
    start_collector();
  }

  void export_flows(std::vector<PacketSpec> packets) {
    for (int second = 0; second < 10; ++second) {
      for (int index = 0; index < 20; ++index) {
        const PacketSpec addresses = make_packet({});
        for (PacketSpec& packet : packets) {
          packet.source = addresses.source;
          packet.destination = addresses.destination;
          send_flow(packet, 10, 1s);
        }
      }
      loop_.run_for(1s);
    }
  }

  // Returns the part of the samples that a rule with `filter` would match.
  double measure_matched_fraction(TrafficFilter filter) {
    filter.destination = filter_.destination;
    const wire::SampleBatch batch = query_link("a").headers();
    const SampleBatchView view = SampleBatchView::create(batch).value();
    double count = 0;
    for (int index = 0; index < batch.ages_ms_size(); ++index)
      count += filter.matches(view.get_input(index)) ? 1 : 0;
    return count / batch.ages_ms_size();
  }
};

TEST_F(FlowRecordFieldsTest, LengthOfAPaddedFrameIsUnknown) {
  export_flows({{.payload_size = 6}});
  EXPECT_GT(measure_matched_fraction({.upper_layer_length = 20}), 0.25);
  EXPECT_EQ(measure_matched_fraction({.pattern = {.upper_layer_lengths = FieldRange{20, 24}}}), 1);
  filter_.upper_layer_length = 20;  // A probe's signature.
  EXPECT_NEAR(get_pps("a"), 200, 40);
  filter_.upper_layer_length = 40;
  EXPECT_EQ(get_pps("a"), 0);
}

TEST_F(FlowRecordFieldsTest, KnownIssueCountedLinkLayerHeaderChangesTheLength) {
  constexpr int kEthernetHeaderSize = 14;
  export_flows({{.protocol = kProtocolUdp, .payload_size = 440 + kEthernetHeaderSize}});
  const double fraction = measure_matched_fraction({.upper_layer_length = 448});
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(fraction, 0), "fraction");
}

TEST_F(FlowRecordFieldsTest, ZeroPortsAloneAreFragmentsOrPortZero) {
  export_flows({{.protocol = kProtocolUdp, .source_port = 0, .destination_port = 0}});
  EXPECT_GT(measure_matched_fraction({.vector = wire::VECTOR_UDP, .source_port = 0}), 0.25);
  EXPECT_GT(measure_matched_fraction({.vector = wire::VECTOR_FRAGMENT}), 0.25);
}

TEST_F(FlowRecordFieldsTest, ZeroPortsAfterAFirstFragmentAreFragments) {
  export_flows({{.protocol = kProtocolUdp, .source_port = 53, .payload_size = 1472},
                {.protocol = kProtocolUdp, .source_port = 0, .destination_port = 0}});
  EXPECT_EQ(measure_matched_fraction({.vector = wire::VECTOR_UDP, .source_port = 0}), 0);
  EXPECT_NEAR(measure_matched_fraction({.vector = wire::VECTOR_FRAGMENT}), 0.5, 0.1);
}

TEST_F(FlowRecordFieldsTest, RecordWithTcpFlagsIsNoLaterFragment) {
  export_flows({{.source_port = 0, .destination_port = 0}});
  EXPECT_EQ(measure_matched_fraction({.vector = wire::VECTOR_TCP_SYN}), 1);
}

TEST_F(FlowRecordFieldsTest, PortsThatTheTemplateLacksAreUnknown) {
  for (int index = 0; index < 200; ++index) {
    const PacketSpec packet = make_packet({});
    const std::string record = std::string(to_string_view(packet.source.get_bytes())) +
                               std::string(to_string_view(packet.destination.get_bytes())) +
                               encode_integer(kProtocolUdp, 1) + encode_integers({1, 100, 1}, 4);
    send(encode_netflow(
        encode_set(0, encode_integers({256, 6, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 10, 4}, 2)) +
            encode_set(256, record),
        0, sequence_number_++));
    loop_.run_for(50ms);
  }
  EXPECT_EQ(measure_matched_fraction({.vector = wire::VECTOR_UDP}), 1);
  EXPECT_EQ(measure_matched_fraction({.vector = wire::VECTOR_FRAGMENT}), 0);
  EXPECT_LT(measure_matched_fraction({.vector = wire::VECTOR_UDP, .source_port = 0}), 0.1);
}

TEST_F(FlowCollectorTest, KeepsTheSamplesOfItsLinksWhenOneIsAdded) {
  export_sflow({{2, 1e6}}, 2s);
  FlowConfig config;
  config.exporters[*parse_address(sender_.host)].links = {{2, LinkId{"b"}}, {4, LinkId{"aa"}}};
  collector_->set_config(config);
  EXPECT_NEAR(get_pps("b"), 1e6, 1.5e5);
  EXPECT_FALSE(collector_->is_receiving(LinkId{"a"}));
  export_sflow({{4, 2e6}}, 1s);
  EXPECT_NEAR(get_pps("aa"), 2e6, 3e5);
}

TEST_F(FlowCollectorTest, ExporterWithoutInputInterfacesIsSilent) {
  const CounterWatcher records("sflow_samples_total", {{"outcome", "no_interface"}});
  for (const uint32_t ifindex : {0, 0x3fffffff})
    send(encode_sflow(std::array{make_packet({})}, ifindex, 1));
  EXPECT_EQ(records.get_increase(), 2);
  EXPECT_FALSE(collector_->is_receiving(LinkId{"a"}));
}

TEST_F(FlowCollectorTest, GuessesNoSamplingRate) {
  const CounterWatcher records("flow_records_total", {{"outcome", "no_sampling_rate"}});
  send_flow(make_packet({}), 1000, 1s);
  loop_.run_for(1s);
  EXPECT_EQ(records.get_increase(), 1);
  EXPECT_TRUE(query_link("a").rates().empty());
}

TEST_F(FlowCollectorTest, CountsAndReportsWhatItCannotUse) {
  const CounterWatcher malformed("flow_datagrams_total", {{"outcome", "malformed"}});
  const CounterWatcher unknown("flow_datagrams_total", {{"outcome", "unknown_exporter"}});
  const CounterWatcher unmapped("sflow_samples_total", {{"outcome", "unmapped_interface"}});
  const CounterWatcher gaps("flow_sequence_gaps_total");
  const std::vector packets{make_packet({})};
  send(encode_sflow(packets, 8, 1, 100));
  send(encode_sflow(packets, 9, 1, 103));
  send(encode_sflow(packets, 1, 1, 0));  // The exporter has restarted.
  send(encode_sflow(packets, 1, 1).substr(0, 50));
  collector_->add_datagram({"192.0.2.9", 1}, to_byte_span(encode_sflow(packets, 1, 1)));
  loop_.run_for(1s);
  for (const CounterWatcher* counter : {&malformed, &unknown, &unmapped, &gaps})
    EXPECT_EQ(counter->get_increase(), 1);
  EXPECT_EQ(other_count_, 2);
  for (const char* text : {"ifIndex 9;", "192.0.2.9:1: its address is not the exporter of a link",
                           "are lost", "192.0.2.1:5000: sFlow field"}) {
    EXPECT_THAT(list_recent_warnings(), Contains(HasSubstr(text)));
  }
}

TEST_F(FlowCollectorTest, DetectsAFloodThatNoSingleLinkBringsAboveTheThreshold) {
  export_sflow({{1, 2000}}, 20s, 1000);
  export_sflow({{1, 7e4, kProtocolUdp, 123}, {2, 7e4, kProtocolUdp, 123}}, 2s, 1000);
  ASSERT_EQ(alerts_.size(), 1);
  EXPECT_EQ(from_wire(alerts_[0].filter()), (TrafficFilter{filter_.destination, wire::VECTOR_UDP}));
  EXPECT_NEAR(alerts_[0].observed_pps(), 1.4e5, 6e4);
}

TEST_F(FlowCollectorTest, DetectsAFloodOfTwelveTimesARateWithFewSamples) {
  export_sflow({{1, 2e4}}, 15s);  // 10 samples a second.
  export_sflow({{1, 2.4e5}}, 5s);
  EXPECT_FALSE(alerts_.empty());
}

TEST_F(FlowCollectorTest, DetectsNothingWhenHeavyTrafficMovesToAnotherLink) {
  export_sflow({{1, 3e5}}, 30s);
  export_sflow({{2, 3e5}}, 30s);
  EXPECT_TRUE(alerts_.empty());
}

TEST_F(FlowCollectorTest, LearnsOnlyOnceEveryExporterHasItsTemplate) {
  FlowConfig config;
  config.exporters[*parse_address("192.0.2.1")] = {{{1, LinkId{"a"}}}};
  config.exporters[*parse_address("192.0.2.2")] = {{{1, LinkId{"b"}}}, {}, 1000};
  collector_->set_config(config);
  for (uint32_t step = 0; step < 400; ++step) {
    export_sflow({{1, 2e4}}, 100ms, 1000);
    std::string records;
    for (int index = 0; index < 30; ++index) records += encode_flow(make_packet({}), 1, 1);
    const std::string template_set = step == 200 ? encode_set(0, encode_flow_template()) : "";
    collector_->add_datagram(
        {"192.0.2.2", 1},
        to_byte_span(encode_netflow(template_set + encode_set(256, records), 0, step)));
  }
  EXPECT_TRUE(alerts_.empty());
  export_sflow({{1, 3e6}}, 4s, 1000);
  EXPECT_FALSE(alerts_.empty());
}

TEST_F(FlowCollectorTest, BacklogOfAPauseIsNoNormalPeak) {
  FlowStore store(1);
  FlowMonitor monitor(loop_, store, {.is_enabled = false}, nullptr);
  monitor.set_own_prefixes({*parse_prefix("198.18.0.0/24")});
  const auto run_slices = [&](int slice_count, int sample_count) {
    for (int slice = 0; slice < slice_count; ++slice) {
      loop_.run_for(FlowStore::kSliceDuration);
      for (int index = 0; index < sample_count; ++index)
        store.add_header({build_digest_input(make_packet({}))}, 0, 1000, loop_.now());
      monitor.close_slice(true);
    }
  };
  const auto get_ceiling = [&] {
    return monitor.find_ceilings(filter_.destination).value()[wire::VECTOR_TCP_SYN];
  };
  run_slices(100, 25);
  const double ceiling_pps = get_ceiling();
  loop_.run_for(5s);
  monitor.close_slice(true);
  run_slices(1, 525);
  run_slices(100, 25);
  EXPECT_LT(get_ceiling(), 1.3 * ceiling_pps);
}

TEST_F(FlowCollectorTest, DetectsARunningFloodAfterARestart) {
  export_sflow({{1, 2000}}, 20s);
  start_collector();
  export_sflow({{1, 1e6}}, 4s);
  ASSERT_FALSE(alerts_.empty());
  EXPECT_EQ(alerts_[0].filter().vector(), wire::VECTOR_TCP_SYN);
}

}  // namespace
}  // namespace bifrost
