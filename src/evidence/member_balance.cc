#include "evidence/member_balance.h"

#include <cmath>
#include <ranges>

#include "evidence/link_ends.h"
#include "evidence/sample_graph.h"

namespace bifrost {
namespace {

// Returns infinity if a link into `asn`, other than an unprobed edge link, has no count.
double sum_received_pps(const RoundResult& round, Asn asn) {
  const auto has_count = [](const LinkObservation& link) { return !link.rates.empty(); };
  const MemberObservation& member = *round.find_member(asn);
  double received_pps = 0;
  for (const LinkObservation& link : member.links) {
    if (!link.is_inbound() || (!link.is_edge() && member.unprobed_peers.contains(link.peer_asn)))
      continue;
    if (!has_count(link)) return INFINITY;
    received_pps += link.get_offered_pps();
  }
  for (const Asn peer : member.unprobed_peers) {
    const auto ends = select_link_ends(round, asn, wire::DIRECTION_IN, peer, has_count);
    if (!ends) return INFINITY;
    for (const LinkObservation* end : *ends) received_pps += end->get_offered_pps();
  }
  return received_pps;
}

double sum_sent_pps(const RoundResult& round, Asn asn) {
  double sent_pps = 0;
  for (const LinkObservation& link : round.find_member(asn)->links) {
    if (!link.is_inbound()) sent_pps += link.get_offered_pps();
  }
  return sent_pps;
}

}  // namespace

double bound_own_pps(const std::deque<EvidenceWindow::Round>& rounds, const DirectedLink& link,
                     bool sums_links, double dropped_pps) {
  constexpr size_t kRoundCount = 3;
  const bool is_inbound = link.direction == wire::DIRECTION_IN;
  const bool spans_update =
      rounds.size() >= kRoundCount || rounds.back().newest_time - rounds.front().newest_time >= 1s;
  if (!is_inbound && !spans_update) return 0;
  double sent_pps = std::numeric_limits<double>::max();
  double max_received_pps = 0;
  for (const EvidenceWindow::Round& round :
       rounds | std::views::reverse | std::views::take(kRoundCount)) {
    const LinkObservation* observation = round.result->find_link(link);
    if (observation == nullptr) return 0;
    sent_pps = std::min(sent_pps, sums_links ? sum_sent_pps(*round.result, link.asn)
                                             : observation->get_offered_pps());
    if (is_inbound) return sent_pps;
    max_received_pps = std::max(max_received_pps, sum_received_pps(*round.result, link.asn));
  }
  return std::max(0.0, sent_pps - std::max(0.0, max_received_pps - dropped_pps));
}

bool may_forward_copies(const std::deque<EvidenceWindow::Round>& rounds, const DirectedLink& link) {
  constexpr double kMinOwnFraction = 0.25;
  const RoundResult& latest = *rounds.back().result;
  const LinkObservation* departure = latest.find_link(link);
  if (departure == nullptr) return true;
  double arrival_pps = 0;
  for (const LinkObservation* arrival : latest.find_arrival_links(link.asn)) {
    arrival_pps += arrival->get_peak_pps();
  }
  return arrival_pps > departure->get_peak_pps() / 2 &&
         bound_own_pps(rounds, link) <= kMaxCountError * departure->get_offered_pps() &&
         bound_own_pps(rounds, link, true) <= kMinOwnFraction * departure->get_offered_pps();
}

}  // namespace bifrost
