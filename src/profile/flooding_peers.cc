#include "profile/flooding_peers.h"

#include <algorithm>

namespace bifrost {
namespace {

constexpr double kPeerCeilingFactor = 2;
constexpr double kPeerCrowdFactor = 8;
constexpr double kPeerMarginPps = 5;

double get_peer_ceiling_pps(const wire::PeerRate& peer) {
  return kPeerCeilingFactor * peer.normal_pps() + kPeerMarginPps;
}

}  // namespace

double get_surplus_pps(const wire::PeerRate& peer) {
  return std::max(0.0, peer.pps() - get_peer_ceiling_pps(peer));
}

std::vector<wire::PeerRate> select_flooding_peers(std::span<const wire::PeerRate> peers,
                                                  double allowance_pps) {
  std::vector<wire::PeerRate> candidates;
  double remaining_pps = 0;
  double surplus_pps = 0;
  for (const wire::PeerRate& peer : peers) {
    remaining_pps += peer.pps();
    surplus_pps += get_surplus_pps(peer);
    if (get_surplus_pps(peer) > 0) candidates.push_back(peer);
  }
  std::ranges::stable_sort(candidates, std::greater{}, [](const wire::PeerRate& peer) {
    return peer.pps() / get_peer_ceiling_pps(peer);
  });
  std::vector<wire::PeerRate> selected;
  double selected_surplus_pps = 0;
  for (const wire::PeerRate& peer : candidates) {
    if (remaining_pps <= allowance_pps) break;
    const bool may_be_crowd = peer.pps() <= kPeerCrowdFactor * peer.normal_pps() + kPeerMarginPps;
    if (may_be_crowd && 2 * selected_surplus_pps >= surplus_pps) continue;
    selected.push_back(peer);
    remaining_pps -= peer.pps();
    selected_surplus_pps += get_surplus_pps(peer);
  }
  return selected;
}

}  // namespace bifrost
