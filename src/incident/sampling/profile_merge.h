// Probes learn nothing during an incident, so a profile that covers less than an earlier one comes
// from a probe that restarted or stands in for another. It must not make normal traffic look new,
// or turn the rate test on.
#pragma once

#include "profile/labels.h"

namespace bifrost {

// Returns `latest`, with the learned parts of `previous` if those cover more. `is_complete`: no
// traffic to the victim bypassed the probes that reported `latest`.
NormalTraffic merge_normal_traffic(NormalTraffic previous, NormalTraffic latest, bool is_complete);

}  // namespace bifrost
