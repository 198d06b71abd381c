// Digests match a few packets that they never saw, so a large capture has matches on most links
// that carry other traffic to its destinations. The arguments are parts of a trace's JSON.
#pragma once

#include "api/json.h"

namespace bifrost {

// True unless false matches can explain the match count of `link`, an element of "links",
// on any of the links that `trace` searched.
bool is_link_significant(const Json& trace, const Json& link);

// True if `wider_trace`, of the same capture at any time, finds packets that `trace` missed, and
// false matches cannot explain them.
bool has_significant_gain(const Json& trace, const Json& wider_trace);

}  // namespace bifrost
