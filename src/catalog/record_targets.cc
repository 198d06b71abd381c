// The part of IncidentCatalog that relates the open records to the registers of their targets.
#include <algorithm>

#include "catalog/incident_catalog.h"
#include "common/protocol_limits.h"

namespace bifrost {

const TargetEntry* IncidentCatalog::find_latest_alert(const IncidentRecord& record) const {
  const TargetEntry* latest = nullptr;
  for (const TargetEntry* alert :
       target_table_.list_at(RegisterKind::kAlert, record.filter.destination)) {
    if ((latest == nullptr || alert->version > latest->version) &&
        record.covers_traffic(alert->target.filter)) {
      latest = alert;
    }
  }
  return latest;
}

// As with a first close, an unknown alert within the clock skew may be the later command.
bool IncidentCatalog::is_ended_by_repeated_close(const TargetEntry& alert) const {
  const auto joined = records_.find(alert.value.alert().record_id());
  if (joined == records_.end() || !joined->second.closure) return false;
  const auto primary = records_.find(joined->second.closure->value.primary_id);
  return primary != records_.end() &&
         alert.version.time_us + kMaxClockSkew / 1us <= primary->second.repeated_close_time_us;
}

std::vector<const IncidentRecord*> IncidentCatalog::find_successors(const IncidentRecord& closed,
                                                                    uint64_t time_us) const {
  const auto succeeds_closed = [&](const IncidentRecord* record) {
    const TargetEntry* alert = record->is_successor ? find_latest_alert(*record) : nullptr;
    return alert != nullptr && alert->version.time_us <= time_us &&
           find_primary(alert->value.alert().record_id()) == &closed;
  };
  std::vector<const IncidentRecord*> primaries = get_open_primaries();
  std::erase_if(primaries, [&](const IncidentRecord* primary) {
    if (!primary->is_successor && !primary->is_aggregate) return true;
    std::vector<const IncidentRecord*> records = get_records(*primary);
    std::erase_if(records, [](const IncidentRecord* record) { return record->is_aggregate; });
    return records.empty() || !std::ranges::all_of(records, succeeds_closed);
  });
  return primaries;
}

bool IncidentCatalog::is_ended(const IncidentRecord& record) const {
  if (const TargetEntry* alert = record.is_successor ? find_latest_alert(record) : nullptr;
      alert != nullptr && is_ended_by_repeated_close(*alert)) {
    return true;
  }
  if (!target_table_.is_ended(record.filter, record.alert->version)) return false;
  const TargetEntry* alert = find_latest_alert(record);
  return alert == nullptr || target_table_.is_ended(alert->target.filter, alert->version);
}

// A close also covers the records that its writer left open, because an overlapping incident has
// them. So it ends only a whole incident.
std::vector<const IncidentRecord*> IncidentCatalog::find_ended_incidents() const {
  std::vector<const IncidentRecord*> primaries = get_open_primaries();
  std::erase_if(primaries, [&](const IncidentRecord* primary) {
    if (!primary->is_aggregate && !is_ended(*primary)) return true;
    bool has_alert = false;
    for (const IncidentRecord* record : get_records(*primary)) {
      if (record->is_aggregate) continue;
      if (!is_ended(*record)) return true;
      has_alert = true;
    }
    return !has_alert;
  });
  return primaries;
}

bool IncidentCatalog::lacks_record(const TargetEntry& alert) const {
  const TrafficFilter& filter = alert.target.filter;
  const auto known = records_.find(alert.value.alert().incident_id());
  return (known == records_.end() || (!known->second.alert && !known->second.closure)) &&
         !is_behind_horizon(alert.value.alert().incident_id(), alert.version.time_us) &&
         !target_table_.is_ended(filter, alert.version) && !is_ended_by_repeated_close(alert) &&
         std::ranges::none_of(list_enclosing_records(filter.destination),
                              [&](const IncidentRecord* record) {
                                return !record->sole_member && record->covers_traffic(filter);
                              });
}

// A setting belongs to the open records of its target. One that followed the close of its target
// also applies to the records inside it whose alerts have outlasted that close.
bool IncidentCatalog::is_in_effect(const TargetEntry& setting, const IncidentRecord& record) const {
  if (setting.target.sole_member && setting.target != record.get_target_key()) return false;
  if (const TargetEntry* close = target_table_.find_close(setting.target)) {
    const bool is_from_alert = setting.value.has_alert_rate() || setting.value.has_webhook_rate();
    if (is_from_alert ? setting.version.time_us <= close->value.close().ended_alert_time_us()
                      : setting.version <= close->version) {
      return false;
    }
  }
  if (setting.version.time_us >= record.settings_time_us &&
      covers_target(setting.target.filter, record.filter)) {
    return true;
  }
  const TargetKey& target = setting.target;
  return std::ranges::any_of(
      list_records_at(target.filter.destination), [&](const IncidentRecord* other) {
        return other->sole_member == target.sole_member &&
               (other->filter == target.filter || other->alert->value.filter == target.filter) &&
               setting.version.time_us >= other->settings_time_us;
      });
}

TargetTable::Entries IncidentCatalog::list_settings(const IncidentRecord& record,
                                                    RegisterKind kind) const {
  TargetTable::Entries settings = target_table_.list_overlapping(kind, record.filter.destination);
  std::erase_if(settings, [&](const TargetEntry* setting) {
    const TrafficFilter& scope = setting->target.filter;
    return !(overlaps_target(scope, record.filter) || intersects_by_vector(scope, record.filter)) ||
           !is_in_effect(*setting, record);
  });
  return settings;
}

ToleratedRates IncidentCatalog::get_tolerated_rates(const IncidentRecord& record) const {
  const TargetTable::Entries settings = list_settings(record, RegisterKind::kRate);
  if (settings.empty()) return {};
  RateTarget target{record.filter, record.alert->version.time_us, record.is_aggregate};
  for (const IncidentRecord* host : get_open_records()) {
    if (!record.is_aggregate) break;
    if (!host->is_aggregate && record.covers_traffic(host->filter) &&
        (target.hosts.empty() || target.hosts.back() != host->filter.destination)) {
      target.hosts.push_back(host->filter.destination);
    }
  }
  return resolve_tolerated_rates(target, settings);
}

std::vector<LinkOverride> IncidentCatalog::get_link_overrides(const IncidentRecord& primary) const {
  return list_displayed_overrides(primary.filter, list_settings(primary, RegisterKind::kOverride));
}

std::vector<LinkOverride> IncidentCatalog::get_target_overrides(
    const IncidentRecord& target) const {
  return resolve_link_overrides(target.filter, list_settings(target, RegisterKind::kOverride));
}

bool IncidentCatalog::has_conflicting_rate(const IncidentRecord& record, Version version,
                                           std::optional<double> pps, bool is_from_alert) const {
  return std::ranges::any_of(list_settings(record, RegisterKind::kRate), [&](const auto* other) {
    const wire::TargetRegister& value = other->value;
    const auto& rate = value.has_alert_rate() ? value.alert_rate() : value.operator_rate();
    const bool is_same_rate = rate.has_pps() ? rate.pps() == pps : !pps;
    const bool may_repeat = is_from_alert || other->version == version;
    return other->version >= version && !(may_repeat && is_same_rate) &&
           !value.has_webhook_rate() &&
           other->target.filter.destination == record.filter.destination &&
           overlaps_target(other->target.filter, record.filter);
  });
}

bool IncidentCatalog::has_later_setting(const IncidentRecord& primary, Version version) const {
  const auto is_later = [&](const TargetEntry* setting) {
    return setting->version > version && primary.covers_traffic(setting->target.filter) &&
           (setting->value.has_link_override() || setting->value.has_operator_rate());
  };
  return std::ranges::any_of(list_settings(primary, RegisterKind::kOverride), is_later) ||
         std::ranges::any_of(list_settings(primary, RegisterKind::kRate), is_later);
}

bool IncidentCatalog::has_own_update(const IncidentRecord& record) const {
  return std::ranges::any_of(target_table_.list_at(RegisterKind::kRate, record.filter.destination),
                             [&](const TargetEntry* setting) {
                               return setting->value.operator_rate().has_pps() &&
                                      setting->target == record.get_target_key() &&
                                      is_in_effect(*setting, record);
                             });
}

bool IncidentCatalog::has_own_override(const IncidentRecord& record) const {
  return std::ranges::any_of(
      target_table_.list_at(RegisterKind::kOverride, record.filter.destination),
      [&](const TargetEntry* setting) {
        return setting->value.link_override().mode() != LinkOverride::MODE_AUTOMATIC &&
               setting->target == record.get_target_key() && is_in_effect(*setting, record);
      });
}

bool IncidentCatalog::has_override_within(const Prefix& prefix) const {
  if (target_table_.list_within(RegisterKind::kOverride, prefix).empty()) return false;
  const IncidentRecord scope{.filter = {prefix}, .settings_time_us = UINT64_MAX};
  return std::ranges::any_of(
      list_effective_overrides(scope.filter, list_settings(scope, RegisterKind::kOverride)),
      [&](const TargetEntry* setting) {
        return setting->value.link_override().mode() != LinkOverride::MODE_AUTOMATIC &&
               !setting->target.filter.destination.contains(prefix);
      });
}

}  // namespace bifrost
