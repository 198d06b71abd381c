#include "probe/flow_table.h"

#include <gtest/gtest.h>

#include <random>

#include "packet/packet_builder.h"

namespace bifrost {
namespace {

// The parameter selects IPv6.
class FlowTableTest : public testing::TestWithParam<bool> {
 protected:
  PacketSpec make_sent(uint8_t protocol, uint16_t local_port, uint16_t remote_port) {
    PacketSpec spec{.source = host_,
                    .destination = host_,
                    .protocol = protocol,
                    .source_port = local_port,
                    .destination_port = remote_port,
                    .tcp_sequence = uint32_t(random_()),
                    .tcp_flags = kTcpFlagAck};
    store_big_u32(spec.destination.bytes.data(), random_());
    return spec;
  }

  static PacketSpec make_reply(PacketSpec spec) {
    std::swap(spec.source, spec.destination);
    std::swap(spec.source_port, spec.destination_port);
    spec.tcp_acknowledgment = spec.tcp_sequence + 1;
    return spec;
  }

  void send(const PacketSpec& spec) {
    batch_.inputs[0] = build_digest_input(spec);
    batch_.packet_count = 1;
    table_.add_packets(batch_, PacketColumns(batch_), hosts_, now_);
  }

  wire::FlowRole find_role(const PacketSpec& received) const {
    return table_.find_match({build_digest_input(received), now_}).role;
  }

  // Returns the role for an error that quotes the first `size` bytes of `sent`.
  wire::FlowRole find_error_role(const PacketSpec& sent, size_t size, size_t frame_count) {
    PacketSpec error = make_reply(make_sent(GetParam() ? kProtocolIcmpv6 : kProtocolIcmp, 0, 0));
    error.icmp_type_and_code = GetParam() ? 0x0101 : 0x030d;
    error.payload_size = size;
    std::string frame = build_frame(error);
    frame.replace(frame.size() - size, size, build_frame(sent, LinkType::kRawIp), 0, size);
    batch_.clear();
    parse_packets(std::vector(frame_count, to_byte_span(frame)), LinkType::kEthernet, batch_);
    return table_.find_quoted_match(batch_.quoted_flows[frame_count - 1], now_).role;
  }

