#include "catalog/audit_restorer.h"

#include "catalog/event_importer.h"
#include "common/fault_counter.h"
#include "common/text.h"

namespace bifrost {
namespace {

// Longer than an event takes to follow its registers, and than a replica waits before it logs the
// findings of a close itself.
constexpr Duration kRestorationDelay = 5s;

// Alerts, their rates and silences have no audit record of their own.
bool has_audit_record(const wire::Register& entry) {
  if (!entry.has_value()) return false;
  if (entry.key().starts_with(kIncidentKeyPrefix)) return true;
  wire::TargetRegister value;
  return value.ParseFromString(entry.value()) &&
         (value.has_operator_rate() || value.has_link_override());
}

// Returns false if the register's change has no audit record, or the catalog writes that itself.
bool describe_incident_change(const wire::IncidentRegister& value, wire::Event& event) {
  wire::IncidentEvent& change = *event.mutable_incident();
  change.set_incident_id(value.incident_id());
  if (value.has_opening()) {
    *change.mutable_opened() = value.opening().alert();
    event.set_actor(value.opening().actor());
    event.set_original_unix_ms(value.opening().unix_ms());
  } else if (value.has_close() && value.close().actor() != kSystemActor) {
    *change.mutable_closed()->mutable_merged_incident_ids() = value.close().merged_incident_ids();
    change.mutable_closed()->set_is_learned(true);
    event.set_actor(value.close().actor());
    event.set_original_unix_ms(value.close().unix_ms());
  } else if (value.has_note()) {
    *change.mutable_note() = value.note();
    event.set_actor(value.note().actor());
    event.set_original_unix_ms(value.note().unix_ms());
  }
  if (value.covers_all_vectors()) change.set_covers_all_vectors(true);
  if (value.is_refused()) change.set_is_refused(true);
  if (value.leaves_aggregates()) change.set_leaves_aggregates(true);
  if (value.has_retired()) *change.mutable_retired() = value.retired();
  return change.change_case() != wire::IncidentEvent::CHANGE_NOT_SET;
}

void describe_setting(const wire::TargetRegister& value, wire::Event& event) {
  wire::IncidentEvent& change = *event.mutable_incident();
  if (!value.actor().empty()) event.set_actor(value.actor());
  if (value.has_link_override()) {
    *change.mutable_link_override() = value.link_override();
  } else if (value.operator_rate().has_pps()) {
    change.set_tolerated_pps(value.operator_rate().pps());
  } else {
    change.set_clears_tolerated_rate(true);
  }
}

// Returns the incident that the setting's target had at that time, or "" if it is unknown.
std::string find_incident_id(const IncidentCatalog& catalog, const wire::Register& entry) {
  const TargetEntry* setting = catalog.get_target_table().find_entry(entry.key());
  if (setting == nullptr) return "";
  const TargetEntry* close = catalog.get_target_table().find_close(setting->target);
  if (close != nullptr && close->version > setting->version) {
    const IncidentRecord* closed = catalog.find_record(close->value.close().incident_id());
    return closed != nullptr && closed->alert->version <= setting->version ? closed->id : "";
  }
  for (const IncidentRecord* record : catalog.get_open_records()) {
    if (record->sole_member == setting->target.sole_member &&
        (record->filter == setting->target.filter ||
         record->alert->value.filter == setting->target.filter)) {
      return record->id;
    }
  }
  return "";
}

}  // namespace

void AuditRestorer::expect_event(const wire::Register& change) {
  erase_key(change.key());
  if (!has_audit_record(change)) return;
  missing_events_[change.key()] = {get_version(change), loop_.now()};
  missing_versions_.emplace(get_version(change), change.key());
  if (!timer_) schedule_restoration();
}

void AuditRestorer::erase_key(const std::string& key) {
  if (const auto missing = missing_events_.extract(key))
    missing_versions_.erase({missing.mapped().version, key});
}

void AuditRestorer::confirm_event(const wire::Event& event) {
  const wire::IncidentEvent& change = event.incident();
  for (const wire::Register& copy : change.register_copies().registers()) {
    if (missing_versions_.contains({get_version(copy), copy.key()})) erase_key(copy.key());
  }
  if (change.has_register_copies()) return;

  // An earlier release's event does not name the registers that its import writes.
  if (change.has_opened()) {
    wire::IncidentRegister opening;
    opening.set_incident_id(change.incident_id());
    erase_key(encode_incident_register(opening, {}).key);
  }
  const Version version = get_import_version(event);
  for (auto next = missing_versions_.lower_bound({version, ""});
       next != missing_versions_.end() && next->first == version;) {
    erase_key(std::string((next++)->second));
  }
}

void AuditRestorer::schedule_restoration() {
  timer_ = loop_.schedule(kRestorationDelay, [this] { restore_events(); });
}

// Until the history is current, another replica may have the event.
void AuditRestorer::restore_events() {
  static FaultCounter counter("audit_records_restored_total",
                              "Audit records of incidents that were rebuilt from the registers.");
  const bool may_restore = log_.get_state() == HistoryState::kCurrent && may_write_();
  for (auto next = missing_versions_.begin(); may_restore && next != missing_versions_.end();) {
    const auto [version, key] = *next++;
    if (loop_.now() < missing_events_.at(key).arrival_time + kRestorationDelay) continue;
    erase_key(key);
    // The start has skipped the superseded events of that time.
    if (version.time_us / 1000 <= log_.get_checkpoint_time()) continue;
    const wire::Register* entry = registers_.find_register(key);
    if (entry == nullptr || get_version(*entry) != version) continue;
    if (std::optional<wire::Event> event = build_event(*entry)) {
      counter.record(loop_, "the event log lacks the change of {}; writing it", quote_text(key));
      log_.append_with_retry(std::move(*event), nullptr);
    }
  }
  missing_events_.empty() ? timer_.reset() : schedule_restoration();
}

std::optional<wire::Event> AuditRestorer::build_event(const wire::Register& entry) const {
  wire::Event event;
  event.set_actor(kSystemActor);
  event.set_original_unix_ms(static_cast<int64_t>(entry.time_us() / 1000));
  if (entry.key().starts_with(kIncidentKeyPrefix)) {
    wire::IncidentRegister value;
    if (!value.ParseFromString(entry.value()) || !describe_incident_change(value, event))
      return std::nullopt;
  } else {
    wire::TargetRegister value;
    if (!value.ParseFromString(entry.value())) return std::nullopt;
    event.mutable_incident()->set_incident_id(find_incident_id(catalog_, entry));
    describe_setting(value, event);
  }
  if (catalog_.find_record(event.incident().incident_id()) == nullptr) return std::nullopt;
  (*event.mutable_incident()->mutable_register_copies()->add_registers() = entry).clear_signature();
  return event;
}

}  // namespace bifrost
