// One replica's part of the event log: it numbers new events, commits them in groups off the loop's
// thread, and passes each event to the subscribers once it is durable here or, if the local disk
// fails or stalls, at the replica that sent it. After a failed commit, the other replicas' events
// and the retried local ones become the start of the next commit.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/event_log.h"
#include "common/event_loop.h"
#include "store/event_storage.h"

namespace bifrost {

// For each writer, the sequence up to which a replica holds all of its events.
class LogPositions {
 public:
  uint64_t get_sequence(uint64_t writer_id) const;
  void set_sequence(uint64_t writer_id, uint64_t sequence) { sequences_[writer_id] = sequence; }
  bool includes(const LogPositions& other) const;

  auto begin() const { return sequences_.begin(); }
  auto end() const { return sequences_.end(); }

 private:
  std::map<uint64_t, uint64_t> sequences_;
};

enum class AppendMode { kOnce, kRetried, kDeferred };  // See EventLog.

class LocalLog {
 public:
  // Receives the sequence of the last event.
  using CommitCallback = std::function<void(const Result<uint64_t>&)>;
  using ReadCallback = std::function<void(Result<std::vector<wire::Event>>)>;
  struct Batch {
    std::vector<wire::Event> events;
    std::map<uint64_t, Error> errors;  // By the id of the writer whose next event is unreadable.
  };
  using BatchCallback = std::function<void(Batch)>;
  // Runs on the background thread.
  using EventPredicate = std::function<bool(const wire::Event&)>;

  LocalLog(EventLoop& loop, EventStorage& storage);

  void subscribe(EventLog::EventHandler handler) { handlers_.push_back(std::move(handler)); }
  // Passes the last `recent_count` stored events to the subscribers, and the earlier ones that
  // still affect their state. Blocks; call once, before the loop runs.
  Result<> replay(size_t recent_count = 50'000);

  void append(wire::Event event, AppendMode mode, CommitCallback on_done);
  // Commits the events that earlier commits failed to store.
  void flush(CommitCallback on_done) { submit({.on_done = std::move(on_done)}); }
  // Stores `update` in the next commit, so that it shares that commit's syncs. Call it again only
  // after `on_done`.
  void write_registers(RegisterUpdate update, std::function<void(const Result<>&)> on_done);
  // `handler` runs before each commit, and may add to it.
  void set_commit_handler(std::function<void()> handler) { on_commit_ = std::move(handler); }
  // Stores those of another replica's events that extend the local positions.
  void merge(std::vector<wire::Event> events, CommitCallback on_done);

  // Reads the first events, in EventOrder, that a replica at `positions` lacks. They fit one
  // message.
  void read_missing(const LogPositions& positions, BatchCallback on_done);
  // Reads up to `max_count` events before `end` that satisfy `predicate`, newest first.
  void read_backward(EventOrder end, size_t max_count, EventPredicate predicate,
                     ReadCallback on_done);
  // Finds an `end` for read_backward() that precedes no event recorded up to `unix_ms`.
  using SearchEndCallback = std::function<void(Result<EventOrder> end)>;
  void find_search_end(int64_t unix_ms, SearchEndCallback on_done);

  // See EventStorage. is_verified() blocks; call it before the loop runs.
  bool is_verified() { return storage_.is_verified(); }
  void mark_verified();

  uint64_t get_checkpoint_time() const { return checkpoint_time_; }  // See EventLog.
  uint64_t get_writer_id() const { return writer_id_; }
  const LogPositions& get_positions() const { return positions_; }
  // Includes the events that only the subscribers have received.
  const LogPositions& get_published_positions() const { return published_positions_; }
  // Present while a commit stalls, or events of a failed one wait for another attempt.
  const std::optional<Error>& get_write_error() const { return write_error_; }
  bool is_committing() const { return is_committing_; }

 private:
  struct Submission {
    std::vector<wire::Event> events;
    bool is_local = false;
    bool is_retried = false;  // A local event; those of other replicas always are.
    bool is_deferred = false;
    CommitCallback on_done;
    uint64_t last_sequence = 0;
    RegisterUpdate registers;  // Their writer repeats them after a failure.
  };
  struct Commit {
    std::vector<Submission> submissions;
    std::vector<wire::Event> events;
    RegisterUpdate registers;
    Result<> result;
  };
  struct Search;

  Result<wire::LogCheckpoint> advance_checkpoint(size_t recent_count);
  Result<wire::LogCheckpoint> extend_checkpoint(wire::LogCheckpoint checkpoint, uint64_t end_time);
  void submit(Submission submission);
  void schedule_commit();
  void start_commit();
  void handle_stall(const Commit& commit);
  void publish_remote_events(const Submission& submission);
  void finish_commit(const Commit& commit);
  void retain_failed_events(const Commit& commit);
  void record_stored_event(const wire::Event& event);
  void publish_event(const wire::Event& event);
  void continue_search(const std::shared_ptr<Search>& search);
  void run_read(std::function<Result<>(std::vector<wire::Event>&)> read, ReadCallback on_done);

  EventLoop& loop_;
  EventStorage& storage_;
  uint64_t writer_id_;
  // Replicas store a writer's events without holes, so an unreadable one would block the new ones.
  bool needs_new_writer_id_ = false;
  uint64_t checkpoint_time_ = 0;
  uint64_t logical_time_ = 0;
  uint64_t order_time_us_ = 0;
  LogPositions positions_;
  LogPositions published_positions_;
  std::map<uint64_t, uint64_t> first_logical_times_;  // By writer id.
  std::vector<EventLog::EventHandler> handlers_;
  std::function<void()> on_commit_;
  std::vector<Submission> queue_;
  std::vector<Submission> failed_submissions_;  // Without callbacks.
  std::optional<Error> write_error_;
  bool is_committing_ = false;
  bool has_urgent_submission_ = false;  // In `queue_`.
  std::optional<Timer> deferral_timer_;
  bool is_stalled_ = false;
  Timer stall_timer_;
};

}  // namespace bifrost
