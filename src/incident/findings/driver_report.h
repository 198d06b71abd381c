// Converts between an incident's recomputable state and the report that replicas exchange.
#pragma once

#include "incident/incident_driver.h"
#include "incident/sampling/unreached_encoding.h"

namespace bifrost {

// A driver that has not completed a round counts as impaired if `was_impaired`.
wire::DriverReport build_driver_report(const IncidentDriver& driver, bool was_impaired);

// Advances the leases' countdowns by `elapsed`.
void age_findings(wire::IncidentFindings& findings, Duration elapsed);

}  // namespace bifrost
