// The part of IncidentCatalog that decides which records have drivers, and with which settings.
#include <algorithm>
#include <ranges>

#include "catalog/alert_aggregation.h"
#include "catalog/incident_catalog.h"
#include "packet/filter_inclusion.h"

namespace bifrost {
namespace {

auto get_link_key(const LinkOverride& choice) {
  return std::tuple(choice.asn(), choice.link(), choice.direction());
}

std::optional<PacketRate> get_value(const std::optional<Ordered<PacketRate>>& rate) {
  return rate ? std::optional(rate->value) : std::nullopt;
}

// True if `record` has the destination of `filter`, and more of its traffic.
bool is_wider_at_destination(const IncidentRecord& record, const TrafficFilter& filter) {
  return record.filter.destination == filter.destination && record.filter != filter;
}

bool is_alerted_after_burst(const IncidentRecord& record, const IncidentRecord& aggregate) {
  return std::ranges::any_of(record.repeated_alerts | std::views::values, [&](const auto& repeat) {
    return repeat.value.time > aggregate.opened_at + kAggregatedBurstDuration;
  });
}

// True if `record` needs no driver beside that of `server`, which precedes it and is not retired.
bool serves_record(const IncidentRecord& server, const IncidentRecord& record,
                   bool is_burst_repeated) {
  if (!server.covers(record)) return false;
  if (server.sole_member == record.sole_member &&
      (server.sole_member || server.filter.destination == record.filter.destination)) {
    // A wider aggregate may serve `server`.
    return !record.leaves_aggregates || !server.is_aggregate || server.leaves_aggregates;
  }
  return server.is_aggregate && !record.leaves_aggregates &&
         record.opened_at <= server.opened_at + kAggregatedBurstDuration &&
         (is_burst_repeated || !is_alerted_after_burst(record, server));
}

double sum_rates(const std::map<Prefix, double>& rates_pps) {
  double sum_pps = 0;
  for (const double pps : rates_pps | std::views::values) sum_pps += pps;
  return sum_pps;
}

// Compares the alerts' vectors by name, as a merge does.
bool have_common_traffic(const TrafficFilter& first, const TrafficFilter& second) {
  return !are_disjoint(first, second) &&
         (first.vector == second.vector || first.vector == wire::VECTOR_ANY ||
          second.vector == wire::VECTOR_ANY);
}

// The filter that `record` had at the time of a change with `order`.
const TrafficFilter& get_scope(const IncidentRecord& record, EventRank order) {
  return order < record.widening_order ? record.alert->value.filter : record.filter;
}

// The rates that are set for one destination. Each replaces the earlier ones for its traffic.
class DestinationRates {
 public:
  void add_rate(const IncidentRecord& record, const Ordered<PacketRate>& rate) {
    rates_.emplace_back(&get_scope(record, rate.order), rate);
  }

  std::map<Vector, PacketRate> sum_by_vector() const {
    std::map<Vector, PacketRate> sums;
    for (const ScopedRate& rate : rates_) {
      const auto replaces_rate = [&](const ScopedRate& other) {
        return other.second.order > rate.second.order &&
               have_common_traffic(*other.first, *rate.first);
      };
      if (std::ranges::none_of(rates_, replaces_rate))
        sums[rate.first->vector] += rate.second.value;
    }
    return sums;
  }

  // The sum has the order of the latest rate.
  Ordered<PacketRate> sum_all() const {
    Ordered<PacketRate> sum;
    for (const PacketRate rate : sum_by_vector() | std::views::values) sum.value += rate;
    for (const ScopedRate& rate : rates_) sum.order = std::max(sum.order, rate.second.order);
    return sum;
  }

