// Dates a change whose sender did not fix its version.
#pragma once

#include <optional>

#include "common/clock.h"
#include "common/protocol_limits.h"
#include "common/register_store.h"

namespace bifrost {

// Returns the wall time of `arrival_time` if the request has waited for over kMaxClockSkew, so that
// it loses to the changes that were made meanwhile. Otherwise the request is current, and its
// writer creates a version above the known ones.
inline std::optional<Version> get_delayed_version(const Clock& clock,
                                                  std::optional<TimePoint> arrival_time) {
  const Duration delay = arrival_time ? clock.now() - *arrival_time : 0s;
  if (delay <= kMaxClockSkew) return std::nullopt;
  return Version{static_cast<uint64_t>((clock.wall_now() - delay).time_since_epoch() / 1us)};
}

// False for a result of get_delayed_version(), which has no writer.
inline bool is_client_version(const std::optional<Version>& version) {
  return version && version->writer_id != 0;
}

}  // namespace bifrost
