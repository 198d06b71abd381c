// A capturing host's offloads can show a packet that differs from those on the wire. The pcap
// format has no flag for that, but Linux's GRO and TSO leave a partial checksum, the
// pseudo-header's sum, in every merged packet. A single packet has one too under checksum offload,
// and by chance with probability 2^-16, so it is not proof.
#pragma once

#include "packet/link_headers.h"
#include "packet/packet_parser.h"

namespace bifrost {

// True if the checksum is partial, and the packet is a TCP segment that can consist of several, or
// is UDP, whose checksum is part of the digest input.
bool may_differ_from_wire(const ParsedPacket& packet);

// has_final_checksum() for an untagged Ethernet frame with IPv4, at a third of its instructions. A
// ones' complement sum is the same in either byte order. Returns false for any other frame.
inline bool has_plain_final_checksum(ByteSpan frame) {
  using namespace boost::endian;
  constexpr size_t kTcpChecksumOffset = 50;
  constexpr size_t kUdpChecksumOffset = 40;
  if (frame.size() < kTcpChecksumOffset + 2 || load_little_u32(&frame[12]) << 8 != 0x45000800)
    return false;
  const uint8_t protocol = frame[23];
  const size_t offset = protocol == kProtocolTcp ? kTcpChecksumOffset : kUdpChecksumOffset;
  const uint64_t sum = uint64_t{load_little_u32(&frame[26])} + load_little_u32(&frame[30]) +
                       load_little_u16(&frame[16]) + (protocol << 8) +
                       (2 * UINT16_MAX - (frame_format::kIpv4HeaderSize << 8));
  return (sum - load_little_u16(&frame[offset])) % UINT16_MAX != 0;
}

// A test of a few instructions that holds for most frames, and implies !may_differ_from_wire().
inline bool has_final_checksum(ByteSpan frame, LinkType link_type) {
  using namespace frame_format;
  const std::optional<TypedPayload> payload = remove_vlan_tags(frame, link_type);
  if (!payload || payload->bytes.size() < kIpv4HeaderSize) return false;
  const uint8_t* header = payload->bytes.data();
  uint64_t sum = 0;
  uint8_t protocol = 0;
  size_t offset = 0;
  if (payload->type == kEtherTypeIpv4 && header[0] == 0x45) {
    protocol = header[9];
    offset = kIpv4HeaderSize;
    sum = uint64_t{load_big_u32(header + 12)} + load_big_u32(header + 16) +
          load_big_u16(header + 2) + (UINT16_MAX - kIpv4HeaderSize);
  } else if (payload->type == kEtherTypeIpv6 && payload->bytes.size() >= kIpv6HeaderSize &&
             (header[6] == kProtocolTcp || header[6] == kProtocolUdp)) {
    protocol = header[6];
    sum = load_big_u16(header + 4);
    for (offset = 8; offset < kIpv6HeaderSize; offset += 4) sum += load_big_u32(header + offset);
  } else {
    return false;
  }
  offset += protocol == kProtocolTcp ? 16 : 6;
  return payload->bytes.size() >= offset + 2 &&
         (sum + protocol + UINT16_MAX - load_big_u16(header + offset)) % UINT16_MAX != 0;
}

}  // namespace bifrost
