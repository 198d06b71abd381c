#include "profile/labels.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <functional>
#include <random>

#include "packet/packet_builder.h"

namespace bifrost {
namespace {

using PacketEditor = std::function<void(PacketSpec&)>;

class LabelsTest : public testing::Test {
 protected:
  // A client from one of 200 networks, with one of three fingerprints.
  PacketSpec draw_client(Vector vector) {
    constexpr std::array<uint16_t, 3> kWindows = {64240, 65535, 8192};
    PacketSpec spec{.destination = filter_.destination.address};
    spec.source.bytes = {23, 40, uint8_t(random_() % 200), uint8_t(random_())};
    spec.source_port = 1024 + random_() % 60000;
    spec.destination_port = 443;
    spec.tcp_window = kWindows.at(random_() % kWindows.size());
    spec.ttl = spec.tcp_window == 8192 ? 115 : 52;
    spec.tcp_sequence = random_();
    spec.payload_size = vector == wire::VECTOR_TCP_SYN ? 0 : 30 + random_() % 200;
    apply_vector(vector, spec);
    if (vector == wire::VECTOR_TCP_SYN) spec.tcp_mss = 1460;
    return spec;
  }

  void add_packets(std::vector<ObservedPacket>& packets, Vector vector, double pps, size_t count,
                   const PacketEditor& edit = {}, Handshake handshake = Handshake::kUnknown) {
    for (size_t index = 0; index < count; ++index) {
      PacketSpec spec = draw_client(vector);
      if (edit) edit(spec);
      packets.push_back({build_digest_input(spec), spec.ttl, handshake, pps / count});
    }
  }

  void add_clients(Vector vector, double pps) {
    add_packets(normal_.packets, vector, pps, 256);
    add_packets(samples_, vector, pps, pps / 4);
    (*normal_.ceilings_pps)[vector] += 2 * pps;
  }

  // Its sources are random unless `edit` sets them.
  void add_flood(Vector vector, double pps, const PacketEditor& edit = {},
                 Handshake handshake = Handshake::kUnknown) {
    const auto edit_flood = [&](PacketSpec& spec) {
      for (size_t index = 0; index < 4; ++index) spec.source.bytes.at(index) = random_();
      if (edit) edit(spec);
    };
    add_packets(samples_, vector, pps, pps / 4, edit_flood, handshake);
  }

  static void prove_last_packets(std::span<ObservedPacket> packets, size_t count) {
    for (ObservedPacket& packet : packets.last(count)) packet.flow = FlowLabel::kProven;
  }

  std::vector<TrafficGroup> get_groups() const {
    return label_samples(
        {.filter = filter_, .samples = samples_, .normal = normal_, .limited = limited_});
  }

  // Returns the signatures, and then the groups with the rate test.
  std::vector<std::string> describe_groups() const {
    std::vector<std::string> descriptions;
    for (const TrafficGroup& group : get_groups()) {
      std::string text = to_string(group.filter);
      text.erase(text.find(" to "), std::string_view(" to 198.18.0.1/32").size());
      if (group.is_signature) descriptions.push_back(text);
      if (!group.is_signature && !group.is_outside_flood && !group.uses_handshakes)
        descriptions.push_back("rate of " + text);
    }
    return descriptions;
  }

  void reset_traffic() {
    samples_.clear();
    normal_ = {.ceilings_pps = {{20, 20, 20, 20, 20, 20, 20, 20, 20}}};
  }
  void SetUp() override { reset_traffic(); }

