// The scenario's clock and its history file, which the player and the routers share.
#pragma once

#include <atomic>
#include <fstream>

#include "common/clock.h"
#include "lab/cluster/layout.h"

namespace bifrost::lab {

// Thread-safe. Its state is in shared memory, so forked processes see a later start().
class ScenarioClock {
 public:
  ScenarioClock();
  ScenarioClock(const ScenarioClock&) = delete;
  ~ScenarioClock();

  void start(WallTime start_time);
  bool is_started() const { return state_->start_time.load() != TimePoint(); }

  // Negative during the warm-up. These require is_started().
  double get_time_s() const;
  WallTime to_wall_time(double time_s) const;
  void sleep_until(double time_s) const;

 private:
  struct State {
    std::atomic<WallTime> start_wall_time;
    std::atomic<TimePoint> start_time;
  };
  State* state_;
};

// Writers of one file take its inode lock in turn, and on a busy machine each handoff waits for the
// scheduler. Hundreds of writers then block for seconds (journal/density.md). A large lab therefore
// sends its events through this socket to a single writer.
struct HistoryQueue {
  FileDescriptor sender;
  FileDescriptor receiver;
};

Result<HistoryQueue> create_history_queue();

// Appends the queued events to `path` in order. Returns when every copy of the sender is closed.
Result<> drain_history_queue(const HistoryQueue& queue, const Path& path);

// Appends each event with one write, so threads and processes can share the file.
class HistoryWriter {
 public:
  // Writes directly to `path` if `queue` is not open or rejects an event, such as an oversized one.
  HistoryWriter(const Path& path, const ScenarioClock& clock, const HistoryQueue& queue);

  // `time_s` defaults to the current time.
  void append(std::string_view type, const Json& fields, std::optional<double> time_s = {}) const;

 private:
  FileDescriptor file_;
  const ScenarioClock& clock_;
  const HistoryQueue& queue_;
};

// Follows a history file while it grows.
class HistoryReader {
 public:
  explicit HistoryReader(const Path& path) : file_(path) {}

  // Returns nullopt when no further complete event exists yet.
  std::optional<Json> read_event();

 private:
  std::ifstream file_;
  std::string partial_line_;
};

// Returns the events of one or more hosts' history files, ordered by time.
Result<std::vector<Json>> read_histories(const std::vector<Path>& files);

}  // namespace bifrost::lab
