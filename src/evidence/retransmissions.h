// Recognizes the SYNs of clients that get no answer, whose retransmissions multiply their rate.
#pragma once

#include <span>

#include "evidence/limit_decision.h"
#include "evidence/sample_set.h"

namespace bifrost {

// True if over a tenth of the packets that `samples` represent are retransmitted SYNs, and none has
// completed its handshake. `traffic` has the sums of `samples`.
bool shows_retransmissions(std::span<const Sample> samples, const LinkTraffic& traffic);

}  // namespace bifrost