  std::mt19937_64 random_{7};
  TrafficFilter filter_{*parse_prefix("198.18.0.1"), wire::VECTOR_TCP_SYN};
  NormalTraffic normal_;
  std::vector<ObservedPacket> samples_;
  std::vector<LimitedTraffic> limited_;
};

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(LabelsTest, LengthSignatureMatchesBeforeARouterInsertsTheMssOption) {
  add_packets(normal_.packets, wire::VECTOR_TCP_SYN, 100, 256,
              [](PacketSpec& spec) { spec.payload_size = 16; });
  add_flood(wire::VECTOR_TCP_SYN, 2000);
  const TrafficGroup group = get_groups().front();
  ASSERT_TRUE(group.is_signature);
  PacketSpec spec = draw_client(wire::VECTOR_TCP_SYN);
  spec.tcp_mss = 0;
  EXPECT_TRUE(group.filter.matches(build_digest_input(spec)));
  EXPECT_FALSE(normal_.packets.front().fits(group.filter));
}

TEST_F(LabelsTest, EphemeralRangeThatTwoClientHostsHaveNotReachedIsNoSignature) {
  for (const int first_port : {33'000, 50'000}) {
    SCOPED_TRACE(first_port);
    reset_traffic();
    normal_.are_answers_visible = true;
    int connection_count = 0;
    add_packets(normal_.packets, wire::VECTOR_TCP_SYN, 100, 256, [&](PacketSpec& spec) {
      const int host_index = ++connection_count % 2;
      spec.source.bytes = {23, 40, uint8_t(host_index), 1};
      spec.source_port = first_port + 5000 * host_index + 4 * connection_count;
    });
    const auto edit_flood = [&](PacketSpec& spec) {
      spec.source.bytes[0] = 100;
      spec.source.bytes[1] = 64 + random_() % 16;
      spec.source_port = 32'768 + random_() % 28'232;
    };
    add_flood(wire::VECTOR_TCP_SYN, 2000, edit_flood);
    EXPECT_THAT(describe_groups(), IsEmpty());
    add_flood(wire::VECTOR_TCP_SYN, 2000, edit_flood, Handshake::kIncomplete);
    EXPECT_THAT(describe_groups(), ElementsAre(testing::HasSubstr("from 100.")));
  }
}

TEST_F(LabelsTest, NewVectorWithinTheCeilingsMarginIsASignature) {
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_TCP_ACK, 100);
  add_packets(samples_, wire::VECTOR_UDP, 11, 100);
  EXPECT_THAT(describe_groups(), ElementsAre("udp"));
  add_packets(normal_.packets, wire::VECTOR_UDP, 5, 50);
  EXPECT_THAT(describe_groups(), IsEmpty());
  for (ObservedPacket& packet : std::span(normal_.packets).last(50)) packet.is_provisional = true;
  EXPECT_THAT(describe_groups(), ElementsAre("udp"));
}

TEST_F(LabelsTest, OneEphemeralPortInTheProfileDoesNotHideTheAlertsPort) {
  filter_.vector = wire::VECTOR_UDP;
  filter_.source_port = 1900;
  const auto set_port = [](PacketSpec& spec) {
    spec.source_port = 1900;
    spec.payload_size = 100;
    spec.ttl = 52;
  };
  add_clients(wire::VECTOR_UDP, 400);
  add_packets(normal_.packets, wire::VECTOR_UDP, 1, 1, set_port);
  add_flood(wire::VECTOR_UDP, 500, set_port);
  EXPECT_THAT(describe_groups(), ElementsAre("udp, source port 1900"));
}

TEST_F(LabelsTest, SourcesOfRepeatedPacketsAreNoNewClients) {
  filter_.vector = wire::VECTOR_UDP;
  add_clients(wire::VECTOR_UDP, 400);
  for (uint8_t index = 0; index < 4; ++index) {
    add_packets(samples_, wire::VECTOR_UDP, 8, 1,
                [&](PacketSpec& spec) { spec.source.bytes[0] = 50 + index; });
    const ObservedPacket packet = samples_.back();
    samples_.insert(samples_.end(), 31, packet);
  }
  const TrafficGroup group = get_groups().front();
  EXPECT_TRUE(group.is_signature);
  EXPECT_EQ(group.filter.pattern.sources.size(), 4);
}

TEST_F(LabelsTest, CopiesOfOnePacketAreNoTransfer) {
  filter_.vector = wire::VECTOR_UDP;
  add_clients(wire::VECTOR_UDP, 400);
  add_packets(samples_, wire::VECTOR_UDP, 4, 1, [](PacketSpec& spec) { spec.source_port = 19; });
  const ObservedPacket packet = samples_.back();
  samples_.insert(samples_.end(), 31, packet);
  EXPECT_THAT(describe_groups(), ElementsAre("udp, source port 19"));
}

TEST_F(LabelsTest, ConstantPollsOfOneClientAreNoSignature) {
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_UDP, 100);
  for (const uint8_t network : {23, 77}) {
    samples_.clear();
    add_packets(samples_, wire::VECTOR_UDP, 0.1, 1, [&](PacketSpec& spec) {
      spec.source.bytes[0] = network;
      spec.source_port = 54968;
    });
    const ObservedPacket packet = samples_.back();
    samples_.insert(samples_.end(), 199, packet);
    add_packets(samples_, wire::VECTOR_UDP, 8, 80);
    EXPECT_THAT(describe_groups(), IsEmpty());
  }
}

TEST_F(LabelsTest, CopiesThatRepeatAnIdentificationAreNoPolls) {
  filter_.vector = wire::VECTOR_UDP;
  add_clients(wire::VECTOR_UDP, 400);
  add_packets(samples_, wire::VECTOR_UDP, 4, 1, [](PacketSpec& spec) {
    spec.source_port = 54968;
    spec.identification = 4711;
  });
  samples_.insert(samples_.end(), 31, ObservedPacket(samples_.back()));
  EXPECT_THAT(describe_groups(), ElementsAre("udp, source port 54968"));
}

TEST_F(LabelsTest, KnownIssueConstantPollsFromALowPortAreASignature) {
  filter_.vector = wire::VECTOR_UDP;
  add_clients(wire::VECTOR_UDP, 400);
  add_packets(samples_, wire::VECTOR_UDP, 4, 1, [](PacketSpec& spec) { spec.source_port = 20000; });
  samples_.insert(samples_.end(), 31, ObservedPacket(samples_.back()));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(describe_groups(), IsEmpty()), "source port 20000");
}

TEST_F(LabelsTest, KnownIssueCopiesWithoutAnIdentificationPassForPolls) {
  filter_.vector = wire::VECTOR_UDP;
  add_clients(wire::VECTOR_UDP, 400);
  add_packets(samples_, wire::VECTOR_UDP, 4, 1, [](PacketSpec& spec) { spec.source_port = 54968; });
  samples_.insert(samples_.end(), 31, ObservedPacket(samples_.back()));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_groups().front().is_signature), "is_signature");
}

