#include "digest/sync_queue.h"

#include <algorithm>

#include "common/protocol_limits.h"
#include "packet/sample_batch.h"

namespace bifrost {
namespace {

// Bounds the memory that a stalled write pins, and the work that a failed one wastes.
constexpr size_t kMaxWriteSize = 64 << 20;
constexpr int kIdleIntervalFactor = 3;

int64_t to_nanoseconds(TimePoint time) {
  return time.time_since_epoch().count();
}

}  // namespace

SyncQueue::SyncQueue(EventLoop& loop, SegmentStore& segments, const Options& options,
                     std::function<void()> on_write_done)
    : loop_(loop),
      segments_(segments),
      options_(options),
      on_write_done_(std::move(on_write_done)),
      run_id_(loop.generate_random()),
      sealed_through_{options.sealed_through, options.sealed_through},
      acknowledgment_hold_end_(options.acknowledgment_hold_end) {}

void SyncQueue::push_interval(ClosedInterval interval) {
  const uint64_t sequence = next_sequences_[interval.direction]++;
  entries_.push_back({std::move(interval), sequence});
  const auto first_waiting = entries_.begin() + static_cast<ptrdiff_t>(in_flight_count_);
  const TimePoint expiry_horizon = loop_.now() - kBucketLifetime;
  entries_.erase(first_waiting,
                 std::find_if(first_waiting, entries_.end(), [&](const Entry& entry) {
                   return entry.interval.end >= expiry_horizon;
                 }));
  schedule_write();
}

void SyncQueue::schedule_write() {
  // Deferred, so that both directions' buckets share the write.
  loop_.post(guard_.wrap_callback([this] { write_if_due(); }));
}

size_t SyncQueue::count_due_entries() const {
  size_t ready_count = 0;
  size_t ready_size = 0;
  for (const Entry& entry : entries_) {
    const Bucket* bucket = entry.interval.bucket.get();
    if (ready_size >= kMaxWriteSize || (bucket != nullptr && bucket->is_staged())) break;
    ++ready_count;
    ready_size += bucket != nullptr ? bucket->get_filter_size_bytes() : 0;
  }
  if (!last_write_time_ || (ready_size >= kMaxWriteSize && !has_last_write_failed_)) {
    return ready_count;
  }
  // A bucket that is being sealed is worth waiting for: it would otherwise miss this sync.
  const bool can_wait = ready_size == 0 || ready_count < entries_.size();
  const Duration interval = options_.sync_interval * (can_wait ? kIdleIntervalFactor : 1);
  // Without a tolerance, timer jitter would postpone a sync by a whole rotation.
  const Duration tolerance = options_.sync_interval / 12;
  return loop_.now() - *last_write_time_ >= interval - tolerance ? ready_count : 0;
}

void SyncQueue::write_if_due() {
  if (in_flight_count_ != 0) return;
  in_flight_count_ = count_due_entries();
  if (in_flight_count_ == 0) return;

  // Counting from the rotation keeps a slow seal or write from delaying every later sync.
  last_write_time_ = entries_.back().interval.end;
  std::vector<OutgoingRecord> records;
  records.reserve(in_flight_count_);
  for (size_t index = 0; index < in_flight_count_; ++index) {
    records.push_back(make_record(entries_[index]));
  }
  segments_.write_records(std::move(records),
                          guard_.wrap_callback(std::bind_front(&SyncQueue::finish_write, this)));
}

OutgoingRecord SyncQueue::make_record(const Entry& entry) const {
  const ClosedInterval& interval = entry.interval;
  OutgoingRecord record;
  wire::SegmentRecord& metadata = record.metadata;
  metadata.set_boot_hash(segments_.get_boot_hash());
  metadata.set_link(options_.link);
  metadata.set_run_id(run_id_);
  metadata.set_direction(interval.direction);
  metadata.set_sequence(entry.sequence);
  metadata.set_start_ns(to_nanoseconds(interval.start));
  metadata.set_end_ns(to_nanoseconds(interval.end));
  metadata.set_previous_end_ns(to_nanoseconds(interval.previous_end));
  metadata.set_next_start_ns(to_nanoseconds(interval.next_start));
  metadata.set_write_time_ns(to_nanoseconds(loop_.now()));
  metadata.set_write_unix_ns(loop_.wall_now().time_since_epoch().count());
  for (const CoverageGap& gap : interval.gaps) {
    wire::StoredGap& stored = *metadata.add_gaps();
    stored.set_reason(gap.reason);
    stored.set_start_ns(to_nanoseconds(gap.start));
    stored.set_end_ns(to_nanoseconds(gap.end));
    stored.set_lost_fraction(gap.lost_fraction);
  }
  if (const auto& bucket = interval.bucket) {
    wire::StoredBucket& stored = *metadata.mutable_bucket();
    stored.set_id(bucket->info.id);
    stored.set_key(std::string(to_string_view(bucket->hash.get_key())));
    *stored.mutable_destination_slots() = encode_index_set(bucket->destinations->get_slots());
    if (const UncertainFlows& flows = bucket->uncertain_flows) {
      stored.mutable_uncertain_flows()->Assign(flows->begin(), flows->end());
    }
    record.filter = bucket->filter;
  }
  return record;
}

void SyncQueue::finish_write(const Result<std::span<const FilterLocation>>& locations) {
  in_flight_count_ = 0;
  has_last_write_failed_ = !locations;
  if (locations) {
    for (const FilterLocation& location : *locations) {
      const ClosedInterval& interval = entries_.front().interval;
      if (interval.bucket) interval.bucket->location = location;
      if (loop_.now() > acknowledgment_hold_end_) {
        sealed_through_[interval.direction] = interval.next_start;
      }
      entries_.pop_front();
    }
  }
  on_write_done_();
  if (locations) write_if_due();
}

bool SyncQueue::abandon_bucket(const Bucket& bucket) {
  for (size_t index = in_flight_count_; index < entries_.size(); ++index) {
    ClosedInterval& interval = entries_[index].interval;
    if (interval.bucket.get() != &bucket) continue;
    interval.gaps.push_back({wire::GAP_REASON_EVICTED, interval.start, interval.end});
    interval.bucket = nullptr;
    acknowledgment_hold_end_ = std::max(acknowledgment_hold_end_, interval.end + kBucketLifetime);
    return true;
  }
  return false;
}

std::optional<TimePoint> SyncQueue::get_sealed_through() const {
  return std::ranges::min(sealed_through_);
}

}  // namespace bifrost
