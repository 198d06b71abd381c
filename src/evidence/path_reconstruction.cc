#include "evidence/path_reconstruction.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <ranges>

#include "evidence/ixp_crossings.h"
#include "evidence/lost_samples.h"
#include "evidence/path_gaps.h"
#include "evidence/repeat_index.h"
#include "evidence/routing_loops.h"

namespace bifrost {
namespace {

constexpr double kMinLimitFactor = 4;
// Copies on different links that a lookup combines are about as frequent as copies on one link.
constexpr double kMaxSamplesPerRepeat = 4;

// The value is the member behind a boundary or an adjacent link.
using SampleEntries = std::map<EntryKey, Asn>;

struct GroupEntries {
  SampleEntries entries;
  bool is_repeated = false;
};

// A match that no further upstream match explains.
struct PathStart {
  const LinkObservation* match = nullptr;
  EntryKind kind = EntryKind::kIngress;
  Asn upstream_asn;
  bool leads_to_exit = false;
  bool precedes_limit = false;  // Far fewer of its packets are delivered than of another start's.
  bool is_at_exit = false;      // Its member has an exit.
  size_t filter_index = 0;      // Of the rates that supply the mean TTL.

  // Routers decrement the TTL, so a larger value is further upstream. An outbound link stands for
  // an entry at least one router earlier, but an observed entry wins a tie.
  double estimate_entry_ttl() const {
    return (match->rates.empty() ? 0 : match->rates[filter_index].mean_ttl()) +
           (match->is_inbound() ? 0 : 0.9);
  }

  // Mean TTLs come last, because each link's mean may include other packets.
  std::tuple<bool, bool, bool, double> get_upstream_rank() const {
    return {leads_to_exit, precedes_limit, is_at_exit, estimate_entry_ttl()};
  }
};

// Mean TTLs compare only if they are those of the same packets. Returns the index of the watched
// filter whose counts agree best across `starts`, among those that match most of their packets.
size_t select_common_filter(std::span<const PathStart> starts) {
  size_t filter_count = SIZE_MAX;
  for (const PathStart& start : starts)
    filter_count = std::min(filter_count, start.match->rates.size());
  size_t best_index = 0;
  double best_ratio = 0;
  double min_total_pps = 0;
  for (size_t index = 0; !starts.empty() && index < filter_count; ++index) {
    const auto [min_pps, max_pps] =
        std::ranges::minmax(starts | std::views::transform([&](const PathStart& start) {
                              return start.match->rates[index].offered_pps();
                            }));
    if (index == 0) min_total_pps = min_pps;
    if (min_pps <= min_total_pps / 2 || min_pps / max_pps <= best_ratio) continue;
    best_index = index;
    best_ratio = min_pps / max_pps;
  }
  return best_index;
}

class SamplePath {
 public:
  SamplePath(const SampleGraph& graph, const LinkMatches& matches, const RepeatIndex& repeats,
             std::span<const uint32_t> match_counts, size_t sample_count, bool is_repeated)
      : graph_(graph),
        matches_(matches),
        repeats_(repeats),
        match_counts_(match_counts),
        sample_count_(sample_count),
        is_repeated_(is_repeated),
        gaps_(find_path_gaps(graph, is_repeated_)) {}

  SampleEntries find_entries() {
    for (const LinkMatch& match : matches_) {
      if (match.is_inbound()) add_inbound_start(match);
    }
    for (const Asn asn : gaps_.possible_starts) add_outbound_starts(asn);
    if (starts_.empty()) add_denied_start();
    if (starts_.size() > 1) {
      mark_reentries();
      remove_explained_boundaries();
    }
    if (starts_.size() == 1 && starts_[0].kind == EntryKind::kBoundary &&
        graph_.has_only_lossy_entries(starts_[0].upstream_asn)) {
      lossy_asn_ = starts_[0].upstream_asn;
    }
    std::erase_if(starts_, [&](const PathStart& start) {
      return start.kind != EntryKind::kBoundary &&
             graph_.get_round().is_unverified_entry(start.match->link);
    });
    SampleEntries entries;
    std::set<Asn> ingress_members;
    for (const PathStart& start : starts_) {
      entries[{start.match->link, start.kind}] = start.upstream_asn;
      // An outbound boundary cannot be limited either, so it needs the next member's link too.
      if (start.kind == EntryKind::kIngress ||
          (start.kind == EntryKind::kBoundary && !start.match->is_inbound())) {
        ingress_members.insert(start.match->link.asn);
      }
    }
    for (const LinkMatch& match : matches_) {
      if (match.is_inbound() && !match.is_edge() && ingress_members.contains(match.peer_asn)) {
        entries[{match.get_link(), EntryKind::kAdjacent}] = match.peer_asn;
      }
    }
    return entries;
  }

