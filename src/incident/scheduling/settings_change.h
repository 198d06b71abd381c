// Tells a driver which changes of its settings cannot wait for the next periodic plan.
#pragma once

#include "incident/incident_settings.h"

namespace bifrost {

// Compares what operators and alerts decide, and the other targets' rules without their counters.
bool has_same_commands(const IncidentSettings& first, const IncidentSettings& second);

}  // namespace bifrost
