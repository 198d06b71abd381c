#include "incident/planning/rule_replacement.h"

#include "incident/planning/link_overrides.h"
#include "incident/planning/observations.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// A prefix rule may pass this multiple of the rate of a host rule that it replaces.
constexpr double kMaxEquivalentRateFactor = 1.5;
// A rule matches a host's flood if it matches this many of its samples for each one that it misses.
constexpr size_t kMinMatchedSampleRatio = 32;

// Keeps the sources that are no longer exempt, if the rule has room for both.
TrafficFilter add_exemptions(TrafficFilter rule, const IncidentSettings& settings) {
  std::vector<Prefix> sources = update_exemptions(rule, settings).pattern.excluded_sources;
  std::ranges::copy(rule.pattern.excluded_sources, std::back_inserter(sources));
  sources = normalize_prefixes(std::move(sources));
  if (sources.size() <= HeaderPattern::kMaxSourceCount) rule.pattern.excluded_sources = sources;
  return rule;
}

// True if the plain rule of `key` may limit a flood beside that of `signature`, which has had a
// lease since `order_time`. Earlier signs of a flood may be the signature's own packets.
bool may_limit_other_flood(const PlanInput& input, const LimitKey& key, const DesiredLimit& plain,
                           const TrafficFilter& signature, TimePoint order_time) {
  const std::optional<LinkCount> part = input.counts.find_count(key.link, signature, input.now);
  if (!plain.count || plain.count->time <= order_time) return true;
  if (!part) return false;
  if (part->counted_duration < kMinComparableDuration) return true;
  return plain.flood_time > order_time &&
         std::max(plain.count->offered_pps - part->offered_pps,
                  plain.count->peak_pps - part->peak_pps) > plain.flood_threshold_pps;
}

// True if the samples that pass the rule of `key` show that `wider` matches them too.
bool matches_limited_flood(const Verdicts& verdicts, const TrafficFilter& wider,
                           const LimitKey& key, size_t min_sample_count) {
  size_t matched_count = 0;
  size_t missed_count = 0;
  for (auto element = verdicts.assessments.lower_bound({key.link});
       element != verdicts.assessments.end() && element->first.link == key.link; ++element) {
    const SampleSet* evidence = element->second.evidence;
    if (evidence == nullptr) continue;
    (element->first.rule == wider ? matched_count : missed_count) += std::ranges::count_if(
        evidence->samples, [&](const Sample& sample) { return key.rule.matches(sample.input); });
  }
  return matched_count >= std::max(min_sample_count, kMinMatchedSampleRatio * missed_count);
}

// Returns 0 if the rate of the rule's match is unknown.
double get_matched_pps(const PlanInput& input, const Verdicts& verdicts, const LimitKey& key) {
  const std::optional<LinkCount> count = input.counts.find_count(key.link, key.rule, input.now);
  const auto assessment = verdicts.assessments.find(key);
  return std::max(
      count ? std::max(count->peak_pps, count->offered_pps) : 0,
      assessment == verdicts.assessments.end() ? 0 : assessment->second.traffic.get_rate_pps());
}

// A rule passes the same fraction of each host's packets, and a busy host raises that fraction.
bool passes_equivalent_rate(const PlanInput& input, const Verdicts& verdicts, const LimitKey& wider,
                            double rate_pps, const LimitKey& host) {
  const TrackedLease* lease = input.leases.find_enforced_lease(host);
  if (lease == nullptr || find_override(input, wider) != nullptr) return true;
  const double wider_pps = std::max(rate_pps, get_matched_pps(input, verdicts, wider));
  double host_pps = get_matched_pps(input, verdicts, host);
  if (const auto count = input.counts.find_count(host.link, host.rule, input.now);
      host_pps == 0 && (!count || count->counted_duration < kMinComparableDuration)) {
    // An automatic rate is at least the default fraction of the flood.
    host_pps = input.figures.tolerated_pps
                   ? wider_pps
                   : lease->requested.rate_pps() / kDefaultToleratedFraction;
  }
  return rate_pps * std::min(host_pps, wider_pps) <=
         get_max_equivalent_pps(input.settings, lease->requested, host_pps) * wider_pps;
}

bool is_within_enforced_rule(const PlanInput& input, const LeaseKey& host) {
  return std::ranges::any_of(input.leases.find_link_leases(host.link), [&](const auto& element) {
    return element.first.rule.destination == input.settings.filter.destination &&
           element.second.is_in_force() && contains(element.first.rule, host.rule);
  });
}

}  // namespace

double get_max_equivalent_pps(const IncidentSettings& settings, const wire::Limit& host_limit,
                              double host_pps) {
  const double automatic_pps = settings.tolerated_rate ? 0 : kDefaultToleratedFraction * host_pps;
  return kMaxEquivalentRateFactor * std::max(host_limit.rate_pps(), automatic_pps) +
         kCeilingMarginPps;
}

