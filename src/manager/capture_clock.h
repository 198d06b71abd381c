// Converts the wall-clock timestamps of an uploaded capture to ages.
//
// The local wall clock alone is not enough: after a step it may be the wrong one, or the capture
// may have been stamped before the step. A search in the wrong interval would be a silent "not
// seen". A packet's window therefore spans every reading of the present that puts the packet within
// the buckets' lifetime: the local clock, that clock before each recent step, the median of the
// member's probes, and the median of its neighbors' managers.
#pragma once

#include <deque>
#include <vector>

#include "common/event_loop.h"
#include "common/link.h"
#include "common/protocol_limits.h"
#include "common/transport.h"
#include "roster/roster.h"

namespace bifrost {

// The capturing host's clock and a reading may be skewed in opposite directions.
inline constexpr Duration kCaptureTimeError = 2 * kMaxClockSkew + kMaxPathDelay;

// The extent of a search on each side of a packet's nominal time.
struct SearchWindow {
  Duration before{};
  Duration after{};
  auto operator<=>(const SearchWindow&) const = default;
};

struct CaptureAge {
  Duration age{};  // Negative, by at most kCaptureTimeError, for a timestamp in the future.
  SearchWindow window;
};

enum class CaptureTimeError { kExpired, kInFuture };

struct ClockReadings {
  WallTime local;
  std::vector<WallTime> all;  // Increasing, and includes `local`.

  tl::expected<CaptureAge, CaptureTimeError> get_age(WallTime capture_time) const;
};

class CaptureClock {
 public:
  CaptureClock(EventLoop& loop, const Transport& transport, const RosterHolder& roster,
               const std::vector<Link>& links);

  void set_links(const std::vector<Link>& links);
  ClockReadings read_clocks() const;

 private:
  struct Anchor {
    TimePoint time;
    WallTime wall_time;
  };

  void record_anchor();
  void append_medians(const std::vector<NodeId>& peers, ClockReadings& readings) const;

  EventLoop& loop_;
  const Transport& transport_;
  const RosterHolder& roster_;
  std::vector<NodeId> probes_;
  std::deque<Anchor> anchors_;  // The latest one before each recent step, then a current one.
  Timer anchor_timer_;
};

}  // namespace bifrost
