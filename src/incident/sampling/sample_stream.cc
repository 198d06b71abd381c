#include "incident/sampling/sample_stream.h"

#include <ranges>

#include "common/protocol_limits.h"
#include "evidence/limit_decision.h"

namespace bifrost {
namespace {

// A link's SYNs must lack outcomes for this long before its answers count as hidden.
constexpr Duration kMinHiddenAnswerDuration = 2s;
// The evidence window adds 10 s to this time after a link's last handshakes.
constexpr Duration kAnswerMemory = 5s;
// A flood that resembles an outage must still be limited within 30 s.
constexpr Duration kMaxOutageDuration = 20s;
// Two estimates of a steady rate differ by less than this factor.
constexpr double kMaxSteadyRateRatio = 1.25;
// A crowd has up to 8 times the earlier peak, which is half of a ceiling.
constexpr double kMaxCrowdCeilingFactor = 4;

// Returns the traffic of `entry` whose handshakes also describe the packets of `signature`.
const LinkTraffic* find_client_traffic(const ConfirmedEntry& entry,
                                       std::span<const TrafficGroup> groups,
                                       const TrafficGroup& signature) {
  const LinkTraffic* clients = nullptr;
  size_t match_count = 0;
  for (size_t index = 0; index < entry.traffic.size(); ++index) {
    if (groups[index].plain_filter != signature.plain_filter) continue;
    const LinkTraffic& traffic = entry.traffic[index];
    if (!completes_handshakes(traffic)) continue;
    clients = &traffic;
    match_count += std::ranges::count_if(
        entry.groups[index].samples.samples,
        [&](const Sample& sample) { return signature.filter.matches(sample.input); });
  }
  // A doubtful signature rests on the link's rate, which the victim's handshakes overrule.
  return signature.needs_link_evidence || match_count >= kMinGroupSampleCount ? clients : nullptr;
}

// completes_handshakes() for all groups of the link together.
bool completes_all_handshakes(const ConfirmedEntry& entry) {
  LinkTraffic sum;
  for (const LinkTraffic& traffic : entry.traffic) {
    sum.complete_count += traffic.complete_count;
    sum.incomplete_count += traffic.incomplete_count;
  }
  return completes_handshakes(sum);
}

// ACKs and resets rise with the clients.
bool follows_clients(const TrafficGroup& group) {
  return group.filter.vector == wire::VECTOR_TCP_ACK || group.filter.vector == wire::VECTOR_TCP_RST;
}

bool has_signature(std::span<const TrafficGroup> groups) {
  return std::ranges::any_of(groups, &TrafficGroup::is_signature);
}

// Until a new signature has been counted, a plain rule's drops of it seem to be the rest's.
void defer_rate_tests(std::span<const TrafficGroup> previous_groups,
                      std::span<TrafficGroup> groups) {
  for (const TrafficGroup& signature : groups) {
    if (!signature.is_signature ||
        std::ranges::count(previous_groups, signature.filter, &TrafficGroup::filter) > 0)
      continue;
    const auto previous =
        std::ranges::find(previous_groups, signature.plain_filter, &TrafficGroup::filter);
    const auto rest = std::ranges::find(groups, signature.plain_filter, &TrafficGroup::filter);
    // enable_rate_tests() has cleared `is_outside_flood` of a possible crowd, and does so again.
    if (previous != previous_groups.end() && rest != groups.end() && !rest->is_signature)
      rest->is_outside_flood |= previous->is_outside_flood || previous->may_be_crowd;
  }
}

// Returns the highest rate that the group of `group_index` keeps in three consecutive intervals.
// The burst of a stalled router or mirror fills at most two.
double measure_sustained_pps(std::span<const WeightedSamples* const> batches,
                             std::span<const TrafficGroup> groups, size_t group_index) {
  constexpr Duration kInterval = 500ms;
  std::map<int64_t, LinkTraffic> intervals;
  for (const WeightedSamples* batch : batches) {
    if (batch->look == Look::kSecond) continue;  // The first one represents the same packets.
    for (size_t index = 0; index < batch->samples.size(); ++index) {
      const double weight = batch->details[index].uniform_weight;
      if (weight == 0 || find_group(groups, batch->get_packet(index)) != group_index) continue;
      intervals[batch->samples[index].time.time_since_epoch() / kInterval].add_sample(
          Handshake::kUnknown, weight / to_seconds(kInterval), 0);
    }
  }
  const auto get_pps = [&](int64_t number) {
    const auto interval = intervals.find(number);
    if (interval == intervals.end()) return 0.0;
    return interval->second.delivered_pps * (1 - 1 / std::sqrt(interval->second.sample_count));
  };
  double pps = 0;
  for (const int64_t number : intervals | std::views::keys)
    pps = std::max(pps, std::min({get_pps(number), get_pps(number + 1), get_pps(number + 2)}));
  return pps;
}

void add_label_rates(const LinkLabelWeights& weights, std::span<const TrafficGroup> groups,
                     ConfirmedEntry& entry) {
  for (size_t index = 0; index < groups.size() && entry.delivered_pps > 0; ++index) {
    const auto found = weights.find({entry.key.link, groups[index].filter});
    if (found == weights.end() || groups[index].is_proven) continue;
    LinkTraffic& traffic = entry.traffic[index];
    traffic.proven_pps = found->second.proven;
    traffic.answered_pps = std::min(traffic.delivered_pps, found->second.answered);
    traffic.unserved_pps = found->second.failed;
  }
  sum_vector_answers(groups, entry.traffic);
}

// An interval of the history has a single round, in which all of its outcomes are final.
Duration get_observed_duration(SampleSource source, const ConfirmedEntry& entry,
                               size_t group_index) {
  const SampleSet& samples = entry.groups[group_index].samples;
  if (source != SampleSource::kHistory || samples.samples.empty()) return entry.confirmed_duration;
  return samples.get_newest_time() - samples.get_oldest_time();
}

}  // namespace

bool SampleStream::update_groups(const WeightedSamples& samples, const TrafficFilter& filter,
                                 const NormalTraffic& normal,
                                 std::span<const LimitedTraffic> limited,
                                 EarlierFlood earlier_flood) {
  std::vector<const WeightedSamples*> batches{&samples};
  const TimePoint newest_time = samples.samples.empty() ? TimePoint{} : samples.get_newest_time();
  for (const EvidenceWindow::Round& round : window.get_rounds()) {
    if (round.oldest_time >= newest_time - kEvidenceWindow) {
      batches.push_back(&round.result->get_samples());
    }
  }
  const double pps_per_packet = get_pps_per_packet(batches);
  std::vector<ObservedPacket> packets;
  std::vector<TimePoint> times;
  size_t sample_count = 0;
  for (const WeightedSamples* batch : batches) sample_count += batch->samples.size();
  packets.reserve(sample_count);
  times.reserve(sample_count);
  for (const WeightedSamples* batch : batches) {
    for (size_t index = 0; index < batch->samples.size(); ++index) {
      packets.push_back(batch->get_packet(index, pps_per_packet > 0 ? pps_per_packet : 1));
      times.push_back(batch->samples[index].time);
    }
  }
  const TimePoint outcome_end_time = source == SampleSource::kVictim && !samples.samples.empty()
                                         ? newest_time - kMinHiddenAnswerDuration
                                         : TimePoint::max();
  const std::vector<TrafficGroup> previous_groups = std::move(groups);
  groups = label_samples({.filter = filter,
                          .samples = packets,
                          .has_rates = pps_per_packet > 0,
                          .normal = normal,
                          .limited = limited,
                          .earlier_flood = earlier_flood,
                          .sample_times = times,
                          .duration_s = pps_per_packet > 0 ? 1 / pps_per_packet : 0,
                          .outcome_end_time = outcome_end_time});
  const bool has_syns = std::ranges::any_of(groups, [](const TrafficGroup& group) {
    return group.filter.vector == wire::VECTOR_TCP_SYN;
  });
  // Only the destination's whole rate can show that a link's rise is rerouted traffic.
  if ((normal.is_partial || !normal.ceilings_pps) && earlier_flood == EarlierFlood::kNone &&
      !has_signature(groups)) {
    for (TrafficGroup& group : groups) {
      if (group.is_outside_flood && !group.is_proven && !(has_syns && follows_clients(group)))
        group.surplus_pps = INFINITY;
    }
  }
  defer_rate_tests(previous_groups, groups);
  // The mean of the window hides a flood that fills only a part of it.
  for (size_t index = 0; index < groups.size(); ++index) {
    TrafficGroup& group = groups[index];
    if (!group.is_outside_flood || group.is_proven || !group.ceiling_pps || pps_per_packet == 0 ||
        (has_syns && follows_clients(group))) {
      continue;
    }
    group.is_outside_flood =
        measure_sustained_pps(batches, groups, index) <=
        kMaxCrowdCeilingFactor * (*group.ceiling_pps - kCeilingMarginPps) + kCeilingMarginPps;
  }
  return source != SampleSource::kHistory || has_suspect_traffic(groups, packets);
}

bool SampleStream::adopt_surplus(const WeightedSamples& samples, const SampleStream& victim,
                                 bool follows_flood) {
  if (follows_flood || has_signature(groups)) return false;
  const double pps_per_packet = get_pps_per_packet(std::array{&samples});
  std::vector<double> rates_pps(groups.size());
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    const ObservedPacket packet = samples.get_packet(index, pps_per_packet);
    if (const auto group = find_group(groups, packet)) rates_pps[*group] += packet.weight_pps;
  }
  bool has_surplus = false;
  for (size_t index = 0; index < groups.size(); ++index) {
    TrafficGroup& group = groups[index];
    const auto own = std::ranges::find(victim.found_groups, group.filter, &TrafficGroup::filter);
    if (group.is_proven || own == victim.found_groups.end()) continue;
    const double current_pps = victim.found.totals[own - victim.found_groups.begin()].delivered_pps;
    if (rates_pps[index] <= kMaxSteadyRateRatio * current_pps + kCeilingMarginPps) continue;
    has_surplus = true;
    group.surplus_pps = std::max(group.surplus_pps, rates_pps[index] - current_pps);
  }
  return has_surplus;
}

