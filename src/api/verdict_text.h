// The wording of verdicts, which the API sends so that the CLI, the console and webhooks agree.
#pragma once

#include <string>

#include "proto/incident.pb.h"

namespace bifrost {

// Returns one sentence with the entry's reason and the figures behind it.
std::string explain_verdict(const wire::IncidentFindings::Entry& entry);

}  // namespace bifrost
