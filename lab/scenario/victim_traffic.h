// The normal traffic of the kinds of victims that members protect, and the floods that they get.
#pragma once

#include "lab/scenario/scenario.h"

namespace bifrost::lab {

enum class VictimKind : uint8_t { kWeb, kDns, kResolver, kGame, kVpn, kCgnat, kHosting };

// Indexed by VictimKind.
inline constexpr std::array<std::string_view, 7> kVictimKindNames = {
    "web", "dns", "resolver", "game", "vpn", "cgnat", "hosting"};

enum class FloodKind : uint8_t {
  kPlainSyn,
  kCopiedSyn,
  kAck,
  kReflection,
  kDnsReflection,
  kRandomUdp,
  kLargeUdp,
  kCopiedUdp,
  kFragment,
  kIcmp,
};

// Indexed by FloodKind.
inline constexpr std::array<std::string_view, 10> kFloodKindNames = {
    "plain_syn",  "copied_syn", "ack",        "reflection", "dns_reflection",
    "random_udp", "large_udp",  "copied_udp", "fragment",   "icmp"};

struct VictimTraffic {
  // Scenario flows without a destination and paths. Each `pps` is a share of the victim's rate.
  Json flows;
  bool is_prefix = false;
  // Of the UDP service, whose flow is the first. Absent if the victim has none.
  std::optional<uint16_t> udp_port;
  bool has_tcp_sessions = false;
};

VictimTraffic get_victim_traffic(VictimKind victim);

// Returns a scenario flow without a destination, a rate and paths.
Json build_flood(FloodKind flood, VictimKind victim);

// Likewise, a legitimate flow to a port that no victim uses.
Json build_new_service();

// True if a filter on ports, lengths and flags matches 99% of the flood and under 1% of the
// victim's normal packets.
bool is_separable(FloodKind flood, VictimKind victim);

}  // namespace bifrost::lab
