// Combines the reflections in the findings of several targets, drivers and snapshots.
#pragma once

#include "proto/incident.pb.h"

namespace bifrost {

// For findings that no driver keeps current: the entries stay named, without a rate or a limit.
void end_reflections(wire::IncidentFindings& findings);

// Adds the services, entries and leases of `other` that `findings` lacks.
void add_missing_reflections(const wire::IncidentFindings& other, wire::IncidentFindings& findings);
// The same, and ends them.
void add_earlier_reflections(const wire::IncidentFindings& earlier,
                             wire::IncidentFindings& findings);

}  // namespace bifrost
