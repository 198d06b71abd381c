#include "incident/planning/fallbacks.h"

#include "incident/planning/link_overrides.h"
#include "incident/planning/observations.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// True if `predicate` holds for a lease at `asn` that may match the same packets as `rule`.
template <typename Predicate>
bool has_related_lease(const PlanInput& input, Asn asn, const TrafficFilter& rule,
                       Predicate predicate) {
  const LeaseSet::Leases& leases = input.leases.get_leases();
  for (auto lease = leases.lower_bound({.link = {.asn = asn}});
       lease != leases.end() && lease->first.link.asn == asn; ++lease) {
    if (predicate(lease->second) && intersects_by_vector(lease->first.rule, rule)) return true;
  }
  return false;
}

// True if a lease at `asn` that may match the same packets as `rule` has been desired but not in
// force since `time`.
bool has_unenforced_limit(const PlanInput& input, Asn asn, const TrafficFilter& rule,
                          TimePoint time) {
  return has_related_lease(input, asn, rule, [&](const TrackedLease& lease) {
    return lease.is_unenforced() && lease.state_time <= time;
  });
}

bool needs_fallback(const PlanInput& input, const Verdicts& verdicts,
                    const ConfirmedEntry& adjacent, const TrafficFilter& rule) {
  if (has_unenforced_limit(input, adjacent.upstream_asn, rule, input.now - kFallbackDelay))
    return true;
  const auto floods = verdicts.boundary_floods.find({adjacent.upstream_asn, adjacent.key.link.asn});
  return floods != verdicts.boundary_floods.end() &&
         std::ranges::any_of(floods->second, [&](const TrafficFilter& flood) {
           return intersects_by_vector(flood, rule);
         });
}

// True if the members' outbound ports account for the fall of the count of the IXP port `link`. A
// larger fall may be the pause of a non-member's flood.
bool has_fallen_with_senders(const RoundResult& round, const DirectedLink& link) {
  constexpr double kMinSentFraction =
      0.75;  // The port's peak includes its clients' retransmissions.
  const auto get_fall_pps = [](const LinkObservation& port) {
    return port.get_peak_pps() - port.get_offered_pps();
  };
  const LinkObservation* port = round.find_link(link);
  if (port == nullptr || port->kind != wire::LINK_KIND_IXP || !port->is_inbound()) return false;
  double sent_pps = 0;
  for (const auto& [asn, member] : round.get_members()) {
    for (const LinkObservation& other : member.links) {
      if (asn != link.asn && other.kind == wire::LINK_KIND_IXP && !other.is_inbound())
        sent_pps += get_fall_pps(other);
    }
  }
  return sent_pps > 0 && sent_pps >= kMinSentFraction * get_fall_pps(*port);
}

bool is_superseded_port_limit(const PlanInput& input, const LimitKey& key,
                              const DesiredLimit& desired) {
  // The port's counts and samples show the upstream limits within this time, and a flood that goes
  // on has left a newer sign after twice that.
  constexpr Duration kMaxEvidenceLag = 7s;
  const auto& rounds = input.streams.front()->window.get_rounds();
  if (desired.is_manual || rounds.empty() ||
      !has_fallen_with_senders(*rounds.back().result, key.link))
    return false;
  TimePoint upstream_time = TimePoint::min();
  for (const auto& [other, lease] : input.leases.get_leases()) {
    if (other.link.asn != key.link.asn && lease.is_in_force() && intersects(other.rule, key.rule))
      upstream_time = std::max(upstream_time, lease.state_time);
  }
  return upstream_time != TimePoint::min() && upstream_time <= input.now - 2 * kMaxEvidenceLag &&
         desired.flood_time <= upstream_time + kMaxEvidenceLag;
}

}  // namespace

std::set<DirectedLink> remove_superseded_port_limits(const PlanInput& input,
                                                     DesiredLimits& limits) {
  std::set<DirectedLink> ports;
  std::erase_if(limits, [&](const auto& element) {
    const auto& [key, desired] = element;
    if (!is_superseded_port_limit(input, key, desired)) return false;
    ports.insert(key.link);
    return true;
  });
  for (const LimitKey& key : limits | std::views::keys) ports.erase(key.link);
  return ports;
}

