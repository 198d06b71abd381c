// The protocol numbers and header sizes that the parser's implementations share.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace bifrost::frame_format {

inline constexpr uint16_t kEtherTypeIpv4 = 0x0800;
inline constexpr uint16_t kEtherTypeIpv6 = 0x86dd;
inline constexpr uint16_t kEtherTypeVlan = 0x8100;
inline constexpr uint16_t kEtherTypeServiceVlan = 0x88a8;
inline constexpr uint16_t kEtherTypeLegacyQinQ = 0x9100;
inline constexpr uint16_t kEtherTypeMpls = 0x8847;
inline constexpr uint16_t kEtherTypeMplsMulticast = 0x8848;
inline constexpr uint16_t kEtherTypePppoeSession = 0x8864;
inline constexpr uint16_t kPppProtocolIpv4 = 0x0021;
inline constexpr uint16_t kPppProtocolIpv6 = 0x0057;

inline constexpr uint8_t kHeaderHopByHop = 0;
inline constexpr uint8_t kHeaderRouting = 43;
inline constexpr uint8_t kHeaderFragment = 44;
inline constexpr uint8_t kHeaderDestinationOptions = 60;

inline constexpr size_t kEthernetHeaderSize = 14;
inline constexpr size_t kIpv4HeaderSize = 20;
inline constexpr size_t kIpv6HeaderSize = 40;

constexpr bool is_vlan_tag(uint16_t ether_type) {
  return ether_type == kEtherTypeVlan || ether_type == kEtherTypeServiceVlan ||
         ether_type == kEtherTypeLegacyQinQ;
}

// AH and ESP count as upper layers, as they do for IPv4 and in nftables.
inline constexpr std::array kExtensionHeaders = {kHeaderHopByHop, kHeaderRouting, kHeaderFragment,
                                                 kHeaderDestinationOptions};

constexpr bool is_extension_header(uint8_t type) {
  return std::ranges::find(kExtensionHeaders, type) != kExtensionHeaders.end();
}

}  // namespace bifrost::frame_format
