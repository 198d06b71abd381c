#include "incident/planning/limit_planner.h"

#include <ranges>

#include "catalog/override_scope.h"
#include "common/protocol_limits.h"
#include "incident/planning/limit_overlaps.h"
#include "lease/limit_request.h"
#include "packet/filter_inclusion.h"

namespace bifrost {
namespace {

using LinkOverride = wire::IncidentEvent::LinkOverride;

// A fallback waits this long for the real entry to be found or limited.
constexpr Duration kFallbackDelay = 5s;
// Leaves time for a renewal and a whole window of new handshakes before the limit would end.
constexpr Duration kProbingDelay = kLimitHoldTime - 3 * kEvidenceWindow;
// Applies when neither the link's probe nor the rule's drop counter shows whether the flood lasts.
constexpr Duration kUnobservedHoldTime = 10min;
// The hold time covers a gap of this length in the counts, and a pause of 45 s after it.
constexpr Duration kMaxShortCountGap = 20s;
// A limit downstream of other entries passes at least this, so that the victim can sample them.
constexpr double kMinDownstreamLimitPps = 10;
// A prefix rule may pass this multiple of the rate of a host rule that it replaces.
constexpr double kMaxEquivalentRateFactor = 1.5;
// The victim receiving this multiple of a rule's rate shows that the flood evades the rule.
constexpr double kMinEvasionFactor = 4;
// Clients whose SYNs are dropped retransmit them, up to this multiple of their normal peak.
constexpr double kMaxRetransmissionFactor = 4;
// A rule matches a host's flood if it matches this many of its samples for each one that it misses.
constexpr size_t kMinMatchedSampleRatio = 32;
// A rise in the clients' delay makes their handshakes look incomplete for less than this.
constexpr Duration kMaxAckDelay = 4s;
// A transfer that starts under a rule is recognized within this time, and its rate meanwhile varies
// by less than this factor.
constexpr Duration kMaxLabellingDelay = 3 * kEvidenceWindow;
constexpr double kMaxTransferRateRatio = 4;
// Rates of replies that differ by less than this fraction are equal within their errors.
constexpr double kReplyMarginFraction = 0.2;
// A flood that has left this many signatures behind on a link will leave the next one too.
constexpr int kMaxAbandonedSignatureCount = 3;

wire::Placement get_placement(EntryKind kind) {
  if (kind == EntryKind::kIngress) return wire::PLACEMENT_INGRESS;
  return kind == EntryKind::kReentry ? wire::PLACEMENT_REENTRY : wire::PLACEMENT_FALLBACK;
}

TrafficFilter update_exemptions(TrafficFilter rule, const IncidentSettings& settings) {
  if (rule.destination == settings.filter.destination) {
    rule.pattern.excluded_sources = settings.exempt_sources;
  }
  return rule;
}

// Keeps the sources that are no longer exempt, if the rule has room for both.
TrafficFilter add_exemptions(TrafficFilter rule, const IncidentSettings& settings) {
  std::vector<Prefix> sources = update_exemptions(rule, settings).pattern.excluded_sources;
  std::ranges::copy(rule.pattern.excluded_sources, std::back_inserter(sources));
  sources = normalize_prefixes(std::move(sources));
  if (sources.size() <= HeaderPattern::kMaxSourceCount) rule.pattern.excluded_sources = sources;
  return rule;
}

// More handshakes fail than congestion explains, but too few are known to exclude chance.
bool needs_more_handshakes(const LinkTraffic& traffic) {
  constexpr uint32_t kMinIncompleteCount = 3;
  constexpr double kMinIncompleteFraction = 0.1;
  return traffic.incomplete_count >= kMinIncompleteCount &&
         traffic.incomplete_count > kMinIncompleteFraction * traffic.get_handshake_count();
}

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

int get_rank(wire::Verdict verdict) {
  return verdict == wire::VERDICT_FLOOD ? 2 : verdict == wire::VERDICT_UNDECIDED ? 1 : 0;
}

// True if `rule` limits the DNS responses or fragments among the UDP packets of `filter`.
bool is_narrower_vector(const TrafficFilter& rule, const TrafficFilter& filter) {
  return filter.vector == wire::VECTOR_UDP && rule.vector != filter.vector &&
         rule.destination == filter.destination && may_overlap(filter, rule);
}

bool is_catch_all_rule(const TrafficFilter& rule) {
  return rule.vector == wire::VECTOR_ANY && !rule.pattern.protocol;
}

bool may_share_vector(const TrafficFilter& first, const TrafficFilter& second) {
  return may_overlap(first, second) || may_overlap(second, first);
}

// Returns the count of the filter of `group` on `link`, with the packets of the earlier groups.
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

// The same without the packets of the earlier groups.
std::optional<LinkCount> count_group(const LinkCounts& counts, const DirectedLink& link,
                                     std::span<const TrafficGroup> groups,
                                     const TrafficGroup& group, TimePoint now) {
  std::optional<LinkCount> count = count_filter(counts, link, groups, group, now);
  if (!count || !group.is_overlapped) return count;
  for (const TrafficGroup& earlier : groups.first(&group - groups.data())) {
    if (!may_overlap(group.filter, earlier.filter)) continue;
    const std::optional<LinkCount> part = counts.find_count(link, earlier.filter, now);
    const bool is_comparable = part && part->counted_duration >= kMinComparableDuration;
    count->offered_pps = is_comparable ? std::max(0.0, count->offered_pps - part->offered_pps) : 0;
  }
  count->peak_pps = count->offered_pps;
  count->peak_time = count->time;
  return count;
}

double estimate_legitimate_loss(const LinkTraffic& traffic, const TrafficGroup& group,
                                const TrafficFilter& rule, const wire::Limit& limit) {
  const double retransmitted_pps = limit.classes().retransmitted_pps();
  const double passed_pps = limit.rate_pps() + retransmitted_pps;
  if (traffic.offered_pps <= passed_pps) return 0;
  const double dropped_fraction = 1 - passed_pps / traffic.offered_pps;
  if (rule == group.filter && (group.is_signature || rule != group.plain_filter)) {
    // A ceiling is twice the normal peak.
    const double normal_pps = std::max(group.ceiling_pps.value_or(0) / 2, group.normal_pps);
    return normal_pps > 0 ? dropped_fraction * group.normal_pps / normal_pps : 0;
  }
  if (group.uses_handshakes && traffic.vector_client_pps == 0) return 0;
  // Clients get through by retransmitting, unless the flood fills that class.
  const double passed_flood_pps = traffic.delivered_pps - traffic.client_pps;
  const bool spares_clients =
      retransmitted_pps > 0 && passed_flood_pps < limit.rate_pps() + 0.75 * retransmitted_pps;
  return spares_clients ? 0 : dropped_fraction;
}

size_t measure_mean_length(std::span<const Sample> samples) {
  size_t length_sum = 0;
  for (const Sample& sample : samples) length_sum += sample.input.get_upper_layer_length();
  return length_sum / std::max<size_t>(1, samples.size());
}

// One group on one link.
struct Judgement {
  const TrafficGroup* group = nullptr;
  LinkTraffic traffic;
  std::optional<LinkCount> count;
  LimitDecision decision;
  wire::Placement placement = wire::PLACEMENT_INGRESS;
  const SampleSet* evidence = nullptr;
  const SampleStream* stream = nullptr;
  bool is_current = false;  // The samples are the victim's latest.
  TimePoint newest_incomplete_time = TimePoint::min();
  TimePoint flood_time = TimePoint::min();  // With a flood verdict: the latest sign of the flood.
};

class LimitPlanner {
 public:
  explicit LimitPlanner(const PlanInput& input) : input_(input), now_(input.now) {
    for (const auto& [key, lease] : input.leases.get_leases()) {
      leased_rules_.insert(key.rule);
      if (key.rule.destination != input.settings.filter.destination && lease.is_held())
        host_leases_.emplace_back(key, lease);
      if (lease.is_in_force() && !input.counts.find_count(key.link, key.rule, now_))
        uncounted_leases_.emplace_back(key, lease);
    }
  }

  LimitPlan plan_limits() {
    for (const SampleStream* stream : input_.streams) {
      // An adjacent link needs the verdicts on the boundaries behind it.
      for (const bool is_adjacent : {false, true}) {
        for (const ConfirmedEntry& entry : stream->found.entries) {
          if ((entry.key.kind == EntryKind::kAdjacent) == is_adjacent) judge_entry(*stream, entry);
        }
      }
    }
    for (const auto& [key, lease] : input_.leases.get_leases()) {
      if (lease.is_held()) keep_limit({key.link, key.rule}, lease);
    }
    for (const auto& [key, lease] : input_.leases.get_leases()) {
      replace_outdated_limit({key.link, key.rule}, lease);
    }
    for (const auto& [key, judgement] : judgements_) create_limit(key, judgement);
    for (const LinkOverride& choice : input_.settings.link_overrides) order_limit(choice);
    std::erase_if(plan_.limits, [&](const auto& element) {
      return get_mode(element.first) == LinkOverride::MODE_LIFTED || is_replaced(element.first) ||
             blocks_signature(element.first, element.second);
    });
    for (auto& [key, desired] : plan_.limits) {
      list_replaceable_leases(key, desired);
      const LinkOverride* choice = find_override(key);
      desired.has_operator_rate = choice != nullptr && !desired.limit.has_classes() &&
                                  choice->rate_pps() == desired.limit.rate_pps();
    }
    measure_unexplained_traffic();
    return std::move(plan_);
  }

