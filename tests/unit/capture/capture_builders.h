// Encoders for the formats that the capture module reads, written from their specifications.
#pragma once

#include <initializer_list>
#include <string>
#include <vector>

#include "capture/capture_file.h"
#include "capture/capture_input.h"
#include "packet/packet_builder.h"

namespace bifrost {

inline PacketSpec make_syn(uint32_t sequence, std::string_view destination = "198.18.0.1") {
  const IpAddress address = parse_address(destination).value();
  return {.source = address, .destination = address, .tcp_sequence = sequence};
}

inline std::string encode_words(std::initializer_list<size_t> words, bool is_big_endian = true) {
  std::string bytes;
  for (const size_t word : words) {
    for (int i = 0; i < 4; ++i) bytes += char(word >> 8 * (is_big_endian ? 3 - i : i));
  }
  return bytes;
}

inline std::string pad_to_word(std::string bytes) {
  bytes.resize((bytes.size() + 3) / 4 * 4);
  return bytes;
}

inline std::string build_pcap_records(size_t count, uint32_t first_sequence = 0) {
  std::string records;
  for (uint32_t i = 0; i < count; ++i) {
    append_pcap_record(records, to_byte_span(build_frame(make_syn(first_sequence + i))), {});
  }
  return records;
}

inline std::string build_pcap_file(size_t packet_count) {
  std::string file;
  append_pcap_header(file);
  return file + build_pcap_records(packet_count);
}

struct PcapngBuilder {
  void add_block(uint32_t type, const std::string& body) {
    const size_t size = pad_to_word(body).size() + 12;
    file += encode({type, size}) + pad_to_word(body) + encode({size});
  }
  void add_section(bool is_section_big_endian) {
    is_big_endian = is_section_big_endian;
    add_block(0x0a0d0d0a, encode({0x1a2b3c4d, join_halves(1, 0), UINT32_MAX, UINT32_MAX}));
  }
  void add_interface(uint16_t link_type, const std::string& options = "") {
    add_block(1, encode({join_halves(link_type, 0), 0}) + options);
  }
  void add_packet(uint32_t interface, uint64_t ticks, const std::string& frame,
                  const std::string& options = "") {
    add_block(6, encode({interface, ticks >> 32, ticks, frame.size(), frame.size()}) +
                     pad_to_word(frame) + options);
  }
  std::string encode_option(uint16_t code, const std::string& value) const {
    return encode({join_halves(code, value.size())}) + pad_to_word(value);
  }
  std::string encode(std::initializer_list<size_t> words) const {
    return encode_words(words, is_big_endian);
  }
  size_t join_halves(size_t first, size_t second) const {
    return is_big_endian ? first << 16 | second : second << 16 | first;
  }

  std::string file;
  bool is_big_endian = false;
};

// A raw IP packet from 198.18.0.1 to itself, whose checksum is the pseudo-header's sum.
inline std::string build_offloaded_segment(uint16_t payload_size) {
  PacketSpec spec = make_syn(1);
  spec.tcp_flags = kTcpFlagAck;
  spec.payload_size = payload_size;
  const size_t checksum = (2 * (0xc612 + 0x0001) + 6 + 20 + payload_size) % 0xffff;
  return build_frame(spec, LinkType::kRawIp).replace(36, 4, encode_words({checksum << 16}));
}

inline Result<std::vector<CapturedPacket>> parse_capture_file(ByteSpan bytes,
                                                              size_t max_packet_count = 1 << 20) {
  std::vector<CapturedPacket> packets;
  BIFROST_TRY(read_capture_file(
      bytes, [&](const CapturedPacket& packet) { packets.push_back(packet); }, max_packet_count));
  return packets;
}

struct RecordingSink final : PacketSink {
  void record_packets(Direction direction, const PacketBatch& batch) override {
    std::ranges::copy(batch.get_inputs(), std::back_inserter(packets[direction]));
    for (size_t index = 0; index < batch.packet_count; ++index) {
      ttls_and_quotes.emplace_back(
          batch.ttls[index], is_icmp_error(batch.inputs[index]) ? batch.quoted_flows[index] : 0);
    }
  }
  void report_gap(Direction direction, const CoverageGap& gap) override {
    gaps[direction].push_back(gap);
  }
  void report_lost_packets(Direction direction, double packet_count) override {
    lost_counts[direction] += packet_count;
  }
  void mark_flow_uncertain(Direction /*direction*/, const DigestInput& input) override {
    uncertain_inputs.push_back(input);
  }
  void mark_drained(TimePoint time) override { drained_through = time; }

  std::array<std::vector<DigestInput>, 2> packets;  // These are indexed by Direction.
  std::array<std::vector<CoverageGap>, 2> gaps;
  std::array<double, 2> lost_counts{};
  std::vector<std::pair<uint8_t, FlowKey>> ttls_and_quotes;
  std::vector<DigestInput> uncertain_inputs;
  TimePoint drained_through;
};

}  // namespace bifrost
