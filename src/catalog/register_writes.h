// The register writes that a change to an incident stands for.
#pragma once

#include <vector>

#include "catalog/incident_catalog.h"

namespace bifrost {

// Repeats of an alert within this time share one event, which bounds the log's growth.
inline constexpr Duration kRepeatedAlertInterval = 1s;

// Returns the writes for the change in `event`, which is made at `version` to the state of
// `catalog`. Unless the change is an opening, its record must exist.
std::vector<RegisterWrite> list_register_writes(const IncidentCatalog& catalog,
                                                const wire::Event& event, Version version);

// Returns the write that closes the target of `record`, and those that it covers.
RegisterWrite encode_target_close(const IncidentRecord& record, uint64_t ended_alert_time_us,
                                  bool is_by_operator);

RegisterWrite encode_timed_silence(const IncidentRecord& record, int64_t unix_ms,
                                   uint32_t duration_s);

// The version of the latest alert that `primary` covers, or of its latest opening.
uint64_t find_latest_alert_time_us(const IncidentCatalog& catalog, const IncidentRecord& primary);

// Removes the writes whose keys have `version` or a higher one.
void remove_outdated_writes(const RegisterStore& registers, Version version,
                            std::vector<RegisterWrite>& writes);

// Deletes the register with `key` and `version`, but none that is written later.
void delete_register(RegisterStore& registers, const std::string& key, Version version);

}  // namespace bifrost
