// Compares the parsers with tshark on real captures, which are not part of the repository. They are
// read from $BIFROST_CAPTURE_DIRECTORY.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/algorithm/string.hpp>
#include <cstdio>
#include <map>

#include "capture/capture_file.h"
#include "capture/pcap_decoder.h"
#include "capture/sflow.h"
#include "capture/tunnel.h"
#include "common/files.h"
#include "tests/unit/capture/capture_builders.h"

namespace bifrost {
namespace {

namespace fs = std::filesystem;

// Maps a field name to its occurrences in one frame, outermost first.
using Dissection = std::map<std::string, std::vector<std::string>>;

std::vector<std::string> split_text(const std::string& text, char separator) {
  std::vector<std::string> parts;
  if (!text.empty()) boost::split(parts, text, [&](char c) { return c == separator; });
  return parts;
}

std::vector<Dissection> run_tshark(const fs::path& path) {
  const std::vector<std::string> fields = split_text(
      "frame.time_epoch frame.protocols ip.src ip.dst ip.proto ip.len ip.hdr_len ip.id "
      "ip.frag_offset ipv6.src ipv6.dst tcp.srcport tcp.dstport tcp.seq_raw udp.srcport "
      "udp.dstport udp.length icmpv6.checksum _ws.malformed",
      ' ');
  const std::string command = fmt::format(
      "tshark -n -o ip.defragment:false -o ipv6.defragment:false -r '{}' -T fields -e {} "
      "2>/dev/null",
      path.string(), fmt::join(fields, " -e "));
  FILE* output = popen(command.c_str(), "r");
  std::vector<Dissection> frames;
  for (std::array<char, 8192> line; fgets(line.data(), line.size(), output) != nullptr;) {
    const auto values = split_text(boost::erase_tail_copy(std::string(line.data()), 1), '\t');
    Dissection& frame = frames.emplace_back();
    for (size_t i = 0; i < fields.size(); ++i) frame[fields[i]] = split_text(values.at(i), ',');
  }
  EXPECT_EQ(pclose(output), 0) << command;
  return frames;
}

// Compares `input` with the outermost IP packet of `frame`, and removes that packet's fields.
void compare_packet(const DigestInput& input, Dissection& frame) {
  const auto take_text = [&](const std::string& field) {
    std::string value = frame.at(field).at(0);
    frame[field].erase(frame[field].begin());
    return value;
  };
  const auto take_number = [&](const std::string& field) {
    return std::stoul(take_text(field), nullptr, 0);
  };
  const std::string family = input.is_ipv6() ? "ipv6" : "ip";
  EXPECT_EQ(to_string(input.get_source()), take_text(family + ".src"));
  EXPECT_EQ(to_string(input.get_destination()), take_text(family + ".dst"));
  if (!input.is_ipv6()) {
    EXPECT_EQ(input.get_protocol(), take_number("ip.proto"));
    EXPECT_EQ(input.get_upper_layer_length(), take_number("ip.len") - take_number("ip.hdr_len"));
    EXPECT_EQ(load_big_u16(&input.bytes[4]), take_number("ip.id"));
    EXPECT_EQ(input.get_fragment_offset(), take_number("ip.frag_offset"));
  }
  const uint8_t* upper_layer = &input.bytes[DigestInput::kUpperLayerOffset];
  if (input.get_protocol() == kProtocolIcmpv6) {
    EXPECT_EQ(load_big_u16(upper_layer + 2), take_number("icmpv6.checksum"));
  }
  if (!input.get_source_port()) return;
  const bool is_tcp = input.get_protocol() == kProtocolTcp;
  EXPECT_EQ(input.get_source_port(), take_number(is_tcp ? "tcp.srcport" : "udp.srcport"));
  EXPECT_EQ(input.get_destination_port(), take_number(is_tcp ? "tcp.dstport" : "udp.dstport"));
  if (is_tcp) {
    EXPECT_EQ(load_big_u32(upper_layer + 4), take_number("tcp.seq_raw"));
  } else {
    EXPECT_EQ(load_big_u16(upper_layer + 4), take_number("udp.length"));
  }
}

std::vector<DigestInput> extract_inner_packets(const Frame& outer, const std::string& protocols) {
  std::vector<DigestInput> inputs;
  if (boost::contains(protocols, ":sflow")) {
    const ByteSpan udp = parse_packet(outer.bytes, outer.link_type).value().upper_layer;
    const FlowDatagram datagram = parse_sflow_datagram(udp.subspan(8)).value();
    for (const FlowRecord& record : datagram.records)
      inputs.push_back(std::get<SampledHeader>(record.content).input);
  }
  for (const auto& [name, type] :
       {std::pair(":erspan", TunnelType::kErspan), std::pair(":vxlan", TunnelType::kVxlan)}) {
    if (!boost::contains(protocols, name)) continue;
    Frame inner = outer;
    EXPECT_EQ(decapsulate_frame(inner, {type}), std::nullopt);
    if (const auto packet = parse_packet(inner.bytes, inner.link_type)) {
      inputs.push_back(packet->input);
    }
  }
  return inputs;
}

void compare_frame(const CapturedPacket& packet, const Frame& frame, Dissection expected) {
  const int64_t time_ns = packet.time.value().time_since_epoch().count();
  EXPECT_EQ(fmt::format("{}.{:09}", time_ns / 1'000'000'000, time_ns % 1'000'000'000),
            expected["frame.time_epoch"].at(0));
  const std::string protocols = expected["frame.protocols"].at(0);
  if (packet.input) {
    compare_packet(*packet.input, expected);
  } else if (boost::contains(protocols, ":mpls:pweth")) {
    // An Ethernet pseudowire is a customer's tunnel, which stays closed.
    EXPECT_EQ(packet.input.error(), SkipReason::kUnsupportedLinkType);
    return;
  } else if (packet.input.error() != SkipReason::kNotIp) {
    EXPECT_FALSE(expected["_ws.malformed"].empty());
    return;
  }
  for (const DigestInput& input : extract_inner_packets(frame, protocols)) {
    compare_packet(input, expected);
  }
  for (const auto* field : {"ip.dst", "ipv6.dst", "tcp.dstport", "udp.dstport"}) {
    EXPECT_TRUE(expected[field].empty()) << "tshark found another " << field << " in " << protocols;
  }
}

TEST(RealCaptures, EveryFrameEqualsTheDissectionOfTshark) {
  const char* configured_directory = std::getenv("BIFROST_CAPTURE_DIRECTORY");
  const fs::path directory = configured_directory ? configured_directory : "../shared/captures";
  if (!fs::exists(directory)) GTEST_SKIP() << directory << " does not exist";
  size_t file_count = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (!entry.path().extension().string().starts_with(".pcap")) continue;
    ++file_count;
    const std::string file = read_file(entry.path()).value();
    const auto packets = parse_capture_file(to_byte_span(file)).value();
    const std::vector<Dissection> expected = run_tshark(entry.path());
    ASSERT_EQ(packets.size(), expected.size()) << entry;
    PcapDecoder decoder;
    ByteSpan input = to_byte_span(file);
    for (size_t index = 0; index < packets.size(); ++index) {
      SCOPED_TRACE(fmt::format("{} frame {}", entry.path().string(), index + 1));
      ByteSpan bytes;
      ASSERT_EQ(decoder.decode_frames(input, {&bytes, 1}), 1U);
      compare_frame(packets[index], {bytes, find_link_type(decoder.get_link_type()).value()},
                    expected[index]);
    }
  }
  EXPECT_GT(file_count, 0);
}

}  // namespace
}  // namespace bifrost