void SampleStream::adopt_rate_tests(const SampleStream& victim, bool is_complete) {
  for (TrafficGroup& group : groups) {
    if (group.is_signature || group.is_proven) continue;
    const auto own = std::ranges::find(victim.groups, group.filter, &TrafficGroup::filter);
    if (own != victim.groups.end()) {
      // Without ceilings, the victim knows only whether labels show a flood.
      group.is_outside_flood =
          own->is_outside_flood || (group.is_outside_flood && !group.ceiling_pps);
      group.may_be_crowd = own->may_be_crowd;
      if (own->is_outside_flood) group.surplus_pps = own->surplus_pps;
    } else if (group.ceiling_pps && is_complete && !victim.groups.empty()) {
      group.is_outside_flood = true;
    }
  }
}

void SampleStream::adopt_handshakes(const SampleStream& victim) {
  for (ConfirmedEntry& entry : found.entries) {
    const auto own = std::ranges::find(victim.found.entries, entry.key, &ConfirmedEntry::key);
    if (own == victim.found.entries.end()) continue;
    for (size_t index = 0; index < entry.traffic.size(); ++index) {
      LinkTraffic& traffic = entry.traffic[index];
      if (!found_groups[index].is_signature || traffic.get_handshake_count() > 0) continue;
      if (const auto* clients =
              find_client_traffic(*own, victim.found_groups, found_groups[index])) {
        // The counts describe this entry's samples, so they cannot exceed them.
        traffic.complete_count = std::min(clients->complete_count, traffic.sample_count);
      }
    }
  }
}

