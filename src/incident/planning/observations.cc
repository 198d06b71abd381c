#include "incident/planning/observations.h"

#include <ranges>

#include "evidence/member_balance.h"
#include "incident/planning/abandoned_syns.h"
#include "incident/planning/limit_overlaps.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// A rise in the clients' delay makes their handshakes look incomplete for less than this.
constexpr Duration kMaxAckDelay = 4s;

// True if `rule` limits the DNS responses or fragments among the UDP packets of `filter`.
bool is_narrower_vector(const TrafficFilter& rule, const TrafficFilter& filter) {
  return filter.vector == wire::VECTOR_UDP && rule.vector != filter.vector &&
         rule.destination == filter.destination && intersects_as_wider(filter, rule);
}

// A rule on all ACKs makes the link's clients look like a SYN flood. Only as many handshakes count
// as had the chance to complete.
void remove_dropped_handshakes(double passed_ack_fraction, LinkTraffic& traffic) {
  // The ACKs that pass are a random number. Of this mean, none does with probability 5e-5.
  constexpr uint32_t kMinTrialCount = 10;
  const auto trial_count = uint32_t(passed_ack_fraction * traffic.get_handshake_count());
  traffic.incomplete_count = trial_count < kMinTrialCount
                                 ? 0
                                 : trial_count - std::min(trial_count, traffic.complete_count);
}

// Clients whose ACKs are dropped send no more SYNs than before. Within the link's ceiling, a rule
// with unknown drops therefore explains all failed handshakes.
double bound_passed_ack_fraction(const PlanInput& input, const DirectedLink& link,
                                 const TrafficGroup& group, const LinkTraffic& traffic) {
  if (input.counts.has_unmeasured_ack_rule(link)) {
    const std::optional<LinkCount> count = input.counts.find_count(link, group.filter, input.now);
    const double ceiling_pps =
        input.counts.find_ceiling(link, group.filter).value_or(group.ceiling_pps.value_or(0));
    if ((count ? count->peak_pps : traffic.get_rate_pps()) <= ceiling_pps) return 0;
  }
  return input.counts.get_passed_ack_fraction(link);
}

// True if a group is separable, or another vector is above the destination's ceiling.
bool has_other_flood(const SampleStream& stream, size_t group_index) {
  const std::vector<TrafficGroup>& groups = stream.found_groups;
  for (size_t index = 0; index < std::min(groups.size(), stream.found.totals.size()); ++index) {
    const TrafficGroup& group = groups[index];
    if (group.plain_filter != groups[group_index].plain_filter && !group.is_outside_flood &&
        stream.found.totals[index].delivered_pps > group.ceiling_pps.value_or(INFINITY)) {
      return true;
    }
  }
  return std::ranges::any_of(groups, is_separable);
}

// A flood that fills the victim's link also drops the ACKs of every entry's clients. If the
// handshakes of `entry` may have failed for that reason, returns when another group was first
// limited, or TimePoint::min() if none is.
std::optional<TimePoint> find_congestion_end(const PlanInput& input, const SampleStream& stream,
                                             const ConfirmedEntry& entry, size_t group_index) {
  constexpr size_t kMinAffectedEntryCount = 3;
  constexpr double kMinAffectedFraction = 0.75;
  const auto is_affected = [&](const ConfirmedEntry& each) {
    const LinkTraffic& traffic = each.traffic[group_index];
    return traffic.incomplete_count > 0 && traffic.complete_count > 0;
  };
  if (!is_affected(entry) || !has_other_flood(stream, group_index)) return std::nullopt;
  size_t entry_count = 0;
  size_t affected_count = 0;
  for (const ConfirmedEntry& each : stream.found.entries) {
    if (each.key.kind != EntryKind::kIngress) continue;
    entry_count += each.traffic[group_index].get_handshake_count() >= kMinClientHandshakeCount;
    affected_count += is_affected(each);
  }
  if (affected_count < kMinAffectedEntryCount ||
      double(affected_count) < kMinAffectedFraction * double(entry_count)) {
    return std::nullopt;
  }
  std::optional<TimePoint> end_time;
  for (const auto& [key, lease] : input.leases.get_leases()) {
    if (lease.is_in_force() && key.rule != stream.found_groups[group_index].filter)
      end_time = std::min(end_time.value_or(lease.state_time), lease.state_time);
  }
  return end_time.value_or(TimePoint::min());
}