  // After find_entries(): the member whose probes have lost the sample at its entry, if any. The
  // entries then apply only if that member's matches do not represent the sample.
  std::optional<Asn> get_lossy_asn() const { return lossy_asn_; }

  // One packet has a second start or departure only after it has left the alliance.
  bool has_several_paths() const {
    int start_count = 0;
    bool has_branch = false;
    for (const auto& [asn, node] : graph_.get_nodes()) {
      if (node.may_be_noise() && node.matches[0].is_edge()) continue;
      if (!is_repeated_ && node.exit_count > (asn == graph_.get_origin() ? 1 : 0)) return false;
      start_count += node.entry_count + (gaps_.possible_starts.contains(asn) ? 1 : 0);
      has_branch |= node.get_departure_count() > 1 ||
                    std::ranges::count(node.matches, false, &LinkMatch::is_inbound) > 1;
    }
    return has_branch || start_count > 1;
  }

 private:
  void add_inbound_start(const LinkMatch& match) {
    const std::map<Asn, PathNode>& nodes = graph_.get_nodes();
    if (match.observation->kind == wire::LINK_KIND_SCRUBBER) return;
    if (match.is_edge()) {
      // Any member that has yet to answer may have sent the sample through the exchange.
      if (match.observation->kind == wire::LINK_KIND_IXP && graph_.get_round().is_preliminary())
        return;
      if (!nodes.at(match.get_asn()).is_contradicted) starts_.push_back({match.observation});
      return;
    }
    if (graph_.denies_crossing(match.peer_asn, wire::DIRECTION_OUT, match.get_asn()) &&
        !nodes.contains(match.peer_asn)) {
      denied_arrivals_.push_back(match);
      return;
    }
    const auto peer = nodes.find(match.peer_asn);
    if (peer == nodes.end() ||
        (peer->second.matches.empty() && gaps_.possible_starts.contains(peer->first))) {
      starts_.push_back({match.observation, EntryKind::kBoundary, match.peer_asn});
    }
  }

  // A link that is declared as a member link may be a port that non-members share. A wrong search
  // window also loses the peer's match, but then the counts of both ends still agree.
  void add_denied_start() {
    if (denied_arrivals_.size() != 1) return;
    const LinkMatch& arrival = denied_arrivals_.front();
    const LinkObservation& link = *arrival.observation;
    if (!is_above_noise(&link) || !link.silences.empty()) return;
    // The match may be that of a copy in transit, which lies just outside the peer's buckets.
    if (graph_.get_nodes().at(arrival.get_asn()).entry_count > 0 ||
        (is_repeated_ && repeats_.receives_repeats(arrival.peer_asn))) {
      return;
    }
    double sent_pps = 0;
    double sent_peak_pps = 0;
    for (const LinkObservation& far_end : graph_.get_round().find_member(arrival.peer_asn)->links) {
      if (!far_end.is_peer_link(wire::DIRECTION_OUT, arrival.get_asn()) &&
          (far_end.kind != wire::LINK_KIND_IXP || far_end.is_inbound())) {
        continue;
      }
      if (!far_end.silences.empty()) return;
      sent_pps += far_end.get_offered_pps();
      sent_peak_pps += far_end.get_peak_pps();
    }
    // The counts of two probes change at different instants, but their peaks agree.
    const double denied_fraction =
        static_cast<double>(sample_count_) / static_cast<double>(link.matched_samples.size());
    const double max_sent_fraction = 1 - std::max(denied_fraction / 2, kMaxCountError);
    if (sent_pps >= max_sent_fraction * link.get_offered_pps() ||
        sent_peak_pps > max_sent_fraction * link.get_peak_pps()) {
      return;
    }
    // One failed mirror explains the matches if the sample may have entered the peer unobserved.
    const bool may_be_transit =
        sent_pps == 0 && (graph_.has_unobserved_edge(arrival.peer_asn, wire::DIRECTION_IN) ||
                          !graph_.find_unobserved_upstream(arrival.peer_asn).empty());
    starts_.push_back(may_be_transit ? PathStart{&link, EntryKind::kBoundary, arrival.peer_asn}
                                     : PathStart{&link});
  }