void SampleStream::check_missing_outcomes() {
  // A probe knows an outcome within 9 s or never.
  constexpr Duration kMaxMissingOutcomeDuration = 10s;
  // A longer step is a paused probe's, whose outcomes follow.
  constexpr Duration kMaxStep = 3s;
  if (source != SampleSource::kVictim || found.entries.empty() ||
      std::ranges::none_of(found_groups, &TrafficGroup::uses_handshakes) ||
      std::ranges::any_of(found.totals, &LinkTraffic::get_handshake_count)) {
    missing_outcome_duration = {};
    outcome_check_time = TimePoint::max();
    return;
  }
  const TimePoint time =
      std::ranges::max_element(found.entries, {}, &ConfirmedEntry::newest_time)->newest_time;
  if (const TimePoint previous = std::exchange(outcome_check_time, time); previous < time) {
    missing_outcome_duration += std::min(time - previous, kMaxStep);
  }
  if (missing_outcome_duration < kMaxMissingOutcomeDuration) return;
  for (ConfirmedEntry& entry : found.entries) {
    for (LinkTraffic& traffic : entry.traffic) traffic.expected_handshake_count = INFINITY;
  }
}

bool SampleStream::shows_outage(const DirectedLink& link, const GroupEvidence& evidence,
                                const LinkTraffic& traffic) const {
  const auto completion = completion_times.find(link);
  return traffic.incomplete_count > 0 && traffic.has_retransmissions &&
         std::cmp_less(evidence.failures.complete_count, kMinVisibleHandshakeCount) &&
         completion != completion_times.end() &&
         evidence.newest_incomplete_time < completion->second + kMaxOutageDuration;
}