 private:
  // A lift precedes a choice for the rule's vector, and that one a choice for all vectors.
  const LinkOverride* find_override(const LimitKey& key) const {
    const LinkOverride* result = nullptr;
    for (const LinkOverride& choice : input_.settings.link_overrides) {
      if (!matches_override(key, choice)) continue;
      if (choice.mode() == LinkOverride::MODE_LIFTED) return &choice;
      if (result == nullptr || choice.vector() == key.rule.vector) result = &choice;
    }
    return result;
  }

  static bool matches_override(const LimitKey& key, const LinkOverride& choice) {
    return get_directed_link(choice) == key.link && applies_to_rule(choice, key.rule);
  }

  LinkOverride::Mode get_mode(const LimitKey& key) const {
    const LinkOverride* choice = find_override(key);
    return choice == nullptr ? LinkOverride::MODE_AUTOMATIC : choice->mode();
  }

  // True if `predicate` holds for a lease at `asn` that may match the same packets as `rule`.
  template <typename Predicate>
  bool has_related_lease(Asn asn, const TrafficFilter& rule, Predicate predicate) const {
    const LeaseController::Leases& leases = input_.leases.get_leases();
    for (auto lease = leases.lower_bound({.link = {.asn = asn}});
         lease != leases.end() && lease->first.link.asn == asn; ++lease) {
      if (predicate(lease->second) && may_share_vector(lease->first.rule, rule)) return true;
    }
    return false;
  }

  // True if such a lease has been desired but not in force since `time`.
  bool has_unenforced_limit(Asn asn, const TrafficFilter& rule, TimePoint time) const {
    return has_related_lease(asn, rule, [&](const TrackedLease& lease) {
      return lease.is_unenforced() && lease.state_time <= time;
    });
  }

  // A lease whose probe is down still limits its flood, and what it passes needs no fallback.
  void record_boundary_flood(const SampleStream& stream, const ConfirmedEntry& entry,
                             size_t group_index) {
    if (entry.key.kind != EntryKind::kBoundary || entry.key.link.direction != wire::DIRECTION_OUT ||
        stream.source != SampleSource::kVictim || !entry.is_in_latest_round ||
        entry.confirmed_duration < kFallbackDelay) {
      return;
    }
    const TrafficFilter& filter = stream.found_groups[group_index].filter;
    double passed_pps = 0;
    for (const auto& [key, lease] : uncounted_leases_) {
      if (may_share_vector(key.rule, filter))
        passed_pps += std::max(lease.get_total_pps(), lease.status->limit().rate_pps());
    }
    if (entry.traffic[group_index].get_rate_pps() <= kMinEvasionFactor * passed_pps) return;
    const Asn next_asn =
        stream.window.get_rounds().back().result->find_link(entry.key.link)->peer_asn;
    boundary_floods_[{entry.key.link.asn, next_asn}].insert(filter);
  }

  bool needs_fallback(const ConfirmedEntry& adjacent, const TrafficFilter& rule) const {
    if (has_unenforced_limit(adjacent.upstream_asn, rule, now_ - kFallbackDelay)) return true;
    const auto floods = boundary_floods_.find({adjacent.upstream_asn, adjacent.key.link.asn});
    return floods != boundary_floods_.end() &&
           std::ranges::any_of(floods->second, [&](const TrafficFilter& flood) {
             return may_share_vector(flood, rule);
           });
  }

  bool may_limit(const ConfirmedEntry& entry, const TrafficFilter& rule) const {
    const DirectedLink& link = entry.key.link;
    if (entry.key.kind <= EntryKind::kReentry) return true;
    if (link.direction != wire::DIRECTION_IN || !input_.leases.allows_fallback(link.asn) ||
        !entry.is_in_latest_round) {
      return false;
    }
    return entry.key.kind == EntryKind::kBoundary ? entry.confirmed_duration >= kFallbackDelay
                                                  : needs_fallback(entry, rule);
  }

  // The sources' samples are taken at different points of the path, and each may miss some. A
  // source whose samples are older than an earlier one's does not describe the current count.
  double get_own_fraction(const DirectedLink& link, const TrafficFilter& filter) const {
    std::optional<double> fraction;
    TimePoint newest_time = TimePoint::min();
    for (const SampleStream* stream : input_.streams) {
      const auto found = stream->found.own_fractions.find({link, filter});
      if (found == stream->found.own_fractions.end() || stream->window.get_rounds().empty())
        continue;
      const TimePoint time = stream->window.get_rounds().back().newest_time;
      newest_time = std::max(newest_time, time);
      if (time + kEvidenceWindow > newest_time)
        fraction = std::max(fraction.value_or(0), found->second);
    }
    return fraction.value_or(1);
  }

  // FlowSpec counts IP options in a packet's length, so a flood can evade a rule with a length.
  bool is_evaded(const DirectedLink& link, const TrafficGroup& group,
                 const LinkTraffic& traffic) const {
    if (!input_.leases.get_rule_support(link).is_router_wide() ||
        (!group.filter.upper_layer_length && !group.filter.pattern.upper_layer_lengths)) {
      return false;
    }
    const TrackedLease* lease = input_.leases.find_enforced_lease({link, group.filter});
    const bool passes_rule = lease != nullptr &&
                             lease->state_time < now_ - kEvidenceWindow - kFallbackDelay &&
                             traffic.delivered_pps > kMinEvasionFactor * lease->get_total_pps() &&
                             traffic.delivered_pps > traffic.offered_pps / 2;
    return passes_rule || input_.leases.find_enforced_lease({link, group.plain_filter}) != nullptr;
  }

  bool is_changing_signatures(const DirectedLink& link, std::span<const TrafficGroup> groups,
                              const TrafficGroup& group, const LinkTraffic& traffic) const {
    // The order in the query may just have placed this signature too.
    const TrackedLease* own_lease = input_.leases.find_enforced_lease({link, group.filter});
    if ((own_lease != nullptr && own_lease->state_time < now_ - kMinComparableDuration) ||
        traffic.get_rate_pps() <= traffic.ceiling_pps.value_or(INFINITY)) {
      return false;
    }
    const auto is_abandoned = [&](const TrafficGroup& other) {
      const TrackedLease* lease = input_.leases.find_enforced_lease({link, other.filter});
      return other.is_signature && other.plain_filter == group.plain_filter && lease != nullptr &&
             lease->count && lease->count->offered_pps < lease->requested.rate_pps() &&
             lease->state_time < now_ - kMinComparableDuration;
    };
    return std::ranges::count_if(groups, is_abandoned) >= kMaxAbandonedSignatureCount;
  }

  Judgement judge_group(const DirectedLink& link, std::span<const TrafficGroup> groups,
                        const TrafficGroup& group, LinkTraffic traffic, double own_fraction,
                        bool is_current) const {
    Judgement judgement{&group, traffic, count_group(input_.counts, link, groups, group, now_)};
    judgement.traffic.ceiling_pps = input_.counts.find_ceiling(link, group.filter);
    if (std::optional<LinkCount>& count = judgement.count) {
      judgement.traffic.offered_pps = count->offered_pps *= own_fraction;
      judgement.traffic.peak_pps = count->peak_pps *= own_fraction;
      judgement.traffic.recent_peak_pps = count->recent_peak_pps * own_fraction;
      judgement.traffic.silent_ceiling_pps = count->min_ceiling_pps;
      if (is_current && count->counted_duration >= kEvidenceWindow) {
        judgement.traffic.max_pps = input_.counts.find_count(link, group.filter, now_)->peak_pps;
      }
    }
    RuleLayers layers = get_rule_layers(group, input_.leases.get_rule_support(link).features());
    if (group.is_signature && (is_evaded(link, group, judgement.traffic) ||
                               is_changing_signatures(link, groups, group, judgement.traffic))) {
      layers.has_signature = false;
    }
    const FloodFigures figures = get_figures(group.filter.vector, judgement.traffic);
    judgement.decision = decide_limit(judgement.traffic, group, figures, layers);
    add_traversing_shares(link, figures, layers, judgement);
    return judgement;
  }