TEST_F(LabelsTest, VectorThatTheProfileMayHaveMissedIsNoSignature) {
  filter_.vector = wire::VECTOR_UDP;
  add_packets(normal_.packets, wire::VECTOR_TCP_ACK, 100, 2);
  normal_.ceilings_pps->fill(7100);
  normal_.unseen_pps = 150;
  add_packets(samples_, wire::VECTOR_UDP, 120, 120);
  const TrafficGroup group = get_groups().front();
  EXPECT_FALSE(group.is_signature);
  EXPECT_EQ(group.ceiling_pps, 320);
}

TEST_F(LabelsTest, SignatureThatAProfileOfFewSamplesLacksNeedsARiseOnTheLink) {
  filter_.vector = wire::VECTOR_UDP;
  add_packets(normal_.packets, wire::VECTOR_UDP, 100, 3);
  (*normal_.ceilings_pps)[wire::VECTOR_UDP] = 220;
  add_flood(wire::VECTOR_UDP, 4000);
  const TrafficGroup group = get_groups().front();
  ASSERT_TRUE(group.is_signature);
  EXPECT_TRUE(group.needs_link_evidence && group.accepts_rise);
}

TEST_F(LabelsTest, ReflectionOnAHostWithoutAProfileGetsItsPort) {
  filter_.vector = wire::VECTOR_UDP;
  normal_.ceilings_pps->fill(7100);
  normal_.unseen_pps = 150;
  add_packets(samples_, wire::VECTOR_UDP, 100, 25);
  add_flood(wire::VECTOR_UDP, 15'000, [](PacketSpec& spec) { spec.source_port = 123; });
  const std::vector<TrafficGroup> groups = get_groups();
  ASSERT_EQ(groups.size(), 2);
  EXPECT_EQ(groups[0].filter.source_port, 123);
  EXPECT_TRUE(groups[0].is_signature && groups[0].has_normal_packets);
  EXPECT_EQ(groups[0].normal_pps, 150);
  EXPECT_FALSE(groups[1].is_signature);
}

TEST_F(LabelsTest, LengthOfASynWithDataAllowsForAnInsertedMssOption) {
  add_clients(wire::VECTOR_TCP_SYN, 100);
  add_flood(wire::VECTOR_TCP_SYN, 2000, [](PacketSpec& spec) { spec.payload_size = 100; });
  const TrafficGroup group = get_groups().front();
  PacketSpec spec = draw_client(wire::VECTOR_TCP_SYN);
  spec.payload_size = 100;
  ASSERT_TRUE(group.filter.matches(build_digest_input(spec)));
  spec.tcp_mss = 0;
  EXPECT_TRUE(group.filter.matches(build_digest_input(spec)));
}

TEST_F(LabelsTest, LengthOfASynWithOtherOptionsAllowsForAnInsertedMssOption) {
  // A digest input has the TCP data offset, but not the options.
  const auto set_header_size = [](DigestInput& input, uint8_t size) {
    input.bytes[DigestInput::kLengthOffset + 1] = size;
    input.bytes[DigestInput::kUpperLayerOffset + 12] = size / 4 * 16;
  };
  add_flood(wire::VECTOR_TCP_SYN, 2000);
  for (ObservedPacket& packet : samples_) set_header_size(packet.input, 36);
  DigestInput input = samples_.back().input;
  add_clients(wire::VECTOR_TCP_SYN, 100);
  const TrafficFilter signature = get_groups().front().filter;
  ASSERT_EQ(signature.pattern.upper_layer_lengths, (FieldRange{32, 36}));
  ASSERT_TRUE(signature.matches(input));
  set_header_size(input, 32);
  EXPECT_TRUE(signature.matches(input));
}

TEST_F(LabelsTest, ProvisionalPacketsDoNotHideAFloodThatHasRisen) {
  const auto set_window = [](PacketSpec& spec) { spec.tcp_window = 512; };
  add_packets(normal_.packets, wire::VECTOR_TCP_SYN, 100, 256, set_window);
  for (ObservedPacket& packet : normal_.packets) packet.is_provisional = true;
  (*normal_.ceilings_pps)[wire::VECTOR_TCP_SYN] += 200;
  add_clients(wire::VECTOR_TCP_SYN, 100);
  add_flood(wire::VECTOR_TCP_SYN, 100, set_window);
  EXPECT_FALSE(get_groups().front().is_signature);
  add_flood(wire::VECTOR_TCP_SYN, 900, set_window);
  const TrafficGroup group = get_groups().front();
  EXPECT_EQ(group.filter.pattern.tcp_window, 512);
  EXPECT_EQ(group.normal_pps, 0);
  EXPECT_TRUE(group.needs_link_evidence);
}

TEST_F(LabelsTest, SignatureWithNormalMatchesCountsOnALinkThatHasRisen) {
  const auto set_window = [](PacketSpec& spec) { spec.tcp_window = 512; };
  add_clients(wire::VECTOR_TCP_SYN, 1000);
  add_packets(normal_.packets, wire::VECTOR_TCP_SYN, 30, 8, set_window);
  add_flood(wire::VECTOR_TCP_SYN, 3000, set_window);
  const TrafficGroup group = get_groups().front();
  EXPECT_EQ(group.normal_pps, 30);
  EXPECT_TRUE(group.needs_link_evidence && group.accepts_rise);
}

TEST_F(LabelsTest, OwnSourcesHaveARateTestOfTheirOwnWithoutAProfile) {
  filter_.vector = wire::VECTOR_UDP;
  normal_ = {.internal_prefixes = {*parse_prefix("198.18.0.0/16")}};
  add_packets(samples_, wire::VECTOR_UDP, 400, 100);
  EXPECT_THAT(describe_groups(), ElementsAre("rate of udp"));
  add_flood(wire::VECTOR_UDP, 4000, [](PacketSpec& spec) {
    spec.source.bytes[0] = 198;
    spec.source.bytes[1] = 18;
  });
  const auto expected = ElementsAre("rate of udp, from 198.18.0.0/16", "rate of udp");
  EXPECT_THAT(describe_groups(), expected);
  limited_ = {{get_groups().at(0).filter, 4000}};
  samples_.resize(100);
  EXPECT_THAT(describe_groups(), expected);
}

TEST_F(LabelsTest, SingleSourceBehindAPlainLimitHasASignature) {
  filter_.vector = wire::VECTOR_UDP;
  add_clients(wire::VECTOR_UDP, 400);
  add_flood(wire::VECTOR_UDP, 700, [](PacketSpec& spec) {
    spec.source = *parse_address("192.0.2.1");
    spec.source_port = 19;
  });
  EXPECT_THAT(describe_groups(), ElementsAre("rate of udp"));
  limited_ = {{filter_, 5000}};
  EXPECT_EQ(get_groups().at(0).filter.source_port, 19);
}

TEST_F(LabelsTest, ProvenDownloadIsNoFloodAndHidesNone) {
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_TCP_ACK, 100);
  add_flood(wire::VECTOR_TCP_ACK, 4000, [](PacketSpec& spec) {
    spec.source = *parse_address("192.0.2.1");
    spec.source_port = 443;
  });
  EXPECT_THAT(describe_groups(), ElementsAre("tcp_ack, source port 443"));
  prove_last_packets(samples_, 1000);
  EXPECT_THAT(describe_groups(), IsEmpty());
  add_flood(wire::VECTOR_TCP_ACK, 2000, [](PacketSpec& spec) { spec.tcp_window = 512; });
  EXPECT_THAT(describe_groups(), ElementsAre("tcp_ack, window 512"));
}

