#include "evidence/routing_loops.h"

#include <algorithm>
#include <ranges>

namespace bifrost {
namespace {

// True if `link` has the inputs of `samples` in several buckets. A looping packet arrives once.
bool carries_copies(const RoundResult& round, const LinkObservation& link,
                    std::span<const uint32_t> samples) {
  constexpr double kMaxBucketsPerPacket = 1.25;  // Clients retransmit some.
  std::set<uint64_t> hashes;
  for (const uint32_t sample : samples) hashes.insert(round.get_input_hashes()[sample]);
  const auto trial_count = std::ranges::count_if(
      link.matched_trials, [&](const auto& trial) { return hashes.contains(trial.input_hash); });
  return static_cast<double>(trial_count) >
         kMaxBucketsPerPacket * static_cast<double>(hashes.size());
}

// Returns the fraction of the matches of `link` that `other` has too.
double measure_common_fraction(const LinkObservation& link, const LinkObservation& other) {
  std::vector<uint32_t> common;
  std::ranges::set_intersection(link.matched_samples, other.matched_samples,
                                std::back_inserter(common));
  return static_cast<double>(common.size()) / static_cast<double>(link.matched_samples.size());
}

// Until a probe counts the incident's filter exactly, its mean TTL rests on single packets.
bool awaits_mean_ttl(const LinkObservation& link) {
  return link.get_offered_pps() > 0 && !link.rates.front().is_exact();
}

// The origin's routers lower a TTL by at least 1. The means compare only if both links carry the
// same packets.
bool has_ttl_of_return(const LinkObservation& inbound, const LinkObservation& exit) {
  constexpr double kMinCommonFraction = 0.9;
  return !awaits_mean_ttl(inbound) && !awaits_mean_ttl(exit) && inbound.get_mean_ttl() > 0 &&
         inbound.get_mean_ttl() < exit.get_mean_ttl() + 0.5 &&
         measure_common_fraction(exit, inbound) >= kMinCommonFraction;
}

// True if `exit` has delivered the packets of `inbound` more often than all other links into the
// origin have supplied packets. Peaks still show that after a limit on those links.
bool delivers_several_passes(const RoundResult& round, const LinkObservation& inbound,
                             const LinkObservation& exit, const LinkObservation& arrival) {
  constexpr double kMinPassCount = 1.5;
  const double returned_pps = std::min(inbound.get_peak_pps(), exit.get_peak_pps());
  double arrival_pps = 0;
  for (const LinkObservation* link : round.find_arrival_links(round.get_origin())) {
    const bool is_far_end_of_arrival =
        link->link.asn != arrival.link.asn && measure_common_fraction(arrival, *link) > 0.5;
    if (link != &inbound && !is_far_end_of_arrival) arrival_pps += link->get_peak_pps();
  }
  return arrival.get_peak_pps() > 0 && returned_pps > kMinPassCount * arrival_pps;
}

}  // namespace

bool remove_loop_matches(const RoundResult& round, const UncertainPeers& uncertain_peers,
                         std::span<const uint32_t> samples, LinkMatches& matches) {
  const Asn origin = round.get_origin();
  std::vector<const LinkObservation*> exits;
  std::vector<const LinkObservation*> returns;
  const LinkObservation* arrival = nullptr;
  for (const LinkMatch& match : matches) {
    const bool is_own = match.get_asn() == origin;
    if (is_own && match.observation->kind == wire::LINK_KIND_CUSTOMER) {
      (match.is_inbound() ? returns : exits).push_back(match.observation);
    } else if (arrival == nullptr && is_above_noise(match.observation) &&
               (is_own ? match.is_inbound() : match.is_peer_link(wire::DIRECTION_OUT, origin))) {
      arrival = match.observation;
    }
  }
  if (exits.empty() || returns.empty() || arrival == nullptr) return false;

  const SampleGraph graph(round, uncertain_peers, samples[0], matches);
  const bool has_further_exit = std::ranges::any_of(graph.get_nodes(), [&](const auto& element) {
    const auto& [asn, node] = element;
    return node.exit_count > (asn == origin ? 1 : 0);
  });
  const auto is_return = [&](const LinkObservation* inbound, const LinkObservation* exit) {
    if (inbound->link.id == exit->link.id) return true;
    // A packet that returns on a second link from a detour needs a further exit to be delivered.
    if (has_further_exit || carries_copies(round, *arrival, samples)) return false;
    return !graph.has_unobserved_edge(origin, wire::DIRECTION_OUT) ||
           has_ttl_of_return(*inbound, *exit) ||
           delivers_several_passes(round, *inbound, *exit, *arrival);
  };
  return std::erase_if(matches, [&](const LinkMatch& match) {
           return std::ranges::count(returns, match.observation) > 0 &&
                  std::ranges::any_of(exits, std::bind_front(is_return, match.observation));
         }) > 0;
}

}  // namespace bifrost
