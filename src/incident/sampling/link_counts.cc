#include "incident/sampling/link_counts.h"

#include <cmath>
#include <ranges>

#include "common/protocol_limits.h"
#include "evidence/limit_decision.h"
#include "evidence/link_map.h"
#include "lease/rule.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// The longest status interval, plus the longest timeout.
constexpr Duration kMaxCountAge = 15s;
constexpr Duration kMinDropInterval = kEvidenceWindow;
// The enforcer reads a counter every 5 s, or later if it stalls, so a rate of drops can be too high
// by up to this factor.
constexpr double kMaxDropRateError = 3;
// A counter that is unchanged for this long has been read again, so its rule is idle.
constexpr Duration kMinIdleCounterAge = 6s;
// Behind a rule that is dropping, a second's count is within this factor of the rule's rates.
constexpr double kMaxPassedRateError = 1.5;
constexpr Duration kMaxCountLag =
    3s;  // Until then, a count may include packets from before a limit.

std::map<TrafficFilter, LinkCount> decode_counts(std::span<const TrafficFilter> filters,
                                                 std::span<const wire::RateReport> reports,
                                                 TimePoint time) {
  std::map<TrafficFilter, LinkCount> counts;
  for (size_t index = 0; index < std::min(filters.size(), reports.size()); ++index) {
    const wire::RateReport& report = reports[index];
    if (report.counted_ms() == 0 && report.offered_pps() == 0 && !report.has_ceiling_pps())
      continue;
    counts[filters[index]] = {
        .time = time,
        .offered_pps = report.offered_pps(),
        // Release 0.3.0 does not date its peak.
        .peak_pps = report.counted_ms() > 0 ? report.peak_pps() : report.offered_pps(),
        .peak_time = time - 1ms * report.peak_age_ms(),
        .counted_duration = 1ms * report.counted_ms(),
        .ceiling_pps =
            report.has_ceiling_pps() ? std::optional(report.ceiling_pps()) : std::nullopt,
        .min_ceiling_pps = report.min_ceiling_pps(),
        .bits_per_packet = report.offered_bps() / std::max(report.offered_pps(), 1.0)};
  }
  return counts;
}

double sum_rates(const wire::Limit& limit) {
  return limit.rate_pps() + limit.classes().verified_pps() + limit.classes().retransmitted_pps();
}

// Removes the counts of the leases' traffic on `link` for which `is_inconclusive(count, limit)`.
void remove_lease_counts(const DirectedLink& link, const wire::EnforcementReport& report,
                         std::map<TrafficFilter, LinkCount>& counts, const auto& is_inconclusive) {
  for (const wire::LeaseStatus& lease : report.leases()) {
    const wire::Limit& limit = lease.limit();
    if (limit.link() != link.id.value || limit.direction() != link.direction) continue;
    const auto rule = from_wire(limit.filter());
    if (!rule) continue;
    std::erase_if(counts, [&](const auto& element) {
      return intersects(element.first, *rule) && is_inconclusive(element.second, limit);
    });
  }
}

// A flood of few flows may take only the members of a LAG whose probes are missing. The other
// probes' counts can therefore show a flood, but not its absence.
void remove_inconclusive_counts(const DirectedLink& link, const wire::EnforcementReport& report,
                                std::map<TrafficFilter, LinkCount>& counts) {
  std::erase_if(counts, [](const auto& element) { return element.second.offered_pps == 0; });
  remove_lease_counts(link, report, counts, [](const LinkCount& count, const wire::Limit& limit) {
    return count.offered_pps <= std::max(count.ceiling_pps.value_or(0), sum_rates(limit));
  });
}

// After a gap in a sampled link's export, a flood's records may take an active timeout to arrive.
bool may_precede_records(const LinkCount& count, const wire::Limit& limit) {
  return count.counted_duration < kRetentionWindow && count.peak_pps <= sum_rates(limit);
}

