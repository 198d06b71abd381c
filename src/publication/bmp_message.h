// The messages of the BGP Monitoring Protocol (RFC 7854, 8671 and 9069), as far as they tell which
// unicast prefixes a router has.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/identifiers.h"

namespace bifrost {

enum class BmpMessageType : uint8_t {
  kRouteMonitoring = 0,
  kPeerDown = 2,
  kPeerUp = 3,
  kTermination = 5,
};

struct BmpMessage {
  BmpMessageType type{};
  std::string_view body;
  size_t size = 0;  // Including the header.
};

enum class BmpTable : uint8_t {
  kPrePolicy,
  kPostPolicy,
  kLocal,
  kOther,  // Of a VRF, or an Adj-RIB-Out.
};

struct BmpPeer {
  std::string id;  // The same for all tables of one BGP session.
  BmpTable table = BmpTable::kOther;
  bool has_two_octet_asns = false;
  std::string_view payload;  // Follows the per-peer header.
};

using PathIdFamilies = std::array<bool, 2>;  // IPv4 and IPv6: the NLRI has ADD-PATH identifiers.

struct BgpPath {
  Prefix prefix;
  uint32_t id = 0;
  auto operator<=>(const BgpPath&) const = default;
};

// Its views refer to the message.
struct BgpUpdate {
  std::vector<BgpPath> withdrawn;
  std::vector<BgpPath> announced;
  bool has_trailing_bits = false;  // A prefix had bits set beyond its length.
  bool has_empty_as_path = true;
  std::optional<Asn> origin;  // Absent for an empty path, or one that ends in a set.
  std::vector<std::string_view> communities;  // Standard and large ones, in their wire format.
};

struct BgpUpdateScope {
  uint32_t afi = 1;
  uint32_t safi = 1;
  bool is_end_of_rib = false;  // RFC 4724, section 2.
};

// Returns the first message of `input`, or nullopt if it is incomplete.
Result<std::optional<BmpMessage>> parse_bmp_message(std::string_view input);
Result<BmpPeer> parse_bmp_peer(const BmpMessage& message);
// These take the peer of a Peer Up and of a Route Monitoring message.
Result<PathIdFamilies> parse_peer_up(const BmpPeer& peer);
Result<BgpUpdate> parse_route_monitoring(const BmpPeer& peer, PathIdFamilies has_path_ids);
// For a Route Monitoring message of any table and address family.
Result<BgpUpdateScope> parse_update_scope(const BmpPeer& peer);

}  // namespace bifrost