// The counts of a member's inbound links include what its rules there drop, which hides the own
// traffic of its outbound link in the balance. A rule counts once the outbound count shows it.
double bound_own_pps_behind_rules(const PlanInput& input, const SampleStream& stream,
                                  const ConfirmedEntry& entry) {
  const DirectedLink& link = entry.key.link;
  const auto& rounds = stream.window.get_rounds();
  if (link.direction != wire::DIRECTION_OUT || rounds.empty()) return entry.max_own_pps;
  const TimePoint max_rule_time = rounds.back().result->get_query_time() - kMinComparableDuration;
  std::map<DirectedLink, double> link_dropped_pps;  // The rules of one link may overlap.
  for (const auto& [key, lease] : input.leases.find_member_leases(link.asn)) {
    if (key.link.direction != wire::DIRECTION_IN || !lease.is_in_force() || !lease.count ||
        lease.state_time > max_rule_time) {
      continue;
    }
    // The clients that classes pass stay in the result. The samples' fraction removes them.
    double& pps = link_dropped_pps[key.link];
    pps = std::max(pps, lease.count->offered_pps - lease.status->limit().rate_pps());
  }
  double dropped_pps = 0;
  for (const double pps : link_dropped_pps | std::views::values) dropped_pps += pps;
  return dropped_pps > 0 ? bound_own_pps(rounds, link, false, dropped_pps) : entry.max_own_pps;
}

}  // namespace

bool has_outbound_syn_rule(const PlanInput& input) {
  return std::ranges::any_of(input.leases.get_leases(), [](const auto& element) {
    const auto& [key, lease] = element;
    return key.link.direction == wire::DIRECTION_OUT && key.rule.vector == wire::VECTOR_TCP_SYN &&
           lease.is_in_force();
  });
}

wire::Placement get_placement(EntryKind kind) {
  if (kind == EntryKind::kIngress) return wire::PLACEMENT_INGRESS;
  return kind == EntryKind::kReentry ? wire::PLACEMENT_REENTRY : wire::PLACEMENT_FALLBACK;
}

bool is_catch_all_rule(const TrafficFilter& rule) {
  return rule.vector == wire::VECTOR_ANY && !rule.pattern.protocol;
}

TrafficFilter update_exemptions(TrafficFilter rule, const IncidentSettings& settings) {
  if (rule.destination == settings.filter.destination) {
    rule.pattern.excluded_sources = settings.exempt_sources;
  }
  return rule;
}

std::optional<LinkCount> count_filter(const LinkCounts& counts, const DirectedLink& link,
                                      std::span<const TrafficGroup> groups,
                                      const TrafficGroup& group, TimePoint now) {
  std::optional<LinkCount> count = counts.find_count(link, group.filter, now);
  if (!count) return count;
  // Another incident's rule drops a part of the count, and is no group yet.
  if (group.filter.vector == wire::VECTOR_UDP && !group.is_signature) {
    for (const auto& [rule_link, rule] : counts.list_rules()) {
      if (rule_link == link && is_narrower_vector(rule, group.filter) &&
          std::ranges::count(groups, rule, &TrafficGroup::filter) == 0) {
        count->offered_pps = count->peak_pps = 0;
      }
    }
  }
  return count;
}

std::optional<LinkCount> count_group(const LinkCounts& counts, const DirectedLink& link,
                                     std::span<const TrafficGroup> groups,
                                     const TrafficGroup& group, TimePoint now) {
  std::optional<LinkCount> count = count_filter(counts, link, groups, group, now);
  if (!count || !group.is_overlapped) return count;
  for (const TrafficGroup& earlier : groups.first(&group - groups.data())) {
    if (!intersects_as_wider(group.filter, earlier.filter)) continue;
    const std::optional<LinkCount> part = counts.find_count(link, earlier.filter, now);
    const bool is_comparable = part && part->counted_duration >= kMinComparableDuration;
    count->offered_pps = is_comparable ? std::max(0.0, count->offered_pps - part->offered_pps) : 0;
  }
  count->peak_pps = count->offered_pps;
  count->peak_time = count->time;
  return count;
}

