#include "incident/planning/enclosing_rules.h"

#include <algorithm>

#include "incident/planning/rule_replacement.h"
#include "incident/sampling/host_traffic.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// Keeps a host from ordering a rule again that its aggregate has just replaced.
constexpr double kHysteresisFactor = 1.5;

double measure_matched_fraction(const TrafficFilter& rule, const SampleSet& evidence) {
  const auto matched_count = std::ranges::count_if(
      evidence.samples, [&](const Sample& sample) { return rule.matches(sample.input); });
  return static_cast<double>(matched_count) / std::max<double>(1, evidence.samples.size());
}

}  // namespace

void EnclosingRules::remove_covered_limits(DesiredLimits& limits) const {
  if (settings_.aggregate_leases.empty()) return;
  for (auto element = limits.begin(); element != limits.end();) {
    element =
        is_covered(element->first, element->second) ? limits.erase(element) : std::next(element);
  }
}

// Also lets `desired` replace a narrowed rule, if that awaits no other host's.
bool EnclosingRules::is_covered(const LimitKey& key, DesiredLimit& desired) const {
  if (desired.evidence == nullptr || leases_.has_held_lease(key)) return false;
  const double max_pps =
      kHysteresisFactor * get_max_equivalent_pps(settings_, desired.limit, desired.flood_pps);
  bool has_equivalent_rule = false;
  for (const wire::IncidentFindings::Lease& lease : settings_.aggregate_leases) {
    const std::optional<LimitKey> wider = parse_limit_key(lease);
    if (!wider || wider->link != key.link) continue;
    const double matched_fraction = measure_matched_fraction(wider->rule, *desired.evidence);
    // A small flood is within `max_pps` even if the prefix rule drops none of it.
    if (lease.has_min_host_rule_pps() &&
        (desired.is_manual || matched_fraction < 1 - kMaxEffectivePassedFraction ||
         desired.flood_pps >= lease.min_host_rule_pps())) {
      continue;
    }
    if (lease.has_missing_host_rule_count()) {
      if (lease.missing_host_rule_count() == 1 && intersects_by_vector(wider->rule, key.rule)) {
        desired.replaceable_lease_ids.push_back(lease.status().lease_id());
      }
      continue;
    }
    const double dropped_fraction = matched_fraction * (1 - lease.passed_fraction());
    has_equivalent_rule |= (1 - dropped_fraction) * desired.flood_pps <= max_pps ||
                           (desired.delivered_pps > 0 && desired.delivered_pps <= max_pps);
  }
  return has_equivalent_rule;
}

std::vector<LimitKey> EnclosingRules::list_signature_parts() const {
  std::vector<LimitKey> parts;
  for (const wire::IncidentFindings::Lease& lease : settings_.enclosing_signatures) {
    if (const std::optional<LimitKey> key = parse_limit_key(lease)) {
      parts.push_back({key->link, replace_destination(key->rule, settings_.filter.destination)});
    }
  }
  return parts;
}

std::vector<TrafficFilter> EnclosingRules::list_counted_filters() const {
  std::vector<TrafficFilter> filters;
  for (LimitKey& part : list_signature_parts()) filters.push_back(std::move(part.rule));
  return filters;
}

void EnclosingRules::update_signature_matches(TimePoint now) {
  const std::set<LimitKey> previous_parts = std::exchange(unmatched_parts_, {});
  for (LimitKey& part : list_signature_parts()) {
    const std::optional<LinkCount> count = counts_.find_count(part.link, part.rule, now);
    // A new count has no history, and the count of an idle link has no ceiling.
    const bool is_known = count && (count->counted_duration >= 1s || !count->ceiling_pps);
    if (is_known ? std::max(count->offered_pps, count->peak_pps) < kMinFloodPps
                 : previous_parts.contains(part)) {
      unmatched_parts_.insert(std::move(part));
    }
  }
}

bool EnclosingRules::may_hide_signature() const {
  return std::ranges::any_of(list_signature_parts(), [&](const LimitKey& part) {
    return !unmatched_parts_.contains(part);
  });
}

}  // namespace bifrost
