// Infers from the silence of a link's SYNs and ACKs that its mirror is holding them. An input shows
// such a delay only once the packets arrive, if at all.
#pragma once

#include <optional>
#include <vector>

#include "digest/coverage.h"
#include "probe/handshake_recorder.h"

namespace bifrost {

class StallDetector {
 public:
  // After a longer silence, the link counts as idle. This leaves time to name an entry within 10 s.
  static constexpr Duration kMaxStallDuration = 6s;

  void add_segments(const HandshakeSegments& segments);
  // Returns the time of the latest segment if the link was too busy for the silence since then, or
  // if `gaps` show that this segment was late too.
  std::optional<TimePoint> find_stall_start(TimePoint now, const Coverage& gaps) const;

 private:
  std::vector<TimePoint> read_times_;  // Of the latest segments, newest first.
};

}  // namespace bifrost
