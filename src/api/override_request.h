// An operator's choice for one link of an incident, in JSON.
#pragma once

#include "api/json.h"
#include "proto/incident_event.pb.h"

namespace bifrost {

// POST /v1/incidents/ID/overrides.
Result<wire::IncidentEvent::LinkOverride> parse_override_request(std::string_view body);

Json convert_override(const wire::IncidentEvent::LinkOverride& choice);

}  // namespace bifrost
