// A replica that lacks a close goes on driving, so its snapshots may describe a later flood.
#pragma once

#include "incident/findings/incident_view.h"

namespace bifrost {

// Removes the entries and limits that the timelines of `view` first show after `end_time`, and the
// totals that include them.
void remove_later_findings(WallTime end_time, IncidentView& view);

}  // namespace bifrost
