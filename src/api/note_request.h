#pragma once

#include <string_view>

#include "common/result.h"
#include "proto/timeline.pb.h"

namespace bifrost {

inline constexpr size_t kMaxNoteBytes = 4096;

// POST /v1/incidents/ID/notes. Sets `text`, with LF line endings and trimmed, and `is_public`.
Result<wire::IncidentNote> parse_note_request(std::string_view body);

}  // namespace bifrost
