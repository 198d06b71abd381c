// A limit that a query ordered hides its flood at once. If the driver is cut off before the answer
// arrives, and until the lease has expired, the victim's samples never show that entry.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// Names each link whose lease has expired, if its count shows a flood within kMaxFloodSampleAge.
// The ingress member has confirmed the link by its own evidence test.
void name_expired_leases(const PlanInput& input, std::map<DirectedLink, EntryVerdict>& entries);

}  // namespace bifrost
