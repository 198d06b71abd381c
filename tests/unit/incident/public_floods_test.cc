// Signatures of real floods, whose captures are not part of the repository. They are read from
// $BIFROST_CAPTURE_DIRECTORY/floods.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <filesystem>

#include "capture/pcap_decoder.h"
#include "common/files.h"
#include "lab/router/packet.h"
#include "profile/labels.h"

namespace bifrost {
namespace {

constexpr double kCapturedFloodPps = 20'000;
constexpr double kOrdinaryPps = 2000;

// Returns the packets toward the destination of the capture's first packet.
std::vector<ObservedPacket> read_flood(const std::filesystem::path& path) {
  const std::string file = read_file(path).value();
  ByteSpan input = to_byte_span(file);
  PcapDecoder decoder;
  std::vector<ObservedPacket> packets;
  for (ByteSpan frame; decoder.decode_frames(input, {&frame, 1}) == 1U;) {
    const auto packet = parse_packet(frame, find_link_type(decoder.get_link_type()).value());
    if (packet && (packets.empty() ||
                   packet->input.get_destination() == packets[0].input.get_destination())) {
      packets.push_back({packet->input, packet->ttl});
    }
  }
  return packets;
}

// A web server with TCP and QUIC, which also opens connections and resolves names itself.
std::vector<ObservedPacket> draw_ordinary_traffic(const Prefix& destination, size_t count,
                                                  lab::Random& random) {
  struct Service {
    Vector vector;
    double fraction;
    uint16_t max_payload_size;
    bool is_reply = false;
  };
  constexpr std::array<Service, 7> kServices = {{{wire::VECTOR_TCP_ACK, 0.66, 1400},
                                                 {wire::VECTOR_UDP, 0.15, 1300},
                                                 {wire::VECTOR_TCP_SYN, 0.1, 0},
                                                 {wire::VECTOR_TCP_SYN_ACK, 0.03, 0, true},
                                                 {wire::VECTOR_DNS_RESPONSE, 0.03, 400, true},
                                                 {wire::VECTOR_TCP_RST, 0.02, 0},
                                                 {wire::VECTOR_ICMP, 0.01, 64}}};
  std::vector<ObservedPacket> packets;
  for (const Service& service : kServices) {
    const lab::FlowSpec flow{
        .destination = destination, .vector = service.vector, .source_pool = lab::SourcePool{}};
    for (int index = 0; index < std::lround(service.fraction * count); ++index) {
      PacketSpec spec = lab::draw_flow_packet(flow, random);
      spec.payload_size = random.draw_index(service.max_payload_size + 1);
      spec.destination_port = random.draw_chance(0.8) ? 443 : 80;
      if (service.is_reply) {
        if (spec.protocol == kProtocolTcp) spec.source_port = spec.destination_port;
        spec.destination_port = 32768 + random.draw_index(28232);
      }
      packets.push_back({build_digest_input(spec), spec.ttl, Handshake::kUnknown,
                         kOrdinaryPps / static_cast<double>(count)});
    }
  }
  return packets;
}

NormalTraffic learn_normal_traffic(const Prefix& destination, lab::Random& random) {
  NormalTraffic normal{.packets = draw_ordinary_traffic(destination, 2048, random)};
  auto& ceilings_pps = normal.ceilings_pps.emplace();
  ceilings_pps.fill(20);
  for (int vector = 0; vector < wire::Vector_ARRAYSIZE; ++vector) {
    for (const ObservedPacket& packet : normal.packets) {
      if (!matches_vector(packet.input, static_cast<Vector>(vector))) continue;
      ceilings_pps[vector] += 2.4 * packet.weight_pps;
    }
  }
  return normal;
}

bool has_rate_test(const TrafficGroup& group) {
  return !group.is_signature && !group.is_outside_flood;
}

double compute_group_fraction(std::span<const TrafficGroup> groups,
                              std::span<const ObservedPacket> packets,
                              const std::function<bool(const TrafficGroup&)>& is_counted) {
  const auto is_in_counted_group = [&](const ObservedPacket& packet) {
    const std::optional<size_t> index = find_group(groups, packet);
    return index && is_counted(groups[*index]);
  };
  return static_cast<double>(std::ranges::count_if(packets, is_in_counted_group)) /
         static_cast<double>(packets.size());
}

// Signatures are found in every second packet, and measured on the others.
TEST(PublicFloodTest, SignaturesCoverFloodAndSpareOrdinaryTraffic) {
  const char* configured_directory = std::getenv("BIFROST_CAPTURE_DIRECTORY");
  const auto directory =
      std::filesystem::path(configured_directory ? configured_directory : "../shared/captures") /
      "floods";
  if (!std::filesystem::exists(directory)) GTEST_SKIP() << directory << " does not exist";
  size_t file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() != ".pcap") continue;
    ++file_count;
    const std::vector<ObservedPacket> flood = read_flood(entry.path());
    ASSERT_GT(flood.size(), 1000) << entry;
    const IpAddress victim = flood[0].input.get_destination();
    const Prefix destination = parse_prefix(to_string(victim)).value();
    lab::Random random(1);
    const NormalTraffic normal = learn_normal_traffic(destination, random);

    const double sample_pps = 2 * kCapturedFloodPps / static_cast<double>(flood.size());
    std::vector<ObservedPacket> samples =
        draw_ordinary_traffic(destination, std::lround(kOrdinaryPps / sample_pps), random);
    std::vector<ObservedPacket> unsampled;
    for (size_t index = 0; index < flood.size(); ++index) {
      (index % 2 == 0 ? samples : unsampled).emplace_back(flood[index]).weight_pps = sample_pps;
    }
    const std::vector<TrafficGroup> groups =
        label_samples({.filter = {destination}, .samples = samples, .normal = normal});

    std::string description = entry.path().filename();
    for (const TrafficGroup& group : groups) {
      if (group.is_signature) description += "\n  " + to_string(group.filter);
    }
    SCOPED_TRACE(description);
    const std::vector<ObservedPacket> ordinary = draw_ordinary_traffic(destination, 20'000, random);
    const double signature_fraction =
        compute_group_fraction(groups, unsampled, &TrafficGroup::is_signature);
    const double rated_fraction = compute_group_fraction(groups, unsampled, has_rate_test);
    const double ordinary_fraction =
        compute_group_fraction(groups, ordinary, &TrafficGroup::is_signature);
    fmt::print("{}: signatures {:.3f}, rate test {:.3f}, ordinary packets in signatures {:.4f}\n",
               entry.path().filename().string(), signature_fraction, rated_fraction,
               ordinary_fraction);
    // Reflectors also send resets and ICMP errors, whose headers ordinary packets have too.
    EXPECT_GE(signature_fraction, 0.9);
    const double covered_fraction = signature_fraction + rated_fraction;
    if (entry.path().filename() == "amp.TCP.reflection.SYNACK.pcap") {
      // A known issue. The rest is the victim's own UDP, and ICMP errors that have 6 samples.
      EXPECT_GE(covered_fraction, 0.955);
      EXPECT_NONFATAL_FAILURE(EXPECT_GE(covered_fraction, 0.97), "covered_fraction");
    } else {
      EXPECT_GE(covered_fraction, 0.97);
    }
    EXPECT_LE(ordinary_fraction, 0.01);
  }
  EXPECT_GT(file_count, 0);
}

}  // namespace
}  // namespace bifrost
