// The JSON forms of a reflection's requests. docs/openapi.yaml specifies them.
#pragma once

#include "api/json.h"
#include "incident/findings/incident_view.h"
#include "reflection/source_trace.h"

namespace bifrost {

Json convert_request_entry(const IncidentView& incident, const wire::Reflection::Entry& entry);
// One element per reflected service. The details are the path and the sample headers.
Json convert_reflections(const IncidentView& incident, bool includes_details);
Json convert_source_trace(const SourceTrace& trace);

}  // namespace bifrost
