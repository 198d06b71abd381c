// Rebuilds the store's state from its segment files. Coverage is derived from the records that are
// present, so whatever is missing (a torn tail, a deleted file, an old disk) becomes a gap without
// having to be detected.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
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
  std::optional<TimePoint> sealed_through;
  // `sealed_through` must not advance until then, because an evicted bucket has not expired.
  TimePoint acknowledgment_hold_end = TimePoint::min();
};

struct RecoveredSegments {
  std::map<std::string, RecoveredState> links;  // By SegmentRecord.link.
  std::vector<SegmentInfo> segments;
};

// Fails only if the files cannot be listed.
Result<RecoveredSegments> recover_segments(FileSystem& file_system, const Clock& clock,
                                           uint64_t boot_hash,
                                           HashImplementation hash_implementation);

}  // namespace bifrost
