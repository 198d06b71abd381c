#include "store/local_log.h"

#include <algorithm>
#include <optional>

#include "common/fault_counter.h"
#include "common/recent_warnings.h"
#include "store/checkpoint_builder.h"

namespace bifrost {
namespace {

constexpr size_t kMaxQueuedSubmissions = 16384;
// Other replicas send their events again, so only a few are kept while the disk fails.
constexpr size_t kMaxRetainedRemoteByteCount = 4 << 20;
constexpr size_t kMaxRetainedLocalByteCount = 64 << 20;
// After this long, the other replicas' events no longer wait for the local disk.
constexpr Duration kCommitStallTimeout = 1500ms;
// Keeps the syncs, and the other replicas' work, out of the time in which a burst's limits are
// placed.
constexpr Duration kMaxCommitDeferral = 100ms;
constexpr size_t kMaxBatchEventCount = 512;
// With the event that exceeds this, a batch stays well below the transport's message size limit.
constexpr size_t kMaxBatchByteCount = 1 << 20;
// Reads and commits share one thread, so a search yields to the commits after this many events.
constexpr size_t kMaxScanStepEventCount = 1024;

struct BatchSize {
  size_t event_count = 0;
  size_t byte_count = 0;

  void add_event(const wire::Event& event) {
    ++event_count;
    byte_count += event.ByteSizeLong();
  }
  bool is_full() const {
    return event_count >= kMaxBatchEventCount || byte_count >= kMaxBatchByteCount;
  }
};

// One writer's events that another replica lacks.
struct MissingRange {
  uint64_t min_logical_time = 0;
  uint64_t writer_id = 0;
  uint64_t after_sequence = 0;
  uint64_t last_sequence = 0;
};

void record_write_error(const Clock& clock, std::string_view subject, const Error& error) {
  static FaultCounter counter("store_write_errors_total", "Failed commits to the event log.");
  counter.record(clock, "cannot store {}: {}", subject, error.message);
  record_warning("event_log_write", "cannot write to the event log: " + error.message);
}

// Keeps the first batch of `events`, in EventOrder. Returns true if that batch is full.
bool truncate_to_batch(std::vector<wire::Event>& events) {
  std::ranges::sort(events, {}, get_event_order);
  BatchSize size;
  while (size.event_count < events.size() && !size.is_full())
    size.add_event(events[size.event_count]);
  events.resize(size.event_count);
  return size.is_full();
}

// `ranges` is sorted by min_logical_time. An unreadable event holds back only its own writer's.
LocalLog::Batch read_batch(EventStorage& storage, const std::vector<MissingRange>& ranges) {
  LocalLog::Batch batch;
  std::vector<wire::Event>& events = batch.events;
  bool is_full = false;
  for (const MissingRange& range : ranges) {
    if (is_full && range.min_logical_time > events.back().logical_time()) break;
    BatchSize size;
    const Result<> result =
        storage.scan_writer(range.writer_id, range.after_sequence, [&](wire::Event& event) {
          size.add_event(event);
          return events.emplace_back(std::move(event)).sequence() < range.last_sequence &&
                 !size.is_full();
        });
    if (!result) batch.errors.emplace(range.writer_id, result.error());
    is_full = truncate_to_batch(events);
  }
  return batch;
}

}  // namespace

uint64_t LogPositions::get_sequence(uint64_t writer_id) const {
  const auto entry = sequences_.find(writer_id);
  return entry == sequences_.end() ? 0 : entry->second;
}

bool LogPositions::includes(const LogPositions& other) const {
  return std::ranges::all_of(other, [this](const auto& position) {
    return get_sequence(position.first) >= position.second;
  });
}

LocalLog::LocalLog(EventLoop& loop, EventStorage& storage)
    : loop_(loop), storage_(storage), writer_id_(loop.generate_random()) {}

Result<wire::LogCheckpoint> LocalLog::advance_checkpoint(size_t recent_count) {
  BIFROST_ASSIGN(wire::LogCheckpoint checkpoint, storage_.read_checkpoint());
  BIFROST_ASSIGN(const uint64_t end_time, storage_.find_logical_time(recent_count));
  if (checkpoint.logical_time() > 0 && !checkpoint.has_closed_incidents()) {
    Result<wire::LogCheckpoint> rebuilt = extend_checkpoint({}, end_time);
    if (rebuilt) return rebuilt;
    record_warning("event_log_read",
                   "cannot restore the earlier closed incidents: " + rebuilt.error().message);
  }
  return extend_checkpoint(std::move(checkpoint), end_time);
}

Result<wire::LogCheckpoint> LocalLog::extend_checkpoint(wire::LogCheckpoint checkpoint,
                                                        uint64_t end_time) {
  if (end_time <= checkpoint.logical_time()) return checkpoint;
  CheckpointBuilder builder(checkpoint);
  BIFROST_TRY(storage_.scan_after(checkpoint.logical_time(), [&](const wire::Event& event) {
    if (event.logical_time() <= end_time) builder.add_event(event);
    return event.logical_time() <= end_time;
  }));
  checkpoint = builder.build_checkpoint(end_time);
  if (const Result<> result = storage_.write_checkpoint(checkpoint); !result) {
    record_write_error(loop_, "the checkpoint", result.error());
  }
  return checkpoint;
}

Result<> LocalLog::replay(size_t recent_count) {
  BIFROST_ASSIGN(const wire::LogCheckpoint checkpoint, advance_checkpoint(recent_count));
  logical_time_ = checkpoint_time_ = checkpoint.logical_time();
  for (const auto& writer : checkpoint.writers()) {
    positions_.set_sequence(writer.writer_id(), writer.sequence());
    first_logical_times_[writer.writer_id()] = writer.first_logical_time();
  }
  published_positions_ = positions_;
  order_time_us_ = logical_time_ * 1000;
  for (const wire::Event& event : checkpoint.events()) {
    for (const auto& handler : handlers_) handler(event);
  }
  Result<> continuity;
  BIFROST_TRY(storage_.scan_after(logical_time_, [&](const wire::Event& event) {
    const uint64_t expected_sequence = positions_.get_sequence(event.writer_id()) + 1;
    if (event.sequence() != expected_sequence) {
      continuity =
          make_error(ErrorCode::kCorrupt, "the event log is corrupt: writer {:016x} lacks event {}",
                     event.writer_id(), expected_sequence);
      return false;
    }
    record_stored_event(event);
    return true;
  }));
  return continuity;
}

void LocalLog::append(wire::Event event, AppendMode mode, CommitCallback on_done) {
  // Protobuf serializes a string that is not UTF-8, but never parses it.
  if (!wire::Event().ParseFromString(event.SerializeAsString())) {
    const auto error = make_input_error("the event has a string that is not UTF-8");
    record_write_error(loop_, "an event", error.value());
    return loop_.post([on_done = std::move(on_done), error] { on_done(error); });
  }
  event.set_unix_ms(to_unix_ms(loop_.wall_now()));
  order_time_us_ =
      std::max<uint64_t>(order_time_us_ + 1, std::max<int64_t>(0, event.unix_ms()) * 1000);
  // A replica of an earlier release orders its own later changes and decisions by logical_time.
  logical_time_ = std::max({logical_time_ + 1, order_time_us_ / 1000, event.decision_time()});
  event.set_order_time_us(order_time_us_);
  event.set_logical_time(logical_time_);
  submit({.events = {std::move(event)},
          .is_local = true,
          .is_retried = mode != AppendMode::kOnce,
          .is_deferred = mode == AppendMode::kDeferred,
          .on_done = std::move(on_done)});
}

void LocalLog::write_registers(RegisterUpdate update,
                               std::function<void(const Result<>&)> on_done) {
  submit({.on_done = [on_done = std::move(on_done)](
                         const Result<uint64_t>& result) { on_done(result.map([](uint64_t) {})); },
          .registers = std::move(update)});
}

void LocalLog::merge(std::vector<wire::Event> events, CommitCallback on_done) {
  Submission submission{.events = std::move(events), .on_done = std::move(on_done)};
  if (!is_stalled_) return submit(std::move(submission));
  // The sender repeats these events once the disk has recovered.
  publish_remote_events(submission);
  loop_.post([on_done = std::move(submission.on_done), error = *write_error_] {
    on_done(tl::unexpected(error));
  });
}

void LocalLog::submit(Submission submission) {
  if (queue_.size() >= kMaxQueuedSubmissions * (submission.is_retried ? 4 : 1)) {
    loop_.post([on_done = std::move(submission.on_done)] {
      on_done(make_error(ErrorCode::kBusy, "{} writes are waiting for the disk",
                         kMaxQueuedSubmissions));
    });
    return;
  }
  has_urgent_submission_ |= !submission.is_deferred;
  queue_.push_back(std::move(submission));
  if (!is_committing_) schedule_commit();
}

void LocalLog::schedule_commit() {
  if (has_urgent_submission_) {
    deferral_timer_.reset();
    is_committing_ = true;
    loop_.post([this] { start_commit(); });
  } else if (!queue_.empty() && !deferral_timer_) {
    deferral_timer_ = loop_.schedule(kMaxCommitDeferral, [this] {
      has_urgent_submission_ = true;
      schedule_commit();
    });
  }
}

// Sequences are assigned here, one commit at a time, so a failed commit leaves no hole.
void LocalLog::start_commit() {
  if (std::exchange(needs_new_writer_id_, false)) writer_id_ = loop_.generate_random();
  if (on_commit_) on_commit_();
  auto commit = std::make_shared<Commit>();
  commit->submissions = std::exchange(failed_submissions_, {});
  std::ranges::move(queue_, std::back_inserter(commit->submissions));
  queue_.clear();
  has_urgent_submission_ = false;
  LogPositions positions = positions_;
  for (Submission& submission : commit->submissions) {
    if (!submission.registers.is_empty()) commit->registers = std::move(submission.registers);
    for (wire::Event& event : submission.events) {
      if (submission.is_local) {
        event.set_writer_id(writer_id_);
        event.set_sequence(positions.get_sequence(writer_id_) + 1);
      }
      submission.last_sequence = event.sequence();
      if (event.sequence() != positions.get_sequence(event.writer_id()) + 1) continue;
      positions.set_sequence(event.writer_id(), event.sequence());
      commit->events.push_back(event);
    }
  }
  stall_timer_ = loop_.schedule(kCommitStallTimeout, [this, commit] { handle_stall(*commit); });
  loop_.run_blocking(
      [this, commit] {
        commit->result = storage_.commit_changes(commit->events, commit->registers);
      },
      [this, commit] { finish_commit(std::exchange(*commit, {})); });
}

void LocalLog::handle_stall(const Commit& commit) {
  static FaultCounter counter("store_stalled_commits_total",
                              "Commits that exceeded their timeout.");
  is_stalled_ = true;
  write_error_ = make_error(ErrorCode::kTimeout, "a commit to the event log has taken over {} ms",
                            to_milliseconds(kCommitStallTimeout))
                     .value();
  counter.record(loop_, "{}", write_error_->message);
  for (const Submission& submission : commit.submissions) publish_remote_events(submission);
  // A subscriber may append to the queue.
  for (const Submission& submission : std::vector(queue_)) publish_remote_events(submission);
}

void LocalLog::publish_remote_events(const Submission& submission) {
  if (submission.is_local) return;
  for (const wire::Event& event : submission.events) {
    if (event.sequence() == published_positions_.get_sequence(event.writer_id()) + 1) {
      publish_event(event);
    }
  }
}

void LocalLog::finish_commit(const Commit& commit) {
  stall_timer_.cancel();
  is_stalled_ = false;
  write_error_.reset();
  if (commit.result) {
    for (const wire::Event& event : commit.events) record_stored_event(event);
  } else {
    record_write_error(loop_, fmt::format("{} events", commit.events.size()),
                       commit.result.error());
    retain_failed_events(commit);
    if (!failed_submissions_.empty()) write_error_ = commit.result.error();
  }
  for (const Submission& submission : commit.submissions) {
    if (!submission.on_done) continue;
    submission.on_done(commit.result.map([&] { return submission.last_sequence; }));
  }
  is_committing_ = false;
  schedule_commit();
}

void LocalLog::retain_failed_events(const Commit& commit) {
  Submission remote;
  size_t remote_byte_count = 0;
  for (const wire::Event& event : commit.events) {
    if (event.writer_id() == writer_id_ || remote_byte_count > kMaxRetainedRemoteByteCount)
      continue;
    remote_byte_count += remote.events.emplace_back(event).ByteSizeLong();
  }
  if (!remote.events.empty()) failed_submissions_.push_back(std::move(remote));
  size_t local_byte_count = 0;
  for (const Submission& submission : commit.submissions) {
    publish_remote_events(submission);
    if (!submission.is_retried) continue;
    local_byte_count += submission.events.front().ByteSizeLong();
    if (local_byte_count <= kMaxRetainedLocalByteCount) {
      failed_submissions_.push_back(
          {.events = submission.events, .is_local = true, .is_retried = true});
      continue;
    }
    static FaultCounter counter("store_discarded_events_total",
                                "Unstored events that exceeded the memory for retries.");
    counter.record(loop_, "discarding an event: over {} bytes of events wait for the disk",
                   kMaxRetainedLocalByteCount);
  }
}

void LocalLog::record_stored_event(const wire::Event& event) {
  positions_.set_sequence(event.writer_id(), event.sequence());
  first_logical_times_.try_emplace(event.writer_id(), event.logical_time());
  publish_event(event);
}

void LocalLog::publish_event(const wire::Event& event) {
  if (event.sequence() <= published_positions_.get_sequence(event.writer_id())) return;
  published_positions_.set_sequence(event.writer_id(), event.sequence());
  logical_time_ = std::max(logical_time_, event.logical_time());
  order_time_us_ = std::max(order_time_us_, get_order_time_us(event));
  for (const auto& handler : handlers_) handler(event);
}

void LocalLog::read_missing(const LogPositions& positions, BatchCallback on_done) {
  std::vector<MissingRange> ranges;
  for (const auto& [writer_id, last_sequence] : positions_) {
    const uint64_t after_sequence = positions.get_sequence(writer_id);
    if (after_sequence >= last_sequence) continue;
    ranges.push_back(
        {first_logical_times_.at(writer_id), writer_id, after_sequence, last_sequence});
  }
  std::ranges::sort(ranges, {}, &MissingRange::min_logical_time);
  auto batch = std::make_shared<Batch>();
  loop_.run_blocking(
      [this, batch, ranges = std::move(ranges)] { *batch = read_batch(storage_, ranges); },
      [this, batch, on_done = std::move(on_done)] {
        for (const auto& [writer_id, error] : batch->errors) {
          get_counter("store_read_errors_total", "Failed reads of events that a replica lacks.")
              .Increment();
          record_warning("event_log_read", "cannot copy events to a replica: " + error.message);
          needs_new_writer_id_ |= writer_id == writer_id_;
        }
        on_done(std::move(*batch));
      });
}

struct LocalLog::Search {
  std::optional<EventOrder> end;  // Of the part that remains to be scanned; absent when finished.
  size_t max_count = 0;
  EventPredicate predicate;
  ReadCallback on_done;
  std::vector<wire::Event> events;
};

// After a failure the next process catches up again.
void LocalLog::mark_verified() {
  run_read([this](std::vector<wire::Event>&) { return storage_.mark_verified(); },
           [this](const Result<std::vector<wire::Event>>& result) {
             if (!result) record_write_error(loop_, "the catch-up", result.error());
           });
}

void LocalLog::read_backward(EventOrder end, size_t max_count, EventPredicate predicate,
                             ReadCallback on_done) {
  continue_search(
      std::make_shared<Search>(end, max_count, std::move(predicate), std::move(on_done)));
}

void LocalLog::find_search_end(int64_t unix_ms, SearchEndCallback on_done) {
  const auto bound = std::make_shared<Result<std::optional<uint64_t>>>();
  loop_.run_blocking([=, this] { *bound = storage_.bound_logical_time(unix_ms); },
                     [=, this, on_done = std::move(on_done)] {
                       if (!*bound) return on_done(tl::unexpected(bound->error()));
                       if (!**bound) return find_search_end(unix_ms, on_done);
                       on_done(EventOrder{std::min<uint64_t>(***bound + 1, INT64_MAX)});
                     });
}

void LocalLog::continue_search(const std::shared_ptr<Search>& search) {
  run_read(
      [this, search](std::vector<wire::Event>& events) {
        events = std::move(search->events);
        size_t scanned_count = 0;
        return storage_.scan_backward(*std::exchange(search->end, {}), [&](wire::Event& event) {
          if (events.size() == search->max_count) return false;
          if (++scanned_count == kMaxScanStepEventCount) search->end = get_event_order(event);
          if (search->predicate(event)) events.push_back(std::move(event));
          return !search->end;
        });
      },
      [this, search](Result<std::vector<wire::Event>> events) {
        if (!events || !search->end) return search->on_done(std::move(events));
        search->events = std::move(*events);
        continue_search(search);
      });
}

void LocalLog::run_read(std::function<Result<>(std::vector<wire::Event>&)> read,
                        ReadCallback on_done) {
  auto result = std::make_shared<Result<std::vector<wire::Event>>>();
  loop_.run_blocking(
      [read = std::move(read), result] {
        if (const Result<> status = read(**result); !status)
          *result = tl::unexpected(status.error());
      },
      [on_done = std::move(on_done), result] { on_done(std::move(*result)); });
}

}  // namespace bifrost