  // The operator's rate reaches the victim only if a rule also passes what other rules have passed.
  void add_traversing_shares(const DirectedLink& link, const FloodFigures& figures,
                             const RuleLayers& layers, Judgement& judgement) const {
    if (!figures.tolerated_pps && !figures.capacity_pps) return;
    LimitDecision& decision = judgement.decision;
    LinkTraffic traffic = judgement.traffic;
    // The flood of another vector may have a signature, and then takes none of the capacity.
    traffic.peak_pps = sum_traversing_pps(input_.leases, {link, decision.filter}, traffic.peak_pps,
                                          figures.tolerated_pps.has_value());
    if (traffic.peak_pps == judgement.traffic.peak_pps) return;
    const LimitDecision raised = decide_limit(traffic, *judgement.group, figures, layers);
    decision.rate_pps = raised.rate_pps;
    decision.probing_pps = raised.probing_pps;
    if (!figures.tolerated_pps) decision.retransmitted_pps = raised.retransmitted_pps;
  }

  // Returns the key of `vector_rates` that would apply to a rule of `vector`.
  Vector get_rate_vector(Vector vector) const {
    return is_udp_part(vector) && !input_.settings.vector_rates.contains(vector) ? wire::VECTOR_UDP
                                                                                 : vector;
  }

  // True if `key` is a rule for DNS responses or fragments whose packets a UDP rule counts too.
  bool is_counted_by_udp_rule(const LeaseKey& key) const {
    if (!is_udp_part(key.rule.vector)) return false;
    TrafficFilter traffic = key.rule;
    traffic.vector = wire::VECTOR_UDP;
    if (!traffic.source_port)
      traffic.source_port = get_vector_definition(key.rule.vector, false).source_port;
    return std::ranges::any_of(input_.leases.find_link_leases(key.link), [&](const auto& element) {
      return element.second.count && includes_filter(element.first.rule, traffic);
    });
  }

  // A rule gets its fraction of the whole flood's tolerated rate, so a vector's rate is scaled up.
  FloodFigures get_figures(Vector vector, const LinkTraffic& traffic) const {
    FloodFigures figures = input_.figures;
    const auto rate = input_.settings.vector_rates.find(get_rate_vector(vector));
    if (rate == input_.settings.vector_rates.end()) return figures;
    const SampleStream& stream = *input_.streams.front();
    double delivered_pps = 0;
    for (size_t index = 0; index < std::min(stream.found.totals.size(), stream.found_groups.size());
         ++index) {
      if (get_rate_vector(stream.found_groups[index].filter.vector) == rate->first)
        delivered_pps += stream.found.totals[index].delivered_pps;
    }
    const double limited_pps = input_.leases.sum_peak_pps([&](const LeaseKey& key) {
      return key.rule.vector == rate->first ||
             (get_rate_vector(key.rule.vector) == rate->first && !is_counted_by_udp_rule(key));
    });
    const double vector_pps =
        std::max({delivered_pps, limited_pps, traffic.get_rate_pps(), kMinFloodPps});
    figures.tolerated_pps = rate->second.pps * std::max(1.0, figures.flood_pps / vector_pps);
    return figures;
  }

  // The counts of a link with transit change with that transit before its samples do. They keep a
  // limit, but a new one rests on the entry's own samples.
  double get_count_fraction(const SampleStream& stream, const ConfirmedEntry& entry,
                            size_t group_index) const {
    const TrafficFilter& filter = stream.found_groups[group_index].filter;
    const DirectedLink& link = entry.key.link;
    if (!has_transit(link, get_placement(entry.key.kind))) return 1;
    const bool is_relayed = entry.has_reentries || entry.key.kind == EntryKind::kAdjacent;
    const double own_fraction = is_relayed ? 1 : get_own_fraction(link, filter);
    if (input_.leases.find_enforced_lease({link, filter}) != nullptr) return own_fraction;
    const std::optional<LinkCount> count = input_.counts.find_count(link, filter, now_);
    if (!count || count->peak_pps == 0) return 0;
    // The samples' rate serves the rate test. Labels show a flood without it, and a few samples can
    // make that look negligible.
    const TrafficGroup& group = stream.found_groups[group_index];
    const bool has_sampled_rate =
        entry.delivered_pps > 0 ||
        (link.direction == wire::DIRECTION_OUT && stream.source == SampleSource::kOffered &&
         input_.streams.front()->found.own_fractions.contains({link, filter}));
    const bool is_labelled = (group.is_signature && group.has_normal_packets) ||
                             entry.traffic[group_index].incomplete_count > 0;
    if (has_sampled_rate && is_labelled) return own_fraction;
    // A signature without normal packets may get the rate test instead.
    const double balance_pps =
        std::min<double>(own_fraction * count->offered_pps, !has_sampled_rate    ? entry.max_own_pps
                                                            : group.is_signature ? kCeilingMarginPps
                                                                                 : 0);
    return std::min(1.0,
                    std::max(balance_pps, entry.groups[group_index].min_pps) / count->peak_pps);
  }

  TimePoint get_flood_time(const Judgement& judgement, const GroupEvidence& evidence) const {
    // A stalled probe stamps its backlog late.
    const Duration max_delay = evidence.samples.error_before;
    if (judgement.decision.reason == wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE) {
      return evidence.newest_incomplete_time - max_delay;
    }
    const std::optional<LinkCount>& count = judgement.count;
    if (judgement.decision.reason == wire::VERDICT_REASON_ABOVE_CEILING && count) {
      const double ceiling_pps =
          judgement.traffic.ceiling_pps.value_or(judgement.group->ceiling_pps.value_or(0));
      if (count->offered_pps > ceiling_pps) return count->time;
      if (count->peak_pps > ceiling_pps) return count->peak_time;
    }
    return evidence.samples.get_newest_time() - max_delay;
  }

  // True if most samples of `entry` crossed exits that other samples show to be first entries.
  bool follows_named_exit(const SampleStream& stream, const ConfirmedEntry& entry) const {
    const auto exits = stream.detour_exits.find(entry.key.link);
    if (exits == stream.detour_exits.end()) return false;
    double fraction = 0;
    for (const auto& [exit, exit_fraction] : exits->second) {
      const auto is_entry = [&key = exit](const SampleStream* each) {
        return std::ranges::count(each->found.entries, EntryKey{key}, &ConfirmedEntry::key) > 0;
      };
      if (std::ranges::any_of(input_.streams, is_entry)) fraction += exit_fraction;
    }
    return fraction > 0.5;
  }

  // For display: packets reenter on the link, and its other packets are no flood. Once the first
  // entry is limited, the samples may miss the few that still do.
  bool is_reentry(const SampleStream& stream, const ConfirmedEntry& entry) const {
    if (entry.key.kind == EntryKind::kIngress && follows_named_exit(stream, entry)) return true;
    const auto leases = input_.leases.find_link_leases(entry.key.link) | std::views::values;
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
      if (const auto count = input_.counts.find_count(entry.key.link, group.filter, now_)) {
        own.ceiling_pps = count->ceiling_pps;
        own.offered_pps = count->offered_pps * own.sample_count / entry.traffic[index].sample_count;
      }
      if (decide_limit(own, group, input_.figures, {}).is_flood()) return false;
      // Behind a limit, a flood has too few samples for a verdict of its own.
      if (group.is_signature && 2 * own.sample_count > entry.traffic[index].sample_count &&
          std::ranges::any_of(leases, &TrackedLease::is_in_force)) {
        return false;
      }
    }
    return true;
  }

  // A rule on all ACKs makes the link's clients look like a SYN flood.
  bool drops_acks(const DirectedLink& link) const {
    return std::ranges::any_of(input_.counts.list_rules(), [&](const auto& element) {
      const auto& [rule_link, rule] = element;
      TrafficFilter plain{rule.destination, wire::VECTOR_TCP_ACK};
      if (rule.vector == wire::VECTOR_ANY) plain.vector = rule.vector;
      plain.pattern.excluded_sources = rule.pattern.excluded_sources;
      return rule_link == link && rule == plain;
    });
  }