LinkObservation decode_flow_link(Asn asn, const wire::FlowLinkResult& result) {
  LinkObservation link{.link = {asn, LinkId{result.link()}}};
  link.rates.assign(result.rates().begin(), result.rates().end());
  if (!result.peers().empty()) link.peers = std::make_shared<Peers>(sanitize_peers(result.peers()));
  return link;
}

void keep_recent_peaks(const std::map<TrafficFilter, LinkCount>& previous_counts,
                       std::map<TrafficFilter, LinkCount>& counts) {
  for (auto& [filter, count] : counts) {
    const auto previous = previous_counts.find(filter);
    if (previous == previous_counts.end() ||
        previous->second.recent_peak_pps <= count.offered_pps ||
        previous->second.recent_peak_time < count.time - kEvidenceWindow) {
      continue;
    }
    count.recent_peak_pps = previous->second.recent_peak_pps;
    count.recent_peak_time = previous->second.recent_peak_time;
  }
}

bool matches_all_acks(const TrafficFilter& rule) {
  TrafficFilter acks{rule.destination, wire::VECTOR_TCP_ACK};
  acks.pattern.excluded_sources = rule.pattern.excluded_sources;
  return contains(rule, acks);
}

}  // namespace

void LinkCounts::record_outcome(const RoundOutcome& outcome) {
  const WeightedSamples& samples = outcome.result->get_samples();
  for (const auto& [asn, report] : outcome.reports) {
    MemberCounts& member = members_[asn];
    if (member.time > outcome.query_time) continue;
    const TimePoint time = outcome.query_time;
    auto previous_links = std::move(member.links);
    const HidingRules previous_hiding_rules = std::move(member.hiding_rules);
    member = {time, outcome.filters, {}, measure_drops(asn, report, member.drops, time)};
    for (const wire::LeaseStatus& lease : report.leases()) {
      const auto filter = from_wire(lease.limit().filter());
      if (filter && lease.limit().placement() != wire::PLACEMENT_REDIRECT &&
          (lease.state() == wire::LEASE_STATE_ACTIVE ||
           lease.state() == wire::LEASE_STATE_ANNOUNCED)) {
        member.rules.emplace_back(
            DirectedLink{asn, LinkId{lease.limit().link()}, lease.limit().direction()}, *filter);
        if (matches_all_acks(*filter))
          member.ack_rule_rates_pps[member.rules.back()] = lease.limit().rate_pps();
      }
    }
    const auto record_link = [&](const LinkObservation& link) {
      auto& counts = member.links[link.link] = decode_counts(*outcome.filters, link.rates, time);
      for (LinkCount& count : counts | std::views::values) count.peers = link.peers;
      if (const auto previous = previous_links.find(link.link); previous != previous_links.end())
        keep_recent_peaks(previous->second, counts);
      if (!has_capacity_for(ceilings_pps_, link.link)) return;
      for (const auto& [filter, count] : counts) {
        if (count.ceiling_pps)
          ceilings_pps_[link.link][{filter.destination, filter.vector}] = *count.ceiling_pps;
      }
    };
    for (const LinkObservation& link : outcome.result->find_member(asn)->links) {
      record_link(link);
      if (link.has_missing_probe())
        remove_inconclusive_counts(link.link, report, member.links[link.link]);
    }
    if (const auto results = outcome.flow_links.find(asn); results != outcome.flow_links.end()) {
      for (const wire::FlowLinkResult& result : results->second) {
        const LinkObservation link = decode_flow_link(asn, result);
        record_link(link);
        remove_lease_counts(link.link, report, member.links[link.link], may_precede_records);
        for (LinkCount& count : member.links[link.link] | std::views::values)
          count.is_sampled = true;
      }
    }
    // A member omits a link that has been idle for a few seconds, but its earlier peaks still hold.
    for (auto& [link, counts] : previous_links) {
      std::erase_if(counts, [&](const auto& element) {
        return element.second.peak_pps == 0 || element.second.peak_time < time - kRetentionWindow;
      });
      if (counts.empty() || member.links.contains(link)) continue;
      for (const TrafficFilter& filter : *outcome.filters) {
        LinkCount& count = counts[filter];
        // It also omits a link whose traffic began after the queried samples.
        if (count.offered_pps > 0 && !samples.samples.empty() &&
            count.time >= samples.get_newest_time())
          continue;
        count.time = time;
        count.offered_pps = 0;
      }
      member.links[link] = std::move(counts);
    }
    member.hiding_rules = estimate_hidden_drops(asn, report, member, previous_hiding_rules);
  }
}

