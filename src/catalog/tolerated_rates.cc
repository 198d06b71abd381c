#include "catalog/tolerated_rates.h"

#include <algorithm>
#include <ranges>

namespace bifrost {
namespace {

struct RankedRate {
  std::pair<bool, Version> rank;  // A webhook's rate has `false`.
  double pps = 0;
};

using OptionalRate = std::optional<RankedRate>;

void keep_highest_rank(OptionalRate& best, const RankedRate& candidate) {
  if (!best || candidate.rank > best->rank) best = candidate;
}

const wire::TargetRegister::Rate& get_rate_value(const TargetEntry& setting) {
  if (setting.value.has_operator_rate()) return setting.value.operator_rate();
  return setting.value.has_alert_rate() ? setting.value.alert_rate() : setting.value.webhook_rate();
}

RankedRate rank_rate(const TargetEntry& setting) {
  return {{!setting.value.has_webhook_rate(), setting.version}, get_rate_value(setting).pps()};
}

// Repeating a rate does not make it newer for the targets around it.
RankedRate rank_inner_rate(const TargetEntry& setting) {
  RankedRate rate = rank_rate(setting);
  const wire::TargetRegister::Rate& value = get_rate_value(setting);
  if (value.has_first_time_us()) rate.rank.second = {value.first_time_us()};
  return rate;
}

bool replaces_rate(const TargetEntry& setting, const TargetEntry& other) {
  const TrafficFilter& scope = setting.target.filter;
  return rank_rate(setting).rank > rank_rate(other).rank &&
         (scope.destination == other.target.filter.destination
              ? overlaps_target(scope, other.target.filter)
              : setting.value.has_operator_rate() && covers_target(scope, other.target.filter));
}

using RatesByDestination = std::map<Prefix, TargetTable::Entries>;

// Returns the settings that have a rate, and that no other one replaces.
RatesByDestination list_effective_rates(const TargetTable::Entries& settings) {
  RatesByDestination groups;
  TargetTable::Entries updates;
  for (const TargetEntry* setting : settings) {
    groups[setting->target.filter.destination].push_back(setting);
    if (setting->value.has_operator_rate()) updates.push_back(setting);
  }
  const auto is_replaced = [](const TargetEntry* setting, const TargetTable::Entries& rivals) {
    return std::ranges::any_of(
        rivals, [&](const TargetEntry* rival) { return replaces_rate(*rival, *setting); });
  };
  RatesByDestination effective;
  for (auto& [destination, group] : groups) {
    TargetTable::Entries rivals = updates;
    std::ranges::copy(group, std::back_inserter(rivals));
    // A removed rate, and those that it replaced, no longer outrank a webhook's.
    TargetTable::Entries remaining_rivals = rivals;
    std::erase_if(remaining_rivals, [&](const TargetEntry* rival) {
      return !get_rate_value(*rival).has_pps() ||
             (!rival->value.has_webhook_rate() && is_replaced(rival, rivals));
    });
    std::erase_if(group, [&](const TargetEntry* setting) {
      return !get_rate_value(*setting).has_pps() ||
             is_replaced(setting, setting->value.has_webhook_rate() ? remaining_rivals : rivals);
    });
    if (!group.empty()) effective[destination] = std::move(group);
  }
  return effective;
}

// The settings are for different vectors or ports of one destination.
RankedRate sum_rates(const TargetTable::Entries& settings) {
  RankedRate sum;
  for (const TargetEntry* setting : settings) {
    sum.rank = std::max(sum.rank, rank_rate(*setting).rank);
    sum.pps += get_rate_value(*setting).pps();
  }
  return sum;
}

// The update of a target also counts after an alert has replaced it for that target itself.
OptionalRate find_covering_update(const TrafficFilter& filter,
                                  const TargetTable::Entries& settings) {
  const TargetEntry* newest = nullptr;
  for (const TargetEntry* setting : settings) {
    if (setting->value.has_operator_rate() && covers_target(setting->target.filter, filter) &&
        (newest == nullptr || setting->version > newest->version)) {
      newest = setting;
    }
  }
  if (newest == nullptr || !get_rate_value(*newest).has_pps()) return std::nullopt;
  return rank_rate(*newest);
}

// A prefix's rate is shared by its hosts, and a host without a rate counts with the others' mean.
OptionalRate sum_host_rates(const RateTarget& aggregate, const RatesByDestination& rates) {
  std::map<Prefix, OptionalRate> host_rates;
  for (const auto& [destination, settings] : rates) {
    if (!aggregate.filter.destination.contains(destination)) continue;
    std::vector<Prefix> hosts{destination};
    if (!std::ranges::binary_search(aggregate.hosts, destination)) {
      hosts = aggregate.hosts;
      std::erase_if(hosts,
                    [&outer = destination](const Prefix& host) { return !outer.contains(host); });
    }
    const RankedRate sum = sum_rates(settings);
    for (const Prefix& host : hosts)
      keep_highest_rank(host_rates[host], {sum.rank, sum.pps / static_cast<double>(hosts.size())});
  }
  if (host_rates.empty()) return std::nullopt;
  double sum_pps = 0;
  for (const OptionalRate& rate : host_rates | std::views::values) sum_pps += rate->pps;
  return RankedRate{.pps = sum_pps * static_cast<double>(aggregate.hosts.size()) /
                           static_cast<double>(host_rates.size())};
}

}  // namespace

ToleratedRates resolve_tolerated_rates(const RateTarget& target,
                                       const TargetTable::Entries& settings) {
  const Prefix& destination = target.filter.destination;
  TargetTable::Entries own_vector_settings;
  TargetTable::Entries narrower_vector_settings;
  for (const TargetEntry* setting : settings) {
    if (overlaps_target(setting->target.filter, target.filter)) {
      own_vector_settings.push_back(setting);
    } else if (intersects_as_wider(target.filter, setting->target.filter)) {
      narrower_vector_settings.push_back(setting);
    }
  }
  const RatesByDestination rates = list_effective_rates(own_vector_settings);
  OptionalRate rate = find_covering_update(target.filter, settings);
  OptionalRate enclosing_rate;
  std::vector<RankedRate> foreign_rates;  // Inside the destination, but of other incidents.
  for (const auto& [scope, group] : list_effective_rates(narrower_vector_settings)) {
    if (destination.contains(scope))
      std::ranges::transform(group, std::back_inserter(foreign_rates),
                             [](const TargetEntry* setting) { return rank_inner_rate(*setting); });
  }
  std::map<Vector, PacketRate> vector_rates;
  for (const auto& [scope, group] : rates) {
    if (scope == destination) keep_highest_rank(rate, sum_rates(group));
    for (const TargetEntry* setting : group) {
      const RankedRate inner_rate = rank_inner_rate(*setting);
      if (!destination.contains(scope)) {
        keep_highest_rank(enclosing_rate, rank_rate(*setting));
      } else if (scope != destination && !covers_target(target.filter, setting->target.filter)) {
        foreign_rates.push_back(inner_rate);
      } else {
        vector_rates[setting->target.filter.vector] += PacketRate{inner_rate.pps};
        if (scope != destination && !target.is_aggregate &&
            inner_rate.rank.second.time_us > target.opening_time_us) {
          keep_highest_rank(rate, inner_rate);
        }
      }
    }
  }
  double inner_pps = 0;
  for (const PacketRate part : vector_rates | std::views::values) inner_pps += part.pps;
  if (!rate && target.is_aggregate) rate = sum_host_rates(target, rates);
  if (!rate) rate = enclosing_rate;
  if (!rate && !target.is_aggregate && !vector_rates.empty()) rate = RankedRate{.pps = inner_pps};

  std::optional<PacketRate> min_rate;
  for (const RankedRate& foreign : foreign_rates) {
    if (!target.is_aggregate && (!rate || foreign.rank > rate->rank))
      min_rate = std::max(min_rate, std::optional(PacketRate{foreign.pps}));
  }
  if (!rate) return {.min_automatic_rate = min_rate};
  ToleratedRates result{.rate = std::max(min_rate, std::optional(PacketRate{rate->pps}))};
  if (vector_rates.size() > 1 && !vector_rates.contains(wire::VECTOR_ANY) &&
      std::abs(result.rate->pps - inner_pps) <= 1e-9 * inner_pps) {
    result.vector_rates = std::move(vector_rates);
  }
  return result;
}

}  // namespace bifrost