  void add_outbound_starts(Asn asn) {
    const PathNode& node = graph_.get_nodes().at(asn);
    // If only some departures lack an arrival, the packet crossed the member twice, and digests do
    // not show which departure is transit. The arrival leads to another start, which is certain.
    if (node.matches.empty() || node.get_arrival_count() > 0 || gaps_.forwarders.contains(asn))
      return;
    // A copy may lie in this probe's searched buckets and just outside those of an upstream one.
    const bool may_miss_copy = is_repeated_ && has_several_paths();
    const std::optional<Asn> other_source = find_other_source(asn, may_miss_copy);
    for (const LinkMatch& match : node.matches) {
      if (other_source) {
        starts_.push_back({match.observation, EntryKind::kBoundary, *other_source});
      } else if (graph_.has_unprobed_edge(asn)) {
        starts_.push_back({match.observation});
      }
    }
  }

  // Returns a member through which the sample may have reached `asn` without a match, other than by
  // the unprobed edge links of `asn`.
  std::optional<Asn> find_other_source(Asn asn, bool may_miss_copy) const {
    if (graph_.has_edge_gap(asn, wire::DIRECTION_IN)) return asn;
    const std::set<Asn> downstream_members = graph_.find_downstream_members(asn);
    for (const Asn member : graph_.find_unobserved_upstream(asn)) {
      const bool may_have_sent_copy = may_miss_copy && repeats_.receives_repeats(member) &&
                                      !downstream_members.contains(member);
      if (may_have_sent_copy || graph_.has_unobserved_edge(member, wire::DIRECTION_IN)) {
        return member;
      }
    }
    return std::nullopt;
  }

  // Returns how often the sample may have left the alliance at `asn`, other than toward the victim.
  int count_exits(Asn asn, const PathNode& node) const {
    if (!node.is_credible()) return 0;
    const bool may_have_exited_unobserved =
        gaps_.possible_ends.contains(asn) && graph_.has_unobserved_edge(asn, wire::DIRECTION_OUT);
    const bool includes_delivery =
        asn == graph_.get_origin() && node.exit_count > 0 && !may_be_dropped();
    return node.exit_count + (may_have_exited_unobserved ? 1 : 0) - (includes_delivery ? 1 : 0);
  }

  // The origin also samples packets that leave it on a detour. A limit may drop them before they
  // return.
  bool may_be_dropped() const {
    const std::map<Asn, PathNode>& nodes = graph_.get_nodes();
    return std::ranges::any_of(nodes, [&](const auto& element) {
      const auto& [asn, node] = element;
      if (!node.is_credible()) return false;
      const bool is_dropped_inbound = gaps_.possible_ends.contains(asn) &&
                                      (node.get_departure_count() == 0 ||
                                       !graph_.has_unobserved_edge(asn, wire::DIRECTION_OUT));
      return is_dropped_inbound || node.is_dropped_outbound;
    });
  }

  // The packets that `link` carries for each sampled one that it passed on, in relative units.
  double compute_pps_per_sample(const LinkObservation* link) const {
    const auto passed_count = std::ranges::count_if(
        link->matched_samples, [&](uint32_t sample) { return match_counts_[sample] > 1; });
    return link->get_offered_pps() / static_cast<double>(passed_count);
  }

