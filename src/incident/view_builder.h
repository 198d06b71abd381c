#pragma once

#include "incident/findings/incident_view.h"
#include "incident/incident_store.h"
#include "incident/incident_supervisor.h"

namespace bifrost {

// True if the close of `record` has taken effect, but this replica has not stored it yet.
bool is_closing(const IncidentStore& store, const IncidentRecord& record);

// Combines the stored state of the incident `primary` with its drivers' findings.
IncidentView build_incident_view(const IncidentStore& store, const IncidentSupervisor& supervisor,
                                 const IncidentRecord& primary, bool includes_history);

}  // namespace bifrost
