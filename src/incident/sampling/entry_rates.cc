#include "incident/sampling/entry_rates.h"

#include <cmath>
#include <numeric>
#include <ranges>

#include "common/protocol_limits.h"
#include "evidence/link_map.h"
#include "evidence/routing_loops.h"

namespace bifrost {

namespace {

constexpr double kMinTallySeconds = 0.1;

bool is_first_entry(const EntryKey& key) {
  return key.kind == EntryKind::kIngress || key.kind == EntryKind::kBoundary;
}

// The victim's probes sample a packet once for each edge link on which it leaves their member.
std::vector<double> get_packet_weights(const RoundResult& round) {
  std::vector<int> exit_counts(round.get_sample_count());
  if (const MemberObservation* origin = round.find_member(round.get_origin())) {
    for (const LinkObservation& link : origin->links) {
      if (!link.is_edge() || link.is_inbound()) continue;
      for (const uint32_t sample : link.matched_samples) ++exit_counts[sample];
    }
  }
  std::vector<double> weights;
  weights.reserve(exit_counts.size());
  for (size_t sample = 0; sample < exit_counts.size(); ++sample) {
    weights.push_back(round.get_samples().details[sample].uniform_weight /
                      std::max(1, exit_counts[sample]));
  }
  return weights;
}

// They also sample each pass of a routing loop. Scales the `weights` of such samples down to the
// packets that their entry's probe has counted.
void discount_loop_passes(const EvidenceWindow::Round& round, std::span<double> weights) {
  const double duration_s = to_seconds(round.result->get_samples().duration);
  for (const auto& [key, attribution] : round.attributions) {
    const LinkObservation* link = round.result->find_link(key.link);
    if (!is_first_entry(key) || link->rates.empty() || duration_s == 0) continue;
    const double pps = std::max(link->get_offered_pps(), link->rates.front().peak_pps());
    double remaining_count = pps * duration_s;
    double pass_count = 0;
    for (const uint32_t sample : attribution.samples) {
      if (round.has_looped[sample]) {
        pass_count += weights[sample];
      } else {
        remaining_count -= weights[sample];
      }
    }
    if (pass_count == 0) continue;
    const double factor = std::clamp(remaining_count / pass_count, 1 / kMaxLoopPassCount, 1.0);
    for (const uint32_t sample : attribution.samples) {
      if (round.has_looped[sample]) weights[sample] *= factor;
    }
  }
}

// Identical packets match at every link that carries one, so those links divide a sample's weight
// in proportion to their counts.
std::map<EntryKey, double> count_delivered_packets(const EvidenceWindow::Round& round,
                                                   std::span<const double> weights) {
  const auto get_pps = [&](const EntryKey& key) {
    return std::max(1.0, round.result->find_link(key.link)->get_offered_pps());
  };
  std::vector<double> entry_pps_sums(round.result->get_sample_count());
  for (const auto& [key, attribution] : round.attributions) {
    if (!is_first_entry(key)) continue;
    const double pps = get_pps(key);
    for (const uint32_t sample : attribution.samples) entry_pps_sums[sample] += pps;
  }
  std::map<EntryKey, double> counts;
  for (const auto& [key, attribution] : round.attributions) {
    if (key.kind == EntryKind::kAdjacent) continue;
    const double pps = get_pps(key);
    double& count = counts[key];
    for (const uint32_t sample : attribution.samples) {
      count +=
          weights[sample] * (key.kind == EntryKind::kReentry ? 1 : pps / entry_pps_sums[sample]);
    }
    count *= attribution.weight_factor;
  }
  return counts;
}

bool is_only_unobserved_arrival(const MemberObservation& member, const LinkObservation& link) {
  return !member.has_unprobed_edge_links && member.unprobed_peers.empty() &&
         std::ranges::none_of(member.links, [&](const LinkObservation& other) {
           return &other != &link && other.is_inbound() && !other.unknown_samples.empty();
         });
}

// The samples in the gap of an entry's probe end at a boundary of its member. Removes the entry's
// part from their `weights`, and returns it by link. If they may have entered on another link, that
// part is what the entry counts beyond its matches.
std::map<DirectedLink, double> take_gap_weights(const EvidenceWindow::Round& round,
                                                std::span<double> weights) {
  std::vector<std::optional<Asn>> upstream_asns(weights.size());
  std::vector<const LinkObservation*> gap_links;
  for (const auto& [key, attribution] : round.attributions) {
    const LinkObservation* link = round.result->find_link(key.link);
    if (key.kind == EntryKind::kBoundary) {
      for (const uint32_t sample : attribution.samples)
        upstream_asns[sample] = attribution.upstream_asn;
    } else if (key.kind == EntryKind::kIngress && link->has_gap && !link->has_transit() &&
               !link->has_missing_probe() && attribution.samples.size() >= kMinGroupSampleCount) {
      gap_links.push_back(link);
    }
  }
  std::map<DirectedLink, double> link_weights;
  for (const LinkObservation* link : gap_links) {
    auto gap_samples = link->unknown_samples | std::views::filter([&](uint32_t sample) {
                         return upstream_asns[sample] == link->link.asn;
                       });
    double gap_weight = 0;
    for (const uint32_t sample : gap_samples) gap_weight += weights[sample];
    double weight = gap_weight;
    if (!is_only_unobserved_arrival(*round.result->find_member(link->link.asn), *link)) {
      weight = link->get_offered_pps() * to_seconds(round.result->get_samples().duration);
      for (const uint32_t sample : link->matched_samples) weight -= weights[sample];
      weight = std::min(weight, gap_weight);
    }
    if (weight <= 0) continue;
    for (const uint32_t sample : gap_samples) weights[sample] *= 1 - weight / gap_weight;
    link_weights[link->link] = weight;
  }
  return link_weights;
}

// Returns the weight of the samples whose first entry is unknown, which have a share too.
double count_untraced_packets(const EvidenceWindow::Round& round, std::span<const double> weights) {
  std::vector<bool> is_traced(round.result->get_sample_count());
  double count = 0;
  for (const auto& [key, attribution] : round.attributions) {
    if (key.kind == EntryKind::kAdjacent) continue;
    for (const uint32_t sample : attribution.samples) {
      is_traced[sample] = true;
      count -= (attribution.weight_factor - 1) * weights[sample];
    }
  }
  for (size_t sample = 0; sample < is_traced.size(); ++sample) {
    if (!is_traced[sample]) count += weights[sample];
  }
  return std::max(0.0, count);
}

// Returns the sum of the counts of the first entries whose packets reenter on `link`, or of their
// exits if that is less. A first entry may also carry a flood that takes another path.
double sum_upstream_pps(const EvidenceWindow::Round& round, const DirectedLink& link) {
  const auto reentry = round.attributions.find({link, EntryKind::kReentry});
  if (reentry == round.attributions.end()) return 0;
  const auto reenters = [&](uint32_t sample) {
    return std::ranges::binary_search(reentry->second.samples, sample);
  };
  double pps = 0;
  for (const auto& [key, attribution] : round.attributions) {
    if (is_first_entry(key) && std::ranges::any_of(attribution.samples, reenters))
      pps += round.result->find_link(key.link)->get_offered_pps();
  }
  double exit_pps = 0;
  std::set<uint32_t> exited_samples;
  for (const auto& [asn, member] : round.result->get_members()) {
    if (asn == round.result->get_origin()) continue;
    for (const LinkObservation& exit : member.links) {
      if (!exit.is_edge() || exit.is_inbound() || exit.get_offered_pps() == 0) continue;
      auto samples = exit.matched_samples | std::views::filter(reenters);
      if (samples.empty()) continue;
      exit_pps += exit.get_offered_pps();
      exited_samples.insert(samples.begin(), samples.end());
    }
  }
  return exited_samples.size() == reentry->second.samples.size() ? std::min(pps, exit_pps) : pps;
}

// Returns the counts of the inbound edge links that too few samples of `round` have matched.
std::map<DirectedLink, double> get_unsampled_rates(const RoundResult& round) {
  std::map<DirectedLink, double> rates;
  for (const MemberObservation& member : round.get_members() | std::views::values) {
    for (const LinkObservation& link : member.links) {
      if (!link.has_transit() && link.kind != wire::LINK_KIND_SCRUBBER &&
          link.matched_samples.size() < kMinGroupSampleCount)
        rates[link.link] = link.get_offered_pps();
    }
  }
  return rates;
}

// A count covers the last second, and a flood may have begun within it. Returns the rate of `link`
// at the end of `round`, so that all links of a round are measured at the same time.
double estimate_latest_pps(const RoundResult& round, const LinkObservation& link,
                           std::span<const double> weights, double counted_pps) {
  if (link.rates.empty() || link.rates.front().is_exact()) return counted_pps;
  const WeightedSamples& samples = round.get_samples();
  if (samples.duration <= 1s) return std::max(counted_pps, link.rates.front().watched_pps());
  const TimePoint start = samples.get_newest_time() - 1s;
  double sampled_count = 0;
  for (const uint32_t sample : link.matched_samples) {
    if (samples.samples[sample].time > start) sampled_count += weights[sample];
  }
  // The samples are more precise than an estimated count, unless a limit has dropped their packets.
  return 2 * sampled_count > counted_pps ? sampled_count : counted_pps;
}

}  // namespace

bool lacks_counted_packets(const RoundResult& round) {
  constexpr double kMinMissingFraction = 0.05;
  constexpr double kMaxSteadyRise = 1.25;
  const WeightedSamples& samples = round.get_samples();
  if (samples.is_partial || samples.samples.empty()) return samples.is_partial;
  const double duration_s = to_seconds(samples.duration);
  const TimePoint start = samples.get_newest_time() - 1s;
  double total_weight = 0;
  double latest_weight = 0;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    total_weight += samples.details[index].uniform_weight;
    if (samples.samples[index].time > start) latest_weight += samples.details[index].uniform_weight;
  }
  // The counts of a rising flood exceed its samples on every link, each at a different instant.
  const bool is_steady =
      duration_s >= 2 && latest_weight <= kMaxSteadyRise * total_weight / duration_s;
  // With fewer packets, a link can lack half of its samples by chance.
  const double min_count =
      total_weight * std::max(kMinMissingFraction, 3.0 * kMinGroupSampleCount /
                                                       static_cast<double>(samples.samples.size()));
  const auto lacks_packets = [&](const LinkObservation& link) {
    if (link.has_transit() || link.kind == wire::LINK_KIND_SCRUBBER) return false;
    double weight = 0;
    for (const uint32_t sample : link.matched_samples)
      weight += samples.details[sample].uniform_weight;
    return (is_steady || weight == 0) &&
           link.get_offered_pps() * duration_s > std::max(2 * weight, min_count);
  };
  return std::ranges::any_of(round.get_members() | std::views::values, [&](const auto& member) {
    return std::ranges::any_of(member.links, lacks_packets);
  });
}