  // Each exit makes one of the starts a reentry: those furthest downstream. The matches of
  // copies cannot be ordered unless they fit one path, as those of a retransmitted SYN do.
  void mark_reentries() {
    size_t exit_count = 0;
    std::set<Asn> exit_members;
    for (const auto& [asn, node] : graph_.get_nodes()) {
      const int member_exit_count = count_exits(asn, node);
      exit_count += member_exit_count;
      if (member_exit_count > 0) exit_members.insert(asn);
    }
    // Beside an exit elsewhere, the origin's only one is more likely the delivery.
    const Asn origin = graph_.get_origin();
    if (exit_members.size() > 1 && exit_members.contains(origin) &&
        count_exits(origin, graph_.get_nodes().at(origin)) == 1) {
      exit_members.erase(origin);
    }
    if (exit_count == 0 || (is_repeated_ && starts_.size() != exit_count + 1)) return;
    const std::set<Asn> upstream_members = find_upstream_members(exit_members);
    double min_pps = INFINITY;
    for (const PathStart& start : starts_)
      min_pps = std::min(min_pps, compute_pps_per_sample(start.match));
    for (PathStart& start : starts_) {
      start.leads_to_exit = upstream_members.contains(start.match->link.asn);
      start.precedes_limit =
          min_pps > 0 && compute_pps_per_sample(start.match) > kMinLimitFactor * min_pps;
      start.is_at_exit = exit_members.contains(start.match->link.asn);
    }
    std::erase_if(starts_, [&](const PathStart& start) {
      return graph_.get_nodes().at(start.match->link.asn).may_be_noise() ||
             (start.kind == EntryKind::kBoundary && !start.leads_to_exit);
    });
    const size_t filter_index = select_common_filter(starts_);
    for (PathStart& start : starts_) start.filter_index = filter_index;
    std::ranges::stable_sort(starts_, {}, &PathStart::get_upstream_rank);
    for (size_t index = 0; index < exit_count && index + 1 < starts_.size(); ++index) {
      if (starts_[index].kind == EntryKind::kIngress) starts_[index].kind = EntryKind::kReentry;
    }
  }

  // Returns `members` and the nodes from which the sample may have reached them.
  std::set<Asn> find_upstream_members(std::set<Asn> members) const {
    std::vector<Asn> stack(members.begin(), members.end());
    const auto add_members = [&](const std::set<Asn>& senders) {
      for (const Asn sender : senders) {
        if (graph_.get_nodes().contains(sender) && members.insert(sender).second) {
          stack.push_back(sender);
        }
      }
    };
    while (!stack.empty()) {
      const Asn asn = stack.back();
      stack.pop_back();
      add_members(graph_.get_nodes().at(asn).senders);
      if (gaps_.forwarders.contains(asn)) add_members(gaps_.forwarders.at(asn));
    }
    return members;
  }

  // A boundary is explained by an ingress or by a boundary further upstream.
  void remove_explained_boundaries() {
    const PathStart* furthest = nullptr;
    for (const PathStart& start : starts_) {
      if (start.kind == EntryKind::kIngress) {
        furthest = nullptr;
        break;
      }
      if (start.kind == EntryKind::kBoundary && is_above_noise(start.match) &&
          (furthest == nullptr || start.get_upstream_rank() > furthest->get_upstream_rank())) {
        furthest = &start;
      }
    }
    const LinkObservation* kept_match = furthest == nullptr ? nullptr : furthest->match;
    std::erase_if(starts_, [&](const PathStart& start) {
      return start.kind == EntryKind::kBoundary && start.match != kept_match;
    });
  }

