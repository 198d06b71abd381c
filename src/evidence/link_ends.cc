#include "evidence/link_ends.h"

#include <algorithm>
#include <ranges>

namespace bifrost {
namespace {

// One member's ends of its links to `peer`.
struct PeeringSide {
  const RoundResult& round;
  const ObservationPredicate& is_usable;
  Asn asn;
  Direction direction;
  Asn peer;

  std::optional<LinkEnds> select_all_ends() const {
    const MemberObservation* member = round.find_member(asn);
    if (member == nullptr || member->unprobed_peers.contains(peer)) return std::nullopt;
    LinkEnds ends;
    for (const LinkObservation& link : member->links) {
      if (!link.is_peer_link(direction, peer)) continue;
      if (!is_usable(link)) return std::nullopt;
      ends.push_back(&link);
    }
    return ends;
  }

  // Returns false if this side does not observe the link.
  bool add_end(const std::optional<LinkId>& probed_link, LinkEnds& ends) const {
    if (!probed_link) return false;
    const LinkObservation* link = round.find_link({asn, *probed_link, direction});
    if (link == nullptr) return true;
    if (!is_usable(*link)) return false;
    ends.push_back(link);
    return true;
  }
};

}  // namespace

std::optional<LinkEnds> select_link_ends(const RoundResult& round, Asn asn, Direction direction,
                                         Asn peer, const ObservationPredicate& is_usable) {
  const Direction far_direction =
      direction == wire::DIRECTION_IN ? wire::DIRECTION_OUT : wire::DIRECTION_IN;
  const PeeringSide near_side{round, is_usable, asn, direction, peer};
  const PeeringSide far_side{round, is_usable, peer, far_direction, asn};
  if (auto ends = near_side.select_all_ends()) return ends;
  if (auto ends = far_side.select_all_ends()) return ends;

  const Circuits* near_circuits = round.find_circuits(near_side.asn, near_side.peer);
  const Circuits* far_circuits = round.find_circuits(far_side.asn, far_side.peer);
  if (near_circuits == nullptr || far_circuits == nullptr ||
      !std::ranges::equal(*near_circuits | std::views::keys, *far_circuits | std::views::keys)) {
    return std::nullopt;
  }
  LinkEnds ends;
  for (const auto& [circuit_id, probed_link] : *near_circuits) {
    if (!near_side.add_end(probed_link, ends) &&
        !far_side.add_end(far_circuits->at(circuit_id), ends)) {
      return std::nullopt;
    }
  }
  return ends;
}

}  // namespace bifrost
