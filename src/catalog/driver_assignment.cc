// The part of IncidentCatalog that decides which records have drivers.
#include <algorithm>

#include "catalog/alert_aggregation.h"
#include "catalog/incident_catalog.h"

namespace bifrost {
namespace {

bool is_alerted_after_burst(const IncidentRecord& record, const IncidentRecord& aggregate) {
  return record.repeated_at > aggregate.opened_at + kAggregatedBurstDuration;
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

}  // namespace

void IncidentCatalog::index_overlapping_records(Groups& groups) {
  std::vector<const IncidentRecord*> enclosing;
  for (const IncidentRecord* record : groups.records) {
    std::erase_if(enclosing, [&](const IncidentRecord* outer) {
      return !outer->filter.destination.contains(record->filter.destination);
    });
    for (const IncidentRecord* outer : enclosing) {
      if (!outer->covers_traffic(record->alert->value.filter) &&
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
    if (owner != nullptr && !owner->sole_member && target.covers_traffic(owner->filter)) {
      ids.insert(record->id);
    }
  }
  return ids;
}

std::set<std::string> IncidentCatalog::get_overlapping_ids(const IncidentRecord& target) const {
  std::set<std::string> ids;
  const auto records = get_groups().overlapping_records.find(target.id);
  if (records == groups_->overlapping_records.end()) return ids;
  for (const IncidentRecord* record : records->second) ids.insert(record->id);
  return ids;
}

std::vector<const IncidentRecord*> IncidentCatalog::find_member_aggregates(
    const IncidentRecord& target) const {
  std::vector<const IncidentRecord*> aggregates;
  for (const IncidentRecord* aggregate : get_groups().member_aggregates) {
    if (!target.sole_member && !target.closure && aggregate->covers_traffic(target.filter)) {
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
  for (const IncidentRecord* record : list_enclosing_records(destination)) {
    if (record->is_retired || record->sole_member || !is_verified(*record)) continue;
    const IncidentRecord& primary = *groups.primaries_by_id.at(record->id);
    if (has_only_refused_alerts(primary)) continue;
    // An aggregate is retired before the alert's lifetime ends.
    const bool is_same_destination =
        record->filter.destination == destination && !record->is_aggregate;
    if (!record->covers_traffic(alert.filter)) {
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

}  // namespace bifrost
