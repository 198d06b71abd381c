// Closed buckets on their way to the disk. Decides when to sync, retries after a failure, and
// derives the seal acknowledgment. Runs on the loop's thread, with at most one write in flight.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/callback_guard.h"
#include "common/enum_names.h"
#include "common/event_loop.h"
#include "digest/bucket.h"
#include "digest/coverage.h"
#include "digest/segment_store.h"

namespace bifrost {

struct ClosedInterval {
  Direction direction = wire::DIRECTION_IN;
  TimePoint start;
  TimePoint end;
  TimePoint previous_end;
  TimePoint next_start;
  std::vector<CoverageGap> gaps;
  std::shared_ptr<Bucket> bucket;  // Null if there were no packets. It may still be sealing.
};

class SyncQueue {
 public:
  struct Options {
    std::string link;
    Duration sync_interval{};
    std::optional<TimePoint> sealed_through;  // These two are from recovery.
    TimePoint acknowledgment_hold_end = TimePoint::min();
  };

  // `on_write_done` runs after each write. After a successful one, its buckets have a location.
  SyncQueue(EventLoop& loop, SegmentStore& segments, const Options& options,
            std::function<void()> on_write_done);

  void push_interval(ClosedInterval interval);
  // Call when a queued bucket has been sealed.
  void schedule_write();

  // Replaces a bucket that is not durable with a gap, which holds back the acknowledgment until the
  // bucket would have expired. Returns false if the bucket is being written.
  bool abandon_bucket(const Bucket& bucket);

  std::optional<TimePoint> get_sealed_through() const;

 private:
  struct Entry {
    ClosedInterval interval;
    uint64_t sequence = 0;
  };

  void write_if_due();
  size_t count_due_entries() const;
  OutgoingRecord make_record(const Entry& entry) const;
  void finish_write(const Result<std::span<const FilterLocation>>& locations);

  EventLoop& loop_;
  SegmentStore& segments_;
  CallbackGuard guard_;
  const Options options_;
  const std::function<void()> on_write_done_;
  const uint64_t run_id_;

  std::deque<Entry> entries_;
  size_t in_flight_count_ = 0;  // At the front of `entries_`.
  std::array<uint64_t, kDirectionCount> next_sequences_{};
  std::optional<TimePoint> last_write_time_;
  bool has_last_write_failed_ = false;
  std::array<std::optional<TimePoint>, kDirectionCount> sealed_through_;
  TimePoint acknowledgment_hold_end_;
};

}  // namespace bifrost
