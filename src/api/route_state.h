#pragma once

#include "api/scope_limiter.h"
#include "api/summary_cache.h"

namespace bifrost {

// What one manager's handlers keep between calls. Use it on the manager's loop.
struct RouteState {
  SummaryCache summaries;
  ScanLimiter scans;
};

}  // namespace bifrost
