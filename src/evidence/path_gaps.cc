#include "evidence/path_gaps.h"

#include <algorithm>
#include <optional>

namespace bifrost {
namespace {

// A path with more segments is not that of one packet. Bounds the time of the matching.
constexpr size_t kMaxSegmentCount = 8;

// Returns the nodes that may have forwarded the sample to `asn` over unobserved links. Routes have
// no loops, so a downstream member is not among them.
std::set<Asn> find_possible_forwarders(const SampleGraph& graph, Asn asn) {
  const std::set<Asn> downstream_members = graph.find_downstream_members(asn);
  std::set<Asn> forwarders;
  for (const Asn member : graph.find_unobserved_upstream(asn)) {
    const auto node = graph.get_nodes().find(member);
    if (node != graph.get_nodes().end() && node->second.get_arrival_count() > 0 &&
        !downstream_members.contains(member)) {
      forwarders.insert(member);
    }
  }
  return forwarders;
}

// True if the sample reached the origin and has no observed exit but its delivery.
bool has_no_detour(const SampleGraph& graph) {
  return graph.get_nodes().contains(graph.get_origin()) &&
         std::ranges::all_of(graph.get_nodes(), [&](const auto& element) {
           return element.second.exit_count <= (element.first == graph.get_origin() ? 1 : 0);
         });
}

// Routers decrement the TTL. The means compare only if the counts are exact, and if no limit behind
// `link` has dropped most of its packets.
bool cannot_precede(const LinkObservation& link, const LinkObservation& other) {
  const auto is_exact = [](const LinkObservation& each) {
    return !each.rates.empty() && each.rates.front().is_exact();
  };
  return is_exact(link) && is_exact(other) &&
         link.get_offered_pps() <= 2 * other.get_offered_pps() &&
         link.get_mean_ttl() < other.get_mean_ttl() + 0.5;
}

// A mirror that has failed without a sign denies every packet. Returns the `ends` from which only
// one such denial separates `asn`, and which the packet cannot have left in any other way. It may
// also have been dropped there after a detour, but then its TTL is no higher than at `asn`.
std::set<Asn> find_denied_forwarders(const SampleGraph& graph, Asn asn, const std::set<Asn>& ends) {
  const LinkMatches& departures = graph.get_nodes().at(asn).matches;
  if (departures.empty() || !has_no_detour(graph)) return {};
  std::vector<Asn> receivers = graph.find_unobserved_upstream(asn);
  std::erase_if(receivers,
                [&](Asn member) { return graph.get_round().find_member(member) == nullptr; });
  receivers.push_back(asn);
  const std::set<Asn> downstream_members = graph.find_downstream_members(asn);
  std::set<Asn> forwarders;
  for (const Asn end : ends) {
    const PathNode& node = graph.get_nodes().at(end);
    if (node.matches.empty() || !node.is_credible() || downstream_members.contains(end) ||
        graph.has_unobserved_edge(end, wire::DIRECTION_OUT) ||
        cannot_precede(*node.matches.front().observation, *departures.front().observation)) {
      continue;
    }
    if (std::ranges::any_of(receivers,
                            std::bind_front(&SampleGraph::has_unobserved_end, &graph, end)))
      forwarders.insert(end);
  }
  return forwarders;
}

PathGaps find_gaps_of_copies(const SampleGraph& graph) {
  PathGaps gaps;
  for (const auto& [asn, node] : graph.get_nodes()) {
    if (node.get_arrival_count() > 0) continue;
    std::set<Asn> forwarders;
    if (!node.matches.empty()) forwarders = find_possible_forwarders(graph, asn);
    if (forwarders.empty()) {
      gaps.possible_starts.insert(asn);
    } else {
      gaps.forwarders[asn] = std::move(forwarders);
    }
  }
  return gaps;
}

// A maximum bipartite matching of segment starts to segment ends, by augmenting paths.
class SegmentMatching {
 public:
  explicit SegmentMatching(std::vector<Asn> ends)
      : ends_(std::move(ends)), start_indexes_(ends_.size()) {}

  // Returns false if the start cannot be joined without separating an earlier one.
  bool join_start(std::set<Asn> forwarders) {
    forwarders_.push_back(std::move(forwarders));
    std::set<size_t> visited_ends;
    return assign_end(forwarders_.size() - 1, visited_ends);
  }

  // Returns the ends that some matching of the joined starts does not use.
  std::set<Asn> find_spare_ends() {
    std::set<Asn> spare_ends;
    for (size_t index = 0; index < ends_.size(); ++index) {
      std::set<size_t> visited_ends{index};
      if (start_indexes_[index] && !assign_end(*start_indexes_[index], visited_ends)) continue;
      start_indexes_[index].reset();
      spare_ends.insert(ends_[index]);
    }
    return spare_ends;
  }

 private:
  bool assign_end(size_t start_index, std::set<size_t>& visited_ends) {
    for (size_t index = 0; index < ends_.size(); ++index) {
      if (forwarders_[start_index].contains(ends_[index]) && visited_ends.insert(index).second &&
          (!start_indexes_[index] || assign_end(*start_indexes_[index], visited_ends))) {
        start_indexes_[index] = start_index;
        return true;
      }
    }
    return false;
  }

  std::vector<Asn> ends_;
  std::vector<std::optional<size_t>> start_indexes_;  // By end.
  std::vector<std::set<Asn>> forwarders_;             // By start.
};

}  // namespace

PathGaps find_path_gaps(const SampleGraph& graph, bool is_repeated) {
  if (is_repeated) return find_gaps_of_copies(graph);
  std::vector<Asn> starts;
  std::vector<Asn> ends;
  for (const auto& [asn, node] : graph.get_nodes()) {
    const int surplus = node.get_departure_count() - node.get_arrival_count();
    const int unobserved_delivery_count = asn == graph.get_origin() && node.exit_count == 0 ? 1 : 0;
    starts.insert(starts.end(), std::max(0, surplus), asn);
    ends.insert(ends.end(), std::max(0, -surplus - unobserved_delivery_count), asn);
  }
  if (std::max(starts.size(), ends.size()) > kMaxSegmentCount) return find_gaps_of_copies(graph);

  // A start at which the packet cannot have entered the alliance has priority.
  std::ranges::stable_partition(
      starts, [&](Asn asn) { return !graph.has_unobserved_edge(asn, wire::DIRECTION_IN); });
  PathGaps gaps;
  SegmentMatching matching(ends);
  for (const Asn asn : starts) {
    std::set<Asn> forwarders = find_possible_forwarders(graph, asn);
    std::erase_if(forwarders, [&](Asn member) { return std::ranges::count(ends, member) == 0; });
    if (matching.join_start(forwarders)) {
      gaps.forwarders[asn] = std::move(forwarders);
    } else {
      gaps.possible_starts.insert(asn);
    }
  }
  gaps.possible_ends = matching.find_spare_ends();
  if (gaps.possible_starts.size() != 1) return gaps;
  const Asn start = *gaps.possible_starts.begin();
  std::set<Asn> forwarders = find_denied_forwarders(graph, start, gaps.possible_ends);
  if (forwarders.empty()) return gaps;
  if (forwarders.size() == 1) gaps.possible_ends.erase(*forwarders.begin());
  gaps.forwarders[start].merge(forwarders);
  gaps.possible_starts.clear();
  return gaps;
}

}  // namespace bifrost
