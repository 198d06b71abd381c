#include "incident/planning/aggregate_scope.h"

#include <algorithm>

#include "incident/planning/rule_replacement.h"
#include "incident/sampling/host_traffic.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// A host's driver needs samples for its order.
constexpr double kMinNarrowedRulePps = 10;
// Host rules arrive too late for a flood that reaches further hosts more often in kLimitHoldTime.
constexpr size_t kMaxOnsetCount = 2;
// The first rounds may each show only some hosts of one onset.
constexpr Duration kMinOnsetInterval = 2s;
// Each is a filter in every query.
constexpr size_t kMaxOtherPartCount = 8;
// A flood of half of the hosts doubles the mean rate per host. This is midway between the two.
constexpr double kMinDominantRateFraction = 0.75;

std::array<Prefix, 2> split_prefix(const Prefix& prefix) {
  IpAddress upper_address = prefix.address;
  upper_address.bytes.at(prefix.length / 8) |= 0x80 >> (prefix.length % 8);
  return {Prefix{prefix.address, prefix.length + 1}, Prefix{upper_address, prefix.length + 1}};
}

// The link's rate is that of its highest second. A window that began before the flood has far more
// clients than that second, and they would pass for a part of the flood.
std::vector<Sample> select_peak_samples(const DesiredLimit& desired) {
  constexpr size_t kMinPeakSampleCount = 1024;
  const std::vector<Sample>& samples = desired.evidence->samples;
  if (!desired.count) return samples;
  const TimePoint end = desired.count->peak_time;
  std::vector<Sample> selected;
  std::ranges::copy_if(samples, std::back_inserter(selected), [&](const Sample& sample) {
    return sample.time > end - 1s && sample.time <= end;
  });
  return selected.size() >= kMinPeakSampleCount ? selected : samples;
}

}  // namespace

void AggregateScope::remove_unneeded_limits(DesiredLimits& limits, TimePoint now) {
  dominant_hosts_.clear();
  min_host_rule_rates_pps_.clear();
  std::erase_if(flood_onsets_, [&](const auto& element) {
    return element.second.update_time < now - kLimitHoldTime;
  });
  const auto has_ended = [&](const auto& element) {
    const auto limit = limits.find(element.first);
    return limit == limits.end() || limit->second.is_manual || settings_.hosts.empty();
  };
  std::erase_if(other_flood_times_, has_ended);
  std::erase_if(narrowed_rules_, has_ended);
  if (settings_.hosts.empty()) return;
  for (auto element = limits.begin(); element != limits.end();) {
    auto& [key, desired] = *element;
    const bool is_kept = desired.is_manual ||
                         key.rule.destination != settings_.filter.destination ||
                         (settings_.members.sole_member ? keep_shared_rule(key, desired, now)
                                                        : keep_spread_flood(key, desired, now));
    element = is_kept ? std::next(element) : limits.erase(element);
  }
  for (const auto& [key, desired] : limits) {
    if (const auto pps = find_min_host_rule_pps(key, desired, now))
      min_host_rule_rates_pps_[key] = *pps;
  }
}

std::vector<TrafficFilter> AggregateScope::list_counted_filters() const {
  std::vector<TrafficFilter> filters;
  if (settings_.hosts.empty()) return filters;
  std::vector<TrafficFilter> other_parts;  // Last, because a query omits its surplus filters.
  const auto add_filters = [&](const LimitKey& key) {
    filters.push_back(key.rule);
    std::ranges::move(list_host_parts(key), std::back_inserter(filters));
    std::ranges::move(list_other_parts(key), std::back_inserter(other_parts));
  };
  for (const LeaseKey& key : leases_.get_leases() | std::views::keys) {
    if (key.rule.destination == settings_.filter.destination) add_filters({key.link, key.rule});
  }
  std::ranges::for_each(narrowed_rules_ | std::views::keys, add_filters);
  std::ranges::move(other_parts, std::back_inserter(filters));
  return filters;
}