double SampleStream::get_unproven_fraction(const DirectedLink& link,
                                           const TrafficFilter& filter) const {
  const auto weights = label_weights.find({link, filter});
  return weights == label_weights.end() ? 1 : weights->second.get_unproven_fraction();
}

void SampleStream::update_entries() {
  found_groups = groups;
  detour_exits = find_detour_exits(window);
  found = find_entries(window, found_groups);
  for (const auto& [link, time] : found.completion_times)
    completion_times[link] = std::max(completion_times[link], time);
  label_weights = measure_label_weights(window, found_groups);
  for (ConfirmedEntry& entry : found.entries) add_label_rates(label_weights, found_groups, entry);
  check_missing_outcomes();
  record_handshake_times();
  add_flow_entries(flow_links, found_groups, found, label_weights);
}

void SampleStream::record_explained_samples(const WeightedSamples& samples) {
  if (samples.samples.empty() || window.get_rounds().empty()) return;
  const TimePoint round_time = window.get_rounds().back().newest_time;
  const TimePoint start_time = samples.get_newest_time() - kEvidenceWindow;
  TimePoint min_newest_time = TimePoint::min();
  for (const EvidenceWindow::Round& round : window.get_rounds()) {
    if (round.oldest_time < start_time)
      min_newest_time = std::min(round.newest_time + 1ns, round_time);
  }
  if (window.remove_rounds_before(min_newest_time)) {
    std::vector<TrafficGroup> newer_groups = std::exchange(groups, found_groups);
    update_entries();
    groups = std::move(newer_groups);
  }
  // No link's handshakes have begun to fail, so the links with clients still have them.
  if (std::ranges::count(samples.details, Handshake::kComplete, &SampleDetail::handshake) <
      kMinVisibleHandshakeCount) {
    return;
  }
  const TimePoint time = samples.get_oldest_time();
  for (TimePoint& completion_time : completion_times | std::views::values) {
    if (completion_time > round_time - kEvidenceWindow)
      completion_time = std::max(completion_time, time);
  }
}

void SampleStream::record_handshake_times() {
  if (std::ranges::none_of(found.totals, &LinkTraffic::get_handshake_count)) return;
  // A route hides answers for long. A burst at an overloaded victim only resembles that.
  for (ConfirmedEntry& entry : found.entries) {
    if (std::ranges::any_of(entry.traffic, &LinkTraffic::incomplete_count) &&
        !completes_all_handshakes(entry)) {
      client_times.erase(entry.key.link);
    } else if (std::ranges::any_of(entry.traffic, [](const LinkTraffic& traffic) {
                 return traffic.complete_count >= kMinClientHandshakeCount;
               })) {
      client_times[entry.key.link] = entry.newest_time;
    }
    TimePoint& answer_time =
        answer_times.try_emplace(entry.key.link, TimePoint::min()).first->second;
    for (size_t index = 0; index < entry.traffic.size(); ++index) {
      LinkTraffic& traffic = entry.traffic[index];
      if (traffic.get_handshake_count() >= kMinGroupSampleCount ||
          traffic.complete_count >= kMinVisibleHandshakeCount) {
        answer_time = entry.newest_time;
      } else if (answer_time > entry.newest_time - kAnswerMemory ||
                 get_observed_duration(source, entry, index) < kMinHiddenAnswerDuration) {
        traffic.expected_handshake_count = 0;
      }
    }
  }
}

}  // namespace bifrost