LinkCounts::DropsByRule LinkCounts::measure_drops(Asn asn, const wire::EnforcementReport& report,
                                                  const DropsByRule& previous, TimePoint time) {
  DropsByRule rules;
  for (const wire::LeaseStatus& lease : report.leases()) {
    const auto filter = from_wire(lease.limit().filter());
    if (!filter || !lease.has_dropped_packet_count()) continue;
    const std::pair key(DirectedLink{asn, LinkId{lease.limit().link()}, lease.limit().direction()},
                        *filter);
    const uint64_t packet_count = lease.dropped_packet_count();
    const auto known = previous.find(key);
    RuleDrops& drops = rules[key] =
        known == previous.end() || packet_count < known->second.packet_count
            ? RuleDrops{.packet_count = packet_count, .change_time = time, .report_time = time}
            : known->second;
    const TimePoint previous_report_time = std::exchange(drops.report_time, time);
    if (std::exchange(drops.reported_count, packet_count) != packet_count)
      drops.last_rise_start_time = previous_report_time;
    // The enforcer reads the counter only now and then, so a short interval gives no rate.
    const Duration interval = time - drops.change_time;
    if (interval < kMinDropInterval && drops.pps == 0)
      drops.has_rate = interval >= kMinIdleCounterAge && packet_count == drops.packet_count;
    if (interval < kMinDropInterval) continue;
    drops.has_rate = !drops.has_rate || drops.pps > 0 || packet_count == drops.packet_count;
    drops.pps = static_cast<double>(packet_count - drops.packet_count) / to_seconds(interval);
    if (std::exchange(drops.packet_count, packet_count) == packet_count) continue;
    drops.change_time = time;
    // With pushed reports, `interval` may span two of them, and only the first may show a rise.
    drops.rate_time = std::min(time - kMinDropInterval, drops.last_rise_start_time);
  }
  return rules;
}

LinkCounts::HidingRules LinkCounts::estimate_hidden_drops(Asn asn,
                                                          const wire::EnforcementReport& report,
                                                          const MemberCounts& member,
                                                          const HidingRules& previous) {
  HidingRules rules;
  for (const wire::LeaseStatus& lease : report.leases()) {
    if (!lease.has_hidden_drops()) continue;
    const wire::Limit& limit = lease.limit();
    const DirectedLink link{asn, LinkId{limit.link()}, limit.direction()};
    const auto filter = from_wire(limit.filter());
    const auto count = filter ? find_probe_count(member, link, *filter) : std::nullopt;
    if (!count) continue;
    const auto known = previous.find({link, *filter});
    HidingRule& rule = rules[{link, *filter}] =
        known == previous.end() ? HidingRule{.limit_time = member.time} : known->second;
    if (count->offered_pps >= 1) rule.bits_per_packet = count->bits_per_packet;
    const double total_pps = sum_rates(limit);
    if (total_pps < std::exchange(rule.max_passed_pps, total_pps)) rule.limit_time = member.time;
    // The class for retransmissions is mostly idle, so drops that fit a count explain it better.
    const double measured_pps = lease.hidden_drops().rate_pps();
    const bool may_include_drops =
        count->offered_pps > measured_pps && count->offered_pps < kMaxDropRateError * measured_pps;
    const double passed_pps =
        total_pps - (may_include_drops ? limit.classes().retransmitted_pps() : 0);
    const bool has_excess = count->offered_pps > kMaxPassedRateError * passed_pps + kMinFloodPps;
    if (has_excess && member.time > rule.limit_time + kMaxCountLag) rule.excess_time = member.time;
    // Until the counter is read, the flood is assumed to keep the rate from before its limit.
    const double dropped_pps = lease.hidden_drops().has_rate_pps()
                                   ? lease.hidden_drops().rate_pps()
                                   : count->peak_pps - count->offered_pps;
    rule.is_saturated =
        kMaxPassedRateError * count->offered_pps >= limit.rate_pps() ||
        (limit.rate_bps() > 0 &&
         kMaxPassedRateError * count->offered_pps * count->bits_per_packet >= limit.rate_bps());
    // A probe counts either what the rule passes or that plus the drops. The nearer sum applies.
    const bool includes_drops = lease.hidden_drops().has_rate_pps() &&
                                (has_excess || count->offered_pps > passed_pps + dropped_pps / 2);
    const bool is_hiding =
        dropped_pps > 0 && !includes_drops && rule.excess_time < member.time - kRetentionWindow;
    rule.hidden_pps = is_hiding ? std::min(dropped_pps, kMaxRuleRate.pps) : 0;
  }
  // A drop rate outlasts its flood. A wider rule may drop most of what a narrower one passes.
  for (auto& [key, rule] : rules) {
    const auto shows_flood = [&key = key](const HidingRules::value_type& other) {
      return other.second.is_saturated && other.first.first == key.first &&
             contains(other.first.second, key.second);
    };
    if (std::ranges::none_of(rules, shows_flood)) rule.hidden_pps = 0;
  }
  return rules;
}

