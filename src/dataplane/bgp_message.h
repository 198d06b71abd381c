// The BGP-4 messages of an announce-only FlowSpec speaker: RFC 4271, with multiprotocol extensions
// (RFC 4760), four-octet ASNs (RFC 6793), graceful restart (RFC 4724), path identifiers (RFC 7911)
// and flow specifications (RFC 8955 and RFC 8956).
#pragma once

#include <array>
#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "common/clock.h"
#include "common/identifiers.h"
#include "dataplane/bgp_communities.h"
#include "packet/traffic_filter.h"

namespace bifrost {

enum class BgpMessageType : uint8_t {
  kOpen = 1,
  kUpdate,
  kNotification,
  kKeepalive,
  kRouteRefresh
};

struct BgpMessage {
  BgpMessageType type{};
  std::string_view body;
  size_t size = 0;  // Including the header.
};

inline constexpr uint8_t kBgpOpenError = 2;
inline constexpr uint8_t kBgpUpdateError = 3;
inline constexpr uint8_t kBgpUnacceptableHoldTime = 6;

struct BgpNotification {
  uint8_t code = 0;
  uint8_t subcode = 0;
  std::string description;  // For the local log.
  std::string data;
};

template <typename T>
using BgpResult = tl::expected<T, BgpNotification>;

// The bits of an ADD-PATH mode.
inline constexpr uint8_t kBgpReceivesPaths = 1;
inline constexpr uint8_t kBgpSendsPaths = 2;

struct BgpOpen {
  Asn asn;
  std::chrono::seconds hold_time{};
  uint32_t router_id = 0;
  bool has_four_octet_asn = false;
  bool has_ipv4_flowspec = false;
  bool has_ipv6_flowspec = false;
  bool has_extended_lengths = false;    // The encoding of RFC 9072.
  std::chrono::seconds restart_time{};  // For graceful restart of FlowSpec. 0: none. Never parsed.
  std::array<uint8_t, 2> add_path_modes{};  // For IPv4 and IPv6 FlowSpec.
  bool operator==(const BgpOpen&) const = default;
};

// What a session needs to encode its AS path.
struct BgpOrigin {
  std::optional<Asn> external_local_asn;  // Absent on an internal session.
  bool has_four_octet_asn = true;
};

struct FlowRate {
  float units_per_s = 0;        // 0 would discard every packet.
  bool is_packet_rate = false;  // Otherwise bytes.
  bool operator==(const FlowRate&) const = default;
};

// A filter in its wire format. Routers treat equal ones as the same route.
struct FlowNlri {
  std::string bytes;
  Prefix destination;

  bool is_ipv6() const { return destination.address.is_ipv6; }
  auto operator<=>(const FlowNlri&) const = default;
};

// Without a rate, a route exempts its packets from the routes that it precedes.
using FlowAction = std::optional<FlowRate>;

struct FlowSpecPath {
  FlowNlri nlri;
  std::optional<uint32_t> id;  // Present if the session has ADD-PATH for the address family.
  auto operator<=>(const FlowSpecPath&) const = default;
};

struct FlowSpecAttributes {
  FlowAction rate;
  BgpCommunities communities;
  bool operator==(const FlowSpecAttributes&) const = default;
};

// Returns the first message of `input`, or nullopt if it is incomplete.
BgpResult<std::optional<BgpMessage>> parse_bgp_message(std::string_view input);
// Also rejects a hold time of 0, with which a frozen speaker's rules would never expire.
BgpResult<BgpOpen> parse_bgp_open(std::string_view body);
// The description gives the error in words. Requires the body of a parsed message.
BgpNotification parse_bgp_notification(std::string_view body);
// Checks that a session between the two speakers can carry rules.
BgpResult<void> check_bgp_peer(const BgpOpen& local, const BgpOpen& peer, Asn expected_asn);

// Offers neither long-lived graceful restart nor that of RFC 8538, with which a router would keep a
// frozen speaker's routes after its hold time.
std::string encode_bgp_open(const BgpOpen& open);
std::string encode_bgp_keepalive();
std::string encode_bgp_notification(const BgpNotification& notification);

// Returns disjoint filters that together match the packets of `filter`, and whose routes have at
// most 5 terms per component. FRR stores no more, and resets its session from 7.
std::vector<TrafficFilter> partition_flow_filter(const TrafficFilter& filter);
// `source` replaces the pattern's two lists. FlowSpec has no TTL and no TCP window. The route
// for the path MTU errors of an ICMP filter precedes the filter's own (RFC 8955, 5.1).
FlowNlri encode_flow_nlri(const TrafficFilter& filter, const std::optional<Prefix>& source = {},
                          bool selects_path_mtu_errors = false);
std::string encode_flow_announcement(const FlowSpecPath& path, const FlowSpecAttributes& attributes,
                                     const BgpOrigin& origin);
std::string encode_flow_withdrawal(const FlowSpecPath& path);
std::string encode_end_of_rib(bool is_ipv6);

}  // namespace bifrost
