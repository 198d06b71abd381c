#include "evidence/sample_graph.h"

#include <algorithm>
#include <ranges>

#include "evidence/false_match_bound.h"
#include "evidence/link_ends.h"

namespace bifrost {

UncertainPeers find_uncertain_peers(const RoundResult& round) {
  UncertainPeers peers;
  const auto add_pair = [&](Asn first, Asn second) {
    peers[first].insert(second);
    peers[second].insert(first);
  };
  for (const auto& [asn, member] : round.get_members()) {
    for (const Asn peer : member.unprobed_peers) add_pair(asn, peer);
    for (const LinkObservation& link : member.links) {
      if (!link.is_edge() && !link.unknown_samples.empty()) add_pair(asn, link.peer_asn);
    }
  }
  return peers;
}

std::set<Asn> list_unprobed_region(const RoundResult& round, Asn asn) {
  std::set<Asn> members{asn};
  for (std::vector<Asn> stack{asn}; !stack.empty();) {
    const Asn receiver = stack.back();
    stack.pop_back();
    for (const Asn peer : round.find_member(receiver)->unprobed_peers) {
      const MemberObservation* sender = round.find_member(peer);
      if (sender != nullptr && sender->unprobed_peers.contains(receiver) &&
          members.insert(peer).second)
        stack.push_back(peer);
    }
  }
  return members;
}

bool is_above_noise(const LinkObservation* link) {
  constexpr double kMaxNoiseProbability = 1e-4;
  return compute_false_match_bound(link->matched_samples.size(), link->expected_false_matches) <
         kMaxNoiseProbability;
}

SampleGraph::SampleGraph(const RoundResult& round, const UncertainPeers& uncertain_peers,
                         uint32_t sample, std::span<const LinkMatch> matches)
    : round_(round), uncertain_peers_(uncertain_peers), sample_(sample) {
  for (const LinkMatch& match : matches) {
    PathNode& node = nodes_[match.get_asn()];
    node.matches.push_back(match);
    if (match.is_edge()) ++(match.is_inbound() ? node.entry_count : node.exit_count);
  }
  for (auto& [asn, node] : nodes_) node.is_contradicted = is_contradicted(asn, node);
  for (const LinkMatch& match : matches) {
    if (!match.is_edge()) add_crossing(match);
  }
}

void SampleGraph::add_crossing(const LinkMatch& match) {
  const Asn asn = match.get_asn();
  const Asn peer = match.peer_asn;
  PathNode& node = nodes_.at(asn);
  if (match.is_inbound()) {
    node.senders.insert(peer);
    if (!denies_crossing(peer, wire::DIRECTION_OUT, asn)) nodes_[peer].receivers.insert(asn);
    return;
  }
  node.receivers.insert(peer);
  const bool is_denied = denies_crossing(peer, wire::DIRECTION_IN, asn);
  node.is_dropped_outbound |= is_denied;
  const bool has_arrived = !is_denied || nodes_.contains(peer);
  if (has_arrived && !node.is_contradicted) nodes_[peer].senders.insert(asn);
}

bool SampleGraph::is_unknown(const LinkObservation& link) const {
  return std::ranges::binary_search(link.unknown_samples, sample_);
}

bool SampleGraph::has_unprobed_edge(Asn asn) const {
  const MemberObservation* member = round_.find_member(asn);
  return member != nullptr && member->has_unprobed_edge_links;
}

bool SampleGraph::has_edge_gap(Asn asn, Direction direction) const {
  const MemberObservation* member = round_.find_member(asn);
  return member == nullptr || std::ranges::any_of(member->links, [&](const LinkObservation& link) {
           return link.is_edge() && link.link.direction == direction && is_unknown(link);
         });
}

bool SampleGraph::has_only_lossy_entries(Asn asn) const {
  const MemberObservation* member = round_.find_member(asn);
  if (member == nullptr || member->has_unprobed_edge_links ||
      !has_edge_gap(asn, wire::DIRECTION_IN))
    return false;
  const auto is_unrecorded = [&](const LinkObservation& link) {
    return link.is_edge() && link.is_inbound() && link.partial_loss_fraction == 0 &&
           is_unknown(link);
  };
  return std::ranges::none_of(member->links, is_unrecorded) &&
         std::ranges::none_of(find_unobserved_upstream(asn), [&](Asn upstream_asn) {
           return has_unobserved_edge(upstream_asn, wire::DIRECTION_IN);
         });
}

bool SampleGraph::has_peer_match(Asn asn, Direction direction, Asn peer) const {
  const auto node = nodes_.find(asn);
  return node != nodes_.end() && std::ranges::any_of(node->second.matches, [&](const auto& match) {
           return match.is_peer_link(direction, peer);
         });
}

bool SampleGraph::is_end_unobserved(Asn asn, Direction direction, Asn peer) const {
  const MemberObservation* member = round_.find_member(asn);
  if (member == nullptr || member->unprobed_peers.contains(peer)) return true;
  const auto [peers, is_new] = unknown_peers_.try_emplace({asn, direction});
  if (is_new) {
    for (const LinkObservation& link : member->links) {
      if (!link.is_edge() && link.link.direction == direction && is_unknown(link)) {
        peers->second.insert(link.peer_asn);
      }
    }
  }
  return peers->second.contains(peer);
}

bool SampleGraph::may_cross_unobserved(Asn sender, Asn receiver) const {
  const auto is_known = [this](const LinkObservation& link) { return !is_unknown(link); };
  return is_end_unobserved(receiver, wire::DIRECTION_IN, sender) &&
         is_end_unobserved(sender, wire::DIRECTION_OUT, receiver) &&
         (round_.find_circuits(receiver, sender) == nullptr ||
          !select_link_ends(round_, receiver, wire::DIRECTION_IN, sender, is_known));
}

bool SampleGraph::denies_crossing(Asn asn, Direction direction, Asn peer) const {
  return !has_peer_match(asn, direction, peer) && !is_end_unobserved(asn, direction, peer) &&
         !round_.find_member(asn)->has_unobserved_ixp_port(direction, sample_);
}

bool SampleGraph::is_contradicted(Asn asn, const PathNode& node) const {
  std::set<Asn> checked_peers;
  return std::ranges::any_of(node.matches, [&](const LinkMatch& match) {
    const Asn peer = match.peer_asn;
    if (!match.is_inbound() || match.is_edge() || !checked_peers.insert(peer).second) return false;
    return denies_crossing(peer, wire::DIRECTION_OUT, asn) ||
           (nodes_.contains(peer) && has_peer_match(asn, wire::DIRECTION_OUT, peer) &&
            denies_crossing(peer, wire::DIRECTION_IN, asn));
  });
}

std::set<Asn> SampleGraph::find_downstream_members(Asn asn) const {
  std::set<Asn> members{asn};
  for (std::vector<Asn> stack{asn}; !stack.empty();) {
    const PathNode& node = nodes_.at(stack.back());
    stack.pop_back();
    for (const Asn receiver : node.receivers) {
      if (nodes_.contains(receiver) && members.insert(receiver).second) stack.push_back(receiver);
    }
  }
  return members;
}

std::set<Asn> SampleGraph::find_silent_members() const {
  std::set<Asn> members;
  const auto add_if_silent = [&](Asn asn) {
    if (round_.find_member(asn) == nullptr) members.insert(asn);
  };
  std::ranges::for_each(nodes_ | std::views::keys, add_if_silent);
  std::ranges::for_each(uncertain_peers_ | std::views::keys, add_if_silent);
  return members;
}

std::vector<Asn> SampleGraph::find_unobserved_upstream(Asn asn) const {
  std::vector<Asn> members{asn};
  std::set<Asn> visited{asn};
  const auto add_senders = [&](const std::set<Asn>& peers, Asn receiver) {
    for (const Asn peer : peers) {
      if (may_cross_unobserved(peer, receiver) && visited.insert(peer).second) {
        members.push_back(peer);
      }
    }
  };
  bool has_silent_member = false;
  for (size_t index = 0; index < members.size();) {
    const Asn receiver = members[index++];
    if (const auto peers = uncertain_peers_.find(receiver); peers != uncertain_peers_.end()) {
      add_senders(peers->second, receiver);
    }
    // No answer says which silent members share a link.
    if (round_.find_member(receiver) == nullptr && !std::exchange(has_silent_member, true)) {
      add_senders(find_silent_members(), receiver);
    }
  }
  members.erase(members.begin());
  return members;
}

}  // namespace bifrost
