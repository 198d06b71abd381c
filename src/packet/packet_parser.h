// Extracts the digest input from a captured frame. Any bytes are safe input. Link headers are
// removed; IP tunnels are not, because a tunnel's outer packet is what crosses the link.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <tl/expected.hpp>

#include "packet/flow_key.h"
#include "packet/instruction_set.h"

namespace bifrost {

// The values are the LINKTYPE_ numbers of the pcap file formats.
enum class LinkType : uint16_t {
  kLoopback = 0,  // BSD: a 4-byte address family, then IP.
  kEthernet = 1,
  kRawIp = 101,  // IPv4 or IPv6.
  kLinuxSll = 113,
  kLinuxSll2 = 276,
};

// Maps a LINKTYPE_ number or one of libpcap's DLT_ numbers. Returns nullopt if it is unsupported.
std::optional<LinkType> find_link_type(uint32_t number);

enum class SkipReason : uint8_t {
  kNotIp,                // A protocol that is known to carry no IP.
  kTruncated,            // The captured bytes end before the last digest byte.
  kMalformed,            // An IP header that no router forwards.
  kMerged,               // Several packets that an offload (TSO, GRO, LRO) holds as one.
  kUnsupportedLinkType,  // Also a link header that cannot be read, such as MACsec.
};
inline constexpr size_t kSkipReasonCount = 5;

std::string_view get_name(SkipReason reason);  // Static: "not_ip".
inline std::string to_string(SkipReason reason) {
  return std::string(get_name(reason));
}

// True if another hop may have recorded the skipped packet. A probe must report such a packet as
// lost, or a query for it would be answered "not seen".
constexpr bool is_coverage_loss(SkipReason reason) {
  return reason != SkipReason::kNotIp && reason != SkipReason::kMalformed;
}

struct ParsedPacket {
  DigestInput input;
  uint8_t ttl = 0;       // The hop limit for IPv6.
  ByteSpan upper_layer;  // The rest of the frame after the IP headers.
};

// `frame` is the captured bytes, which may end before the packet does.
tl::expected<ParsedPacket, SkipReason> parse_packet(ByteSpan frame, LinkType link_type);

// The unit of work of a capture thread. It fits in the L1 cache (19 KiB); reuse one per thread.
struct PacketBatch {
  static constexpr size_t kCapacity = 256;

  alignas(64) std::array<DigestInput, kCapacity> inputs;
  std::array<uint8_t, kCapacity> ttls{};
  // Set only for ICMP errors. See find_quoted_flow().
  std::array<FlowKey, kCapacity> quoted_flows{};
  size_t packet_count = 0;
  uint16_t max_upper_layer_length = 0;
  std::array<uint32_t, kSkipReasonCount> skip_counts{};  // Indexed by SkipReason.
  bool has_source_macs = false;                          // Set it while the batch is empty.
  // Only with that flag. As from encode_mac_address(), or 0 if the link type has no address.
  std::array<uint64_t, kCapacity> source_macs{};

  std::span<const DigestInput> get_inputs() const { return {inputs.data(), packet_count}; }
  size_t get_free_count() const { return kCapacity - packet_count; }
  // Skipped frames for which is_coverage_loss() holds.
  uint64_t get_lost_count() const;
  void clear() {
    packet_count = 0;
    max_upper_layer_length = 0;
    skip_counts = {};
  }
};

// Appends each frame's packet to `batch`, or counts its skip reason. Requires
// frames.size() <= batch.get_free_count().
void parse_packets(std::span<const ByteSpan> frames, LinkType link_type, PacketBatch& batch,
                   InstructionSet instruction_set = detect_instruction_set());

}  // namespace bifrost
