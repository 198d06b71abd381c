#include "evidence/entries.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

#include "evidence/handshake_weights.h"
#include "evidence/member_balance.h"

namespace bifrost {
namespace {

using Round = EvidenceWindow::Round;

struct EntryCandidate {
  ConfirmedEntry entry;
  std::vector<uint64_t> input_hashes;
  std::vector<std::vector<uint64_t>> group_input_hashes;
  std::vector<std::vector<TimePoint>> incomplete_times;  // By group.
  std::vector<std::vector<TimePoint>> complete_times;
  std::vector<Sample> incomplete_samples;
  double weight = 0;
  size_t reentry_count = 0;
  size_t certain_count = 0;  // Of the samples that are no copies in transit.
};

void add_attribution(const Round& round, const Attribution& attribution, bool is_reentry,
                     std::span<const std::optional<size_t>> group_indexes, double pps_per_packet,
                     const HandshakeCoverage& handshakes, EntryCandidate& candidate) {
  const WeightedSamples& samples = round.result->get_samples();
  if (is_reentry) candidate.reentry_count += attribution.samples.size();
  candidate.entry.upstream_asn = attribution.upstream_asn;
  for (GroupEvidence& group : candidate.entry.groups) group.samples.widen_errors(samples);
  const HandshakeScale scale(samples, attribution.samples);
  candidate.certain_count += attribution.own_copy_count;
  pps_per_packet *= attribution.weight_factor;
  const double pps_per_handshake = pps_per_packet * estimate_unlooped_syn_fraction(round);
  for (const uint32_t index : attribution.samples) {
    const SampleDetail& detail = samples.details[index];
    candidate.input_hashes.push_back(round.result->get_input_hashes()[index]);
    candidate.weight += detail.weight * attribution.weight_factor;
    if (round.has_looped[index] ||
        (!round.has_several_paths[index] &&
         !std::ranges::binary_search(attribution.repeated_samples, index))) {
      ++candidate.certain_count;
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
    traffic.has_censored_syns |= detail.is_censored;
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
  const LinkObservation* link = round.result->find_link(candidate.entry.key.link);
  candidate.entry.queue_delay = std::max(candidate.entry.queue_delay, link->queue_delay);
  // A rule on a link with transit must leave room for the clients among it too.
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
        candidate.certain_count < test.min_match_count && may_forward_copies(rounds, key.link)) {
      continue;
    }
    ConfirmedEntry& entry = found.entries.emplace_back(std::move(candidate.entry));
    entry.has_reentries = candidate.reentry_count > 1;  // One may be a false match.
    entry.reentry_fraction = static_cast<double>(candidate.reentry_count) /
                             static_cast<double>(candidate.input_hashes.size());
    entry.confirmation = *confirmation;
    const double false_match_count = confirmer.sum_expected_false_matches(key.link);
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

}  // namespace bifrost