double get_own_fraction(const PlanInput& input, const DirectedLink& link,
                        const TrafficFilter& filter) {
  std::optional<double> fraction;
  TimePoint newest_time = TimePoint::min();
  for (const SampleStream* stream : input.streams) {
    const auto found = stream->found.own_fractions.find({link, filter});
    if (found == stream->found.own_fractions.end() || stream->window.get_rounds().empty()) continue;
    const TimePoint time = stream->window.get_rounds().back().newest_time;
    newest_time = std::max(newest_time, time);
    if (time + kEvidenceWindow > newest_time)
      fraction = std::max(fraction.value_or(0), found->second);
  }
  return fraction.value_or(1);
}

double get_count_fraction(const PlanInput& input, const SampleStream& stream,
                          const ConfirmedEntry& entry, size_t group_index) {
  const TrafficFilter& filter = stream.found_groups[group_index].filter;
  const DirectedLink& link = entry.key.link;
  if (!has_transit(input.streams, link, get_placement(entry.key.kind))) return 1;
  const bool is_relayed = entry.has_reentries || entry.key.kind == EntryKind::kAdjacent;
  const double own_fraction = is_relayed ? 1 : get_own_fraction(input, link, filter);
  if (input.leases.find_enforced_lease({link, filter}) != nullptr) return own_fraction;
  const std::optional<LinkCount> count = input.counts.find_count(link, filter, input.now);
  if (!count || count->peak_pps == 0) return 0;
  // The samples' rate serves the rate test. Labels show a flood without it, and a few samples can
  // make that look negligible.
  const TrafficGroup& group = stream.found_groups[group_index];
  const bool has_sampled_rate =
      entry.delivered_pps > 0 ||
      (link.direction == wire::DIRECTION_OUT && stream.source == SampleSource::kOffered &&
       input.streams.front()->found.own_fractions.contains({link, filter}));
  const bool is_labelled = (group.is_signature && group.has_normal_packets) ||
                           entry.traffic[group_index].incomplete_count > 0;
  if (has_sampled_rate && is_labelled) return own_fraction;
  // A signature without normal packets may get the rate test instead.
  const double max_own_pps = !has_sampled_rate    ? bound_own_pps_behind_rules(input, stream, entry)
                             : group.is_signature ? kCeilingMarginPps
                                                  : 0;
  const double balance_pps = std::min(own_fraction * count->offered_pps, max_own_pps);
  return std::min(1.0, std::max(balance_pps, entry.groups[group_index].min_pps) / count->peak_pps);
}

LinkTraffic build_traffic(const PlanInput& input, const LeaseIndex& lease_index,
                          const SampleStream& stream, const ConfirmedEntry& entry,
                          size_t group_index) {
  LinkTraffic traffic = entry.traffic[group_index];
  traffic.has_transit = has_transit(input.streams, entry.key.link, get_placement(entry.key.kind));
  const GroupEvidence& evidence = entry.groups[group_index];
  traffic.complete_count = count_concurrent_completions(input, stream, entry, group_index);
  const double passed_ack_fraction =
      bound_passed_ack_fraction(input, entry.key.link, stream.found_groups[group_index], traffic);
  const bool drops_acks = passed_ack_fraction < 1;
  if (drops_acks) remove_dropped_handshakes(passed_ack_fraction, traffic);
  if (traffic.unserved_pps > 0 && has_outbound_syn_rule(input)) {
    traffic.unserved_pps =
        std::max(0.0, traffic.unserved_pps - kMaxSynsPerDelayedClient * traffic.client_pps);
  }
  const bool has_outage = input.streams.front()->shows_outage(entry.key.link, evidence, traffic) ||
                          may_have_queued_acks(evidence.failures, entry.queue_delay);
  traffic.has_stalled_handshakes |= has_outage;
  traffic.has_final_handshakes =
      traffic.incomplete_count > 0 && !has_outage && !drops_acks &&
      ((stream.source != SampleSource::kVictim && !traffic.has_retransmitted_failures) ||
       evidence.failures.end - evidence.failures.start >= kMaxAckDelay);
  const TrafficGroup& group = stream.found_groups[group_index];
  if (const auto end_time = find_congestion_end(input, stream, entry, group_index);
      end_time && !group.is_signature) {
    traffic.has_stalled_handshakes = true;
    traffic.has_final_handshakes &=
        evidence.failures.end >= std::max(evidence.failures.start, *end_time) + kMaxAckDelay;
  }
  const TrafficFilter& filter = group.filter;
  // The victim's usual clients lack the signature of a flood that is already limited.
  traffic.has_final_handshakes |=
      group.is_signature && !group.needs_link_evidence && lease_index.rules.contains(filter);
  const std::optional<LinkCount> count = input.counts.find_count(entry.key.link, filter, input.now);
  traffic.is_peak_stale = count && count->peak_time < entry.oldest_time - kEvidenceWindow &&
                          input.leases.find_link_leases(entry.key.link).empty();
  // The counts are current, so the clients that raise the ceiling of ACKs must be too.
  bool has_clients = false;
  const auto get_link = [](const ConfirmedEntry& each) -> auto& { return each.key.link; };
  for (const ConfirmedEntry& own : std::ranges::equal_range(input.streams.front()->found.entries,
                                                            entry.key.link, {}, get_link)) {
    if (own.traffic.empty()) continue;
    traffic.reaches_victim_probes = true;
    traffic.link_client_pps = std::max(traffic.link_client_pps, own.traffic[0].link_client_pps);
    has_clients |= std::ranges::any_of(own.traffic, &LinkTraffic::complete_count);
  }
  // Uploads have no handshakes, so they are like SYNs whose answers take another route.
  if (stream.source == SampleSource::kOffered && !has_clients) {
    traffic.expected_handshake_count = INFINITY;
  }
  traffic.has_retransmissions |= hides_retransmissions(input, stream, entry, group_index);
  if (shows_abandoned_syns(input, stream, entry, group_index)) {
    traffic.expected_handshake_count = INFINITY;
    traffic.has_retransmissions = false;
  }
  return traffic;
}

