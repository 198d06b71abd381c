// Builds synthetic frames and pcap streams for the lab, the tests and the benchmarks. Nothing here
// allocates except by appending to the caller's string.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/address.h"
#include "common/clock.h"
#include "common/enum_names.h"
#include "common/mac_address.h"
#include "packet/packet_parser.h"

namespace bifrost {

inline constexpr MacAddress kDefaultSourceMac = {2, 0, 0, 0, 0, 1};

// The defaults describe a TCP SYN. The address family is that of `destination`.
struct PacketSpec {
  IpAddress source;
  IpAddress destination;
  uint8_t protocol = kProtocolTcp;
  uint8_t ttl = 64;
  uint8_t traffic_class = 0;     // DSCP and ECN.
  uint32_t flow_label = 0;       // IPv6 only.
  uint32_t identification = 0;   // IPv4 uses the low 16 bits; IPv6 uses it in fragments only.
  uint16_t fragment_offset = 0;  // In units of 8 bytes. If not 0, there is no upper-layer header.
  bool has_more_fragments = false;

  uint16_t source_port = 1024;     // For ICMP, the echo request's identifier.
  uint16_t destination_port = 80;  // For ICMP, the echo request's sequence number.
  uint32_t tcp_sequence = 0;
  uint32_t tcp_acknowledgment = 0;
  uint8_t tcp_flags = kTcpFlagSyn;
  uint16_t tcp_window = 65535;
  uint16_t tcp_mss = 0;  // 0: no MSS option.

  // The payload is `payload_prefix` in network order, cut or zero-padded to `payload_size` bytes.
  uint16_t payload_size = 0;  // At most kMaxPayloadSize.
  uint64_t payload_prefix = 0;

  std::optional<uint16_t> vlan_id;             // Ignored for link types without an EtherType.
  std::optional<uint32_t> mpls_label;          // The same.
  std::optional<uint16_t> icmp_type_and_code;  // Absent: an echo request.
  MacAddress source_mac = kDefaultSourceMac;   // Only for Ethernet.
};

inline constexpr size_t kMaxPayloadSize = 1500;
inline constexpr size_t kMaxBuiltFrameSize = kMaxPayloadSize + 100;

// Sets the protocol, flags, port and fragment fields so that the packet classifies as `vector`.
// Set `destination` first.
void apply_vector(Vector vector, PacketSpec& spec);

// Returns DigestInput::get_packet_size() of the packet, without building it.
size_t get_packet_size(const PacketSpec& spec);

// Writes the frame, with valid checksums, and returns its size. `output` must have room for
// spec.payload_size + 100 bytes.
size_t write_frame(const PacketSpec& spec, LinkType link_type, uint8_t* output);

std::string build_frame(const PacketSpec& spec, LinkType link_type = LinkType::kEthernet);
DigestInput build_digest_input(const PacketSpec& spec);

// A pcap stream is one header and then any number of records. Timestamps are in nanoseconds.
void append_pcap_header(std::string& output, LinkType link_type = LinkType::kEthernet);
// Stores at most `snapshot_length` bytes of `frame`.
void append_pcap_record(std::string& output, ByteSpan frame, WallTime time,
                        size_t snapshot_length = SIZE_MAX);

}  // namespace bifrost
