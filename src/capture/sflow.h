// Extracts the sampled packet headers from an sFlow version 5 datagram. Any bytes are safe input.
#pragma once

#include "capture/flow_record.h"
#include "common/result.h"

namespace bifrost {

// sFlow has no timestamps. An agent may hold a sample for 1 s before it sends the datagram; this
// allows as much again for the agent's queues and the network. Stamp a sample on receipt, and widen
// its window backward by this much.
inline constexpr Duration kMaxSflowDelay = 2s;

// Returns one record per compact or expanded flow sample.
Result<FlowDatagram> parse_sflow_datagram(ByteSpan datagram);

}  // namespace bifrost
