#include "flow/flow_decoder.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <rapidcheck.h>

#include "tests/support/flow_export.h"

namespace bifrost {
namespace {

class FlowDecoderTest : public testing::Test {
 protected:
  Result<FlowDatagram> decode(const std::string& bytes) {
    return decoder_.decode_datagram(to_byte_span(bytes));
  }
  uint32_t decode_rate(uint32_t domain_id, uint16_t ifindex, uint16_t sampler_id) {
    return decode(
               encode_netflow(encode_set(0, encode_flow_template()) +
                                  encode_set(256, encode_flow(packet_, 1, ifindex, 0s, sampler_id)),
                              domain_id))
        .value()
        .records.at(0)
        .sampling_rate;
  }

  FlowDecoder decoder_;
  PacketSpec packet_{.source = *parse_address("198.19.0.1"),
                     .destination = *parse_address("198.18.0.1")};
};

TEST_F(FlowDecoderTest, ReadsEveryFieldOfNetflowAndIpfixFlows) {
  EXPECT_TRUE(rc::check([&](bool is_ipfix, uint16_t port, uint16_t ifindex, uint16_t duration_ms) {
    const auto record_count = *rc::gen::inRange<uint32_t>(1, 30);
    packet_.source_port = port;
    std::string records;
    for (uint32_t index = 1; index <= record_count; ++index)
      records += encode_flow(packet_, index, ifindex, 1ms * duration_ms);
    const std::string sets = encode_set(is_ipfix ? 2 : 0, encode_flow_template()) +
                             encode_set(256, records + std::string(3, '\0'));
    const FlowDatagram datagram =
        decode(is_ipfix ? encode_ipfix(sets, 7, 100) : encode_netflow(sets, 7, 100)).value();
    RC_ASSERT(datagram.records.size() == record_count);
    RC_ASSERT(datagram.domain_id == 7U);
    RC_ASSERT(*datagram.next_sequence_number == 100 + (is_ipfix ? record_count : 1));
    RC_ASSERT(datagram.records.back().input_ifindex == ifindex);
    const auto& flow = std::get<FlowSummary>(datagram.records.back().content);
    RC_ASSERT(bool(flow.source == packet_.source && flow.destination == packet_.destination));
    RC_ASSERT(flow.protocol == kProtocolTcp && flow.tcp_flags == kTcpFlagSyn);
    RC_ASSERT(flow.source_port == port && flow.destination_port == 80);
    RC_ASSERT(flow.packet_count == record_count && flow.byte_count == 40 * record_count);
    RC_ASSERT(to_milliseconds(flow.duration) == duration_ms);
  }));
}

TEST_F(FlowDecoderTest, ReadsPacketSectionsOfFixedAndVariableLength) {
  for (const auto& [element, link_type] :
       {std::pair(315U, LinkType::kEthernet), {313U, LinkType::kRawIp}}) {
    for (const bool is_fixed : {false, true}) {
      std::string section = build_frame(packet_, link_type);
      if (is_fixed) section.resize(300);
      if (!is_fixed) section.insert(0, encode_integer(section.size(), 1));
      // A vendor's element precedes the interface and the sampling interval.
      const std::string fields = encode_integers(
          {300, 4, 0x8000 + 10, 2, 0, 2636, 10, 4, 34, 4, element, is_fixed ? 300U : 65535U}, 2);
      const std::string record = "xx" + encode_integers({737, 2000}, 4) + section;
      const auto records =
          decode(encode_ipfix(encode_set(2, fields) + encode_set(300, record + record)))
              .value()
              .records;
      ASSERT_EQ(records.size(), 2);
      EXPECT_EQ(std::get<SampledHeader>(records[1].content).input, build_digest_input(packet_));
      EXPECT_EQ(records[1].input_ifindex, 737);
      EXPECT_EQ(records[1].sampling_rate, 2000);
    }
  }
}

TEST_F(FlowDecoderTest, FirstUnreadElementMayHaveAVariableLength) {
  // interfaceName, ingressInterface and a vendor's element.
  const std::string fields = encode_integers({300, 3, 82, 65535, 10, 4, 0x8001, 2, 0, 9}, 2);
  const std::string record = "\003eth" + encode_integer(737, 4) + "xx";
  const auto datagram =
      decode(encode_ipfix(encode_set(2, fields) + encode_set(300, record + record)));
  ASSERT_TRUE(datagram) << datagram.error().message;
  EXPECT_EQ(datagram->records.at(1).input_ifindex, 737);
}

TEST_F(FlowDecoderTest, PaddingOfASectionIsNoPartOfThePacket) {
  const std::string fields = encode_integers({300, 2, 410, 2, 315, 128}, 2);
  const auto decode_section = [&](size_t exported_size) {
    std::string section = build_frame(packet_).substr(0, exported_size);
    section.resize(128);
    const std::string record = encode_integer(exported_size, 2) + section;
    return decode(encode_ipfix(encode_set(2, fields) + encode_set(300, record)))
        ->records.at(0)
        .content;
  };
  EXPECT_TRUE(std::holds_alternative<SkipReason>(decode_section(38)));
  for (const size_t size : {100, 1000})
    EXPECT_EQ(std::get<SampledHeader>(decode_section(size)).input, build_digest_input(packet_));
}

TEST_F(FlowDecoderTest, TakesEachSamplersRateFromOptionsOfAnyDomain) {
  EXPECT_EQ(decode_rate(1, 5, 1), 0);
  const std::string options =
      encode_set(1, encode_integers({257, 4, 8, 1, 4, 48, 1, 50, 4}, 2)) +
      encode_set(257, encode_integer(0, 4) + "\1" + encode_integer(2000, 4) + encode_integer(0, 4) +
                          "\2" + encode_integer(4000, 4));
  EXPECT_TRUE(decode(encode_netflow(options, 6)).value().records.empty());
  EXPECT_EQ(decode_rate(1, 5, 1), 2000);
  EXPECT_EQ(decode_rate(1, 5, 2), 4000);
  EXPECT_EQ(decode_rate(1, 5, 3), 0);
}

TEST_F(FlowDecoderTest, PrefersTheRateOfTheInterfaceToThatOfTheExporter) {
  // One packet is selected, and then 999 are skipped.
  ASSERT_TRUE(
      decode(encode_ipfix(encode_set(3, encode_integers({258, 3, 1, 149, 4, 305, 4, 306, 4}, 2)) +
                          encode_set(258, encode_integers({0, 1, 999}, 4)))));
  ASSERT_TRUE(decode(encode_netflow(encode_set(1, encode_integers({257, 4, 4, 2, 4, 34, 4}, 2)) +
                                    encode_set(257, encode_integers({5, 512}, 4)))));
  EXPECT_EQ(decode_rate(0, 5, 0), 512);
  EXPECT_EQ(decode_rate(0, 6, 0), 1000);
}

TEST_F(FlowDecoderTest, CountsSetsUntilTheTemplateOfTheirDomainArrives) {
  const std::string data = encode_set(256, encode_flow(packet_, 1, 5));
  ASSERT_TRUE(decode(encode_ipfix(encode_set(2, encode_flow_template()), 1)));
  EXPECT_EQ(decode(encode_ipfix(data, 2))->undecoded_set_count, 1);
  EXPECT_EQ(decode(encode_ipfix(data, 1))->records.size(), 1);
}

TEST_F(FlowDecoderTest, UsesTheNewTemplateOfARestartedExporter) {
  EXPECT_EQ(decode_rate(0, 5, 0), 0);
  const auto datagram =
      decode(encode_netflow(encode_set(0, encode_integers({256, 3, 10, 4, 2, 4, 12, 4}, 2)) +
                            encode_set(256, encode_integers({9, 3, 0xc6120001}, 4))));
  EXPECT_EQ(datagram.value().records.at(0).input_ifindex, 9);
  EXPECT_EQ(std::get<FlowSummary>(datagram->records[0].content).packet_count, 3);
}

TEST_F(FlowDecoderTest, RejectsWhatLibfixbufWouldMisread) {
  EXPECT_EQ(
      decode(encode_ipfix(encode_set(2, encode_integers({256, 1, 210, 0}, 2)))).error().message,
      "template 256 with 1 fields and records of 0 bytes is invalid");
  EXPECT_EQ(decode_rate(0, 5, 0), 0);
  EXPECT_EQ(decode(encode_netflow(encode_set(256, "abcd"))).error().message,
            "a set of 8 bytes does not fit template 256");
  EXPECT_EQ(decode(encode_integers({5, 1}, 2)).error().message,
            "NetFlow version 5 is not supported; export sFlow 5, NetFlow 9 or IPFIX");
}

TEST_F(FlowDecoderTest, RejectsEveryTruncationOfAnIpfixMessage) {
  const std::string message = encode_ipfix(encode_set(2, encode_flow_template()) +
                                           encode_set(256, encode_flow(packet_, 1, 5)));
  for (size_t size = 0; size < message.size(); ++size)
    EXPECT_FALSE(decode(message.substr(0, size))) << size;
}

TEST_F(FlowDecoderTest, BoundsTheMemoryOfDomainsTemplatesAndUnknownElements) {
  const auto add_templates = [&](uint32_t first, uint32_t last) {
    for (uint32_t index = first; index < last; ++index) {
      const uint32_t id = 256 + index % 60000;
      const std::string fields = encode_integers({id, 1, 0x8001, 4}, 2) + encode_integer(index, 4);
      ASSERT_TRUE(
          decode(encode_ipfix(encode_set(2, fields) + encode_set(id, "abcd"), index / 100)));
    }
  };
  add_templates(0, 10'000);
  const size_t used_size = mallinfo2().uordblks;
  add_templates(10'000, 100'000);
  EXPECT_LE(mallinfo2().uordblks, used_size + (1 << 20));
}

}  // namespace
}  // namespace bifrost
