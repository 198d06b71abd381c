// The flow with which reflectors answer another flow.
#pragma once

#include "lab/scenario/flow.h"
#include "lab/scenario/json_reader.h"

namespace bifrost::lab {

// Reads the "reflection" of `requests`, except for its paths. The result will be at `index`.
FlowSpec read_reply_flow(JsonReader& reader, FlowSpec& requests, size_t index);

}  // namespace bifrost::lab