void EntryRates::Tally::scale_weight(double factor) {
  duration_s *= factor;
  packet_count *= factor;
  for (LinkTally& tally : links | std::views::values) {
    tally = {factor * tally.packet_count, factor * tally.first_entry_count, factor * tally.extra_s};
  }
  for (double& seconds : silent_s | std::views::values) seconds *= factor;
}

void EntryRates::Tally::add_later_tally(const Tally& later) {
  scale_weight(std::exp(-later.duration_s / to_seconds(kRetentionWindow)));
  duration_s += later.duration_s;
  packet_count += later.packet_count;
  for (const auto& [link, tally] : later.links) {
    if (!has_capacity_for(links, link)) continue;
    LinkTally& sum = links[link];
    sum.packet_count += tally.packet_count;
    sum.first_entry_count += tally.first_entry_count;
    sum.extra_s += tally.extra_s;
  }
  for (const auto& [asn, seconds] : later.silent_s) silent_s[asn] += seconds;
}

void EntryRates::Tally::exclude_unreached(std::span<const UnreachedMember> unreached) {
  for (const UnreachedMember& member : unreached) {
    if (!member.is_partial()) silent_s[member.asn] = duration_s;
    for (const LinkGap& gap : member.gaps) {
      LinkTally& counts = links[{member.asn, gap.link, gap.direction}];
      if (counts.packet_count == 0) counts.extra_s = -duration_s;
    }
  }
}

