#pragma once

#include "incident/findings/incident_view.h"

namespace bifrost {

// Returns the state that the API, the console and the metrics show for `entry` of the open
// `incident`. It is never LIMIT_STATE_UNSPECIFIED.
wire::LimitState get_limit_state(const IncidentView& incident,
                                 const wire::IncidentFindings::Entry& entry);

}  // namespace bifrost
