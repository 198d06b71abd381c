// What a round's answers say about one sample: the members that it crossed, and where it may have
// passed unobserved. A link is unobserved if each of its ends is unprobed, has a gap or belongs to
// a member that did not answer.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "evidence/link_match.h"

namespace bifrost {

inline constexpr double kMaxCountError =
    0.1;  // Probes count the same packets over different seconds.

// For each member, the peers with which it may share an unobserved link.
using UncertainPeers = std::map<Asn, std::set<Asn>>;

UncertainPeers find_uncertain_peers(const RoundResult& round);

// Returns `asn` and the members from which links without any probe lead to it.
std::set<Asn> list_unprobed_region(const RoundResult& round, Asn asn);

// Among thousands of links, some match any given sample falsely. Returns true if false matches do
// not explain the match count of `link` in its round.
bool is_above_noise(const LinkObservation* link);

// A member that matched the sample, or that is at the far end of a link that did.
struct PathNode {
  LinkMatches matches;
  std::set<Asn> senders;
  std::set<Asn> receivers;
  int entry_count = 0;  // Inbound matches on edge links.
  int exit_count = 0;   // Outbound matches on edge links.
  // The member claims to have received the sample from a peer that denies sending it, or to have
  // returned it to a peer that did not receive it. One that claims everything does both.
  bool is_contradicted = false;
  // A receiver denies the sample. An outbound limit drops a packet after the probe has recorded it.
  bool is_dropped_outbound = false;

  int get_arrival_count() const { return entry_count + static_cast<int>(senders.size()); }
  int get_departure_count() const { return exit_count + static_cast<int>(receivers.size()); }
  // True if the node has one match, which may be false.
  bool may_be_noise() const {
    return matches.size() == 1 && !is_above_noise(matches[0].observation);
  }
  bool is_credible() const { return !is_contradicted && !may_be_noise(); }
};

class SampleGraph {
 public:
  // `round` and `uncertain_peers` must outlive the graph.
  SampleGraph(const RoundResult& round, const UncertainPeers& uncertain_peers, uint32_t sample,
              std::span<const LinkMatch> matches);

  const RoundResult& get_round() const { return round_; }
  Asn get_origin() const { return round_.get_origin(); }
  const std::map<Asn, PathNode>& get_nodes() const { return nodes_; }

  bool has_unprobed_edge(Asn asn) const;
  // True if `asn` did not answer, or answered `unknown` for an edge link in `direction`.
  bool has_edge_gap(Asn asn, Direction direction) const;
  bool has_unobserved_edge(Asn asn, Direction direction) const {
    return has_unprobed_edge(asn) || has_edge_gap(asn, direction);
  }
  // True if the sample can have reached `asn` unobserved only on one of its edge links whose probe
  // loses a part of the packets.
  bool has_only_lossy_entries(Asn asn) const;

  // True if every link of `asn` to `peer` answered that it has not seen the sample in `direction`.
  bool denies_crossing(Asn asn, Direction direction, Asn peer) const;
  // True if a link from `sender` to `receiver` is observed at no more than one end.
  bool has_unobserved_end(Asn sender, Asn receiver) const {
    return is_end_unobserved(sender, wire::DIRECTION_OUT, receiver) ||
           is_end_unobserved(receiver, wire::DIRECTION_IN, sender);
  }

  // Returns the node `asn` and those that its matched links lead to.
  std::set<Asn> find_downstream_members(Asn asn) const;
  // Returns the other members from which unobserved links lead to `asn`, nearest first.
  std::vector<Asn> find_unobserved_upstream(Asn asn) const;

 private:
  bool is_unknown(const LinkObservation& link) const;
  bool has_peer_match(Asn asn, Direction direction, Asn peer) const;
  bool is_end_unobserved(Asn asn, Direction direction, Asn peer) const;
  bool may_cross_unobserved(Asn sender, Asn receiver) const;
  bool is_contradicted(Asn asn, const PathNode& node) const;
  void add_crossing(const LinkMatch& match);
  std::set<Asn> find_silent_members() const;

  const RoundResult& round_;
  const UncertainPeers& uncertain_peers_;
  uint32_t sample_;
  std::map<Asn, PathNode> nodes_;
  // The far ends of a member's links that answered `unknown`. Filled on first use.
  mutable std::map<std::pair<Asn, Direction>, std::set<Asn>> unknown_peers_;
};

}  // namespace bifrost
