#include "catalog/settings_version_tracker.h"

#include <algorithm>

#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// An alert that repeats its rate changes no setting.
uint64_t get_change_time_us(const TargetEntry& setting) {
  const wire::TargetRegister::Rate& rate =
      setting.value.has_alert_rate() ? setting.value.alert_rate() : setting.value.webhook_rate();
  return rate.has_first_time_us() ? rate.first_time_us() : setting.version.time_us;
}

}  // namespace

void SettingsVersionTracker::record_change(const std::string& key, bool is_local) {
  if (!is_local || registers_.has_quorum()) {
    previous_times_us_.erase(key);
    return;
  }
  const TargetEntry* previous = targets_.find_entry(key);
  previous_times_us_.try_emplace(key, previous == nullptr ? 0 : get_change_time_us(*previous));
}

wire::SettingsVersion SettingsVersionTracker::build_version(const IncidentRecord& target) {
  const Prefix& destination = target.filter.destination;
  const bool has_quorum = registers_.has_quorum();
  if (has_quorum) previous_times_us_.clear();
  // A later opening follows every setting of the closed incidents that this replica lacks.
  uint64_t time_us = has_quorum ? 0 : target.alert->version.time_us;
  uint64_t override_time_us = std::max<uint64_t>(time_us, 1);  // 0 would read as absent.
  for (const TargetTable::Entries& settings :
       {targets_.list_overlapping(RegisterKind::kOverride, destination),
        targets_.list_overlapping(RegisterKind::kRate, destination),
        targets_.list_enclosing(RegisterKind::kClose, destination)}) {
    for (const TargetEntry* setting : settings) {
      // A member has one version for all vectors of a destination. A replica with a quorum raises
      // it only for the target's traffic, and one without reports all that it has.
      const TrafficFilter& scope = setting->target.filter;
      if (has_quorum && !overlaps_target(scope, target.filter) &&
          !intersects_by_vector(scope, target.filter)) {
        continue;
      }
      const auto previous = previous_times_us_.find(setting->key);
      const uint64_t change_time_us =
          previous == previous_times_us_.end() ? get_change_time_us(*setting) : previous->second;
      time_us = std::max(time_us, change_time_us);
      if (setting->value.has_link_override() || setting->value.has_close())
        override_time_us = std::max(override_time_us, change_time_us);
    }
  }
  wire::SettingsVersion version;
  *version.mutable_destination() = to_wire(destination);
  version.set_time_us(time_us);
  version.set_override_time_us(override_time_us);
  version.set_has_quorum(has_quorum);
  return version;
}

}  // namespace bifrost