  const SampleGraph& graph_;
  const LinkMatches& matches_;
  const RepeatIndex& repeats_;
  std::span<const uint32_t> match_counts_;  // By sample.
  size_t sample_count_;                     // Of the samples with these matches.
  bool is_repeated_;
  PathGaps gaps_;
  std::vector<PathStart> starts_;
  LinkMatches denied_arrivals_;  // From a peer that has not seen the sample on any link.
  std::optional<Asn> lossy_asn_;
};

// Returns a group number for each sample. Every link gave the same answer for a group's samples.
std::vector<size_t> group_samples(const RoundResult& round, const RepeatIndex& repeats,
                                  const std::vector<uint32_t>& possible_replies) {
  std::vector<size_t> groups(round.get_sample_count());
  for (uint32_t sample = 0; sample < groups.size(); ++sample) {
    groups[sample] = round.is_repeated(sample) ? 2 : repeats.may_be_repeated(sample) ? 1 : 0;
  }
  size_t group_count = 3;
  const auto split_groups = [&](std::span<const uint32_t> samples) {
    boost::unordered_flat_map<size_t, size_t> new_groups;
    for (const uint32_t sample : samples) {
      groups[sample] =
          new_groups.try_emplace(groups[sample], group_count + new_groups.size()).first->second;
    }
    group_count += new_groups.size();
  };
  split_groups(possible_replies);
  std::set<const uint32_t*> unknown_sets;
  for (const auto& [asn, member] : round.get_members()) {
    for (const LinkObservation& link : member.links) {
      split_groups(link.matched_samples);
      if (unknown_sets.insert(link.unknown_samples.begin()).second)
        split_groups(link.unknown_samples);
    }
  }
  return groups;
}

// Clients' retransmissions are copies too, but they do not explain the path of a flood beside them.
bool may_be_copies(const std::vector<uint32_t>& samples, const LinkMatches& matches,
                   const RepeatIndex& repeats) {
  return repeats.may_be_repeated(samples[0]) &&
         std::ranges::any_of(matches, [&](const LinkMatch& match) {
           const auto count = static_cast<double>(repeats.get_repeated_count(match.observation));
           return static_cast<double>(samples.size()) <=
                  kMaxSamplesPerRepeat * (count + 3 * std::sqrt(count));
         });
}

}  // namespace

RoundPaths attribute_samples(const RoundResult& round) {
  const RepeatIndex repeats(round);
  const UncertainPeers uncertain_peers = find_uncertain_peers(round);
  const std::vector<uint32_t> possible_replies = list_possible_replies(round);
  const std::vector<size_t> groups = group_samples(round, repeats, possible_replies);
  std::map<size_t, std::vector<uint32_t>> samples_by_group;
  for (uint32_t sample = 0; sample < groups.size(); ++sample) {
    samples_by_group[groups[sample]].push_back(sample);
  }
  // Only the first sample of each group has a value.
  std::vector<std::optional<LinkMatches>> matches(groups.size());
  std::vector<uint32_t> match_counts(groups.size());
  for (const auto& [group, samples] : samples_by_group) matches[samples[0]].emplace();
  for (const auto& [asn, member] : round.get_members()) {
    for (const LinkObservation& link : member.links) {
      for (const uint32_t sample : link.matched_samples) {
        ++match_counts[sample];
        if (matches[sample]) matches[sample]->push_back({&link});
      }
    }
  }
  std::map<EntryKey, Attribution> attributions;
  std::vector<bool> has_several_paths(groups.size());
  IxpPeers ixp_peers;
  std::vector<bool> has_looped(groups.size());
  const auto add_samples = [&](std::span<const uint32_t> samples, const GroupEntries& group) {
    for (const auto& [key, upstream_asn] : group.entries) {
      Attribution& attribution = attributions[key];
      if (samples.size() > attribution.samples.size()) attribution.upstream_asn = upstream_asn;
      attribution.samples.insert(attribution.samples.end(), samples.begin(), samples.end());
      if (group.is_repeated)
        std::ranges::copy(samples, std::back_inserter(attribution.repeated_samples));
    }
  };
  std::map<Asn, std::vector<uint32_t>> lost_samples;
  std::map<size_t, GroupEntries> lost_groups;
  for (const auto& [group, samples] : samples_by_group) {
    const uint32_t sample = samples[0];
    resolve_ixp_crossings(round, sample, *matches[sample]);
    for (const LinkMatch& match : *matches[sample]) {
      if (match.observation->kind == wire::LINK_KIND_IXP && !match.is_edge())
        std::ranges::copy(samples, std::back_inserter(ixp_peers[match.get_link()][match.peer_asn]));
    }
    if (remove_loop_matches(round, uncertain_peers, samples,
                            std::ranges::binary_search(possible_replies, sample),
                            *matches[sample])) {
      for (const uint32_t index : samples) has_looped[index] = true;
    }
    const SampleGraph graph(round, uncertain_peers, sample, *matches[sample]);
    const bool is_repeated = may_be_copies(samples, *matches[sample], repeats);
    SamplePath path(graph, *matches[sample], repeats, match_counts, samples.size(), is_repeated);
    if (path.has_several_paths()) {
      for (const uint32_t index : samples) has_several_paths[index] = true;
    }
    GroupEntries entries{path.find_entries(), is_repeated};
    if (const std::optional<Asn> asn = path.get_lossy_asn()) {
      std::ranges::copy(samples, std::back_inserter(lost_samples[*asn]));
      lost_groups[group] = std::move(entries);
    } else {
      add_samples(samples, entries);
    }
  }
  for (auto& [asn, samples] : lost_samples) {
    for (const uint32_t sample :
         distribute_lost_samples(round, asn, std::move(samples), attributions))
      add_samples({&sample, 1}, lost_groups.at(groups[sample]));
  }
  for (auto& [key, attribution] : attributions) {
    std::ranges::sort(attribution.samples);
    std::ranges::sort(attribution.repeated_samples);
  }
  return {std::move(attributions), std::move(has_several_paths), std::move(ixp_peers),
          std::move(has_looped)};
}

}  // namespace bifrost
