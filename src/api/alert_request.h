// The request bodies that open or change an incident.
#pragma once

#include <string_view>
#include <vector>

#include "incident/findings/incident_view.h"

namespace bifrost {

// POST /v1/incidents. A null field counts as absent. The caller sets `actor`.
Result<Alert> parse_alert_request(std::string_view body);

// PATCH /v1/incidents/ID.
// Absent for "automatic".
Result<std::optional<PacketRate>> parse_tolerated_rate_request(std::string_view body);

struct AlertmanagerAlert {
  Alert alert;
  std::vector<std::string> ignored_fields;  // Describes each malformed optional field.
};

// An Alertmanager webhook notification, version 4. Returns one element per firing alert, so that
// an invalid alert does not hold back the rest of its group. Resolved alerts are omitted: a working
// limit hides the flood from the victim's monitoring, so "resolved" does not mean that it ended.
Result<std::vector<Result<AlertmanagerAlert>>> parse_alertmanager_notification(
    std::string_view body);

}  // namespace bifrost
