// The readers of a fanout group each get some of a tunnel's packets, so a number that one of them
// misses is no loss. This class restores the order of their sequence numbers. Thread-safe.
#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "capture/sequence_tracker.h"

namespace bifrost {

// Consecutive sequence numbers of one session.
struct SequenceRun {
  TunnelSequence first;
  uint32_t count = 1;
};

class SequenceMerger {
 public:
  // Returns the reader's index. Call before any add_runs().
  size_t add_reader();

  // The packets of `runs` arrived within [start, end], and the reader has added all earlier ones.
  // Returns the losses that no reader can refute any more.
  std::vector<UpstreamLoss> add_runs(size_t reader_index, std::span<const SequenceRun> runs,
                                     TimePoint start, TimePoint end);

 private:
  struct PendingRun : SequenceRun {
    TimePoint start;
    TimePoint end;
  };

  std::vector<UpstreamLoss> release_runs(TimePoint complete_time);

  std::mutex mutex_;
  std::vector<TimePoint> complete_times_;  // By reader.
  std::vector<PendingRun> pending_runs_;
  LinkSequenceTrackers tracker_;
};

}  // namespace bifrost