TEST_F(LabelsTest, NewProtocolIsSignatureBelowTheCeilingOfAllTraffic) {
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_UDP, 2000);
  (*normal_.ceilings_pps)[wire::VECTOR_ANY] = 4020;
  add_flood(wire::VECTOR_ANY, 3000, [](PacketSpec& spec) { spec.protocol = 47; });
  EXPECT_THAT(describe_groups(), ElementsAre("any, protocol 47"));
  EXPECT_TRUE(get_groups().back().has_normal_packets);
}

TEST_F(LabelsTest, FloodOfManyProtocolsHasOneSignature) {
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_UDP, 4000);
  add_flood(wire::VECTOR_ANY, 2000, [&](PacketSpec& spec) {
    spec.protocol = 64 + random_() % 192;
    spec.payload_size = 900;
  });
  EXPECT_THAT(describe_groups(), testing::Contains("any, length 900"));
}

TEST_F(LabelsTest, FloodOfManyProtocolsGetsARuleWithoutTheUsualProtocols) {
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_UDP, 100);
  add_flood(wire::VECTOR_ANY, 2000, [&](PacketSpec& spec) {
    spec.protocol = 64 + random_() % 192;
    spec.payload_size += 8;  // The clients' lengths include a UDP header.
  });
  EXPECT_THAT(describe_groups(), testing::Not(testing::Contains("rate of any")));
  const std::vector<TrafficGroup> groups = get_groups();
  const TrafficGroup& group = groups.at(groups.size() - 2);
  EXPECT_TRUE(group.is_signature);
  EXPECT_THAT(group.filter.pattern.excluded_protocols, ElementsAre(1, 6, 17));
}

TEST_F(LabelsTest, RandomPortsAtAServerGiveASignatureWithoutItsPort) {
  filter_.vector = wire::VECTOR_UDP;
  add_clients(wire::VECTOR_UDP, 1000);
  add_flood(wire::VECTOR_UDP, 9000, [&](PacketSpec& spec) { spec.destination_port = random_(); });
  const std::vector<TrafficGroup> groups = get_groups();
  EXPECT_EQ(groups.front().filter.pattern.destination_ports,
            complement_ranges(FieldSet{{443, 443}}));
  EXPECT_THAT(describe_groups(), testing::SizeIs(1));
}

