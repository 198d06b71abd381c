#include "evidence/ixp_crossings.h"

#include <algorithm>
#include <ranges>

#include "evidence/sample_graph.h"

namespace bifrost {
namespace {

// A path with more ports is not that of one packet. Bounds the time of the pairing.
constexpr size_t kMaxPortCount = 64;

// One member's side of a possible crossing.
struct IxpEnd {
  Asn asn;
  LinkMatch* match = nullptr;  // Null if the port is unobserved.

  // Lower values are nearer to the victim. Matches that may be false come last.
  std::tuple<bool, bool, double> get_upstream_rank(Asn origin) const {
    if (match == nullptr) return {true, asn != origin, 0};
    const LinkObservation& link = *match->observation;
    return {!is_above_noise(&link), asn != origin, link.get_mean_ttl()};
  }
};

bool is_unresolved_port(const LinkMatch& match) {
  return match.observation->kind == wire::LINK_KIND_IXP && match.is_edge();
}

// One member may declare its port as a member link to the other.
void pair_with_member_links(LinkMatches& matches) {
  for (LinkMatch& port : matches | std::views::filter(is_unresolved_port)) {
    const Direction direction = port.get_link().direction;
    const auto far_end = std::ranges::find_if(matches, [&](const LinkMatch& other) {
      const auto is_near_end = [&](const LinkMatch& own) {
        return own.get_asn() == port.get_asn() && own.is_peer_link(direction, other.get_asn());
      };
      return other.is_peer_link(reverse_direction(direction), port.get_asn()) &&
             std::ranges::none_of(matches, is_near_end);
    });
    if (far_end != matches.end()) port.peer_asn = far_end->get_asn();
  }
}

std::vector<IxpEnd> list_ixp_ends(const RoundResult& round, uint32_t sample, Direction direction,
                                  LinkMatches& matches) {
  std::vector<IxpEnd> ends;
  std::map<Asn, int> missing_counts;  // The matches that a member lacks in `direction`.
  for (LinkMatch& match : matches) {
    const bool has_direction = match.get_link().direction == direction;
    missing_counts[match.get_asn()] += has_direction ? -1 : 1;
    if (has_direction && is_unresolved_port(match)) ends.push_back({match.get_asn(), &match});
  }
  for (const auto& [asn, count] : missing_counts) {
    if (count > 0 && round.find_member(asn)->has_unobserved_ixp_port(direction, sample))
      ends.push_back({asn});
  }
  std::ranges::stable_sort(
      ends, {}, [&](const IxpEnd& end) { return end.get_upstream_rank(round.get_origin()); });
  return ends;
}

// True if the crossings among `matches` lead from `first` to `last`.
bool has_route(const LinkMatches& matches, Asn first, Asn last) {
  std::set<Asn> members{first};
  for (size_t known_count = 0; std::exchange(known_count, members.size()) < members.size();) {
    for (const LinkMatch& match : matches) {
      if (match.is_edge()) continue;
      if (members.contains(match.is_inbound() ? match.peer_asn : match.get_asn()))
        members.insert(match.is_inbound() ? match.get_asn() : match.peer_asn);
    }
  }
  return members.contains(last);
}

// A non-member may send copies of a member's packet. The receiver then counts more than was sent.
bool receives_further_copies(const IxpEnd& receiver, std::span<const IxpEnd> senders) {
  double sent_pps = 0;
  for (const IxpEnd& sender : senders) {
    if (sender.match == nullptr || sender.match->observation->rates.empty()) return false;
    sent_pps += sender.match->observation->get_peak_pps();
  }
  return receiver.match != nullptr && receiver.match->observation->get_offered_pps() > 2 * sent_pps;
}

}  // namespace

void resolve_ixp_crossings(const RoundResult& round, uint32_t sample, LinkMatches& matches) {
  const size_t port_count = std::ranges::count_if(matches, is_unresolved_port);
  if (port_count == 0 || port_count > kMaxPortCount) return;
  pair_with_member_links(matches);
  std::vector<IxpEnd> senders = list_ixp_ends(round, sample, wire::DIRECTION_OUT, matches);
  const bool is_repeated = round.is_repeated(sample);
  for (const IxpEnd& receiver : list_ixp_ends(round, sample, wire::DIRECTION_IN, matches)) {
    if (is_repeated && receives_further_copies(receiver, senders)) continue;
    const auto sender = std::ranges::find_if(senders, [&](const IxpEnd& end) {
      return (end.match != nullptr || receiver.match != nullptr) &&
             !has_route(matches, receiver.asn, end.asn);
    });
    if (sender == senders.end()) continue;
    if (sender->match != nullptr) sender->match->peer_asn = receiver.asn;
    if (receiver.match != nullptr) receiver.match->peer_asn = sender->asn;
    senders.erase(sender);
  }
}

}  // namespace bifrost