void AggregateScope::add_to_findings(wire::IncidentFindings& findings) const {
  if (narrowed_rules_.empty() && min_host_rule_rates_pps_.empty()) return;
  for (wire::IncidentFindings::Lease& lease : *findings.mutable_limits()) {
    const std::optional<LimitKey> key = parse_limit_key(lease);
    if (key && narrowed_rules_.contains(*key)) {
      lease.set_missing_host_rule_count(narrowed_rules_.at(*key));
    }
    if (key && min_host_rule_rates_pps_.contains(*key)) {
      lease.set_min_host_rule_pps(min_host_rule_rates_pps_.at(*key));
    }
  }
}

std::set<LimitKey> AggregateScope::list_narrowed_rules() const {
  const auto keys = narrowed_rules_ | std::views::keys;
  return {keys.begin(), keys.end()};
}

bool AggregateScope::is_superseded() const {
  return !narrowed_rules_.empty() &&
         std::ranges::none_of(leases_.get_leases() | std::views::keys, [&](const LeaseKey& key) {
           return key.rule.destination == settings_.filter.destination;
         });
}

std::vector<TrafficFilter> AggregateScope::list_limited_parts(const LimitKey& key) const {
  std::map<Prefix, TrafficFilter> parts_by_destination;
  for (const auto& [link, rule] : counts_.list_rules()) {
    if (link != key.link || rule.destination == key.rule.destination ||
        !key.rule.destination.contains(rule.destination)) {
      continue;
    }
    const TrafficFilter whole_part = replace_destination(key.rule, rule.destination);
    if (contains(rule, whole_part)) {
      parts_by_destination.insert_or_assign(rule.destination, whole_part);
    } else if (contains(whole_part, rule)) {
      parts_by_destination.try_emplace(rule.destination, rule);
    }
  }
  std::vector<TrafficFilter> parts;
  for (auto& [destination, part] : parts_by_destination) {
    if (parts.empty() || !parts.back().destination.contains(destination)) {
      parts.push_back(std::move(part));
    }
  }
  return parts;
}

std::vector<TrafficFilter> AggregateScope::list_host_parts(const LimitKey& key) const {
  if (!settings_.members.sole_member) return list_limited_parts(key);
  std::vector<TrafficFilter> parts;
  for (const Prefix& host : settings_.hosts) {
    if (parts.empty() || !parts.back().destination.contains(host)) {
      parts.push_back(replace_destination(key.rule, host));
    }
  }
  return parts;
}

std::vector<TrafficFilter> AggregateScope::list_other_parts(const LimitKey& key) const {
  const std::vector<TrafficFilter> host_parts = list_host_parts(key);
  std::vector<TrafficFilter> parts;
  if (host_parts.empty()) return parts;
  std::vector<Prefix> queue{key.rule.destination};
  for (size_t index = 0; index < queue.size() && parts.size() < kMaxOtherPartCount; ++index) {
    const Prefix prefix = queue[index];
    const auto host = std::ranges::lower_bound(host_parts, prefix, {}, &TrafficFilter::destination);
    if (host == host_parts.end() || !prefix.contains(host->destination)) {
      parts.push_back(replace_destination(key.rule, prefix));
    } else if (host->destination != prefix) {
      std::ranges::copy(split_prefix(prefix), std::back_inserter(queue));
    }
  }
  return parts;
}

// The counts come from one query, so they cover the same packets.
std::optional<LinkCount> AggregateScope::count_other_traffic(const LimitKey& key,
                                                             const LinkCount& total,
                                                             TimePoint now) const {
  LinkCount rest = total;
  bool has_part = false;
  for (const TrafficFilter& part : list_host_parts(key)) {
    const std::optional<LinkCount> count = counts_.find_count(key.link, part, now);
    if (!count || count->counted_duration < kMinComparableDuration) continue;
    has_part = true;
    rest.offered_pps -= count->offered_pps;
    rest.peak_pps -= count->peak_pps;
  }
  if (!has_part) return std::nullopt;
  // Peaks of different seconds can add up to more than that of `total`, and so hide a pulse.
  std::map<TimePoint, double> peaks_pps;
  for (const TrafficFilter& part : list_other_parts(key)) {
    if (const auto count = counts_.find_count(key.link, part, now))
      peaks_pps[count->peak_time] += count->peak_pps;
  }
  for (const auto& [time, pps] : peaks_pps) {
    if (pps <= rest.peak_pps) continue;
    rest.peak_pps = pps;
    rest.peak_time = time;
  }
  return rest;
}

