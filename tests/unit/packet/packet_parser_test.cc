#include "packet/packet_parser.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <boost/algorithm/hex.hpp>

#include "packet/packet_builder.h"
#include "tests/support/parser_equality.h"

namespace bifrost {
namespace {

constexpr std::array kLinkTypes = {LinkType::kLoopback, LinkType::kEthernet, LinkType::kRawIp,
                                   LinkType::kLinuxSll, LinkType::kLinuxSll2};
const std::string kIpv6Addresses =
    "20010db8000000000000000000000001 20010db8000000000000000000000002";
const std::string kUdpHeader = "0035 1234 0008 abcd";

std::string decode_hex(std::string text) {
  std::erase(text, ' ');
  return boost::algorithm::unhex(text);
}

// Returns the digest input's bytes, or the skip reason.
std::string parse_hex(const std::string& text, LinkType link_type = LinkType::kRawIp) {
  const auto packet = parse_packet(to_byte_span(decode_hex(text)), link_type);
  return packet ? std::string(to_string_view(packet->input.get_bytes()))
                : to_string(packet.error());
}

PacketSpec generate_spec() {
  const bool is_ipv6 = *rc::gen::arbitrary<bool>();
  return {.source = *parse_address(is_ipv6 ? "2001:db8::1" : "192.0.2.1"),
          .destination = *parse_address(is_ipv6 ? "2001:db8::2" : "198.18.0.1"),
          .protocol = *rc::gen::element<uint8_t>(1, 6, 17, 50, 58),
          .identification = *rc::gen::arbitrary<uint32_t>(),
          .fragment_offset = *rc::gen::element<uint16_t>(0, 0, 185),
          .has_more_fragments = *rc::gen::arbitrary<bool>(),
          .tcp_sequence = *rc::gen::arbitrary<uint32_t>(),
          .tcp_mss = 1460,
          .payload_size = *rc::gen::inRange<uint16_t>(0, 30),
          .payload_prefix = *rc::gen::arbitrary<uint64_t>()};
}

TEST(PacketParserTest, Ipv4LayoutOmitsOptionsAndPadding) {
  EXPECT_EQ(parse_hex("46b8 0020 beef 4000 3f11 7777 c0000201 c6120001 01010100" + kUdpHeader +
                      "ffffffffffffffff"),
            decode_hex("0411 0008 beef 4000 c0000201 c6120001" + kUdpHeader + "0000000000000000"));
}

TEST(PacketParserTest, Ipv6LayoutOmitsExtensionHeaders) {
  const std::string hop_by_hop = "2b00 000000000000";
  const std::string routing = "2c01 0000000000000000000000000000";
  const std::string first_fragment = "3c00 0001 cafef00d";
  const std::string destination_options = "1100 000000000000";
  EXPECT_EQ(parse_hex("6abcdef0 0030 00 40" + kIpv6Addresses + hop_by_hop + routing +
                      first_fragment + destination_options + kUdpHeader),
            decode_hex("0611 0008 0000 2000 cafef00d 00000000" + kUdpHeader + "0000000000000000" +
                       kIpv6Addresses));
}

TEST(PacketParserTest, LaterIpv6FragmentHasNoFurtherHeaders) {
  EXPECT_EQ(
      parse_hex("60000000 0010 2c 40" + kIpv6Addresses + "3c00 0010 cafef00d 1100000000000000"),
      decode_hex("063c 0008 0000 0002 cafef00d 00000000 1100000000000000 0000000000000000" +
                 kIpv6Addresses));
}

TEST(PacketParserTest, OverrunningExtensionHeaderIsTheUpperLayer) {
  EXPECT_EQ(parse_hex("60000000 0008 3c 40" + kIpv6Addresses + "11ff000000000000").substr(0, 4),
            decode_hex("063c 0008"));
}

TEST(PacketParserTest, RemovesStackedEncapsulations) {
  const std::string packet = "4500 001c 0001 0000 4011 0000 c0000201 c6120001" + kUdpHeader;
  for (const char* headers : {"88a8 0001 8100 0002 0800", "9100 0001 8847 00001040 00002140",
                              "8864 1100 0001 001e 0021"}) {
    EXPECT_EQ(parse_hex(std::string(24, '0') + headers + packet, LinkType::kEthernet),
              parse_hex(packet));
  }
}

TEST(PacketParserTest, GivesSkipReasons) {
  const std::string rest = "0001 0000 4006 0000 c0000201 c6120001" + std::string(40, '0');
  EXPECT_EQ(parse_hex(std::string(24, '0') + "0806 0001", LinkType::kEthernet), "not_ip");
  EXPECT_EQ(parse_hex("4400 0028" + rest), "malformed");
  EXPECT_EQ(parse_hex("4500 0010" + rest), "malformed");
  EXPECT_EQ(parse_hex("4500 0000" + rest), "merged");
  EXPECT_EQ(parse_hex("60000000 0000 06 40" + kIpv6Addresses + std::string(40, '0')), "merged");
}

TEST(PacketParserTest, InputIsInvariantUnderForwarding) {
  EXPECT_TRUE(rc::check([](uint8_t ttl, uint8_t traffic_class, uint32_t flow_label) {
    PacketSpec spec = generate_spec();
    const DigestInput original = build_digest_input(spec);
    spec.ttl = ttl;
    spec.traffic_class = traffic_class;
    spec.flow_label = flow_label;
    spec.tcp_mss = 1200;
    if (*rc::gen::arbitrary<bool>()) spec.vlan_id = 7;
    if (*rc::gen::arbitrary<bool>()) spec.mpls_label = 1000;
    const LinkType link_type = *rc::gen::elementOf(kLinkTypes);
    const std::string frame = build_frame(spec, link_type) + "link layer padding";
    const auto packet = parse_packet(to_byte_span(frame), link_type);
    RC_ASSERT((packet && packet->input == original && packet->ttl == ttl));
    RC_ASSERT((original.get_source() == spec.source));
    RC_ASSERT((original.get_destination() == spec.destination));
  }));
}

TEST(PacketParserTest, TruncationGivesTheSameInputOrACoverageLoss) {
  EXPECT_TRUE(rc::check([] {
    PacketSpec spec = generate_spec();
    if (*rc::gen::arbitrary<bool>()) spec.mpls_label = spec.vlan_id = 7;
    const LinkType link_type = *rc::gen::elementOf(kLinkTypes);
    const std::string frame = build_frame(spec, link_type);
    for (size_t size = 0; size <= frame.size(); ++size) {
      const auto packet = parse_packet(to_byte_span(frame).first(size), link_type);
      RC_ASSERT(
          (packet ? packet->input == build_digest_input(spec) : is_coverage_loss(packet.error())));
    }
  }));
}

std::vector<std::string> generate_frames() {
  const bool has_tags = *rc::gen::arbitrary<bool>();
  const size_t intact_weight = *rc::gen::element(3, 100);
  std::vector<std::string> frames(*rc::gen::inRange<size_t>(0, PacketBatch::kCapacity + 1));
  for (std::string& frame : frames) {
    PacketSpec spec = generate_spec();
    spec.ttl = *rc::gen::arbitrary<uint8_t>();
    if (has_tags && *rc::gen::arbitrary<bool>()) spec.vlan_id = 7;
    if (has_tags && *rc::gen::arbitrary<bool>()) spec.mpls_label = 1000;
    frame = build_frame(spec);
    const size_t offset = *rc::gen::arbitrary<size_t>() % frame.size();
    const int damage = *rc::gen::weightedElement<int>({{intact_weight, 0}, {1, 1}, {1, 2}});
    if (damage == 1) frame[offset] = *rc::gen::arbitrary<char>();
    if (damage == 2) frame.resize(offset);
  }
  return frames;
}

TEST(PacketParserTest, BatchEqualsSinglePacketsOnMixedAndDamagedFrames) {
  EXPECT_TRUE(rc::check([&] {
    const std::vector<std::string> contents = generate_frames();
    std::vector<ByteSpan> frames(contents.size());
    std::ranges::transform(contents, frames.begin(), to_byte_span);
    RC_ASSERT(is_batch_equal_to_single_packets(frames, LinkType::kEthernet,
                                               *rc::gen::element(1, 3, 27, 256)));
  }));
}

// Parses `frame` among frames of its own kind and among mixed ones, which are separate loops.
bool is_batch_equal_to_single_packet(ByteSpan frame, ByteSpan original, ByteSpan other,
                                     size_t lane) {
  std::array<ByteSpan, 16> frames;
  frames.fill(original);
  frames[lane % frames.size()] = frame;
  if (!is_batch_equal_to_single_packets(frames, LinkType::kEthernet)) return false;
  frames[(lane + 3) % frames.size()] = other;
  return is_batch_equal_to_single_packets(frames, LinkType::kEthernet);
}

TEST(PacketParserTest, BatchEqualsSinglePacketForEveryTruncationAndByteValueOfCommonFrames) {
  std::vector<std::string> frames;
  for (int variant = 0; variant < 8; ++variant) {
    PacketSpec spec{.destination =
                        *parse_address((variant & 1) != 0 ? "2001:db8::1" : "198.18.0.1")};
    if ((variant & 2) != 0) spec.vlan_id = 7;
    if ((variant & 4) != 0) spec.mpls_label = 1000;
    frames.push_back(build_frame(spec));
  }
  for (size_t variant = 0; variant < frames.size(); ++variant) {
    const ByteSpan frame = to_byte_span(frames[variant]);
    const ByteSpan other = to_byte_span(frames[variant ^ 1]);
    for (size_t offset = 0; offset < frame.size(); ++offset) {
      const std::vector<uint8_t> truncated(frame.begin(), frame.begin() + offset);
      ASSERT_TRUE(is_batch_equal_to_single_packet(truncated, frame, other, offset));
      std::vector<uint8_t> changed(frame.begin(), frame.end());
      for (int value = 0; value < 256; ++value) {
        changed[offset] = value;
        ASSERT_TRUE(is_batch_equal_to_single_packet(changed, frame, other, value + offset))
            << "variant " << variant << ", offset " << offset << ", value " << value;
      }
    }
  }
}

const std::string kMacAddresses = "020000000001 020000000002";
const std::string kUdpPacket = "4500 001c 0001 0000 4011 0000 c0000201 c6120001" + kUdpHeader;

std::string wrap_udp_packet(const std::string& headers) {
  return kMacAddresses + headers + kUdpPacket;
}

TEST(PacketParserTest, RemovesEachLinkHeaderOrReportsItsTruncation) {
  for (const std::string& headers : std::vector<std::string>{
           "893f 000000000000 0800",                                        // 802.1BR
           "8926 00000000 8100 0001 0800",                                  // VN-Tag
           "8100 0001 8909 0101 0001 0005 0800",                            // SGT
           "8903 0060" + kMacAddresses + "8100 0001 0800",                  // FabricPath
           "88a8 0001 88e7 00000001" + kMacAddresses + "0800",              // PBB
           "894f 0fc2 0201 000001ff",                                       // NSH with IPv4
           "894f 0fc3 0203 000001ff 00000000" + kMacAddresses + "0800",     // NSH with Ethernet
           "0024 aaaa03 000000 0800", "8870 aaaa03 0000f8 8100 0001 0800",  // SNAP
           "8864 1100 0001 0022 0281 00002140"}) {                          // MPLS in PPPoE
    const std::string frame = wrap_udp_packet(headers);
    EXPECT_EQ(parse_hex(frame, LinkType::kEthernet), parse_hex(kUdpPacket)) << headers;
    const std::string bytes = decode_hex(frame);
    for (size_t size = 0; size < bytes.size(); ++size) {
      const std::vector<uint8_t> prefix(bytes.begin(), bytes.begin() + size);
      EXPECT_EQ(parse_packet(prefix, LinkType::kEthernet).error(), SkipReason::kTruncated);
    }
  }
}

TEST(PacketParserTest, UnreadableFrameIsACoverageLoss) {
  for (const std::string& headers : std::vector<std::string>{
           "88e5 2c00 00000001", "22f3 0000 0001 0002", "1234",  // MACsec, TRILL, unassigned
           "8909 0102 0001 0005 0800", "894f 0fc2 02fe 000001ff", "894f 0fc0 0201 000001ff",
           "0024 0606 03", "0024 aaaa03 0080c2 0007", "0024 fefe03 cc", "8864 1100 0001 001e 00fd",
           "8864 1100 0001 001e fd",
           "8847 00002140 00000000" + kMacAddresses + "0800",  // Pseudowires
           "8847 00002140 480000000100 020000000002 0800",
           "8847 00002140 100000000100 020000000002 0800"}) {
    EXPECT_EQ(parse_hex(wrap_udp_packet(headers), LinkType::kEthernet), "unsupported_link_type")
        << headers;
  }
}

TEST(PacketParserTest, ControlProtocolsAreNoCoverageLoss) {
  for (const char* headers : {"88cc", "88a7", "88e3", "8809", "8100 0001 0806", "0026 4242 03",
                              "05dc fefe03 83", "8870 fefe03 83", "0040 aaaa03 00000c 2000",
                              "8864 1100 0001 000a c021", "8847 0000d101 10000022"}) {
    EXPECT_EQ(parse_hex(kMacAddresses + headers + std::string(80, '0'), LinkType::kEthernet),
              "not_ip")
        << headers;
  }
}

TEST(PacketParserTest, ParsesIpv4OptionsBehindMpls) {
  const std::string packet =
      "4600 0020 0001 0000 4011 efb6 c0000201 c6120001 01010100" + kUdpHeader;
  EXPECT_EQ(parse_hex(kMacAddresses + "8847 00002140" + packet, LinkType::kEthernet),
            parse_hex(packet));
}

}  // namespace
}  // namespace bifrost
