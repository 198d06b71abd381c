// The part of IncidentCatalog that groups the open records into incidents.
#include <algorithm>

#include "catalog/incident_catalog.h"

namespace bifrost {
namespace {

using RecordList = std::vector<const IncidentRecord*>;

// `records` are sorted by destination, and a prefix sorts directly before those that it contains.
auto find_records_within(const RecordList& records, const Prefix& prefix) {
  const auto first = std::ranges::partition_point(
      records, [&](const IncidentRecord* record) { return record->filter.destination < prefix; });
  const auto last = std::partition_point(first, records.end(), [&](const IncidentRecord* record) {
    return prefix.contains(record->filter.destination);
  });
  return std::ranges::subrange(first, last);
}

// True if the groups of `records`, which are a new record and those that enclose it, depend on no
// other record. Only the repeated alerts of an aggregate's hosts affect each other.
bool is_independent_addition(const RecordList& records) {
  const IncidentRecord& added = *records.back();
  return !added.is_aggregate && !added.sole_member &&
         std::ranges::none_of(records, [&](const IncidentRecord* aggregate) {
           return aggregate->is_aggregate &&
                  std::ranges::any_of(records, [&](const IncidentRecord* record) {
                    return record->repeated_at > aggregate->opened_at + kAggregatedBurstDuration;
                  });
         });
}

void insert_record(const IncidentRecord* record, RecordList& records) {
  records.insert(find_records_within(records, record->filter.destination).end(), record);
}

// Copies the state of `record`, within whose destination `groups` has no record, from `part`.
template <typename Groups>
void add_to_groups(const IncidentRecord* record, const Groups& part, Groups& groups) {
  const std::string& id = record->id;
  for (const auto list :
       {&Groups::records, &Groups::primaries, &Groups::targets, &Groups::prefix_targets}) {
    if (std::ranges::count(part.*list, record) > 0) insert_record(record, groups.*list);
  }
  const IncidentRecord* primary = groups.primaries_by_id[id] = part.primaries_by_id.at(id);
  if (primary != record) groups.merged_ids[primary->id].insert(id);
  if (const auto target = part.targets_by_id.find(id); target != part.targets_by_id.end()) {
    groups.targets_by_id.insert(*target);
    if (target->second != record) groups.served_ids[target->second->id].insert(id);
  }
  if (const auto outers = part.overlapping_records.find(id);
      outers != part.overlapping_records.end()) {
    groups.overlapping_records.insert(*outers);
    for (const IncidentRecord* outer : outers->second)
      insert_record(record, groups.overlapping_records[outer->id]);
  }
}

}  // namespace

void IncidentCatalog::mark_changed(const IncidentRecord& record) {
  if (groups_ && record.alert) changed_destinations_.insert(record.filter.destination);
}

const IncidentCatalog::Groups& IncidentCatalog::get_groups() const {
  if (!groups_) {
    RecordList records;
    for (const auto& [destination, id] : open_ids_) records.push_back(&records_.at(id));
    groups_ = build_groups(std::move(records));
    changed_destinations_.clear();
  }
  while (!changed_destinations_.empty()) {
    const Prefix changed = *changed_destinations_.begin();
    RecordList records;
    for (int length = 0; length < changed.length; ++length) {
      const Prefix enclosing = make_prefix(changed.address, length);
      for (auto open = open_ids_.lower_bound({enclosing, ""});
           open != open_ids_.end() && open->first == enclosing; ++open) {
        records.push_back(&records_.at(open->second));
      }
    }
    const Prefix outermost = records.empty() ? changed : records.front()->filter.destination;
    // In a burst, each alert adds one host to an aggregate of up to kMaxMergedRecordCount.
    const auto added = open_ids_.lower_bound({changed, ""});
    const auto is_within = [&](auto open) {
      return open != open_ids_.end() && changed.contains(open->first);
    };
    if (changed_destinations_.size() == 1 && is_within(added) && added->first == changed &&
        !is_within(std::next(added)) && find_records_within(groups_->records, changed).empty()) {
      records.push_back(&records_.at(added->second));
      if (is_independent_addition(records)) {
        add_to_groups(records.back(), build_groups(records), *groups_);
        changed_destinations_.clear();
        break;
      }
    }
    while (!changed_destinations_.empty() && outermost.contains(*changed_destinations_.begin()))
      changed_destinations_.erase(changed_destinations_.begin());
    update_groups(outermost);
  }
  return *groups_;
}

void IncidentCatalog::update_groups(const Prefix& destination) const {
  RecordList records;
  for (auto open = open_ids_.lower_bound({destination, ""});
       open != open_ids_.end() && destination.contains(open->first); ++open) {
    records.push_back(&records_.at(open->second));
  }
  Groups part = build_groups(std::move(records));
  Groups& groups = *groups_;
  const auto previous_records = find_records_within(groups.records, destination);
  const auto replace_entries = [&](auto map) {
    for (const IncidentRecord* record : previous_records) (groups.*map).erase(record->id);
    (groups.*map).merge(part.*map);
  };
  replace_entries(&Groups::primaries_by_id);
  replace_entries(&Groups::targets_by_id);
  replace_entries(&Groups::merged_ids);
  replace_entries(&Groups::served_ids);
  replace_entries(&Groups::overlapping_records);
  for (const auto list :
       {&Groups::records, &Groups::primaries, &Groups::targets, &Groups::prefix_targets,
        &Groups::aggregates, &Groups::member_aggregates}) {
    const auto previous = find_records_within(groups.*list, destination);
    const auto position = (groups.*list).erase(previous.begin(), previous.end());
    (groups.*list).insert(position, (part.*list).begin(), (part.*list).end());
  }
}

std::span<const IncidentRecord* const> IncidentCatalog::list_records_at(
    const Prefix& destination) const {
  return std::ranges::equal_range(
      get_groups().records, destination, {},
      [](const IncidentRecord* record) -> const Prefix& { return record->filter.destination; });
}

RecordList IncidentCatalog::list_enclosing_records(const Prefix& destination) const {
  RecordList records;
  for (int length = 0; length <= destination.length; ++length)
    std::ranges::copy(list_records_at(make_prefix(destination.address, length)),
                      std::back_inserter(records));
  return records;
}

IncidentCatalog::Groups IncidentCatalog::build_groups(RecordList records) const {
  // A filter sorts before those that it covers. Orders carry the primary's id, and a close at
  // another replica may not list the id of a refused alert.
  std::ranges::stable_sort(records, [&](const IncidentRecord* left, const IncidentRecord* right) {
    if (const auto order = left->filter <=> right->filter; order != 0) return order < 0;
    return std::tuple(left->sole_member, !is_verified(*left), left->is_refused,
                      left->alert->version) < std::tuple(right->sole_member, !is_verified(*right),
                                                         right->is_refused, right->alert->version);
  });

  Groups groups;
  std::vector<const IncidentRecord*> enclosing;  // Only primaries.
  std::vector<const IncidentRecord*> enclosing_records;
  for (const IncidentRecord* record : records) {
    const TrafficFilter& filter = record->filter;
    std::erase_if(enclosing, [&](const IncidentRecord* primary) {
      return !primary->filter.destination.contains(filter.destination);
    });
    while (!enclosing_records.empty() &&
           !enclosing_records.back()->filter.destination.contains(filter.destination)) {
      enclosing_records.pop_back();
    }
    const auto get_covering_version = [&](const IncidentRecord* primary) {
      Version earliest{UINT64_MAX, UINT64_MAX};
      for (const IncidentRecord* outer : enclosing_records) {
        if (!outer->covers(*record) || groups.primaries_by_id.at(outer->id) != primary) continue;
        const bool needs_widening =
            outer->widening_version && !covers_target(outer->alert->value.filter, filter);
        earliest =
            std::min(earliest, needs_widening ? *outer->widening_version : outer->alert->version);
      }
      return earliest;
    };
    // The one that covered it first, so that a later alert takes no record out of its incident.
    auto primary = enclosing.end();
    for (auto other = enclosing.begin(); other != enclosing.end(); ++other) {
      if ((*other)->covers(*record) && (is_verified(**other) || !is_verified(*record)) &&
          (primary == enclosing.end() ||
           get_covering_version(*other) < get_covering_version(*primary))) {
        primary = other;
      }
    }
    enclosing_records.push_back(record);
    if (primary == enclosing.end()) {
      enclosing.push_back(record);
      groups.primaries.push_back(record);
      groups.primaries_by_id[record->id] = record;
    } else {
      groups.primaries_by_id[record->id] = *primary;
      groups.merged_ids[(*primary)->id].insert(record->id);
    }
  }
  groups.records = std::move(records);
  assign_targets(groups);
  index_overlapping_records(groups);
  return groups;
}

}  // namespace bifrost
