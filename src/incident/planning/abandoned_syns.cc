#include "incident/planning/abandoned_syns.h"

#include "incident/planning/observations.h"

namespace bifrost {
namespace {

// The victim's samples are a mean over the evidence window, so any later rise may be the link's.
double bound_delivered_syn_pps(const PlanInput& input, const DirectedLink& link) {
  const SampleStream& victim = *input.streams.front();
  double link_pps = 0;
  double other_pps = 0;
  for (const ConfirmedEntry& entry : victim.found.entries) {
    if (entry.key.kind != EntryKind::kIngress) continue;
    for (size_t index = 0; index < entry.traffic.size(); ++index) {
      const bool is_syn = victim.found_groups[index].filter.vector == wire::VECTOR_TCP_SYN;
      // Packets that reenter are counted at their first entry.
      (entry.key.link == link && is_syn ? link_pps : other_pps) +=
          entry.key.link == link ? entry.traffic[index].delivered_pps
                                 : entry.own_traffic[index].delivered_pps;
    }
  }
  return std::max(link_pps, input.delivered.pps - other_pps);
}

}  // namespace

bool shows_abandoned_syns(const PlanInput& input, const SampleStream& stream,
                          const ConfirmedEntry& entry, size_t group_index) {
  const TrafficGroup& group = stream.found_groups[group_index];
  const DirectedLink& link = entry.key.link;
  const auto& victim_rounds = input.streams.front()->window.get_rounds();
  if (stream.source != SampleSource::kLinks || !group.uses_handshakes ||
      !input.leases.find_link_leases(link).empty() || victim_rounds.empty() ||
      victim_rounds.back().result->get_samples().is_partial) {
    return false;
  }
  const std::optional<LinkCount> count = input.counts.find_count(link, group.filter, input.now);
  if (!count || count->offered_pps == 0) return false;
  const double offered_pps = count->offered_pps;
  const double retransmitted_pps =
      offered_pps *
      bound_retransmitted_fraction(entry.groups[group_index].samples.samples, offered_pps);
  // A rule before the sampled link may have dropped the first SYN of each client that arrives.
  const double delivered_pps = bound_delivered_syn_pps(input, link);
  const double max_client_pps = std::max(retransmitted_pps, delivered_pps) + delivered_pps;
  return max_client_pps < offered_pps / 2;
}

bool hides_retransmissions(const PlanInput& input, const SampleStream& stream,
                           const ConfirmedEntry& entry, size_t group_index) {
  const TrafficGroup& group = stream.found_groups[group_index];
  const DirectedLink& link = entry.key.link;
  if (stream.source != SampleSource::kVictim || !group.uses_handshakes ||
      !input.leases.find_link_leases(link).empty()) {
    return false;
  }
  const std::optional<LinkCount> count = input.counts.find_count(link, group.filter, input.now);
  // The count includes transit, which the delivered rate attributes to other entries.
  return count &&
         bound_delivered_syn_pps(input, link) <
             get_count_fraction(input, stream, entry, group_index) * count->offered_pps / 2;
}

uint32_t count_concurrent_completions(const PlanInput& input, const SampleStream& stream,
                                      const ConfirmedEntry& entry, size_t group_index) {
  constexpr double kIntervalFraction = 0.8;  // See FailureInterval.
  const LinkTraffic& traffic = entry.traffic[group_index];
  const DirectedLink& link = entry.key.link;
  if (traffic.incomplete_count < kMinGroupSampleCount || !has_outbound_syn_rule(input) ||
      !input.leases.find_link_leases(link).empty()) {
    return traffic.complete_count;
  }
  const auto count =
      input.counts.find_count(link, stream.found_groups[group_index].filter, input.now);
  if (!count || get_count_fraction(input, stream, entry, group_index) * count->offered_pps <=
                    count->ceiling_pps.value_or(INFINITY)) {
    return traffic.complete_count;
  }
  // A link without any completion would count as one without clients.
  const double concurrent_count =
      static_cast<double>(entry.groups[group_index].failures.complete_count) / kIntervalFraction;
  return std::min(traffic.complete_count, static_cast<uint32_t>(concurrent_count) + 1);
}

bool fails_behind_other_rule(const PlanInput& input, const DirectedLink& link,
                             const TrafficGroup& group, const LinkTraffic& traffic) {
  constexpr uint32_t kMinIncompleteCount = 10;
  constexpr double kMaxClientIncompleteFraction = 0.1;  // "Complete" in docs/promises.md.
  if (!traffic.has_final_handshakes || traffic.incomplete_count < kMinIncompleteCount ||
      traffic.incomplete_count <= kMaxClientIncompleteFraction * traffic.get_handshake_count() ||
      traffic.offered_pps <= traffic.ceiling_pps.value_or(INFINITY) ||
      !input.leases.find_link_leases(link).empty()) {
    return false;
  }
  return std::ranges::any_of(input.counts.list_rules(), [&](const auto& element) {
    const auto& [rule_link, rule] = element;
    return rule_link == link && rule.vector == wire::VECTOR_TCP_SYN &&
           rule.destination.overlaps(group.filter.destination);
  });
}

}  // namespace bifrost
