#include "catalog/incident_catalog.h"

#include <algorithm>
#include <tuple>

#include "packet/filter_inclusion.h"

namespace bifrost {
namespace {

template <typename T>
void keep_earliest(std::optional<Ordered<T>>& field, EventRank order, T value) {
  if (!field || order < field->order) field = Ordered<T>{order, std::move(value)};
}

void apply_link_override(const LinkOverride& choice, EventRank order, IncidentRecord& record) {
  const auto [entry, is_new] = record.link_overrides.try_emplace(
      {choice.asn(), choice.link(), choice.direction()}, Ordered<LinkOverride>{order, choice});
  if (order > entry->second.order || entry->second.order.first == UINT64_MAX)
    entry->second = {order, choice};
}

void update_filter(IncidentRecord& record) {
  if (!record.alert) return;
  record.filter = record.alert->value.filter;
  if (record.widening_order) record.filter = {record.filter.destination};
}

// True if an operator made `closure` after `record` was opened. A close that the opener knew of
// never counts, however the clocks were stepped.
bool precedes_close(const IncidentRecord& record, const Closure& closure,
                    const ReplicaClocks& clocks) {
  const ReplicaTime opening{record.opened_at, record.opener_clock};
  const ReplicaTime closing{closure.time, closure.writer_clock};
  return record.latest_close_time && closure.time > *record.latest_close_time &&
         closure.actor != kSystemActor &&
         (clocks.is_before(opening, closing) ||
          (!record.is_local && clocks.has_restart_between(opening, closing)));
}

void add_position(const wire::Event& event, std::vector<EventPosition>& positions) {
  if (event.sequence() != 0) positions.push_back({event.writer_id(), event.sequence()});
}

// A snapshot includes its writer's earlier ones.
void add_snapshot(const FindingsSnapshot& snapshot, EventRank order, IncidentRecord& record) {
  const auto previous = std::ranges::find(record.snapshots, order.second,
                                          [](const auto& element) { return element.first.second; });
  if (previous != record.snapshots.end()) {
    if (previous->first > order) return;
    record.snapshots.erase(previous);
  }
  record.snapshots[order] = snapshot;
  ++record.snapshot_version;
}

bool covers_record(const IncidentRecord* closed, const IncidentRecord& record) {
  if (closed == nullptr || !closed->covers(record)) return false;
  // Before release 0.4.0, an incident covered only the vector that it had inferred.
  const Vector vector = record.legacy_vector ? record.legacy_vector->value : record.filter.vector;
  return !closed->legacy_vector || vector == wire::VECTOR_ANY ||
         vector == closed->legacy_vector->value;
}

}  // namespace

bool IncidentRecord::covers_filter(const TrafficFilter& other) const {
  const auto covers_field = [&](auto field) {
    return !(filter.*field) || filter.*field == other.*field;
  };
  return (filter.vector == wire::VECTOR_ANY || filter.vector == other.vector) &&
         filter.destination.contains(other.destination) &&
         covers_field(&TrafficFilter::source_port) &&
         covers_field(&TrafficFilter::destination_port) &&
         covers_field(&TrafficFilter::upper_layer_length);
}

void IncidentCatalog::apply_event(const wire::Event& event) {
  const wire::IncidentEvent& change = event.incident();
  if (!event.has_incident() || !validate_name(change.incident_id())) return;
  const EventRank order = event.logical_time() == 0
                              ? EventRank{UINT64_MAX, ++pending_event_count_}
                              : EventRank{get_order_time_us(event), event.writer_id()};
  IncidentRecord& record = get_record(change.incident_id());
  if (change.has_opened()) {
    apply_opened(event, order, record);
  } else if (change.has_closed()) {
    apply_closed(event, order, record);
  } else if (change.has_snapshot()) {
    if (!record.closure || final_states_.contains(record.closure->order)) {
      add_snapshot(change.snapshot(), order, record);
    }
  } else if (change.has_repeated_alert()) {
    apply_repeated_alert(event, order, record);
    if (groups_ && !groups_->aggregates.empty()) groups_.reset();
  } else if (change.has_tolerated_pps()) {
    keep_latest(change.is_alert_rate() ? record.repeated_alert_rate : record.tolerated_rate, order,
                PacketRate{change.tolerated_pps()});
    groups_.reset();
  } else if (change.has_inferred_vector() && wire::Vector_IsValid(change.inferred_vector())) {
    keep_earliest(record.legacy_vector, order, change.inferred_vector());
  } else if (change.has_link_override()) {
    apply_link_override(change.link_override(), order, record);
    groups_.reset();
  } else if (change.has_retired()) {
    record.is_retired = true;
    if (const uint32_t asn = change.retired().refusing_asn()) record.refusing_members.insert({asn});
    groups_.reset();
  } else if (change.leaves_aggregates()) {
    record.leaves_aggregates = true;
    groups_.reset();
  } else if (change.is_refused()) {
    record.is_refused = true;
    groups_.reset();
  } else if (change.has_duplicate_of_id()) {
    record.duplicate_of_id = change.duplicate_of_id();
    if (!open_ids_.contains(record.duplicate_of_id)) groups_.reset();
  } else if (change.covers_all_vectors()) {
    record.widening_order = std::min(order, record.widening_order.value_or(order));
    update_filter(record);
    groups_.reset();
  } else if (change.has_profile()) {
    keep_latest(record.legacy_profile, order, change.profile());
  }
  if (change.opened().has_succession()) apply_succession(change.opened().succession(), record);
}

void IncidentCatalog::apply_opened(const wire::Event& event, EventRank order,
                                   IncidentRecord& record) {
  const wire::IncidentEvent::Opened& opened = event.incident().opened();
  std::optional<Alert> alert = decode_alert(opened, event.actor());
  if (!alert) return;
  record.has_parent = !opened.parent_id().empty();
  if (record.has_parent) record.duplicate_of_id = opened.parent_id();
  keep_earliest(record.alert, order, std::move(*alert));
  add_position(event, record.opening_positions);
  update_filter(record);
  // Every replica may have opened a successor.
  if (record.alert->order == order) {
    record.opened_at = from_unix_ms(event.unix_ms());
    record.opener_clock = event.incident().writer_clock();
    if (opened.has_latest_close_unix_ms()) {
      record.latest_close_time = from_unix_ms(opened.latest_close_unix_ms());
    }
  }
  record.is_aggregate = opened.is_aggregate();
  if (opened.sole_member_asn() != 0) record.sole_member = Asn{opened.sole_member_asn()};
  record.is_local |= event.logical_time() == 0;
  if (!record.closure) open_ids_.insert(record.id);
  groups_.reset();
}

void IncidentCatalog::apply_closed(const wire::Event& event, EventRank order,
                                   IncidentRecord& primary) {
  const auto keep_findings = [&](const FindingsSnapshot& close, EventRank close_order) {
    if (!close.findings().empty()) add_snapshot(close, close_order, primary);
  };
  const auto close_record = [&](IncidentRecord& record) {
    const EventRank previous = record.closure ? record.closure->order : order;
    if (order < previous && (&record == &primary || previous.first == UINT64_MAX) &&
        closings_.erase({previous, record.id}) > 0) {
      const auto later_close = final_states_.extract(previous);
      if (later_close && previous.first != UINT64_MAX) {
        keep_findings(later_close.mapped().closed(), previous);
      }
    }
    keep_earliest(record.closure, order,
                  Closure{from_unix_ms(event.unix_ms()), event.actor(), primary.id,
                          event.incident().writer_clock()});
    supersede_alerts(event, record);
    add_position(event, record.closing_positions);
    open_ids_.erase(record.id);
  };
  close_record(primary);
  for (const std::string& id : event.incident().closed().merged_incident_ids()) {
    close_record(get_record(id));
    primary.closed_merged_ids.insert(id);
    primary.lacks_merged_records = false;
  }
  latest_close_time_ = std::max(latest_close_time_, from_unix_ms(event.unix_ms()));
  const bool is_earliest = primary.closure->order == order;
  if (is_earliest || order.first != UINT64_MAX) closings_.emplace(order, primary.id);
  if (is_earliest) {
    final_states_[order] = event.incident();
  } else if (order.first != UINT64_MAX && final_states_.contains(primary.closure->order)) {
    keep_findings(event.incident().closed(), order);
  }
  remove_old_findings();
  remove_old_records();
  groups_.reset();
}

void IncidentCatalog::remove_old_findings() {
  if (final_states_.size() <= kMaxListedClosedIncidents) return;
  const wire::IncidentEvent close =
      std::move(final_states_.extract(final_states_.begin()).mapped());
  const auto clear_snapshots = [&](const std::string& id) {
    if (records_.contains(id)) records_.at(id).snapshots.clear();
  };
  clear_snapshots(close.incident_id());
  std::ranges::for_each(close.closed().merged_incident_ids(), clear_snapshots);
}

void IncidentCatalog::remove_old_records() {
  const auto remove_record = [&](const std::string& id) {
    if (!open_ids_.contains(id)) records_.erase(id);
  };
  for (auto closing = closings_.begin();
       records_.size() - open_ids_.size() > kMaxClosedRecordCount && closing != closings_.end() &&
       std::next(closing) != closings_.end();) {
    const std::string id = closing->second;
    const auto primary = records_.find(id);
    if (primary != records_.end() && !std::exchange(primary->second.lacks_merged_records, true)) {
      std::ranges::for_each(std::set(primary->second.closed_merged_ids), remove_record);
    }
    // A listed incident loses only its merged records.
    if (closings_.size() <= kMaxListedClosedIncidents) {
      ++closing;
      continue;
    }
    remove_record(id);
    closing = closings_.erase(closing);
  }
}

const IncidentRecord* IncidentCatalog::find_record(const std::string& id) const {
  const auto record = records_.find(id);
  return record != records_.end() && record->second.alert ? &record->second : nullptr;
}

IncidentRecord& IncidentCatalog::get_record(const std::string& id) {
  return records_.try_emplace(id, IncidentRecord{.id = id}).first->second;
}

void IncidentCatalog::mark_history_verified() {
  if (!std::exchange(is_history_verified_, true)) groups_.reset();
}

void IncidentCatalog::mark_incidents_verified(const std::vector<const IncidentRecord*>& primaries) {
  for (const IncidentRecord* primary : primaries) {
    for (const IncidentRecord* record : get_records(*primary))
      records_.at(record->id).is_seen_open = true;
  }
  if (!primaries.empty()) groups_.reset();
}

const IncidentCatalog::Groups& IncidentCatalog::get_groups() const {
  if (groups_) return *groups_;
  std::vector<const IncidentRecord*> records;
  records.reserve(open_ids_.size());
  for (const std::string& id : open_ids_) records.push_back(&records_.at(id));
  // A filter sorts before those that it covers. Orders carry the primary's id, and a close at
  // another replica may not list the id of a refused alert.
  std::ranges::stable_sort(records, [&](const IncidentRecord* left, const IncidentRecord* right) {
    if (const auto order = left->filter <=> right->filter; order != 0) return order < 0;
    return std::tuple(left->sole_member, !is_verified(*left), left->is_refused,
                      left->alert->order) < std::tuple(right->sole_member, !is_verified(*right),
                                                       right->is_refused, right->alert->order);
  });

  Groups& groups = groups_.emplace();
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
    const auto get_covering_order = [&](const IncidentRecord* primary) {
      EventRank earliest{UINT64_MAX, UINT64_MAX};
      for (const IncidentRecord* outer : enclosing_records) {
        if (!outer->covers(*record) || groups.primaries_by_id.at(outer->id) != primary) continue;
        const bool needs_widening =
            outer->widening_order && !includes_filter(outer->alert->value.filter, filter);
        earliest =
            std::min(earliest, needs_widening ? *outer->widening_order : outer->alert->order);
      }
      return earliest;
    };
    // The one that covered it first, so that a later alert takes no record out of its incident.
    auto primary = enclosing.end();
    for (auto other = enclosing.begin(); other != enclosing.end(); ++other) {
      if ((*other)->covers(*record) && (is_verified(**other) || !is_verified(*record)) &&
          (primary == enclosing.end() ||
           get_covering_order(*other) < get_covering_order(*primary))) {
        primary = other;
      }
    }
    const IncidentRecord* own_primary = primary == enclosing.end() ? record : *primary;
    const TrafficFilter& alert_filter = record->alert->value.filter;
    for (const IncidentRecord* other : enclosing) {
      if (other == own_primary || other->sole_member || record->sole_member ||
          !other->covers_filter(alert_filter)) {
        continue;
      }
      groups.foreign_records[other->id].push_back({record, &alert_filter});
      // The record would be in that incident, had the history been verified or had no prefix
      // merged it first.
      if ((!is_verified(*other) && is_verified(*record)) ||
          other->filter.destination == record->filter.destination) {
        groups.foreign_records[own_primary->id].push_back({other, &alert_filter});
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
  return groups;
}

const IncidentRecord* IncidentCatalog::find_primary(const std::string& id) const {
  const IncidentRecord* record = find_record(id);
  if (record == nullptr) return nullptr;
  if (!record->closure) return get_groups().primaries_by_id.at(id);
  const IncidentRecord* primary = find_record(record->closure->value.primary_id);
  return primary != nullptr && primary->closure ? primary : record;
}

const std::vector<const IncidentRecord*>& IncidentCatalog::get_open_primaries() const {
  return get_groups().primaries;
}

std::vector<const IncidentRecord*> IncidentCatalog::get_closed_primaries(size_t max_count) const {
  std::vector<const IncidentRecord*> primaries;
  for (auto closing = closings_.rbegin();
       closing != closings_.rend() && primaries.size() < max_count; ++closing) {
    const IncidentRecord* record = find_record(closing->second);
    if (record && record->closure && record->closure->order == closing->first) {
      primaries.push_back(record);
    }
  }
  return primaries;
}

std::set<std::string> IncidentCatalog::get_merged_ids(const IncidentRecord& primary) const {
  if (primary.closure) return primary.closed_merged_ids;
  const auto& merged_ids = get_groups().merged_ids;
  const auto found = merged_ids.find(primary.id);
  return found == merged_ids.end() ? std::set<std::string>{} : found->second;
}

std::vector<const IncidentRecord*> IncidentCatalog::get_records(
    const IncidentRecord& primary) const {
  std::vector<const IncidentRecord*> records{&primary};
  for (const std::string& id : get_merged_ids(primary)) {
    if (const IncidentRecord* record = find_record(id)) records.push_back(record);
  }
  return records;
}

bool IncidentCatalog::has_only_refused_alerts(const IncidentRecord& primary) const {
  return primary.is_refused &&
         std::ranges::all_of(get_records(primary), &IncidentRecord::is_refused);
}

std::vector<const IncidentRecord*> IncidentCatalog::find_duplicates_of_closed(
    const ReplicaClocks& clocks) const {
  const auto closed_primaries =
      get_closed_primaries(is_history_verified_ ? kMaxListedClosedIncidents : 0);
  const auto is_superseded = [&](const std::string& id) {
    const IncidentRecord& record = records_.at(id);
    const auto follows_opening = [&](const IncidentRecord* closed) {
      return precedes_close(record, closed->closure->value, clocks) &&
             covers_record(closed, record) &&
             record.get_latest_repeat_time_us() <= closed->superseded_alert_time_us;
    };
    if (std::ranges::any_of(closed_primaries, follows_opening)) return true;
    if (has_superseded_alerts(record)) return true;
    if (record.is_refused) return has_closed_duplicate(record);
    // A widened record may have left the incident that it joined.
    if (record.widening_order && !covers_record(find_record(record.duplicate_of_id), record)) {
      return false;
    }
    const auto original = records_.find(record.duplicate_of_id);
    // A learned close has the time at which it was learned.
    if (original == records_.end() || !original->second.has_original_close) return false;
    // A further vector of an earlier release is no alert.
    const uint64_t alert_time_us = record.has_parent ? 0 : record.alert->order.first;
    return original->second.closure->order > record.alert->order &&
           std::max(alert_time_us, record.get_latest_repeat_time_us()) <=
               original->second.superseded_alert_time_us;
  };
  std::vector<const IncidentRecord*> duplicates = get_open_primaries();
  std::erase_if(duplicates, [&](const IncidentRecord* primary) {
    return !is_superseded(primary->id) ||
           !std::ranges::all_of(get_merged_ids(*primary), is_superseded);
  });
  return duplicates;
}

bool IncidentCatalog::has_closed_duplicate(const IncidentRecord& primary) const {
  // Either test alone fails if one of the two wall clocks is ahead.
  return std::ranges::any_of(closings_, [&](const auto& closing) {
    const IncidentRecord* closed = find_record(closing.second);
    return covers_record(closed, primary) && closed->closure &&
           (closing.first >= primary.alert->order ||
            closed->closure->value.time > primary.latest_close_time.value_or(WallTime::max()));
  });
}

std::set<Vector> IncidentCatalog::get_stored_vectors(const IncidentRecord& primary) const {
  std::set<Vector> vectors;
  for (const IncidentRecord* record : get_records(primary)) {
    if (!record->alert->value.infers_vector) vectors.insert(record->alert->value.filter.vector);
    if (record->legacy_vector) vectors.insert(record->legacy_vector->value);
  }
  return vectors;
}

const wire::IncidentEvent::Closed* IncidentCatalog::find_final_state(
    const IncidentRecord& primary) const {
  const auto state = final_states_.find(primary.closure->order);
  return state == final_states_.end() ? nullptr : &state->second.closed();
}

}  // namespace bifrost
