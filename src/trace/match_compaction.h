// Copies of one packet match in every bucket, so a result grows with samples times buckets and can
// exceed a frame.
#pragma once

#include "proto/probe.pb.h"

namespace bifrost {

// Once the newest buckets' matches fill `max_bytes`, the older buckets keep only the samples that
// no newer one matches. That can only weaken evidence, and every matched sample stays matched.
void compact_matches(wire::DirectionResult& result, size_t max_bytes);

}  // namespace bifrost
