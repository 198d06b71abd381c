// The wording of verdicts, which the API sends so that the CLI, the console and webhooks agree.
#pragma once

#include <string>

#include "proto/incident.pb.h"

namespace bifrost {

// Returns one sentence with the entry's reason and the figures behind it.
std::string explain_verdict(const wire::IncidentFindings::Entry& entry);

// Why the rule awaits an order.
std::string explain_proposal(const wire::IncidentFindings::Proposal& proposal);
// Why the limits leave the victim at its capacity.
std::string explain_overload(wire::OverloadCause cause);

}  // namespace bifrost
