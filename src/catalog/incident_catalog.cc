#include "catalog/incident_catalog.h"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace bifrost {
namespace {

void update_filter(IncidentRecord& record) {
  if (!record.alert) return;
  record.filter = record.alert->value.filter;
  if (record.widening_version) record.filter = {record.filter.destination};
}

// A snapshot includes its writer's earlier ones.
void add_snapshot(const FindingsSnapshot& snapshot, Version version, IncidentRecord& record) {
  const auto previous =
      std::ranges::find(record.snapshots, version.writer_id,
                        [](const auto& element) { return element.first.writer_id; });
  if (previous != record.snapshots.end()) {
    if (previous->first > version) return;
    record.snapshots.erase(previous);
  }
  record.snapshots[version] = snapshot;
  ++record.snapshot_version;
}

void extend_logical_time_range(const wire::Event& event, IncidentRecord& record) {
  const uint64_t time = event.logical_time();
  if (record.first_logical_time == 0 || time < record.first_logical_time)
    record.first_logical_time = time;
  record.last_logical_time = std::max(record.last_logical_time, time);
  if (is_timeline_command(event.incident()))
    record.last_command_logical_time = std::max(record.last_command_logical_time, time);
}

uint64_t get_later_time_us(Version version, WallTime time) {
  return std::max<uint64_t>(version.time_us, std::max<int64_t>(0, to_unix_ms(time)) * 1000);
}

constexpr Version kUnstoredVersion{UINT64_MAX};

void add_final_state(Versioned<FindingsSnapshot> state, IncidentRecord& primary) {
  if (!primary.final_state) {
    primary.final_state = std::move(state);
    return;
  }
  if (state.version == primary.final_state->version) return;
  if (state.version < primary.final_state->version) std::swap(state, *primary.final_state);
  if (state.version != kUnstoredVersion && !state.value.findings().empty())
    add_snapshot(state.value, state.version, primary);
}

}  // namespace

bool is_repeated_note(const wire::IncidentNote& first, const wire::IncidentNote& second) {
  constexpr Duration kRepeatedNoteInterval = 60s;
  return first.id() == second.id() ||
         (first.actor() == second.actor() && first.text() == second.text() &&
          first.is_public() == second.is_public() &&
          std::abs(first.unix_ms() - second.unix_ms()) < to_milliseconds(kRepeatedNoteInterval));
}

std::vector<wire::IncidentNote> IncidentRecord::list_notes() const {
  std::vector<wire::IncidentNote> sorted;
  for (const wire::IncidentNote& note : notes | std::views::values) sorted.push_back(note);
  std::ranges::stable_sort(sorted, {}, &wire::IncidentNote::unix_ms);
  std::vector<wire::IncidentNote> distinct;
  for (wire::IncidentNote& note : sorted) {
    if (std::ranges::none_of(distinct, std::bind_front(is_repeated_note, std::cref(note))))
      distinct.push_back(std::move(note));
  }
  return distinct;
}

uint64_t IncidentRecord::get_opening_time_us() const {
  return get_later_time_us(alert->version, opened_at);
}

RegisterWrite encode_incident_register(const wire::IncidentRegister& value, Version version) {
  std::string name = "opening";
  if (value.has_close()) name = fmt::format("close {} {}", version.time_us, version.writer_id);
  if (value.has_covers_all_vectors()) name = "widening";
  if (value.has_is_refused()) name = "refusal";
  if (value.has_is_closed_again()) name = "repeated close";
  if (value.has_leaves_aggregates()) name = "separation";
  if (value.has_note()) name = "note " + value.note().id();
  if (value.has_retired()) name = fmt::format("retirement {}", value.retired().refusing_asn());
  return {fmt::format("{}{}/{}", kIncidentKeyPrefix, value.incident_id(), name),
          value.SerializeAsString()};
}

