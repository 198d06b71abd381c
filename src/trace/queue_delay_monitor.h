// A failed neighbor and one that is short of CPU are both silent, but only the first should be
// hedged. The messages that do arrive tell them apart: under overload they have waited in queues.
// Each delegation and reply therefore carries its send time, and the sender's own queue delay.
// See journal/overload.md.
#pragma once

#include <map>

#include "common/recent_peak.h"
#include "common/transport.h"

namespace bifrost {

class QueueDelayMonitor {
 public:
  explicit QueueDelayMonitor(const Clock& clock) : clock_(clock) {}

  wire::QueueReport make_report() const;
  void record_report(Asn sender, const PeerStatus& status, const wire::QueueReport& report);
  // `delay` is by how much a timer of this manager was late.
  void record_timer_delay(Duration delay);

  // Returns the longest recent queue delay at this manager or at a manager of `neighbor`. No other
  // member can raise it alone.
  Duration get_delay(Asn neighbor) const;
  // Returns the interval for periodic work whose usual one is `min_interval`. It grows with the
  // local queue delay, so that an overloaded manager does more work in fewer wakeups and messages.
  // The longer intervals divide each other and do not exceed that delay.
  Duration scale_interval(Duration min_interval) const;

 private:
  Duration exclude_pause(Duration delay);

  const Clock& clock_;
  RecentPeak local_peak_;
  std::map<Asn, RecentPeak> neighbor_peaks_;
  TimePoint sample_time_ = clock_.now();
  TimePoint silence_end_ = TimePoint::min();  // Of the latest long interval without samples.
  TimePoint pause_end_ = TimePoint::min();
  Asn last_sender_;
  Duration last_delay_{};
  Duration other_sender_delay_{};  // Of the latest message that was not from `last_sender_`.
};

}  // namespace bifrost
