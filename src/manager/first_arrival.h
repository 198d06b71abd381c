// A victim may return its packets on another of its links, or reply to itself. Such a customer link
// matches the samples inbound, but is no entry. The member's other links can rule that out.
#pragma once

#include <span>

#include "common/link.h"
#include "trace/request_handler.h"

namespace bifrost {

// Returns true if the samples of `query` that `link` matched inbound have entered the member on no
// other link, and do not come from the watched destination. `answer` has the results of all
// `links`. An unprobed link or an unknown sample is a possible earlier arrival.
bool is_first_arrival(const wire::Query& query, std::span<const Link> links,
                      const wire::QueryAnswer& answer, const LinkId& link);

}  // namespace bifrost
