// A packet must have the same digest at every hop, so the digest covers only fields that routers
// do not rewrite. DigestInput holds those fields; parse_packet() is the one function that extracts
// them, for probes and queries alike. The layout is part of the wire protocol (network order):
//
//   offset  size  IPv4 (32 bytes)             IPv6 (64 bytes)
//        0     1  4                           6
//        1     1  protocol                    next header after the extension headers
//        2     2  upper-layer length          upper-layer length
//        4     2  identification              0
//        6     2  flags and fragment offset   M flag and fragment offset, in IPv4's bit layout
//        8     4  source address              fragment identification
//       12     4  destination address         0
//       16    16  first upper-layer bytes, zero-padded (for TCP, they end before the checksum)
//       32    16                              source address
//       48    16                              destination address
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <functional>
#include <optional>

#include "common/address.h"
#include "packet/byte_order.h"

namespace bifrost {

inline constexpr uint8_t kProtocolIcmp = 1;
inline constexpr uint8_t kProtocolTcp = 6;
inline constexpr uint8_t kProtocolUdp = 17;
inline constexpr uint8_t kProtocolIcmpv6 = 58;

inline constexpr uint8_t kTcpFlagSyn = 0x02;
inline constexpr uint8_t kTcpFlagRst = 0x04;
inline constexpr uint8_t kTcpFlagAck = 0x10;

// Without options and extension headers.
constexpr uint32_t get_fixed_header_size(bool is_ipv6) {
  return is_ipv6 ? 40 : 20;
}

struct DigestInput {
  static constexpr size_t kIpv4Size = 32;
  static constexpr size_t kIpv6Size = 64;
  static constexpr size_t kProtocolOffset = 1;
  static constexpr size_t kLengthOffset = 2;
  static constexpr size_t kIpv4IdentificationOffset = 4;
  static constexpr size_t kFragmentFieldOffset = 6;
  static constexpr size_t kIpv4SourceOffset = 8;
  static constexpr size_t kIpv6IdentificationOffset = 8;
  static constexpr size_t kIpv4DestinationOffset = 12;
  static constexpr size_t kUpperLayerOffset = 16;
  static constexpr size_t kUpperLayerSize = 16;
  static constexpr size_t kIpv6SourceOffset = 32;
  static constexpr size_t kIpv6DestinationOffset = 48;
  static constexpr uint16_t kMoreFragmentsFlag = 0x2000;
  static constexpr uint16_t kFragmentOffsetMask = 0x1fff;

  std::array<uint8_t, kIpv6Size> bytes{};  // Zero beyond get_size().

  static constexpr size_t get_size(bool is_ipv6) { return is_ipv6 ? kIpv6Size : kIpv4Size; }

  bool is_ipv6() const { return bytes[0] == 6; }
  size_t get_size() const { return get_size(is_ipv6()); }
  ByteSpan get_bytes() const { return {bytes.data(), get_size()}; }

  IpAddress get_source() const { return get_address(kIpv4SourceOffset, kIpv6SourceOffset); }
  IpAddress get_destination() const {
    return get_address(kIpv4DestinationOffset, kIpv6DestinationOffset);
  }
  // The source and then the destination.
  ByteSpan get_addresses() const {
    return is_ipv6() ? ByteSpan(&bytes[kIpv6SourceOffset], 32)
                     : ByteSpan(&bytes[kIpv4SourceOffset], 8);
  }
  bool has_same_destination(const DigestInput& other) const {
    return bytes[0] == other.bytes[0] && has_same_destination_field(other, is_ipv6());
  }
  // Compares one family's destination field, which is zero in an input of the other family.
  bool has_same_destination_field(const DigestInput& other, bool is_ipv6_field) const {
    using boost::endian::load_little_u64;
    const auto get_difference = [&](size_t offset) {
      return load_little_u64(&bytes[offset]) ^ load_little_u64(&other.bytes[offset]);
    };
    return is_ipv6_field ? (get_difference(kIpv6DestinationOffset) |
                            get_difference(kIpv6DestinationOffset + 8)) == 0
                         : std::memcmp(&bytes[kIpv4DestinationOffset],
                                       &other.bytes[kIpv4DestinationOffset], 4) == 0;
  }
  // Identifies the destination's /24 or /48. Never 0, and distinct between address families.
  uint64_t get_destination_subnet_key() const {
    return is_ipv6() ? (load_big_u64(&bytes[kIpv6DestinationOffset]) >> 16) | (uint64_t{6} << 56)
                     : (load_big_u32(&bytes[kIpv4DestinationOffset]) >> 8) | (uint64_t{4} << 56);
  }

