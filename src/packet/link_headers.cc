#include "packet/link_headers.h"

#include <algorithm>
#include <array>

#include "packet/frame_format.h"

namespace bifrost {
namespace {

using namespace frame_format;

constexpr uint16_t kMaxIeee8023Length = 1500;
constexpr uint16_t kEtherTypeTransparentBridging = 0x6558;
constexpr uint16_t kEtherTypeJumboLlc = 0x8870;
constexpr uint16_t kEtherTypeBackboneInstance = 0x88e7;
constexpr uint16_t kEtherTypeFabricPath = 0x8903;
constexpr uint16_t kEtherTypeCiscoMetadata = 0x8909;
constexpr uint16_t kEtherTypeVnTag = 0x8926;
constexpr uint16_t kEtherTypePortExtension = 0x893f;
constexpr uint16_t kEtherTypeNsh = 0x894f;

constexpr auto kEtherTypesWithoutIp = std::to_array<uint16_t>({
    0x0806,  // ARP
    0x0842,  // Wake-on-LAN
    0x22ea,  // Stream reservation
    0x22f4,  // Layer 2 IS-IS
    0x6001,  // MOP dump and load
    0x6002,  // MOP remote console
    0x8035,  // RARP
    0x8808,  // Flow control
    0x8809,  // LACP, link OAM, synchronous Ethernet
    0x8863,  // PPPoE discovery
    0x888e,  // 802.1X
    0x88a7,  // Huawei and H3C neighbor and topology discovery
    0x88cc,  // LLDP
    0x88e3,  // Media redundancy protocol
    0x88ee,  // E-LMI
    0x88f5,  // MVRP
    0x88f6,  // MMRP
    0x88f7,  // PTP
    0x8902,  // Connectivity fault management
    0x8914,  // FCoE initialization
    0x8940,  // Edge control protocol
    0x9000,  // Loopback keepalive
});

// What follows a header.
struct NextHeader {
  uint16_t type = 0;
  size_t offset = 0;
};
using HeaderResult = tl::expected<NextHeader, SkipReason>;

constexpr tl::unexpected<SkipReason> kWithoutIp(SkipReason::kNotIp);
constexpr tl::unexpected<SkipReason> kTruncatedHeader(SkipReason::kTruncated);
constexpr tl::unexpected<SkipReason> kUnsupportedHeader(SkipReason::kUnsupportedLinkType);

// For a header of `size` bytes that ends with an EtherType.
HeaderResult skip_typed_header(ByteSpan bytes, size_t size) {
  if (bytes.size() < size) return kTruncatedHeader;
  return NextHeader{load_big_u16(&bytes[size - 2]), size};
}

// MPLS does not name its payload. A pseudowire starts with a control word or with a MAC address,
// whose first byte may resemble an IPv4 header with options.
HeaderResult skip_mpls_stack(ByteSpan bytes) {
  constexpr int kAssociatedChannel = 1;  // RFC 5586.
  for (size_t offset = 4; offset < bytes.size(); offset += 4) {
    const bool is_bottom_of_stack = (bytes[offset - 2] & 1) != 0;
    if (!is_bottom_of_stack) continue;
    const ByteSpan payload = bytes.subspan(offset);
    if (payload[0] == 0x45) return NextHeader{kEtherTypeIpv4, offset};
    if (payload[0] >> 4 == 6) return NextHeader{kEtherTypeIpv6, offset};
    if (payload[0] >> 4 == 4 && payload[0] > 0x45) {
      const size_t header_size = (payload[0] & 0x0fU) * 4;
      if (payload.size() < header_size) return kTruncatedHeader;
      if (!has_valid_ipv4_checksum(payload.first(header_size))) return kUnsupportedHeader;
      return NextHeader{kEtherTypeIpv4, offset};
    }
    constexpr uint32_t kGenericAssociatedChannelLabel = 13;
    const bool is_oam = payload[0] >> 4 == kAssociatedChannel &&
                        load_big_u32(&bytes[offset - 4]) >> 12 == kGenericAssociatedChannelLabel;
    return is_oam ? kWithoutIp : kUnsupportedHeader;
  }
  return kTruncatedHeader;
}

HeaderResult skip_pppoe_header(ByteSpan bytes) {
  constexpr size_t kSize = 8;
  constexpr uint16_t kPppProtocolMpls = 0x0281;
  constexpr uint16_t kFirstControlProtocol = 0x8000;  // RFC 1661, section 2.
  if (bytes.size() < kSize) return kTruncatedHeader;
  const uint16_t protocol = load_big_u16(&bytes[6]);
  if (protocol == kPppProtocolIpv4) return NextHeader{kEtherTypeIpv4, kSize};
  if (protocol == kPppProtocolIpv6) return NextHeader{kEtherTypeIpv6, kSize};
  if (protocol == kPppProtocolMpls) return NextHeader{kEtherTypeMpls, kSize};
  // An odd first byte is a compressed protocol field.
  return protocol >= kFirstControlProtocol && bytes[6] % 2 == 0 ? kWithoutIp : kUnsupportedHeader;
}

// IEEE 802.2, with the SNAP header of RFC 1042.
HeaderResult skip_llc_header(ByteSpan bytes) {
  constexpr uint8_t kSapSpanningTree = 0x42;
  constexpr uint8_t kSapOsi = 0xfe;
  constexpr uint8_t kNlpidEsIs = 0x82;
  constexpr uint8_t kNlpidIsIs = 0x83;
  constexpr uint32_t kSnapLlc = 0xaaaa03;
  constexpr uint32_t kOuiBridgeTunnel = 0x0000f8;
  constexpr uint32_t kOuiCisco = 0x00000c;
  // PAgP, PVST+, UDLD, CDP, VTP and DTP.
  constexpr auto kCiscoProtocols =
      std::to_array<uint16_t>({0x0104, 0x010b, 0x0111, 0x2000, 0x2003, 0x2004});
  if (bytes.size() < 8) return kTruncatedHeader;
  const bool is_osi_routing =
      bytes[0] == kSapOsi && (bytes[3] == kNlpidEsIs || bytes[3] == kNlpidIsIs);
  if (bytes[0] == kSapSpanningTree || is_osi_routing) return kWithoutIp;
  if (load_big_u32(bytes.data()) >> 8 != kSnapLlc) return kUnsupportedHeader;
  const uint32_t oui = load_big_u32(&bytes[3]) >> 8;
  const uint16_t protocol = load_big_u16(&bytes[6]);
  if (oui == 0 || oui == kOuiBridgeTunnel) return NextHeader{protocol, 8};
  return oui == kOuiCisco && std::ranges::count(kCiscoProtocols, protocol) > 0 ? kWithoutIp
                                                                               : kUnsupportedHeader;
}

// RFC 8300.
HeaderResult skip_nsh_header(ByteSpan bytes) {
  constexpr std::array kNextProtocols = {
      kEtherTypeIpv4, kEtherTypeIpv6, kEtherTypeTransparentBridging, kEtherTypeNsh, kEtherTypeMpls};
  if (bytes.size() < 4) return kTruncatedHeader;
  const size_t size = (bytes[1] & 0x3fU) * 4;
  const size_t protocol = bytes[3];
  if (bytes[0] >> 6 != 0 || size < 8 || protocol == 0 || protocol > kNextProtocols.size()) {
    return kUnsupportedHeader;
  }
  if (bytes.size() < size) return kTruncatedHeader;
  return NextHeader{kNextProtocols[protocol - 1], size};
}

// The security group tag. Only version 1 with a length of 1 has a known layout.
HeaderResult skip_cisco_metadata(ByteSpan bytes) {
  if (bytes.size() >= 2 && load_big_u16(bytes.data()) != 0x0101) return kUnsupportedHeader;
  return skip_typed_header(bytes, 8);
}

HeaderResult skip_link_header(uint16_t type, ByteSpan bytes) {
  if (is_vlan_tag(type)) return skip_typed_header(bytes, 4);
  if (type <= kMaxIeee8023Length) return skip_llc_header(bytes);
  switch (type) {
    case kEtherTypeMpls:
    case kEtherTypeMplsMulticast:
      return skip_mpls_stack(bytes);
    case kEtherTypePppoeSession:
      return skip_pppoe_header(bytes);
    case kEtherTypeJumboLlc:
      return skip_llc_header(bytes);
    case kEtherTypeNsh:
      return skip_nsh_header(bytes);
    case kEtherTypeCiscoMetadata:
      return skip_cisco_metadata(bytes);
    case kEtherTypeVnTag:
      return skip_typed_header(bytes, 6);
    case kEtherTypePortExtension:
      return skip_typed_header(bytes, 8);
    case kEtherTypeTransparentBridging:
      return skip_typed_header(bytes, kEthernetHeaderSize);
    case kEtherTypeFabricPath:
      return skip_typed_header(bytes, 2 + kEthernetHeaderSize);
    case kEtherTypeBackboneInstance:
      return skip_typed_header(bytes, 4 + kEthernetHeaderSize);
    default:
      return std::ranges::count(kEtherTypesWithoutIp, type) > 0 ? kWithoutIp : kUnsupportedHeader;
  }
}

}  // namespace

bool has_valid_ipv4_checksum(ByteSpan header) {
  uint32_t sum = 0;
  for (size_t offset = 0; offset < header.size(); offset += 2) sum += load_big_u16(&header[offset]);
  return sum % UINT16_MAX == 0;
}

std::optional<uint16_t> find_outer_vlan_id(uint16_t type, ByteSpan payload) {
  constexpr std::array kPortTags = {kEtherTypeVnTag, kEtherTypePortExtension,
                                    kEtherTypeCiscoMetadata, kEtherTypeFabricPath};
  // A VLAN tag inside one of these is not the link's.
  constexpr std::array kPayloadTypes = {kEtherTypeIpv4,
                                        kEtherTypeIpv6,
                                        kEtherTypeMpls,
                                        kEtherTypeMplsMulticast,
                                        kEtherTypePppoeSession,
                                        kEtherTypeJumboLlc,
                                        kEtherTypeNsh,
                                        kEtherTypeTransparentBridging,
                                        kEtherTypeBackboneInstance};
  while (std::ranges::count(kPortTags, type) > 0) {
    const HeaderResult next = skip_link_header(type, payload);
    if (!next) return std::nullopt;
    type = next->type;
    payload = payload.subspan(next->offset);
  }
  if (is_vlan_tag(type) && payload.size() >= 2) return load_big_u16(payload.data()) & 0x0fff;
  const bool is_untagged = type <= kMaxIeee8023Length ||
                           std::ranges::count(kPayloadTypes, type) > 0 ||
                           std::ranges::count(kEtherTypesWithoutIp, type) > 0;
  return is_untagged ? std::optional<uint16_t>(0) : std::nullopt;
}

IpPayloadResult remove_link_headers(uint16_t type, ByteSpan payload) {
  bool follows_mpls = false;
  // Every header has at least 4 bytes, so the loop ends.
  while (type != kEtherTypeIpv4 && type != kEtherTypeIpv6) {
    const HeaderResult next = skip_link_header(type, payload);
    if (!next) return tl::unexpected(next.error());
    follows_mpls = type == kEtherTypeMpls || type == kEtherTypeMplsMulticast;
    type = next->type;
    payload = payload.subspan(next->offset);
  }
  return IpPayload{payload, type == kEtherTypeIpv6, follows_mpls};
}

}  // namespace bifrost
