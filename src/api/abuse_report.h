// What one incident of another member caused in this member's network, for its abuse desk. It is
// built from the audit log, so it needs no answer from the victim and outlasts the leases.
#pragma once

#include <set>
#include <vector>

#include "api/document.h"
#include "api/json.h"
#include "proto/event.pb.h"
#include "roster/roster.h"

namespace bifrost {

// `events` are newest first. Covers the leases of `incident_ids` with the requester of `subject`.
Json build_abuse_report(const wire::LeaseStatus& subject, const std::set<std::string>& incident_ids,
                        const std::vector<wire::Event>& events,
                        const std::vector<wire::LeaseStatus>& live_leases, const Roster& roster,
                        Asn local_asn);

// Takes the result of build_abuse_report().
Document describe_abuse_report(const Json& report);

}  // namespace bifrost
