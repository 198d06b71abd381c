// What a manager cannot recompute (incidents, operator decisions, audit records) is a grow-only
// set of events shared by its member's replicas. Replicas receive events of different writers in
// different orders, so a subscriber's state must not depend on that order.
#pragma once

#include <functional>

#include "common/result.h"
#include "proto/event.pb.h"

namespace bifrost {

// The number of closed incidents that are listed, and whose findings are kept in memory.
inline constexpr size_t kMaxListedClosedIncidents = 200;

// Earlier closed incidents, merged ones included, remain only in the audit log.
inline constexpr size_t kMaxClosedRecordCount = 10'000;

enum class HistoryState {
  kCatchingUp,  // After a start, a pause or a reconnection. Stored incidents must not be served.
  // Another replica is unreachable or holds events that this one could not store, so it may have
  // acknowledged changes that this one lacks.
  kPossiblyStale,
  kCurrent,
};

// Of two conflicting events, the one with the higher value is the later one.
inline uint64_t get_order_time_us(const wire::Event& event) {
  return event.order_time_us() != 0 ? event.order_time_us() : event.logical_time() * 1000;
}

class EventLog {
 public:
  using EventHandler = std::function<void(const wire::Event&)>;
  // Receives the number of replicas that hold the event durably.
  using AppendCallback = std::function<void(Result<int> copy_count)>;

  virtual ~EventLog() = default;

  // The caller sets `actor` and the body. Subscribers see the event once it is durable locally,
  // and `on_done`, which may be null, runs once the reachable replicas hold it too. Neither
  // happens during this call.
  virtual void append(wire::Event event, AppendCallback on_done) = 0;
  // For a change that has already taken effect. `on_done` reports the first attempt. After an
  // error the event keeps its times and is written again, always before any later event.
  virtual void append_with_retry(wire::Event event, AppendCallback on_done) = 0;
  // Like append_with_retry(), for a record that no reply waits for. It may wait briefly to share a
  // commit, so a crash can lose it.
  virtual void append_deferred(wire::Event event, AppendCallback on_done) {
    append_with_retry(std::move(event), std::move(on_done));
  }
  // Like an append without an event: succeeds once all events that this replica has accepted so
  // far are durable.
  virtual void flush(AppendCallback on_done) = 0;
  // False for an event that the subscribers have seen although the local disk lacks it.
  virtual bool is_stored(uint64_t writer_id, uint64_t sequence) const = 0;

  // Call before the loop runs. `handler` sees each event once: stored, new and replicated ones.
  virtual void subscribe(EventHandler handler) = 0;

  virtual HistoryState get_state() const = 0;
  // False until this process has copied another replica's events, because its disk may be old or
  // empty. True for a member's only replica.
  virtual bool has_caught_up() const = 0;
  // False while the disk started empty or from a backup and no process has caught up on it since.
  virtual bool is_verified() const = 0;
  // Of the events up to this logical time, subscribers have seen only those that affect the state.
  virtual uint64_t get_checkpoint_time() const { return 0; }
  // True until the first catch-up has succeeded or timed out.
  bool is_starting() const { return !has_caught_up() && get_state() == HistoryState::kCatchingUp; }
};

}  // namespace bifrost