  std::mt19937_64 random_{3};
  const IpAddress host_ = *parse_address(GetParam() ? "2001:db8:1::1" : "198.18.0.1");
  const PrefixIndex hosts_{std::array{get_source_network(host_)}};
  FlowTable table_{1};
  PacketBatch batch_;
  TimePoint now_{1000s};
};

TEST_P(FlowTableTest, SegmentIsProvenOnlyWithTheNumberThatTheHostSent) {
  const PacketSpec sent = make_sent(kProtocolTcp, 443, 50000);
  PacketSpec received = make_reply(sent);
  EXPECT_EQ(find_role(received), wire::FLOW_ROLE_NONE);
  send(sent);
  EXPECT_EQ(find_role(received), wire::FLOW_ROLE_CONNECTED);
  received.tcp_acknowledgment += 1 << 20;
  EXPECT_EQ(find_role(received), wire::FLOW_ROLE_SERVER);
  ++received.source_port;
  EXPECT_EQ(find_role(received), wire::FLOW_ROLE_NONE);
}

TEST_P(FlowTableTest, ResetsAndOtherHostsCreateNoFlow) {
  PacketSpec sent = make_sent(kProtocolTcp, 443, 50000);
  send(make_reply(sent));
  sent.tcp_flags = kTcpFlagRst;
  send(sent);
  EXPECT_EQ(table_.get_entry_count(), 0);
}

TEST_P(FlowTableTest, SynAckNeedsTheHostsSynAndItsNumber) {
  PacketSpec sent = make_sent(kProtocolTcp, 50000, 443);
  PacketSpec received = make_reply(sent);
  received.tcp_flags = kTcpFlagSyn | kTcpFlagAck;
  send(sent);
  EXPECT_EQ(find_role(received), wire::FLOW_ROLE_NONE);
  sent.tcp_flags = kTcpFlagSyn;
  send(sent);
  now_ += 31s;
  EXPECT_EQ(find_role(received), wire::FLOW_ROLE_REQUESTER);
  received.tcp_acknowledgment += 1 << 20;
  EXPECT_EQ(find_role(received), wire::FLOW_ROLE_SERVER);
}

TEST_P(FlowTableTest, SynMatchesAnyAnswerOfItsService) {
  PacketSpec sent = make_sent(kProtocolTcp, 443, 50000);
  sent.tcp_flags = kTcpFlagSyn | kTcpFlagAck;
  send(sent);
  PacketSpec syn = make_reply(make_sent(kProtocolTcp, 443, 40000));
  syn.tcp_flags = kTcpFlagSyn;
  EXPECT_EQ(find_role(syn), wire::FLOW_ROLE_SERVER);
  ++syn.destination_port;
  EXPECT_EQ(find_role(syn), wire::FLOW_ROLE_NONE);
}

TEST_P(FlowTableTest, DnsResponseNeedsTheQuerysIdentifier) {
  PacketSpec query = make_sent(kProtocolUdp, 53, 53);
  query.payload_size = 40;
  query.payload_prefix = 0x1234'0100'0001'0000;
  send(query);
  PacketSpec response = make_reply(query);
  response.payload_prefix = 0x1234'8180'0001'0001;
  EXPECT_EQ(find_role(response), wire::FLOW_ROLE_REQUESTER);
  response.payload_prefix = 0x1235'8180'0001'0001;
  EXPECT_EQ(find_role(response), wire::FLOW_ROLE_NONE);
}

TEST_P(FlowTableTest, UdpSocketIsAClientOnlyWithAHighPortAndOnePeer) {
  for (const auto& [local_port, remote_port, role] : {std::tuple(443, 80, wire::FLOW_ROLE_SERVER),
                                                      {5060, 5060, wire::FLOW_ROLE_SERVER},
                                                      {2000, 443, wire::FLOW_ROLE_UDP_CLIENT},
                                                      {40000, 50000, wire::FLOW_ROLE_UDP_CLIENT}}) {
    const PacketSpec sent = make_sent(kProtocolUdp, local_port, remote_port);
    send(sent);
    EXPECT_EQ(find_role(make_reply(sent)), role) << local_port;
    send(make_sent(kProtocolUdp, local_port, remote_port));
    EXPECT_EQ(find_role(make_reply(sent)), wire::FLOW_ROLE_SERVER) << local_port;
  }
}

TEST_P(FlowTableTest, QuicAndWireGuardDataShowAHandshake) {
  for (const auto& [port, first_byte, size, role] :
       {std::tuple(443, 0x41ULL, 1250, wire::FLOW_ROLE_CONNECTED),
        {443, 0xc1, 1250, wire::FLOW_ROLE_SERVER},  // Initial.
        {443, 0x41, 40, wire::FLOW_ROLE_SERVER},    // A stateless reset.
        {20000, 0x04, 96, wire::FLOW_ROLE_CONNECTED},
        {20000, 0x03, 64, wire::FLOW_ROLE_SERVER}}) {  // A cookie reply.
    PacketSpec sent = make_sent(kProtocolUdp, port, 50000);
    sent.payload_size = size;
    sent.payload_prefix = first_byte << 56;
    send(sent);
    EXPECT_EQ(find_role(make_reply(sent)), role) << port << ' ' << first_byte;
  }
}

TEST_P(FlowTableTest, IcmpErrorHasTheFlowThatItQuotes) {
  PacketSpec sent = make_sent(kProtocolTcp, 443, 50000);
  sent.tcp_flags = kTcpFlagSyn | kTcpFlagAck;
  const size_t min_size = GetParam() ? 48 : 28;
  EXPECT_EQ(find_error_role(sent, min_size, 1), wire::FLOW_ROLE_NONE);
  send(sent);
  for (const size_t frame_count : {1, 8, 16, 37}) {
    EXPECT_EQ(find_error_role(sent, min_size, frame_count), wire::FLOW_ROLE_REQUESTER);
    EXPECT_EQ(find_error_role(sent, min_size - 1, frame_count), wire::FLOW_ROLE_NONE);
  }
  EXPECT_EQ(find_error_role(make_reply(sent), min_size, 1), wire::FLOW_ROLE_NONE);
}

TEST_P(FlowTableTest, AnswersToAFloodEvictNoConnectionAndStayBounded) {
  const PacketSpec connection = make_sent(kProtocolTcp, 443, 50000);
  const PacketSpec client = make_sent(kProtocolUdp, 50000, 443);
  send(connection);
  send(client);
  PacketSpec answer = make_sent(kProtocolUdp, 51820, 40000);
  batch_.inputs.fill(build_digest_input(answer));
  batch_.packet_count = PacketBatch::kCapacity;
  const size_t offset =
      GetParam() ? DigestInput::kIpv6DestinationOffset : DigestInput::kIpv4DestinationOffset;
  for (int index = 0; index < 8000; ++index) {
    for (DigestInput& input : batch_.inputs) store_big_u32(&input.bytes[offset], random_());
    table_.add_packets(batch_, PacketColumns(batch_), hosts_, now_ += 256us);
    ASSERT_LT(table_.get_entry_count(), 1'250'000);
  }
  EXPECT_EQ(find_role(make_reply(connection)), wire::FLOW_ROLE_CONNECTED);
  EXPECT_EQ(find_role(make_reply(client)), wire::FLOW_ROLE_UDP_CLIENT);
  std::map<TimePoint, AnswerCounts> counts;
  ASSERT_TRUE(table_.count_answers(to_address_range(get_source_network(host_)), counts));
  EXPECT_NEAR(counts[TimePoint(1001s)][wire::VECTOR_UDP], 1e6, 256);
}

TEST_P(FlowTableTest, SegmentsBeyondTheBudgetMakeOnlyTheirTimeAndProtocolUnknown) {
  const PacketSpec sent = make_sent(kProtocolTcp, 443, 50000);
  batch_.inputs.fill(build_digest_input(make_sent(kProtocolTcp, 443, 50001)));
  batch_.packet_count = PacketBatch::kCapacity;
  for (int index = 0; index < 2000; ++index)
    table_.add_packets(batch_, PacketColumns(batch_), hosts_, now_);
  send(sent);
  const Sample skipped{build_digest_input(make_reply(sent)), now_};
  EXPECT_EQ(table_.find_match(skipped), FlowMatch{.is_forgotten = true});
  const PacketSpec datagram = make_reply(make_sent(kProtocolUdp, 50000, 123));
  EXPECT_EQ(table_.find_match({build_digest_input(datagram), now_}), FlowMatch{});
  now_ += 2s;
  send(make_sent(kProtocolTcp, 443, 50002));
  EXPECT_EQ(table_.find_match(skipped), FlowMatch{.is_forgotten = true});
  EXPECT_EQ(table_.find_match({skipped.input, now_}), FlowMatch{});
}

TEST_P(FlowTableTest, AnswersOfMoreHostsThanTheTableCountsAreEstimated) {
  const Prefix prefix = make_prefix(host_, GetParam() ? 48 : 16);
  const PrefixIndex hosts(std::array{prefix});
  PacketSpec answer = make_sent(kProtocolUdp, 3478, 40000);
  for (int index = 0; index < 200'000; ++index) {
    store_big_u16(&answer.source.bytes[GetParam() ? 14 : 2], random_());
    batch_.inputs[0] = build_digest_input(answer);
    batch_.packet_count = 1;
    table_.add_packets(batch_, PacketColumns(batch_), hosts, now_);
  }
  std::map<TimePoint, AnswerCounts> counts;
  ASSERT_TRUE(table_.count_answers(to_address_range(prefix), counts));
  EXPECT_NEAR(counts[now_][wire::VECTOR_UDP], 200'000, 20'000);
}

TEST_P(FlowTableTest, WholeBatchesKeepEachFlowAndItsNumberWhileTheTableGrows) {
  std::vector<PacketSpec> specs(100 * PacketBatch::kCapacity);
  for (size_t index = 0; index < specs.size(); ++index) {
    specs[index] = make_sent(kProtocolTcp, 443, index);
    if (index % 3 == 0) specs[index].source.bytes[0] ^= 1;  // It passes the subnet filter.
    batch_.inputs[batch_.packet_count++] = build_digest_input(specs[index]);
    if (batch_.get_free_count() > 0) continue;
    for (int count = 0; count < 2; ++count)
      table_.add_packets(batch_, PacketColumns(batch_), hosts_, now_);
    batch_.clear();
  }
  EXPECT_EQ(table_.get_entry_count(), specs.size() * 2 / 3);
  for (size_t index = 0; index < specs.size(); ++index) {
    ASSERT_EQ(find_role(make_reply(specs[index])),
              index % 3 == 0 ? wire::FLOW_ROLE_NONE : wire::FLOW_ROLE_CONNECTED);
  }
}

TEST_P(FlowTableTest, PastSamplesKeepTheirFlowsUntilTheseAreRemoved) {
  const PacketSpec sent = make_sent(kProtocolTcp, 443, 50000);
  send(sent);
  const Sample past{build_digest_input(make_reply(sent)), now_};
  now_ += 50s;
  send(make_sent(kProtocolTcp, 443, 50001));
  EXPECT_EQ(find_role(make_reply(sent)), wire::FLOW_ROLE_NONE);
  EXPECT_EQ(table_.find_match(past).role, wire::FLOW_ROLE_CONNECTED);
  table_.remove_flows_before(now_ - 30s);
  EXPECT_EQ(table_.get_entry_count(), 1);
}

INSTANTIATE_TEST_SUITE_P(Families, FlowTableTest, testing::Bool());

}  // namespace
}  // namespace bifrost
