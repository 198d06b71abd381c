#include "digest/recovery.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "common/protocol_limits.h"
#include "digest/degraded_mode.h"
#include "digest/segment_format.h"
#include "packet/sample_batch.h"

namespace bifrost {
namespace {

TimePoint to_time_point(int64_t time_ns) {
  return TimePoint(Duration(time_ns));
}

// The previous process may have died between a write and its sync. This process's acknowledgments
// cover those records too. Returns false on failure.
bool sync_segment(FileSystem& file_system, const FileEntry& entry) {
  const Result<> synced = file_system.open_for_append(entry.name, entry.size)
                              .and_then([](const auto& file) { return file->sync(); })
                              .and_then([&] { return file_system.sync_directory(); });
  if (!synced) report_degraded_mode("write_failed", synced.error().message);
  return synced.has_value();
}

// Orders records by time, and keeps the last copy of each that a retry wrote more than once.
void sort_and_deduplicate(std::vector<StoredRecord>& records) {
  const auto get_identity = [](const StoredRecord& record) {
    const wire::SegmentRecord& metadata = record.metadata;
    return std::tuple(metadata.end_ns(), metadata.run_id(), metadata.direction(),
                      metadata.sequence());
  };
  std::ranges::sort(records, {}, [&](const StoredRecord& record) {
    return std::pair(get_identity(record), -record.metadata.write_time_ns());
  });
  records.erase(std::ranges::unique(records, {}, get_identity).begin(), records.end());
}

// Translates a record's interval to the current monotonic clock.
//
// Only the wall clock relates two boots, and it may have been stepped. A record of another boot
// therefore gets the latest end that is plausible, is searched for every earlier sample, and gives
// no coverage: a step can neither hide its packets nor produce "not seen".
class ClockTranslator {
 public:
  ClockTranslator(const Clock& clock, uint64_t boot_hash, const std::vector<StoredRecord>& records)
      : boot_hash_(boot_hash) {
    std::map<uint64_t, const wire::SegmentRecord*> last_written;
    for (const StoredRecord& record : records) {
      const wire::SegmentRecord*& last = last_written[record.metadata.boot_hash()];
      if (last == nullptr || last->write_time_ns() < record.metadata.write_time_ns()) {
        last = &record.metadata;
      }
    }
    for (const auto& [hash, record] : last_written) {
      offsets_[hash] = hash == boot_hash ? 0s
                                         : estimate_latest_write_time(clock, *record) -
                                               to_time_point(record->write_time_ns());
    }
  }

  bool is_current_boot(const wire::SegmentRecord& record) const {
    return record.boot_hash() == boot_hash_;
  }
  TimePoint get_end(const wire::SegmentRecord& record) const {
    return to_time_point(record.end_ns()) + offsets_.at(record.boot_hash());
  }
  TimePoint get_start(const wire::SegmentRecord& record) const {
    return is_current_boot(record) ? to_time_point(record.start_ns())
                                   : get_end(record) - kBucketLifetime;
  }

 private:
  static TimePoint estimate_latest_write_time(const Clock& clock,
                                              const wire::SegmentRecord& record) {
    const double wall_age_s = to_unix_seconds(clock.wall_now() - 2 * kMaxClockSkew) -
                              to_seconds(Duration(record.write_unix_ns()));
    // The monotonic clock starts at boot. A wall age beyond the uptime may be a forward step.
    const double uptime_s = to_seconds(clock.now().time_since_epoch());
    return clock.now() - from_seconds(std::max(std::min(wall_age_s, uptime_s), 0.0));
  }

