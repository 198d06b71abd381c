// One flow of a scenario: its packets, its rate over time and its paths.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/enum_names.h"
#include "common/identifiers.h"

namespace bifrost::lab {

// A client retransmits an unanswered SYN at these times after the first one.
inline constexpr std::array kRetransmissionDelaysSeconds = {1.0, 3.0};
// A connection is completed if its client has the SYN-ACK this long after the first SYN.
inline constexpr double kConnectTimeoutSeconds = 3;

// The header values of one operating system's SYNs.
struct ClientFingerprint {
  double share = 0;
  uint8_t initial_ttl = 0;
  uint16_t tcp_window = 0;
  uint16_t tcp_mss = 0;
};

// A source address determines its fingerprint, and its /24 or /48 the hops before the first link.
inline constexpr std::array<ClientFingerprint, 6> kClientFingerprints = {{{0.35, 64, 65535, 1460},
                                                                          {0.25, 128, 64240, 1460},
                                                                          {0.17, 64, 64240, 1460},
                                                                          {0.15, 64, 65535, 1400},
                                                                          {0.05, 64, 29200, 1452},
                                                                          {0.03, 128, 8192, 1460}}};
inline constexpr int kMaxClientHopCount = 20;

// One traversal of one network. A link is empty where the packet starts or ends inside it.
struct Hop {
  Asn asn;
  std::string inbound_link;
  std::string outbound_link;
};

struct PathSpec {
  double share = 1;  // A flow's shares sum to 1.
  std::vector<Hop> hops;
  Asn peer_asn;  // The non-member that sends it to its first link, if that is an IXP port.
};

// Values that all packets of a flow have. For the others, every flow follows kClientFingerprints.
struct FixedHeaders {
  std::optional<uint8_t> ttl;  // On the first link.
  std::optional<uint16_t> tcp_window;
  std::optional<uint16_t> tcp_mss;  // 0: a SYN without options, which no client sends.
  std::optional<uint16_t> payload_size;
};

// Sources come from `prefix_count` /24s or /48s with Zipf popularity. Flows with the same `seed`
// and source prefixes share them.
struct SourcePool {
  uint64_t seed = 0;
  uint32_t prefix_count = 200;
  double zipf_exponent = 1;
  double unseen_fraction = 0.5;  // These packets have a uniformly random source instead.
};

struct UniformRange {
  uint16_t min = 0;
  uint16_t max = 0;
};

struct PayloadSizes {
  double share = 1;  // A flow's shares sum to 1.
  UniformRange range;
};

// Determines the first bytes of a UDP payload, in both directions.
enum class Application : uint8_t { kNone, kDns, kQuic, kWireGuard };

// Indexed by Application.
inline constexpr std::array<std::string_view, 4> kApplicationNames = {"none", "dns", "quic",
                                                                      "wireguard"};

// The packets belong to `count` concurrent sessions, whose rates follow Zipf's law and whose
// durations follow Pareto's.
struct SessionSpec {
  uint32_t count = 1000;
  double zipf_exponent = 1;
  double mean_duration_s = 10;
};

// The victim replies to this fraction of the packets that it serves.
struct ReplySpec {
  double fraction = 1;
  uint16_t payload_size = 0;
};

// The destination answers each delivered packet with `reply_count` packets of another flow.
struct ReflectionSpec {
  uint32_t reply_flow_index = 0;
  uint32_t reply_count = 1;
};

struct PulseSpec {
  double on_s = 0;
  double off_s = 0;
};

// The packets that are due in this interval are all sent at its end.
struct BacklogSpec {
  double start_s = 0;
  double stop_s = 0;
};

struct FlowSpec {
  std::string id;
  bool is_attack = false;
  Prefix destination;
  Vector vector = wire::VECTOR_TCP_SYN;
  double pps = 0;  // The peak rate, without retransmissions and handshake packets.
  double start_s = 0;
  double stop_s = 0;
  // The flow ran before any probe started, whatever `start_s` is: it starts at -warm_up_s, or it is
  // legitimate and starts at 0.
  bool predates_probes = false;
  double ramp_s = 0;               // The rate rises linearly from 0 for this long, in every pulse.
  std::optional<PulseSpec> pulse;  // The first pulse begins at `start_s`.
  std::optional<BacklogSpec> backlog;

  std::vector<Prefix> source_prefixes;
  std::optional<SourcePool> source_pool;
  std::optional<uint64_t> distinct_packet_count;
  std::optional<uint16_t> source_port;
  std::optional<uint16_t> destination_port;
  std::optional<UniformRange> destination_ports;
  FixedHeaders headers;
  std::vector<PayloadSizes> payload_sizes;
  Application application = Application::kNone;

  std::optional<SessionSpec> sessions;
  std::optional<ReplySpec> replies;
  // The victim initiates each session or, without sessions, requests each packet.
  bool is_solicited = false;
  std::optional<ReflectionSpec> reflection;
  // Only another flow's reflection sends its packets. `pps` is its rate without any rule.
  bool is_reflected = false;

  // Clients retransmit unanswered SYNs. A flood that retransmits sends every SYN again after 1 s.
  bool retransmits = false;
  bool has_visible_answers = true;   // Otherwise, no probe sees what the victim sends.
  double ack_loss_fraction = 0;      // Of the clients' ACKs, before the first link.
  double client_round_trip_ms = 40;  // From the first link to the client and back.
  std::vector<PathSpec> paths;

  bool has_clients() const { return !is_attack && vector == wire::VECTOR_TCP_SYN; }
  // Returns the expected number of packets sent from `from_s` to `to_s`, on all paths together.
  double count_packets(double from_s, double to_s) const;
};

}  // namespace bifrost::lab
