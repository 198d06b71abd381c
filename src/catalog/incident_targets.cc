// The part of IncidentCatalog that decides which records have drivers, and with which settings.
#include <algorithm>
#include <ranges>

#include "catalog/incident_catalog.h"

namespace bifrost {
namespace {

auto get_link_key(const LinkOverride& choice) {
  return std::tuple(choice.asn(), choice.link(), choice.direction());
}

// True if `record` needs no driver beside that of `server`, which precedes it and is not retired.
bool serves_record(const IncidentRecord& server, const IncidentRecord& record) {
  if (!server.covers(record)) return false;
  if (server.sole_member == record.sole_member &&
      (server.sole_member || server.filter.destination == record.filter.destination)) {
    return true;
  }
  return server.is_aggregate && record.opened_at <= server.opened_at + kAggregatedBurstDuration;
}

std::optional<Ordered<PacketRate>> get_own_rate(const IncidentRecord& record) {
  const std::optional<PacketRate>& alert_rate = record.alert->value.tolerated_rate;
  if (record.tolerated_rate || !alert_rate) return record.tolerated_rate;
  return Ordered<PacketRate>{record.alert->order, *alert_rate};
}

}  // namespace

void IncidentCatalog::assign_targets(Groups& groups) {
  std::vector<const IncidentRecord*> servers;
  for (const IncidentRecord* record : groups.records) {
    const IncidentRecord* primary = groups.primaries_by_id.at(record->id);
    if (record->is_aggregate) groups.aggregates.push_back(record);
    if (!record->link_overrides.empty()) groups.records_with_overrides.push_back(record);
    if (get_own_rate(*record)) groups.records_with_rates[primary->id].push_back(record);
    if (record->is_retired) continue;

    std::erase_if(servers, [&](const IncidentRecord* server) {
      return !server->filter.destination.contains(record->filter.destination);
    });
    const auto server = std::ranges::find_if(servers, [&](const IncidentRecord* candidate) {
      return groups.primaries_by_id.at(candidate->id) == primary &&
             serves_record(*candidate, *record);
    });
    const IncidentRecord* target =
        server == servers.end() ? record : groups.targets_by_id.at((*server)->id);
    groups.targets_by_id[record->id] = target;
    if (target == record) {
      groups.targets.push_back(record);
      if (record->sole_member) groups.member_aggregates.push_back(record);
    } else {
      groups.served_ids[target->id].insert(record->id);
    }
    if (target == record || record->is_aggregate) servers.push_back(record);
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
      if (is_same_destination && may_widen && narrower == nullptr) narrower = record;
    } else if (is_same_destination) {
      return record;
    } else if (const auto merged = groups.merged_ids.find(primary.id);
               merged != groups.merged_ids.end() &&
               merged->second.size() >= kMaxMergedRecordCount) {
      full_incident = record;
    }
  }
  return narrower != nullptr ? narrower : full_incident;
}

std::optional<PacketRate> IncidentCatalog::get_tolerated_rate(const IncidentRecord& record) const {
  const Groups& groups = get_groups();
  const IncidentRecord& primary = *find_primary(record.id);
  const auto rated = groups.records_with_rates.find(primary.id);
  if (!primary.closure && rated == groups.records_with_rates.end()) return std::nullopt;

  const Prefix& destination = record.filter.destination;
  std::optional<Ordered<PacketRate>> latest;
  std::optional<Ordered<PacketRate>> enclosing;
  std::map<Prefix, double> inner_pps;
  for (const IncidentRecord* other : primary.closure ? get_records(primary) : rated->second) {
    const Prefix& other_destination = other->filter.destination;
    const auto rate = get_own_rate(*other);
    if (!rate || !other_destination.overlaps(destination)) continue;
    if (other_destination.contains(destination)) {
      // The rate of a wider alert does not replace that of this destination, but an update does.
      const bool replaces_rate = other_destination == destination || other->tolerated_rate;
      keep_latest(replaces_rate ? latest : enclosing, rate->order, rate->value);
    } else if (record.is_aggregate) {
      inner_pps[other_destination] = rate->value.pps;
    } else if (rate->order > record.alert->order) {
      keep_latest(latest, rate->order, rate->value);
    }
  }
  if (latest || enclosing) return (latest ? latest : enclosing)->value;
  if (inner_pps.empty()) return std::nullopt;
  // A destination without a rate counts with the mean of the others.
  std::set<Prefix> destinations;
  for (const IncidentRecord* other : get_records(primary)) {
    if (!other->is_aggregate && destination.contains(other->filter.destination)) {
      destinations.insert(other->filter.destination);
    }
  }
  double sum_pps = 0;
  for (const double pps : inner_pps | std::views::values) sum_pps += pps;
  return PacketRate{sum_pps * destinations.size() / inner_pps.size()};
}

std::vector<IncidentCatalog::ScopedOverride> IncidentCatalog::list_effective_overrides(
    const IncidentRecord& primary) const {
  std::multimap<EventRank, ScopedOverride> changes;
  for (const IncidentRecord* record :
       primary.closure ? get_records(primary) : get_groups().records_with_overrides) {
    if (!primary.closure && find_primary(record->id) != &primary) continue;
    for (const auto& choice : record->link_overrides | std::views::values) {
      changes.emplace(choice.order, ScopedOverride{record->filter.destination, choice.value});
    }
  }
  std::map<decltype(get_link_key({})), std::vector<ScopedOverride>> links;
  for (ScopedOverride& change : changes | std::views::values) {
    std::vector<ScopedOverride>& choices = links[get_link_key(change.choice)];
    std::erase_if(choices, [&](const ScopedOverride& earlier) {
      return change.destination.contains(earlier.destination);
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
  for (ScopedOverride& scoped : list_effective_overrides(primary)) {
    if (scoped.choice.mode() == LinkOverride::MODE_AUTOMATIC) continue;
    overrides.push_back(std::move(scoped.choice));
  }
  return overrides;
}

std::vector<LinkOverride> IncidentCatalog::get_target_overrides(
    const IncidentRecord& target) const {
  const Prefix& destination = target.filter.destination;
  std::map<decltype(get_link_key({})), LinkOverride> choices;
  // For each link, a choice for an enclosing destination precedes those for the inner ones.
  for (const auto& [scope, choice] : list_effective_overrides(*find_primary(target.id))) {
    if (!scope.overlaps(destination)) continue;
    const auto [known, is_new] = choices.try_emplace(get_link_key(choice), choice);
    LinkOverride& result = known->second;
    if (scope.contains(destination) || choice.mode() == LinkOverride::MODE_LIFTED) {
      result = choice;
    } else if (is_new) {
      result.set_mode(LinkOverride::MODE_AUTOMATIC);
    } else if (choice.has_rate_pps()) {
      result.set_rate_pps(std::max(result.rate_pps(), choice.rate_pps()));
    }
    if (choice.mode() == LinkOverride::MODE_AUTOMATIC && (is_new || scope.contains(destination))) {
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
    return scoped.choice.mode() != LinkOverride::MODE_AUTOMATIC && is_within(scoped.destination);
  };
  return std::ranges::any_of(get_groups().records_with_overrides, [&](const auto* record) {
    return is_within(record->filter.destination) &&
           std::ranges::any_of(list_effective_overrides(*find_primary(record->id)), is_in_effect);
  });
}

}  // namespace bifrost
