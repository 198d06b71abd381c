#include "evidence/tally.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>
#include <ranges>

#include "common/protocol_limits.h"
#include "evidence/sample_graph.h"

namespace bifrost {
namespace {

constexpr size_t kMaxSampleCount = 16384;
// Packets arrive in bursts, and the rate of a link with transit does not bound their effect.
constexpr Duration kMinOutboundDuration = 1s;
constexpr double kMinOwnCopyFraction = 0.75;
// A larger time error means that the probe read a backlog, which took that long to arrive.
constexpr Duration kMaxLiveSampleError = 500ms;
constexpr size_t kMinRecentSampleCount = 32;

double sum_weights(const RoundResult& round, std::span<const uint32_t> samples) {
  double sum = 0;
  for (const uint32_t sample : samples) sum += round.get_samples().weights[sample];
  return sum;
}

void keep_higher_lower_bound(std::optional<RateEstimate>& best_rate, const RateEstimate& rate) {
  if (!best_rate || rate.get_lower_bound() > best_rate->get_lower_bound()) best_rate = rate;
}

// Marks the samples of `entries`.
std::vector<uint8_t> select_samples(const Tally::Round& round, const std::set<EntryKey>& entries) {
  std::vector<uint8_t> is_selected(round.result->get_sample_count());
  for (const auto& [key, attribution] : round.attributions) {
    if (!entries.contains(key)) continue;
    for (const uint32_t sample : attribution.samples) is_selected[sample] = 1;
  }
  return is_selected;
}

Duration get_backlog_duration(const SampleSet& samples) {
  return std::max(samples.error_before - kMaxLiveSampleError, Duration::zero());
}

}  // namespace

std::span<const uint32_t> Tally::Round::get_attributed_samples(const EntryKey& key) const {
  const auto attribution = attributions.find(key);
  if (attribution == attributions.end()) return {};
  return attribution->second.samples;
}

void Tally::Round::update_attributions() {
  RoundPaths paths = attribute_samples(*result);
  attributions = std::move(paths.attributions);
  has_several_paths = std::move(paths.has_several_paths);
  outbound_samples.clear();
  for (const auto& [key, attribution] : attributions) {
    if (key.link.direction == wire::DIRECTION_OUT) outbound_samples[key] = attribution.samples;
  }
}

void Tally::add_round(std::shared_ptr<const RoundResult> round) {
  if (const auto known = std::ranges::find(rounds_, round, &Round::result);
      known != rounds_.end()) {
    known->update_attributions();
    return remove_transit_copies();
  }
  const WeightedSamples& samples = round->get_samples();
  rounds_.push_back({std::move(round), {}, samples.get_oldest_time(), samples.get_newest_time()});
  rounds_.back().update_attributions();
  remove_old_rounds();
  remove_transit_copies();
  find_repeated_inputs();
  total_weight_ = 0;
  for (const Round& kept : rounds_) {
    total_weight_ += kept.result->get_samples().get_total_weight();
  }
}

size_t Tally::get_sample_count() const {
  size_t sample_count = 0;
  for (const Round& round : rounds_) sample_count += round.result->get_sample_count();
  return sample_count;
}

void Tally::remove_old_rounds() {
  // A backlog is older than its timestamps, and its weights would outweigh all later samples.
  const TimePoint window_start = rounds_.back().newest_time - kEvidenceWindow;
  const auto is_old_backlog = [&](const Round& round) {
    return round.result->get_sampled_duration() > Duration::zero() &&
           round.newest_time - get_backlog_duration(round.result->get_samples()) < window_start;
  };
  rounds_.erase(std::remove_if(rounds_.begin(), rounds_.end() - 1, is_old_backlog),
                rounds_.end() - 1);

  TimePoint oldest_time = TimePoint::max();
  TimePoint newest_time = TimePoint::min();
  size_t sample_count = 0;
  for (auto round = rounds_.rbegin(); round != rounds_.rend(); ++round) {
    oldest_time = std::min(oldest_time, round->oldest_time);
    newest_time = std::max(newest_time, round->newest_time);
    sample_count += round->result->get_sample_count();
    const bool fits =
        newest_time - oldest_time <= kEvidenceWindow && sample_count <= kMaxSampleCount;
    if (!fits && round != rounds_.rbegin()) {
      rounds_.erase(rounds_.begin(), round.base());
      return;
    }
  }
}

// At most about half of the copies in transit lack their inbound match. Returns the number of the
// newest rounds in which clearly more of the link's copies lack one.
size_t Tally::count_rounds_with_own_copies(const DirectedLink& link) const {
  size_t own_count = 0;
  size_t link_count = 0;
  size_t accepted_count = 0;
  for (size_t round_count = 1; round_count <= rounds_.size(); ++round_count) {
    const Round& round = rounds_[rounds_.size() - round_count];
    const LinkObservation* observation = round.result->find_link(link);
    if (observation == nullptr) continue;
    const auto is_copy = [&](uint32_t sample) { return round.has_several_paths[sample]; };
    link_count += std::ranges::count_if(observation->matched_samples, is_copy);
    for (auto own = round.outbound_samples.lower_bound({link});
         own != round.outbound_samples.end() && own->first.link == link; ++own) {
      own_count += std::ranges::count_if(own->second, is_copy);
    }
    if (own_count > kMinOwnCopyFraction * link_count + 2) accepted_count = round_count;
  }
  return accepted_count;
}

// A copy of a repeated packet may lie inside an outbound probe's searched buckets and just outside
// the inbound probe's. Its input then arrives at the member for other samples, or other copies on
// its link do.
void Tally::remove_transit_copies() {
  std::map<Asn, boost::unordered_flat_set<uint64_t>> arrived_hashes;
  const auto get_arrived_hashes = [&](Asn asn) -> const auto& {
    const auto [hashes, is_new] = arrived_hashes.try_emplace(asn);
    if (!is_new) return hashes->second;
    for (const Round& round : rounds_) {
      for (const LinkObservation* link : round.result->find_arrival_links(asn)) {
        if (!is_above_noise(link)) continue;
        for (const uint32_t sample : link->matched_samples) {
          hashes->second.insert(round.result->get_input_hashes()[sample]);
        }
      }
    }
    return hashes->second;
  };
  std::map<DirectedLink, size_t> accepted_counts;
  for (size_t newer_count = 0; Round & round : std::views::reverse(rounds_)) {
    for (const auto& [key, samples] : round.outbound_samples) {
      const auto [accepted_count, is_new] = accepted_counts.try_emplace(key.link);
      if (is_new) accepted_count->second = count_rounds_with_own_copies(key.link);
      const bool accepts_copies = newer_count < accepted_count->second;
      Attribution& attribution = round.attributions.at(key);
      attribution.samples = samples;
      std::erase_if(attribution.samples, [&, asn = key.link.asn](uint32_t sample) {
        return (round.has_several_paths[sample] && !accepts_copies) ||
               (std::ranges::binary_search(attribution.repeated_samples, sample) &&
                get_arrived_hashes(asn).contains(round.result->get_input_hashes()[sample]));
      });
    }
    ++newer_count;
  }
}

void Tally::find_repeated_inputs() {
  repeated_input_hashes_.clear();
  boost::unordered_flat_set<uint64_t> seen_hashes;
  for (const Round& round : rounds_) {
    for (const uint64_t hash : round.result->get_input_hashes()) {
      if (!seen_hashes.insert(hash).second) repeated_input_hashes_.insert(hash);
    }
  }
}

std::vector<ConfirmedEntry> Tally::get_confirmed_entries() const {
  std::map<EntryKey, size_t> sample_counts;
  for (const Round& round : rounds_) {
    for (const auto& [key, attribution] : round.attributions) {
      sample_counts[key] += attribution.samples.size();
    }
  }
  std::vector<ConfirmedEntry> entries;
  for (const auto& [key, sample_count] : sample_counts) {
    if (sample_count < test_.min_match_count) continue;
    if (auto entry = confirm_entry(key)) entries.push_back(std::move(*entry));
  }
  return entries;
}

std::optional<ConfirmedEntry> Tally::confirm_entry(const EntryKey& key) const {
  const bool is_outbound = key.link.direction == wire::DIRECTION_OUT;
  const Duration min_duration = is_outbound ? kMinOutboundDuration : 0s;
  ConfirmedEntry entry{.key = key};
  std::vector<uint64_t> input_hashes;
  double entry_weight = 0;
  double link_weight = 0;
  Duration duration{};
  for (const auto& round : std::views::reverse(rounds_)) {
    const RoundResult& result = *round.result;
    duration += result.get_sampled_duration();
    if (const LinkObservation* link = result.find_link(key.link)) {
      link_weight += sum_weights(result, link->matched_samples);
    }
    const auto attribution = round.attributions.find(key);
    if (attribution == round.attributions.end()) {
      // While the link was a boundary, its samples said nothing about the entry's part.
      link_weight -=
          sum_weights(result, round.get_attributed_samples({key.link, EntryKind::kBoundary}));
      continue;
    }
    if (input_hashes.empty()) entry.upstream_asn = attribution->second.upstream_asn;
    const WeightedSamples& samples = result.get_samples();
    entry.samples.widen_errors(samples);
    for (const uint32_t sample : attribution->second.samples) {
      entry.samples.add_sample(samples.samples[sample], samples.weights[sample]);
      input_hashes.push_back(result.get_input_hashes()[sample]);
      entry_weight += samples.weights[sample];
    }
    if (duration == Duration::zero()) continue;
    // The rounds from before the entry became active would dilute its rate.
    const Duration arrival_duration =
        std::max(duration + get_backlog_duration(entry.samples), min_duration);
    keep_higher_lower_bound(entry.delivered_rate, {entry_weight / to_seconds(arrival_duration),
                                                   static_cast<double>(input_hashes.size())});
  }
  const auto confirmation = confirm_link(key.link, input_hashes);
  if (!confirmation) return std::nullopt;
  entry.confirmation = *confirmation;
  entry.sample_fraction = entry_weight / total_weight_;
  if (duration > Duration::zero()) entry.victim_pps = total_weight_ / to_seconds(duration);
  entry.link_fraction = entry_weight / std::max(link_weight, entry_weight);
  if (is_outbound) entry.concurrent_rates = estimate_concurrent_rates(key);
  if (!entry.delivered_rate && !entry.concurrent_rates.empty()) {
    // The older rounds may hold transit that has been limited since.
    entry.link_fraction =
        std::max(entry.link_fraction, entry.concurrent_rates.back().link_fraction);
  }
  return entry;
}

double Tally::measure_sample_fraction(const std::set<EntryKey>& entries) const {
  double weight = 0;
  for (const Round& round : rounds_) {
    const std::vector<uint8_t> is_selected = select_samples(round, entries);
    weight = std::inner_product(is_selected.begin(), is_selected.end(),
                                round.result->get_samples().weights.begin(), weight);
  }
  return weight > 0 ? weight / total_weight_ : 0;
}

std::vector<ConfirmedLink> Tally::get_confirmed_path(const std::set<EntryKey>& entries) const {
  struct Candidate {
    const LinkObservation* observation = nullptr;
    std::vector<uint64_t> input_hashes;
  };
  std::map<DirectedLink, Candidate> candidates;
  for (const Round& round : rounds_) {
    const std::vector<uint8_t> is_selected = select_samples(round, entries);
    for (const auto& [asn, member] : round.result->get_members()) {
      for (const LinkObservation& link : member.links) {
        if (link.matched_samples.empty()) continue;
        Candidate& candidate = candidates[link.link];
        candidate.observation = &link;
        for (const uint32_t sample : link.matched_samples) {
          if (is_selected[sample] == 0) continue;
          candidate.input_hashes.push_back(round.result->get_input_hashes()[sample]);
        }
      }
    }
  }
  std::vector<ConfirmedLink> path;
  for (const auto& [link, candidate] : candidates) {
    if (const auto confirmation = confirm_link(link, candidate.input_hashes)) {
      path.push_back({candidate.observation, *confirmation});
    }
  }
  return path;
}

std::set<DirectedLink> Tally::find_first_entries(const EntryKey& key) const {
  std::map<DirectedLink, size_t> shared_counts;
  std::set<DirectedLink> entries;
  for (const Round& round : rounds_) {
    const LinkObservation* observation = round.result->find_link(key.link);
    if (observation == nullptr) continue;
    const std::span<const uint32_t> samples =
        key.kind <= EntryKind::kReentry
            ? round.get_attributed_samples({key.link, EntryKind::kReentry})
            : observation->matched_samples;
    if (samples.empty()) continue;
    for (const auto& [other, attribution] : round.attributions) {
      if (other.kind != EntryKind::kIngress || other.link == key.link) continue;
      size_t& shared_count = shared_counts[other.link];
      shared_count += std::ranges::count_if(attribution.samples, [&](uint32_t sample) {
        return std::ranges::binary_search(samples, sample);
      });
      if (shared_count >= kMinSharedSampleCount) entries.insert(other.link);
    }
  }
  return entries;
}

size_t Tally::count_observed_samples(const EntryKey& key,
                                     const std::set<DirectedLink>& links) const {
  size_t sample_count = 0;
  for (const Round& round : rounds_) {
    const RoundResult& result = *round.result;
    const auto has_answered = [&](const auto& link) {
      return result.get_members().contains(link.asn);
    };
    if (!std::ranges::all_of(links, has_answered)) continue;
    std::vector<bool> is_unknown(result.get_sample_count());
    for (const DirectedLink& link : links) {
      if (const LinkObservation* observation = result.find_link(link)) {
        for (const uint32_t sample : observation->unknown_samples) is_unknown[sample] = true;
      }
    }
    sample_count += std::ranges::count_if(round.get_attributed_samples(key),
                                          [&](uint32_t sample) { return !is_unknown[sample]; });
  }
  return sample_count;
}

std::vector<ConcurrentRate> Tally::estimate_concurrent_rates(const EntryKey& key) const {
  ConcurrentRateEstimator estimator;
  for (const Round& round : rounds_) {
    if (const LinkObservation* link = round.result->find_link(key.link)) {
      estimator.add_round(*round.result, *link, round.get_attributed_samples(key));
    }
  }
  return estimator.estimate_rates();
}

std::optional<RecentShare> Tally::measure_recent_share(const EntryKey& key) const {
  double entry_weight = 0;
  double link_weight = 0;
  double entry_sample_count = 0;
  size_t link_sample_count = 0;
  Duration duration{};
  for (const Round& round : std::views::reverse(rounds_)) {
    duration += round.result->get_sampled_duration();
    const LinkObservation* link = round.result->find_link(key.link);
    if (link == nullptr) continue;
    entry_weight += sum_weights(*round.result, round.get_attributed_samples(key));
    entry_sample_count += round.get_attributed_samples(key).size();
    link_weight += sum_weights(*round.result, link->matched_samples);
    link_sample_count += link->matched_samples.size();
    if (link_sample_count < kMinRecentSampleCount) continue;
    RecentShare share{round.oldest_time, entry_weight / link_weight};
    if (duration > Duration::zero())
      share.delivered_rate = {entry_weight / to_seconds(duration), entry_sample_count};
    return share;
  }
  return std::nullopt;
}

std::optional<Confirmation> Tally::confirm_link(const DirectedLink& link,
                                                const std::vector<uint64_t>& input_hashes) const {
  if (input_hashes.size() < test_.min_match_count) return std::nullopt;
  double own_expected_count = 0;
  double probe_expected_count = 0;
  for (const Round& round : rounds_) {
    if (const LinkObservation* observation = round.result->find_link(link)) {
      own_expected_count += observation->expected_false_matches;
      probe_expected_count =
          std::max(probe_expected_count, observation->window_expected_false_matches);
    }
  }
  const double expected_count = std::max(own_expected_count, probe_expected_count);
  const uint32_t match_count = count_matches(link, input_hashes);
  if (!test_.is_confirmed(match_count, expected_count)) return std::nullopt;
  return Confirmation{match_count, compute_false_match_bound(match_count, expected_count)};
}

uint32_t Tally::count_matches(const DirectedLink& link,
                              const std::vector<uint64_t>& input_hashes) const {
  uint32_t match_count = 0;
  std::map<uint64_t, uint32_t> uncounted_repeats;
  for (const uint64_t hash : input_hashes) {
    ++(repeated_input_hashes_.contains(hash) ? uncounted_repeats[hash] : match_count);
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

}  // namespace bifrost