void EntryRates::add_round(const EvidenceWindow& window, const RoundOutcome& outcome,
                           std::map<DirectedLink, double> counted_pps) {
  const auto round =
      std::ranges::find(window.get_rounds(), outcome.result, &EvidenceWindow::Round::result);
  if (round == window.get_rounds().end()) return;
  const WeightedSamples& samples = outcome.result->get_samples();
  if (lacks_counted_packets(*outcome.result))
    counted_pps.merge(get_unsampled_rates(*outcome.result));
  std::vector<double> weights = get_packet_weights(*outcome.result);
  discount_loop_passes(*round, weights);
  const auto sum_weights = [&](const std::vector<uint32_t>& indexes) {
    double weight = 0;
    for (const uint32_t index : indexes) weight += weights[index];
    return weight;
  };
  const bool has_rates = samples.duration > Duration::zero();
  Tally tally{to_seconds(has_rates ? samples.duration : round->newest_time - round->oldest_time)};
  const double delivered_count = std::reduce(weights.begin(), weights.end());
  for (const auto& [link, weight] : take_gap_weights(*round, weights))
    tally.links[link] = {weight, weight};
  for (const auto& [key, packet_count] : count_delivered_packets(*round, weights)) {
    tally.links[key.link].packet_count += packet_count;
    if (key.kind != EntryKind::kReentry) tally.links[key.link].first_entry_count += packet_count;
  }
  for (const auto& [link, pps] : counted_pps) {
    if (outcome.result->find_member(link.asn) == nullptr) continue;
    const LinkObservation* observation = outcome.result->find_link(link);
    // A mean that was inherited in a flood's first seconds would outweigh 10 s of the full flood.
    if (const auto inherited = past_.links.find(link);
        past_.duration_s == 0 && inherited != past_.links.end() && observation != nullptr &&
        !observation->has_transit() &&
        2 * inherited->second.packet_count < pps * inherited->second.extra_s) {
      past_.links.erase(inherited);
    }
    LinkTally& counts = tally.links[link];
    double count =
        tally.duration_s * (observation == nullptr
                                ? pps
                                : estimate_latest_pps(*outcome.result, *observation, weights, pps));
    if (observation != nullptr && observation->has_transit()) {
      const double matched_count = sum_weights(observation->matched_samples);
      const double transit_count = matched_count - counts.packet_count;
      if (transit_count > 0) count -= transit_count * (has_rates ? 1 : count / matched_count);
      if (counts.packet_count == 0 && transit_count > 0) continue;
    }
    // The counts of a flood's first second lag behind its samples.
    if (count <= counts.packet_count) continue;
    const double reentry_fraction =
        counts.packet_count > 0 ? 1 - counts.first_entry_count / counts.packet_count : 0;
    counts = {count, count - std::min(count * reentry_fraction,
                                      sum_upstream_pps(*round, link) * tally.duration_s)};
  }
  for (const LinkTally& counts : tally.links | std::views::values)
    tally.packet_count += counts.first_entry_count;
  tally.packet_count = counted_pps.empty()
                           ? delivered_count
                           : tally.packet_count + count_untraced_packets(*round, weights);
  tally.exclude_unreached(outcome.unreached);
  std::erase_if(rounds_, [&](const auto& element) {
    if (element.first.expired()) past_.add_later_tally(element.second);
    return element.first.expired() || element.first.lock() == outcome.result;
  });
  rounds_.emplace_back(outcome.result, std::move(tally));
}