std::vector<LimitedTraffic> list_limited_traffic(const IncidentSettings& settings,
                                                 const LeaseSet& leases, const LinkCounts& counts,
                                                 std::span<const TrafficGroup> groups,
                                                 TimePoint now) {
  std::map<TrafficFilter, LimitedTraffic> dropped_rates;
  for (const auto& [key, lease] : leases.get_leases()) {
    LimitedTraffic& traffic = dropped_rates[update_exemptions(key.rule, settings)];
    const auto group = std::ranges::find(groups, key.rule, &TrafficGroup::filter);
    if (!lease.is_in_force()) continue;
    // A plain rule also hides the signatures for which it stands in.
    for (const TrafficGroup& signature : groups) {
      if (!signature.is_signature || signature.plain_filter != key.rule) continue;
      const std::optional<LinkCount> count = counts.find_count(key.link, signature.filter, now);
      if (count && count->peak_pps > std::max(kMinFloodPps, 2 * signature.normal_pps)) {
        dropped_rates.try_emplace(update_exemptions(signature.filter, settings));
      }
    }
    const std::optional<LinkCount> count = group == groups.end()
                                               ? counts.find_count(key.link, key.rule, now)
                                               : count_group(counts, key.link, groups, *group, now);
    if (!count) continue;
    const double rate_pps = lease.status->limit().rate_pps();
    traffic.dropped_pps += std::max(0.0, count->peak_pps - rate_pps);
    traffic.current_dropped_pps += std::max(0.0, count->offered_pps - rate_pps);
  }
  for (const auto& [link, rule] : counts.list_rules()) {
    if (is_narrower_vector(rule, settings.filter)) dropped_rates.try_emplace(rule);
  }
  std::vector<LimitedTraffic> limited;
  limited.reserve(dropped_rates.size());
  for (const auto& [filter, traffic] : dropped_rates)
    limited.push_back({filter, traffic.dropped_pps, traffic.current_dropped_pps});
  return limited;
}

LeaseIndex build_lease_index(const PlanInput& input) {
  LeaseIndex index;
  for (const auto& [key, lease] : input.leases.get_leases()) {
    index.rules.insert(key.rule);
    if (key.rule.destination != input.settings.filter.destination && lease.is_held())
      index.host_leases.emplace_back(key, lease);
    if (lease.is_in_force() && !input.counts.find_count(key.link, key.rule, input.now))
      index.uncounted_leases.emplace_back(key, lease);
  }
  return index;
}

}  // namespace bifrost
