#include "capture/pcap_decoder.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "capture/capture_file.h"
#include "tests/unit/capture/capture_builders.h"

namespace bifrost {
namespace {

using testing::HasSubstr;

std::string generate_file(const std::vector<std::string>& frames) {
  PcapngBuilder builder;
  if (*rc::gen::arbitrary<bool>()) {
    append_pcap_header(builder.file);
    for (const auto& frame : frames) append_pcap_record(builder.file, to_byte_span(frame), {});
    return builder.file;
  }
  builder.add_section(*rc::gen::arbitrary<bool>());
  builder.add_interface(1);
  for (const std::string& frame : frames) {
    builder.add_packet(0, 0, frame);
    builder.add_block(0x0bad, frame);
  }
  return builder.file;
}

std::string get_error(const std::string& file) {
  const auto packets = parse_capture_file(to_byte_span(file));
  return packets ? "no error" : packets.error().message;
}

TEST(PcapDecoder, DecodesTheSameFramesHoweverTheStreamIsSplit) {
  EXPECT_TRUE(rc::check([](const std::vector<std::string>& expected) {
    const std::string file = generate_file(expected);
    const size_t piece_size = *rc::gen::inRange(1, 200);
    PcapDecoder decoder;
    std::vector<std::string> actual;
    std::string buffer;
    for (size_t offset = 0; offset < file.size(); offset += piece_size) {
      buffer += file.substr(offset, piece_size);
      ByteSpan input = to_byte_span(buffer);
      std::array<ByteSpan, 3> frames;
      while (const size_t count = decoder.decode_frames(input, frames).value()) {
        for (size_t i = 0; i < count; ++i) actual.emplace_back(to_string_view(frames[i]));
      }
      buffer.erase(0, buffer.size() - input.size());
    }
    RC_ASSERT(actual == expected);
    RC_ASSERT(decoder.validate_end(to_byte_span(buffer)).has_value());
  }));
}

TEST(CaptureFile, ReadsMixedLinkTypesResolutionsAndSections) {
  const PacketSpec spec = make_syn(7, "2001:db8::1");
  PcapngBuilder builder;
  builder.add_section(false);
  builder.add_interface(1);
  builder.add_interface(101, builder.encode_option(9, "\x09"));
  builder.add_interface(105);
  builder.add_packet(0, 1'800'000'000'000'001, build_frame(spec));
  builder.add_packet(1, 1'800'000'000'000'000'002, build_frame(spec, LinkType::kRawIp));
  builder.add_packet(2, 0, "an IEEE 802.11 frame");
  builder.add_section(true);
  builder.add_interface(
      276, builder.encode_option(9, "\x8a") + builder.encode_option(14, encode_words({0, 100})));
  const std::string frame = build_frame(spec, LinkType::kLinuxSll2);
  builder.add_packet(0, 1536, frame);
  builder.add_block(3, builder.encode({frame.size()}) + frame);

  const auto packets = parse_capture_file(to_byte_span(builder.file)).value();
  ASSERT_EQ(packets.size(), 5);
  for (const int index : {0, 1, 3, 4}) EXPECT_EQ(packets[index].input, build_digest_input(spec));
  EXPECT_EQ(packets[0].time, WallTime(1'800'000'000s + 1us));
  EXPECT_EQ(packets[1].time, WallTime(1'800'000'000s + 2ns));
  EXPECT_EQ(packets[2].input.error(), SkipReason::kUnsupportedLinkType);
  EXPECT_EQ(packets[3].time, WallTime(101'500ms));
  EXPECT_EQ(packets[4].time, std::nullopt);
}

TEST(CaptureFile, ReadsBigEndianMicrosecondPcap) {
  const std::string frame = build_frame(make_syn(1));
  const std::string file =
      encode_words({0xa1b2c3d4, 0x00020004, 0, 0, 65535, 1, 5, 6, frame.size(), frame.size()}) +
      frame;
  const auto packets = parse_capture_file(to_byte_span(file)).value();
  EXPECT_EQ(packets.at(0).input, build_digest_input(make_syn(1)));
  EXPECT_EQ(packets.at(0).time, WallTime(5s + 6us));
}

TEST(CaptureFile, SkipsAMergedPacketButNotAJumboFrame) {
  // The headers of a segment that Linux sent with TSO on an interface with an MTU of 1500.
  std::string packet = encode_words({0x45000fd4, 0xbe134000, 0x40066f0e, 0x7f000001, 0x7f000001,
                                     0x8c1a97ad, 0x1427243a, 0x03704216, 0x8018003f, 0x0dc90000});
  std::string file;
  append_pcap_header(file, LinkType::kRawIp);
  append_pcap_record(file, to_byte_span(packet), {});
  ++packet[36];  // The TCP checksum.
  append_pcap_record(file, to_byte_span(packet), {});
  const auto packets = parse_capture_file(to_byte_span(file)).value();
  EXPECT_EQ(packets.at(0).input, tl::unexpected(SkipReason::kMerged));
  EXPECT_TRUE(packets.at(1).input);
  EXPECT_TRUE(packets.at(1).may_be_merged);
}

TEST(CaptureFile, MarksAShortSegmentThatMayBeMerged) {
  PacketSpec ordinary = make_syn(1);
  ordinary.payload_size = 200;
  std::string file;
  append_pcap_header(file, LinkType::kRawIp);
  for (const std::string& frame : {build_offloaded_segment(200), build_offloaded_segment(0),
                                   build_frame(ordinary, LinkType::kRawIp)}) {
    append_pcap_record(file, to_byte_span(frame), {}, 64);
  }
  const auto packets = parse_capture_file(to_byte_span(file)).value();
  for (const CapturedPacket& packet : packets) EXPECT_TRUE(packet.input);
  EXPECT_TRUE(packets.at(0).may_be_merged);
  EXPECT_FALSE(packets.at(1).may_be_merged);
  EXPECT_FALSE(packets.at(2).may_be_merged);
}

TEST(CaptureFile, SkipsAPacketWithTheSegmentationOffloadFlag) {
  PcapngBuilder builder;
  builder.add_section(true);
  builder.add_interface(1);
  for (const size_t flags : {0x801, 0x001}) {
    builder.add_packet(0, 0, build_frame(make_syn(1)),
                       builder.encode_option(2, builder.encode({flags})));
  }
  const auto packets = parse_capture_file(to_byte_span(builder.file)).value();
  EXPECT_EQ(packets.at(0).input, tl::unexpected(SkipReason::kMerged));
  EXPECT_TRUE(packets.at(1).input);
}

TEST(CaptureFile, NamesTheCauseAndPositionOfAnError) {
  EXPECT_THAT(get_error(""), HasSubstr("0 bytes are too few"));
  EXPECT_THAT(get_error("<html>"), HasSubstr("neither pcap nor pcapng"));
  EXPECT_THAT(get_error("\x1f\x8b\x08\x08"), HasSubstr("compressed with gzip"));
  EXPECT_THAT(get_error("\x28\xb5\x2f\xfd"), HasSubstr("compressed with zstd"));
  EXPECT_THAT(get_error("\xfd"
                        "7zXZ"),
              HasSubstr("compressed with xz"));
  EXPECT_THAT(get_error(build_pcap_file(3) + std::string(16, '\xff')),
              HasSubstr("after 3 packets: pcap record has a captured length"));
  PcapngBuilder builder;
  builder.add_section(false);
  builder.add_packet(0, 0, "frame");
  EXPECT_THAT(get_error(builder.file), HasSubstr("undefined interface 0"));
  EXPECT_EQ(parse_capture_file(to_byte_span(build_pcap_file(3)), 2).error().code,
            ErrorCode::kTooLarge);
}

TEST(CaptureFile, ReadsTheCompleteRecordsOfAFileThatEndsAnywhere) {
  const std::string frame = build_frame(make_syn(1));
  PcapngBuilder builder;
  builder.add_section(false);
  builder.add_interface(1);
  builder.add_packet(0, 0, frame);
  const std::string one_block = builder.file;
  builder.add_packet(0, 0, frame);
  for (const auto& [prefix, file] :
       {std::pair(build_pcap_file(1), build_pcap_file(2)), std::pair(one_block, builder.file)}) {
    for (size_t size = prefix.size(); size < file.size(); ++size) {
      size_t visit_count = 0;
      const CaptureSummary summary =
          read_capture_file(to_byte_span(file).first(size), [&](const CapturedPacket& packet) {
            visit_count += packet.input.has_value();
          }).value();
      EXPECT_EQ(visit_count, 1);
      EXPECT_EQ(summary.packet_count, 1);
      EXPECT_EQ(summary.is_truncated, size > prefix.size());
    }
  }
}

}  // namespace
}  // namespace bifrost