const IncidentRecord* IncidentCatalog::apply_incident_register(const wire::Register& change) {
  if (!change.has_value()) {
    const size_t start = std::string_view(kIncidentKeyPrefix).size();
    const std::string id = change.key().substr(start, change.key().find('/', start) - start);
    remove_record(id);
    if (change.key().ends_with("/opening")) restored_ids_.erase(id);
    expiry_time_us_ = std::max(expiry_time_us_, change.time_us());
    return nullptr;
  }
  wire::IncidentRegister value;
  if (!value.ParseFromString(change.value()) || !validate_name(value.incident_id())) return nullptr;
  const Version version = get_version(change);
  if (value.has_opening() &&
      is_behind_horizon(value.incident_id(),
                        get_later_time_us(version, from_unix_ms(value.opening().unix_ms())))) {
    remove_record(value.incident_id());
    restored_ids_.insert(value.incident_id());
    return nullptr;
  }
  IncidentRecord& record = get_record(value.incident_id());
  if (value.has_note()) {
    record.notes[value.note().id()] = value.note();
    return nullptr;
  }
  if (value.has_opening()) apply_opening(value.opening(), version, record);
  if (value.has_close()) apply_close(value.close(), version, record);
  if (value.covers_all_vectors()) record.widening_version = version;
  if (value.is_closed_again()) record.repeated_close_time_us = version.time_us;
  if (value.has_is_refused()) record.is_refused = value.is_refused();
  record.leaves_aggregates |= value.leaves_aggregates();
  record.is_retired |= value.has_retired();
  if (const uint32_t asn = value.retired().refusing_asn()) record.refusing_members.insert({asn});
  update_filter(record);
  mark_changed(record);
  const bool completes_close =
      value.has_opening() && record.closure && record.closure->value.primary_id == record.id;
  return value.has_close() || completes_close ? &record : nullptr;
}

const TargetEntry* IncidentCatalog::apply_target_register(const wire::Register& change) {
  if (!change.has_value())
    target_deletion_time_us_ = std::max(target_deletion_time_us_, change.time_us());
  const TargetEntry* entry = target_table_.apply_register(change);
  if (entry == nullptr) return nullptr;
  const wire::TargetRegister::Alert& alert = entry->value.alert();
  if (alert.record_id() != alert.incident_id() && validate_name(alert.record_id())) {
    IncidentRecord& record = get_record(alert.record_id());
    WallTime& repeated_at = record.repeated_at;
    const WallTime time = std::max(repeated_at, from_unix_ms(alert.unix_ms()));
    // The first late alert takes its host out of an aggregate.
    const auto ends_service = [&](const IncidentRecord* aggregate) {
      const WallTime end_time = aggregate->opened_at + kAggregatedBurstDuration;
      return repeated_at <= end_time && time > end_time;
    };
    if (groups_ && std::ranges::any_of(groups_->aggregates, ends_service)) mark_changed(record);
    repeated_at = time;
  }
  return entry;
}

void IncidentCatalog::apply_horizon_register(const wire::Register& change) {
  wire::RetentionHorizon horizon;
  if (!change.has_value() || !horizon.ParseFromString(change.value())) return;
  horizon_time_us_ = change.time_us();
  retained_ids_ = {horizon.retained_ids().begin(), horizon.retained_ids().end()};
  std::vector<std::string> ids;
  for (const auto& [id, record] : records_) {
    if (record.alert) {
      if (!is_behind_horizon(id, record.get_opening_time_us())) continue;
      restored_ids_.insert(id);
      ids.push_back(id);
    } else if (!record.closure && record.last_logical_time != 0 &&
               is_behind_horizon(id, record.last_logical_time * 1000)) {
      ids.push_back(id);  // Only replayed events have created it.
    }
  }
  for (const std::string& id : ids) remove_record(id);
}

