// A recorded packet may be several that an offload has merged, whose digests are not known. They
// share its flow, so each bucket lists the flows of such packets. A sample of a listed flow that
// does not match is unknown, while the bucket stays complete for all other flows.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "packet/flow_key.h"

namespace bifrost {

// In one bucket. Further ones make the whole bucket a gap.
inline constexpr size_t kMaxUncertainFlowCount = 16384;

// Part of the segment format.
inline uint32_t hash_uncertain_flow(const DigestInput& input) {
  return get_flow_key(input, FlowDirection::kSent) >> 32;
}

using UncertainFlows = std::shared_ptr<const std::vector<uint32_t>>;  // Increasing. Null if none.

}  // namespace bifrost
