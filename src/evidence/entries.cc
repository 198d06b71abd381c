#include "evidence/entries.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <ranges>

#include "evidence/link_ends.h"
#include "evidence/sample_graph.h"

namespace bifrost {
namespace {

using Round = EvidenceWindow::Round;

double sum_expected_false_matches(const std::deque<Round>& rounds, const DirectedLink& link) {
  double count = 0;
  for (const Round& round : rounds) {
    if (const LinkObservation* observation = round.result->find_link(link)) {
      count += observation->expected_false_matches;
    }
  }
  return count;
}

// The evidence test of P2, for subsets of a link's samples.
class LinkConfirmer {
 public:
  LinkConfirmer(const EvidenceWindow& window, const EvidenceTest& test)
      : rounds_(window.get_rounds()), test_(test) {
    for (const Round& round : rounds_) {
      for (const uint64_t hash : round.result->get_input_hashes()) ++input_counts_[hash];
    }
  }

  std::optional<Confirmation> confirm_link(const DirectedLink& link,
                                           const std::vector<uint64_t>& input_hashes) const {
    if (input_hashes.size() < test_.min_match_count) return std::nullopt;
    double probe_expected_count = 0;
    for (const Round& round : rounds_) {
      if (const LinkObservation* observation = round.result->find_link(link)) {
        probe_expected_count =
            std::max(probe_expected_count, observation->window_expected_false_matches);
      }
    }
    const double expected_count =
        std::max(sum_expected_false_matches(rounds_, link), probe_expected_count);
    const uint32_t match_count = count_matches(link, input_hashes);
    if (!test_.is_confirmed(match_count, expected_count)) return std::nullopt;
    return Confirmation{match_count, compute_false_match_bound(match_count, expected_count)};
  }

 private:
  // An input counts as often as it was sampled, but at most once for each bucket that it matched.
  uint32_t count_matches(const DirectedLink& link,
                         const std::vector<uint64_t>& input_hashes) const {
    uint32_t match_count = 0;
    boost::unordered_flat_map<uint64_t, uint32_t> uncounted_repeats;
    for (const uint64_t hash : input_hashes) {
      ++(input_counts_.at(hash) > 1 ? uncounted_repeats[hash] : match_count);
    }
    if (uncounted_repeats.empty()) return match_count;

    std::set<MatchedTrial> counted_trials;
    for (const Round& round : rounds_) {
      const LinkObservation* observation = round.result->find_link(link);
      if (observation == nullptr) continue;
      for (const MatchedTrial& trial : observation->matched_trials) {
        const auto repeats = uncounted_repeats.find(trial.input_hash);
        if (repeats == uncounted_repeats.end() || repeats->second == 0) continue;
        if (counted_trials.insert(trial).second) --repeats->second;
      }
    }
    return match_count + counted_trials.size();
  }