void IncidentCatalog::apply_opening(const wire::IncidentRegister::Opening& opening, Version version,
                                    IncidentRecord& record) {
  const wire::IncidentEvent::Opened& opened = opening.alert();
  std::optional<Alert> alert = decode_alert(opened, opening.actor());
  if (!alert) return;
  if (record.alert) {
    open_ids_.erase({record.filter.destination, record.id});
    groups_.reset();
  } else {
    ++opened_record_count_;
  }
  record.alert = {version, std::move(*alert)};
  record.opened_at = from_unix_ms(opening.unix_ms());
  record.settings_time_us =
      opened.has_succession() ? opened.succession().close_time_us() : version.time_us;
  record.is_successor = opened.has_succession();
  record.parent_id = opened.parent_id();
  record.is_aggregate = opened.is_aggregate();
  if (opened.sole_member_asn() != 0) record.sole_member = Asn{opened.sole_member_asn()};
  if (!record.closure) open_ids_.emplace(record.alert->value.filter.destination, record.id);
}

void IncidentCatalog::apply_close(const wire::IncidentRegister::Close& close, Version version,
                                  IncidentRecord& primary) {
  const auto close_record = [&](IncidentRecord& record, Closure closure) {
    open_ids_.erase({record.filter.destination, record.id});
    mark_changed(record);
    // Two copies of one close have the same version, and the register keeps the one applied last.
    if (record.closure && std::tie(record.closure->version, record.closure->value.primary_id) <
                              std::tie(version, closure.primary_id)) {
      return;
    }
    if (record.closure) closings_.erase({record.closure->version, record.id});
    record.closure = {version, std::move(closure)};
    if (&record == &primary) closings_[{version, record.id}] = &record;
    min_listed_version_.reset();
  };
  Closure closure{from_unix_ms(close.unix_ms()), close.actor(), primary.id};
  for (const std::string& id : close.merged_incident_ids()) {
    if (id == primary.id) continue;
    close_record(get_record(id), closure);
    primary.closed_merged_ids.insert(id);
  }
  closure.link_overrides.assign(close.link_overrides().begin(), close.link_overrides().end());
  if (close.has_tolerated_pps()) closure.tolerated_rate = PacketRate{close.tolerated_pps()};
  close_record(primary, std::move(closure));
  remove_old_findings();
}

void IncidentCatalog::remove_record(const std::string& id) {
  const auto record = records_.extract(id);
  if (!record) return;
  if (record.mapped().alert) --opened_record_count_;
  if (const auto& closure = record.mapped().closure) closings_.erase({closure->version, id});
  min_listed_version_.reset();
  // The remaining entries of the merged identifiers only say that they are closed.
  for (const std::string& merged_id : record.mapped().closed_merged_ids) {
    if (find_record(merged_id) == nullptr) remove_record(merged_id);
  }
  open_ids_.erase({record.mapped().filter.destination, id});
  if (groups_ && groups_->primaries_by_id.contains(id)) groups_.reset();
}

void IncidentCatalog::apply_event(const wire::Event& event) {
  const wire::IncidentEvent& change = event.incident();
  if (!event.has_incident() || !validate_name(change.incident_id())) return;
  const Version version = event.sequence() == 0
                              ? kUnstoredVersion
                              : Version{get_order_time_us(event), event.writer_id()};
  if (!records_.contains(change.incident_id()) &&
      is_behind_horizon(change.incident_id(), version.time_us)) {
    return;
  }
  IncidentRecord& record = get_record(change.incident_id());
  if (event.sequence() != 0) extend_logical_time_range(event, record);
  if (change.has_closed()) {
    const auto add_position = [&](const std::string& id) {
      if (event.sequence() != 0 && records_.contains(id))
        records_.at(id).closing_positions.push_back({event.writer_id(), event.sequence()});
    };
    add_position(record.id);
    std::ranges::for_each(change.closed().merged_incident_ids(), add_position);
    if (keeps_findings(record)) add_final_state({version, change.closed()}, record);
  } else if (change.has_snapshot()) {
    if (keeps_findings(record)) add_snapshot(change.snapshot(), version, record);
  } else if (change.has_inferred_vector() && wire::Vector_IsValid(change.inferred_vector())) {
    if (!record.legacy_vector || version < record.legacy_vector->version)
      record.legacy_vector = {version, change.inferred_vector()};
  } else if (change.has_profile()) {
    if (!record.legacy_profile || version > record.legacy_profile->version)
      record.legacy_profile = {version, change.profile()};
  } else if (change.has_duplicate_of_id()) {
    record.duplicate_of_id = change.duplicate_of_id();
  } else if (!change.opened().parent_id().empty()) {
    record.duplicate_of_id = change.opened().parent_id();
  }
}

