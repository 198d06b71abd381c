// What a manager cannot recompute (incidents, operator decisions, audit records) is a grow-only
// set of events shared by its member's replicas. Replicas receive events of different writers in
// different orders, so a subscriber's state must not depend on that order.
#pragma once

#include <functional>

#include "common/result.h"
#include "proto/event.pb.h"

namespace bifrost {

enum class HistoryState {
  kCatchingUp,  // After a start, a pause or a reconnection. Stored incidents must not be served.
  // Another replica is unreachable or holds events that this one could not store, so it may have
  // acknowledged changes that this one lacks.
  kPossiblyStale,
  kCurrent,
};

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

  // Call before the loop runs. `handler` sees each event once: stored, new and replicated ones.
  virtual void subscribe(EventHandler handler) = 0;

  virtual HistoryState get_state() const = 0;
  // False until this process has copied another replica's events, because its disk may be old or
  // empty. True for a member's only replica.
  virtual bool has_caught_up() const = 0;
  // True until the first catch-up has succeeded or timed out.
  bool is_starting() const { return !has_caught_up() && get_state() == HistoryState::kCatchingUp; }
};

}  // namespace bifrost
