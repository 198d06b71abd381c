// Routers exchange packets as fixed-size records of header fields, and serialize a frame wherever
// a probe or a client observes one.
#pragma once

#include <span>

#include "lab/scenario/random.h"
#include "lab/scenario/scenario.h"
#include "packet/packet_builder.h"

namespace bifrost::lab {

enum class PacketKind : uint8_t {
  kFlow,    // The flow's own packet, or its retransmission.
  kAnswer,  // The victim's SYN-ACK or request, which crosses the path in reverse to the source.
  kAck,     // The client's ACK.
  kReply,   // Any other packet of the victim. The source ignores it.
  // No packet, but the instruction to the victim to request `spec`, or to a reflector to answer it.
  // No probe or rule sees it.
  kTrigger,
};

inline constexpr size_t kPacketKindCount = 5;

struct Reply {
  uint16_t payload_size = 0;
  uint32_t tcp_sequence = 0;
};

struct Packet {
  PacketSpec spec;
  uint32_t flow_index = 0;
  uint32_t path_index = 0;
  uint32_t hop_index = 0;
  float forwarded_s = 0;  // When the previous router began the tick that forwarded the packet.
  double sent_s = 0;
  double delivered_s = 0;
  PacketKind kind = PacketKind::kFlow;
  uint64_t connection_index = 0;  // Among the SYNs or the session slots of the path.
  std::optional<Reply> reply;     // What the victim sends if it serves the packet.
  // It has left the queue before this crossing of its hop, and resumes there.
  std::optional<Direction> dequeued_before;

  bool is_reversed() const { return kind == PacketKind::kAnswer || kind == PacketKind::kReply; }
};
static_assert(std::is_trivially_copyable_v<Packet>);

inline std::string_view encode_packets(std::span<const Packet> packets) {
  return {reinterpret_cast<const char*>(packets.data()), packets.size_bytes()};
}

// Appends the complete records of `bytes` to `packets`. Returns the number of bytes consumed.
size_t decode_packets(std::string_view bytes, std::vector<Packet>& packets);

// Appends the packet's Ethernet frame to a pcap stream, truncated as a mirror port would.
void append_frame(std::string& pcap_stream, const PacketSpec& spec, WallTime time);

uint64_t hash_address(const IpAddress& address);
IpAddress draw_address(const Prefix& prefix, Random& random);

// Returns a packet of `vector` with random header fields. Empty `sources` allow any address.
PacketSpec draw_packet(const Prefix& destination, Vector vector, std::span<const Prefix> sources,
                       Random& random);
// Returns a packet of `flow` as it arrives on a path's first link.
PacketSpec draw_flow_packet(const FlowSpec& flow, Random& random);
// Applies the flow's payload sizes, and its application's header over `spec.payload_prefix`.
void draw_payload(const FlowSpec& flow, Random& random, PacketSpec& spec);
std::optional<Reply> draw_reply(const FlowSpec& flow, Random& random);

// Returns the SYN that precedes the session's first TCP segment.
PacketSpec build_syn(const PacketSpec& segment);
// Returns the victim's SYN or datagram that solicits `response`.
PacketSpec build_request(const FlowSpec& flow, const PacketSpec& response);
// Requires `packet.reply`.
PacketSpec build_reply(const FlowSpec& flow, const Packet& packet);
// Returns the remote host's packet that answers the victim's UDP `request`.
PacketSpec build_response(const FlowSpec& flow, const PacketSpec& request, Random& random);

// Returns one of the packets of `flow` with which a reflector answers `request`.
PacketSpec build_reflected_reply(const FlowSpec& flow, const PacketSpec& request, Random& random);

// The same SYN always gets the same sequence number, which a forger cannot predict.
PacketSpec build_syn_ack(const PacketSpec& syn, uint64_t secret);
// Returns the ACK with which a client of `flow` completes the handshake.
PacketSpec build_ack(const FlowSpec& flow, const PacketSpec& syn_ack);

// Identifies a SYN and its retransmissions.
uint64_t hash_connection(const PacketSpec& syn);

}  // namespace bifrost::lab