  LinkTraffic build_traffic(const SampleStream& stream, const ConfirmedEntry& entry,
                            size_t group_index) const {
    LinkTraffic traffic = entry.traffic[group_index];
    traffic.has_transit = has_transit(entry.key.link, get_placement(entry.key.kind));
    const GroupEvidence& evidence = entry.groups[group_index];
    const bool has_outage = input_.streams.front()->shows_outage(entry.key.link, evidence, traffic);
    traffic.has_stalled_handshakes |= has_outage;
    traffic.has_final_handshakes =
        traffic.incomplete_count > 0 && !has_outage && !drops_acks(entry.key.link) &&
        ((stream.source != SampleSource::kVictim && !traffic.has_retransmitted_failures) ||
         evidence.failures.end - evidence.failures.start >= kMaxAckDelay);
    const TrafficGroup& group = stream.found_groups[group_index];
    const TrafficFilter& filter = group.filter;
    // The victim's usual clients lack the signature of a flood that is already limited.
    traffic.has_final_handshakes |=
        group.is_signature && !group.needs_link_evidence && leased_rules_.contains(filter);
    const std::optional<LinkCount> count = input_.counts.find_count(entry.key.link, filter, now_);
    traffic.is_peak_stale = count && count->peak_time < entry.oldest_time - kEvidenceWindow &&
                            input_.leases.find_link_leases(entry.key.link).empty();
    // The counts are current, so the clients that raise the ceiling of ACKs must be too.
    bool has_clients = false;
    const auto get_link = [](const ConfirmedEntry& each) -> auto& { return each.key.link; };
    for (const ConfirmedEntry& own : std::ranges::equal_range(input_.streams.front()->found.entries,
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
    return traffic;
  }

  void judge_entry(const SampleStream& stream, const ConfirmedEntry& entry) {
    const DirectedLink& link = entry.key.link;
    if (entry.key.kind == EntryKind::kAdjacent && !may_limit(entry, input_.settings.filter)) return;
    JudgedEntry judged{.kind = is_reentry(stream, entry) ? EntryKind::kReentry : entry.key.kind,
                       .upstream_asn = entry.upstream_asn,
                       .confirmation = entry.confirmation};
    std::pair<int, uint32_t> best_rank{-1, 0};
    for (size_t index = 0; index < entry.groups.size(); ++index) {
      const GroupEvidence& evidence = entry.groups[index];
      if (entry.traffic[index].sample_count == 0) continue;
      const TrafficGroup& group = stream.found_groups[index];
      Judgement judgement = judge_group(
          link, stream.found_groups, group, build_traffic(stream, entry, index),
          get_count_fraction(stream, entry, index), stream.source == SampleSource::kVictim);
      // A limit at the reentry removes the flood from this link's samples, but not its clients.
      if (const LimitDecision detour =
              decide_limit(entry.detour_traffic[index], group, input_.figures, {});
          detour.reason == wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE) {
        judgement.decision.verdict = detour.verdict;
        judgement.decision.reason = detour.reason;
      }
      const auto is_backscatter = [&](const SampleStream* each) {
        return each->backscatter.explains_traffic(link, group.filter, evidence.samples,
                                                  entry.traffic[index].delivered_pps);
      };
      if (std::ranges::any_of(input_.streams, is_backscatter)) {
        judgement.decision.verdict = wire::VERDICT_LEGITIMATE;
        judgement.decision.reason = wire::VERDICT_REASON_OUTSIDE_SIGNATURE;
      }
      // Uploads do not show the clients that a rule must spare.
      judgement.decision.is_provisional |=
          stream.source == SampleSource::kOffered && group.uses_handshakes;
      // The samples of other groups confirm the link, but not that it carries this one.
      if (judgement.decision.is_flood() &&
          (!evidence.is_confirmed || may_be_new_client_acks(stream, entry, index))) {
        judgement.decision.verdict = wire::VERDICT_UNDECIDED;
        judgement.decision.reason = wire::VERDICT_REASON_TOO_FEW_LABELS;
      }
      const LinkTraffic& traffic = judgement.traffic;
      const LimitDecision& decision = judgement.decision;
      judgement.placement = get_placement(judged.kind);
      judgement.evidence = &evidence.samples;
      judgement.stream = &stream;
      judgement.is_current = stream.source == SampleSource::kVictim;
      judgement.newest_incomplete_time = evidence.newest_incomplete_time;
      if (decision.is_flood()) {
        judgement.flood_time = get_flood_time(judgement, evidence);
        plan_.flood_time = std::max(plan_.flood_time, judgement.flood_time);
        plan_.vectors.insert(group.filter.vector);
        record_boundary_flood(stream, entry, index);
      }
      judged.normal_count += traffic.complete_count;
      judged.suspect_count += group.is_signature ? traffic.sample_count - traffic.complete_count
                                                 : traffic.incomplete_count;
      const std::pair rank(
          traffic.sample_count >= kMinGroupSampleCount ? get_rank(decision.verdict) : -1,
          traffic.sample_count);
      if (rank > best_rank) {
        best_rank = rank;
        judged.verdict = decision.verdict;
        judged.reason = decision.reason;
        judged.ceiling_pps = traffic.ceiling_pps ? traffic.ceiling_pps : group.ceiling_pps;
      }
      const bool has_own_rule =
          decision.filter == group.filter &&
          group.filter.pattern.sources.size() <= HeaderPattern::kMaxSourceCount;
      if (may_limit(entry, group.filter) && (!group.is_solicited || has_own_rule))
        add_judgement({link, decision.filter}, judgement);
    }
    const bool is_listed = entry.key.kind <= EntryKind::kReentry ||
                           (entry.key.kind == EntryKind::kBoundary && entry.is_in_latest_round);
    if (is_listed) add_entry(link, judged);
  }

  // A flood in any stream counts. Otherwise the earliest stream that can decide does.
  void add_entry(const DirectedLink& link, const JudgedEntry& judged) {
    const auto get_precedence = [](const JudgedEntry& entry) {
      return std::tuple(entry.verdict == wire::VERDICT_FLOOD, -static_cast<int>(entry.kind),
                        entry.verdict != wire::VERDICT_UNDECIDED);
    };
    JudgedEntry& entry = plan_.entries.try_emplace(link, judged).first->second;
    if (get_precedence(judged) > get_precedence(entry)) entry = judged;
  }

  void add_judgement(const LimitKey& key, const Judgement& judgement) {
    const auto [known, is_new] = judgements_.try_emplace(key, judgement);
    Judgement& best = known->second;
    if (is_new) return;
    // A plain rule stands in for several groups, and a few stray samples must not determine it.
    const auto get_precedence = [](const Judgement& each) {
      return std::pair(each.decision.is_flood(), each.traffic.sample_count);
    };
    if (judgement.stream == best.stream && get_precedence(judgement) > get_precedence(best)) {
      const TimePoint flood_time = std::max(best.flood_time, judgement.flood_time);
      best = judgement;
      best.flood_time = flood_time;
    }
    if (!judgement.decision.is_flood()) return;
    // A later stream has older samples or no handshakes, so it only supplies what the first lacks.
    if (best.decision.is_flood() || input_.leases.find_enforced_lease(key) != nullptr) {
      best.flood_time = std::max(best.flood_time, judgement.flood_time);
    } else {
      best = judgement;
    }
  }

  void apply_operator_rate(const LimitKey& key, wire::Limit& limit) const {
    const LinkOverride* choice = find_override(key);
    if (choice == nullptr || !choice->has_rate_pps()) return;
    if (choice->mode() == LinkOverride::MODE_AUTOMATIC) {
      return limit.set_rate_pps(std::max(limit.rate_pps(), choice->rate_pps()));
    }
    // Release 0.4.0 stored rates of 0, which no member accepts.
    limit.set_rate_pps(choice->rate_pps() > 0 ? choice->rate_pps() : 1);
    limit.clear_classes();  // Their packets would pass in addition.
  }

  // Returns a lower bound on the part of `count` that the link's other rules leave to that of
  // `key`.
  double bound_received_pps(const LimitKey& key, const LinkCount& count) const {
    double received_pps = count.offered_pps;
    for (const auto& [other, lease] : input_.leases.find_link_leases(key.link)) {
      if (other.rule != key.rule && lease.is_in_force() && lease.count)
        received_pps -= lease.count->offered_pps;
    }
    return received_pps;
  }

  DesiredLimit build_limit(const LimitKey& key, const Judgement& judgement) const {
    DesiredLimit desired{.limit = build_wire_limit(key.link.id, key.link.direction,
                                                   judgement.decision, judgement.placement),
                         .evidence = judgement.evidence,
                         .flood_time = judgement.flood_time,
                         .flood_pps = judgement.traffic.get_rate_pps(),
                         .delivered_pps = judgement.traffic.delivered_pps,
                         .flood_threshold_pps = judgement.decision.flood_threshold_pps,
                         .is_manual = get_mode(key) != LinkOverride::MODE_AUTOMATIC};
    if (const auto& min_rate = input_.settings.min_automatic_rate) {
      const double link_fraction =
          desired.flood_pps / std::max({input_.figures.flood_pps, desired.flood_pps, kMinFloodPps});
      desired.limit.set_rate_pps(
          std::max(desired.limit.rate_pps(), std::ceil(link_fraction * min_rate->pps)));
    }
    if (has_transit(key.link, judgement.placement) ||
        judgement.placement == wire::PLACEMENT_REENTRY) {
      desired.limit.set_rate_pps(std::max(desired.limit.rate_pps(), kMinDownstreamLimitPps));
    }
    if (judgement.evidence != nullptr && matches_only_flood(*judgement.group, judgement.decision) &&
        input_.leases.get_rule_support(key.link).is_router_wide()) {
      desired.limit.set_mean_length(measure_mean_length(judgement.evidence->samples));
    }
    apply_operator_rate(key, desired.limit);
    desired.count = input_.counts.find_count(key.link, key.rule, now_);
    // Samples from before the rule do not show what it passes.
    LinkTraffic traffic = judgement.traffic;
    const TrackedLease* lease = input_.leases.find_enforced_lease(key);
    if (lease == nullptr || (judgement.evidence != nullptr && judgement.decision.has_classes() &&
                             judgement.evidence->get_oldest_time() < lease->state_time)) {
      traffic.delivered_pps = 0;
    }
    // A rule on all traffic also receives the other groups, which its group's count lacks.
    if (is_catch_all_rule(key.rule) && desired.count)
      traffic.offered_pps = std::max(traffic.offered_pps, bound_received_pps(key, *desired.count));
    desired.legitimate_loss =
        estimate_legitimate_loss(traffic, *judgement.group, key.rule, desired.limit);
    return desired;
  }

  void create_limit(const LimitKey& key, const Judgement& judgement) {
    if (judgement.flood_time < now_ - kMaxFloodSampleAge) return;
    plan_.limits.try_emplace(key, build_limit(key, judgement));
  }

  // Returns the judgement of a lease's traffic, by counts alone if the link has too few samples.
  std::optional<Judgement> judge_lease(const LimitKey& key, const TrackedLease& lease) const {
    const auto known = judgements_.find(key);
    std::optional<Judgement> best;
    if (known != judgements_.end()) best = known->second;
    // Uploads have no handshakes, so their threshold is only the ceiling.
    if (best && (best->is_current || best->decision.is_flood() || !best->decision.is_provisional))
      return best;
    const std::vector<TrafficGroup>& groups = input_.streams.front()->groups;
    const wire::Placement placement = lease.requested.placement();
    // A plain rule also stands in for the signatures that have no rule on the link.
    for (const TrafficGroup& group : groups) {
      if (key.rule != group.filter && (key.rule != group.plain_filter || group.is_solicited))
        continue;
      const double own_fraction =
          has_transit(key.link, placement) ? get_own_fraction(key.link, group.filter) : 1;
      Judgement judgement = judge_group(key.link, groups, group, {}, own_fraction, true);
      judgement.placement = placement;
      if (judgement.decision.filter != key.rule) {
        if (input_.leases.find_enforced_lease({key.link, judgement.decision.filter}) != nullptr)
          continue;
        judgement.decision.is_provisional = true;
      }
      if (judgement.traffic.offered_pps > judgement.decision.flood_threshold_pps) return judgement;
      if (!best && group.filter == key.rule) best = judgement;
    }
    return best;
  }

  // Clients can exceed a limit too, but then the handshakes that pass it complete.
  bool passes_only_clients(const DirectedLink& link, const Judgement& judgement) const {
    // A flood to closed ports fills the rule's plain rate without any failed handshake.
    if (judgement.traffic.unserved_pps > judgement.decision.rate_pps / 2) return false;
    // Few of them may pass, so that some windows lack the link.
    const auto& client_times = input_.streams.front()->client_times;
    if (const auto time = client_times.find(link);
        judgement.group->uses_handshakes &&
        (!judgement.group->is_signature || judgement.decision.filter != judgement.group->filter) &&
        time != client_times.end() && time->second > now_ - kMaxShortCountGap &&
        judgement.traffic.incomplete_count == 0) {
      return true;
    }
    return judgement.decision.reason == wire::VERDICT_REASON_HANDSHAKES_COMPLETE ||
           (judgement.traffic.complete_count >= kMinClientHandshakeCount &&
            judgement.traffic.incomplete_count == 0);
  }

  // Returns the highest count that the link's clients alone can cause behind a plain SYN rule.
  // Their samples understate it, because the rule drops them too. The ceiling may have learned the
  // flood, so the count must also have halved, or be near what the rule passes.
  static double bound_client_pps(const Judgement& judgement, const TrackedLease& lease) {
    const TrafficFilter& rule = judgement.decision.filter;
    if (judgement.group->is_signature || rule != judgement.group->plain_filter ||
        rule.vector != wire::VECTOR_TCP_SYN)
      return 0;
    const double peak_pps = (judgement.traffic.ceiling_pps.value_or(0) - kCeilingMarginPps) / 2;
    const double unsampled_pps =
        judgement.evidence == nullptr ? 2 * (lease.get_total_pps() - kCeilingMarginPps) : 0;
    return std::min(kMaxRetransmissionFactor * peak_pps,
                    std::max(lease.max_offered_pps / 2, unsampled_pps));
  }

  // Most of the flood is gone, and only handshakes can show whether the rest are clients.
  bool may_starve_new_clients(const Judgement& judgement, const TrackedLease& lease) const {
    return judgement.group->uses_handshakes && !input_.figures.tolerated_pps &&
           judgement.decision.filter == judgement.group->plain_filter &&
           judgement.decision.retransmitted_pps == 0 && lease.count &&
           lease.count->offered_pps > 0 && lease.count->offered_pps < lease.max_offered_pps / 2;
  }

  // A limit also drops bursts of legitimate traffic, so its drops during a short gap mean nothing.
  TimePoint infer_unobserved_flood_time(const TrackedLease& lease) const {
    if (lease.count_time > now_ - kMaxShortCountGap) return TimePoint::min();
    const bool was_flooding = lease.flood_time >= lease.count_time - kEvidenceWindow;
    if (!lease.status->has_dropped_packet_count()) {
      return was_flooding ? std::min(now_, lease.count_time + kUnobservedHoldTime)
                          : TimePoint::min();
    }
    return was_flooding || lease.drop_time > lease.count_time + kEvidenceWindow ? lease.drop_time
                                                                                : TimePoint::min();
  }

  // The link's samples lead to entries of the next member, whose limits now remove the flood.
  bool is_superseded_fallback(const DirectedLink& link, const TrackedLease& lease) const {
    if (lease.requested.placement() != wire::PLACEMENT_FALLBACK) return false;
    const std::optional<LinkCount> count =
        input_.counts.find_count(link, input_.settings.filter, now_);
    if (!count || count->offered_pps > count->peak_pps / 2) return false;
    bool is_superseded = false;
    for (const ConfirmedEntry& entry : input_.streams.front()->found.entries) {
      if (entry.key.link != link) continue;
      if (may_limit(entry, input_.settings.filter)) return false;
      is_superseded |= entry.key.kind == EntryKind::kAdjacent &&
                       input_.leases.enforces_all_limits(entry.upstream_asn);
    }
    return is_superseded;
  }

  // The fallback faces a flood entry that an operator has lifted, and no entry that needs it.
  bool is_lifted_fallback(const LimitKey& key, const TrackedLease& lease) const {
    if (lease.requested.placement() != wire::PLACEMENT_FALLBACK) return false;
    bool is_lifted = false;
    for (const SampleStream* stream : input_.streams) {
      for (const ConfirmedEntry& entry : stream->found.entries) {
        if (entry.key.link != key.link) continue;
        if (entry.key.kind != EntryKind::kAdjacent) {
          if (stream->source == SampleSource::kVictim || may_limit(entry, key.rule)) return false;
          continue;
        }
        if (has_unenforced_limit(entry.upstream_asn, key.rule, TimePoint::max())) return false;
        // A boundary inside that member stands for entries that no probe shows.
        if (std::ranges::any_of(stream->found.entries, [&](const ConfirmedEntry& other) {
              const auto judged = plan_.entries.find(other.key.link);
              return other.key.kind == EntryKind::kBoundary &&
                     other.key.link.asn == entry.upstream_asn &&
                     (judged == plan_.entries.end() ||
                      judged->second.verdict != wire::VERDICT_LEGITIMATE);
            })) {
          return false;
        }
        is_lifted |= std::ranges::any_of(plan_.entries, [&](const auto& element) {
          const auto& [link, judged] = element;
          return link.asn == entry.upstream_asn && judged.verdict == wire::VERDICT_FLOOD &&
                 get_mode({link, key.rule}) == LinkOverride::MODE_LIFTED;
        });
      }
    }
    return is_lifted;
  }

  // True if requests explain all of the vector's replies, including the dropped ones, and the count
  // of `lease` has them: it is most of them, or it is above the margin of that comparison and has
  // not been constant.
  static bool explains_count(const TrafficGroup& solicited, const TrackedLease& lease) {
    return solicited.requested_pps > 0 && solicited.filter.pattern.sources.empty() && lease.count &&
           lease.count->offered_pps > kReplyMarginFraction * solicited.requested_pps &&
           (lease.count->offered_pps > solicited.requested_pps / 2 ||
            lease.min_peak_pps < (1 - kReplyMarginFraction) * lease.max_offered_pps);
  }

  // What the victim's samples show about the hosts of a solicited group on one link.
  struct SampledHosts {
    double delivered_pps = 0;
    // The victim answers all their ports. A flood that forges such a host's address has others.
    bool are_all_answered = false;
  };

  SampledHosts find_sampled_hosts(const DirectedLink& link, const TrafficGroup& solicited) const {
    const SampleStream& stream = *input_.streams.front();
    const auto group =
        std::ranges::find(stream.found_groups, solicited.filter, &TrafficGroup::filter);
    const auto entry =
        std::ranges::find(stream.found.entries, EntryKey{link}, &ConfirmedEntry::key);
    if (group == stream.found_groups.end() || entry == stream.found.entries.end()) return {};
    const auto is_answered = [&](const Sample& sample) {
      const DigestInput& input = sample.input;
      return solicited.answered_keys.contains(
          {input.get_source(), input.get_source_port(), input.get_destination_port()});
    };
    const size_t index = group - stream.found_groups.begin();
    const GroupEvidence& evidence = entry->groups[index];
    return {entry->traffic[index].delivered_pps,
            evidence.is_confirmed && std::ranges::all_of(evidence.samples.samples, is_answered)};
  }

  // Returns the highest rate that the packets of `solicited` can offer to the rule of `lease`. A
  // flood may forge their sources, but it does not slow down under the rule as a transfer does.
  static double bound_solicited_pps(const TrafficGroup& solicited, const TrackedLease& lease) {
    // Otherwise, a count that has neither paused nor halved is still the flood's.
    if (!explains_count(solicited, lease) && lease.pause.time == TimePoint::min() &&
        (!lease.count || lease.count->offered_pps > lease.max_offered_pps / 2)) {
      return 0;
    }
    if (solicited.requested_pps > 0) return solicited.requested_pps;
    return kMaxTransferRateRatio *
           std::max(lease.get_total_pps(), lease.status->limit().rate_pps());
  }

  // Returns upper bounds on the parts of the rate and the peak of `total` that are from `earlier`.
  std::pair<double, double> bound_earlier_group(const DirectedLink& link, const TrackedLease& lease,
                                                const TrafficGroup& earlier,
                                                const LinkCount& total) const {
    const std::optional<LinkCount> part = input_.counts.find_count(link, earlier.filter, now_);
    const bool is_comparable = part && part->counted_duration >= kMinComparableDuration;
    const bool covers_peak = is_comparable && part->time - part->counted_duration <
                                                  total.peak_time - kMinComparableDuration;
    double offered_pps = is_comparable ? part->offered_pps : INFINITY;
    double peak_pps = covers_peak ? part->peak_pps : INFINITY;
    if (!earlier.is_solicited || earlier.filter.pattern.sources.empty())
      return {offered_pps, peak_pps};

    // The count of a list of hosts restarts with each change, which ordinary clients cause often.
    const SampledHosts hosts = find_sampled_hosts(link, earlier);
    const double rule_pps = std::max(lease.get_total_pps(), lease.status->limit().rate_pps());
    // A rule drops all sources alike, so they have the same fraction of its input and its output.
    const bool are_minority = hosts.delivered_pps < rule_pps / 2;
    if (are_minority && !is_comparable) offered_pps = total.offered_pps / 2;
    if (!hosts.are_all_answered || are_minority)
      offered_pps = std::min(offered_pps, bound_solicited_pps(earlier, lease));
    if (is_comparable || are_minority)
      peak_pps = std::max(part ? part->peak_pps : 0, kMaxTransferRateRatio / 2 * rule_pps);
    return {offered_pps, peak_pps};
  }

  // For a new limit, count_group() takes an uncertain difference for 0. That would end the limit of
  // `lease` during its flood, so this returns a lower bound. Absent if `group` overlaps no other.
  std::optional<LinkCount> bound_overlapped_count(const DirectedLink& link,
                                                  const TrackedLease& lease,
                                                  const TrafficGroup& group) const {
    const std::vector<TrafficGroup>& groups = input_.streams.front()->groups;
    const auto own = std::ranges::find_if(groups, [&](const TrafficGroup& each) {
      return each.filter == group.filter && each.is_overlapped;
    });
    const std::optional<LinkCount> total = count_filter(input_.counts, link, groups, group, now_);
    if (!group.is_overlapped || own == groups.end() || !total) return std::nullopt;
    LinkCount rest = *total;
    for (const TrafficGroup& earlier : std::ranges::subrange(groups.begin(), own)) {
      if (!may_overlap(group.filter, earlier.filter)) continue;
      const auto [offered_pps, peak_pps] = bound_earlier_group(link, lease, earlier, *total);
      rest.offered_pps = std::max(0.0, rest.offered_pps - offered_pps);
      rest.peak_pps -= peak_pps;
    }
    // A small difference between two peaks may be their error.
    if (rest.peak_pps <= std::max(rest.offered_pps, total->peak_pps / 2)) {
      rest.peak_pps = rest.offered_pps;
      rest.peak_time = rest.time;
    }
    return rest;
  }

  // Returns the part of `count` that can be the flood of the judged group.
  LinkCount remove_solicited_traffic(const DirectedLink& link, const TrackedLease& lease,
                                     const TrafficGroup& group, LinkCount count) const {
    if (const auto rest = bound_overlapped_count(link, lease, group)) count = *rest;
    double max_host_pps = 0;
    for (const TrafficGroup& solicited : input_.streams.front()->groups) {
      if (!solicited.is_solicited || !may_overlap(group.filter, solicited.filter)) continue;
      const double max_pps = bound_solicited_pps(solicited, lease);
      if (solicited.filter.pattern.sources.empty()) {
        count.offered_pps -= std::min(solicited.requested_pps, max_pps);
        count.peak_pps -= std::min(solicited.requested_pps, max_pps);
        continue;
      }
      max_host_pps += find_sampled_hosts(link, solicited).are_all_answered ? INFINITY : max_pps;
    }
    const auto narrowed = input_.counts.find_narrowed_count(link, group.filter, now_);
    if (narrowed && group.is_signature &&
        count.offered_pps - narrowed->offered_pps <= max_host_pps) {
      count.offered_pps = std::min(count.offered_pps, narrowed->offered_pps);
      count.peak_pps = std::min(count.peak_pps, narrowed->peak_pps);
      count.peak_time = narrowed->peak_time;
      count.counted_duration = narrowed->counted_duration;
    }
    return count;
  }

  // A rule hides most of a transfer that starts under it, so its counts come before the samples
  // that show it to be solicited. `flood_count` lacks the solicited traffic, and `rule_count` has
  // it.
  bool has_solicited_rise(const LimitKey& key, const FloodPause& pause, const LinkCount& rule_count,
                          const LinkCount& flood_count, double threshold_pps) const {
    const auto is_solicited = [&](const TrafficGroup& group) {
      return group.is_solicited && may_overlap(key.rule, group.filter);
    };
    return pause.time > now_ - kMaxLabellingDelay && rule_count.offered_pps > threshold_pps &&
           flood_count.offered_pps <= threshold_pps &&
           flood_count.counted_duration >= kMinComparableDuration &&
           pause.max_later_pps <= kMaxTransferRateRatio * rule_count.offered_pps &&
           std::ranges::any_of(input_.streams.front()->groups, is_solicited);
  }

  // A driver that discovers a lease assumes a flood at that time. True if no packet has matched the
  // rule since well before it. The drops count too, because XDP hides them from the probe.
  bool has_refuted_flood_time(const TrackedLease& lease,
                              const std::optional<LinkCount>& count) const {
    return count && count->peak_pps == 0 && count->offered_pps == 0 &&
           count->counted_duration > kMaxFloodSampleAge &&
           lease.flood_time > count->time - kMaxFloodSampleAge &&
           lease.drop_time < now_ - kMaxShortCountGap;
  }

  // Classes pass clients first, so most sampled handshakes complete. A crowd also multiplies the
  // count, but the SYNs that it gets through the plain rate do not fail.
  static bool hides_new_flood(const Judgement& judgement, const LinkCount& count,
                              double threshold_pps) {
    constexpr uint32_t kMinIncompleteCount = 10;
    const LinkTraffic& traffic = judgement.traffic;
    return traffic.incomplete_count >= kMinIncompleteCount &&
           traffic.delivered_pps * traffic.incomplete_count / traffic.get_handshake_count() >
               judgement.decision.rate_pps / 4 &&
           count.offered_pps > kMaxRetransmissionFactor * threshold_pps;
  }

  void keep_limit(const LimitKey& key, const TrackedLease& lease) {
    const std::optional<Judgement> judgement = judge_lease(key, lease);
    DesiredLimit desired{.limit = lease.requested,
                         .count = input_.counts.find_count(key.link, key.rule, now_)};
    std::optional<LinkCount> count = desired.count;
    double threshold_pps = lease.get_total_pps();
    if (judgement) {
      desired = build_limit(key, *judgement);
      // A member of release 0.3.0 counts a plain rule's match, but not the signature within it.
      if (judgement->count) {
        count = remove_solicited_traffic(key.link, lease, *judgement->group, *judgement->count);
        threshold_pps =
            std::max({judgement->decision.flood_threshold_pps, bound_client_pps(*judgement, lease),
                      judgement->decision.is_provisional ? lease.requested.rate_pps() : 0});
      }
    }
    // The rule stays as it is while its link's share of the flood, transit or clients are unknown.
    const bool lacks_samples = judgement && judgement->evidence == nullptr &&
                               !judgement->group->is_signature &&
                               (desired.limit.rate_pps() < lease.requested.rate_pps() ||
                                desired.limit.classes().retransmitted_pps() <
                                    lease.requested.classes().retransmitted_pps());
    // Only an operator's order explains a lease that came into force without a flood.
    const bool lacks_flood =
        std::max(desired.flood_time, lease.flood_time) < lease.state_time - kLimitHoldTime;
    if (!count || lacks_samples ||
        (judgement &&
         (!judgement->count || (judgement->decision.is_provisional && !lacks_flood))) ||
        (desired.evidence == nullptr && has_transit(key.link, desired.limit.placement()))) {
      desired.limit = lease.requested;
      apply_operator_rate(key, desired.limit);
    }
    const LinkOverride::Mode mode = get_mode(key);
    desired.is_manual = mode != LinkOverride::MODE_AUTOMATIC;
    desired.hides_flood =
        lacks_flood && judgement && count && hides_new_flood(*judgement, *count, threshold_pps);
    if (desired.hides_flood) {
      desired.flood_time = count->time;
    } else if (lacks_flood || (desired.flood_time < now_ - kLimitHoldTime &&
                               has_refuted_flood_time(lease, desired.count))) {
      if (is_ordered(mode, desired, lease)) plan_.limits.insert_or_assign(key, std::move(desired));
      return;
    }
    TimePoint& flood_time = desired.flood_time;
    FloodPause& pause = desired.pause = lease.pause;
    desired.corrects_flood_time =
        count && desired.count &&
        has_solicited_rise(key, pause, *desired.count, *count, threshold_pps);
    flood_time =
        std::max(flood_time, desired.corrects_flood_time ? pause.flood_time : lease.flood_time);
    if (!count) {
      flood_time = std::max(flood_time, infer_unobserved_flood_time(lease));
    } else if (count->peak_pps > threshold_pps &&
               !(judgement && passes_only_clients(key.link, *judgement))) {
      flood_time =
          std::max(flood_time, count->offered_pps > threshold_pps ? count->time : count->peak_time);
    } else if (judgement && count->offered_pps > threshold_pps &&
               judgement->decision.retransmitted_pps > 0) {
      // Classes pass mostly clients, so every failed handshake counts.
      flood_time = std::max(flood_time, judgement->newest_incomplete_time);
    }
    if (desired.count && desired.count->counted_duration >= kMinComparableDuration) {
      pause.max_later_pps = std::max(pause.max_later_pps, desired.count->offered_pps);
      if (desired.corrects_flood_time || desired.count->offered_pps <= threshold_pps)
        pause = {desired.count->time, flood_time};
    }
    if (judgement && flood_time < now_ - kProbingDelay) {
      desired.limit.set_rate_pps(
          std::max(desired.limit.rate_pps(), judgement->decision.probing_pps));
      apply_operator_rate(key, desired.limit);
    }
    if (judgement && may_starve_new_clients(*judgement, lease)) {
      desired.limit.set_rate_pps(std::max(desired.limit.rate_pps(), kMinDownstreamLimitPps));
      apply_operator_rate(key, desired.limit);
    }
    if (!desired.is_manual && is_superseded_fallback(key.link, lease)) return;
    if (!desired.is_manual && is_lifted_fallback(key, lease)) return;
    if (!desired.is_manual && !judgement && is_replaced_by_vector_rules(key)) return;
    if (flood_time > now_ - kLimitHoldTime || is_ordered(mode, desired, lease)) {
      plan_.limits.insert_or_assign(key, std::move(desired));
    }
  }

  // Release 0.3.0 ordered one rule for all vectors. Its count includes the clients and what the
  // vectors' own rules drop, so it would never end.
  bool is_replaced_by_vector_rules(const LimitKey& key) const {
    if (!is_catch_all_rule(key.rule)) return false;
    bool has_vector_rule = false;
    for (const auto& [other, lease] : input_.leases.find_link_leases(key.link)) {
      if (other.rule == key.rule || !includes_filter(key.rule, other.rule)) continue;
      if (!lease.is_in_force() || lease.state_time > now_ - kMinComparableDuration) return false;
      has_vector_rule = true;
    }
    return has_vector_rule;
  }

  // True if the operator's `mode` keeps `lease`, with or without a flood.
  bool is_ordered(LinkOverride::Mode mode, const DesiredLimit& desired,
                  const TrackedLease& lease) const {
    if (mode != LinkOverride::MODE_ORDERED) return mode == LinkOverride::MODE_PINNED;
    return desired.count ? desired.count->peak_pps > desired.limit.rate_pps()
                         : lease.count_time > now_ - kUnobservedHoldTime;
  }

  // An operator's order applies to the link's largest group, unless the link has a limit.
  void order_limit(const LinkOverride& choice) {
    const DirectedLink link = get_directed_link(choice);
    const bool is_pinned = choice.mode() == LinkOverride::MODE_PINNED;
    if (!is_pinned && choice.mode() != LinkOverride::MODE_ORDERED) return;
    const auto is_matched = [&](const auto& element) {
      return matches_override(element.first, choice);
    };
    if (std::ranges::any_of(plan_.limits, is_matched)) return;
    const std::pair<const LimitKey, Judgement>* largest = nullptr;
    for (auto element = judgements_.lower_bound({link});
         element != judgements_.end() && element->first.link == link; ++element) {
      if (!is_matched(*element)) continue;
      if (largest == nullptr ||
          element->second.traffic.sample_count > largest->second.traffic.sample_count) {
        largest = &*element;
      }
    }
    if (largest == nullptr) return;
    DesiredLimit desired = build_limit(largest->first, largest->second);
    if (is_pinned || largest->second.traffic.get_rate_pps() > desired.limit.rate_pps()) {
      plan_.limits.emplace(largest->first, std::move(desired));
    }
  }

  bool has_limit(const DirectedLink& link) const {
    const auto limit = plan_.limits.lower_bound({link});
    return limit != plan_.limits.end() && limit->first.link == link;
  }

  // A rule with other exempt sources stays until its replacement is in force. It ends earlier if it
  // keeps dropping packets that are now exempt. Removing an exemption needs the probe's evidence.
  void replace_outdated_limit(const LimitKey& key, const TrackedLease& lease) {
    const bool has_probe = input_.counts.find_count(key.link, key.rule, now_).has_value();
    const LimitKey new_key{
        key.link, (has_probe ? update_exemptions : add_exemptions)(key.rule, input_.settings)};
    const auto outdated = plan_.limits.find(key);
    if (new_key == key || outdated == plan_.limits.end()) return;
    const std::optional<LinkCount> old_count = outdated->second.count;
    const std::optional<LinkCount> new_count =
        input_.counts.find_count(key.link, new_key.rule, now_);
    bool is_obsolete = false;
    if (old_count && new_count && old_count->offered_pps > lease.requested.rate_pps()) {
      const bool has_rest = new_count->peak_pps > lease.requested.rate_pps();
      is_obsolete =
          new_count->counted_duration >= (has_rest ? kEvidenceWindow : kMinComparableDuration);
    }
    const auto judgement = judgements_.find(new_key);
    // A member of release 0.4.0 would refuse the order.
    const bool needs_no_evidence = !has_probe && input_.leases.replaces_leases(key.link.asn);
    if (!is_obsolete && (judgement != judgements_.end() || needs_no_evidence)) {
      DesiredLimit desired = outdated->second;
      *desired.limit.mutable_filter() = to_wire(new_key.rule);
      if (judgement != judgements_.end()) desired.evidence = judgement->second.evidence;
      plan_.limits.try_emplace(new_key, std::move(desired));
    }
    is_obsolete |=
        std::ranges::any_of(input_.leases.find_link_leases(key.link), [&](const auto& element) {
          const auto& [other, replacement] = element;
          return other.rule == new_key.rule &&
                 (replacement.is_in_force() || replacement.is_declined());
        });
    if (is_obsolete) plan_.limits.erase(outdated);
  }

  // True if the plain rule of `key` may limit a flood beside that of `signature`, which has had a
  // lease since `order_time`. Earlier signs of a flood may be the signature's own packets.
  bool may_limit_other_flood(const LimitKey& key, const DesiredLimit& plain,
                             const TrafficFilter& signature, TimePoint order_time) const {
    const std::optional<LinkCount> part = input_.counts.find_count(key.link, signature, now_);
    if (!plain.count || plain.count->time <= order_time) return true;
    if (!part) return false;  // A member of release 0.3.0 does not count it.
    if (part->counted_duration < kMinComparableDuration) return true;
    return plain.flood_time > order_time &&
           std::max(plain.count->offered_pps - part->offered_pps,
                    plain.count->peak_pps - part->peak_pps) > plain.flood_threshold_pps;
  }

  // A plain rule from before the signature was known must not keep the capacity that it needs.
  bool blocks_signature(const LimitKey& key, const DesiredLimit& desired) const {
    const auto plain = judgements_.find(key);
    if (plain == judgements_.end() ||
        plain->second.decision.reason != wire::VERDICT_REASON_OUTSIDE_SIGNATURE)
      return false;
    return std::ranges::any_of(input_.leases.find_link_leases(key.link), [&](const auto& element) {
      const auto signature = judgements_.find({key.link, element.first.rule});
      return element.second.is_refused_for(wire::REFUSAL_CAPACITY) &&
             signature != judgements_.end() && signature->second.decision.is_flood() &&
             signature->second.group->plain_filter == key.rule &&
             !may_limit_other_flood(key, desired, element.first.rule, element.second.state_time);
    });
  }

  // True if the samples that pass the rule of `key` show that `wider` matches them too.
  bool matches_limited_flood(const TrafficFilter& wider, const LimitKey& key,
                             size_t min_sample_count) const {
    size_t matched_count = 0;
    size_t missed_count = 0;
    for (auto element = judgements_.lower_bound({key.link});
         element != judgements_.end() && element->first.link == key.link; ++element) {
      const SampleSet* evidence = element->second.evidence;
      if (evidence == nullptr) continue;
      (element->first.rule == wider ? matched_count : missed_count) += std::ranges::count_if(
          evidence->samples, [&](const Sample& sample) { return key.rule.matches(sample.input); });
    }
    return matched_count >= std::max(min_sample_count, kMinMatchedSampleRatio * missed_count);
  }

  // Returns 0 if the rate of the rule's match is unknown.
  double get_matched_pps(const LimitKey& key) const {
    const std::optional<LinkCount> count = input_.counts.find_count(key.link, key.rule, now_);
    const auto judgement = judgements_.find(key);
    return std::max(count ? std::max(count->peak_pps, count->offered_pps) : 0,
                    judgement == judgements_.end() ? 0 : judgement->second.traffic.get_rate_pps());
  }

  // A rule passes the same fraction of each host's packets, and a busy host raises that fraction.
  bool passes_equivalent_rate(const LimitKey& wider, double rate_pps, const LimitKey& host) const {
    const TrackedLease* lease = input_.leases.find_enforced_lease(host);
    if (lease == nullptr || find_override(wider) != nullptr) return true;
    const double wider_pps = std::max(rate_pps, get_matched_pps(wider));
    double host_pps = get_matched_pps(host);
    if (const auto count = input_.counts.find_count(host.link, host.rule, now_);
        host_pps == 0 && (!count || count->counted_duration < kMinComparableDuration)) {
      // An automatic rate is at least the default fraction of the flood.
      host_pps = input_.figures.tolerated_pps
                     ? wider_pps
                     : lease->requested.rate_pps() / kDefaultToleratedFraction;
    }
    return rate_pps * std::min(host_pps, wider_pps) <=
           get_max_equivalent_pps(input_.settings, lease->requested, host_pps) * wider_pps;
  }

  // A host's rule stays until a rule of its aggregate that limits its flood as well is in force. A
  // member of release 0.4.0 cannot exchange the two, so there it also ends if that rule needs its
  // capacity.
  bool is_replaced(const LimitKey& key) const {
    const Prefix& destination = input_.settings.filter.destination;
    if (key.rule.destination == destination) return false;
    const bool is_capacity_needed =
        input_.settings.full_members.contains(key.link.asn) &&
        key.rule.destination.length == key.rule.destination.address.get_bit_count();
    return std::ranges::any_of(input_.leases.find_link_leases(key.link), [&](const auto& element) {
      const auto& [other, lease] = element;
      const LimitKey wider{other.link, other.rule};
      if (other.rule.destination == key.rule.destination || input_.narrowed_rules.contains(wider))
        return false;
      const bool is_own = other.rule.destination == destination;
      const bool lacks_capacity = is_own && lease.is_refused_for(wire::REFUSAL_CAPACITY) &&
                                  !input_.leases.replaces_leases(key.link.asn);
      if ((!lease.is_in_force() && !lacks_capacity) ||
          !(includes_filter(other.rule, key.rule) ||
            (is_own && matches_limited_flood(other.rule, key,
                                             lacks_capacity ? 1 : kMinMatchedSampleRatio)))) {
        return false;
      }
      return lacks_capacity || is_capacity_needed ||
             passes_equivalent_rate(wider, lease.requested.rate_pps(), key);
    });
  }

  bool is_within_enforced_rule(const LeaseKey& host) const {
    return std::ranges::any_of(input_.leases.find_link_leases(host.link), [&](const auto& element) {
      return element.first.rule.destination == input_.settings.filter.destination &&
             element.second.is_in_force() && includes_filter(element.first.rule, host.rule);
    });
  }

  // The rules that `key` includes come first. None of them drops more than `desired` would.
  void list_replaceable_leases(const LimitKey& key, DesiredLimit& desired) const {
    const Prefix& destination = input_.settings.filter.destination;
    if (key.rule.destination != destination || input_.leases.find_enforced_lease(key) != nullptr ||
        input_.narrowed_rules.contains(key)) {
      return;
    }
    const double matched_pps = get_matched_pps(key);
    const double rate_pps = desired.limit.rate_pps();
    std::vector<std::string>& ids = desired.replaceable_lease_ids;
    for (const auto& [host, lease] : host_leases_) {
      if (host.link.asn != key.link.asn) continue;
      const LimitKey host_key{host.link, host.rule};
      if (get_matched_pps(host_key) - lease.requested.rate_pps() > matched_pps - rate_pps &&
          !passes_equivalent_rate(key, rate_pps, host_key)) {
        continue;
      }
      if (host.link == key.link && includes_filter(key.rule, host.rule)) {
        ids.insert(ids.begin(), lease.status->lease_id());
      } else if (host.link == key.link ? matches_limited_flood(key.rule, host_key, 1)
                                       : is_within_enforced_rule(host)) {
        ids.push_back(lease.status->lease_id());
      }
    }
  }

  static double get_suspect_pps(const LinkTraffic& traffic, const TrafficGroup& group) {
    const uint32_t labelled_count = traffic.complete_count + traffic.incomplete_count;
    if (group.is_signature) return traffic.delivered_pps;
    if (labelled_count > 0)
      return traffic.delivered_pps * traffic.incomplete_count / labelled_count;
    return group.is_outside_flood && !group.uses_handshakes &&
                   group.surplus_pps <= kCeilingMarginPps
               ? 0
               : traffic.delivered_pps;
  }

  void measure_unexplained_traffic() {
    const SampleStream& stream = *input_.streams.front();
    for (size_t index = 0; index < stream.found.totals.size(); ++index) {
      const TrafficGroup& group = stream.found_groups[index];
      double suspect_pps = get_suspect_pps(stream.found.totals[index], group);
      for (const ConfirmedEntry& entry : stream.found.entries) {
        if (entry.key.kind != EntryKind::kIngress) continue;
        const auto judged = plan_.entries.find(entry.key.link);
        // The entry's verdict may be that of another group.
        const bool is_decided = judged->second.verdict != wire::VERDICT_UNDECIDED &&
                                entry.traffic[index].sample_count >= kMinGroupSampleCount;
        if ((!is_decided || needs_more_handshakes(entry.traffic[index])) &&
            !has_limit(entry.key.link)) {
          continue;
        }
        const auto plain = judgements_.find({entry.key.link, group.plain_filter});
        if (plain != judgements_.end() && plain->second.decision.is_flood() &&
            plain->second.decision.is_provisional)
          continue;
        suspect_pps -= get_suspect_pps(entry.traffic[index], group);
      }
      plan_.unexplained_pps += std::max(0.0, suspect_pps);
    }
  }

  const PlanInput& input_;
  const TimePoint now_;
  // A member can report thousands of entries, so no step for one entry iterates over all leases.
  std::set<TrafficFilter> leased_rules_;
  std::vector<std::pair<const LeaseKey&, const TrackedLease&>> host_leases_;  // Only held ones.
  std::vector<std::pair<const LeaseKey&, const TrackedLease&>> uncounted_leases_;  // In force.
  // The unlimited floods at outbound boundaries, by their sending and their receiving member.
  std::map<std::pair<Asn, Asn>, std::set<TrafficFilter>> boundary_floods_;
  std::map<LimitKey, Judgement> judgements_;
  LimitPlan plan_;
};

}  // namespace

double get_max_equivalent_pps(const IncidentSettings& settings, const wire::Limit& host_limit,
                              double host_pps) {
  const double automatic_pps = settings.tolerated_rate ? 0 : kDefaultToleratedFraction * host_pps;
  return kMaxEquivalentRateFactor * std::max(host_limit.rate_pps(), automatic_pps) +
         kCeilingMarginPps;
}

LimitPlan plan_limits(const PlanInput& input) {
  return LimitPlanner(input).plan_limits();
}

std::vector<LimitedTraffic> list_limited_traffic(const IncidentSettings& settings,
                                                 const LeaseController& leases,
                                                 const LinkCounts& counts,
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

}  // namespace bifrost