void EntryRates::add_stream(const SampleStream& stream, const CountFinder& find_count,
                            double flood_pps, std::span<const UnreachedMember> unreached) {
  double counted_pps = 0;
  double counted_fraction = 0;
  for (const ConfirmedEntry& entry : stream.found.entries) {
    const auto count = find_count(entry.key.link);
    if (!count || count->peak_pps == 0 ||
        count->counted_duration < count->time - entry.oldest_time ||
        entry.key.link.direction != wire::DIRECTION_IN || entry.key.kind != EntryKind::kIngress) {
      continue;
    }
    counted_pps += count->peak_pps;
    counted_fraction += entry.sample_fraction;
  }
  const double total_pps =
      counted_fraction > 0 ? counted_pps / counted_fraction : std::max(flood_pps, 1.0);
  std::map<DirectedLink, EntryRate> rates;
  Duration duration{};
  double sampled_pps = 0;
  for (const ConfirmedEntry& entry : stream.found.entries) {
    if (entry.key.kind == EntryKind::kAdjacent) continue;
    const double pps =
        entry.delivered_pps > 0 ? entry.delivered_pps : entry.sample_fraction * total_pps;
    rates[entry.key.link].pps += pps;
    rates[entry.key.link].first_entry_pps += pps * (1 - entry.reentry_fraction);
    if (entry.sample_fraction > 0) sampled_pps = pps / entry.sample_fraction;
    duration = std::max(duration, entry.newest_time - entry.oldest_time);
  }
  Tally tally = build_tally(rates, duration);
  if (!unreached.empty()) {
    tally.packet_count = std::max(tally.packet_count, sampled_pps * tally.duration_s);
    tally.exclude_unreached(unreached);
    // These members have answered an earlier round of the stream.
    for (const DirectedLink& link : rates | std::views::keys) tally.silent_s.erase(link.asn);
  }
  past_.add_later_tally(tally);
}

