#include "lease/peer_scope.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "common/peer_table.h"
#include "profile/flooding_peers.h"

namespace bifrost {
namespace {

// A change of the rate resets a rule's token bucket, so the spared fraction moves in such steps.
constexpr double kSparedFractionStep = 1.0 / 8;
constexpr double kMaxSparedFraction = 1 - kSparedFractionStep;

bool contains_peer(const PeerScope& scope, const wire::PeerRate& peer) {
  return std::ranges::binary_search(scope.macs, decode_mac_address(peer.mac()));
}

std::vector<wire::PeerRate> sum_peer_rates(std::span<const wire::PeerRate> peers) {
  std::map<uint64_t, wire::PeerRate> sums;
  for (const wire::PeerRate& peer : peers) {
    wire::PeerRate& sum = sums[peer.mac()];
    sum.set_pps(sum.pps() + peer.pps());
    sum.set_normal_pps(sum.normal_pps() + peer.normal_pps());
  }
  std::vector<wire::PeerRate> rates;
  for (auto& [mac, sum] : sums) rates.emplace_back(std::move(sum)).set_mac(mac);
  return rates;
}

// A rule drops the same fraction of each limited peer's packets.
void add_hidden_drops(const PeerScope& scope, double drop_pps, std::span<wire::PeerRate> peers) {
  const auto is_limited = [&](const wire::PeerRate& peer) {
    return scope.macs.empty() || contains_peer(scope, peer);
  };
  double passed_pps = 0;
  for (const wire::PeerRate& peer : peers) passed_pps += is_limited(peer) ? peer.pps() : 0;
  for (wire::PeerRate& peer : peers) {
    if (is_limited(peer) && passed_pps > 0) peer.set_pps(peer.pps() * (1 + drop_pps / passed_pps));
  }
}

}  // namespace

wire::PeerScope to_wire(const PeerScope& scope) {
  wire::PeerScope message;
  for (const MacAddress& mac : scope.macs) message.add_macs(encode_mac_address(mac));
  message.set_spared_fraction(scope.spared_fraction);
  return message;
}

PeerScope from_wire(const wire::PeerScope& message) {
  PeerScope scope{.spared_fraction = message.spared_fraction()};
  for (const uint64_t mac : message.macs()) scope.macs.push_back(decode_mac_address(mac));
  const bool is_valid =
      !scope.macs.empty() && scope.macs.size() <= kMaxSourceMacCount &&
      std::ranges::adjacent_find(scope.macs, std::greater_equal{}) == scope.macs.end() &&
      scope.spared_fraction >= 0 && scope.spared_fraction <= kMaxSparedFraction;
  return is_valid ? scope : PeerScope{};
}

PeerScope choose_peer_scope(const Lease& lease, std::span<const wire::PeerRate> peers,
                            const CurrentPeerScope& current) {
  if (peers.empty()) return current.scope;
  std::vector<wire::PeerRate> rates = sum_peer_rates(peers);
  if (current.hidden_drops)
    add_hidden_drops(current.scope, current.hidden_drops->rate_pps(), rates);
  // The rates of the classes are no allowance, because a spared peer's forged SYNs would use them.
  const double allowance_pps = lease.rate.pps;
  std::set<MacAddress> macs;
  for (const wire::PeerRate& peer : select_flooding_peers(rates, allowance_pps)) {
    if (peer.mac() == 0) return {};
    macs.insert(decode_mac_address(peer.mac()));
  }
  if (macs.empty() || (current.hidden_drops && !current.hidden_drops->has_rate_pps())) {
    macs.insert(current.scope.macs.begin(), current.scope.macs.end());
  }
  if (macs.empty() || macs.size() > kMaxSourceMacCount) return {};

  PeerScope scope{{macs.begin(), macs.end()}, current.scope.spared_fraction};
  double spared_pps = 0;
  for (const wire::PeerRate& peer : rates)
    spared_pps += contains_peer(scope, peer) ? 0 : peer.pps();
  const double fraction = std::min(spared_pps / allowance_pps, kMaxSparedFraction);
  if (std::abs(fraction - scope.spared_fraction) >= kSparedFractionStep) {
    scope.spared_fraction = std::round(fraction / kSparedFractionStep) * kSparedFractionStep;
  }
  return scope;
}

void name_limited_peers(const Link& link, wire::LeaseStatus& status) {
  if (has_several_peers(link, status.limit().direction())) {
    status.set_covers_whole_port(status.peer_scope().macs().empty());
    for (const uint64_t mac : status.peer_scope().macs()) {
      merge_peer(name_ixp_peer(link, mac), *status.mutable_peers());
    }
  } else if (const auto peer = find_sole_peer(link)) {
    (*status.add_peers() = *peer).set_share(1);
  }
}

}  // namespace bifrost