  uint8_t get_protocol() const { return bytes[kProtocolOffset]; }
  // Bytes after the IP header, its options and its extension headers.
  uint16_t get_upper_layer_length() const { return load_big_u16(&bytes[kLengthOffset]); }
  uint32_t get_packet_size() const {
    return get_fixed_header_size(is_ipv6()) + get_upper_layer_length();
  }
  // 0 for IPv6.
  uint16_t get_ipv4_identification() const {
    return load_big_u16(&bytes[kIpv4IdentificationOffset]);
  }
  uint16_t get_fragment_offset() const { return get_fragment_field() & kFragmentOffsetMask; }
  bool is_fragment() const {
    return (get_fragment_field() & (kMoreFragmentsFlag | kFragmentOffsetMask)) != 0;
  }

  // Absent unless the packet holds that field of a TCP or UDP header.
  std::optional<uint16_t> get_source_port() const { return get_port(0); }
  std::optional<uint16_t> get_destination_port() const { return get_port(2); }
  // With the options. Requires a TCP header.
  int get_tcp_header_size() const { return bytes[kUpperLayerOffset + 12] / 16 * 4; }
  std::optional<uint8_t> get_tcp_flags() const {
    if (get_protocol() != kProtocolTcp || !has_upper_layer_header(14)) return std::nullopt;
    return bytes[kUpperLayerOffset + 13];
  }

  std::optional<uint16_t> get_tcp_window() const {
    if (get_protocol() != kProtocolTcp || !has_upper_layer_header(16)) return std::nullopt;
    return load_big_u16(&bytes[kUpperLayerOffset + 14]);
  }

  bool operator==(const DigestInput&) const = default;
  std::strong_ordering operator<=>(const DigestInput& other) const {
    return std::memcmp(bytes.data(), other.bytes.data(), bytes.size()) <=> 0;
  }

 private:
  uint16_t get_fragment_field() const { return load_big_u16(&bytes[kFragmentFieldOffset]); }
  bool has_upper_layer_header(size_t size) const {
    return get_fragment_offset() == 0 && get_upper_layer_length() >= size;
  }
  std::optional<uint16_t> get_port(size_t offset) const {
    const bool has_ports = get_protocol() == kProtocolTcp || get_protocol() == kProtocolUdp;
    if (!has_ports || !has_upper_layer_header(4)) return std::nullopt;
    return load_big_u16(&bytes[kUpperLayerOffset + offset]);
  }
  IpAddress get_address(size_t ipv4_offset, size_t ipv6_offset) const {
    IpAddress address{.is_ipv6 = is_ipv6()};
    if (address.is_ipv6) {
      std::memcpy(address.bytes.data(), &bytes[ipv6_offset], 16);
    } else {
      std::memcpy(address.bytes.data(), &bytes[ipv4_offset], 4);
    }
    return address;
  }
};

}  // namespace bifrost

// The sender chooses the packets, so this is SipHash under a per-process random key. Iteration
// order of a hash table therefore differs between runs and must not affect any result.
template <>
struct std::hash<bifrost::DigestInput> {
  size_t operator()(const bifrost::DigestInput& input) const;
};