// A NAT's clients receive from a few services, and 5% from peers with any port. A signature of the
// flood's packets to system ports would cover 1.6% of it.
TEST_F(LabelsTest, SignatureWithLittleCoverageDoesNotExemptRandomPortsAtANat) {
  filter_.vector = wire::VECTOR_UDP;
  const auto edit_client = [&](PacketSpec& spec) {
    spec.destination_port = 1024 + random_() % 64512;
    if (random_() % 20 > 0) spec.source_port = std::array{443, 443, 3478, 27015}[random_() % 4];
  };
  add_packets(normal_.packets, wire::VECTOR_UDP, 115'000, 1024, edit_client);
  (*normal_.ceilings_pps)[wire::VECTOR_UDP] += 2 * 140'000;
  add_packets(samples_, wire::VECTOR_UDP, 115'000, 460, edit_client);
  add_packets(samples_, wire::VECTOR_UDP, 900'000, 3600, [&](PacketSpec& spec) {
    store_big_u32(spec.source.bytes.data(), random_());
    spec.source_port = random_();
    spec.destination_port = random_();
  });
  const std::vector<TrafficGroup> groups = get_groups();
  const auto count_matches = [&](std::span<const ObservedPacket> packets) {
    return std::ranges::count_if(packets, [&](const ObservedPacket& packet) {
      return groups[find_group(groups, packet).value()].is_signature;
    });
  };
  EXPECT_GT(count_matches(std::span(samples_).last(3600)), 0.99 * 3600);
  EXPECT_LT(count_matches(std::span(samples_).first(460)), 0.08 * 460);
}

TEST_F(LabelsTest, RandomPortsAtAResolverAreCoveredAtAllLengths) {
  filter_.vector = wire::VECTOR_UDP;
  const auto edit_query = [](PacketSpec& spec) { spec.destination_port = 53; };
  add_packets(normal_.packets, wire::VECTOR_UDP, 7000, 700, edit_query);
  add_packets(normal_.packets, wire::VECTOR_DNS_RESPONSE, 3000, 300, [&](PacketSpec& spec) {
    spec.destination_port = 1024 + random_() % 64512;
    if (random_() % 10 == 0) spec.payload_size = 400 + random_() % 800;
  });
  (*normal_.ceilings_pps)[wire::VECTOR_UDP] += 22'000;
  add_packets(samples_, wire::VECTOR_UDP, 7000, 1750, edit_query);
  add_flood(wire::VECTOR_UDP, 10'000, [&](PacketSpec& spec) {
    spec.destination_port = random_();
    spec.payload_size = 20 + random_() % 1380;
  });
  EXPECT_THAT(describe_groups(), ElementsAre("udp, source port not 53, destination port not 53"));
}

TEST_F(LabelsTest, LengthsBetweenTheNormalOnesAreASignature) {
  filter_.vector = wire::VECTOR_UDP;
  add_clients(wire::VECTOR_UDP, 400);
  add_packets(normal_.packets, wire::VECTOR_UDP, 400, 256,
              [&](PacketSpec& spec) { spec.payload_size = 1200 + random_() % 200; });
  add_flood(wire::VECTOR_UDP, 9000,
            [&](PacketSpec& spec) { spec.payload_size = 392 + random_() % 101; });
  EXPECT_THAT(describe_groups(), ElementsAre("udp, length 400-500"));
}

TEST_F(LabelsTest, HeavyFlowsWithANewValueAreNoSignature) {
  filter_.vector = wire::VECTOR_UDP;
  add_clients(wire::VECTOR_UDP, 4000);
  for (int rank = 1; rank <= 12; ++rank) {
    const PacketSpec flow = draw_client(wire::VECTOR_UDP);
    add_packets(samples_, wire::VECTOR_UDP, 600.0 / rank, 150 / rank, [&](PacketSpec& spec) {
      spec = flow;
      spec.payload_size = 1350;
      spec.payload_prefix = random_();
    });
  }
  EXPECT_FALSE(get_groups().front().is_signature);
}

TEST_F(LabelsTest, SmallReflectionHasASignatureBesideARisingService) {
  filter_.vector = wire::VECTOR_UDP;
  const auto use_dns_port = [](PacketSpec& spec) { spec.destination_port = 53; };
  add_clients(wire::VECTOR_UDP, 500);
  add_packets(normal_.packets, wire::VECTOR_UDP, 150, 77, use_dns_port);
  add_packets(samples_, wire::VECTOR_UDP, 1000, 250, use_dns_port);
  add_flood(wire::VECTOR_UDP, 120, [&](PacketSpec& spec) {
    spec.source_port = 123;
    spec.destination_port = 1024 + random_() % 60000;
  });
  EXPECT_EQ(get_groups().front().filter.source_port, 123);
}

TEST_F(LabelsTest, KnownIssueFloodFromANewPrefixIsMissedBesideAnotherFlood) {
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_UDP, 200);
  add_flood(wire::VECTOR_UDP, 1200, [](PacketSpec& spec) {
    spec.source.bytes[0] = 100;
    spec.source.bytes[1] = 64;
  });
  const auto has_udp_group = testing::Contains(testing::HasSubstr("udp"));
  ASSERT_THAT(describe_groups(), has_udp_group);
  add_flood(wire::VECTOR_ICMP, 1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(describe_groups(), has_udp_group), R"({ "icmp" })");
}

TEST_F(LabelsTest, KnownIssueEarlierPeakOfAnotherLinkHidesAFlood) {
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_UDP, 300);
  add_flood(wire::VECTOR_UDP, 450);
  const auto has_rate_test = [&] {
    const TrafficGroup group = get_groups().back();
    return !group.is_outside_flood || group.surplus_pps > 0;
  };
  ASSERT_TRUE(has_rate_test());
  (*normal_.ceilings_pps)[wire::VECTOR_UDP] += 2 * 600;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_rate_test()), "has_rate_test");
}

