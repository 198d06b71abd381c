// Sends a trace's result without holding its JSON in memory.
#pragma once

#include "api/route.h"
#include "manager/trace_result.h"

namespace bifrost {

void send_trace_result(const ApiReply& reply, Result<TraceResult> result);

}  // namespace bifrost