EntryRates::Tally EntryRates::build_tally(const std::map<DirectedLink, EntryRate>& rates,
                                          Duration duration) {
  Tally tally{std::max(to_seconds(duration), kMinTallySeconds)};
  for (const auto& [link, rate] : rates) {
    tally.links[link] = {rate.pps * tally.duration_s, rate.first_entry_pps * tally.duration_s};
    tally.packet_count += rate.first_entry_pps * tally.duration_s;
  }
  return tally;
}

void EntryRates::inherit_rates(const std::map<DirectedLink, EntryRate>& rates, double total_pps) {
  inherited_total_pps_ = total_pps;
  const double duration_s = to_seconds(kEvidenceWindow);
  for (const auto& [link, rate] : rates)
    past_.links[link] = {rate.pps * duration_s, rate.first_entry_pps * duration_s, duration_s};
}

void EntryRates::add_hidden_entry(const DirectedLink& link, const EntryRate& rate) {
  const double duration_s = sum_tallies().duration_s;
  if (duration_s == 0) return past_.add_later_tally(build_tally({{link, rate}}, {}));
  // The rate also applies to the time in which the link's member or probe was silent.
  const double unobserved_s = duration_s - sum_link_tallies(link).second;
  LinkTally& tally = past_.links[link];
  past_.packet_count += rate.first_entry_pps * duration_s - tally.first_entry_count;
  tally = {rate.pps * duration_s, rate.first_entry_pps * duration_s, tally.extra_s + unobserved_s};
}

double EntryRates::convert_count(double counted_pps, const CountFinder& find_count) const {
  std::set<DirectedLink> links;
  std::ranges::copy(past_.links | std::views::keys, std::inserter(links, links.end()));
  for (const Tally& tally : rounds_ | std::views::values)
    std::ranges::copy(tally.links | std::views::keys, std::inserter(links, links.end()));
  double mean_pps = 0;
  double current_pps = 0;
  for (const DirectedLink& link : links) {
    const double pps = get_rate(link).pps;
    const std::optional<LinkCount> count = find_count(link);
    if (pps == 0 || !count || link.direction != wire::DIRECTION_IN) continue;
    mean_pps += pps;
    current_pps += count->offered_pps;
  }
  return mean_pps < current_pps ? counted_pps * mean_pps / current_pps : counted_pps;
}

void EntryRates::raise_packet_count(const DirectedLink& link, double packet_count,
                                    double first_entry_fraction, double max_pps) {
  const double duration_s = sum_tallies().duration_s;
  const double missing_count =
      std::min(packet_count, max_pps * duration_s) - get_rate(link).pps * duration_s;
  if (missing_count <= 0) return;
  LinkTally& tally = past_.links[link];
  tally.packet_count += missing_count;
  tally.first_entry_count += first_entry_fraction * missing_count;
  past_.packet_count += first_entry_fraction * missing_count;
}

void EntryRates::discount_rounds() {
  for (const Tally& tally : rounds_ | std::views::values) past_.add_later_tally(tally);
  rounds_.clear();
  past_.scale_weight(kMinTallySeconds / std::max(kMinTallySeconds, past_.duration_s));
}

std::pair<EntryRates::LinkTally, double> EntryRates::sum_link_tallies(
    const DirectedLink& link) const {
  LinkTally sum;
  double observed_s = 0;
  const auto add_tally = [&](const Tally& tally) {
    observed_s += tally.duration_s;
    if (const auto silent = tally.silent_s.find(link.asn); silent != tally.silent_s.end())
      observed_s -= silent->second;
    const auto counts = tally.links.find(link);
    if (counts == tally.links.end()) return;
    sum.packet_count += counts->second.packet_count;
    sum.first_entry_count += counts->second.first_entry_count;
    observed_s += counts->second.extra_s;
  };
  add_tally(past_);
  std::ranges::for_each(rounds_ | std::views::values, add_tally);
  return {sum, observed_s};
}

EntryRate EntryRates::get_rate(const DirectedLink& link) const {
  const auto [sum, observed_s] = sum_link_tallies(link);
  if (observed_s <= 0) return {};
  return {sum.packet_count / observed_s, sum.first_entry_count / observed_s};
}

EntryRates::Tally EntryRates::sum_tallies() const {
  Tally sum{past_.duration_s, past_.packet_count};
  for (const Tally& tally : rounds_ | std::views::values) {
    sum.duration_s += tally.duration_s;
    sum.packet_count += tally.packet_count;
  }
  return sum;
}

double EntryRates::get_total_pps() const {
  const Tally sum = sum_tallies();
  return sum.duration_s > 0 ? sum.packet_count / sum.duration_s : inherited_total_pps_;
}

}  // namespace bifrost