TEST_F(LabelsTest, FragmentedReflectionGetsNoLengthRuleThatMatchesClients) {
  filter_.vector = wire::VECTOR_UDP;
  add_clients(wire::VECTOR_UDP, 256);
  add_packets(normal_.packets, wire::VECTOR_UDP, 24, 24,
              [](PacketSpec& spec) { spec.payload_size = 1200; });
  for (const uint16_t offset : {0, 185, 370}) {
    add_flood(wire::VECTOR_UDP, 2000, [&](PacketSpec& spec) {
      spec.source_port = 123;
      spec.fragment_offset = offset;
      spec.has_more_fragments = offset < 370;
      spec.payload_size = offset == 0 ? 1200 : 1208;
    });
  }
  EXPECT_THAT(describe_groups(), ElementsAre("fragment, protocol 17"));
  EXPECT_FALSE(normal_.packets.back().fits(get_groups().front().filter));
  // The reflection's unfragmented packets get a signature of their own.
  add_flood(wire::VECTOR_UDP, 2000, [](PacketSpec& spec) {
    spec.source_port = 123;
    spec.payload_size = 1200;
  });
  EXPECT_THAT(describe_groups(), testing::Contains(testing::HasSubstr("123")));
  for (const TrafficGroup& group : get_groups())
    EXPECT_FALSE(group.is_signature && normal_.packets.back().fits(group.filter));
}

TEST_F(LabelsTest, LaterFragmentsOfASmallReflectionAreNoCrowd) {
  filter_.vector = wire::VECTOR_UDP;
  add_clients(wire::VECTOR_UDP, 300);
  add_packets(normal_.packets, wire::VECTOR_UDP, 24, 24,
              [](PacketSpec& spec) { spec.payload_size = 1200; });
  for (const uint16_t offset : {0, 185, 370}) {
    add_flood(wire::VECTOR_UDP, 800, [&](PacketSpec& spec) {
      spec.source_port = 389;
      spec.fragment_offset = offset;
      spec.has_more_fragments = offset < 370;
      spec.payload_size = offset == 0 ? 1200 : 1208;
    });
  }
  TrafficFilter port_rule = filter_;
  port_rule.source_port = 389;
  limited_.push_back({.filter = port_rule});
  EXPECT_THAT(describe_groups(), testing::Contains("fragment, protocol 17"));
}

TEST_F(LabelsTest, SamplingErrorOfCeilingsHidesNoNewVector) {
  filter_.vector = wire::VECTOR_ANY;
  normal_.ceilings_pps->fill(720);
  add_clients(wire::VECTOR_TCP_ACK, 100);
  add_flood(wire::VECTOR_UDP, 400);
  EXPECT_THAT(describe_groups(), ElementsAre("udp"));
}

TEST_F(LabelsTest, FixedFingerprintGivesMostPortableSignature) {
  add_clients(wire::VECTOR_TCP_SYN, 400);
  add_flood(wire::VECTOR_TCP_SYN, 8000, [](PacketSpec& spec) {
    spec.tcp_mss = 0;
    spec.tcp_window = 512;
    spec.ttl = 240;
  });
  EXPECT_THAT(describe_groups(), ElementsAre("tcp_syn, length 20"));
}

TEST_F(LabelsTest, CombinationOfNormalValuesIsSignature) {
  add_clients(wire::VECTOR_TCP_SYN, 400);
  add_flood(wire::VECTOR_TCP_SYN, 8000, [](PacketSpec& spec) {
    spec.tcp_window = 8192;
    spec.ttl = 52;
  });
  EXPECT_THAT(describe_groups(), ElementsAre("tcp_syn, window 8192, TTL 0-95"));
}

TEST_F(LabelsTest, CopiesAndCrowdsNeverGiveSignature) {
  for (int trial = 0; trial < 200; ++trial) {
    reset_traffic();
    add_clients(trial % 2 == 0 ? wire::VECTOR_TCP_SYN : wire::VECTOR_UDP, 200);
    filter_.vector = trial % 2 == 0 ? wire::VECTOR_TCP_SYN : wire::VECTOR_UDP;
    add_flood(filter_.vector, 4000);
    // A crowd from a new prefix, within 8 times the earlier peak.
    add_flood(filter_.vector, 1200,
              [](PacketSpec& spec) { spec.source.bytes[0] = spec.source.bytes[1] = 9; });
    ASSERT_THAT(describe_groups(), ElementsAre(testing::StartsWith("rate of")));
  }
}

TEST_F(LabelsTest, SourceSignatureOmitsPrefixOfNewClients) {
  const auto use_network = [](uint8_t byte) {
    return [byte](PacketSpec& spec) { std::fill_n(spec.source.bytes.begin(), 3, byte); };
  };
  add_clients(wire::VECTOR_TCP_SYN, 200);
  add_flood(wire::VECTOR_TCP_SYN, 4000, use_network(9));
  add_flood(wire::VECTOR_TCP_SYN, 200, use_network(77));
  EXPECT_THAT(describe_groups(), ElementsAre("tcp_syn, from 9.9.9.0/24"));
}

