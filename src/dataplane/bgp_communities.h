// The communities of a BGP route: RFC 1997, 4360 (extended), 5701 (IPv6 extended) and 8092 (large).
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "common/address.h"
#include "common/identifiers.h"
#include "proto/traffic.pb.h"

namespace bifrost {

// Each element is one community in its wire format.
struct BgpCommunities {
  std::set<std::string> standard;
  std::set<std::string> extended;
  std::set<std::string> ipv6_extended;
  std::set<std::string> large;

  BgpCommunities& operator+=(const BgpCommunities& other);
  bool operator==(const BgpCommunities&) const = default;
  size_t get_byte_count() const;
};

inline constexpr std::string_view kNoExportCommunity{"\xff\xff\xff\x01", 4};
inline constexpr std::string_view kNoAdvertiseCommunity{"\xff\xff\xff\x02", 4};
// A router does not keep the route for long-lived graceful restart (RFC 9494).
inline constexpr std::string_view kNoLlgrCommunity{"\xff\xff\x00\x07", 4};

// A group of interfaces, as in draft-ietf-idr-flowspec-interfaceset.
struct InterfaceSet {
  Asn asn;
  uint16_t group_id = 0;
  auto operator<=>(const InterfaceSet&) const = default;
};

// Returns the `size` low bytes of `value` in network order. `size` is at most 4.
std::string encode_bgp_integer(uint32_t value, size_t size);

// These return the wire format of "ASN:VALUE", "ASN:VALUE:VALUE", and "ASN:VALUE" or "IPV4:VALUE".
Result<std::string> parse_community(std::string_view text);
Result<std::string> parse_large_community(std::string_view text);
Result<std::string> parse_route_target(std::string_view text);
Result<InterfaceSet> parse_interface_set(std::string_view text);  // "ASN:GROUP"

std::string encode_interface_set(InterfaceSet set, wire::Direction direction);
// The action of RFC 8955, 7.4. `route_target` is a result of parse_route_target().
BgpCommunities encode_vrf_redirect(std::string route_target);
// The action of draft-ietf-idr-flowspec-redirect-ip.
BgpCommunities encode_next_hop_redirect(const IpAddress& next_hop);

}  // namespace bifrost
