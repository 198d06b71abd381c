// The HTTP form of register versions. Each GET returns a new version as its ETag, and a change that
// names it in If-Match is stored with that version, however late and however often it arrives.
#pragma once

#include <optional>
#include <string>

#include "api/route.h"
#include "common/register_store.h"

namespace bifrost {

std::string format_entity_tag(Version version);

// Returns the version that If-Match names, or else that of get_delayed_version(). Absent: the
// request is current, so use RegisterStore::create_version(). Fails with kInvalidArgument for a
// malformed or future entity tag.
Result<std::optional<Version>> read_request_version(const RegisterStore& registers,
                                                    const Clock& clock, const ApiCall& call);

// Status 503 with the code `unconfirmed`. `change` is the subject of the message, as "the close".
HttpResponse make_unconfirmed_response(std::string_view change, WriteOutcome outcome);

}  // namespace bifrost