double LinkCounts::sum_hidden_pps(const MemberCounts& member, const LinkCount& count,
                                  const DirectedLink& link, const TrafficFilter& filter) {
  double sum_pps = 0;
  double max_pps = 0;
  bool may_count_twice = false;
  std::vector<std::pair<const TrafficFilter*, TimePoint>> added_rules;
  for (const auto& [key, rule] : member.hiding_rules) {
    if (key.first != link || rule.hidden_pps == 0 || !contains(filter, key.second)) continue;
    sum_pps += rule.hidden_pps;
    max_pps = std::max(max_pps, rule.hidden_pps);
    // A rule's rate includes the drops of a new, overlapping one until it has been measured again.
    for (const auto& [other, first_time] : added_rules) {
      may_count_twice |= std::max(first_time, rule.first_time) > member.time - kMinDropInterval &&
                         intersects(*other, key.second);
    }
    added_rules.emplace_back(&key.second, rule.first_time);
  }
  return may_count_twice ? std::clamp(count.peak_pps - count.offered_pps, max_pps, sum_pps)
                         : sum_pps;
}

// A rule's drops have the size of the packets that it passes, and not of all in `count`.
double LinkCounts::estimate_hidden_packet_bits(const MemberCounts& member, const LinkCount& count,
                                               const DirectedLink& link,
                                               const TrafficFilter& filter) {
  double sum_pps = 0;
  double sum_bps = 0;
  for (const auto& [key, rule] : member.hiding_rules) {
    if (key.first != link || rule.bits_per_packet == 0 || !contains(filter, key.second)) continue;
    sum_pps += rule.hidden_pps;
    sum_bps += rule.hidden_pps * rule.bits_per_packet;
  }
  return sum_pps > 0 ? sum_bps / sum_pps : count.bits_per_packet;
}

std::optional<LinkCount> LinkCounts::find_count(const DirectedLink& link,
                                                const TrafficFilter& filter, TimePoint now) const {
  const auto found = members_.find(link.asn);
  if (found == members_.end() || found->second.time < now - kMaxCountAge) return std::nullopt;
  std::optional<LinkCount> count = find_probe_count(found->second, link, filter);
  if (!count) return count;
  if (const double hidden_pps = sum_hidden_pps(found->second, *count, link, filter);
      hidden_pps > 0) {
    count->bits_per_packet = std::lerp(
        count->bits_per_packet, estimate_hidden_packet_bits(found->second, *count, link, filter),
        hidden_pps / (count->offered_pps + hidden_pps));
    count->offered_pps += hidden_pps;
    if (count->offered_pps > count->peak_pps) {
      count->peak_pps = count->offered_pps;
      count->peak_time = count->time;
    }
    return count;
  }
  const auto drops = found->second.drops.find({link, filter});
  if (drops != found->second.drops.end() &&
      drops->second.pps > kMaxDropRateError * count->peak_pps) {
    count->offered_pps += drops->second.pps;
    count->peak_pps = count->offered_pps;
    count->time = count->peak_time = drops->second.rate_time;
  }
  return count;
}

