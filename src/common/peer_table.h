// Names the networks at the far end of an edge link.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "common/link.h"
#include "common/mac_address.h"
#include "proto/traffic.pb.h"

namespace bifrost {

inline constexpr size_t kMaxPeerDescriptionSize = 100;
inline constexpr int kMaxNamedPeerCount = 16;  // Of one entry.

using Peers = google::protobuf::RepeatedPtrField<wire::Peer>;

struct PeerName {
  Asn asn;  // May be unset on a link with one peer.
  std::string description;
  bool operator==(const PeerName&) const = default;
};

struct PeerTable {
  std::optional<PeerName> sole_peer;  // Of a customer or external link.
  std::map<MacAddress, PeerName> ixp_peers;
};

// The result has the address only if the table of `link` lacks it.
wire::Peer name_ixp_peer(const Link& link, uint64_t mac);
std::optional<wire::Peer> find_sole_peer(const Link& link);

// Requires UTF-8. Replaces control characters, and truncates to kMaxPeerDescriptionSize bytes.
std::string sanitize_peer_description(std::string_view text);

inline bool is_same_peer(const wire::Peer& left, const wire::Peer& right) {
  return left.asn() == right.asn() && left.mac() == right.mac();
}

// Adds the share of `peer` to the element with its ASN and address, or else appends it.
void merge_peer(const wire::Peer& peer, Peers& peers);
// Sorts by decreasing share, and keeps kMaxNamedPeerCount.
void keep_largest_peers(Peers& peers);
// Bounds the number, descriptions and shares of the peers that another member has named.
Peers sanitize_peers(const Peers& peers);

}  // namespace bifrost
