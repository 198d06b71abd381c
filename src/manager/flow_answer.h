// What a member's sampled links add to its answer to a query.
#pragma once

#include "roster/roster.h"
#include "trace/probe_client.h"
#include "trace/request_handler.h"

namespace bifrost {

// Requires a watch, a flow source and the enforcement report of `answer`. Another member gets the
// rates of its watch. It gets headers only with `share_samples`, and only if no other member
// protects their destination.
void add_flow_links(const IncomingRequest& request, const ProbeClient& probes, const Roster& roster,
                    Asn local_asn, wire::QueryAnswer& answer);

}  // namespace bifrost