std::optional<double> LinkCounts::find_ceiling(const DirectedLink& link,
                                               const TrafficFilter& filter) const {
  const auto ceilings = ceilings_pps_.find(link);
  if (ceilings == ceilings_pps_.end()) return std::nullopt;
  const auto ceiling = ceilings->second.find({filter.destination, filter.vector});
  return ceiling == ceilings->second.end() ? std::nullopt : std::optional(ceiling->second);
}

std::vector<DirectedLink> LinkCounts::list_links(Asn asn) const {
  const auto member = members_.find(asn);
  if (member == members_.end()) return {};
  const auto links = std::views::keys(member->second.links);
  return {links.begin(), links.end()};
}

std::vector<std::pair<DirectedLink, TrafficFilter>> LinkCounts::list_rules() const {
  std::vector<std::pair<DirectedLink, TrafficFilter>> rules;
  for (const auto& [asn, member] : members_) {
    rules.insert(rules.end(), member.rules.begin(), member.rules.end());
  }
  return rules;
}

std::optional<LinkCount> LinkCounts::find_probe_count(const MemberCounts& member,
                                                      const DirectedLink& link,
                                                      const TrafficFilter& filter) {
  if (std::ranges::count(*member.filters, filter) == 0) return std::nullopt;
  const auto counts = member.links.find(link);
  if (counts == member.links.end()) return LinkCount{.time = member.time};
  const auto count = counts->second.find(filter);
  return count == counts->second.end() ? std::nullopt : std::optional(count->second);
}

double LinkCounts::get_passed_ack_fraction(const DirectedLink& link) const {
  const auto member = members_.find(link.asn);
  if (member == members_.end()) return 1;
  const MemberCounts& counts = member->second;
  double fraction = 1;
  for (auto rule = counts.ack_rule_rates_pps.lower_bound({link, {}});
       rule != counts.ack_rule_rates_pps.end() && rule->first.first == link; ++rule) {
    const auto& [key, rate_pps] = *rule;
    const std::optional<LinkCount> count = find_count(link, key.second, counts.time);
    double offered_pps = count ? count->recent_peak_pps : 0;
    // Another incident's rule has no count here, and its rate of drops may be too low.
    if (const auto drops = counts.drops.find(key); !count && drops != counts.drops.end())
      offered_pps = rate_pps + kMaxDropRateError * drops->second.pps;
    if (offered_pps > rate_pps) fraction *= rate_pps / offered_pps;
  }
  return fraction;
}

bool LinkCounts::has_unmeasured_ack_rule(const DirectedLink& link) const {
  const auto member = members_.find(link.asn);
  if (member == members_.end()) return false;
  const MemberCounts& counts = member->second;
  for (auto rule = counts.ack_rule_rates_pps.lower_bound({link, {}});
       rule != counts.ack_rule_rates_pps.end() && rule->first.first == link; ++rule) {
    const auto drops = counts.drops.find(rule->first);
    if (std::ranges::count(*counts.filters, rule->first.second) == 0 &&
        (drops == counts.drops.end() || !drops->second.has_rate)) {
      return true;
    }
  }
  return false;
}

bool LinkCounts::may_drop_acks() const {
  return std::ranges::any_of(members_ | std::views::values, [&](const MemberCounts& member) {
    return std::ranges::any_of(member.ack_rule_rates_pps | std::views::keys, [&](const auto& key) {
      return get_passed_ack_fraction(key.first) < 1 || has_unmeasured_ack_rule(key.first);
    });
  });
}

}  // namespace bifrost
