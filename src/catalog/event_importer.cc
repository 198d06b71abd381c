#include "catalog/event_importer.h"

#include <algorithm>

#include "catalog/register_writes.h"
#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr size_t kMaxEarlyEventCount = 4096;
// An order time has the millisecond of its writer's clock, or follows the latest event by 1 us. A
// version has microseconds, so only the end of that millisecond follows the version of that event.
constexpr uint64_t kOrderTimeOffsetUs = 999;

// A close ended the alerts that its writer knew, and those that were certainly older.
uint64_t find_ended_alert_time_us(const wire::Event& event) {
  const wire::IncidentEvent::Closed& closed = event.incident().closed();
  const uint64_t close_time_us = get_order_time_us(event);
  if (!closed.has_known_alert_time_us()) return close_time_us;
  const uint64_t known_time_us = closed.known_alert_time_us();
  if (closed.is_learned()) return known_time_us;
  // The event of a repeated alert stands for the following ones too.
  const uint64_t time_us =
      std::min<uint64_t>(known_time_us + kRepeatedAlertInterval / 1us, close_time_us);
  const int64_t older_ms =
      event.unix_ms() - to_milliseconds(kMaxClockSkew + kRepeatedAlertInterval);
  return std::max<uint64_t>(time_us, std::max<int64_t>(older_ms, 0) * 1000);
}

}  // namespace

Version get_import_version(const wire::Event& event) {
  return {get_order_time_us(event) + kOrderTimeOffsetUs, event.writer_id()};
}

void EventImporter::import_event(const wire::Event& event) {
  const wire::IncidentEvent& change = event.incident();
  if (!event.has_incident() || !validate_name(change.incident_id()) || change.has_snapshot())
    return;
  if (change.has_register_copies()) {
    for (const wire::Register& entry : change.register_copies().registers()) {
      // The register may have been deleted, and its tombstone evicted. Otherwise it arrives by
      // itself, from the nodes that have sent the later tombstones.
      if (entry.time_us() < catalog_.get_deletion_time_us()) continue;
      if (entry.key().starts_with(kTargetKeyPrefix) || entry.key().starts_with(kIncidentKeyPrefix))
        registers_.merge_register(get_version(entry), {entry.key(), entry.value()});
    }
    return;
  }
  const Version version = get_import_version(event);
  delete_ended_silences(change, is_detector(event.actor()) ? Version{} : version);
  const IncidentRecord* record = catalog_.find_record(change.incident_id());
  if (record == nullptr && version.time_us < catalog_.get_expiry_time_us()) return;
  if (change.has_opened()) {
    if (record == nullptr) import_opening(event, version);
  } else if (record == nullptr) {
    if (early_events_.size() == kMaxEarlyEventCount) early_events_.erase(early_events_.begin());
    early_events_.emplace(change.incident_id(), event);
  } else if (change.has_closed()) {
    import_close(event, version, *record);
  } else {
    merge_writes(event, version);
  }
}

void EventImporter::import_opening(wire::Event event, Version version) {
  if (wire::IncidentEvent::Opened& opened = *event.mutable_incident()->mutable_opened();
      opened.has_succession()) {
    wire::IncidentEvent::Succession& succession = *opened.mutable_succession();
    version.time_us = succession.alert_time_us() + kOrderTimeOffsetUs;
    succession.set_close_time_us(succession.close_time_us() + kOrderTimeOffsetUs);
  }
  merge_writes(event, version);
  const std::string& id = event.incident().incident_id();
  if (catalog_.find_record(id) == nullptr) return;
  while (early_events_.contains(id))
    import_event(early_events_.extract(early_events_.lower_bound(id)).mapped());
}

void EventImporter::import_close(wire::Event event, Version version,
                                 const IncidentRecord& primary) {
  wire::IncidentEvent::Closed& closed = *event.mutable_incident()->mutable_closed();
  if (closed.is_learned() && primary.closure) return;
  uint64_t ended_time_us = std::max(find_ended_alert_time_us(event) + kOrderTimeOffsetUs,
                                    primary.alert->version.time_us);
  for (const std::string& id : closed.merged_incident_ids()) {
    if (const IncidentRecord* record = catalog_.find_record(id))
      ended_time_us = std::max(ended_time_us, record->alert->version.time_us);
  }
  // Before release 0.4.0, an incident covered only the vector that it had inferred, and each
  // further one had an incident of its own.
  if (primary.legacy_vector) {
    for (const IncidentRecord* record : catalog_.get_open_records()) {
      if (record->parent_id == primary.id) closed.add_merged_incident_ids(record->id);
    }
  } else if (!primary.sole_member) {
    IncidentRecord target{.id = primary.id, .filter = primary.filter};
    if (version < primary.widening_version) target.filter = primary.alert->value.filter;
    std::vector<RegisterWrite> writes = list_register_writes(catalog_, event, version);
    writes.push_back(encode_target_close(target, ended_time_us, event.actor() != kSystemActor));
    return merge_absent_writes(std::move(writes), version);
  }
  merge_writes(event, version);
}

void EventImporter::delete_ended_silences(const wire::IncidentEvent& change, Version version) {
  const Result<TrafficFilter> alert_filter = from_wire(change.opened().filter());
  const bool is_alert = alert_filter && !change.opened().is_aggregate();
  if (!is_alert && !change.ends_detector_hold()) return;
  if (change.opened().has_succession()) version = {change.opened().succession().alert_time_us()};
  std::vector<std::pair<std::string, Version>> ended;
  for (const TargetEntry* silence : catalog_.get_target_table().list_all(RegisterKind::kSilence)) {
    const TrafficFilter& flood = silence->target.filter;
    const auto is_flood = [&](const wire::TrafficFilter& other) {
      return from_wire(other) == flood;
    };
    if (is_alert
            ? version > silence->version && alert_filter->destination.overlaps(flood.destination)
            : silence->value.flood_silence().incident_id() == change.incident_id() &&
                  (change.ended_floods().empty() ||
                   std::ranges::any_of(change.ended_floods(), is_flood))) {
      ended.emplace_back(silence->key, silence->version);
    }
  }
  for (const auto& [key, silence_version] : ended)
    delete_register(registers_, key, silence_version);
}

void EventImporter::merge_writes(const wire::Event& event, Version version) {
  merge_absent_writes(list_register_writes(catalog_, event, version), version);
}

// A value can depend on the state at the import, so each start would write another one.
void EventImporter::merge_absent_writes(std::vector<RegisterWrite> writes, Version version) {
  remove_outdated_writes(registers_, version, writes);
  if (!writes.empty()) std::ignore = registers_.write(version, std::move(writes), nullptr);
}

}  // namespace bifrost
