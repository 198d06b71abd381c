#include "capture/tunnel.h"

#include <bit>

#include "packet/frame_format.h"

namespace bifrost {
namespace {

constexpr uint8_t kProtocolGre = 47;

// RFC 2784 and RFC 2890.
constexpr uint16_t kGreChecksumFlag = 0x8000;
constexpr uint16_t kGreKeyFlag = 0x2000;
constexpr uint16_t kGreSequenceFlag = 0x1000;
constexpr uint16_t kGreRoutingAndVersionMask = 0x4c07;

constexpr uint16_t kPayloadEthernet = 0x6558;
constexpr uint16_t kPayloadErspan = 0x88be;
constexpr uint16_t kPayloadErspanType3 = 0x22eb;

constexpr int kErspanFrameTypeEthernet = 0;
constexpr int kErspanFrameTypeIp = 2;

// An error, or nullopt.
using TunnelStatus = std::optional<SkipReason>;

constexpr SkipReason kNotTunneled = SkipReason::kNotIp;
constexpr uint64_t kNoTunnelId = UINT64_MAX;

struct OuterPacket {
  ByteSpan payload;
  uint8_t protocol = 0;
  bool is_later_fragment = false;
  uint64_t address_hash = 0;
};

uint64_t mix_word(uint64_t hash, uint64_t word) {
  return (std::rotl(hash, 32) ^ word) * 0x9e3779b97f4a7c15;
}

[[gnu::noinline]] tl::expected<OuterPacket, SkipReason> parse_outer_packet(ByteSpan bytes,
                                                                           LinkType link_type) {
  return parse_packet(bytes, link_type).map([](const ParsedPacket& packet) {
    const DigestInput& input = packet.input;
    const ByteSpan addresses = input.get_addresses();
    uint64_t hash = 0;
    for (size_t offset = 0; offset < addresses.size(); offset += 8) {
      hash = mix_word(hash, load_big_u64(&addresses[offset]));
    }
    return OuterPacket{packet.upper_layer, input.get_protocol(), input.get_fragment_offset() != 0,
                       hash};
  });
}

// Gives the result of parse_outer_packet() for untagged IPv4 without options, which is what nearly
// every router sends. Returns false for any other frame.
bool parse_plain_outer_packet(const Frame& frame, OuterPacket& packet) {
  using namespace frame_format;
  constexpr size_t kMinLength = kIpv4HeaderSize + DigestInput::kUpperLayerSize;
  if (frame.link_type != LinkType::kEthernet ||
      frame.bytes.size() < kEthernetHeaderSize + kMinLength) {
    return false;
  }
  const uint8_t* header = &frame.bytes[kEthernetHeaderSize];
  if (load_big_u32(header - 2) >> 8 != (kEtherTypeIpv4 << 8 | 0x45) ||
      load_big_u16(header + 2) < kMinLength) {
    return false;
  }
  packet = {frame.bytes.subspan(kEthernetHeaderSize + kIpv4HeaderSize), header[9],
            (load_big_u16(header + 6) & DigestInput::kFragmentOffsetMask) != 0,
            mix_word(0, load_big_u64(header + 12))};
  return true;
}

// Each of these removes its header from `frame`, and sets `id` if the header has one.

// Types II and III of draft-foschiano-erspan.
TunnelStatus remove_erspan_header(bool is_type_3, Frame& frame, uint64_t& id) {
  const ByteSpan bytes = frame.bytes;
  size_t header_size = is_type_3 ? 12 : 8;
  if (bytes.size() < header_size) return SkipReason::kTruncated;
  id = load_big_u16(&bytes[2]) & 0x03ff;
  frame.stripped_vlan_id = load_big_u16(bytes.data()) & 0x0fff;
  if (is_type_3) {
    const int frame_type = (bytes[10] >> 2) & 0x1f;
    if (frame_type == kErspanFrameTypeIp) {
      frame.link_type = LinkType::kRawIp;
    } else if (frame_type != kErspanFrameTypeEthernet) {
      return SkipReason::kUnsupportedLinkType;
    }
    const bool has_platform_subheader = (bytes[11] & 1) != 0;
    if (has_platform_subheader) header_size += 8;
    if (bytes.size() < header_size) return SkipReason::kTruncated;
  }
  frame.bytes = bytes.subspan(header_size);
  return std::nullopt;
}

// `first_word` has the flags and the protocol.
[[gnu::always_inline]] inline TunnelStatus remove_gre_fields(uint32_t first_word, TunnelType type,
                                                             Frame& frame, uint64_t& id) {
  const ByteSpan bytes = frame.bytes;
  const unsigned flags = first_word >> 16;
  const auto protocol = uint16_t(first_word);
  const bool is_erspan = protocol == kPayloadErspan || protocol == kPayloadErspanType3;
  const bool is_keepalive = protocol == 0;
  if ((flags & kGreRoutingAndVersionMask) != 0 || is_keepalive ||
      is_erspan != (type == TunnelType::kErspan)) {
    return kNotTunneled;
  }
  const bool has_key = (flags & kGreKeyFlag) != 0;
  frame.has_sequence = (flags & kGreSequenceFlag) != 0;
  const size_t key_offset = (flags & kGreChecksumFlag) != 0 ? 8 : 4;
  const size_t header_size = key_offset + (has_key ? 4 : 0) + (frame.has_sequence ? 4 : 0);
  if (bytes.size() < header_size) return SkipReason::kTruncated;

  frame.bytes = bytes.subspan(header_size);
  if (frame.has_sequence) frame.sequence.number = load_big_u32(&bytes[header_size - 4]);
  if (is_erspan) {
    // Type I has no ERSPAN header, and differs from type II by its missing sequence number.
    if (protocol == kPayloadErspan && !frame.has_sequence) return std::nullopt;
    return remove_erspan_header(protocol == kPayloadErspanType3, frame, id);
  }
  if (has_key) id = load_big_u32(&bytes[key_offset]);
  if (protocol == frame_format::kEtherTypeIpv4 || protocol == frame_format::kEtherTypeIpv6) {
    frame.link_type = LinkType::kRawIp;
  } else if (protocol != kPayloadEthernet) {
    return SkipReason::kUnsupportedLinkType;
  }
  return std::nullopt;
}

TunnelStatus remove_gre_header(TunnelType type, Frame& frame, uint64_t& id) {
  if (frame.bytes.size() < 4) return SkipReason::kTruncated;
  const uint32_t first_word = load_big_u32(frame.bytes.data());
  // With a constant word, the compiler resolves every flag test and offset.
  constexpr uint32_t kType2Word = kGreSequenceFlag << 16 | kPayloadErspan;
  constexpr uint32_t kType3Word = kGreSequenceFlag << 16 | kPayloadErspanType3;
  if (first_word == kType2Word) return remove_gre_fields(kType2Word, type, frame, id);
  if (first_word == kType3Word) return remove_gre_fields(kType3Word, type, frame, id);
  return remove_gre_fields(first_word, type, frame, id);
}

// RFC 7348. `frame` starts at the UDP header.
TunnelStatus remove_vxlan_header(uint16_t port, Frame& frame, uint64_t& id) {
  constexpr size_t kHeadersSize = 16;
  constexpr uint8_t kValidIdentifierFlag = 0x08;
  const ByteSpan bytes = frame.bytes;
  if (bytes.size() < 4 || load_big_u16(&bytes[2]) != port) return kNotTunneled;
  if (bytes.size() < kHeadersSize) return SkipReason::kTruncated;
  if ((bytes[8] & kValidIdentifierFlag) == 0) return kNotTunneled;
  id = load_big_u32(&bytes[12]) >> 8;
  frame.bytes = bytes.subspan(kHeadersSize);
  return std::nullopt;
}

}  // namespace

std::optional<SkipReason> decapsulate_frame(Frame& frame, const TunnelOptions& options) {
  OuterPacket packet;
  if (!parse_plain_outer_packet(frame, packet)) [[unlikely]] {
    const auto parsed = parse_outer_packet(frame.bytes, frame.link_type);
    if (!parsed) return parsed.error();
    packet = *parsed;
  }
  const bool is_vxlan = options.type == TunnelType::kVxlan;
  // The first fragment of a tunnel packet holds the mirrored frame's headers.
  if (packet.protocol != (is_vxlan ? kProtocolUdp : kProtocolGre) || packet.is_later_fragment) {
    return kNotTunneled;
  }
  frame = {packet.payload};
  uint64_t id = kNoTunnelId;
  if (const TunnelStatus error = is_vxlan ? remove_vxlan_header(options.vxlan_port, frame, id)
                                          : remove_gre_header(options.type, frame, id)) {
    return error;
  }
  if (options.id && id != *options.id) return kNotTunneled;
  frame.tunnel_id = id == kNoTunnelId ? 0 : id;
  if (frame.has_sequence) frame.sequence.session_key = mix_word(packet.address_hash, id) >> 32;
  return std::nullopt;
}

}  // namespace bifrost
