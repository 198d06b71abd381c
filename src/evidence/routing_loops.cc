#include "evidence/routing_loops.h"

#include <algorithm>
#include <ranges>

#include "packet/traffic_filter.h"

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

// Returns the fraction of the matches of `exit` that no link into the origin but `inbound` has.
double measure_unexplained_fraction(const RoundResult& round, const LinkObservation& inbound,
                                    const LinkObservation& exit) {
  std::vector<bool> has_arrived(round.get_sample_count());
  for (const LinkObservation* link : round.find_arrival_links(round.get_origin())) {
    if (link == &inbound) continue;
    for (const uint32_t sample : link->matched_samples) has_arrived[sample] = true;
  }
  const auto count = std::ranges::count_if(exit.matched_samples,
                                           [&](uint32_t sample) { return !has_arrived[sample]; });
  return static_cast<double>(count) / static_cast<double>(exit.matched_samples.size());
}

// True if `inbound` follows `exit`, whose packets are the loop's to `loop_fraction`. Each return
// follows a delivery, and the origin's routers lower its TTL. Behind a limit, the two links carry
// different packets, so that only their counts compare.
bool follows_delivery(const LinkObservation& inbound, const LinkObservation& exit,
                      double loop_fraction) {
  constexpr double kMinLoopFraction = 0.9;
  constexpr double kMaxUnlimitedRatio = 1.5;
  if (loop_fraction < kMinLoopFraction || awaits_mean_ttl(inbound) || awaits_mean_ttl(exit) ||
      inbound.get_offered_pps() >= kMaxUnlimitedRatio * exit.get_offered_pps()) {
    return false;
  }
  return exit.get_offered_pps() > kMaxUnlimitedRatio * inbound.get_offered_pps() ||
         inbound.get_mean_ttl() < exit.get_mean_ttl() + 0.5;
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

std::vector<uint32_t> list_possible_replies(const RoundResult& round) {
  const std::vector<Sample>& samples = round.get_samples().samples;
  std::vector<uint32_t> replies;
  if (samples.empty()) return replies;
  const auto [first, last] =
      std::ranges::minmax(samples | std::views::transform([](const Sample& sample) {
                            return sample.input.get_destination();
                          }));
  for (uint32_t index = 0; index < samples.size(); ++index) {
    const DigestInput& input = samples[index].input;
    const IpAddress source = input.get_source();
    if (first <= source && source <= last && !matches_vector(input, wire::VECTOR_TCP_SYN))
      replies.push_back(index);
  }
  return replies;
}

bool remove_loop_matches(const RoundResult& round, const UncertainPeers& uncertain_peers,
                         std::span<const uint32_t> samples, bool may_be_replies,
                         LinkMatches& matches) {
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
  if (exits.empty() || returns.empty()) return false;

  const SampleGraph graph(round, uncertain_peers, samples[0], matches);
  const bool has_further_exit = std::ranges::any_of(graph.get_nodes(), [&](const auto& element) {
    const auto& [asn, node] = element;
    return node.exit_count > (asn == origin ? 1 : 0);
  });
  const bool may_arrive_unobserved = graph.has_unobserved_edge(origin, wire::DIRECTION_IN) ||
                                     !graph.find_unobserved_upstream(origin).empty();
  const bool may_be_unprobed_entry = arrival == nullptr && may_arrive_unobserved && !may_be_replies;
  if (may_be_unprobed_entry &&
      (awaits_mean_ttl(*returns.front()) || awaits_mean_ttl(*exits.front())) &&
      returns.front()->link.id == exits.front()->link.id) {
    matches.clear();
    return false;
  }
  const auto is_return = [&](const LinkObservation* inbound, const LinkObservation* exit) {
    const bool is_same_link = inbound->link.id == exit->link.id;
    if (arrival == nullptr) {
      return is_same_link && may_be_unprobed_entry &&
             follows_delivery(*inbound, *exit,
                              measure_unexplained_fraction(round, *inbound, *exit));
    }
    if (is_same_link) return true;
    // A packet that returns on a second link from a detour needs a further exit to be delivered.
    if (has_further_exit || carries_copies(round, *arrival, samples)) return false;
    return !graph.has_unobserved_edge(origin, wire::DIRECTION_OUT) ||
           follows_delivery(*inbound, *exit, measure_common_fraction(*exit, *inbound)) ||
           delivers_several_passes(round, *inbound, *exit, *arrival);
  };
  return std::erase_if(matches, [&](const LinkMatch& match) {
           return std::ranges::count(returns, match.observation) > 0 &&
                  std::ranges::any_of(exits, std::bind_front(is_return, match.observation));
         }) > 0;
}

}  // namespace bifrost