void replace_outdated_limit(const PlanInput& input, const Verdicts& verdicts, DesiredLimits& limits,
                            const LimitKey& key, const TrackedLease& lease) {
  const bool has_probe = input.counts.find_count(key.link, key.rule, input.now).has_value();
  const LimitKey new_key{
      key.link, (has_probe ? update_exemptions : add_exemptions)(key.rule, input.settings)};
  const auto outdated = limits.find(key);
  if (new_key == key || outdated == limits.end()) return;
  const std::optional<LinkCount> old_count = outdated->second.count;
  const std::optional<LinkCount> new_count =
      input.counts.find_count(key.link, new_key.rule, input.now);
  bool is_obsolete = false;
  if (old_count && new_count && old_count->offered_pps > lease.requested.rate_pps()) {
    const bool has_rest = new_count->peak_pps > lease.requested.rate_pps();
    is_obsolete =
        new_count->counted_duration >= (has_rest ? kEvidenceWindow : kMinComparableDuration);
  }
  const auto assessment = verdicts.assessments.find(new_key);
  if (!is_obsolete && (assessment != verdicts.assessments.end() || !has_probe)) {
    DesiredLimit desired = outdated->second;
    *desired.limit.mutable_filter() = to_wire(new_key.rule);
    if (assessment != verdicts.assessments.end()) desired.evidence = assessment->second.evidence;
    limits.try_emplace(new_key, std::move(desired));
  }
  is_obsolete |=
      std::ranges::any_of(input.leases.find_link_leases(key.link), [&](const auto& element) {
        const auto& [other, replacement] = element;
        return other.rule == new_key.rule &&
               (replacement.is_in_force() || replacement.is_declined());
      });
  if (is_obsolete) limits.erase(outdated);
}

bool blocks_signature(const PlanInput& input, const Verdicts& verdicts, const LimitKey& key,
                      const DesiredLimit& desired) {
  const auto plain = verdicts.assessments.find(key);
  if (plain == verdicts.assessments.end() ||
      plain->second.decision.reason != wire::VERDICT_REASON_OUTSIDE_SIGNATURE)
    return false;
  return std::ranges::any_of(input.leases.find_link_leases(key.link), [&](const auto& element) {
    const auto signature = verdicts.assessments.find({key.link, element.first.rule});
    return element.second.is_refused_for(wire::REFUSAL_CAPACITY) &&
           signature != verdicts.assessments.end() && signature->second.decision.is_flood() &&
           signature->second.group->plain_filter == key.rule &&
           !may_limit_other_flood(input, key, desired, element.first.rule,
                                  element.second.state_time);
  });
}

bool is_replaced(const PlanInput& input, const Verdicts& verdicts, const LimitKey& key) {
  const Prefix& destination = input.settings.filter.destination;
  if (key.rule.destination == destination) return false;
  const bool is_capacity_needed =
      input.settings.full_members.contains(key.link.asn) &&
      key.rule.destination.length == key.rule.destination.address.get_bit_count();
  return std::ranges::any_of(input.leases.find_link_leases(key.link), [&](const auto& element) {
    const auto& [other, lease] = element;
    const LimitKey wider{other.link, other.rule};
    if (other.rule.destination == key.rule.destination || input.narrowed_rules.contains(wider))
      return false;
    const bool is_own = other.rule.destination == destination;
    if (!lease.is_in_force() ||
        !(contains(other.rule, key.rule) ||
          (is_own && matches_limited_flood(verdicts, other.rule, key, kMinMatchedSampleRatio)))) {
      return false;
    }
    return is_capacity_needed ||
           passes_equivalent_rate(input, verdicts, wider, lease.requested.rate_pps(), key);
  });
}

void list_replaceable_leases(const PlanInput& input, const Verdicts& verdicts,
                             const LeaseIndex& lease_index, const LimitKey& key,
                             DesiredLimit& desired) {
  const Prefix& destination = input.settings.filter.destination;
  if (key.rule.destination != destination || input.leases.find_enforced_lease(key) != nullptr ||
      input.narrowed_rules.contains(key)) {
    return;
  }
  const double matched_pps = get_matched_pps(input, verdicts, key);
  const double rate_pps = desired.limit.rate_pps();
  std::vector<std::string>& ids = desired.replaceable_lease_ids;
  for (const auto& [host, lease] : lease_index.host_leases) {
    if (host.link.asn != key.link.asn) continue;
    const LimitKey host_key{host.link, host.rule};
    if (get_matched_pps(input, verdicts, host_key) - lease.requested.rate_pps() >
            matched_pps - rate_pps &&
        !passes_equivalent_rate(input, verdicts, key, rate_pps, host_key)) {
      continue;
    }
    if (host.link == key.link && contains(key.rule, host.rule)) {
      ids.insert(ids.begin(), lease.status->lease_id());
    } else if (host.link == key.link ? matches_limited_flood(verdicts, key.rule, host_key, 1)
                                     : is_within_enforced_rule(input, host)) {
      ids.push_back(lease.status->lease_id());
    }
  }
}

}  // namespace bifrost
