// The rates of a link under the templates, timers and faults of real exporters.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ctime>

#include "common/recent_warnings.h"
#include "flow/flow_collector.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/flow_export.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/test_roster.h"

namespace bifrost {
namespace {

enum ElementId : uint16_t {
  kOctetDeltaCount = 1,
  kPacketDeltaCount = 2,
  kProtocolIdentifier = 4,
  kTcpControlBits = 6,
  kSourcePort = 7,
  kSourceAddress = 8,
  kInputInterface = 10,
  kDestinationPort = 11,
  kDestinationAddress = 12,
  kSamplingInterval = 34,
  kSamplerId = 48,
  kFlowDirection = 61,
  kOctetTotalCount = 85,
  kPacketTotalCount = 86,
  kObservationDomainId = 149,
  kStartMilliseconds = 152,
  kEndMilliseconds = 153,
  kSamplingPacketInterval = 305,
  kSamplingPacketSpace = 306,
  kSamplingSize = 309,
  kSamplingPopulation = 310,
  kSamplingProbability = 311,
};

struct ElementValue {
  uint64_t value = 0;
  size_t size = 4;  // 0: the template lacks the element.
};
using Elements = std::map<uint16_t, ElementValue>;

class ExporterBehaviorTest : public testing::Test {
 protected:
  static constexpr uint32_t kConfiguredRate = 10;
  static constexpr uint64_t kEpochMs = 1'700'000'000'000;

  ExporterBehaviorTest() { start_collector(); }

  void start_collector() {
    FlowConfig config;
    config.exporters[*parse_address("192.0.2.1")] = {
        {{1, LinkId{"a"}}, {2, LinkId{"b"}}, {3, LinkId{"a"}}}, {}, kConfiguredRate};
    collector_.emplace(
        loop_, roster_,
        FlowCollectorOptions{
            Asn{64512}, config, {}, nullptr, [](const auto&) {}, [](const auto&) {}});
  }
  void send_datagram(const std::string& datagram) {
    collector_->add_datagram({"192.0.2.1", source_port_}, to_byte_span(datagram));
  }
  void send_records(const Elements& elements, bool is_options, size_t record_count = 1) {
    std::string fields;
    std::string record;
    for (const auto& [id, element] : elements) {
      if (element.size == 0) continue;
      fields += encode_integers({id, element.size}, 2);
      record += encode_integer(element.value, element.size);
    }
    const uint16_t id = is_options ? 257 : 256;
    const std::string header =
        encode_integers({id, fields.size() / 4}, 2) + (is_options ? encode_integer(1, 2) : "");
    std::string records;
    for (size_t index = 0; index < record_count; ++index) records += record;
    send_datagram(
        encode_ipfix(encode_set(is_options ? 3 : 2, header + fields) + encode_set(id, records), 0,
                     sequence_numbers_[source_port_]));
    sequence_numbers_[source_port_] += record_count;
  }
  void send_options(const Elements& elements) { send_records(elements, true); }
  // By default, the flow is one UDP packet from a new source on link a.
  void send_flow(Elements elements = {}, size_t record_count = 1) {
    elements.insert({{kSourceAddress, {++source_address_}},
                     {kDestinationAddress, {0xc6120001}},
                     {kProtocolIdentifier, {kProtocolUdp, 1}},
                     {kSourcePort, {123, 2}},
                     {kDestinationPort, {40000, 2}},
                     {kTcpControlBits, {0, 1}},
                     {kInputInterface, {1}},
                     {kPacketDeltaCount, {1}}});
    elements.try_emplace(kOctetDeltaCount, ElementValue{100 * elements[kPacketDeltaCount].value});
    send_records(elements, false, record_count);
  }
  std::string encode_headers(uint32_t ifindex, uint32_t sub_agent_id = 0) {
    const std::array packets{PacketSpec{.destination = filter_.destination.address}};
    return encode_sflow(packets, ifindex, kConfiguredRate, ++sflow_sequence_numbers_[sub_agent_id])
        .replace(12, 4, encode_integer(sub_agent_id, 4));
  }
  // Calls `send` 100 times a second.
  void run_export(Duration duration, const std::function<void()>& send) {
    for (Duration time{}; time < duration; time += 10ms) {
      loop_.run_for(10ms);
      send();
    }
  }
  // 1,000 flows of 10 sampled packets a second have an active timeout of 10 s. Returns 100,000 pps
  // with kConfiguredRate. `build_elements` gets the number of the flow's records so far.
  void export_long_flows(Duration duration,
                         const std::function<Elements(uint64_t, uint64_t)>& build_elements) {
    run_export(duration, [&] {
      const uint64_t index = long_record_count_++;
      Elements elements = build_elements(1 + index / 1000, kEpochMs + 10 * index);
      elements.insert({{kSourceAddress, {index % 1000}}, {kPacketDeltaCount, {100}}});
      send_flow(elements);
    });
  }
  std::optional<wire::RateReport> find_rates(const std::string& link = "a") {
    const wire::FlowLinkResult result = collector_
                                            ->query_links({.filters = {filter_},
                                                           .reference_time = loop_.now(),
                                                           .links = {LinkId{link}},
                                                           .leased_links = {LinkId{link}}})
                                            .at(0);
    return result.rates().empty() ? std::nullopt : std::optional(result.rates(0));
  }
  // Returns -1 for an unknown rate.
  double get_pps(const std::string& link = "a") {
    const std::optional<wire::RateReport> rates = find_rates(link);
    return rates ? rates->offered_pps() : -1;
  }
  double measure_sampling_rate(const Elements& flow = {}) {
    run_export(6s, [&] { send_flow(flow); });
    return get_pps() / 100;
  }

