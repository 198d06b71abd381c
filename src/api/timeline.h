// The JSON forms of an incident's timeline, volumes and notes. docs/openapi.yaml specifies them.
#pragma once

#include "api/incident_history.h"

namespace bifrost {

// Null if no traffic was measured, or if `incident` was built without its history.
Json convert_volumes(const IncidentView& incident);
Json convert_note(const wire::IncidentNote& note);
// An object with "incident_id", "events" (oldest first), "truncated" and "volumes".
Json convert_timeline(const IncidentHistory& history);

}  // namespace bifrost