  uint64_t boot_hash_;
  std::map<uint64_t, Duration> offsets_;
};

Bucket restore_bucket(const StoredRecord& record, const ClockTranslator& translator,
                      HashImplementation hash_implementation) {
  const wire::StoredBucket& stored = record.metadata.bucket();
  HashKey key{};
  std::ranges::copy(stored.key(), key.begin());
  return {.info = {.id = stored.id(),
                   .start = translator.get_start(record.metadata),
                   .end = translator.get_end(record.metadata),
                   .is_recovered = true},
          .hash = KeyedHash(
              key, record.is_format_1 ? HashImplementation::kSegmentFormat1 : hash_implementation),
          .destinations = std::make_shared<const DestinationSummary>(
              decode_index_set(stored.destination_slots(), kDestinationSlotCount).value()),
          .location = record.location,
          .uncertain_flows =
              stored.uncertain_flows().empty()
                  ? nullptr
                  : std::make_shared<const std::vector<uint32_t>>(stored.uncertain_flows().begin(),
                                                                  stored.uncertain_flows().end())};
}

// Buckets overlap, so a run of consecutive records covers only the time from the end of the bucket
// before it to the start of the bucket after it.
Coverage derive_coverage(const std::vector<const wire::SegmentRecord*>& records, TimePoint now) {
  Coverage coverage;
  const wire::SegmentRecord* previous = nullptr;
  TimePoint covered_through = now - kBucketLifetime;
  for (const wire::SegmentRecord* record : records) {
    const bool is_same_run = previous != nullptr && previous->run_id() == record->run_id();
    const TimePoint previous_end = to_time_point(record->previous_end_ns());
    if ((!is_same_run || previous->sequence() + 1 != record->sequence()) &&
        covered_through <= previous_end) {
      coverage.add_gap({is_same_run ? wire::GAP_REASON_CORRUPT : wire::GAP_REASON_NOT_RECORDING,
                        covered_through, previous_end});
    }
    for (const wire::StoredGap& gap : record->gaps()) {
      coverage.add_gap({gap.reason(), to_time_point(gap.start_ns()), to_time_point(gap.end_ns()),
                        gap.lost_fraction()});
    }
    covered_through = to_time_point(record->next_start_ns());
    previous = record;
  }
  coverage.add_gap({wire::GAP_REASON_NOT_RECORDING, covered_through, now});
  return coverage;
}

// Continues what SyncQueue::abandon_bucket() began in the previous process.
void hold_acknowledgment(const wire::SegmentRecord& record, RecoveredState& state) {
  for (const wire::StoredGap& gap : record.gaps()) {
    if (gap.reason() != wire::GAP_REASON_EVICTED) continue;
    state.sealed_through = std::min(state.sealed_through, {to_time_point(gap.start_ns())});
    state.acknowledgment_hold_end =
        std::max(state.acknowledgment_hold_end, to_time_point(gap.end_ns()) + kBucketLifetime);
  }
}

RecoveredState recover_link(const std::vector<const StoredRecord*>& records,
                            const ClockTranslator& translator,
                            HashImplementation hash_implementation, bool are_records_synced,
                            TimePoint now) {
  RecoveredState state;
  std::array<std::vector<const wire::SegmentRecord*>, kDirectionCount> covering_records;
  for (const StoredRecord* record : records) {
    const wire::SegmentRecord& metadata = record->metadata;
    if (translator.is_current_boot(metadata)) {
      covering_records[metadata.direction()].push_back(&metadata);
    }
    if (metadata.has_bucket()) {
      state.directions[metadata.direction()].buckets.push_back(
          restore_bucket(*record, translator, hash_implementation));
    }
  }
  for (size_t direction = 0; direction < kDirectionCount; ++direction) {
    state.directions[direction].coverage = derive_coverage(covering_records[direction], now);
    std::ranges::stable_sort(state.directions[direction].buckets, {},
                             [](const Bucket& bucket) { return bucket.info.end; });
  }
  if (are_records_synced && !covering_records[0].empty() && !covering_records[1].empty()) {
    state.sealed_through = to_time_point(std::min(covering_records[0].back()->next_start_ns(),
                                                  covering_records[1].back()->next_start_ns()));
  }
  for (const auto& direction_records : covering_records) {
    for (const wire::SegmentRecord* record : direction_records) hold_acknowledgment(*record, state);
  }
  return state;
}

}  // namespace

Result<RecoveredSegments> recover_segments(FileSystem& file_system, const Clock& clock,
                                           uint64_t boot_hash,
                                           HashImplementation hash_implementation) {
  BIFROST_ASSIGN(const std::vector<FileEntry> entries, file_system.list_files());
  std::vector<StoredRecord> records;
  std::map<uint64_t, TimePoint> segment_ends;
  bool are_segments_synced = true;
  for (const FileEntry& entry : entries) {
    const std::optional<uint64_t> segment_id = parse_segment_name(entry.name);
    if (!segment_id) continue;
    are_segments_synced &= sync_segment(file_system, entry);
    SegmentContents contents = scan_segment(file_system, *segment_id, entry.size);
    if (contents.read_error) {
      report_degraded_mode("read_failed", contents.read_error->message);
    } else if (contents.skipped_size != 0) {
      report_degraded_mode("damaged_segment", fmt::format("skipped {} torn or corrupt bytes of {}",
                                                          contents.skipped_size, entry.name));
    }
    std::ranges::move(contents.records, std::back_inserter(records));
    // An unread record may be of any age, so its file must outlive the newest possible one.
    segment_ends[*segment_id] = contents.read_error ? clock.now() : TimePoint::min();
  }
  sort_and_deduplicate(records);

  const ClockTranslator translator(clock, boot_hash, records);
  const TimePoint now = clock.now();
  std::map<std::string, std::vector<const StoredRecord*>> link_records;
  for (const StoredRecord& record : records) {
    const TimePoint end = translator.get_end(record.metadata);
    // A record from the future was written before a virtual machine's clock was rolled back.
    if (end < now - kBucketLifetime || end > now) continue;
    TimePoint& segment_end = segment_ends[record.location.segment_id];
    segment_end = std::max(segment_end, end);
    link_records[record.metadata.link()].push_back(&record);
  }
  RecoveredSegments recovered;
  for (const auto& [segment_id, end] : segment_ends)
    recovered.segments.push_back({segment_id, end});
  for (const auto& [link, own_records] : link_records) {
    recovered.links[link] =
        recover_link(own_records, translator, hash_implementation, are_segments_synced, now);
  }
  return recovered;
}

}  // namespace bifrost