  const std::deque<Round>& rounds_;
  EvidenceTest test_;
  boost::unordered_flat_map<uint64_t, uint32_t> input_counts_;
};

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

// An outbound link's own traffic is what its member sends there and did not receive. Probes update
// their counts at different instants, so the balance must hold across the newest rounds.
// With `sums_links`, it is that of all outbound links of the member.
double bound_own_pps(const std::deque<Round>& rounds, const DirectedLink& link,
                     bool sums_links = false) {
  constexpr size_t kRoundCount = 3;
  const bool is_inbound = link.direction == wire::DIRECTION_IN;
  const bool spans_update =
      rounds.size() >= kRoundCount || rounds.back().newest_time - rounds.front().newest_time >= 1s;
  if (!is_inbound && !spans_update) return 0;
  double sent_pps = std::numeric_limits<double>::max();
  double max_received_pps = 0;
  for (const Round& round : rounds | std::views::reverse | std::views::take(kRoundCount)) {
    const LinkObservation* observation = round.result->find_link(link);
    if (observation == nullptr) return 0;
    sent_pps = std::min(sent_pps, sums_links ? sum_sent_pps(*round.result, link.asn)
                                             : observation->get_offered_pps());
    if (is_inbound) return sent_pps;
    max_received_pps = std::max(max_received_pps, sum_received_pps(*round.result, link.asn));
  }
  return std::max(0.0, sent_pps - max_received_pps);
}

// A copy in transit can lack its inbound match. True if the link's member receives enough packets
// to explain the link's, and its counts do not show that it sends more than it receives.
bool may_forward_copies(const std::deque<Round>& rounds, const DirectedLink& link) {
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

// Counts, by link and group, the matches whose packets came from further upstream.
class TransitCounter {
 public:
  explicit TransitCounter(std::span<const TrafficGroup> groups) : groups_(groups) {}

  void add_round(const Round& round, std::span<const std::optional<size_t>> group_indexes) {
    std::vector<const EntryKey*> starts(round.result->get_sample_count());
    for (const auto& [key, attribution] : round.attributions) {
      if (key.kind != EntryKind::kIngress && key.kind != EntryKind::kBoundary) continue;
      for (const uint32_t sample : attribution.samples) starts[sample] = &key;
    }
    for (const MemberObservation& member : round.result->get_members() | std::views::values) {
      for (const LinkObservation& link : member.links) {
        if (!link.has_transit() || link.matched_samples.empty()) continue;
        std::vector<Counts>& counts = counts_.try_emplace(link.link, groups_.size()).first->second;
        for (const uint32_t sample : link.matched_samples) {
          const std::optional<size_t> group_index = group_indexes[sample];
          if (!group_index) continue;
          ++counts[*group_index].matched_count;
          if (is_transit(starts[sample], link)) ++counts[*group_index].transit_count;
        }
      }
    }
  }

  OwnFractions get_own_fractions() const {
    OwnFractions fractions;
    for (const auto& [link, counts] : counts_) {
      for (size_t index = 0; index < counts.size(); ++index) {
        if (counts[index].matched_count < kMinGroupSampleCount) continue;
        fractions[{link, groups_[index].filter}] =
            1 - counts[index].transit_count / counts[index].matched_count;
      }
    }
    return fractions;
  }

 private:
  struct Counts {
    double matched_count = 0;
    double transit_count = 0;
  };

  // A fallback also stands for the boundaries behind it.
  static bool is_transit(const EntryKey* start, const LinkObservation& link) {
    return start != nullptr && start->link != link.link &&
           (start->kind == EntryKind::kIngress || !link.is_inbound());
  }

  std::span<const TrafficGroup> groups_;
  std::map<DirectedLink, std::vector<Counts>> counts_;
};

// The interval in which the window knows the SYNs' handshakes.
struct HandshakeCoverage {
  TimePoint start = TimePoint::max();
  TimePoint end = TimePoint::min();

  explicit HandshakeCoverage(std::span<const WeightedSamples* const> batches) {
    for (const WeightedSamples* batch : batches) {
      for (size_t index = 0; index < batch->samples.size(); ++index) {
        if (batch->details[index].handshake == Handshake::kUnknown) continue;
        start = std::min(start, batch->samples[index].time);
        end = std::max(end, batch->samples[index].time);
      }
    }
    // The victim has stopped answering. Without that proof, a gap may hide the answers.
    if (start > end && !batches.empty() && batches.back()->unanswered_duration > Duration::zero()) {
      end = batches.back()->unanswered_end;
      start = end - batches.back()->unanswered_duration;
    }
  }

  bool covers(const Sample& sample) const {
    return start <= sample.time && sample.time <= end &&
           matches_vector(sample.input, wire::VECTOR_TCP_SYN);
  }
};

struct EntryCandidate {
  ConfirmedEntry entry;
  std::vector<uint64_t> input_hashes;
  std::vector<std::vector<uint64_t>> group_input_hashes;
  std::vector<std::vector<TimePoint>> incomplete_times;  // By group.
  std::vector<std::vector<TimePoint>> complete_times;
  std::vector<Sample> incomplete_samples;
  double weight = 0;
  size_t reentry_count = 0;
  size_t unique_count = 0;  // Of the samples that have no copies.
};

// A victim with several links may answer on only one. The handshakes of that link then also
// represent the SYNs that reach the same host over the others.
class HandshakeScale {
 public:
  HandshakeScale(const WeightedSamples& samples, std::span<const uint32_t> indexes)
      : samples_(samples) {
    for (const uint32_t index : indexes) {
      const SampleDetail& detail = samples.details[index];
      if (detail.lacks_link_outcomes) hosts_[get_host(index)].unrepresented_weight += detail.weight;
    }
    if (hosts_.empty()) return;
    for (const uint32_t index : indexes) {
      hosts_[get_host(index)].handshake_weight += samples.details[index].handshake_weight;
    }
  }

  double get_handshake_weight(uint32_t index) const {
    const double weight = samples_.details[index].handshake_weight;
    if (weight == 0 || hosts_.empty()) return weight;
    const HostWeights& host = hosts_.at(get_host(index));
    return weight * (1 + host.unrepresented_weight / host.handshake_weight);
  }

 private:
  struct HostWeights {
    double handshake_weight = 0;
    double unrepresented_weight = 0;
  };

  IpAddress get_host(uint32_t index) const {
    return samples_.samples[index].input.get_destination();
  }

  const WeightedSamples& samples_;
  std::map<IpAddress, HostWeights> hosts_;
};

// Handshakes represent all sampled SYNs, but the passes of a routing loop reach no host. Returns
// the part of the SYNs that do, erring high.
double estimate_unlooped_syn_fraction(const Round& round) {
  if (std::ranges::none_of(round.has_looped, std::identity{})) return 1;
  const WeightedSamples& samples = round.result->get_samples();
  double syn_count = 1;
  double looped_count = 0;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    if (samples.details[index].uniform_weight == 0 ||
        !matches_vector(samples.samples[index].input, wire::VECTOR_TCP_SYN)) {
      continue;
    }
    ++syn_count;
    if (round.has_looped[index]) ++looped_count;
  }
  return 1 - looped_count / syn_count;
}

void add_attribution(const Round& round, const Attribution& attribution, bool is_reentry,
                     std::span<const std::optional<size_t>> group_indexes, double pps_per_packet,
                     const HandshakeCoverage& handshakes, EntryCandidate& candidate) {
  const WeightedSamples& samples = round.result->get_samples();
  if (is_reentry) candidate.reentry_count += attribution.samples.size();
  candidate.entry.upstream_asn = attribution.upstream_asn;
  for (GroupEvidence& group : candidate.entry.groups) group.samples.widen_errors(samples);
  const HandshakeScale scale(samples, attribution.samples);
  const double pps_per_handshake = pps_per_packet * estimate_unlooped_syn_fraction(round);
  for (const uint32_t index : attribution.samples) {
    const SampleDetail& detail = samples.details[index];
    candidate.input_hashes.push_back(round.result->get_input_hashes()[index]);
    candidate.weight += detail.weight;
    if (round.has_looped[index] ||
        (!round.has_several_paths[index] &&
         !std::ranges::binary_search(attribution.repeated_samples, index))) {
      ++candidate.unique_count;
    }
    const std::optional<size_t> group_index = group_indexes[index];
    if (!group_index) continue;
    GroupEvidence& group = candidate.entry.groups[*group_index];
    LinkTraffic& traffic = candidate.entry.traffic[*group_index];
    traffic.add_sample(detail.handshake, detail.weight * pps_per_packet,
                       scale.get_handshake_weight(index) * pps_per_handshake);
    if (!is_reentry)
      candidate.entry.own_traffic[*group_index].add_sample(detail.handshake,
                                                           detail.weight * pps_per_packet, 0);
    if (handshakes.covers(samples.samples[index]))
      traffic.expected_handshake_count += detail.handshake_sampling_ratio;
    group.samples.samples.push_back(samples.samples[index]);
    candidate.group_input_hashes[*group_index].push_back(candidate.input_hashes.back());
    if (detail.handshake == Handshake::kIncomplete) {
      candidate.incomplete_times[*group_index].push_back(samples.samples[index].time);
      candidate.incomplete_samples.push_back(samples.samples[index]);
    } else if (detail.handshake == Handshake::kComplete) {
      candidate.complete_times[*group_index].push_back(samples.samples[index].time);
    }
  }
  // A rule on a link with transit must leave room for the clients among it too.
  const LinkObservation* link = round.result->find_link(candidate.entry.key.link);
  if (!link->has_transit()) return;
  const HandshakeScale transit_scale(samples, link->matched_samples);
  for (const uint32_t index : link->matched_samples) {
    const SampleDetail& detail = samples.details[index];
    const std::optional<size_t> group_index = group_indexes[index];
    if (detail.handshake == Handshake::kComplete && group_index &&
        !std::ranges::binary_search(attribution.samples, index)) {
      candidate.entry.traffic[*group_index].transit_client_pps +=
          transit_scale.get_handshake_weight(index) * pps_per_handshake;
    }
  }
}

// A member can report each sample on thousands of links. Returns the number of samples that each
// entry of such a member may copy per group.
std::map<Asn, size_t> compute_evidence_limits(const std::deque<Round>& rounds) {
  constexpr size_t kMaxCopyCountPerMember = 1 << 18;
  constexpr size_t kMinCopyCountPerEntry = 64;
  std::map<Asn, size_t> sample_counts;
  for (const Round& round : rounds) {
    for (const auto& [key, attribution] : round.attributions)
      sample_counts[key.link.asn] += attribution.samples.size();
  }
  std::map<Asn, std::set<EntryKey>> keys;
  for (const Round& round : rounds) {
    for (const EntryKey& key : round.attributions | std::views::keys) {
      if (sample_counts[key.link.asn] > kMaxCopyCountPerMember) keys[key.link.asn].insert(key);
    }
  }
  std::map<Asn, size_t> limits;
  for (const auto& [asn, member_keys] : keys)
    limits[asn] = std::max(kMinCopyCountPerEntry, kMaxCopyCountPerMember / member_keys.size());
  return limits;
}

void limit_evidence(size_t max_sample_count, EntryCandidate& candidate) {
  for (GroupEvidence& group : candidate.entry.groups)
    group.samples.samples = select_evenly(group.samples.samples, max_sample_count);
  candidate.incomplete_samples = select_evenly(candidate.incomplete_samples, max_sample_count);
}

// Whoever supplies the samples also dates them, and digests check a time only to within a bucket
// and the errors. The minimum duration keeps the result under twice the true rate.
void raise_min_rates(const Round& round, const Attribution& attribution,
                     std::span<const std::optional<size_t>> group_indexes, ConfirmedEntry& entry) {
  constexpr Duration kMinDuration = 3s;
  const WeightedSamples& samples = round.result->get_samples();
  if (entry.key.link.direction != wire::DIRECTION_OUT || samples.duration > Duration::zero())
    return;
  const double duration_s =
      to_seconds(std::max(kMinDuration, round.newest_time - round.oldest_time +
                                            samples.error_before + samples.error_after));
  std::vector<boost::unordered_flat_set<uint64_t>> inputs(entry.groups.size());
  for (const uint32_t sample : attribution.samples) {
    if (const auto index = group_indexes[sample])
      inputs[*index].insert(round.result->get_input_hashes()[sample]);
  }
  for (size_t index = 0; index < inputs.size(); ++index) {
    double& min_pps = entry.groups[index].min_pps;
    min_pps = std::max(min_pps, static_cast<double>(inputs[index].size()) / duration_s);
  }
}

void add_detours(const Round& round, std::span<const std::optional<size_t>> group_indexes,
                 double pps_per_packet, std::map<EntryKey, EntryCandidate>& candidates) {
  std::vector<bool> has_reentered(group_indexes.size());
  for (const auto& [key, attribution] : round.attributions) {
    if (key.kind != EntryKind::kReentry) continue;
    for (const uint32_t sample : attribution.samples) has_reentered[sample] = true;
  }
  for (const auto& [key, attribution] : round.attributions) {
    if (key.kind > EntryKind::kReentry) continue;
    for (const uint32_t sample : attribution.samples) {
      if (!has_reentered[sample] || !group_indexes[sample]) continue;
      const SampleDetail& detail = round.result->get_samples().details[sample];
      candidates.at({key.link})
          .entry.detour_traffic[*group_indexes[sample]]
          .add_sample(detail.handshake, detail.weight * pps_per_packet, 0);
    }
  }
}

void record_handshake_times(const std::vector<TimePoint>& incomplete_times,
                            std::span<const TimePoint> complete_times, GroupEvidence& group) {
  if (!incomplete_times.empty()) group.newest_incomplete_time = std::ranges::max(incomplete_times);
  group.failures = find_failure_interval(incomplete_times, complete_times);
}

// Scales the counts of covered SYNs by the part that has a handshake on the links with answers.
void scale_expected_handshakes(std::map<EntryKey, EntryCandidate>& candidates) {
  double known_count = 0;
  double covered_count = 0;
  for (const EntryCandidate& candidate : candidates | std::views::values) {
    for (const LinkTraffic& traffic : candidate.entry.traffic) {
      if (traffic.complete_count + traffic.incomplete_count == 0) continue;
      known_count += traffic.complete_count + traffic.incomplete_count;
      covered_count += traffic.expected_handshake_count;
    }
  }
  if (covered_count == 0) return;
  for (EntryCandidate& candidate : candidates | std::views::values) {
    for (LinkTraffic& traffic : candidate.entry.traffic)
      traffic.expected_handshake_count *= known_count / covered_count;
  }
}

}  // namespace

FoundEntries find_entries(const EvidenceWindow& window, std::span<const TrafficGroup> groups,
                          const EvidenceTest& test) {
  const std::deque<Round>& rounds = window.get_rounds();
  std::vector<const WeightedSamples*> batches;
  batches.reserve(rounds.size());
  for (const Round& round : rounds) batches.push_back(&round.result->get_samples());
  const double pps_per_packet = get_pps_per_packet(batches);
  const HandshakeCoverage handshakes(batches);
  FoundEntries found{.totals = std::vector<LinkTraffic>(groups.size())};
  TransitCounter transit(groups);
  const std::map<Asn, size_t> evidence_limits = compute_evidence_limits(rounds);
  std::map<EntryKey, EntryCandidate> candidates;
  double total_weight = 0;
  for (const Round& round : rounds) {
    const WeightedSamples& samples = round.result->get_samples();
    std::vector<std::optional<size_t>> group_indexes;
    group_indexes.reserve(samples.samples.size());
    for (size_t index = 0; index < samples.samples.size(); ++index) {
      const SampleDetail& detail = samples.details[index];
      const std::optional<size_t> group = find_group(groups, samples.get_packet(index));
      group_indexes.push_back(group);
      total_weight += detail.weight;
      if (group)
        found.totals[*group].add_sample(detail.handshake, detail.weight * pps_per_packet, 0);
    }
    for (const auto& [key, attribution] : round.attributions) {
      if (attribution.samples.empty()) continue;
      const auto [candidate, is_new] = candidates.try_emplace(
          {key.link, key.kind == EntryKind::kReentry ? EntryKind::kIngress : key.kind});
      ConfirmedEntry& entry = candidate->second.entry;
      if (is_new) {
        entry = {.key = candidate->first,
                 .oldest_time = round.oldest_time,
                 .confirmed_duration = rounds.back().newest_time - round.newest_time};
        entry.traffic.resize(groups.size());
        entry.own_traffic.resize(groups.size());
        entry.detour_traffic.resize(groups.size());
        entry.groups.resize(groups.size());
        candidate->second.group_input_hashes.resize(groups.size());
        candidate->second.incomplete_times.resize(groups.size());
        candidate->second.complete_times.resize(groups.size());
      }
      entry.newest_time = round.newest_time;
      entry.is_in_latest_round = &round == &rounds.back();
      raise_min_rates(round, attribution, group_indexes, entry);
      add_attribution(round, attribution, key.kind == EntryKind::kReentry, group_indexes,
                      pps_per_packet, handshakes, candidate->second);
      if (const auto limit = evidence_limits.find(key.link.asn); limit != evidence_limits.end())
        limit_evidence(limit->second, candidate->second);
    }
    transit.add_round(round, group_indexes);
    add_detours(round, group_indexes, pps_per_packet, candidates);
  }

  found.own_fractions = transit.get_own_fractions();
  scale_expected_handshakes(candidates);
  const LinkConfirmer confirmer(window, test);
  for (auto& [key, candidate] : candidates) {
    for (const std::vector<TimePoint>& times : candidate.complete_times) {
      if (times.size() < kMinVisibleHandshakeCount) continue;
      TimePoint& time = found.completion_times.try_emplace(key.link, times.front()).first->second;
      time = std::max(time, std::ranges::max(times));
    }
    const auto confirmation = confirmer.confirm_link(key.link, candidate.input_hashes);
    if (!confirmation) continue;
    candidate.entry.max_own_pps = bound_own_pps(rounds, key.link);
    if (key.link.direction == wire::DIRECTION_OUT && key.kind == EntryKind::kIngress &&
        candidate.unique_count < test.min_match_count && may_forward_copies(rounds, key.link)) {
      continue;
    }
    ConfirmedEntry& entry = found.entries.emplace_back(std::move(candidate.entry));
    entry.has_reentries = candidate.reentry_count > 1;  // One may be a false match.
    entry.reentry_fraction = static_cast<double>(candidate.reentry_count) /
                             static_cast<double>(candidate.input_hashes.size());
    entry.confirmation = *confirmation;
    const double false_match_count = sum_expected_false_matches(rounds, key.link);
    for (size_t index = 0; index < groups.size(); ++index) {
      entry.traffic[index].expected_false_matches = false_match_count;
      entry.traffic[index].has_retransmissions =
          shows_retransmissions(entry.groups[index].samples.samples, entry.traffic[index]);
      const std::vector<uint64_t>& hashes = candidate.group_input_hashes[index];
      entry.groups[index].is_confirmed = hashes.size() == candidate.input_hashes.size() ||
                                         confirmer.confirm_link(key.link, hashes).has_value();
      entry.traffic[index].has_retransmitted_failures =
          entry.traffic[index].has_retransmissions &&
          shows_retransmitted_failures(entry.groups[index].samples.samples,
                                       candidate.incomplete_samples, entry.traffic[index]);
      record_handshake_times(candidate.incomplete_times[index], candidate.complete_times[index],
                             entry.groups[index]);
      entry.traffic[index].has_stalled_handshakes =
          shows_stalled_handshakes(entry.groups[index].failures, rounds.back().newest_time);
    }
    entry.sample_fraction = total_weight > 0 ? candidate.weight / total_weight : 0;
    entry.delivered_pps = candidate.weight * pps_per_packet;
    sum_vector_traffic(groups, entry.traffic);
    sum_vector_traffic(groups, entry.own_traffic);
  }
  return found;
}

std::vector<ConfirmedLink> find_path(const EvidenceWindow& window,
                                     const std::set<DirectedLink>& entries) {
  struct Candidate {
    const LinkObservation* observation = nullptr;
    std::vector<uint64_t> input_hashes;
    std::vector<uint64_t> entering_hashes;
    std::map<Asn, size_t> ixp_peer_counts;
  };
  std::map<DirectedLink, Candidate> candidates;
  for (const Round& round : window.get_rounds()) {
    std::vector<bool> is_selected(round.result->get_sample_count());
    for (const auto& [key, attribution] : round.attributions) {
      if (!entries.contains(key.link) || key.kind == EntryKind::kAdjacent) continue;
      for (const uint32_t sample : attribution.samples) {
        is_selected[sample] = true;
        if (key.kind <= EntryKind::kReentry && key.link.direction == wire::DIRECTION_IN)
          candidates[key.link].entering_hashes.push_back(round.result->get_input_hashes()[sample]);
      }
    }
    for (const auto& [link, peers] : round.ixp_peers) {
      for (const auto& [peer, samples] : peers) {
        const size_t count =
            std::ranges::count_if(samples, [&](uint32_t sample) { return is_selected[sample]; });
        if (count > 0) candidates[link].ixp_peer_counts[peer] += count;
      }
    }
    for (const MemberObservation& member : round.result->get_members() | std::views::values) {
      for (const LinkObservation& link : member.links) {
        if (link.matched_samples.empty()) continue;
        Candidate& candidate = candidates[link.link];
        candidate.observation = &link;
        for (const uint32_t sample : link.matched_samples) {
          if (!is_selected[sample]) continue;
          candidate.input_hashes.push_back(round.result->get_input_hashes()[sample]);
        }
      }
    }
  }
  const LinkConfirmer confirmer(window, {});
  std::vector<ConfirmedLink> path;
  for (const auto& [link, candidate] : candidates) {
    const auto confirmation = confirmer.confirm_link(link, candidate.input_hashes);
    if (!confirmation) continue;
    const LinkObservation& latest = *candidate.observation;
    path.push_back({std::make_unique<LinkObservation>(LinkObservation{.link = link,
                                                                      .kind = latest.kind,
                                                                      .peer_asn = latest.peer_asn,
                                                                      .rates = latest.rates}),
                    *confirmation});
    LinkObservation& confirmed = *path.back().observation;
    if (confirmer.confirm_link(link, candidate.entering_hashes)) {
      if (confirmed.kind == wire::LINK_KIND_MEMBER) confirmed.kind = wire::LINK_KIND_EXTERNAL;
      confirmed.peer_asn = {};
    } else if (!candidate.ixp_peer_counts.empty()) {
      const auto get_count = [](const auto& element) { return element.second; };
      confirmed.peer_asn =
          std::ranges::max_element(candidate.ixp_peer_counts, {}, get_count)->first;
    }
  }
  return path;
}

}  // namespace bifrost
