// Releases 0.2.0 and 0.3.0 stored mean rates instead of ceilings. A probe learns from them once.
#pragma once

#include <array>
#include <vector>

#include "probe/rate_sample.h"
#include "probe/snapshot_file.h"

namespace bifrost {

inline constexpr SnapshotFormat kLegacyRateFormat{"rates", "BFRSTRT1"};

struct LegacyRates {
  struct Slice {
    Duration duration{};
    RateSample sample;
  };

  std::array<std::vector<Slice>, 2> slices;  // Indexed by Direction; oldest first.
  int64_t write_time_ms = 0;                 // Of the newest file, on the monotonic clock.
  int64_t write_unix_ms = 0;
  std::vector<std::string> file_names;
};

// Skips damaged files. Blocks.
LegacyRates read_legacy_rates(FileSystem& file_system, SamplingRandom& random);

}  // namespace bifrost
