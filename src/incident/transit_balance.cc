#include "incident/transit_balance.h"

namespace bifrost {
namespace {

// The outbound rates are averages, and include the packets from before a limit for this long.
constexpr Duration kRateSettlingTime = 2250ms;

double get_passed_pps(const EntryMap& entries, const LinkObservation& link, TimePoint time) {
  const auto named = entries.find(link.link);
  const bool is_limited = named != entries.end() && named->second.limited_since &&
                          *named->second.limited_since + kRateSettlingTime <= time;
  return is_limited ? std::min(link.rates->offered_pps(), named->second.granted_pps)
                    : link.rates->offered_pps();
}

}  // namespace

double compute_unexplained_outflow_pps(const EntryMap& entries, const RoundResult& round, Asn asn,
                                       TimePoint time) {
  const auto member = round.get_members().find(asn);
  if (member == round.get_members().end()) return 0;
  double outflow_pps = 0;
  std::set<std::pair<Asn, bool>> measured_peers;  // With true for the direction toward `asn`.
  const auto add_link = [&](const LinkObservation& link, bool is_arrival) {
    outflow_pps += is_arrival ? -get_passed_pps(entries, link, time) : link.rates->offered_pps();
  };
  for (const LinkObservation& link : member->second.links) {
    if (!link.rates) continue;
    add_link(link, link.is_inbound());
    if (!link.is_edge()) measured_peers.emplace(link.peer_asn, link.is_inbound());
  }
  for (const auto& [peer_asn, peer] : round.get_members()) {
    for (const LinkObservation& link : peer.links) {
      if (link.rates && !link.is_edge() && link.peer_asn == asn &&
          !measured_peers.contains({peer_asn, !link.is_inbound()})) {
        add_link(link, !link.is_inbound());
      }
    }
  }
  return outflow_pps;
}

double compute_unobserved_inflow_pps(const EntryMap& entries, const RoundResult& round, Asn asn,
                                     TimePoint time) {
  double inflow_pps = 0;
  for (const Asn member : round.find_unprobed_region(asn)) {
    if (member == asn || member == round.get_origin()) continue;
    inflow_pps += std::max(0.0, -compute_unexplained_outflow_pps(entries, round, member, time));
  }
  return inflow_pps;
}

}  // namespace bifrost