 private:
  using ScopedRate = std::pair<const TrafficFilter*, Ordered<PacketRate>>;
  std::vector<ScopedRate> rates_;
};

}  // namespace

void IncidentCatalog::index_overlapping_records(Groups& groups) {
  std::vector<const IncidentRecord*> enclosing;
  for (const IncidentRecord* record : groups.records) {
    std::erase_if(enclosing, [&](const IncidentRecord* outer) {
      return !outer->filter.destination.contains(record->filter.destination);
    });
    for (const IncidentRecord* outer : enclosing) {
      if (!outer->covers_filter(record->alert->value.filter) &&
          groups.primaries_by_id.at(outer->id) != groups.primaries_by_id.at(record->id)) {
        continue;
      }
      groups.overlapping_records[outer->id].push_back(record);
      groups.overlapping_records[record->id].push_back(outer);
    }
    enclosing.push_back(record);
  }
}

void IncidentCatalog::assign_targets(Groups& groups) const {
  std::vector<const IncidentRecord*> servers;
  // A sender that repeats all of its alerts reports no new flood on any one host.
  std::set<const IncidentRecord*> repeated_aggregates;
  for (const IncidentRecord* record : groups.records) {
    const IncidentRecord* primary = groups.primaries_by_id.at(record->id);
    if (record->is_aggregate) groups.aggregates.push_back(record);
    if (!record->link_overrides.empty() || !list_predecessors(*record).empty()) {
      groups.records_with_overrides.push_back(record);
    }
    if (get_own_rate(*record)) groups.records_with_rates[primary->id].push_back(record);
    if (record->is_retired) continue;

    std::erase_if(servers, [&](const IncidentRecord* server) {
      return !server->filter.destination.contains(record->filter.destination);
    });
    // The innermost server is the one whose ceilings fit the record best.
    const auto server = std::find_if(servers.rbegin(), servers.rend(), [&](const auto* candidate) {
      return groups.primaries_by_id.at(candidate->id) == primary &&
             serves_record(*candidate, *record, repeated_aggregates.contains(candidate));
    });
    const IncidentRecord* target =
        server == servers.rend() ? record : groups.targets_by_id.at((*server)->id);
    groups.targets_by_id[record->id] = target;
    if (target == record) {
      groups.targets.push_back(record);
      if (count_addresses(record->filter.destination) > 1) groups.prefix_targets.push_back(record);
      if (record->sole_member) groups.member_aggregates.push_back(record);
    } else {
      groups.served_ids[target->id].insert(record->id);
    }
    if (target == record || record->is_aggregate) servers.push_back(record);
    const auto is_repeated = [&](const IncidentRecord* host) {
      return is_alerted_after_burst(*host, *record) && record->covers(*host);
    };
    if (record->is_aggregate &&
        (target == record
             ? std::cmp_greater_equal(std::ranges::count_if(groups.records, is_repeated),
                                      kMinAggregatedAlertCount)
             : !target->is_aggregate || repeated_aggregates.contains(target))) {
      repeated_aggregates.insert(record);
    }
  }
}

std::vector<const IncidentRecord*> IncidentCatalog::get_targets(
    const IncidentRecord& primary) const {
  std::vector<const IncidentRecord*> records = get_records(primary);
  std::erase_if(records, [&](const auto* record) { return find_target(record->id) != record; });
  return records;
}

const IncidentRecord* IncidentCatalog::find_target(const std::string& id) const {
  const auto& targets = get_groups().targets_by_id;
  const auto target = targets.find(id);
  return target == targets.end() ? nullptr : target->second;
}

bool IncidentCatalog::covers_other_target(const IncidentRecord& target) const {
  return !target.is_aggregate &&
         std::ranges::any_of(get_targets(), [&](const IncidentRecord* other) {
           return other != &target && target.covers(*other) &&
                  find_primary(other->id) == find_primary(target.id);
         });
}

std::set<std::string> IncidentCatalog::get_served_ids(const IncidentRecord& target) const {
  const Groups& groups = get_groups();
  const auto served = groups.served_ids.find(target.id);
  auto ids = served == groups.served_ids.end() ? std::set<std::string>{} : served->second;
  if (!target.sole_member || target.is_retired) return ids;
  for (const IncidentRecord* record : groups.records) {
    const IncidentRecord* owner = find_target(record->id);
    if (owner != nullptr && !owner->sole_member && target.covers_filter(owner->filter)) {
      ids.insert(record->id);
    }
  }
  return ids;
}

std::set<std::string> IncidentCatalog::get_overlapping_ids(const IncidentRecord& target) const {
  if (get_groups().overlapping_records.empty()) index_overlapping_records(*groups_);
  std::set<std::string> ids;
  for (const IncidentRecord* record : groups_->overlapping_records[target.id])
    ids.insert(record->id);
  return ids;
}

std::vector<const IncidentRecord*> IncidentCatalog::find_member_aggregates(
    const IncidentRecord& target) const {
  std::vector<const IncidentRecord*> aggregates;
  for (const IncidentRecord* aggregate : get_groups().member_aggregates) {
    if (!target.sole_member && !target.closure && aggregate->covers_filter(target.filter)) {
      aggregates.push_back(aggregate);
    }
  }
  return aggregates;
}

const IncidentRecord* IncidentCatalog::find_covering_incident(const Alert& alert) const {
  const Groups& groups = get_groups();
  const Prefix& destination = alert.filter.destination;
  const bool may_widen = alert.infers_vector && alert.filter == TrafficFilter{destination};
  const IncidentRecord* narrower = nullptr;
  const IncidentRecord* full_incident = nullptr;
  for (const IncidentRecord* record : groups.records) {
    if (!record->filter.destination.contains(destination) || record->is_retired ||
        record->sole_member || !is_verified(*record)) {
      continue;
    }
    const IncidentRecord& primary = *groups.primaries_by_id.at(record->id);
    if (has_only_refused_alerts(primary)) continue;
    // An aggregate is retired before the alert's lifetime ends.
    const bool is_same_destination =
        record->filter.destination == destination && !record->is_aggregate;
    if (!record->covers_filter(alert.filter)) {
      if (is_same_destination && may_widen && record == &primary && narrower == nullptr) {
        narrower = record;
      }
    } else if (is_same_destination) {
      return record;
    } else if (const auto merged = groups.merged_ids.find(primary.id);
               (merged != groups.merged_ids.end() &&
                merged->second.size() >= kMaxMergedRecordCount) ||
               (!record->is_aggregate && groups.targets.size() >= kMaxTargetCountForMerge)) {
      full_incident = record;
    }
  }
  return narrower != nullptr ? narrower : full_incident;
}

std::optional<Ordered<PacketRate>> IncidentCatalog::get_updated_rate(
    const IncidentRecord& record) const {
  std::optional<Ordered<PacketRate>> rate = record.tolerated_rate;
  for (const auto& [predecessor, start_time_us] : list_predecessors(record)) {
    const auto& update = predecessor->tolerated_rate;
    if (update && update->order.first > start_time_us)
      keep_latest(rate, update->order, update->value);
  }
  return rate;
}

std::optional<Ordered<PacketRate>> IncidentCatalog::get_own_rate(
    const IncidentRecord& record) const {
  std::optional<Ordered<PacketRate>> rate = get_updated_rate(record);
  const auto add_repeated_rate = [&](const IncidentRecord& source, uint64_t start_time_us) {
    const auto& repeated = source.repeated_alert_rate;
    if (repeated && repeated->order.first > start_time_us &&
        source.filter.destination == record.filter.destination) {
      keep_latest(rate, repeated->order, repeated->value);
    }
  };
  add_repeated_rate(record, 0);
  for (const auto& [predecessor, start_time_us] : list_predecessors(record)) {
    add_repeated_rate(*predecessor, start_time_us);
  }
  const std::optional<PacketRate>& alert_rate = record.alert->value.tolerated_rate;
  if (alert_rate && !record.tolerated_rate && !record.repeated_alert_rate &&
      !has_superseded_opening(record)) {
    keep_latest(rate, record.get_alert_order(), *alert_rate);
  }
  return rate;
}

IncidentCatalog::ToleratedRates IncidentCatalog::find_tolerated_rates(
    const IncidentRecord& record) const {
  std::optional<Ordered<PacketRate>> rate = find_rate_in_incident(record);
  const auto foreign = get_groups().foreign_records.find(find_primary(record.id)->id);
  if (foreign == get_groups().foreign_records.end()) return {get_value(rate)};
  const Prefix& destination = record.filter.destination;
  std::optional<PacketRate> min_rate;
  for (const auto& [other, filter] : foreign->second) {
    if (!destination.contains(filter->destination)) continue;
    const bool is_same_destination = filter->destination == destination;
    if (!rate && is_same_destination) rate = find_rate_in_incident(*other);
    if (!is_wider_at_destination(*other, *filter)) continue;
    const auto other_rate = get_own_rate(*other);
    if (!other_rate || (rate && other_rate->order < rate->order)) continue;
    if (is_same_destination) {
      rate = other_rate;
    } else if (!record.is_aggregate) {
      min_rate = std::max(min_rate, get_value(other_rate));
    }
  }
  if (!rate) return {.min_automatic_rate = min_rate};
  return {std::max(get_value(rate), min_rate)};
}

std::map<Vector, PacketRate> IncidentCatalog::get_vector_rates(const IncidentRecord& target) const {
  const auto rated = get_groups().records_with_rates.find(find_primary(target.id)->id);
  if (target.filter.vector != wire::VECTOR_ANY || rated == get_groups().records_with_rates.end())
    return {};
  std::map<Prefix, DestinationRates> inner_rates;
  for (const IncidentRecord* record : rated->second) {
    const Prefix& destination = record->filter.destination;
    if (target.filter.destination.contains(destination))
      inner_rates[destination].add_rate(*record, *get_own_rate(*record));
  }
  std::map<Vector, PacketRate> sums;
  PacketRate total;
  for (const DestinationRates& rates : inner_rates | std::views::values) {
    for (const auto& [vector, rate] : rates.sum_by_vector()) sums[vector] += rate;
    total += rates.sum_all().value;
  }
  if (sums.size() < 2 || sums.contains(wire::VECTOR_ANY) || get_tolerated_rate(target) != total)
    sums.clear();
  return sums;
}

// A sum of several destinations' rates has the earliest order.
std::optional<Ordered<PacketRate>> IncidentCatalog::find_rate_in_incident(
    const IncidentRecord& record) const {
  const Groups& groups = get_groups();
  const IncidentRecord& primary = *find_primary(record.id);
  const auto rated = groups.records_with_rates.find(primary.id);
  if (!primary.closure && rated == groups.records_with_rates.end()) {
    return record.sole_member ? sum_aggregated_rates(record) : std::nullopt;
  }

  const Prefix& destination = record.filter.destination;
  std::optional<Ordered<PacketRate>> latest;
  std::optional<Ordered<PacketRate>> enclosing;
  std::map<Prefix, DestinationRates> inner_rates;  // Includes `destination`.
  for (const IncidentRecord* other : primary.closure ? get_records(primary) : rated->second) {
    const Prefix& other_destination = other->filter.destination;
    const auto rate = other_destination.overlaps(destination) ? get_own_rate(*other) : std::nullopt;
    if (!rate || !have_common_traffic(other->filter, record.filter)) continue;
    const bool is_later_inner_rate = !other_destination.contains(destination) &&
                                     !record.is_aggregate && rate->order > record.get_alert_order();
    if (is_later_inner_rate) {
      keep_latest(latest, rate->order, rate->value);
    } else if (!destination.contains(other_destination)) {
      // The rate of a wider alert does not replace that of this destination, but an update does.
      keep_latest(enclosing, rate->order, rate->value);
      if (const auto update = get_updated_rate(*other))
        keep_latest(latest, update->order, update->value);
    } else {
      inner_rates[other_destination].add_rate(*other, *rate);
    }
  }
  std::map<Prefix, double> inner_pps;
  for (const auto& [prefix, rates] : inner_rates) {
    const auto [order, sum] = rates.sum_all();
    if (prefix == destination) keep_latest(latest, order, sum);
    inner_pps[prefix] = sum.pps;
  }
  if (!latest && record.is_aggregate) latest = sum_aggregated_rates(record);
  if (latest || enclosing || record.is_aggregate) return latest ? latest : enclosing;
  if (inner_pps.empty()) return std::nullopt;
  return Ordered<PacketRate>{{}, PacketRate{sum_rates(inner_pps)}};
}

// A destination without a rate counts with the mean of the others.
std::optional<Ordered<PacketRate>> IncidentCatalog::sum_aggregated_rates(
    const IncidentRecord& aggregate) const {
  std::map<Prefix, std::optional<Ordered<PacketRate>>> destinations;
  std::vector<const IncidentRecord*> inner_aggregates;
  for (const IncidentRecord* record :
       aggregate.closure ? get_records(*find_primary(aggregate.id)) : get_open_records()) {
    if (record == &aggregate || !aggregate.covers_filter(record->filter)) continue;
    const auto rate = get_own_rate(*record);
    if (record->is_aggregate) {
      if (rate) inner_aggregates.push_back(record);
      continue;
    }
    auto& latest = destinations[record->filter.destination];
    if (rate) keep_latest(latest, rate->order, rate->value);
  }
  // The update of an aggregate that this one has replaced is shared by its destinations.
  for (const IncidentRecord* inner : inner_aggregates) {
    const auto [order, rate] = *get_own_rate(*inner);
    const auto is_inside = [&](const auto& element) {
      return inner->filter.destination.contains(element.first);
    };
    const double count = std::ranges::count_if(destinations, is_inside);
    for (auto& element : destinations) {
      if (is_inside(element)) keep_latest(element.second, order, PacketRate{rate.pps / count});
    }
  }
  std::map<Prefix, double> rates_pps;
  for (const auto& [destination, rate] : destinations) {
    if (rate) rates_pps[destination] = rate->value.pps;
  }
  if (rates_pps.empty()) return std::nullopt;
  return Ordered<PacketRate>{
      {}, PacketRate{sum_rates(rates_pps) * destinations.size() / rates_pps.size()}};
}

std::vector<IncidentCatalog::ScopedOverride> IncidentCatalog::list_own_overrides(
    const IncidentRecord& primary) const {
  std::vector<ScopedOverride> changes;
  for (const IncidentRecord* record :
       primary.closure ? get_records(primary) : get_groups().records_with_overrides) {
    if (!primary.closure && find_primary(record->id) != &primary) continue;
    std::vector<Predecessor> sources = list_predecessors(*record);
    sources.push_back({record, 0});
    for (const auto& [source, start_time_us] : sources) {
      for (const auto& [order, choice] : source->link_overrides | std::views::values) {
        if (order.first <= start_time_us) continue;
        changes.push_back({get_scope(*record, order), choice, order});
      }
    }
  }
  return remove_replaced_overrides(std::move(changes));
}

// The rules of `primary` also match the traffic of its foreign records.
std::vector<IncidentCatalog::ScopedOverride> IncidentCatalog::list_effective_overrides(
    const IncidentRecord& primary) const {
  std::vector<ScopedOverride> changes = list_own_overrides(primary);
  const auto foreign = get_groups().foreign_records.find(primary.id);
  if (foreign == get_groups().foreign_records.end() ||
      get_groups().records_with_overrides.empty()) {
    return changes;
  }
  std::map<const IncidentRecord*, std::vector<ScopedOverride>> overrides_by_primary;
  for (const auto& [record, filter] : foreign->second) {
    const auto [entry, is_new] = overrides_by_primary.try_emplace(find_primary(record->id));
    if (is_new) entry->second = list_own_overrides(*entry->first);
    for (const auto& [scope, choice, order] : entry->second) {
      // A reset for a part of the traffic must not end a choice for all of it.
      const bool is_partial_reset = choice.mode() == LinkOverride::MODE_AUTOMATIC &&
                                    !is_wider_at_destination(*record, *filter);
      if (!is_partial_reset && includes_filter(scope, *filter)) {
        changes.push_back({*filter, choice, order});
      }
    }
  }
  return remove_replaced_overrides(std::move(changes));
}

std::vector<IncidentCatalog::ScopedOverride> IncidentCatalog::remove_replaced_overrides(
    std::vector<ScopedOverride> changes) {
  std::ranges::stable_sort(changes, {}, &ScopedOverride::order);
  std::map<decltype(get_link_key({})), std::vector<ScopedOverride>> links;
  for (ScopedOverride& change : changes) {
    change.choice.set_vector(change.scope.vector);
    std::vector<ScopedOverride>& choices = links[get_link_key(change.choice)];
    std::erase_if(choices, [&](const ScopedOverride& earlier) {
      // A choice for all vectors cannot exclude one, so a later reset for one vector ends it.
      const bool is_reset = change.choice.mode() == LinkOverride::MODE_AUTOMATIC &&
                            change.scope.destination == earlier.scope.destination &&
                            includes_filter(earlier.scope, change.scope);
      return is_reset || includes_filter(change.scope, earlier.scope);
    });
    choices.push_back(std::move(change));
  }
  std::vector<ScopedOverride> result;
  for (const auto& choices : links | std::views::values) {
    result.insert(result.end(), choices.begin(), choices.end());
  }
  return result;
}

std::vector<LinkOverride> IncidentCatalog::get_link_overrides(const IncidentRecord& primary) const {
  std::vector<LinkOverride> overrides;
  std::set<std::pair<EventRank, Vector>> listed;  // One choice may apply to several records.
  for (ScopedOverride& scoped : list_effective_overrides(primary)) {
    if (scoped.choice.mode() == LinkOverride::MODE_AUTOMATIC ||
        !listed.emplace(scoped.order, scoped.scope.vector).second) {
      continue;
    }
    overrides.push_back(std::move(scoped.choice));
  }
  return overrides;
}

std::vector<LinkOverride> IncidentCatalog::get_target_overrides(
    const IncidentRecord& target) const {
  const Prefix& destination = target.filter.destination;
  std::map<std::pair<decltype(get_link_key({})), TrafficFilter>, LinkOverride> choices;
  // For each link, a choice for an enclosing destination precedes those for the inner ones.
  for (auto& [scope, choice, order] : list_effective_overrides(*find_primary(target.id))) {
    if (are_disjoint(scope, target.filter)) continue;
    if (scope.vector == target.filter.vector) choice.set_vector(wire::VECTOR_ANY);
    if (choice.vector() != wire::VECTOR_ANY && target.filter.vector != wire::VECTOR_ANY) continue;
    TrafficFilter traffic = scope;
    traffic.destination = destination;
    traffic.vector = wire::VECTOR_ANY;
    if (choice.mode() == LinkOverride::MODE_LIFTED && !includes_filter(traffic, target.filter)) {
      *choice.mutable_scope() = to_wire(scope);
    } else {
      traffic = {destination};
    }
    traffic.vector = choice.vector();
    const auto [known, is_new] = choices.try_emplace({get_link_key(choice), traffic}, choice);
    LinkOverride& result = known->second;
    const bool is_enclosing = scope.destination.contains(destination);
    // A choice for one port does not end the lift of another.
    if (result.mode() == LinkOverride::MODE_LIFTED && !includes_filter(scope, target.filter))
      continue;
    if (is_enclosing || choice.mode() == LinkOverride::MODE_LIFTED) {
      result = choice;
    } else if (is_new) {
      result.set_mode(LinkOverride::MODE_AUTOMATIC);
    } else if (choice.has_rate_pps()) {
      result.set_rate_pps(std::max(result.rate_pps(), choice.rate_pps()));
    }
    if (choice.mode() == LinkOverride::MODE_AUTOMATIC && (is_new || is_enclosing)) {
      choices.erase(known);
    }
  }
  std::vector<LinkOverride> overrides;
  for (LinkOverride& choice : choices | std::views::values) overrides.push_back(std::move(choice));
  return overrides;
}

bool IncidentCatalog::has_override_within(const Prefix& prefix) const {
  const auto is_within = [&](const Prefix& destination) {
    return destination != prefix && prefix.contains(destination);
  };
  const auto is_in_effect = [&](const ScopedOverride& scoped) {
    return scoped.choice.mode() != LinkOverride::MODE_AUTOMATIC &&
           is_within(scoped.scope.destination);
  };
  return std::ranges::any_of(get_groups().records_with_overrides, [&](const auto* record) {
    return is_within(record->filter.destination) &&
           std::ranges::any_of(list_effective_overrides(*find_primary(record->id)), is_in_effect);
  });
}

}  // namespace bifrost