bool IncidentCatalog::keeps_findings(const IncidentRecord& record) const {
  if (!record.closure || closings_.size() <= kMaxListedClosedIncidents) return true;
  if (!min_listed_version_)
    min_listed_version_ = std::prev(closings_.end(), kMaxListedClosedIncidents)->first.first;
  return record.closure->version >= *min_listed_version_;
}

void IncidentCatalog::remove_old_findings() {
  if (closings_.size() <= kMaxListedClosedIncidents) return;
  const auto clear_findings = [&](const std::string& id) {
    const auto record = records_.find(id);
    if (record == records_.end()) return;
    record->second.snapshots.clear();
    record->second.final_state.reset();
  };
  const std::string& id = std::prev(closings_.end(), kMaxListedClosedIncidents + 1)->second->id;
  clear_findings(id);
  std::ranges::for_each(records_.at(id).closed_merged_ids, clear_findings);
}

std::vector<std::string> IncidentCatalog::list_expired_ids() const {
  std::vector<std::string> ids;
  size_t later_count = closings_.size();
  // Events and closes also create records for identifiers that have expired, so these do not count.
  size_t kept_count = opened_record_count_ - open_ids_.size();
  std::set<std::string_view> expired_ids;
  const auto expire_record = [&](const std::string& id) {
    if (!expired_ids.insert(id).second) return;
    ids.push_back(id);
    if (find_record(id) != nullptr) --kept_count;
  };
  for (const std::string& id : closings_ | std::views::keys | std::views::values) {
    if (--later_count == 0 || kept_count <= kMaxClosedRecordCount) break;
    for (const std::string& merged_id : records_.at(id).closed_merged_ids) {
      if (const IncidentRecord* merged = find_record(merged_id); merged && merged->closure)
        expire_record(merged_id);
    }
    // A listed incident loses only its merged records.
    if (later_count >= kMaxListedClosedIncidents) expire_record(id);
  }
  ids.insert(ids.end(), restored_ids_.begin(), restored_ids_.end());
  return ids;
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

void IncidentCatalog::mark_record_verified(const std::string& id) {
  if (!is_history_verified_ && !std::exchange(get_record(id).is_verified, true))
    mark_changed(get_record(id));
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
  for (const IncidentRecord* primary : view_closed_primaries()) {
    if (primaries.size() == max_count) break;
    primaries.push_back(primary);
  }
  return primaries;
}

const std::set<std::string>& IncidentCatalog::get_merged_ids(const IncidentRecord& primary) const {
  static const std::set<std::string> kNoIds;
  if (primary.closure) return primary.closed_merged_ids;
  const auto& merged_ids = get_groups().merged_ids;
  const auto found = merged_ids.find(primary.id);
  return found == merged_ids.end() ? kNoIds : found->second;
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

std::set<Vector> IncidentCatalog::get_stored_vectors(const IncidentRecord& primary) const {
  std::set<Vector> vectors;
  for (const IncidentRecord* record : get_records(primary)) {
    if (!record->alert->value.infers_vector) vectors.insert(record->alert->value.filter.vector);
    if (record->legacy_vector) vectors.insert(record->legacy_vector->value);
  }
  return vectors;
}

const FindingsSnapshot* IncidentCatalog::find_final_state(const IncidentRecord& primary) const {
  // Only the register of the close may have arrived.
  if (primary.final_state) return &primary.final_state->value;
  return keeps_findings(primary) ? &FindingsSnapshot::default_instance() : nullptr;
}

}  // namespace bifrost
