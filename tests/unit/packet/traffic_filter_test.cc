#include "packet/traffic_filter.h"

#include <gtest/gtest.h>

#include <random>

#include "packet/packet_builder.h"
#include "packet/traffic_matcher.h"

namespace bifrost {
namespace {

// Returns the most specific vector of `input`: fragment before all others, dns_response before
// udp, and any if no other applies.
Vector classify_vector(const DigestInput& input) {
  for (const Vector vector : {wire::VECTOR_FRAGMENT, wire::VECTOR_TCP_SYN, wire::VECTOR_TCP_ACK,
                              wire::VECTOR_DNS_RESPONSE, wire::VECTOR_UDP, wire::VECTOR_TCP_SYN_ACK,
                              wire::VECTOR_TCP_RST, wire::VECTOR_ICMP}) {
    if (matches_vector(input, vector)) return vector;
  }
  return wire::VECTOR_ANY;
}

TEST(TrafficFilterTest, ClassifiesEveryVectorInBothFamilies) {
  for (const char* destination : {"198.18.0.1", "2001:db8::1"}) {
    for (int number = wire::Vector_MIN; number <= wire::Vector_MAX; ++number) {
      const TrafficFilter filter{*parse_prefix(destination), static_cast<Vector>(number)};
      PacketSpec spec{.destination = filter.destination.address};
      apply_vector(filter.vector, spec);
      EXPECT_EQ(classify_vector(build_digest_input(spec)), filter.vector);
      EXPECT_TRUE(filter.matches(build_digest_input(spec)));
      EXPECT_EQ(from_wire(to_wire(filter)).value(), filter);
    }
  }
}

TEST(TrafficFilterTest, ComparesExactlyThePrefixBits) {
  for (const char* text : {"198.18.0.1", "2001:db8::1"}) {
    const IpAddress address = *parse_address(text);
    for (int bit = 0; bit < address.get_bit_count(); ++bit) {
      PacketSpec spec{.destination = address};
      spec.destination.bytes[bit / 8] ^= 0x80 >> (bit % 8);
      EXPECT_TRUE(TrafficFilter{make_prefix(address, bit)}.matches(build_digest_input(spec)));
      EXPECT_FALSE(TrafficFilter{make_prefix(address, bit + 1)}.matches(build_digest_input(spec)));
    }
  }
  EXPECT_FALSE(TrafficFilter{*parse_prefix("::/0")}.matches(build_digest_input({})));
}

TEST(TrafficFilterTest, NarrowsByPortsAndLength) {
  const TrafficFilter filter{{}, wire::VECTOR_TCP_SYN, 1024, 80, 20};
  EXPECT_TRUE(filter.matches(build_digest_input({})));
  EXPECT_FALSE(filter.matches(build_digest_input({.source_port = 1})));
  EXPECT_FALSE(filter.matches(build_digest_input({.destination_port = 1})));
  EXPECT_FALSE(filter.matches(build_digest_input({.payload_size = 1})));
  EXPECT_FALSE(filter.matches(build_digest_input({.tcp_flags = kTcpFlagSyn | kTcpFlagAck})));
}

TEST(TrafficFilterTest, LaterFragmentHasNoPorts) {
  const DigestInput input = build_digest_input({.protocol = kProtocolUdp,
                                                .fragment_offset = 185,
                                                .payload_size = 20,
                                                .payload_prefix = uint64_t{53} << 48});
  EXPECT_TRUE(matches_vector(input, wire::VECTOR_UDP));
  EXPECT_FALSE(matches_vector(input, wire::VECTOR_DNS_RESPONSE));
}

TEST(TrafficMatcherTest, EqualsItsFilter) {
  std::mt19937 random(1);
  const auto choose = [&]<typename T>(std::initializer_list<T> values) {
    return values.begin()[random() % values.size()];
  };
  const auto choose_address = [&] {
    return *parse_address(choose({"198.18.0.1", "198.18.0.9", "2001:db8::1", "2001:db8:1::1"}));
  };
  const auto choose_field = [&] {
    return choose(std::initializer_list<std::optional<uint16_t>>{{}, {}, {}, {}, 0, 20, 53});
  };
  const auto choose_pattern = [&] {
    HeaderPattern pattern;
    const auto is_chosen = [&] { return random() % 10 == 0; };
    if (is_chosen()) pattern.protocol = choose({kProtocolTcp, kProtocolUdp});
    if (is_chosen()) pattern.upper_layer_lengths = {8, choose({uint16_t{19}, uint16_t{300}})};
    if (is_chosen()) pattern.tcp_flags = choose({kTcpFlagSyn, kTcpFlagAck});
    if (is_chosen()) pattern.tcp_window = choose({0, 0xff00, 0xffff});
    if (is_chosen()) pattern.ttls = {64, choose({uint16_t{64}, uint16_t{200}})};
    if (is_chosen()) pattern.sources = {make_prefix(choose_address(), 30)};
    return pattern;
  };
  int match_count = 0;
  // The latest inputs: two vector groups and a remainder.
  std::vector<DigestInput> inputs(19, build_digest_input({}));
  std::vector<uint8_t> ttls(inputs.size());
  for (int index = 0; index < 300'000; ++index) {
    const IpAddress address = choose_address();
    const TrafficFilter filter{make_prefix(address, random() % (address.get_bit_count() + 1)),
                               static_cast<Vector>(random() % wire::Vector_ARRAYSIZE),
                               choose_field(),
                               choose_field(),
                               choose_field(),
                               choose_pattern()};
    if (!validate_filter(filter)) continue;
    const PacketSpec spec{.source = choose_address(),
                          .destination = choose_address(),
                          .protocol = static_cast<uint8_t>(choose({1, 6, 6, 17, 58})),
                          .fragment_offset = static_cast<uint16_t>(choose({0, 0, 256})),
                          .has_more_fragments = choose({false, true}),
                          .source_port = choose_field().value_or(53),
                          .destination_port = choose_field().value_or(0),
                          .tcp_flags = choose({kTcpFlagSyn, static_cast<uint8_t>(random())})};
    std::string frame = build_frame(spec, LinkType::kRawIp);
    // Shortens some IPv4 packets to a partial upper-layer header.
    if (!spec.destination.is_ipv6 && random() % 4 == 0) frame[3] -= random() % (frame[3] - 19);
    const DigestInput input = parse_packet(to_byte_span(frame), LinkType::kRawIp).value().input;
    inputs[index % inputs.size()] = input;
    ttls[index % inputs.size()] = index;
    MatchCount expected;
    for (size_t row = 0; row < inputs.size(); ++row) {
      if (!filter.matches_with_ttl(inputs[row], ttls[row])) continue;
      ++expected.packet_count;
      expected.ttl_sum += ttls[row];
      expected.byte_count += inputs[row].get_packet_size();
    }
    for (const auto instruction_set : {InstructionSet::kPortable, detect_instruction_set()}) {
      ASSERT_EQ(TrafficMatcher(filter, instruction_set).count_matches(inputs, ttls.data()),
                expected)
          << to_string(filter);
    }
    match_count += filter.matches(input) ? 1 : 0;
  }
  EXPECT_GT(match_count, 5000);
}

TEST(TrafficFilterTest, RejectsInvalidMessages) {
  EXPECT_FALSE(from_wire(to_wire(TrafficFilter{{}, wire::VECTOR_ICMP, 1})));
  EXPECT_FALSE(from_wire(to_wire(TrafficFilter{{}, wire::VECTOR_DNS_RESPONSE, 54})));
  wire::TrafficFilter message = to_wire(TrafficFilter{{}, wire::VECTOR_UDP});
  message.set_source_port(65536);
  EXPECT_FALSE(from_wire(message));
  message.clear_source_port();
  message.set_vector(static_cast<Vector>(99));
  EXPECT_FALSE(from_wire(message));
}

}  // namespace
}  // namespace bifrost
