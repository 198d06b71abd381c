#include "incident/planning/verdicts.h"

#include <ranges>

#include "incident/planning/abandoned_syns.h"
#include "incident/planning/fallbacks.h"
#include "incident/planning/limit_overlaps.h"
#include "incident/planning/link_overrides.h"
#include "incident/planning/observations.h"
#include "incident/planning/rate_allocation.h"
#include "incident/planning/round_log.h"
#include "incident/planning/rule_selection.h"
#include "incident/planning/verdict_policy.h"

namespace bifrost {
namespace {

// True if the group has ACKs that may complete SYNs whose outcomes are not known yet.
bool may_be_new_client_acks(const SampleStream& stream, const ConfirmedEntry& entry,
                            size_t group_index) {
  constexpr Duration kMaxOutcomeDelay = 2s;
  if (stream.source != SampleSource::kVictim ||
      stream.found_groups[group_index].filter.vector != wire::VECTOR_TCP_ACK) {
    return false;
  }
  uint32_t syn_count = 0;
  for (size_t index = 0; index < entry.groups.size(); ++index) {
    const LinkTraffic& syns = entry.traffic[index];
    if (stream.found_groups[index].uses_handshakes && syns.sample_count > 0 &&
        syns.incomplete_count == 0 &&
        entry.groups[index].samples.get_oldest_time() >
            stream.window.get_rounds().back().newest_time - kMaxOutcomeDelay) {
      syn_count += syns.sample_count;
    }
  }
  return entry.traffic[group_index].sample_count <= 2 * syn_count;
}

// Provisional matches make a signature doubtful, because they may be a new service. A service in
// the victim's own prefix does not reach it through another member's link, as forged sources do.
TrafficGroup adapt_group(const PlanInput& input, const DirectedLink& link, TrafficGroup group) {
  const auto& rounds = input.streams.front()->window.get_rounds();
  const std::vector<Prefix>& sources = group.filter.pattern.sources;
  const auto is_own = [&](const Prefix& source) {
    return source.contains(group.filter.destination);
  };
  const bool has_complete_profile = group.ceiling_pps.has_value();
  if (!rounds.empty() && link.asn != rounds.back().result->get_origin() && has_complete_profile &&
      group.normal_pps == 0 && !sources.empty() && std::ranges::all_of(sources, is_own)) {
    group.needs_link_evidence = false;
  }
  return group;
}

int get_verdict_rank(wire::Verdict verdict) {
  return verdict == wire::VERDICT_FLOOD ? 2 : verdict == wire::VERDICT_UNDECIDED ? 1 : 0;
}

TimePoint get_flood_time(const Assessment& assessment, const GroupEvidence& evidence) {
  // A stalled probe stamps its backlog late.
  const Duration max_delay = evidence.samples.error_before;
  if (assessment.decision.reason == wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE) {
    return evidence.newest_incomplete_time - max_delay;
  }
  const std::optional<LinkCount>& count = assessment.count;
  if (assessment.decision.reason == wire::VERDICT_REASON_ABOVE_CEILING && count) {
    const double ceiling_pps =
        assessment.traffic.ceiling_pps.value_or(assessment.group->ceiling_pps.value_or(0));
    if (count->offered_pps > ceiling_pps) return count->time;
    if (count->peak_pps > ceiling_pps) return count->peak_time;
  }
  return evidence.samples.get_newest_time() - max_delay;
}

// True if most samples of `entry` crossed exits that other samples show to be first entries.
bool follows_named_exit(const PlanInput& input, const SampleStream& stream,
                        const ConfirmedEntry& entry) {
  const auto exits = stream.detour_exits.find(entry.key.link);
  if (exits == stream.detour_exits.end()) return false;
  double fraction = 0;
  for (const auto& [exit, exit_fraction] : exits->second) {
    const auto is_entry = [&key = exit](const SampleStream* each) {
      return std::ranges::count(each->found.entries, EntryKey{key}, &ConfirmedEntry::key) > 0;
    };
    if (std::ranges::any_of(input.streams, is_entry)) fraction += exit_fraction;
  }
  return fraction > 0.5;
}

// For display: packets reenter on the link, and its other packets are no flood. Once the first
// entry is limited, the samples may miss the few that still do.
bool is_reentry(const PlanInput& input, const SampleStream& stream, const ConfirmedEntry& entry) {
  if (entry.key.kind == EntryKind::kIngress && follows_named_exit(input, stream, entry))
    return true;
  const auto leases = input.leases.find_link_leases(entry.key.link) | std::views::values;
  const auto is_on_reentry = [](const TrackedLease& lease) {
    return lease.requested.placement() == wire::PLACEMENT_REENTRY;
  };
  if (entry.key.kind != EntryKind::kIngress ||
      (!entry.has_reentries && std::ranges::none_of(leases, is_on_reentry))) {
    return false;
  }
  for (size_t index = 0; index < entry.own_traffic.size(); ++index) {
    LinkTraffic own = entry.own_traffic[index];
    if (own.sample_count == 0) continue;
    const TrafficGroup& group = stream.found_groups[index];
    if (const auto count = input.counts.find_count(entry.key.link, group.filter, input.now)) {
      own.ceiling_pps = count->ceiling_pps;
      own.offered_pps = count->offered_pps *
                        stream.get_unproven_fraction(entry.key.link, group.filter) *
                        own.sample_count / entry.traffic[index].sample_count;
    }
    if (decide_limit(own, group, input.figures, {}).is_flood()) return false;
    // Behind a limit, a flood has too few samples for a verdict of its own.
    if (group.is_signature && 2 * own.sample_count > entry.traffic[index].sample_count &&
        std::ranges::any_of(leases, &TrackedLease::is_in_force)) {
      return false;
    }
  }
  return true;
}

// A flood in any stream counts. Otherwise the earliest stream that can decide does.
void add_entry(Verdicts& verdicts, const DirectedLink& link, const EntryVerdict& judged) {
  const auto get_precedence = [](const EntryVerdict& entry) {
    return std::tuple(entry.verdict == wire::VERDICT_FLOOD, -static_cast<int>(entry.kind),
                      entry.verdict != wire::VERDICT_UNDECIDED);
  };
  EntryVerdict& entry = verdicts.entries.try_emplace(link, judged).first->second;
  if (get_precedence(judged) > get_precedence(entry)) entry = judged;
}

void add_assessment(const PlanInput& input, Verdicts& verdicts, const LimitKey& key,
                    const Assessment& assessment) {
  const auto [known, is_new] = verdicts.assessments.try_emplace(key, assessment);
  Assessment& best = known->second;
  if (is_new) return;
  // A plain rule stands in for several groups, and a few stray samples must not determine it.
  const auto get_precedence = [](const Assessment& each) {
    return std::pair(each.decision.is_flood(), each.traffic.sample_count);
  };
  if (assessment.stream == best.stream && get_precedence(assessment) > get_precedence(best)) {
    const TimePoint flood_time = std::max(best.flood_time, assessment.flood_time);
    best = assessment;
    best.flood_time = flood_time;
  }
  if (!assessment.decision.is_flood()) return;
  // A later stream has older samples or no handshakes, so it only supplies what the first lacks.
  if (best.decision.is_flood() || input.leases.find_enforced_lease(key) != nullptr) {
    best.flood_time = std::max(best.flood_time, assessment.flood_time);
  } else {
    best = assessment;
  }
}

void assess_entry(const PlanInput& input, const LeaseIndex& lease_index, Verdicts& verdicts,
                  const SampleStream& stream, const ConfirmedEntry& entry) {
  const DirectedLink& link = entry.key.link;
  if (entry.key.kind == EntryKind::kAdjacent &&
      !may_limit(input, verdicts, entry, input.settings.filter))
    return;
  EntryVerdict judged{
      .kind = is_reentry(input, stream, entry) ? EntryKind::kReentry : entry.key.kind,
      .upstream_asn = entry.upstream_asn,
      .confirmation = entry.confirmation};
  std::pair<int, uint32_t> best_rank{-1, 0};
  for (size_t index = 0; index < entry.groups.size(); ++index) {
    const GroupEvidence& evidence = entry.groups[index];
    if (entry.traffic[index].sample_count == 0) continue;
    const TrafficGroup& group = stream.found_groups[index];
    const double unproven_fraction =
        group.is_proven ? 0 : stream.get_unproven_fraction(link, group.filter);
    Assessment assessment =
        assess_group(input, link, stream.found_groups, group,
                     build_traffic(input, lease_index, stream, entry, index),
                     unproven_fraction * get_count_fraction(input, stream, entry, index),
                     stream.source == SampleSource::kVictim);
    // A limit at the reentry removes the flood from this link's samples, but not its clients.
    if (const LimitDecision detour =
            decide_limit(entry.detour_traffic[index], group, input.figures, {});
        detour.reason == wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE) {
      assessment.decision.verdict = detour.verdict;
      assessment.decision.reason = detour.reason;
    }
    if (fails_behind_other_rule(input, link, group, assessment.traffic)) {
      assessment.decision.verdict = wire::VERDICT_FLOOD;
      assessment.decision.reason = wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE;
    }
    // Uploads do not show the clients that a rule must spare.
    assessment.decision.is_provisional |=
        stream.source == SampleSource::kOffered && group.uses_handshakes;
    // The samples of other groups confirm the link, but not that it carries this one.
    if (assessment.decision.is_flood() &&
        (!evidence.is_confirmed || may_be_new_client_acks(stream, entry, index))) {
      assessment.decision.verdict = wire::VERDICT_UNDECIDED;
      assessment.decision.reason = wire::VERDICT_REASON_TOO_FEW_LABELS;
    }
    assessment.decision = apply_verdict_policy(
        input, stream, group, link, evidence.samples.get_oldest_time(), assessment.decision);
    if (assessment.decision.is_flood() && entry.confirmation.grade == wire::EVIDENCE_GRADE_FLOW) {
      assessment.decision.verdict = wire::VERDICT_UNDECIDED;
      assessment.decision.reason = wire::VERDICT_REASON_SUSPECT;
    }
    const LinkTraffic& traffic = assessment.traffic;
    const LimitDecision& decision = assessment.decision;
    assessment.placement = get_placement(judged.kind);
    assessment.evidence = &evidence.samples;
    assessment.stream = &stream;
    assessment.is_current = stream.source == SampleSource::kVictim;
    assessment.newest_incomplete_time = evidence.newest_incomplete_time;
    if (&stream == input.logged_stream) log_assessment(input.settings, entry.key, assessment);
    if (decision.is_flood()) {
      assessment.flood_time = get_flood_time(assessment, evidence);
      verdicts.flood_time = std::max(verdicts.flood_time, assessment.flood_time);
      verdicts.vectors.insert(group.filter.vector);
      record_boundary_flood(lease_index, verdicts, stream, entry, index);
    }
    judged.normal_count += group.is_proven ? traffic.sample_count : traffic.complete_count;
    judged.suspect_count += group.is_signature ? traffic.sample_count - traffic.complete_count
                                               : traffic.incomplete_count;
    const std::pair rank(
        traffic.sample_count >= kMinGroupSampleCount ? get_verdict_rank(decision.verdict) : -1,
        traffic.sample_count);
    if (rank > best_rank) {
      best_rank = rank;
      judged.verdict = decision.verdict;
      judged.reason = decision.reason;
      judged.judged_pps = traffic.get_rate_pps();
      judged.ceiling_pps = traffic.ceiling_pps ? traffic.ceiling_pps : group.ceiling_pps;
    }
    // Only an operator limits proven traffic.
    const bool is_limitable =
        !group.is_proven ||
        get_override_mode(input, {link, decision.filter}) != LinkOverride::MODE_AUTOMATIC;
    if (is_limitable && may_limit(input, verdicts, entry, group.filter))
      add_assessment(input, verdicts, {link, decision.filter}, assessment);
  }
  const bool is_listed = entry.key.kind <= EntryKind::kReentry ||
                         (entry.key.kind == EntryKind::kBoundary && entry.is_in_latest_round);
  if (is_listed) add_entry(verdicts, link, judged);
}

}  // namespace

Assessment assess_group(const PlanInput& input, const DirectedLink& link,
                        std::span<const TrafficGroup> groups, const TrafficGroup& group,
                        LinkTraffic traffic, double own_fraction, bool is_current) {
  Assessment assessment{&group, traffic, count_group(input.counts, link, groups, group, input.now)};
  assessment.traffic.ceiling_pps = input.counts.find_ceiling(link, group.filter);
  // An outbound rule downstream drops clients too, so their completed rate understates them. A rule
  // that followed it would leave too few handshakes to show the flood's end.
  if (traffic.vector_complete_count > 0 && !traffic.has_transit && has_outbound_syn_rule(input)) {
    const double peak_pps = get_earlier_peak_pps(assessment.traffic.ceiling_pps);
    assessment.traffic.vector_client_pps =
        std::max(traffic.vector_client_pps, std::min(peak_pps, group.usual_client_pps));
  }
  if (std::optional<LinkCount>& count = assessment.count) {
    assessment.traffic.offered_pps = count->offered_pps *= own_fraction;
    assessment.traffic.peak_pps = count->peak_pps *= own_fraction;
    assessment.traffic.recent_peak_pps = count->recent_peak_pps * own_fraction;
    assessment.traffic.silent_ceiling_pps = count->min_ceiling_pps;
    if (is_current && count->counted_duration >= kEvidenceWindow) {
      assessment.traffic.max_pps = input.counts.find_count(link, group.filter, input.now)->peak_pps;
    }
  }
  const RuleLayers layers = select_rule_layers(input, link, groups, group, assessment.traffic);
  const FloodFigures figures = get_rule_figures(input, link, group, layers, assessment.traffic);
  assessment.decision =
      decide_limit(assessment.traffic, adapt_group(input, link, group), figures, layers);
  add_traversing_shares(input, link, figures, layers, assessment);
  return assessment;
}

Verdicts assess_entries(const PlanInput& input, const LeaseIndex& lease_index) {
  Verdicts verdicts;
  for (const SampleStream* stream : input.streams) {
    // An adjacent link needs the verdicts on the boundaries behind it.
    for (const bool is_adjacent : {false, true}) {
      for (const ConfirmedEntry& entry : stream->found.entries) {
        if ((entry.key.kind == EntryKind::kAdjacent) == is_adjacent)
          assess_entry(input, lease_index, verdicts, *stream, entry);
      }
    }
  }
  return verdicts;
}

}  // namespace bifrost
