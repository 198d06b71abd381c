// Rebuilds the store's state from its segment files. Coverage is derived from the records that are
// present, so whatever is missing (a torn tail, a deleted file, an old disk) becomes a gap without
// having to be detected.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "digest/bucket.h"
#include "digest/coverage.h"
#include "digest/file_system.h"
#include "digest/segment_log.h"

namespace bifrost {

struct RecoveredDirection {
  std::vector<Bucket> buckets;  // Unexpired, oldest first, and all on disk.
  Coverage coverage;            // Up to the time of recovery.
};

struct RecoveredState {
  std::array<RecoveredDirection, kDirectionCount> directions;
  std::vector<SegmentInfo> segments;
  std::optional<TimePoint> sealed_through;
  // `sealed_through` must not advance until then, because an evicted bucket has not expired.
  TimePoint acknowledgment_hold_end = TimePoint::min();
};

// Fails only if the files cannot be listed.
Result<RecoveredState> recover_state(FileSystem& file_system, const Clock& clock,
                                     uint64_t boot_hash, HashImplementation hash_implementation);

}  // namespace bifrost
