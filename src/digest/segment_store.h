// The segment files of one probe, which the digest stores of all its links share. Records that are
// ready together become durable with one sync. Runs on the loop's thread.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/callback_guard.h"
#include "common/event_loop.h"
#include "digest/recovery.h"

namespace bifrost {

class SegmentStore {
 public:
  // Receives one location per record.
  using WriteCallback = std::function<void(const Result<std::span<const FilterLocation>>&)>;

  // Reads the metadata of every record, which blocks. `boot_id` is from read_boot_id().
  static Result<std::shared_ptr<SegmentStore>> open(
      EventLoop& loop, std::shared_ptr<FileSystem> file_system, const std::string& boot_id,
      HashImplementation hash_implementation = detect_hash_implementation());

  // Returns what earlier processes recorded for `link`, and nothing on a second call. The time
  // since open() is a gap.
  RecoveredState take_recovered_state(const std::string& link);

  // `on_done` runs later. A write that has not started when the store is destroyed is dropped.
  void write_records(std::vector<OutgoingRecord> records, WriteCallback on_done);

  const std::shared_ptr<FileSystem>& get_file_system() const { return file_system_; }
  uint64_t get_boot_hash() const { return boot_hash_; }

 private:
  struct Writer {
    size_t record_count = 0;
    WriteCallback on_done;
  };

  SegmentStore(EventLoop& loop, std::shared_ptr<FileSystem> file_system)
      : loop_(loop), file_system_(std::move(file_system)), open_time_(loop.now()) {}

  void start_write();
  void finish_write(const std::vector<Writer>& writers,
                    const Result<std::vector<FilterLocation>>& locations);

  EventLoop& loop_;
  const std::shared_ptr<FileSystem> file_system_;
  const TimePoint open_time_;
  uint64_t boot_hash_ = 0;
  std::map<std::string, RecoveredState> recovered_states_;
  std::shared_ptr<SegmentLog> log_;
  std::vector<OutgoingRecord> waiting_records_;
  std::vector<Writer> waiting_writers_;
  bool is_writing_ = false;  // Also while start_write() is posted.
  CallbackGuard guard_;
};

}  // namespace bifrost