TEST_F(LabelsTest, PortOfAlertIsSignatureIfNormalPacketsLackIt) {
  filter_.vector = wire::VECTOR_UDP;
  filter_.source_port = 19;
  add_clients(wire::VECTOR_UDP, 2000);
  add_flood(wire::VECTOR_UDP, 400, [](PacketSpec& spec) { spec.source_port = 19; });
  const TrafficGroup group = get_groups().at(0);
  EXPECT_TRUE(group.is_signature && group.has_normal_packets);
}

TEST_F(LabelsTest, ClientsAreNoSignatureAfterLearnedFloodEnds) {
  add_packets(normal_.packets, wire::VECTOR_TCP_SYN, 8000, 256,
              [](PacketSpec& spec) { spec.tcp_mss = 0; });
  add_packets(samples_, wire::VECTOR_TCP_SYN, 30, 100);
  EXPECT_THAT(describe_groups(), ElementsAre("rate of tcp_syn"));
}

TEST_F(LabelsTest, EndedTransferDoesNotHideASignature) {
  filter_.vector = wire::VECTOR_ANY;
  add_packets(normal_.packets, wire::VECTOR_UDP, 8000, 1024);
  (*normal_.ceilings_pps)[wire::VECTOR_UDP] += 20'000;
  add_flood(wire::VECTOR_UDP, 400, [](PacketSpec& spec) { spec.source_port = 123; });
  const TrafficGroup group = get_groups().front();
  EXPECT_TRUE(group.is_signature);
  EXPECT_EQ(group.filter.source_port, 123);
}

TEST_F(LabelsTest, KnownServiceThatRisesBesideAFloodIsNoSignatureWithinACrowd) {
  const auto edit_service = [](PacketSpec& spec) { spec.destination_port = 1194; };
  const auto has_udp_signature = [&] {
    return std::ranges::any_of(get_groups(), [](const TrafficGroup& group) {
      return group.is_signature && group.filter.vector == wire::VECTOR_UDP;
    });
  };
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_TCP_SYN, 100);
  add_clients(wire::VECTOR_UDP, 400);
  add_packets(normal_.packets, wire::VECTOR_UDP, 20, 13, edit_service);
  add_packets(samples_, wire::VECTOR_UDP, 1100, 275, edit_service);
  EXPECT_TRUE(has_udp_signature());  // Nothing else explains the alert.
  add_flood(wire::VECTOR_TCP_SYN, 2000, [](PacketSpec& spec) { spec.tcp_window = 512; });
  EXPECT_FALSE(has_udp_signature());
  EXPECT_EQ(describe_groups().size(), 1);
  add_packets(samples_, wire::VECTOR_UDP, 3000, 750, edit_service);
  EXPECT_TRUE(has_udp_signature());
}

TEST_F(LabelsTest, KnownIssueRareServiceThatRisesIsASignature) {
  const auto edit_service = [](PacketSpec& spec) { spec.destination_port = 53; };
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_TCP_SYN, 100);
  add_clients(wire::VECTOR_UDP, 1200);
  add_packets(normal_.packets, wire::VECTOR_UDP, 5, 1, edit_service);
  add_packets(samples_, wire::VECTOR_UDP, 400, 100, edit_service);
  add_flood(wire::VECTOR_TCP_SYN, 2000, [](PacketSpec& spec) { spec.tcp_window = 512; });
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(describe_groups(), ElementsAre("tcp_syn, window 512")),
                          "udp, destination port 53");
}

TEST_F(LabelsTest, SteadyTransferDoesNotHideTheSurplus) {
  const auto edit_transfer = [](PacketSpec& spec) { spec.source = *parse_address("192.0.2.1"); };
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_TCP_SYN, 40);
  add_clients(wire::VECTOR_TCP_ACK, 400);
  add_packets(normal_.packets, wire::VECTOR_TCP_ACK, 400, 256,
              [](PacketSpec& spec) { spec.source = *parse_address("192.0.2.0"); });
  add_packets(samples_, wire::VECTOR_TCP_ACK, 800, 200, edit_transfer);
  (*normal_.ceilings_pps)[wire::VECTOR_TCP_ACK] += 800;
  prove_last_packets(normal_.packets, 256);
  prove_last_packets(samples_, 200);
  EXPECT_NEAR(get_groups().at(1).surplus_pps, 0, 1);
  add_packets(samples_, wire::VECTOR_TCP_ACK, 300, 75);
  EXPECT_NEAR(get_groups().at(1).surplus_pps, 300, 1);
  add_packets(samples_, wire::VECTOR_TCP_ACK, 200, 50);
  EXPECT_THAT(describe_groups(), ElementsAre("rate of tcp_ack"));
}

TEST_F(LabelsTest, SynFloodAtAVictimWithoutTcpClientsExplainsTheAlert) {
  filter_.vector = wire::VECTOR_ANY;
  normal_.are_answers_visible = true;
  add_clients(wire::VECTOR_UDP, 100);
  add_packets(samples_, wire::VECTOR_UDP, 200, 50);
  add_flood(
      wire::VECTOR_TCP_SYN, 2000, [](PacketSpec& spec) { spec.tcp_mss = 0; },
      Handshake::kIncomplete);
  const TrafficGroup group = get_groups().back();
  ASSERT_EQ(group.filter.vector, wire::VECTOR_UDP);
  EXPECT_TRUE(group.is_outside_flood);
  EXPECT_EQ(group.surplus_pps, 0);
}

