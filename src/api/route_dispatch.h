#pragma once

#include "api/call_queue.h"
#include "api/route.h"

namespace bifrost {

// Returns the call that runs the handler of `route`, and gives an authorized GET its ETag. The
// references must outlive it.
QueuedCall make_queued_call(Manager& manager, const Route& route, ApiCall call);

}  // namespace bifrost