void record_boundary_flood(const LeaseIndex& lease_index, Verdicts& verdicts,
                           const SampleStream& stream, const ConfirmedEntry& entry,
                           size_t group_index) {
  if (entry.key.kind != EntryKind::kBoundary || entry.key.link.direction != wire::DIRECTION_OUT ||
      stream.source != SampleSource::kVictim || !entry.is_in_latest_round ||
      entry.confirmed_duration < kFallbackDelay) {
    return;
  }
  const TrafficFilter& filter = stream.found_groups[group_index].filter;
  double passed_pps = 0;
  for (const auto& [key, lease] : lease_index.uncounted_leases) {
    if (intersects_by_vector(key.rule, filter))
      passed_pps += std::max(lease.get_total_pps(), lease.status->limit().rate_pps());
  }
  if (entry.traffic[group_index].get_rate_pps() <= kMinEvasionFactor * passed_pps) return;
  for (const Asn next_asn : stream.window.get_rounds().back().list_peers(entry.key.link))
    verdicts.boundary_floods[{entry.key.link.asn, next_asn}].insert(filter);
}

bool may_limit(const PlanInput& input, const Verdicts& verdicts, const ConfirmedEntry& entry,
               const TrafficFilter& rule) {
  const DirectedLink& link = entry.key.link;
  if (entry.key.kind <= EntryKind::kReentry) return true;
  if (link.direction != wire::DIRECTION_IN || !input.leases.allows_fallback(link.asn) ||
      !entry.is_in_latest_round) {
    return false;
  }
  return entry.key.kind == EntryKind::kBoundary ? entry.confirmed_duration >= kFallbackDelay
                                                : needs_fallback(input, verdicts, entry, rule);
}

bool is_superseded_fallback(const PlanInput& input, const Verdicts& verdicts,
                            const DirectedLink& link, const TrackedLease& lease) {
  if (lease.requested.placement() != wire::PLACEMENT_FALLBACK) return false;
  const std::optional<LinkCount> count =
      input.counts.find_count(link, input.settings.filter, input.now);
  if (!count || count->offered_pps > count->peak_pps / 2) return false;
  bool is_superseded = false;
  for (const ConfirmedEntry& entry : input.streams.front()->found.entries) {
    if (entry.key.link != link) continue;
    if (may_limit(input, verdicts, entry, input.settings.filter)) return false;
    is_superseded |= entry.key.kind == EntryKind::kAdjacent &&
                     input.leases.enforces_all_limits(entry.upstream_asn);
  }
  return is_superseded;
}

bool is_lifted_fallback(const PlanInput& input, const Verdicts& verdicts, const LimitKey& key,
                        const TrackedLease& lease) {
  if (lease.requested.placement() != wire::PLACEMENT_FALLBACK) return false;
  bool is_lifted = false;
  for (const SampleStream* stream : input.streams) {
    for (const ConfirmedEntry& entry : stream->found.entries) {
      if (entry.key.link != key.link) continue;
      if (entry.key.kind != EntryKind::kAdjacent) {
        if (stream->source == SampleSource::kVictim || may_limit(input, verdicts, entry, key.rule))
          return false;
        continue;
      }
      if (has_unenforced_limit(input, entry.upstream_asn, key.rule, TimePoint::max())) return false;
      // A boundary inside that member stands for entries that no probe shows.
      if (std::ranges::any_of(stream->found.entries, [&](const ConfirmedEntry& other) {
            const auto judged = verdicts.entries.find(other.key.link);
            return other.key.kind == EntryKind::kBoundary &&
                   other.key.link.asn == entry.upstream_asn &&
                   (judged == verdicts.entries.end() ||
                    judged->second.verdict != wire::VERDICT_LEGITIMATE);
          })) {
        return false;
      }
      is_lifted |= std::ranges::any_of(verdicts.entries, [&](const auto& element) {
        const auto& [link, judged] = element;
        return link.asn == entry.upstream_asn && judged.verdict == wire::VERDICT_FLOOD &&
               get_override_mode(input, {link, key.rule}) == LinkOverride::MODE_LIFTED;
      });
    }
  }
  return is_lifted;
}

}  // namespace bifrost
