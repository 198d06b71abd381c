// Readable descriptions of forged requests, shared by the reports and the CLI.
#pragma once

#include "api/incident_report.h"

namespace bifrost {

// Appends the second leg of each reflection in the result of convert_incident().
void add_reflection_sections(const Json& incident, const MemberDirectory& members,
                             Document& document);

// These take the responses of GET /v1/spoofing and POST /v1/source-traces.
Document describe_spoofing_links(const Json& response);
Document describe_source_trace(const Json& response);

}  // namespace bifrost