std::optional<TimePoint> AggregateScope::find_other_flood_time(const LimitKey& key,
                                                               const DesiredLimit& desired,
                                                               TimePoint now) const {
  const auto rest = desired.count ? count_other_traffic(key, *desired.count, now) : std::nullopt;
  if (!rest) return std::nullopt;
  const double threshold_pps = std::max(kMinFloodPps, desired.flood_threshold_pps);
  if (rest->offered_pps > threshold_pps) return rest->time;
  return rest->peak_pps > threshold_pps ? rest->peak_time : TimePoint::min();
}

// If few hosts are flooded, one of those without a rule has at least their mean rate. Each of them
// thus gets its rule in turn, and the prefix rule can end.
std::optional<double> AggregateScope::find_min_host_rule_pps(const LimitKey& key,
                                                             const DesiredLimit& desired,
                                                             TimePoint now) const {
  if (settings_.members.sole_member || key.rule.destination != settings_.filter.destination ||
      !desired.count)
    return std::nullopt;
  const TrackedLease* lease = leases_.find_enforced_lease(key);
  if (lease == nullptr || lease->get_passed_fraction() > kMaxEffectivePassedFraction)
    return std::nullopt;
  const LinkCount rest = count_other_traffic(key, *desired.count, now).value_or(*desired.count);
  const double threshold_pps = std::max(kMinFloodPps, desired.flood_threshold_pps);
  const bool is_paused = desired.count->offered_pps <= threshold_pps;
  const double rest_pps = is_paused ? rest.peak_pps : rest.offered_pps;
  if (rest_pps <= threshold_pps) return std::nullopt;
  const double remaining_count =
      static_cast<double>(get_max_dominant_count(settings_.hosts.size())) -
      static_cast<double>(list_limited_parts(key).size());
  return kMinDominantRateFraction * (rest_pps - threshold_pps) / std::max(1.0, remaining_count);
}

bool AggregateScope::keep_spread_flood(const LimitKey& key, DesiredLimit& desired, TimePoint now) {
  bool replaces_host_rule = false;
  for (const auto& [other, lease] : leases_.find_link_leases(key.link)) {
    if (!lease.is_held()) continue;
    if (other.rule == key.rule) {
      const std::optional<TimePoint> time = find_other_flood_time(key, desired, now);
      if (!time) return true;
      desired.flood_time = std::min(desired.flood_time, std::max(lease.flood_time, *time));
      return desired.flood_time > now - kLimitHoldTime;
    }
    const double host_pps = lease.count ? lease.count->peak_pps : 0;
    replaces_host_rule |=
        other.rule.destination != key.rule.destination && contains(key.rule, other.rule) &&
        desired.limit.rate_pps() * host_pps <=
            get_max_equivalent_pps(settings_, lease.requested, host_pps) * desired.flood_pps;
  }
  // Such rules hide a part of the flood from the samples.
  if (replaces_host_rule) return true;
  const std::optional<std::vector<Prefix>> hosts = find_flooded_hosts(key, desired);
  if (!hosts || !has_capacity_for_hosts(key, *hosts) || track_flood_moves(key, *hosts, now))
    return true;
  dominant_hosts_.insert(hosts->begin(), hosts->end());
  return false;
}

