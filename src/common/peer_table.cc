#include "common/peer_table.h"

#include <algorithm>
#include <functional>
#include <ranges>

namespace bifrost {
namespace {

wire::Peer encode_peer_name(const PeerName& name) {
  wire::Peer peer;
  peer.set_asn(name.asn.value);
  peer.set_description(name.description);
  return peer;
}

}  // namespace

wire::Peer name_ixp_peer(const Link& link, uint64_t mac) {
  if (link.peer_table) {
    const auto entry = link.peer_table->ixp_peers.find(decode_mac_address(mac));
    if (entry != link.peer_table->ixp_peers.end()) return encode_peer_name(entry->second);
  }
  wire::Peer peer;
  peer.set_mac(mac);
  return peer;
}

std::optional<wire::Peer> find_sole_peer(const Link& link) {
  if (!link.peer_table || !link.peer_table->sole_peer) return std::nullopt;
  return encode_peer_name(*link.peer_table->sole_peer);
}

std::string sanitize_peer_description(std::string_view text) {
  const auto get_byte = [&](size_t index) { return static_cast<uint8_t>(text[index]); };
  size_t size = std::min(text.size(), kMaxPeerDescriptionSize);
  while (size > 0 && size < text.size() && (get_byte(size) & 0xc0) == 0x80) --size;
  std::string description;
  for (size_t index = 0; index < size; ++index) {
    const uint8_t byte = get_byte(index);
    const bool is_c1_control = byte == 0xc2 && index + 1 < size && get_byte(index + 1) < 0xa0;
    description += byte < 0x20 || byte == 0x7f || is_c1_control ? ' ' : text[index];
    index += is_c1_control;
  }
  return description;
}

void merge_peer(const wire::Peer& peer, Peers& peers) {
  const auto known = std::ranges::find_if(peers, std::bind_front(is_same_peer, std::cref(peer)));
  if (known == peers.end()) {
    *peers.Add() = peer;
  } else {
    known->set_share(known->share() + peer.share());
  }
}

void keep_largest_peers(Peers& peers) {
  std::stable_sort(peers.begin(), peers.end(), [](const auto& left, const auto& right) {
    return left.share() > right.share();
  });
  while (peers.size() > kMaxNamedPeerCount) peers.RemoveLast();
}

Peers sanitize_peers(const Peers& peers) {
  Peers sanitized;
  for (const wire::Peer& peer : peers | std::views::take(kMaxNamedPeerCount)) {
    wire::Peer& copy = *sanitized.Add() =
        encode_peer_name({{peer.asn()}, sanitize_peer_description(peer.description())});
    copy.set_mac(peer.mac());
    copy.set_share(peer.share() > 0 ? std::min(peer.share(), 1.0) : 0);
  }
  return sanitized;
}

}  // namespace bifrost
