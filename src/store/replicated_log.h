// Copies the event log between a member's manager replicas, with no leader. Each replica tells the
// others its positions, and they send what it lacks. A replica cannot tell an old disk from a
// current one, so it compares positions with the others after every start and every pause before
// it reports its history as current. A replica acknowledges an event alone after a timeout, so the
// history stays current only while every other replica responds and is not ahead for that long.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "common/event_log.h"
#include "common/event_loop.h"
#include "common/transport.h"
#include "store/local_log.h"

namespace bifrost {

class ReplicatedLog final : public EventLog {
 public:
  ReplicatedLog(EventLoop& loop, Transport& transport, EventStorage& storage);

  // Names the member's managers; the local one is ignored. Call before start() and on each change.
  void set_replicas(const std::vector<NodeId>& managers);
  // Replays the stored events and starts catching up. Call after every subscribe().
  Result<> start();

  void append(wire::Event event, AppendCallback on_done) override;
  void append_with_retry(wire::Event event, AppendCallback on_done) override;
  void append_deferred(wire::Event event, AppendCallback on_done) override;
  void flush(AppendCallback on_done) override;
  bool is_stored(uint64_t writer_id, uint64_t sequence) const override {
    return sequence != 0 && local_log_.get_positions().get_sequence(writer_id) >= sequence;
  }
  // Present while events wait for a disk that has failed to store them.
  const std::optional<Error>& get_write_error() const { return local_log_.get_write_error(); }
  void subscribe(EventHandler handler) override { local_log_.subscribe(std::move(handler)); }
  HistoryState get_state() const override;
  uint64_t get_checkpoint_time() const override { return local_log_.get_checkpoint_time(); }
  bool has_caught_up() const override { return has_caught_up_; }
  bool is_verified() const override { return was_verified_ || has_caught_up_; }
  // Makes is_verified() true in later processes, for a disk that has all lease decisions.
  void mark_verified() { local_log_.mark_verified(); }

  // See LocalLog.
  void write_registers(RegisterUpdate update, std::function<void(const Result<>&)> on_done) {
    local_log_.write_registers(std::move(update), std::move(on_done));
  }
  void set_commit_handler(std::function<void()> handler) {
    local_log_.set_commit_handler(std::move(handler));
  }

  // The audit log: up to `max_count` events before `end` (default: the newest), newest first.
  void read_backward(EventOrder end, size_t max_count, LocalLog::EventPredicate predicate,
                     LocalLog::ReadCallback on_done) {
    local_log_.read_backward(end, max_count, std::move(predicate), std::move(on_done));
  }
  void find_search_end(int64_t unix_ms, LocalLog::SearchEndCallback on_done) {
    local_log_.find_search_end(unix_ms, std::move(on_done));
  }

 private:
  // Describes one connection, and is reset with it.
  struct Replica {
    std::optional<LogPositions> positions;
    LogPositions received_positions;  // Ahead of `positions` while its disk fails.
    // Its positions in the first message that echoes `catch_up_sync_number` or a later one.
    std::optional<LogPositions> catch_up_target;
    uint64_t catch_up_sync_number = 1;
    // Its earliest positions that the local log does not include yet, and when they arrived.
    std::optional<std::pair<LogPositions, TimePoint>> lead;
    bool is_matched = false;  // The local log includes `catch_up_target`.
    uint64_t writer_id = 0;
    uint64_t received_sync_number = 0;
    // Of its batch that is being stored; 0 for none. Echoing it early would cause a retransmission.
    uint64_t merging_sync_number = 0;
    // Of the batch of events that it has not acknowledged; 0 for none.
    uint64_t batch_sync_number = 0;
  };
  struct PendingAppend {
    LogPositions positions;
    TimePoint deadline;
    AppendCallback on_done;
  };

  LocalLog::CommitCallback make_commit_callback(AppendCallback on_done);
  void handle_tick();
  void detect_pause();
  void begin_catch_up();
  void reset_comparison(Replica& replica) const;
  void update_state();
  void handle_connection_change(const NodeId& peer, bool is_connected);
  void handle_sync(const NodeId& sender, wire::ReplicaSync& message);
  uint64_t send_sync(const NodeId& peer, bool expects_reply, std::vector<wire::Event> events = {});
  void send_missing_events(const NodeId& peer);
  void handle_progress();
  void acknowledge_appends();
  bool may_be_ahead(const NodeId& peer, const Replica& replica) const;
  bool is_reachable(const NodeId& peer) const;

  EventLoop& loop_;
  Transport& transport_;
  LocalLog local_log_;
  const uint64_t process_id_ = local_log_.get_writer_id();
  std::map<NodeId, Replica> replicas_;
  std::list<PendingAppend> pending_appends_;
  uint64_t sync_number_ = 0;

  bool had_write_error_ = false;
  bool is_catching_up_ = true;
  bool has_caught_up_ = false;  // At least once since this process started.
  bool was_verified_ = false;   // The storage, at the start.
  TimePoint catch_up_deadline_;
  // After a start or a pause, a running replica may have no connection until this time.
  TimePoint connection_deadline_;
  TimePoint last_activity_time_;
  Timer tick_timer_;
};

}  // namespace bifrost
