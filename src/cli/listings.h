// Readable forms of the API's responses. Each function takes a whole response body.
#pragma once

#include "api/document.h"
#include "api/json.h"

namespace bifrost {

Document describe_incident_list(const Json& response);
Document describe_lease_list(const Json& response);
Document describe_decision(const Json& response);
Document describe_status(const Json& response);
Document describe_session(const Json& response);
Document describe_sign_out(const Json& response);
Document describe_audit_log(const Json& response);

// Returns a warning if the response's "history" is not current, and otherwise an empty section.
Section describe_history(const Json& response);

}  // namespace bifrost
