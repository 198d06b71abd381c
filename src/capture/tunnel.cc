#include "capture/tunnel.h"

#include <bit>
#include <boost/container_hash/hash.hpp>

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

struct TunnelPayload {
  Frame frame;
  std::optional<uint32_t> id;
};
using PayloadResult = tl::expected<TunnelPayload, SkipReason>;

constexpr tl::unexpected<SkipReason> kNotTunneled(SkipReason::kNotIp);
constexpr tl::unexpected<SkipReason> kTruncated(SkipReason::kTruncated);
constexpr tl::unexpected<SkipReason> kUnsupported(SkipReason::kUnsupportedLinkType);

// Types II and III of draft-foschiano-erspan.
PayloadResult parse_erspan(const Frame& gre_payload, bool is_type_3) {
  const ByteSpan bytes = gre_payload.bytes;
  size_t header_size = is_type_3 ? 12 : 8;
  if (bytes.size() < header_size) return kTruncated;
  TunnelPayload payload{gre_payload, load_big_u16(&bytes[2]) & 0x03ff};
  if (const uint16_t vlan_id = load_big_u16(&bytes[0]) & 0x0fff; vlan_id != 0) {
    payload.frame.stripped_vlan_id = vlan_id;
  }
  if (is_type_3) {
    const int frame_type = (bytes[10] >> 2) & 0x1f;
    if (frame_type == kErspanFrameTypeIp) {
      payload.frame.link_type = LinkType::kRawIp;
    } else if (frame_type != kErspanFrameTypeEthernet) {
      return kUnsupported;
    }
    const bool has_platform_subheader = (bytes[11] & 1) != 0;
    if (has_platform_subheader) header_size += 8;
    if (bytes.size() < header_size) return kTruncated;
  }
  payload.frame.bytes = bytes.subspan(header_size);
  return payload;
}

PayloadResult parse_gre(ByteSpan bytes, TunnelType type) {
  if (bytes.size() < 4) return kTruncated;
  const unsigned flags = load_big_u16(&bytes[0]);
  const uint16_t protocol = load_big_u16(&bytes[2]);
  const bool is_erspan = protocol == kPayloadErspan || protocol == kPayloadErspanType3;
  const bool is_keepalive = protocol == 0;
  if ((flags & kGreRoutingAndVersionMask) != 0 || is_keepalive ||
      is_erspan != (type == TunnelType::kErspan)) {
    return kNotTunneled;
  }
  const size_t header_size =
      4 + 4 * std::popcount(flags & (kGreChecksumFlag | kGreKeyFlag | kGreSequenceFlag));
  if (bytes.size() < header_size) return kTruncated;

  TunnelPayload payload{.frame = {.bytes = bytes.subspan(header_size)}};
  if ((flags & kGreSequenceFlag) != 0) {
    payload.frame.sequence = TunnelSequence{.number = load_big_u32(&bytes[header_size - 4])};
  }
  if (is_erspan) {
    // Type I has no ERSPAN header, and differs from type II by its missing sequence number.
    if (protocol == kPayloadErspan && (flags & kGreSequenceFlag) == 0) return payload;
    return parse_erspan(payload.frame, protocol == kPayloadErspanType3);
  }
  if ((flags & kGreKeyFlag) != 0) {
    payload.id = load_big_u32(&bytes[(flags & kGreChecksumFlag) != 0 ? 8 : 4]);
  }
  if (protocol == frame_format::kEtherTypeIpv4 || protocol == frame_format::kEtherTypeIpv6) {
    payload.frame.link_type = LinkType::kRawIp;
  } else if (protocol != kPayloadEthernet) {
    return kUnsupported;
  }
  return payload;
}

// RFC 7348. `bytes` starts at the UDP header.
PayloadResult parse_vxlan(ByteSpan bytes, uint16_t port) {
  constexpr size_t kHeadersSize = 16;
  constexpr uint8_t kValidIdentifierFlag = 0x08;
  if (bytes.size() < 4 || load_big_u16(&bytes[2]) != port) return kNotTunneled;
  if (bytes.size() < kHeadersSize) return kTruncated;
  if ((bytes[8] & kValidIdentifierFlag) == 0) return kNotTunneled;
  return TunnelPayload{{.bytes = bytes.subspan(kHeadersSize)}, load_big_u32(&bytes[12]) >> 8};
}

uint32_t hash_session(const DigestInput& outer, uint32_t id) {
  const ByteSpan addresses = outer.is_ipv6()
                                 ? outer.get_bytes().subspan(DigestInput::kIpv6SourceOffset)
                                 : outer.get_bytes().subspan(DigestInput::kIpv4SourceOffset, 8);
  size_t hash = std::hash<std::string_view>()(to_string_view(addresses));
  boost::hash_combine(hash, id);
  return hash;
}

}  // namespace

tl::expected<Frame, SkipReason> decapsulate_frame(const Frame& outer,
                                                  const TunnelOptions& options) {
  const auto packet = parse_packet(outer.bytes, outer.link_type);
  if (!packet) return tl::unexpected(packet.error());
  const bool is_vxlan = options.type == TunnelType::kVxlan;
  // The first fragment of a tunnel packet holds the mirrored frame's headers.
  if (packet->input.get_protocol() != (is_vxlan ? kProtocolUdp : kProtocolGre) ||
      packet->input.get_fragment_offset() != 0) {
    return kNotTunneled;
  }
  PayloadResult payload = is_vxlan ? parse_vxlan(packet->upper_layer, options.vxlan_port)
                                   : parse_gre(packet->upper_layer, options.type);
  if (!payload) return tl::unexpected(payload.error());
  if (options.id && payload->id != options.id) return kNotTunneled;
  if (auto& sequence = payload->frame.sequence) {
    sequence->session_key = hash_session(packet->input, payload->id.value_or(0));
  }
  return payload->frame;
}

}  // namespace bifrost