TEST_F(LabelsTest, NamedVectorThatProfileLacksIsSignatureWithinMargin) {
  add_clients(wire::VECTOR_TCP_SYN, 200);
  add_packets(samples_, wire::VECTOR_ICMP, 7, 40);
  filter_.vector = wire::VECTOR_ICMP;
  EXPECT_THAT(describe_groups(), ElementsAre("icmp"));
  filter_.vector = wire::VECTOR_ANY;
  EXPECT_THAT(describe_groups(), IsEmpty());
}

TEST_F(LabelsTest, TenfoldRiseOfQuietVectorIsNoCrowd) {
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_UDP, 30);
  add_flood(wire::VECTOR_UDP, 270);
  add_flood(wire::VECTOR_ICMP, 2000);
  EXPECT_THAT(describe_groups(), ElementsAre("rate of udp", "icmp"));
}

TEST_F(LabelsTest, EmptyProfileLabelsNothing) {
  add_flood(wire::VECTOR_TCP_SYN, 8000, [](PacketSpec& spec) { spec.tcp_mss = 0; });
  EXPECT_THAT(describe_groups(), ElementsAre("rate of tcp_syn"));
}

TEST_F(LabelsTest, VisibleAnswersTurnRateTestOff) {
  normal_.are_answers_visible = true;
  add_clients(wire::VECTOR_TCP_SYN, 100);
  add_flood(wire::VECTOR_TCP_SYN, 8000);
  EXPECT_THAT(describe_groups(), IsEmpty());
}

TEST_F(LabelsTest, ForgedInternalSourcesAreSignatureDespiteInternalClients) {
  normal_.are_answers_visible = true;
  normal_.internal_prefixes = {*parse_prefix("23.40.0.0/14")};
  add_clients(wire::VECTOR_TCP_SYN, 100);
  add_flood(
      wire::VECTOR_TCP_SYN, 8000,
      [](PacketSpec& spec) {
        spec.source.bytes[0] = 23;
        spec.source.bytes[1] = 40 + spec.source.bytes[1] % 4;
      },
      Handshake::kIncomplete);
  EXPECT_THAT(describe_groups(), ElementsAre("tcp_syn, from 23.40.0.0/14"));
  EXPECT_NEAR(get_groups()[0].normal_pps, 100, 1);
}

TEST_F(LabelsTest, AlertWithoutVectorGivesGroupForEachFloodingVector) {
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_TCP_ACK, 400);
  add_clients(wire::VECTOR_UDP, 400);
  add_clients(wire::VECTOR_DNS_RESPONSE, 100);
  add_flood(wire::VECTOR_UDP, 6000, [](PacketSpec& spec) { spec.source_port = 123; });
  add_flood(wire::VECTOR_DNS_RESPONSE, 3000, [](PacketSpec& spec) { spec.payload_size += 1000; });
  add_flood(wire::VECTOR_ICMP, 300);
  add_flood(wire::VECTOR_UDP, 300, [](PacketSpec& spec) { spec.protocol = 47; });
  EXPECT_THAT(describe_groups(), ElementsAre("dns_response, length 1038-65535",
                                             "udp, source port 123", "icmp", "any, protocol 47"));
}

TEST_F(LabelsTest, TransferOfOneHostIsNoSignature) {
  filter_.vector = wire::VECTOR_ANY;
  add_clients(wire::VECTOR_TCP_ACK, 2000);
  add_packets(samples_, wire::VECTOR_TCP_ACK, 1500, 400, [](PacketSpec& spec) {
    spec.source.bytes = {45, 12, 0, 1};
    spec.source_port = 50000;
    spec.payload_size = 1400;
  });
  EXPECT_THAT(describe_groups(), ElementsAre("rate of tcp_ack"));
}

TEST_F(LabelsTest, AcknowledgmentsOfCrowdAreNotJudgedByRate) {
  filter_.vector = wire::VECTOR_ANY;
  normal_.are_answers_visible = true;
  add_clients(wire::VECTOR_TCP_SYN, 100);
  add_clients(wire::VECTOR_TCP_ACK, 100);
  add_flood(wire::VECTOR_TCP_SYN, 3000, {}, Handshake::kComplete);
  add_flood(wire::VECTOR_TCP_ACK, 3000);
  EXPECT_THAT(describe_groups(), IsEmpty());
}

TEST_F(LabelsTest, LimitedSignatureKeepsRateTestOffUntilRestExceedsFourCeilings) {
  add_clients(wire::VECTOR_TCP_SYN, 100);
  limited_.push_back({filter_});
  limited_[0].filter.upper_layer_length = 20;
  add_flood(wire::VECTOR_TCP_SYN, 700);
  EXPECT_THAT(describe_groups(), ElementsAre("tcp_syn, length 20"));
  limited_.push_back({filter_, 200});
  EXPECT_THAT(describe_groups(), ElementsAre("tcp_syn, length 20", "rate of tcp_syn"));
}

}  // namespace
}  // namespace bifrost