// One rule must stay free, because a prefix rule cannot replace those of other targets.
bool AggregateScope::has_capacity_for_hosts(const LimitKey& key,
                                            std::span<const Prefix> hosts) const {
  const std::vector<TrafficFilter> parts = list_limited_parts(key);
  const size_t missing_count = std::ranges::count_if(hosts, [&](const Prefix& host) {
    return std::ranges::count(parts, host, &TrafficFilter::destination) == 0;
  });
  // A host's driver may also order a rule for each flood that the prefix rules already limit.
  const size_t host_rule_count =
      1 + std::ranges::count(leases_.get_leases() | std::views::keys, key.link.asn,
                             [](const LeaseKey& other) { return other.link.asn; });
  return missing_count == 0 ||
         (missing_count * host_rule_count < leases_.get_free_rule_count(key.link.asn) &&
          !settings_.full_members.contains(key.link.asn));
}

bool AggregateScope::track_flood_moves(const LimitKey& key, std::span<const Prefix> hosts,
                                       TimePoint now) {
  if (hosts.empty()) return false;
  FloodOnsets& onsets = flood_onsets_[key];
  onsets.update_time = now;
  std::erase_if(onsets.times, [&](TimePoint time) { return time < now - kLimitHoldTime; });
  for (const Prefix& host : hosts) {
    if (onsets.hosts.insert(host).second &&
        (onsets.times.empty() || onsets.times.back() < now - kMinOnsetInterval)) {
      onsets.times.push_back(now);
    }
  }
  return onsets.times.size() > kMaxOnsetCount;
}

// Returns the few hosts without which the match of `key` would be no flood, if there are such.
std::optional<std::vector<Prefix>> AggregateScope::find_flooded_hosts(
    const LimitKey& key, const DesiredLimit& desired) const {
  if (desired.evidence == nullptr || desired.evidence->samples.empty()) return std::nullopt;
  // The link's count includes what narrower rules drop, but the samples do not.
  const double pps = desired.delivered_pps > 0 && !list_limited_parts(key).empty()
                         ? desired.delivered_pps
                         : desired.flood_pps;
  if (desired.flood_pps <= desired.flood_threshold_pps) return std::nullopt;
  const std::vector<Sample> samples =
      list_limited_parts(key).empty() ? select_peak_samples(desired) : desired.evidence->samples;
  TrafficByHost hosts;
  for (const Sample& sample : samples) {
    const Prefix* host = find_host(settings_.hosts, sample.input);
    hosts[host != nullptr ? *host : get_destination_prefix(sample.input)].add_sample(
        pps / static_cast<double>(samples.size()));
  }
  return find_dominant_hosts(hosts, settings_.hosts.size(), pps - desired.flood_threshold_pps);
}

bool AggregateScope::keep_shared_rule(const LimitKey& key, DesiredLimit& desired, TimePoint now) {
  TimePoint& other_flood_time = other_flood_times_.try_emplace(key, now).first->second;
  other_flood_time =
      std::max(other_flood_time, find_other_flood_time(key, desired, now).value_or(now));
  const size_t missing_count = count_missing_host_rules(key, now);
  // The last host rule takes the capacity of the prefix rule.
  const size_t free_count = leases_.get_free_rule_count(key.link.asn) + 1;
  const bool has_capacity =
      narrowed_rules_.contains(key) ||
      (leases_.find_enforced_lease(key) != nullptr && missing_count <= free_count);
  if (other_flood_time > now - kLimitHoldTime || !has_capacity) {
    narrowed_rules_.erase(key);
    return true;
  }
  narrowed_rules_[key] = missing_count;
  desired.limit.set_rate_pps(
      std::max(desired.limit.rate_pps(), kMinNarrowedRulePps * static_cast<double>(missing_count)));
  return missing_count > 0;
}

size_t AggregateScope::count_missing_host_rules(const LimitKey& key, TimePoint now) const {
  return std::ranges::count_if(list_host_parts(key), [&](const TrafficFilter& part) {
    const std::optional<LinkCount> count = counts_.find_count(key.link, part, now);
    const auto limits_part = [&](const auto& element) {
      const TrafficFilter& rule = element.first.rule;
      return element.second.is_in_force() && rule.destination == part.destination &&
             intersects_by_vector(rule, part);
    };
    return (!count || count->peak_pps > kMinFloodPps) &&
           std::ranges::none_of(leases_.find_link_leases(key.link), limits_part);
  });
}

}  // namespace bifrost