  SimulatedLoop loop_;
  RosterHolder roster_{make_test_roster({make_test_member(Asn{64512}, {"198.18.0.0/24"})})};
  TrafficFilter filter_{*parse_prefix("198.18.0.1")};
  uint16_t source_port_ = 5000;
  std::map<uint16_t, uint32_t> sequence_numbers_;
  std::map<uint32_t, uint32_t> sflow_sequence_numbers_;
  uint32_t source_address_ = 1 << 24;
  uint64_t long_record_count_ = 0;
  std::optional<FlowCollector> collector_;
};

TEST_F(ExporterBehaviorTest, ReadsEachFormOfASamplingRate) {
  const std::vector<Elements> forms = {
      {{kSamplingPacketInterval, {1}}, {kSamplingSize, {1}}, {kSamplingPopulation, {1000}}},
      {{kSamplingPacketInterval, {2}}, {kSamplingPacketSpace, {1998}}},
      {{kSamplingPacketInterval, {1000}}},
      {{307, {100}}, {308, {99'900}}},  // samplingTimeInterval and samplingTimeSpace.
      {{kSamplingProbability, {std::bit_cast<uint64_t>(0.001), 8}}},
      {{kSamplingProbability, {std::bit_cast<uint32_t>(0.001F), 4}}}};
  for (size_t index = 0; index < forms.size(); ++index) {
    start_collector();
    send_options(forms[index]);
    EXPECT_NEAR(measure_sampling_rate(), 1000, 100) << index;
  }
}

TEST_F(ExporterBehaviorTest, SamplerZeroHasItsOwnRate) {
  for (int repetition = 0; repetition < 2; ++repetition) {
    send_options({{kSamplerId, {0}}, {kSamplingInterval, {100}}});
    send_options({{kSamplerId, {1}}, {kSamplingInterval, {2000}}});
  }
  EXPECT_NEAR(measure_sampling_rate({{kSamplerId, {0}}}), 100, 10);
  // A record that names no sampler may be of either.
  EXPECT_NEAR(measure_sampling_rate(), kConfiguredRate, 1);
}

TEST_F(ExporterBehaviorTest, NewSamplerReplacesTheOnlyOtherOne) {
  for (const uint32_t sampler_id : {1, 2}) {
    send_options({{kSamplerId, {sampler_id}}, {kSamplingInterval, {1000 / sampler_id}}});
    EXPECT_NEAR(measure_sampling_rate(), 1000. / sampler_id, 50);
  }
}

TEST_F(ExporterBehaviorTest, PortWithoutDataRecordsDefinesTemplatesForTheOthers) {
  const CounterWatcher gaps("flow_sequence_gaps_total");
  uint32_t sequence_number = 0;
  run_export(6s, [&] {
    source_port_ = 5000;
    send_datagram(encode_ipfix(encode_set(2, encode_flow_template()), 0, sequence_number));
    source_port_ = 5001;
    const std::string record = encode_flow({.destination = filter_.destination.address}, 1, 1);
    send_datagram(encode_ipfix(encode_set(256, record), 0, sequence_number++));
  });
  EXPECT_NEAR(get_pps(), 1000, 100);
  EXPECT_EQ(gaps.get_increase(), 0);
}

TEST_F(ExporterBehaviorTest, EachSourcePortHasItsOwnRate) {
  const auto send_from_both = [&](const std::function<void(uint32_t)>& send) {
    for (const uint32_t ifindex : {1, 2}) {
      source_port_ = 5000 + ifindex;
      send(ifindex);
    }
  };
  send_from_both([&](uint32_t ifindex) { send_options({{kSamplingInterval, {100 * ifindex}}}); });
  run_export(6s, [&] {
    send_from_both([&](uint32_t ifindex) { send_flow({{kInputInterface, {ifindex}}}); });
  });
  EXPECT_NEAR(get_pps("a"), 1e4, 1e3);
  EXPECT_NEAR(get_pps("b"), 2e4, 2e3);
  source_port_ = 6000;  // The first process restarts without sampling options.
  EXPECT_NEAR(measure_sampling_rate(), kConfiguredRate, 1);
}

TEST_F(ExporterBehaviorTest, PortWithOnlyOptionsAnnouncesForTheOthers) {
  send_options({{kSamplingInterval, {500}}});
  ++source_port_;
  EXPECT_NEAR(measure_sampling_rate(), 500, 50);
}

TEST_F(ExporterBehaviorTest, RateExpiresAfterThreeOfItsIntervals) {
  for (const Duration interval : {20s, 600s}) {
    start_collector();
    for (int index = 0; index < 2; ++index) {
      send_options({{kSamplingInterval, {500}}});
      loop_.run_for(interval);
      EXPECT_NEAR(measure_sampling_rate(), 500, 50);
    }
    loop_.run_for(4 * interval);
    EXPECT_NEAR(measure_sampling_rate(), kConfiguredRate, 1);
  }
}

TEST_F(ExporterBehaviorTest, ReadsEachFormOfAFlowsTimes) {
  constexpr uint64_t kNtpTime = uint64_t{3'900'000'000} << 32;
  constexpr uint64_t kNtpEndTime = kNtpTime + (uint64_t{20} << 32);
  const std::vector<Elements> forms = {{{154, {kNtpTime, 8}}, {155, {kNtpEndTime, 8}}},
                                       {{156, {kNtpTime, 8}}, {157, {kNtpEndTime, 8}}},
                                       {{158, {21'000'000}}, {159, {1'000'000}}},
                                       {{161, {20'000}}},
                                       {{162, {20'000'000}}}};
  for (Elements flow : forms) {
    start_collector();
    flow[kPacketDeltaCount] = {20'000};
    send_flow(flow);
    run_export(6s, [&] { send_flow({{kInputInterface, {2}}}); });
    EXPECT_NEAR(get_pps(), 1e4, 1e3) << flow.rbegin()->first;
  }
}

TEST_F(ExporterBehaviorTest, TotalCountsGiveTheRateSinceThePreviousRecord) {
  const auto build_elements = [](uint64_t record_count, uint64_t now_ms) -> Elements {
    return {{kPacketDeltaCount, {.size = 0}},
            {kOctetDeltaCount, {.size = 0}},
            {kPacketTotalCount, {100 * record_count}},
            {kOctetTotalCount, {10'000 * record_count}},
            {kStartMilliseconds, {now_ms - 10'000 * record_count, 8}},
            {kEndMilliseconds, {now_ms, 8}}};
  };
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_collector();
    export_long_flows(31s, build_elements);
    EXPECT_NEAR(get_pps(), 1e5, 1.5e4);
    EXPECT_NEAR(find_rates()->offered_bps(), 800 * get_pps(), 1e6);
    EXPECT_LT(find_rates()->peak_pps(), 1.3e5);
  }
}

TEST_F(ExporterBehaviorTest, DeltaCountsMayKeepTheStartTimeOfTheirFlow) {
  for (const uint64_t age_ms : {600'000, 200'000'000}) {
    start_collector();
    export_long_flows(25s, [&](uint64_t record_count, uint64_t now_ms) -> Elements {
      return {{kStartMilliseconds, {now_ms - 10'000 * record_count - age_ms, 8}},
              {kEndMilliseconds, {now_ms, 8}}};
    });
    EXPECT_NEAR(get_pps(), 1e5, 1.5e4) << age_ms;
  }
}

TEST_F(ExporterBehaviorTest, PeriodicCacheExpiryGivesASteadyRate) {
  for (const int period_s : {5, 8, 15}) {
    start_collector();
    for (int second = 0; second < 6 * period_s; ++second) {
      if (second % period_s == 0) send_flow({}, 100 * period_s);
      loop_.run_for(1s);
      if (second < 3 * period_s) continue;
      ASSERT_NEAR(get_pps(), 1000, 200) << period_s << " s, at " << second;
    }
  }
}

TEST_F(ExporterBehaviorTest, PeriodicCacheExpiryMayTakeSeconds) {
  for (int second = 0; second < 120; ++second) {
    run_export(1s, [&] {
      if (second % 20 < 4) send_flow({}, 5);
    });
    if (second >= 70) {
      ASSERT_NEAR(get_pps(), 1000, 250) << "at " << second;
    }
  }
}

TEST_F(ExporterBehaviorTest, PeriodicExporterWithOnlyLongFlowsIsNotSilent) {
  for (int second = 0; second < 90; ++second) {
    if (second % 15 == 0) send_flow({{kPacketDeltaCount, {15'000}}, {161, {15'000}}});
    loop_.run_for(1s);
    if (second >= 50) {
      ASSERT_NEAR(get_pps(), 1e4, 2e3) << "at " << second;
    }
  }
  loop_.run_for(3s);
  EXPECT_EQ(get_pps(), -1);
}

TEST_F(ExporterBehaviorTest, TwoRecordsWithOneKeyAreNoActiveTimeout) {
  for (const uint64_t duration_ms : {4000, 5000}) {
    send_flow({{kSourceAddress, {1}},
               {kInputInterface, {2}},
               {kPacketDeltaCount, {2}},
               {kStartMilliseconds, {kEpochMs, 8}},
               {kEndMilliseconds, {kEpochMs + duration_ms, 8}}});
    loop_.run_for(1s);
  }
  send_flow({{kPacketDeltaCount, {20'000}},
             {kStartMilliseconds, {kEpochMs, 8}},
             {kEndMilliseconds, {kEpochMs + 20'000, 8}}});
  run_export(8s, [&] { send_flow({{kInputInterface, {2}}}); });
  EXPECT_NEAR(get_pps(), 1e4, 1e3);
}

TEST_F(ExporterBehaviorTest, TotalsMayHaveAStartTimeAndADuration) {
  export_long_flows(31s, [](uint64_t record_count, uint64_t now_ms) -> Elements {
    return {{kPacketDeltaCount, {.size = 0}},
            {kOctetDeltaCount, {.size = 0}},
            {kPacketTotalCount, {100 * record_count}},
            {kOctetTotalCount, {10'000 * record_count}},
            {kStartMilliseconds, {now_ms - 10'000 * record_count, 8}},
            {161, {10'000 * record_count}}};
  });
  EXPECT_NEAR(get_pps(), 1e5, 1.5e4);
}

TEST_F(ExporterBehaviorTest, ActiveTimeoutOfALongFlowIsNoExpiryPeriod) {
  for (int index = 0; index < 4; ++index) {
    loop_.run_for(30s);
    send_flow({{kPacketDeltaCount, {30}}, {161, {30'000}}});
  }
  EXPECT_NEAR(measure_sampling_rate(), kConfiguredRate, 1);
}

TEST_F(ExporterBehaviorTest, RateIsCurrentAfterASessionsLastShortFlow) {
  send_flow({{kInputInterface, {2}}});
  EXPECT_NEAR(measure_sampling_rate({{161, {2500}}}), kConfiguredRate, 1);
}

TEST_F(ExporterBehaviorTest, TotalsWithOnlyRelativeTimesAreOfSeparateFlows) {
  export_long_flows(25s, [](uint64_t /*record_count*/, uint64_t /*now_ms*/) -> Elements {
    return {{kPacketDeltaCount, {.size = 0}},
            {kPacketTotalCount, {100}},
            {kOctetTotalCount, {10'000}},
            {158, {10'000'000}},
            {159, {0}}};
  });
  EXPECT_NEAR(get_pps(), 1e5, 1.5e4);
}

TEST_F(ExporterBehaviorTest, RepeatedSynAcksAreNoConnection) {
  filter_.vector = wire::VECTOR_TCP_SYN_ACK;
  const auto measure_pps = [&](uint8_t flags, uint16_t source_port, uint32_t byte_count) {
    start_collector();
    return 100 * measure_sampling_rate({{kProtocolIdentifier, {kProtocolTcp, 1}},
                                        {kTcpControlBits, {flags, 1}},
                                        {kSourcePort, {source_port, 2}},
                                        {kPacketDeltaCount, {3}},
                                        {kOctetDeltaCount, {byte_count}}});
  };
  constexpr uint8_t kSynAck = kTcpFlagSyn | kTcpFlagAck;
  EXPECT_NEAR(measure_pps(kSynAck, 80, 3 * 44), 3000, 300);
  EXPECT_NEAR(measure_pps(kSynAck, 50000, 3 * 60), 3000, 300);
  EXPECT_EQ(measure_pps(kSynAck, 50000, 60 + 2 * 52), 0);  // A client's SYN and ACKs.
  EXPECT_EQ(measure_pps(kSynAck, 80, 60 + 2 * 1500), 0);
  EXPECT_EQ(measure_pps(kSynAck | 1, 80, 3 * 52), 0);  // With FIN.
}

TEST_F(ExporterBehaviorTest, LinkWithTwoProtocolsCountsOnce) {
  run_export(6s, [&] {
    send_datagram(encode_headers(1));
    send_flow();
    send_flow({{kInputInterface, {2}}});
  });
  EXPECT_NEAR(get_pps("a"), 1000, 100);
  EXPECT_NEAR(get_pps("b"), 1000, 100);
  run_export(16s, [&] { send_flow(); });
  EXPECT_NEAR(get_pps("a"), 1000, 100);
}

TEST_F(ExporterBehaviorTest, MembersOfALagMayUseDifferentProtocols) {
  run_export(6s, [&] {
    send_datagram(encode_headers(1));
    send_flow({{kInputInterface, {3}}});
  });
  EXPECT_NEAR(get_pps(), 2000, 200);
}

TEST_F(ExporterBehaviorTest, KnownIssueLagCountsTwiceUnderItsOwnIndexInASecondProtocol) {
  run_export(6s, [&] {
    const PacketSpec packet{.destination = filter_.destination.address};
    send_datagram(encode_headers(1));
    send_datagram(encode_netflow(
        encode_set(0, encode_flow_template()) + encode_set(256, encode_flow(packet, 1, 3)), 0,
        sequence_numbers_[source_port_]++));
  });
  const double pps = get_pps();
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(pps, 1000, 100), "pps");
}

TEST_F(ExporterBehaviorTest, DuplicatedDatagramCountsOnce) {
  std::string previous = encode_headers(1);
  run_export(6s, [&] {
    const std::string datagram = encode_headers(1);
    source_port_ = 5000;
    send_datagram(datagram);
    send_datagram(std::exchange(previous, datagram));
    source_port_ = 5001;
    send_datagram(datagram);
  });
  EXPECT_NEAR(get_pps(), 1000, 100);
}

TEST_F(ExporterBehaviorTest, RateIsNeverZeroWhileAnExporterFallsSilent) {
  const std::vector<std::function<void()>> senders = {[&] { send_datagram(encode_headers(1)); },
                                                      [&] { send_flow(); }};
  for (const auto& send : senders) {
    start_collector();
    run_export(6s, send);
    for (int second = 1; second < 10; ++second) {
      loop_.run_for(1s);
      ASSERT_GT(get_pps(), 600) << second;
    }
    loop_.run_for(2s);
    EXPECT_FALSE(find_rates());
  }
}

TEST_F(ExporterBehaviorTest, LinkOfAStoppedSubAgentIsUnknown) {
  const auto send_from_both = [&] {
    send_datagram(encode_headers(1, 1));
    send_datagram(encode_headers(2, 2));
  };
  run_export(5s, send_from_both);
  run_export(11s, [&] { send_datagram(encode_headers(2, 2)); });
  EXPECT_FALSE(find_rates("a"));
  EXPECT_NEAR(get_pps("b"), 1000, 100);
  EXPECT_THAT(list_recent_warnings(), testing::Contains(testing::HasSubstr("for link a")));
  run_export(3s, send_from_both);
  EXPECT_NEAR(get_pps("a"), 1000, 100);
  EXPECT_LT(find_rates("a")->counted_ms(), 3500);
}

TEST_F(ExporterBehaviorTest, LagWithAStoppedSubAgentHasNoCompleteCount) {
  const auto send_from_second = [&] { send_datagram(encode_headers(1, 2)); };
  run_export(1s, [&] { send_datagram(encode_headers(1, 1)); });
  run_export(70s, send_from_second);
  EXPECT_NEAR(get_pps(), 1000, 100);
  EXPECT_LT(1ms * find_rates()->counted_ms(), kRetentionWindow);
  EXPECT_THAT(list_recent_warnings(), testing::Contains(testing::HasSubstr("for link a")));
  for (int second = 0; second < 600; second += 5) {
    loop_.run_for(5s);
    send_from_second();
  }
  EXPECT_EQ(1ms * find_rates()->counted_ms(), kRetentionWindow);
}

TEST_F(ExporterBehaviorTest, IdleLinkStaysKnownAfterARestartOnAnotherPort) {
  run_export(1s, [&] { send_datagram(encode_headers(1)); });
  ++source_port_;
  run_export(15s, [&] { send_datagram(encode_headers(2)); });
  EXPECT_EQ(get_pps("a"), 0);
}

TEST_F(ExporterBehaviorTest, LinkWithOnlyUnusableRecordsIsUnknown) {
  for (const Elements& flow :
       {Elements{{kPacketDeltaCount, {.size = 0}}}, Elements{{kFlowDirection, {1, 1}}},
        Elements{{kDestinationAddress, {.size = 0}}}}) {
    start_collector();
    run_export(1s, [&] {
      send_flow(flow);
      send_flow({{kInputInterface, {2}}});
    });
    EXPECT_FALSE(find_rates("a")) << flow.begin()->first;
    EXPECT_TRUE(find_rates("b"));
  }
}

TEST_F(ExporterBehaviorTest, SflowSampleWithoutAHeaderIsUnusable) {
  // The record's format becomes that of extended switch data.
  run_export(1s, [&] { send_datagram(encode_headers(1).replace(68, 4, encode_integer(1001, 4))); });
  EXPECT_FALSE(find_rates());
}

TEST_F(ExporterBehaviorTest, WarnsAboutTcpRecordsWithoutFlags) {
  send_flow({{kProtocolIdentifier, {kProtocolTcp, 1}}, {kTcpControlBits, {.size = 0}}});
  EXPECT_THAT(list_recent_warnings(), testing::Contains(testing::HasSubstr("tcpControlBits")));
}

TEST_F(ExporterBehaviorTest, LongFlowsCostLittleMoreThanShortOnesOnceTheStoreIsFull) {
  const auto measure_cpu_time = [&](uint32_t packet_count, int datagram_count) {
    const std::clock_t start = std::clock();
    for (int index = 0; index < datagram_count; ++index) {
      send_flow({{kPacketDeltaCount, {packet_count}},
                 {kStartMilliseconds, {kEpochMs, 8}},
                 {kEndMilliseconds, {kEpochMs + 4000, 8}}},
                1000);
    }
    return std::clock() - start;
  };
  measure_cpu_time(256, 100);
  const std::clock_t long_flow_time = measure_cpu_time(256, 50);
  EXPECT_LT(long_flow_time, 12 * measure_cpu_time(1, 50));
  run_export(3s, [&] { send_flow(); });
  EXPECT_NEAR(get_pps(), 150'000. * 256 * kConfiguredRate / 4, 1e7);
}

}  // namespace
}  // namespace bifrost
