#include "packet/packet_builder.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "packet/frame_format.h"
#include "packet/traffic_filter.h"

namespace bifrost {
namespace {

// Appends fields in network order.
class FieldWriter {
 public:
  explicit FieldWriter(uint8_t* position) : position_(position) {}

  uint8_t* get_position() const { return position_; }
  void write_u8(uint8_t value) { *position_++ = value; }
  void write_u16(uint16_t value) { store_big_u16(std::exchange(position_, position_ + 2), value); }
  void write_u32(uint32_t value) { store_big_u32(std::exchange(position_, position_ + 4), value); }
  void write_bytes(ByteSpan bytes) { position_ = std::ranges::copy(bytes, position_).out; }
  void write_zeros(size_t count) { position_ = std::fill_n(position_, count, 0); }

 private:
  uint8_t* position_;
};

uint32_t sum_words(ByteSpan bytes) {
  uint32_t sum = bytes.size() % 2 != 0 ? bytes.back() << 8 : 0;
  for (size_t offset = 0; offset + 1 < bytes.size(); offset += 2) {
    sum += load_big_u16(&bytes[offset]);
  }
  return sum;
}

uint16_t fold_checksum(uint32_t sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<uint16_t>(~(sum + (sum >> 16)));
}

bool is_icmp(const PacketSpec& spec) {
  return spec.protocol == kProtocolIcmp || spec.protocol == kProtocolIcmpv6;
}

size_t get_upper_layer_header_size(const PacketSpec& spec) {
  if (spec.fragment_offset != 0) return 0;
  if (spec.protocol == kProtocolTcp) return spec.tcp_mss != 0 ? 24 : 20;
  return spec.protocol == kProtocolUdp || is_icmp(spec) ? 8 : 0;
}

void write_link_header(const PacketSpec& spec, LinkType link_type, FieldWriter& writer) {
  static constexpr MacAddress kDestinationMac = {2, 0, 0, 0, 0, 2};
  const uint16_t ip_type =
      spec.destination.is_ipv6 ? frame_format::kEtherTypeIpv6 : frame_format::kEtherTypeIpv4;
  const uint16_t inner_type = spec.mpls_label ? frame_format::kEtherTypeMpls : ip_type;
  const uint16_t outer_type = spec.vlan_id ? frame_format::kEtherTypeVlan : inner_type;
  switch (link_type) {
    case LinkType::kRawIp:
      return;
    case LinkType::kLoopback:
      writer.write_u32(spec.destination.is_ipv6 ? 24 : 2);
      return;
    case LinkType::kEthernet:
      writer.write_bytes(kDestinationMac);
      writer.write_bytes(spec.source_mac);
      writer.write_u16(outer_type);
      break;
    case LinkType::kLinuxSll:
      writer.write_zeros(14);
      writer.write_u16(outer_type);
      break;
    case LinkType::kLinuxSll2:
      writer.write_u16(outer_type);
      writer.write_zeros(18);
      break;
  }
  if (spec.vlan_id) {
    writer.write_u16(*spec.vlan_id);
    writer.write_u16(inner_type);
  }
  constexpr uint32_t kBottomOfStack = 0x100;
  if (spec.mpls_label) writer.write_u32(*spec.mpls_label << 12 | kBottomOfStack | spec.ttl);
}

void write_ipv4_header(const PacketSpec& spec, size_t upper_layer_length, FieldWriter& writer) {
  uint8_t* header = writer.get_position();
  writer.write_u8(0x45);
  writer.write_u8(spec.traffic_class);
  writer.write_u16(20 + upper_layer_length);
  writer.write_u16(spec.identification);
  writer.write_u16(spec.fragment_offset |
                   (spec.has_more_fragments ? DigestInput::kMoreFragmentsFlag : 0));
  writer.write_u8(spec.ttl);
  writer.write_u8(spec.protocol);
  writer.write_u16(0);
  writer.write_bytes({spec.source.bytes.data(), 4});
  writer.write_bytes({spec.destination.bytes.data(), 4});
  store_big_u16(header + 10, fold_checksum(sum_words({header, 20})));
}

void write_ipv6_header(const PacketSpec& spec, size_t upper_layer_length, FieldWriter& writer) {
  const bool is_fragment = spec.has_more_fragments || spec.fragment_offset != 0;
  writer.write_u32(6U << 28 | spec.traffic_class << 20 | (spec.flow_label & 0xfffff));
  writer.write_u16(upper_layer_length + (is_fragment ? 8 : 0));
  writer.write_u8(is_fragment ? 44 : spec.protocol);
  writer.write_u8(spec.ttl);
  writer.write_bytes(spec.source.bytes);
  writer.write_bytes(spec.destination.bytes);
  if (!is_fragment) return;
  writer.write_u8(spec.protocol);
  writer.write_u8(0);
  writer.write_u16(spec.fragment_offset << 3 | (spec.has_more_fragments ? 1 : 0));
  writer.write_u32(spec.identification);
}

// Returns the offset of the checksum field, which is left at 0.
size_t write_upper_layer_header(const PacketSpec& spec, size_t length, FieldWriter& writer) {
  if (is_icmp(spec)) {
    const uint16_t echo_request = spec.protocol == kProtocolIcmp ? 8 << 8 : 128 << 8;
    writer.write_u32(uint32_t{spec.icmp_type_and_code.value_or(echo_request)} << 16);
  }
  writer.write_u16(spec.source_port);
  writer.write_u16(spec.destination_port);
  if (is_icmp(spec)) return 2;
  if (spec.protocol == kProtocolUdp) {
    writer.write_u16(length);
    writer.write_u16(0);
    return 6;
  }
  writer.write_u32(spec.tcp_sequence);
  writer.write_u32(spec.tcp_acknowledgment);
  writer.write_u8(get_upper_layer_header_size(spec) / 4 << 4);
  writer.write_u8(spec.tcp_flags);
  writer.write_u16(spec.tcp_window);
  writer.write_u32(0);
  if (spec.tcp_mss != 0) writer.write_u32(0x02040000U | spec.tcp_mss);
  return 16;
}

// Returns the end of the bytes that may be nonzero.
uint8_t* write_payload(const PacketSpec& spec, FieldWriter& writer) {
  std::array<uint8_t, 8> prefix{};
  store_big_u64(prefix.data(), spec.payload_prefix);
  const size_t prefix_size = std::min<size_t>(prefix.size(), spec.payload_size);
  writer.write_bytes({prefix.data(), prefix_size});
  uint8_t* prefix_end = writer.get_position();
  writer.write_zeros(spec.payload_size - prefix_size);
  return prefix_end;
}

void write_upper_layer(const PacketSpec& spec, size_t length, FieldWriter& writer) {
  if (get_upper_layer_header_size(spec) == 0) {
    write_payload(spec, writer);
    return;
  }
  uint8_t* header = writer.get_position();
  const size_t checksum_offset = write_upper_layer_header(spec, length, writer);
  uint32_t sum = sum_words({header, write_payload(spec, writer)});
  if (spec.protocol != kProtocolIcmp) {
    const size_t address_size = spec.destination.get_bytes().size();
    sum += sum_words({spec.source.bytes.data(), address_size}) +
           sum_words(spec.destination.get_bytes()) + spec.protocol + length;
  }
  const uint16_t checksum = fold_checksum(sum);
  // For UDP, 0 means that there is no checksum.
  store_big_u16(header + checksum_offset,
                checksum == 0 && spec.protocol == kProtocolUdp ? 0xffff : checksum);
}

template <size_t kCount>
void append_little_endian(std::string& output, std::array<uint32_t, kCount> words) {
  for (uint32_t& word : words) boost::endian::native_to_little_inplace(word);
  output.append(reinterpret_cast<const char*>(words.data()), sizeof(words));
}

}  // namespace

void apply_vector(Vector vector, PacketSpec& spec) {
  const VectorDefinition definition = get_vector_definition(vector, spec.destination.is_ipv6);
  constexpr uint8_t kProtocolExperimental = 253;
  spec.protocol = definition.protocol.value_or(
      definition.requires_fragment ? kProtocolUdp : kProtocolExperimental);
  spec.tcp_flags = definition.tcp_flags_value;
  spec.source_port = definition.source_port.value_or(spec.source_port);
  spec.has_more_fragments = definition.requires_fragment;
}

size_t get_packet_size(const PacketSpec& spec) {
  return get_fixed_header_size(spec.destination.is_ipv6) + get_upper_layer_header_size(spec) +
         spec.payload_size;
}

size_t write_frame(const PacketSpec& spec, LinkType link_type, uint8_t* output) {
  FieldWriter writer(output);
  const size_t upper_layer_length = get_upper_layer_header_size(spec) + spec.payload_size;
  write_link_header(spec, link_type, writer);
  if (spec.destination.is_ipv6) {
    write_ipv6_header(spec, upper_layer_length, writer);
  } else {
    write_ipv4_header(spec, upper_layer_length, writer);
  }
  write_upper_layer(spec, upper_layer_length, writer);
  return writer.get_position() - output;
}

std::string build_frame(const PacketSpec& spec, LinkType link_type) {
  std::array<uint8_t, kMaxBuiltFrameSize> buffer;
  return std::string(to_string_view({buffer.data(), write_frame(spec, link_type, buffer.data())}));
}

DigestInput build_digest_input(const PacketSpec& spec) {
  std::array<uint8_t, kMaxBuiltFrameSize> buffer;
  const size_t size = write_frame(spec, LinkType::kRawIp, buffer.data());
  return parse_packet({buffer.data(), size}, LinkType::kRawIp).value().input;
}

void append_pcap_header(std::string& output, LinkType link_type) {
  constexpr uint32_t kNanosecondMagic = 0xa1b23c4d;
  constexpr uint32_t kVersion = 2 | 4 << 16;
  constexpr uint32_t kMaxSnapshotLength = 262144;
  append_little_endian<6>(output, {kNanosecondMagic, kVersion, 0, 0, kMaxSnapshotLength,
                                   static_cast<uint32_t>(link_type)});
}

void append_pcap_record(std::string& output, ByteSpan frame, WallTime time,
                        size_t snapshot_length) {
  const ByteSpan captured = frame.first(std::min(frame.size(), snapshot_length));
  append_little_endian<4>(
      output, {static_cast<uint32_t>(time.time_since_epoch() / 1s),
               static_cast<uint32_t>((time.time_since_epoch() % 1s).count()),
               static_cast<uint32_t>(captured.size()), static_cast<uint32_t>(frame.size())});
  output.append(to_string_view(captured));
}

}  // namespace bifrost
