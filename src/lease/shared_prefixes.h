// The roster can list a multihomed customer's prefix under several members. A limit of one of them
// also drops the traffic that the others deliver, and no probe can verify the requester's labels.
#pragma once

#include "lease/policy.h"
#include "roster/roster.h"

namespace bifrost {

// Returns the mode in which the member `local_asn` hosts the requester's limit on `destination`.
wire::PolicyMode select_policy_mode(const Policy& policy, const Roster& roster, Asn local_asn,
                                    Asn requester, const Prefix& destination);

// Sets or clears the warning that some member's limits will wait for an approval here.
void update_shared_prefix_warning(const Policy& policy, const Roster& roster, Asn local_asn);

}  // namespace bifrost
