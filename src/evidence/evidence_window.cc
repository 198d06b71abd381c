#include "evidence/evidence_window.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

#include "common/protocol_limits.h"
#include "evidence/sample_graph.h"
#include "profile/labels.h"

namespace bifrost {
namespace {

constexpr size_t kMaxWindowSampleCount = 16384;
// Of one member's decoded answers. A full window whose samples all match 50 link directions fits.
constexpr size_t kMaxWindowBytesPerMember = 32 << 20;
constexpr double kMinOwnCopyFraction = 0.75;
constexpr Duration kMaxBurstDuration = 100ms;
constexpr size_t kMinBurstTransitCount = 3;  // Fewer may be false matches.
// Covers the oldest bucket of the first lookup, the path before it and a mirror's delay.
constexpr Duration kSecondLookupMargin = 2500ms;
// A probe reports no longer silence unless it has ended with a backlog.
constexpr Duration kMaxSilenceDuration = 6s;
// After the end of a stall, the rest of its backlog is recorded within this time.
constexpr Duration kMaxBacklogDelay = 1s;

// Returns the start of an interval of kMaxBurstDuration that holds most of `times`, if any.
std::optional<TimePoint> find_burst_start(std::vector<TimePoint> times) {
  std::ranges::sort(times);
  std::optional<TimePoint> start;
  ptrdiff_t max_count = std::ssize(times) / 2;
  for (auto first = times.begin(); first != times.end(); ++first) {
    const auto count = std::upper_bound(first, times.end(), *first + kMaxBurstDuration) - first;
    if (count <= max_count) continue;
    max_count = count;
    start = *first;
  }
  return start;
}

// Returns the observations of the links into `asn`. A peer's end counts only if `asn` has an
// unprobed link to it.
std::vector<const LinkObservation*> list_deciding_arrivals(const RoundResult& round, Asn asn) {
  const MemberObservation* member = round.find_member(asn);
  std::vector<const LinkObservation*> links = round.find_arrival_links(asn);
  std::erase_if(links, [&](const LinkObservation* link) {
    return link->link.asn != asn && !member->unprobed_peers.contains(link->link.asn);
  });
  return links;
}

using Interval = std::pair<TimePoint, TimePoint>;

bool contains_time(const Interval& interval, TimePoint time) {
  return interval.first <= time && time <= interval.second;
}

// A silence that lasts until the query may go on for as long as a stall can.
TimePoint get_backlog_end(const Interval& silence, const RoundResult& result) {
  const bool has_ended = silence.second < result.get_query_time();
  return (has_ended ? silence.second
                    : std::max(silence.second, silence.first + kMaxSilenceDuration)) +
         kMaxBacklogDelay;
}

// True if the backlog lookup of `round` has searched the whole backlog that `link` delivered for
// the time of `sample`, and has still found no arrival at the member of `key`.
bool is_absent_from_backlog(const EvidenceWindow::Round& round, const EntryKey& key,
                            const DirectedLink& link, uint32_t sample) {
  const auto attribution = round.backlog_attributions.find(key);
  if (attribution == round.backlog_attributions.end() ||
      !std::ranges::binary_search(attribution->second.samples, sample)) {
    return false;
  }
  const RoundResult& lookup = **round.backlog_result;
  const LinkObservation* observation = lookup.find_link(link);
  if (observation == nullptr) return false;
  const TimePoint time = lookup.get_samples().samples[sample].time;
  const TimePoint searched_end =
      std::min(lookup.get_query_time(), time + lookup.get_samples().error_after);
  auto silences = observation->silences | std::views::filter([&](const Interval& silence) {
                    return contains_time(silence, time);
                  });
  // The clock error that widens a silence differs between answers.
  return std::ranges::all_of(silences, [&](const Interval& silence) {
    return silence.second + kMaxBacklogDelay / 2 <= searched_end;
  });
}

}  // namespace

void EvidenceWindow::Round::update_attributions() {
  RoundPaths paths = attribute_samples(*result);
  attributions = std::move(paths.attributions);
  has_several_paths = std::move(paths.has_several_paths);
  has_looped = std::move(paths.has_looped);
  ixp_peers = std::move(paths.ixp_peers);
  outbound_samples.clear();
  for (const auto& [key, attribution] : attributions) {
    if (key.link.direction == wire::DIRECTION_OUT) outbound_samples[key] = attribution.samples;
  }
}

std::vector<Asn> EvidenceWindow::Round::list_peers(const DirectedLink& link) const {
  const auto peers = ixp_peers.find(link);
  if (peers == ixp_peers.end()) return {result->find_link(link)->peer_asn};
  const auto asns = peers->second | std::views::keys;
  return {asns.begin(), asns.end()};
}

void EvidenceWindow::add_round(std::shared_ptr<const RoundResult> round) {
  advance_time(round->get_query_time());
  if (round->get_samples().is_second_lookup) {
    add_second_lookup(round);
  } else if (const auto known = std::ranges::find(rounds_, round, &Round::result);
             known != rounds_.end()) {
    known->update_attributions();
  } else {
    const WeightedSamples& samples = round->get_samples();
    rounds_.push_back({std::move(round), {}, samples.get_oldest_time(), samples.get_newest_time()});
    rounds_.back().update_attributions();
    remove_old_rounds();
  }
  remove_transit_copies();
  std::set<EntryKey> outbound_keys;
  for (Round& each : rounds_) {
    each.backlog_end.reset();
    for (const EntryKey& key : each.outbound_samples | std::views::keys) {
      if (key.kind != EntryKind::kBoundary) outbound_keys.insert(key);
    }
  }
  for (const EntryKey& key : outbound_keys) {
    remove_transit_burst(key);
    remove_possible_arrivals(key);
  }
}

// A link into the member is not ruled out while its mirror may be stalled, which the latest answers
// know best, until the backlog has been searched. Nor is it if only a member further upstream
// denies its match.
void EvidenceWindow::remove_possible_arrivals(const EntryKey& key) {
  std::map<DirectedLink, std::pair<const LinkObservation*, const RoundResult*>> latest_links;
  std::vector<std::pair<Round*, TimePoint>> backlog_ends;
  size_t hidden_count = 0;
  for (Round& round : std::views::reverse(rounds_)) {
    if (round.result->find_member(key.link.asn) == nullptr) continue;
    for (const Asn asn : list_unprobed_region(*round.result, key.link.asn)) {
      for (const LinkObservation* link : list_deciding_arrivals(*round.result, asn))
        latest_links.try_emplace(link->link, link, round.result.get());
    }
    const auto attribution = round.attributions.find(key);
    if (attribution == round.attributions.end()) continue;
    std::vector<uint32_t>& samples = attribution->second.samples;
    for (const auto& [link, result] : latest_links | std::views::values) {
      for (const Interval& silence : link->silences) {
        const size_t count = std::erase_if(samples, [&, link = link](uint32_t sample) {
          return contains_time(silence, round.result->get_samples().samples[sample].time) &&
                 !is_absent_from_backlog(round, key, link->link, sample);
        });
        hidden_count += count;
        if (count > 0) backlog_ends.emplace_back(&round, get_backlog_end(silence, *result));
      }
    }
    for (const LinkObservation* link : list_deciding_arrivals(*round.result, key.link.asn)) {
      if (link->is_inbound()) continue;
      std::erase_if(samples, [&](uint32_t sample) {
        return std::ranges::binary_search(link->matched_samples, sample);
      });
    }
  }
  if (hidden_count < kMinGroupSampleCount) return;  // They confirm no link.
  for (const auto& [round, end] : backlog_ends)
    round->backlog_end = std::max(round->backlog_end.value_or(end), end);
}

// A mirror that has stalled delivers its backlog at once, and its older packets are then looked up
// at the wrong time. They lack their inbound match, while the newer ones show as transit.
// Those of a true pulse also lack it in the second lookup.
void EvidenceWindow::remove_transit_burst(const EntryKey& key) {
  const auto has_probe_samples = [&](const Round& round) {
    return round.attributions.contains(key) && round.result->get_samples().duration > 0s;
  };
  const auto get_time = [](const Round& round, uint32_t sample) {
    return round.result->get_samples().samples[sample].time;
  };
  auto rounds = rounds_ | std::views::filter(has_probe_samples);
  std::vector<TimePoint> times;
  for (const Round& round : rounds) {
    for (const uint32_t sample : round.attributions.at(key).samples)
      times.push_back(get_time(round, sample));
  }
  if (times.size() < kMinGroupSampleCount) return;  // They confirm no link.
  const std::optional<TimePoint> start = find_burst_start(std::move(times));
  if (!start) return;
  const auto is_in_burst = [&](const Round& round, uint32_t sample) {
    const TimePoint time = get_time(round, sample);
    return *start <= time && time <= *start + kMaxBurstDuration;
  };
  size_t transit_count = 0;
  for (const Round& round : rounds) {
    for (const uint32_t sample : round.result->find_link(key.link)->matched_samples) {
      if (is_in_burst(round, sample) &&
          !std::ranges::binary_search(round.attributions.at(key).samples, sample))
        ++transit_count;
    }
  }
  if (transit_count < kMinBurstTransitCount) return;
  for (Round& round : rounds) {
    std::span<const uint32_t> verified_samples;
    if (round.second_attributions && round.second_attributions->contains(key))
      verified_samples = round.second_attributions->at(key).samples;
    const size_t removed_count =
        std::erase_if(round.attributions.at(key).samples, [&](uint32_t sample) {
          return is_in_burst(round, sample) &&
                 !std::ranges::binary_search(verified_samples, sample);
        });
    round.awaits_second_lookup |= removed_count > 0 && !round.second_attributions;
    // The origin's link may be the stalled one, which matches a backlog of any age.
    round.second_lookup_margin = std::max(
        round.second_lookup_margin,
        key.link.asn == round.result->get_origin() ? kRetentionWindow : kSecondLookupMargin);
  }
}

bool EvidenceWindow::awaits_backlog_lookup(const Round& round) const {
  return round.backlog_end && *round.backlog_end <= now_ && !round.backlog_result;
}

bool EvidenceWindow::awaits_second_lookup() const {
  return std::ranges::any_of(rounds_, [&](const Round& round) {
    return round.awaits_second_lookup || awaits_backlog_lookup(round);
  });
}

WeightedSamples EvidenceWindow::start_second_lookup() {
  for (Round& round : rounds_) {
    if (!awaits_backlog_lookup(round)) continue;
    round.backlog_result.emplace();
    WeightedSamples samples = round.result->get_samples();
    samples.error_after += *round.backlog_end - round.oldest_time;
    samples.is_second_lookup = true;
    return samples;
  }
  Round& round = *std::ranges::find_if(rounds_, &Round::awaits_second_lookup);
  round.awaits_second_lookup = false;
  round.second_attributions.emplace();
  WeightedSamples samples = round.result->get_samples();
  samples.error_before += round.second_lookup_margin;
  samples.is_second_lookup = true;
  return samples;
}

void EvidenceWindow::add_second_lookup(const std::shared_ptr<const RoundResult>& lookup) {
  for (Round& round : rounds_) {
    if (round.result->get_input_hashes() != lookup->get_input_hashes()) continue;
    if (lookup->get_samples().error_after > round.result->get_samples().error_after) {
      round.backlog_result = lookup;
      round.backlog_attributions = attribute_samples(*lookup).attributions;
    } else if (round.second_attributions) {
      round.second_attributions = attribute_samples(*lookup).attributions;
    }
  }
}

void EvidenceWindow::remove_round(const std::shared_ptr<const RoundResult>& round) {
  std::erase_if(rounds_, [&](const Round& each) { return each.result == round; });
}

bool EvidenceWindow::remove_rounds_before(TimePoint time) {
  return std::erase_if(rounds_, [&](const Round& round) { return round.newest_time < time; }) > 0;
}

void EvidenceWindow::remove_old_rounds() {
  // A backlog is older than its timestamps, and its weights would outweigh all later samples.
  const TimePoint window_start = rounds_.back().newest_time - kEvidenceWindow;
  const auto is_old_backlog = [&](const Round& round) {
    return round.result->get_samples().duration > Duration::zero() &&
           round.newest_time - round.result->get_samples().get_backlog_duration() < window_start;
  };
  rounds_.erase(std::remove_if(rounds_.begin(), rounds_.end() - 1, is_old_backlog),
                rounds_.end() - 1);

  TimePoint oldest_time = TimePoint::max();
  TimePoint newest_time = TimePoint::min();
  size_t sample_count = 0;
  std::map<Asn, size_t> byte_counts;
  size_t max_byte_count = 0;
  for (auto round = rounds_.rbegin(); round != rounds_.rend(); ++round) {
    oldest_time = std::min(oldest_time, round->oldest_time);
    newest_time = std::max(newest_time, round->newest_time);
    sample_count += round->result->get_sample_count();
    for (const auto& [asn, member] : round->result->get_members()) {
      if (member.links.empty()) continue;
      max_byte_count = std::max(max_byte_count, byte_counts[asn] += member.estimate_memory_size());
    }
    const bool fits = newest_time - oldest_time <= kEvidenceWindow &&
                      sample_count <= kMaxWindowSampleCount &&
                      max_byte_count <= kMaxWindowBytesPerMember;
    if (!fits && round != rounds_.rbegin()) {
      rounds_.erase(rounds_.begin(), round.base());
      return;
    }
  }
}

// At most about half of the copies in transit lack their inbound match. Returns the number of the
// newest rounds in which clearly more of the link's copies lack one.
size_t EvidenceWindow::count_rounds_with_own_copies(const DirectedLink& link) const {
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

// Returns the inputs that have matched so many buckets of the outbound link of `key` that they
// cannot all have lain just outside the searched buckets of an inbound probe.
std::set<uint64_t> EvidenceWindow::list_frequent_inputs(const EntryKey& key) const {
  std::map<uint64_t, std::set<uint64_t>> bucket_ids;
  for (const Round& round : rounds_) {
    const auto samples = round.outbound_samples.find(key);
    if (samples == round.outbound_samples.end()) continue;
    boost::unordered_flat_set<uint64_t> hashes;
    for (const uint32_t sample : samples->second) {
      if (round.result->is_repeated(sample))
        hashes.insert(round.result->get_input_hashes()[sample]);
    }
    for (const MatchedTrial& trial : round.result->find_link(key.link)->matched_trials) {
      if (hashes.contains(trial.input_hash)) bucket_ids[trial.input_hash].insert(trial.bucket_id);
    }
  }
  std::set<uint64_t> hashes;
  for (const auto& [hash, ids] : bucket_ids) {
    if (ids.size() >= kMinGroupSampleCount) hashes.insert(hash);
  }
  return hashes;
}

// A copy of a repeated packet may lie inside an outbound probe's searched buckets and just outside
// the inbound probe's. Its input then arrives at the member for other samples, or other copies on
// its link do.
void EvidenceWindow::remove_transit_copies() {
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
  std::map<EntryKey, std::set<uint64_t>> frequent_inputs;
  for (size_t newer_count = 0; Round & round : std::views::reverse(rounds_)) {
    for (const auto& [key, samples] : round.outbound_samples) {
      const auto [accepted_count, is_new] = accepted_counts.try_emplace(key.link);
      if (is_new) accepted_count->second = count_rounds_with_own_copies(key.link);
      const bool accepts_copies = newer_count < accepted_count->second;
      Attribution& attribution = round.attributions.at(key);
      if (!frequent_inputs.contains(key)) frequent_inputs[key] = list_frequent_inputs(key);
      const std::set<uint64_t>& frequent_hashes = frequent_inputs.at(key);
      attribution.samples = samples;
      attribution.own_copy_count = 0;
      std::erase_if(attribution.samples, [&, asn = key.link.asn](uint32_t sample) {
        if (round.has_looped[sample]) return false;  // Its passes are no copies.
        const uint64_t hash = round.result->get_input_hashes()[sample];
        if (frequent_hashes.contains(hash) && !get_arrived_hashes(asn).contains(hash)) {
          ++attribution.own_copy_count;
          return false;
        }
        return (round.has_several_paths[sample] && !accepts_copies) ||
               (std::ranges::binary_search(attribution.repeated_samples, sample) &&
                get_arrived_hashes(asn).contains(hash));
      });
    }
    ++newer_count;
  }
}

}  // namespace bifrost
